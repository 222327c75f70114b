# N: A follower keeps megabytes for each busy container

- **State:** partly fixed
- **Test:** `order::tests::few_times_to_the_nanosecond_are_remembered`, `known_issue_a_busy_files_milliseconds_take_megabytes`

Independent testing saw a follower grow by about 3 MB for each file of 70,000 CRI lines, which would pass the chart's limit of 1 GiB at some 330 files.

**Cause.** To keep the order of lines with one time, each parser counts the lines of its last 131,072 times. That is for whole seconds and milliseconds, which return after many other lines.

**Fix.** Of times to the nanosecond, which only neighbours share, it remembers 2,048. A busy file with coarser times still takes its megabytes.

The test was not run without the fix.

A smaller table would put lines whose time returns out of order. Nothing more was tried.
