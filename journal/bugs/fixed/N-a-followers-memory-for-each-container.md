# N: A follower keeps megabytes for each busy container

- **State:** fixed
- **Test:** `order::tests::each_of_hundreds_of_busy_files_keeps_its_latest_times_in_kilobytes`

Independent testing saw a follower grow by about 3 MB for each file of 70,000 CRI lines, which would pass the chart's limit of 1 GiB at some 330 files.

**Cause.** To keep the order of lines with one time, each parser counts the lines of its last 131,072 times. That is for whole seconds and milliseconds, which return after many other lines.

**Fix.** Of times to the nanosecond, which only neighbours share, it remembers 2,048. A busy file with coarser times still takes its megabytes.

The test was not run without the fix.

A smaller table would put lines whose time returns out of order. Nothing more was tried.

**Outcome.** A follower's files share one budget of 262,144 times, with at least 1,024 each. The cost: among hundreds of files, a time that returns after 1,024 others counts from its start again, so two such lines may be out of order. No line is lost by that.
