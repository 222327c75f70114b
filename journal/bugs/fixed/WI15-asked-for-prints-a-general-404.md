# WI15: `stratum audit --asked-for` answers with advice on OTLP

- **State:** fixed
- **Test:** `access::audit::asking_who_asked_says_that_it_needs_sign_on`

## How it showed
Independent testing of commit 2d182926. Without sign-on, the manual's command said "no such path. OTLP/HTTP goes to /v1/logs and /v1/traces".

## Cause
The route exists only with sign-on.

## Fix
The command says that it needs sign-on, and exits with 2.

## Cost
None.

## Checks
The test was written with the fix, and was not run without it. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
