# WS3: An alert's link leads to other rows than its own

- **State:** fixed
- **Test:** `web/e2e/saved.test.ts`: "an alert's links lead to its own rows, and its figure's link moves on with the figure"; `link::tests::a_link_has_a_filter_for_each_field_of_its_group`

Independent testing followed the link of an alert on 30 rows, and got the 50 of all groups. With `services`, it got 111 for 8. The alert's figure also moved on while its link stayed.

**Cause.** The link was the rule's, and not the alert's, and `services` had been added to rules after it.

**Fix.** The link has a filter for the rule's services, and one for each field of the group. Labels are not enough for that, since they are renamed, aliased and cut. So the search says which field is behind each column, and whether a filter must follow its `parse`. A missing label becomes `-field:*`, and a value that was cut is matched by its start.
Notifications promise the window in which the alert began, so `link` stays there. The new `measured` is the window of the latest figure, and the page links the figure to it.

**Turned down.** A `where` after `stats` would be simpler, but it narrows only the table, and not the rows or the histogram.

**Cost.** Each stored alert grows by its filters and two times.

**What is left.** A group by `bucket(duration)` gets no filter for its bucket. An alert that fires on through an edit of its rule's query keeps the old query in its link.

The browser test failed before the fix, with 16 logs for 8, and passes after it.
