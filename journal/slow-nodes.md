# One slow query node

Figures are **(m)** measured or **(c)** computed. All runs shared their machine with compilers, at a load of 60 to 100 on 32 cores, so they show mechanisms and not waits.

**The problem.** Every query waits for every [home](homes.md). With one of three query nodes at a quarter of its core, people's p99 was 8.7 s on release 0.3 (m), and a third of the queries on the two sound nodes took over a second.
And waiting cost processor time. Each late call woke every 94 ms among the queries' own tasks, and sent its probes from their threads. So a full node took its own slowness for its peers' silence, and took back over half of the searches that it had sent home (m).

## What to measure

| the sign of a slow node | against it |
|---|---|
| Its replies are late, as each caller sees them | Callers disagree, so two nodes build the same blocks. And it says nothing of the slow node's own clients |
| Its queue for the cores is long | So is that of a node that is home to something popular. Without that node the others lose a whole node's cores, where a slow one takes a quarter with it |
| A fixed piece of work takes long | It competes with the node's own threads, so a full node looks slow. A short one also fits within a cgroup's quota |
| **Threads are computing, and the process gets far less CPU time than that** | Built (`cpu/src/supply.rs`). It is free, and the same for a quota, a crowded host and stolen time. It misses a slower clock |

The verdict is one more ailment of [a node's health](sick-nodes.md), which already forwards queries, fails `/ready` and takes a node out of the homes. It needs a majority of the peers that were asked, and a peer that is in doubt itself offers nothing. So of three nodes at most one leaves.

**Two wrong guesses, both found by reading before any run:**

- That an idle peer is a sound one. A node without a CPU limit counts its machine's 64 cores, and on a shared machine never gets them. After one large query it would have lost to its idle peers' 64, and stayed out for good. Now both sides show what they can get: by what they use if they are full, and otherwise by spinning for 0.3 s. That trial is also what keeps an idle node out without flapping.
- That the process's own time is all that it gets. A large SQL statement fills the cores from a worker, and would have been forwarded for starving its own node. The workers' time now counts.

## Measured

    stratum-lab bench --preset storm --incident slow-node --cores 6 --rate 8k --engineers 320 --dashboards 0 --think 2s --duration 80s

| run | the slow node stepped aside | people's p50 / p99 ms: before; from 10 s on |
|---|---|--:|
| first: the compilers had most of every node's core | no | 1,812 / 5,476; 3,884 / 9,153 |
| second: the cores were mostly the nodes' own until the fault ended | after about 8 s | 114 / 419; **139 / 862** |

No query failed, and none was wrong. In the last phase of the second run the compilers were back, every node ran for a fifth of the time that it wanted to, and none stepped aside. In the first, one did for 9 s after the fault.
Release 0.3 was not run beside them.

## One prober for each peer

`net/src/liveness.rs` runs on the catalog's threads with connections of its own, counts silence in ticks, and takes any reply for a probe's. A thousand calls that wait for a minute are polled twice each, where they were polled 640 times (c), and cause ten probes a second.
Since the prober cannot be starved with a query, large queries' calls are now covered too, and forwarding lost its own loop of pings. A paused peer is given up after about 500 ms, as before. What this saves at full size was not measured alone.

## A full node is not a slow link

A query of over 600 ms made its node read 4 MiB, up to three times a second, to compare its link with its peers'. Full nodes passed up to 2,803 queries to others that were as full (m).
In one run of `check --scenario overload`, the lead changed four times (m). Twice it was because "another node reaches the bucket much sooner", on one machine, and each change stopped acks for 2 to 3 s.
A node whose own work fills its processor now makes no large read, and draws no conclusion from a slow small one. The price is that a link which turns slow during an overload is noticed only afterwards. One that is lost still is.
