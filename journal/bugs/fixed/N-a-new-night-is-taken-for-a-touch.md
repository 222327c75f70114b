# N: A later night's equal lines are taken for a touch

- **State:** fixed
- **Found by:** a tester of the fix of [equal openings](../N-equal-openings-of-a-file.md#a-third-pass)
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
A job wrote `backup failed` each night, and `scp -p` or `rsync -a --inplace` fetched its file to one place on ext4. Of three nights one was stored, and nothing was said. c796b1d and 831e09a store all three.

## Cause
A small file with the same text and the same first block counted as only touched. But those tools write over a file without truncating it, so its blocks stay.

## Fix
That rule is deleted, with its two tests. A short file without dates that is touched is stored again, as by 831e09a, and the command says so. The tester's script failed before, and passes.

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. The history is still tested.
