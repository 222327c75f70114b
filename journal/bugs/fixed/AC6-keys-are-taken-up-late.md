# AC6: A revoked key works while a script adds keys, and `key new` succeeds on an invalid file

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `a_file_that_never_stands_still_is_taken_up`, `a_pipe_is_read_once`, `no_key_is_added_to_a_file_that_nodes_cannot_use`

## How it showed

While four keys a second were added, no change was taken up. `--keys <(…)` locked everyone out after a second. `key new` promised a key that never worked.

## Cause

The node waited without bound for the file to stand still, and read a pipe again. `key new` appended without reading.

## Fix

A file that goes on changing is taken after 1.5 s, unless it is empty or being written just then. A pipe is read once. `key new` parses the file with its addition first. It still appends, since replacing the file would break a mount of it.

## Evidence

The same three cases fail on the server of c796b1d. The unit tests were not run on the old code.

## Review

A second engineer read the change, and found no fault. A file that is written in place for longer than the promised two seconds cannot be told from one that keeps changing.
