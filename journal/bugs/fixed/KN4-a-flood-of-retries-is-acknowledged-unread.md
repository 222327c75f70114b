# KN4: A flood of retries is acknowledged against damaged files

- **State:** fixed
- **Test:** `tests::retry_checks::a_flood_of_retries_is_read_and_drains_while_new_writes_go_on` in `stratum-ingest`

[The journal](../../retry-floods.md) had recorded it as a narrowed guarantee, and independent testing showed the loss. Of 100 requests of 4 MB, twelve had their files damaged. Sent again at once, eleven of those got a plain 200.

**Cause.** Past 128 MB and 16 MB a second, a node only looked at a file's length. That allowance was there because every retry read its row groups for itself, and held its memory meanwhile, so a flood starved new writes.

**Fix.** The allowance is gone, and both of its reasons are dealt with.

- Each footer, small file and row group is read by the first retry that needs it. The others wait for that verdict, which holds for a minute under the file's ETag (`retry_check/verifier.rs`).
- Requests that wait over a second for stored rows may hold an eighth of the memory for writes, and further ones are refused. They no longer count against the limit on rows in flight (`in_flight.rs`).

| turned down | why |
|---|---|
| Refuse once the allowance is spent | A flood would drain at 16 MB a second, whatever the bucket can do |
| Trust an ETag that is kept in the entry | It misses decay, and needs a new field in each entry |
| Store the retry | It doubles the whole flood |

**Cost.** After a stall each node may again read all that the cluster wrote during it, but once. A lone retry takes one more round trip, since the HEAD now comes before the read. A small file takes two requests in place of one.

**Evidence.** The outside script was broken before, and holds now. The test is too small to have spent the old allowance, so it was not seen to fail on the old code. It guards the draining, and replaces a test which asserted that a flood is acknowledged unread.

On real processes, 400 requests of 1,000 logs and 100 services were sent again within 10 s to an ingester of 1 GiB, with the bucket held to 1 MB a second for each request. They drained in 190 s and 8,831 tries.
None of 713 new writes to that node was refused, the slowest took 0.34 s, and the count was exact. That was one run, of a partly optimised server on a busy machine.
