# N: `--keep-all` without checkpoints doubles what an earlier recovery had left out

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `rebuild::unlisted::tests::a_marked_input_does_not_stand_in_for_a_live_file`. Without the new step its plan has four rows for three.

## How it showed
Within a day of a clean recovery both checkpoints were lost. 700 records became 800.

## Cause
A marked input was kept in place of its merge's one surviving output, beside a later merge of the other.

## Fix
If the list of live files is current and all of them are sound, the marked files that they were merged from are left out.
