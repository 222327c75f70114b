# TL8: A clean stop deletes the event of a change that was never stored

- **State:** fixed
- **Test:** none; the tester's script shows it
- **Caused by a fix:** that of KN52

Independent testing saved a search while no node ingested, and stopped the node. In 16 of 17 rounds the written-ahead event was gone, and the trail never had it.

The writer said "stored" by dropping a channel, which also happens when it is aborted. It now says so by sending.
