# N: Two end-to-end tests fail by chance

- **State:** fixed
- **Test:** `retries::regrouped_and_cut_retries_are_stored_once_on_any_node`, `accidents::salvage::ids::ids_are_archived_before_a_file_that_a_recovery_left_out_is_deleted`

## How it showed
Each failed once, in a run of the whole suite. The first was told that three records were "taken for retries", where it expects a plain 200. The second got a 404 from the bucket.

## Cause
The first retries a piece of three logs, at consecutive nanoseconds from the present. One time in fifty, one of those is a multiple of 100 ns. The times are then not certain, and the documents call for that very reply.

The second waits for a file to be deleted by copying its folder, and the file went between the listing and the read.

## Fix
Both tests were wrong, and not the server. The first starts its times just after a multiple of 100 ns. A copy of a folder skips an object that is deleted meanwhile. No assertion has changed.

## Cost
None.

## Review
A second engineer checked both changes by reading, and did not make the old tests fail.

The tests' `now()` is odd, so the piece `10..13` has a multiple of 100 ns just when it ends in 89: one time in fifty. [The guarantees](../../../docs/guarantees.md) then call for the partial success.
The new start ends in 01, so none of the 60 times is such a multiple, and `now()` keeps them over a microsecond from a whole millisecond. Every retry must still get a plain 200, and the counts are the same.

`copy_of` skips only a 404 for an object that it has just listed, and gives what a listing a moment later would have. Any other error still fails. A test that compares two copies still sees an object that is gone.
