# A starved node is late, and nothing worse

Five runs of [the checker](checker.md#the-last-check) and [three soaks](faults.md) failed before any fault had struck, on a machine with far more work than cores.
Queries got a 503, or were partial. The documents allowed both, but both tell the user something false: that the cluster is out of
reach, or that the bucket has lost data. The truth was "too slow", which is a 504. The checker was not changed.

## Where slowness became something else

| | was | is |
|---|---|---|
| Flight SQL, if the leader took over 0.8 s or its lease had lapsed for a moment | 503 at once | waits for the next heartbeat that this node gets |
| Any query past `--stale-limit`, or one that names a snapshot that has not arrived yet | 503 at once | the same |
| `allow_partial` | scans stopped at 4/5 of the timeout | only once the bucket has failed a read |
| The store's timeout | by the clock, so a thread that did not run blamed the bucket | in 15 steps, of which a late one counts once |
| Flight's deadline | kept on the starved threads: no reply at all | kept on the io threads, as SQL's is |

A late peer already cost only time. A waiting query sends nothing more to the slow leader: the node's follower asks anyway, and a heartbeat asked for
after the query began is as good as its own. So fewer answers are stale, too. The store's steps were found by reading; no run here needed them.

**How long to wait.** Until the deadline would turn a lost leader into five minutes of silence over Flight. A bound for each query would make every
one wait through a long outage. So the bound is the node's: 15 s since its calls began to fail, three takeovers' worth, and then it refuses at once.
At the default `--stale-limit` that changes nothing over HTTP.

**What partial means.** Three options, of which only the last was built:

| | |
|---|---|
| Stop at 4/5 if some read has been unanswered for long while the node's threads ran | A second, weaker judgement of the bucket beside the store's own. A starved S3 server would pass it |
| Never stop early | A silent bucket takes 12 s to give up on, for each wave of files, so a large query would be a 504 just when a partial answer is wanted |
| **Stop at 4/5 only if a file has been left out already** | Lateness never makes an answer partial, and one that is partial still arrives |

Lost: "whatever you can scan in this time", and a partial answer from a silent bucket within a timeout under 12 s, or 24 s if an index or a rollup is tried first (computed).
The web UI offers a partial answer only after a 503 and waits 30 s, and the command line never asks for one.

## Runs

Seeds from 903, once each, with the checker's 5 s timeout and 4 s stale limit. *Steady* is `--scenario soak --duration 60s` beside busy loops.
*Bursts* is `--faults 1 --kinds twin-requests` under `nice -n 9`, beside loops that come and go for 40 s. Such short runs are vacuous, so only broken promises count.
Before is the build of the last check. Each cell is 503s, partial answers, and runs that broke a promise.

| starvation | clusters, cores | before | after |
|---|---|---|---|
| steady, 24 loops | 4, 4 | 0, 24, 4 | 0, 0, 0 |
| steady, 40 loops | 5, 2 | 0, 64, 5 | 0, 0, 0 |
| 60 loops, 3 s on and 2 off | 4, 4 | 3, 0, 2 | 0, 0, 0 |
| 160 loops, 8 s on and 2 off | 4, 4 | 328, 4, 4 | 0, 0, 0 |
| 160 loops, 25 s on and 2 off | 4, 4 | 1,480, 10, 4 | **547, 0, 2** |
| 80 loops, 12 s on and 1 off | 4, 2 | not run | **247, 0, 1** |

**The last two still fail.** In a burst each thread has about a three-hundredth of a core (computed), the S3 stand-in's too, and for over 15 s a node hears from
no leader with a valid lease. That is an outage as far as a node can know. A longer lease would cost the 6 s takeover, and a longer wait would only move the line.

Every kind of fault, seeds 2001 and 2002 side by side on three cores, passed afterwards, and so did `--scenario failover --faults 9 --seed 2041`.
Each of the six new tests fails with its fix taken out.

## Wrong guesses

- That steady starvation would bring the 503s. It brought none, even with 8 clusters on 2 cores: query threads give way first, so the lease holds and queries
  time out (and `Recovers` breaks, since nothing is answered for 90 s). It takes bursts. Those runs did show 857 of 910 Flight queries getting no reply at all.
- That a soak asks over Flight. Only the mixed scenario does.

## One test was replaced

`an_answer_that_ran_out_of_time_says_how_far_it_got` held the old meaning, with a paused peer. Its successor, `lateness_makes_no_answer_partial_…`, has the same peer and
timeout. It wants a 504, then loses a file and makes all the old assertions.
