# N: A query that finds too little room to spill is told never to try again

- **State:** fixed
- **Test:** `worker::serve::run::tests::a_statement_that_finds_no_room_to_spill_may_be_tried_again`, `scan::error::tests::only_the_fixed_limit_on_spills_is_not_worth_a_retry`

## How it showed
`stratum-lab check --faults 90 --seed 61001` broke `QueryStatus` on 646a48f. An anti join over a minute of records, an overload among them, ran on a node whose cache disk of 256 MiB had 193 MiB free.
It got a 400 with `retryable: false`. Another node of that cluster had gigabytes free.

One node shows it every time. With `--memory 512MiB` and a `--cache-dir` of 2 GiB, join 500,000 logs to themselves on `body`, first while another file fills the disk and then after it is removed:

| | 8 MiB free | 2 GiB free |
|---|---|---|
| e3ae1b8 | 503, retryable | the answer |
| 646a48f | **400, not retryable** | the answer |
| with the fix | 429, retryable | the answer |

## Cause
The fixes of [U06](U06-spills-and-workers.md) and [M06](M06-hostile-queries-exhaust-the-node.md) limit spills to half of what is free, and called a query that passes the limit too large.
But what is free depends on the node, its cache, other queries' spills and other programs. And searches share their limit, so one search's spills could get another a 400.

## Fix
The limits are the same. Passing the one that depends on free space is now a 429, as when other queries hold the memory, and says to try again, narrow the query or give the folder more room. Only the fixed limit of 100 GiB is a 400.

## Cost
The node cannot know how much more the query would have spilled. So one that can never fit a small disk gets a 429 too, and a client that retries spends the work again.

## Review
A second engineer repeated the case with 300,000 logs and a disk of 900 MiB: a retryable 429 with 8 MiB free, and the right answer once the filler was gone. Every place that matches on a query that is too large was read,
and no fault was found. The web UI retries twice and then shows the message, so a query that can never fit does not loop. The test in `scan` failed without the fix. That in `worker` was not run without it.
