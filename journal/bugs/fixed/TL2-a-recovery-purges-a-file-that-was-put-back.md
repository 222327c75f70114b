# TL2: A recovery purges later logs of a file that was put back

- **State:** fixed
- **Test:** `accidents::purges::a_file_that_is_put_back_keeps_equal_logs_from_after_a_purge`
- **Caused by a fix:** that of TJ3

Independent testing resent purged logs under a new key, lost their file, and put it back after a recovery. The next recovery purged all 100.

The list of flushes in question had by then been extended with all those of other histories, for the sake of their ids. So these were matched by content alone. Purges now get the list as it was before.
