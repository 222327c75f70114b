# N: Large tables that `sudo stratum recover` writes stay root's

- **State:** fixed
- **Found by:** a tester of 08b98cda, by reading
- **Test:** `folder::tests::what_root_uploads_in_parts_is_the_folders_owners`, which shows it only as root. It was seen to fail without the fix

## How it showed
Only in that test. A table of the catalog that is uploaded in parts belonged to root. Under a umask of 027 or 077, the folder's owner could not have read it.

## Cause
Such uploads were left to the library, and did not pass through the code that [hands files over](N-sudo-locks-a-node-out.md).

## Fix
The parts are gathered, and written as any other file is (`store/src/folder.rs`).

## Cost
In a folder, a table of about 32 MiB at most is in memory until it is whole.

## Review
A second engineer only read the change, and found no fault.
