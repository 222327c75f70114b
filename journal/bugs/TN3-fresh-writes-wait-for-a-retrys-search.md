# TN3: Under a rule, fresh writes wait for the reads of a retry in their batch

- **State:** partly fixed
- **Test:** none yet. An outside script showed it
- **Caused by a fix:** TI1

Found by independent testing. Under the rule `level:debug=20s`, with reads that took 1.5 s, fresh writes took up to 8.6 s beside retries of INFO logs.

**Cause.** [TI1](TI1-a-retry-with-another-level.md)'s search runs before a batch is divided into retries and new requests.

**Fix.** Since [TN1](TN1-a-recovered-receipt-hides-its-row.md), only named records without a time whose own level a rule has dropped are sought. The slowest fresh write of that case now takes 0.43 s.

**What is left.** A batch still waits for the search of those. It should run after the batch is divided.
