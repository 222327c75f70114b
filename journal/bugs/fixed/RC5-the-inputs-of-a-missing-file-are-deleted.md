# RC5: A restore that lacks a merged file has its inputs deleted in minutes

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::the_inputs_of_a_missing_merged_file_are_not_deleted`. With the server of c796b1d the first still waited after four minutes, and was stopped.

## How it showed
A backup read `data/` before a merge, and the catalog after it. A node on it deleted the inputs, which were the only copy of their rows.

## Cause
A sweep looked for missing files only after it had deleted the replaced ones.

## Fix
It looks first, and compares lengths too. A replaced file whose tenant, signal and times meet those of a live one that is missing or short is not deleted. It becomes unknown, and nothing unknown goes while a live file is missing. `stratum recover --keep-all` falls back on it.
