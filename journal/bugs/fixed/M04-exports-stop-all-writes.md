# M04: A few tiny or stalled exports stop every tenant's writes

- **State:** fixed
- **Test:** `ingest::tests::flushes::a_resource_is_stored_once_for_all_its_scopes`, `decoding_that_would_never_end_is_stopped`; `cpu_pool::tests::is_behind_only_while_the_queue_is_long_and_only_for_whose_it_is`; `access::floods::stalled_exports_keep_out_neither_another_tenant_nor_for_long_their_own`

## How it showed
Four exports of 1 KB, each a resource of 500,000 attributes over 2,000 scopes, held every decoding thread for six minutes. Seven exports that stalled got every other tenant a 429 for a minute.

## Cause
Each scope sorted and stored its resource again, and decoding had no limit. A body reserved 20 times its bytes for as long as it took to arrive. Neither the threads nor the memory for writes had shares.

## Fix
- A resource is stored once for its block. Behind that, decoding stops with a 413 after 10 s of its thread's processor time.
- Each tenant has a lane in the pools that decode and encode, where one job runs without waiting for another tenant's. A long queue refuses only the tenants that make it.
- A tenant that holds little memory is admitted into a reserve when the rest is full. A body that takes over 2 s holds only its bytes.
- A tenant's rate is charged as bytes arrive, and for a compressed body that is refused as too large.

## Cost
The reserve is an eighth on top of the memory for writes. With many tenants at once a pool can run twice its threads.

## Review
A second engineer sent 200 gzip and zstd bombs, 40 at a time, and 2.25M different attribute keys ([U11](../U11-floods-and-unfinished-bodies.md), [U12](U12-zstd-bombs-and-forged-addresses.md)), and read the lanes and the reserve for deadlocks and for honest
requests that they would refuse. Only zstd's window was uncharged. The changed tests are as strict as they were.
