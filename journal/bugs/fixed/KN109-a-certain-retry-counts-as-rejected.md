# KN109: A certain retry was counted as rejected

- **State:** fixed
- **Test:** `decide::tests::by_rows::an_unchanged_request_is_as_certain_beside_a_rejected_log`

`stratum-lab check --scenario accidents --seed 1 --stop-after 5m` broke `Rejections` in one of 12,730 checks. An unchanged resend of 13 logs with certain times, in several blocks and with 3 records that were too old, was counted as 13 that were taken for retries. The leader was being killed, and a clock jumped.
Nothing was lost or doubled.

## Cause
The faults had no part in it. A try that rejects a record takes an id for each log's place, and a place was only as certain as its own block. So any resend whose times were certain only across its blocks was counted. One node showed it every time, and release 0.3 never.

## Fix
A place is certain if the request's id is stored and the whole request is certain. The test failed first.
