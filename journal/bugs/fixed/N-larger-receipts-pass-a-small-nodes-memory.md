# N: A retry of 800,000 logs takes a node of 512 MiB just past its memory

- **State:** fixed
- **Test:** none. The outside script of ID11 shows it, in its control
- **Caused by a fix:** that of TI1

An export of 800,000 short logs was sent again without its first log, within the id window, to a fresh ingester with `--memory 512MiB`.

| build | peak in four runs, MiB |
|---|---|
| 46e06746 | 490 to 491 |
| 1556444f, just before receipts described their rows | 490 to 495 |
| 9eff9212 | 514 to 519 |

**Cause.** A receipt grew from 48 to 56 bytes. The table in which a batch follows its ids had room for two with each id, though a pair has none.

**Fix.** Only an id that has a receipt takes room for those, which saves over 100 bytes for each of the others.
