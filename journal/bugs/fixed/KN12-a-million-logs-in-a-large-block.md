# KN12: A node of 512 MiB refuses a million logs in a large block and a small one

- **State:** fixed
- **Test:** `overload::a_node_of_512_mib_takes_a_million_in_a_large_block_and_a_small_one`, which failed as a known issue

It was what [CL9](../CL9-512-mib-do-not-take-64-mib-of-short-logs.md) left. Only the last block got its ids after the request's bytes were freed, so a large block before a small one needed both at once.

**Fix.** A block of over 262,144 records is put aside, and so is every later one, which keeps their order. They get their ids at the end, with room for all reserved at once.
The unit tests lower that limit to 2, so most of them take this path.
