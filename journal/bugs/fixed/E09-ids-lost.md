# E09: Retries are doubled once an object under `ids/` is lost

- **State:** fixed
- **Test:** `either_copy_of_a_segment_serves_and_mends_the_other`

## How it showed
With the objects under `ids/` deleted or zeroed, a request with a key was stored again.

## Cause
There was one copy, and a segment that could not be read counted as empty.

## Fix
Each segment is written to `id-copies/` too. A read that fails falls back on the other copy, and so does `stratum recover`. The leader writes a bad copy again from the sound one: after such a read,
and when a listing shows it missing, which it checks on taking the lead and every hour. That also gives the segments of an older store their second copy. If both are gone, writes are taken as before.

## Cost
Twice the bytes and the PUTs for ids, and two more listings an hour.

## Review
In the run of [E06](E06-cut-block-with-coarse-times.md#review), `ids/` was deleted twice, once with the catalog. Nothing was doubled. A segment of e3ae1b8 got its second copy.
