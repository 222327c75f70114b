# WD10: Stack traces that were retried across `stratum upgrade` are doubled at the next start

- **State:** fixed
- **Test:** `decide::tests::joined_lines` in `stratum-dedup` shows that each line has its id. The kill itself was repeated only from outside the project

Found by independent testing. An ingester died at level 2 as its upload of 100 errors with stack traces landed. The retry was stored after the upgrade, and the next leader then committed the upload: 200 errors.

**Cause and fix.** Those of [WD9](WD9-a-retry-across-the-upgrade-loses-lines.md). The retry now stores the id of every line, so each row of the upload is known. A retry that release 0.4 itself took still has only its last lines' ids.
