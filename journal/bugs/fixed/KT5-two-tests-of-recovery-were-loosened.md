# KT5: Two tests of recovery were loosened

- **State:** fixed
- **Found by:** a review of the tests that had been changed before c796b1d
- **Test:** `accidents::salvage::control::the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing`, `accidents::salvage::control::a_damaged_object_of_the_catalog_is_named_with_its_cure`

## How it showed
After commit a083d4c the first test stopped its node cleanly, where it had killed it. The second no longer damaged `catalog/compacted/`, and cut objects short where it had overwritten them. No other end-to-end test names that folder.

## Cause
That commit does not say why, and no fault of the system was found.

## Fix
The kill, the damaged tables and the overwritten objects are back, beside the cases that were added. On a busy machine the first test passed 30 times of 30, and the second 10 of 10.
