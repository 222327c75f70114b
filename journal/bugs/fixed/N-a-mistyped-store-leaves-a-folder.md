# N: A command with a mistyped `--store` leaves an empty folder

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::a_command_makes_no_folder_of_a_mistyped_store`. The commands of 79a50df0 were seen to make one.

## How it showed
`verify`, `recover` and `retention` said that there was no store, and had made its folder.

## Cause
They opened the store as a node does, which may create it.

## Fix
They use `Store::open_existing`.
