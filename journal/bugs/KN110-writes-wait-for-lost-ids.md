# KN110: Writes without a time wait while lost ids are restored

- **State:** open
- **Test:** none

This is the price of [restoring ids from rows](../ids-in-rows.md). Before, such writes went on, and their retries were doubled. Now they get a 503 after 30 s until an ingester has read the older files. That has not been measured on a large store.
