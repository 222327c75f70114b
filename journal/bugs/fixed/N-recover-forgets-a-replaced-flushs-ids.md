# N: `recover` forgets the ids of a replaced flush in silence

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `catalog::recovering::tests::a_replaced_flush_that_is_gone_may_have_taken_ids_with_it`. It tests the rule alone. The case that showed the bug fails on 79a50df0.

## How it showed
A flush that had been merged just before the checkpoint was lost with the catalog. The recovery exited with 0 and said nothing, and a retry of its spans was stored again.

## Cause
Its ids were in no segment yet. Only a lost *live* file counted as a loss of ids.

## Fix
If any of the checkpoint's recent files is gone, the recovery says that ids are forgotten, and works out those of spans and uids from every data file.
