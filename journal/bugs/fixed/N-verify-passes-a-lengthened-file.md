# N: `verify` passes a file with bytes after its end

- **State:** fixed
- **Found by:** a tester of 831e09a, as a lead; it repeated there
- **Test:** `operation::verify::bytes_after_the_end_of_a_file_are_damage`. It fails on 831e09a

## How it showed
Bytes were appended to a data file, and `stratum verify` said `No damage.` Queries and recoveries were right, but other readers of Parquet begin at a file's end.

## Cause
It asked for as many bytes as the catalog names, so it noticed only a file that was shorter.

## Fix
It also asks for each object's length, and says how many bytes are sound and how many follow them.
