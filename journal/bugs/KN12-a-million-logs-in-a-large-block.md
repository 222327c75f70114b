# KN12: A node of 512 MiB refuses a million logs in a large block and a small one

- **State:** open
- **Test:** `overload::known_issue_a_node_of_512_mib_takes_a_million_in_a_large_block_and_a_small_one`

It is [a known issue](CL9-512-mib-do-not-take-64-mib-of-short-logs.md). Only the last block gets its ids after the request's bytes are freed. A very large block, and all after it, could wait for that too. That has not been built.

**A draft, never compiled or run:**

- `IdentityBuilder::end_block` puts a block of more than 2^18 rows aside, shrunk to fit, and every later block too, so that their order holds. `finish` gives them their ids, and reserves the room for all at once.
- `memory_bytes` counts the waiting blocks. `bytes_to_end_block` is nothing for a block that will wait, and `Intake` charges the ids of all of them once the request's bytes are freed.
- Unit tests lower the limit to 2 rows, so that most of them take the new path.
