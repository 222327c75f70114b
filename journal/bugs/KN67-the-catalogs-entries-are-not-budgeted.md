# KN67: The catalog's entries are not budgeted

- **State:** partly fixed
- **Test:** in `query`, `tests::memory::the_caches_give_way_when_what_has_no_budget_fills_the_node`. It was not run without the fix

## How it showed
[From reading](U11-floods-and-unfinished-bodies.md): 1.4M entries take 0.75 GB. It was not reproduced on a real node.

## Cause
Only a query that had been stopped emptied the caches. A node that its entries or [its heap's fragments](N-the-leader-grows-in-a-soak.md) had filled kept them, and went on growing.

## Fix
A node of 512 MiB or more empties its caches while it is above 91% of `--memory` without its queries. And since [KN58](fixed/KN58-the-budgets-pass-the-first-alarm.md), a quarter of `--memory` is left for what has no budget, where a tenth was.

## Cost
Such a node reads everything from its disk or the bucket.

## Still open
Entries that do not fit even without the caches take a node past its limit. A test would need millions of them, and would rest on the allocator's resident size.
