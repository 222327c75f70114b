# TU2: Under a rule, a cut retry doubles logs without a time if an older block had the same lines

- **State:** open
- **Test:** `known_issue_a_piece_takes_the_stamps_of_an_older_block_with_the_same_lines` in `stratum-dedup`
- **Caused by a fix:** ID2

Found by independent testing, under `level:debug=60s`. Two blocks, 50 s apart, had uids of their own around the same six DEBUG lines without a time. Once the first block's were dropped, a cut retry of the second doubled four of its six.

**Cause.** A pair of such lines has one id for both blocks, with the stamp of the first. In a piece the inner lines have no other receipt, so they pass for dropped. The second block took no marks, since that stamp was above the floor when it came.

**Not tried.** A block that shares such a pair with a stored one could always take marks. That adds ids to common fresh writes, which [TU7](TU7-fresh-writes-with-old-lines-take-turns.md) shows to be costly.
