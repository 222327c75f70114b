# N: Compactors of different sizes undo each other's setbacks

- **State:** fixed
- **Found by:** a tester of c796b1d, by reading
- **Test:** `compactors_of_different_sizes_that_fail_in_turn_give_up`

## How it showed
In a test of the policy. A small and a large compactor failed in turn on one file, and never set it aside.

## Cause
A large compactor ignores a small one's setback. The small one wrote its own budget over the large one's, which therefore began again with the whole job.

## Fix
A setback keeps the largest budget that has failed on its inputs (`compact/src/policy/setbacks.rs`).

## Cost
Once a large compactor has failed on a file, a small one's later failures bind it too, for a week.

## Review
A second engineer read the change, and found no fault. It was not tried on real nodes.
