# KN19: A lost file is not put back from its sound local copy

- **State:** partly fixed
- **Test:** none

A known limit, which independent testing reproduced. The bucket lost a data file, queries went on from the local tier, and after a restart its rows were gone.

Nothing uploaded the copy, since a PUT can land after a merge or a purge has deleted the file. Now the audit that reports the loss verifies the whole copy, uploads it, and asks the leader again. If the file is no longer listed, it deletes it.
If the node dies in between, the file stays as an unlisted object. One whole file at a time is held in memory for this, outside any budget.

The outside script was broken before, and holds now.

A copy that no query reads is not audited, and so is not put back. Nor is a file that is damaged and not missing.
