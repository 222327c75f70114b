# UB7: Under a rule for warnings, "Find the cause" misses a flood of errors that no rule hides

- **State:** fixed
- **Test:** `tests::a_rule_for_warnings_hides_no_flood_of_errors`, `tests::a_rule_for_warnings_hides_no_flood_beside_another_incident`
- **Caused by a fix:** that of [TV1](TV1-expired-warnings-pass-for-none.md)

Independent testing set the rule `level:warn=1d`. A service had a flood of errors 30 hours ago, and `--since 36h` named it. Once it also had 40 recent warnings, nobody was named.

**Cause.** A service's errors are measured from the latest cutoff of any of its selected warnings, even if that lies within the range.

**Fix.** If nobody is named, the rows are compared again without the errors and warnings whose cutoff lies after the range's start. To undo TV1's fix was turned down: that blamed healthy services in the last ten minutes, and this takes a range that is longer than a retention.

**Cost.** Such a range is compared twice.

**What is left.** If the first comparison names another service, the flood is still missing. A range that ends before the cutoff finds it. To merge the two lists could blame a service whose cause was among the lines left out.

The test was not run without the fix. The outside script failed before and holds now.

## Outcome
The second comparison is gone. A level that is cut off within the range is left out from the start, and the answer's `left_out` names it.
That is done only where the service also has errors that are kept for longer. To leave out every such level would have hidden all of a service under `service:noisy=2h` from `--since 3h`, which is found today.
The cost is that a flood of those warnings is not found in such a range.
