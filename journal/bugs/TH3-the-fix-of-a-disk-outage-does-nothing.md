# TH3: The fix of TC7 does nothing in the merged build

- **State:** same as TC7
- **Test:** none

Found by independent testing. See [TC7](TC7-a-disk-outage-doubles-retries.md).
