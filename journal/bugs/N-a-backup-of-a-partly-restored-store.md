# N: A backup of a store that was just partly restored lacks its last commit

- **State:** open
- **Found by:** [an independent test](../testing-recovery.md)
- **Test:** none

## How it showed
1. Pause a node, copy all of its folder but `data/`, and let it go on.
2. Send one request, and kill the node after the 200.
3. Put the copy back, and leave `data/`.
4. Run `stratum backup` before any node or `stratum recover` has run. It exits with 0, and the backup lacks that request, with or without an identity.

The store itself gets the request back at its next start, so the next run has it. It is lost only if the store is lost before then. A catalog that is older still, and that a node would refuse, is refused.

## Cause
A leader makes a missing last commit again from its copy, or adopts its upload. `backup` only reads the metadata DB (`leader::inspect`). It cannot refuse such a store either, since a crash leaves the same objects, and so does any running store at some moments.

## Still open
`backup` would have to apply the copy to its image, and adopt uploads. Until then, recover the store first, as the runbook asks after any partial restore.
