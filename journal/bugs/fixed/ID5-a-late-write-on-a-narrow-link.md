# ID5: A late write is refused for ever on a narrow link

- **State:** fixed
- **Test:** `tests::late_retries::a_read_that_outlasts_its_try_serves_the_next` in `stratum-ingest`

Found by independent testing. At 60 kB a second, a late request whose stored row group had 1.6 MB got a 503 at each of 40 tries.

The search dropped its reads after 20 s, and cached only finished ones. Now a read that has got its memory runs to its end in a task of its own, and the next try waits for it or finds it cached. That memory bounds those tasks.
To spawn whole searches would have left no bound on abandoned ones. The outside script was broken before, and holds now. The test was not run against the old code.
