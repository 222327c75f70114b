# N: Two files can get one name, and one of them is lost

- **State:** fixed, once the leader is of this release
- **Found by:** a test that failed now and then, `refuses_commits_until_compaction_catches_up`
- **Test:** `catalog::tests::names::no_two_names_of_one_version_are_equal`

## How it showed
That test names 200,000 objects, and failed in CI with no message left. I blamed the machine's load: the test runs in real time, on one thread with its lease, beside the simulations. I was about to give it a paused clock.
But it passed on a fifth of a core, and under pauses of up to 4 s. Four of those 48 runs failed in another way: `a swap adds an object twice`.

## Cause
A name is a version and 64 bits. Since [the fix of RC2](RC2-a-second-sync-is-lost.md), 24 of those are the epoch's tag, which left 40 random ones. 200,000 names of one version collide with a chance of 1.8%.

The test was right, and the system wrong. A file's name is also its commit's id. The second upload overwrites the first, and the second commit is taken for a repeat of the first and acknowledged. One flush is lost, and the
other's entry no longer fits its file. Computed, at eight versions a second:

| flushes a second | collisions a year |
|--:|--:|
| 40 (eight writers at the full rate) | 0.003 |
| 670 | 0.8 |
| 2,500 (500 busy ingesters) | 11 |

## Fix
| option | |
|---|---|
| Longer names | Release 0.1 could not parse them, so a store would stay exposed until its upgrade |
| Conditional PUTs | They guard the file but not the commit's id, and a PUT that is repeated loses to itself |
| A random number for each process, and a count | Two processes' names meet exactly as often as before. The collisions only come in bursts |
| **A number from the leader, and a count** | Chosen. Every heartbeat has its own ticket, so the leader keeps one counter and no list of nodes (`catalog/src/naming.rs`) |

Chance is left only for the one version at which a leader takes over: 4 in 100 million for each takeover, at 2,500 flushes a second.
