# WS1: A confirmed purge removes more than its dry run showed

- **State:** fixed
- **Test:** `web/e2e/storage.test.ts`: "a purge removes no more than its dry run showed"

Independent testing pressed "Purge 5 logs" after 9 more had arrived, and 14 went.

**Cause.** The purge searched again, in the newest snapshot.

**Fix.** A dry run names its snapshot, and a purge can be given one. The page sends it, and so does the command when it has asked. If it has expired, nothing is removed and another dry run is needed.
With `--yes` nothing was confirmed, and a purge of many parts could outlast a snapshot, so that takes the newest.

An expected count was turned down. While a source still leaks, it would never be met, and arrivals could hide behind expiries.

The dialog also names its search and range now, and a second click begins no second purge. The browser test was not run against 0.2.0.
