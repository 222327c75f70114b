# RC10: `verify` writes to a stopped backup, and after the next sync a node on it loops for ever

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::verify_changes_nothing`, `system::damage::tests::only_an_outage_or_a_takeover_is_no_damage`. It was seen to fail with the server of c796b1d.

## How it showed
A backup was checked between two syncs. A node on it logged `WAL replay saw out-of-order seqs` for ever.

## Cause
`verify` took the lead of a store that had none, and wrote a version. SlateDB's error was not among those known as damage.

## Fix
`verify` reads the ledger as a reader, with a starting leader's checks (`Catalog::inspect`), so it needs no leader either. Every error of SlateDB's that is neither an outage nor a takeover is damage if four openings in a row meet one. The node then exits, and names `stratum recover`.

Errors that only tell of the end of SlateDB's own tasks are no damage, since any closing can cause them. That was found by reading its list of errors, and has a case in the unit test.

## Review
A second engineer ran `verify` again and again beside nodes under load, and [it called a sound catalog damaged](N-verify-calls-a-running-store-damaged.md).

A lone leader of e3ae1b8, which `verify` used to depose, kept the lead through three runs of it, on S3 and on a folder.
