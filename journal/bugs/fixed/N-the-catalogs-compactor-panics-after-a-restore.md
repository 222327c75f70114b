# N: The catalog's compactor panics if an old `catalog/` is restored under running nodes

- **State:** fixed
- **Test:** in `catalog`, `system::slate::tests::an_old_copy_that_is_put_back_under_an_open_ledger_causes_no_panic`

## How it showed
In a check from outside, seed 57014. An old backup of `catalog/` was put back while the nodes ran. About 6 s later SlateDB's compactor panicked on one of them: `the stored epoch is lower than the local epoch`.
The node caught that, and ran on. No record was lost, and no answer was wrong.

## Cause
SlateDB's writer and compactor each look out for the manifest that is numbered after their last. A higher epoch in it fences them, and a lower one is taken for impossible.
But once an old copy is back, whoever opens it writes manifests under the same numbers again, with that copy's epochs. The test does that, and gets the same panic. The run that first showed it was not kept, so its exact steps are not known.

## Fix
The store that SlateDB reads through now remembers the epochs that this opening has written (`catalog/src/system/epoch_guard.rs`). A read of a later manifest, or state of the compactor, that has a lower epoch fails, with an error that says that `catalog/` was restored.
So does a listing of them that ends before this opening's last write. The ledger then closes, and the next opening finds the catalog old, and says what to do.

## Cost
The leader decodes each manifest and each state of the compactor once more, as it writes or reads them: a few each second at most. It makes no further request.

## Review
A second engineer read the guard, to see whether it could keep a sound store from opening. It cannot. It stores nothing, starts empty at each opening, and compares only with that opening's own writes.
Those come after the highest manifest that it found, whatever epochs a restored, moved or recovered store has. A listing that starts at an offset is not checked.
