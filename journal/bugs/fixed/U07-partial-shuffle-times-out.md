# U07: With allow_partial, a shuffled statement over an unanswered file ends in a 504

- **State:** fixed
- **Test:** `sql::shuffles::a_statement_that_may_be_partial_spends_no_attempt_on_a_shuffle`

## How it showed
Reproduced on three query nodes, with two files that the bucket kept refusing: a 504 after 30 s. It now gives a partial answer after 11 s.

## Cause
Only the node that was asked may leave a file out. Another waited for the file and then failed, and two such attempts used up the statement's time.

## Fix
A statement that may be partial is not shuffled.

## Cost
Its joins and groups run on one node. Its scans are still spread over all.

## Review
A second engineer ran the tests of shuffles, which passed, and tried no further case.
