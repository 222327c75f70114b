# FW5: The follower loses a crash after a quiet month

- **State:** fixed
- **Test:** `cli::follow::restarts::new_lines_do_not_borrow_an_expired_time`

Found by independent testing. A log's last dated line was older than the retention, and a panic without times followed. Its lines borrowed that time and were refused.

**Cause.** The parser takes back a time that expires during a pause, but not one that had expired when it was read, since a pipe may be pausing within an old archive. A new reader parses the last lines again, and so reads the time when it has expired. A follower that first started on such a file had the same fault without any restart.

**Fix.** The follower knows what a pipe cannot: what comes after the end of the file, or after its position, was written later. At both places it has the parser forget a time that the node would refuse.

**Turned down.** To forget it at every pause would store the stack traces of an old piped archive at the present time.

The test and the outside script fail with the command of 040acfe7, and pass now.
