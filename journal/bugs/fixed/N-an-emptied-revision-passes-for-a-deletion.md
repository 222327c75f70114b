# In a folder, a revision that is emptied during a listing passes for a deletion

- **State:** fixed
- **Test:** `folder_listing::tests::an_emptied_revision_is_never_listed_without_a_later_one`
- **Caused by a fix:** that of CV22

Independent testing noted it as a lead, for backups. A folder's names are read first, and their sizes afterwards. If a document is edited in between, and a purge empties the replaced revision, the listing shows that one as the last and as empty. A backup would then hold a deletion, and a node would take an alert rule for deleted.

**Fix.** A listing that finds a revision empty or gone reads the names again, until it finds no new such one. A bucket lists in order, so it reaches the later revision after the emptied one.

**Cost.** One more read of the directory of each document that was deleted or purged.

The test fails without the fix.
