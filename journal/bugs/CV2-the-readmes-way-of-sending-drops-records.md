# CV2: The README's way of sending from an SDK drops records

- **State:** same as KN1
- **Test:** `sdks::with_the_readmes_settings_a_burst_outruns_no_acks`

Found by reading the manual. [KN1](KN1-an-sdk-drops-what-outruns-its-acks.md) has the cause, the fix and what remains.
