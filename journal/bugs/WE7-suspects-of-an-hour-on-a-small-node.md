# WE7: "Find the cause" over an hour fails on a node of 1 GiB

- **State:** open
- **Test:** none

Independent testing got "the result is too large" on the demo with `--memory 1GiB`, and an answer with 2 GiB. No fix has been tried, and it has not been reproduced since. A test would need some hundred thousand spans.

**From reading.** The sample has up to 120,000 rows of the selection and three times as many of the baseline, whatever the node. `scan_in_pieces` halves a range that is refused, but gives the first refusal back once its pieces exceed a fifth of the memory that a query is assured.
A smaller share after that failure would answer, with `sampled` set. The price is that nodes of different sizes could then name different suspects, which the module avoids on purpose.
