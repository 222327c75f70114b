# KN22: A retry across releases doubles Kubernetes logs with uids

- **State:** open
- **Test:** none

Found by independent testing of an upgrade. Release 0.1 hashed such a log with no service, and later ones with the inferred one.

To honour the old id would drop another deployment's log. It could be asked about and never stored, with the stored rows deciding where it is known. That has not been built. Nothing can mend a retry that reaches a node of 0.1.

**A draft, never compiled or run:**

- For an accepted log with a uid and a time, whose service comes only from Kubernetes' attributes, `IdentityBuilder` also notes the *former* id, which covers no service.
- `Flusher::round` adds the former ids to its question, but not to its commit.
- A row whose former id is stored joins `late_rows` whatever its age, and is sought in files of every version. It is left out only if an equal row is found. [OP10](OP10-a-resend-doubles-unnamed-kubernetes-logs.md) already has it sought under `unknown_service`.
- The test stores a uid of deployment `cart` as 0.1 did. Its retry must be known, and the same uid and time from `shop` must be stored.
