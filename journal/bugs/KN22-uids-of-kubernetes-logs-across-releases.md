# KN22: A retry across releases doubles Kubernetes logs with uids

- **State:** open
- **Test:** none

Found by independent testing of an upgrade. Release 0.1 hashed such a log with no service, and later ones with the inferred one.

To honour the old id would drop another deployment's log. It could be asked about and never stored, with the stored rows deciding where it is known. That has not been built. Nothing can mend a retry that reaches a node of 0.1.
