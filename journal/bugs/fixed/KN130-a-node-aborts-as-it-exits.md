# KN130: A node can abort as it exits

- **State:** fixed
- **Test:** `exit::tests::no_handler_can_change_the_status`

## How it showed
The outside script `a-second-sync-into-a-recovered-copy-is-lost` starts a node on a store that it must refuse. Once, on 099dfb6f, the node printed its refusal and then did not exit with 1.
Started again and again on such a store, on busy cores, d4f10fef ended with SIGABRT in 12 of 172 starts, and release 0.3 in 5 of 163 (measured). In the logs that were read, the refusal came first.

## Cause
The abort is in AWS-LC's `tree_jitter_get_seed`, on a thread that was opening a TLS connection as `main` returned. Presumably the library's handlers for the process's exit had already freed its source of entropy.
The node has done all its work by then, so only the exit status is wrong. A stop by SIGTERM may meet the same race, which has not been tried.

## Fix
Every command ends with `_exit`, which runs no handlers, once its own values are dropped and its output is flushed.

## Cost
A tool that writes its results from such a handler, as a coverage profiler does, gets none from `stratum`.

## Checks
The test shows that a handler which aborts is not run. The race itself was not reproduced again.
