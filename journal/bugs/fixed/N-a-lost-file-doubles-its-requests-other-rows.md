# N: After a lost file, sending its requests again doubles their rows in other files

- **State:** fixed
- **Found by:** a tester of 08b98cda
- **Test:** `accidents::resending::a_lost_file_costs_the_other_rows_of_its_requests_nothing`. It was seen to fail with the server of 08b98cda.

## How it showed
Requests with a key had coarse logs on both sides of a midnight, and so in two merged files. One was lost. After `recover --keep-all` they were sent again, and the other file's rows were stored twice.

## Cause
- The recovery forgot each request's id, but hashed only the files from a minute before the lost one on. The older rows had no other id.
- Where they were hashed, too few of a block were left to have an identity, though their ids cover the key.

## Fix
The hashing begins at the oldest row of any request whose id is forgotten (`Manifest::oldest_row_beside`). A row that came under the same key is a retry by itself.

## Cost
Such a recovery reads the affected segments of requests' ids once more. One late record in such a request makes it hash all rows since that record's time.
