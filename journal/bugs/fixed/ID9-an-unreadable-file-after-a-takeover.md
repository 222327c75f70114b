# ID9: One unreadable flushed file stops every write for a minute after a takeover

- **State:** fixed
- **Test:** `simulation::registrars::a_file_whose_errors_come_slowly_holds_a_new_leaders_writes_up_no_longer`, `an_unreadable_file_holds_up_no_write_that_it_cannot_have` and `the_ids_of_a_file_that_is_unreadable_for_a_while_are_never_stored_again`

Found by independent testing. The bucket answered reads of the last flushed file with a 500, and the new leader refused every write for 59 s where 20 are promised.

The wait counted 80 errors, each of which had the client's own retries. It now goes by the time. The outside script was broken before, and holds now. The test was not run against the old code.

For those 20 s all writes of that shard still wait, and not only those that the file's ids might recognise. A registrar applies versions in order, and cannot tell from an id which service it is of.

**Thought out, and not built.** A registrar could count the file's ids as lost at once, so that only writes of its services and times would wait. But a loss is for good, and more is left out where ids are lost, so one passing error must not cause it. It would need a loss that can be taken back, and must not archive past that version meanwhile.

## How it ended
No loss needs to be taken back. A new registrar applies the log without the files of earlier epochs, and reads those beside it. Until a file is read or given up, only the questions that may concern its ids wait, and nothing is archived.

The plan was to go by the times of the file's rows. But an id has the newest time that its block *stated*, and that record may have been rejected, or stored by an earlier file. So each commit tells the log the times of the ids that it leaves to its file, and the test is exact. Requests and records without a time never wait, since the log has their ids itself.

A file that a node of 0.3 committed says nothing of those times, and holds up every write of its shard as before.
