# N: Two end-to-end tests fail by chance

- **State:** fixed
- **Test:** `retries::regrouped_and_cut_retries_are_stored_once_on_any_node`, `accidents::salvage::ids_are_archived_before_a_file_that_a_recovery_left_out_is_deleted`

## How it showed
Each failed once, in a run of the whole suite. The first was told that three records were "taken for retries", where it expects a plain 200. The second got a 404 from the bucket.

## Cause
The first retries a piece of three logs, at consecutive nanoseconds from the present. One time in fifty, one of those is a multiple of 100 ns. The times are then not certain, and the documents call for that very reply.

The second waits for a file to be deleted by copying its folder, and the file went between the listing and the read.

## Fix
Both tests were wrong, and not the server. The first starts its times just after a multiple of 100 ns. A copy of a folder skips an object that is deleted meanwhile. No assertion has changed.

## Cost
None.
