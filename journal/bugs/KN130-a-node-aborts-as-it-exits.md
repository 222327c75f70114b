# KN130: A node can abort as it exits

- **State:** open
- **Test:** none

## How it showed
The outside script `a-second-sync-into-a-recovered-copy-is-lost` starts a node on a store that it must refuse. Once, on 099dfb6f, the node printed its refusal and then did not exit with 1.
Started again and again on such a store, on busy cores, d4f10fef ended with SIGABRT in 12 of 172 starts, and release 0.3 in 5 of 163 (measured). In the logs that were read, the refusal came first.

## Cause
The abort is in AWS-LC's `tree_jitter_get_seed`, on a thread that was opening a TLS connection as `main` returned. Presumably the library's handlers for the process's exit had already freed its source of entropy.
The node has done all its work by then, so only the exit status is wrong. A stop by SIGTERM may meet the same race, which has not been tried.

## A likely fix
End `serve` with `_exit`, which runs no handlers, or wait for every runtime's threads first. Neither has been tried.
