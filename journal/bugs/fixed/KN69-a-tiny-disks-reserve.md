# KN69: On a tiny full disk, the catalog can use up its reserve

- **State:** fixed
- **Test:** `folder::tests::a_tiny_disk_keeps_more_than_a_twentieth`

[A run of the runbook](../../outside-checks.md) met it, and it was repeated. On a disk of 12 MiB, with a grace of 20 s, the catalog took the last of its 656 kB nine minutes after uploads were refused, and stayed stuck.

Each tick is a file of SlateDB's log, and so a block of 4 kB. SlateDB collects every ten minutes what is five minutes old, which itself takes a write. So the need does not shrink with the disk, as a twentieth does. The catalog grew by 1.2 kB a second at that grace, and by 0.07 at the defaults.

The reserve is now at least 2 MiB, which changes nothing from 40 MiB on. The test is of that rule, since the fault takes minutes and a mount. With lifetimes of a few seconds the catalog grows by 5 kB a second, and wants a disk of 100 MiB.
