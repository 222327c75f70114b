# TP2: After a recovery, a resend of logs that a rule has dropped is acknowledged and not stored

- **State:** fixed
- **Test:** the model in [TI1](TI1-a-retry-with-another-level.md), whose steps include a recovery

Found by independent testing. Ten DEBUG logs with uids and no time were stored, and left out of a later request. After `stratum recover` a rule dropped them, and a resend got a plain 200 and stored none.

**Cause.** A recovery gave a name the time of its last try, even if that had left the log out. [TN1](TN1-a-recovered-receipt-hides-its-row.md) was the other side of this.

**Fix.** A file keeps what its try was told of each stored row, and a recovery makes the receipt from that.

The outside script failed before and holds now. Files that release 0.2 wrote still widen a receipt.
