# ID9: One unreadable flushed file stops every write for a minute after a takeover

- **State:** partly fixed
- **Test:** `simulation::registrars::a_file_whose_errors_come_slowly_holds_a_new_leaders_writes_up_no_longer`; open: `known_issue_an_unreadable_file_holds_up_writes_that_it_cannot_have`

Found by independent testing. The bucket answered reads of the last flushed file with a 500, and the new leader refused every write for 59 s where 20 are promised.

The wait counted 80 errors, each of which had the client's own retries. It now goes by the time. The outside script was broken before, and holds now. The test was not run against the old code.

For those 20 s all writes of that shard still wait, and not only those that the file's ids might recognise. A registrar applies versions in order, and cannot tell from an id which service it is of.

**Thought out, and not built.** A registrar could count the file's ids as lost at once, so that only writes of its services and times would wait. But a loss is for good, and more is left out where ids are lost, so one passing error must not cause it. It would need a loss that can be taken back, and must not archive past that version meanwhile.
