# N: A retry of 800,000 logs takes a node of 512 MiB just past its memory

- **State:** open
- **Test:** none. The outside script of ID11 shows it, in its control
- **Caused by a fix:** that of TI1

An export of 800,000 short logs was sent again without its first log, within the id window, to a fresh ingester with `--memory 512MiB`.

| build | peak in four runs, MiB |
|---|---|
| 46e06746 | 490 to 491 |
| 1556444f, just before receipts described their rows | 490 to 495 |
| 9eff9212 | 514 to 519 |

**The likely cause,** from reading. A receipt grew from 48 to 56 bytes, so an id with its optional receipt grew from 80 to 96. Two lists of those for 800,000 ids make 25 MiB. A pair has no receipt, and pays all the same.

**A cure, not tried.** Keep ids without a receipt in lists of their own, or fit a receipt into 48 bytes again. The fix was kept, since it ended a loss.
