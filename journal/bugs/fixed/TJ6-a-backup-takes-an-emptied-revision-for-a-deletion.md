# TJ6: A backup takes a revision that a purge has just emptied for a deletion

- **State:** fixed
- **Test:** `backup::side_objects::tests::a_revision_that_is_emptied_after_its_listing_is_no_deletion`
- **Caused by a fix:** f215606c, by which a purge empties earlier revisions

Independent testing found it. A backup listed a saved search. While its GET was held up, the search was edited and the old value purged. The run exited with 0, and the restored store lacked the search. It broke 2 of 2 runs, and 040acfe7 holds.

The backup counted on revisions never changing, and an empty one is a deletion. Now one whose length is not the listed one counts as replaced, like one that is gone, and the run lists again.

The test was not run without the fix.
