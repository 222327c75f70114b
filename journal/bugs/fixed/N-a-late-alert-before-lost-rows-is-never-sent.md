# N: A late alert is never sent if all later windows have lost rows

- **State:** fixed
- **Test:** `tests::windows::a_late_burst_fires_and_ends_though_all_later_windows_have_lost_rows`
- **Caused by a fix:** that of TE5

## How it showed
With the fix of [TW8](../TW8-a-relation-has-a-purge-or-an-edit-page-for-the-past.md), a false alert that should have stayed did not come. The same path dropped true ones.

## Cause
In a window that has lost rows, a group without any says nothing, so its alert goes on. In a replay it thus reached the newest window, was left to that, and never fired. If the loss ended earlier, its end was dated there.

## Fix
In a replay, such a window ends the alert. It has had its verdict, and a firing that it showed then is known.

## Cost
None.

## Checks
The test fails on 9b607ce3.
