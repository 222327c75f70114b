# KN109: A certain retry was counted as rejected

- **State:** open
- **Test:** none

`stratum-lab check --scenario accidents --seed 1 --stop-after 5m` broke `Rejections` in one of 12,730 checks. An unchanged resend of 13 logs with certain times, in several blocks and with 3 records that were too old, was counted as 13 that were taken for retries. The leader was being killed, and a clock jumped.
Nothing was lost or doubled. The cause was not found.
