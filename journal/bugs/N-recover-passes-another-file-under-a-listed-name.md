# N: `stratum recover` passes a sound file that has taken another's name

- **State:** fixed
- **Found by:** a tester of 08b98cda, by reading
- **Test:** `accidents::salvage::another_sound_file_under_a_listed_name_counts_as_damage`. On real nodes the case fails on 08b98cda, and holds with the fix

## How it showed
One data file was copied over another that a checkpoint listed. The recovery exited with 0, also with `--keep-all`. Every query then failed, and the lost records got a 503 when they were sent again.
If no checkpoint listed it yet, the recovery exited with 0 too, and the store had one file's records twice and lacked the other's.

## Cause
A file was checked only against its own footer, and was then listed with the checkpoint's entry.

## Fix
A file whose footer does not have the place and the checksum that a checkpoint states is damaged (`catalog/src/catalog/remains.rs`). `--keep-all` leaves it out, as any damaged file.
Of newer files `commits/` has only the names. So a flush now says under which name it was uploaded, and one that lies under another name that was committed is damaged too.

## Limits
Merged files do not say that, nor do flushes of 831e09a or earlier. If one is copied over a file that no checkpoint lists yet, only the lineages and the number of records can show it.
