# WT7: The checker excuses refused cursors in an upgrade

- **State:** fixed
- **Test:** `check::judge::tests::an_upgrade_is_no_excuse_for_refusing_a_cursor`

A review found it. [The excuse](../../testing-registrars.md) was added when the upgrade from 0.1 failed on two cursors, though the checker's manual still said that they count.

It is deleted, so a refused cursor counts against the same promises as at any other time. The checker has not been run through an upgrade since.
