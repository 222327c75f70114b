# M07: Large searches get other people's look-ups refused, and one tenant can hold every place

- **State:** fixed
- **Test:** `memory_pool::tests::large_queries_cannot_get_a_small_one_refused`, `fair_pool::tests::neither_a_person_nor_a_tenant_can_fill_it_for_the_others`

## How it showed

Beside six searches for the commonest messages, 1 to 14% of "newest errors" got a 429. One tenant could hold all the memory for replies, the three large Flight streams, or the 4,096 places to wait.

## Cause

All four were first come, first served.

## Fix

Each query has its own view of the memory pool. One that holds under an eighth of the pool is never refused, and so need not wait; an operator that can spill has a 32nd. What those add up to is
bounded by [the meters](M02-ordinary-queries-exhaust-the-node.md). Places to wait, streams, bodies and replies are `FairPool`s: beyond its size each has one reserve for people and one for tenants that hold little.

## Cost

With their reserves those pools hold half as much again as before.

## Review

A second engineer ran both cases again on the merged build, and they held. The test of `FairPool` failed without its reserves. That of the memory pool passed without the rule for small queries, since another margin
covered its one small query. It now holds three, and asks for a fourth.
