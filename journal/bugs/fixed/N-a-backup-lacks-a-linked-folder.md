# N: A backup by the runbook lacks a linked `data/`

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** none, since only the runbook changed.

## How it showed
A store's `data/` was a link to a larger disk. `rsync -a` and `tar` copied the link, so the restored store had no records.

## Cause
Neither follows links unless it is told to.

## Fix
The runbook says `rsync -aL` and `tar -h`.
