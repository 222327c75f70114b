# KN111: A node reached 9.3 GB of its 8 GiB

- **State:** open
- **Test:** none

It happened once, with a month of 3,000 services and 200 people. One uncounted use of memory was then fixed, and the next run peaked at 4.7 GB. Nobody has reproduced it, so it is not known whether that was the cause.
