# RC11: Emptying `--cache-dir` fails every search that spills, until a restart

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `memory_pool::tests::a_spill_makes_its_folder_again`. In the old code nothing makes the folder that it deletes.

## How it showed
Large searches got a 503 for good, while the node stayed ready.

## Cause
The folder for spills was made once.

## Fix
It is made again, if it is gone, whenever the memory pool refuses, which precedes every spill.
