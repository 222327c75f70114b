# WP13: The time of a failover has no stated bound on GCS and R2

- **State:** open
- **Test:** none. It is a time, and the simulated bucket has no limit on writes to a name

A review of the promises found it.

The checker's scenario `failover` was run once against the imitation of R2, with 15 faults. After most, acks stopped for 2.2 to 4.9 s. After one kill and one clean stop they did for 7.0 and 7.2 s, so it broke `Failover` and `Handover`. But the machine's load passed 130 meanwhile, so that gives no bound. It should be run on a quiet one:

    stratum-lab s3 --imitate r2 &
    stratum-lab check --scenario failover --faults 15 --s3-endpoint http://127.0.0.1:9000
