# TL6: A service that only a peer of 0.2 allows gets a 403

- **State:** open
- **Test:** none, since it takes a node of 0.2

Independent testing found it. It is what is left of KN5: release 0.2 tells only which keys may write. Reading that as doubt would turn every forbidden service's 403 into a 503 for as long as an upgrade lasts, and so hold up all else that such a sender has. Widen keys before or after an upgrade.
