# N: A leader whose clock is set back as it is frozen gives answers older than the stale limit

- **State:** open
- **Test:** none in this repository yet. The set `woken` of [the checks from outside](../outside-checks.md#runs-on-a35a660) shows it

## How it showed
In seed 60001 of the check from outside, on a35a660. The leader's wall clock was 42 days ahead for 12 s. It was set right, and at once the node was frozen with all its clocks for 67 s. It woke half a second before its link to the bucket.
Three queries that had waited in its sockets were answered from its old snapshot: a histogram, a count, and a trace, which was not found. All were marked stale, but `--stale-limit` was 8 s, and the snapshot had expired. No record was lost or doubled.

Its peers were up and could be reached. So this is not the case that [cannot be cured](N-a-frozen-leader-confirms-an-old-snapshot.md#still-open), in which neither the bucket nor a peer replies.

A small case has two nodes, a freeze of about 25 s, and four counts that wait in the leader's sockets (seeds 60033 and 60133):

| the leader's clock before the freeze | the bucket is silent after it for | clusters that gave old answers |
|---|---|---|
| right | 0.5 or 2 s | 0 of 12 |
| 42 days ahead, and set right at the freeze | 0.5 s | 4 of 8 |
| the same | 2 s | 0 of 4 |

In half of them the bucket's clock was 400 days ahead at the waking, as in seed 60001. One of the four failures was without that. On 646a48f the middle row failed 2 times of 6 (seed 60233), so it is not new in a35a660.

## Cause
Not known: whoever found it has not read the code. It depends on timing. The bucket's first reply comes just as the half second ends for which a stale answer waits for a date.

## Still open
All of it: no fix has been tried. Have the hypervisor set the guest's clock when it resumes it, and slew a clock that is wrong rather than step it. Flight SQL is never stale, and other clients can discard answers that say `"stale": true`.
