# KN31: Retries of logs without a time are doubled if ids are lost

- **State:** fixed, for records that are stored at level 3
- **Test:** `simulation::registrars::the_ids_of_records_without_a_time_outlast_their_file_and_their_registrar` and `accidents::resending::records_without_a_time_get_their_ids_back_without_a_recovery`

[The journal](../../registrars.md#what-it-costs) has it as a cost. For up to 30 s a large commit's ids are only in its file, and no row can stand in for those of logs without a time.

**Fix.** A commit that leaves its ids to its file still logs those that have no time, and those of whole requests. A leader of 0.2 skips the new field. The test was not run against the old code.

**Cost.** The ids of `stratum ingest` and of documents with an `_id` pass through the leader's log again.

**What is left.** If both copies of a segment are lost, `stratum recover` restores the ids of uids from the rows, and a leader does not. The manual says to run it.
The id of a pair with one time is not logged, so after the first fault a cut retry can double its other log.

Its receipt now [shows](TI3-a-resend-moves-a-shared-receipt.md) that it has a stamped log, by which it could be picked for the log. That was not built.

## How it ended
The rows of such records have the column `_name`, and an ingester that meets a loss [commits their ids again](../../ids-in-rows.md) before it judges any. Rows from before level 3 still need `stratum recover`.

A second loss of ids no newer than the first went unnoticed, and doubled or brought back such records. That is [fixed too](../../ids-in-rows.md#a-second-loss), and `accidents::second_loss` tests it.
