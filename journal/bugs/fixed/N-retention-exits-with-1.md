# N: `stratum retention` exits with 1 whatever went wrong

- **State:** fixed
- **Test:** `cli::a_key_is_taken_from_its_flag_or_the_environment`

## How it showed
With a key that lacks `admin` it printed the node's JSON and exited with 1, where docs/cli.md says 4. With no node at `--url` it exited with 1, not 3. And the guide made no key with `admin`, which the runbook's procedures need.

## Cause
The command had an HTTP client of its own.

## Fix
It uses that of the other commands, with their messages and exit codes. The guide makes the key.

## Cost
A script that took 1 for its failure must take 2 to 5.

## Review
A second engineer tried a closed port and an unknown host, which give 3, and a wrong path and a missing store, which give 5. 62a37f9 gave 1 for each.
