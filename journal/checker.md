# The checker

**Problem.** Say whether 100M records are each there exactly once, and whether every answer was exact, while faults make
it unknown what was stored. Do it from the documents alone, on under a core for each cluster.
[docs/checker.md](../docs/checker.md) says how to run it and what it cannot see.

## Design

**What to remember.** Keeping each record in a model would take gigabytes. Here a request is eight numbers, and its
records are a function of them. A census returns for each request a count, two checksums, and the number of rows whose
columns agree with each other. Labels repeat every 12 records, so the judge works out any `count(*)` in closed form.

**Requests in doubt.** An unacked request may or may not be in a snapshot. The options, weighed and not built:

| option | why not, or why |
| --- | --- |
| stop writing before each query | never tests a query beside a commit |
| accept any count between "acked" and "sent" | one request in flight hides a loss or a double of its own size |
| search for a subset that explains the count | exponential, and nearly any count has one |
| **ask the same snapshot, on any node, who is in it** | chosen: one small query, and counts become exact to the record |

A request seen in a snapshot must be in all later ones, and one missed in no earlier one, so every answer that names
requests constrains every other. Where the second question fails, that one answer falls back to bounds.

**Records without a time** land wherever a node's clock puts them. They get labels of their own and their own census.

**Partitions.** A node advertises one address, so a proxy in front of it cannot tell who is calling. Network namespaces
need root. The shim that was needed anyway for the clocks also gives each node its own loopback source address. A black
hole holds bytes and delivers them when it ends, as TCP does, which is what makes a very late write.

**Overload.** Offering five times what 32 cores can take is not possible from the same machine. The servers are confined
to one core meanwhile (peaks of 100,000 to 250,000 records/s, as a rule), and refused requests are offered again.

## Its own mistakes
- Four runs in one process ran out of its 20,000 file descriptors. Each run now has a process.
- With eight runs going, the machine ran out of ports for 80 s. The shim's `bind` took a port for each connection; it now
  leaves the choice to `connect`. Five runs since have not met it.
- In those 80 s a repair of flipped bytes could not connect, which it took for "already deleted", and so it blamed the
  server for damage that was still there. Only a 404 now means that.
- Damage nearly always overlapped another fault, which excuses any error: 81 faults tested "names the file" 0 times.
  It now strikes alone more often, and everything is read while it lasts.
- A peak measured with 96 writers was 150,000 records/s where the overload then acked 352,000, which would make 80% of it
  an empty test. The overload scenario now takes the best of three levels of concurrency.

## What it found on its first day
All on a 32-core machine shared with builds, at a load average of 30 to 220. No record was lost or doubled and no answer
was wrong in any run.

| run | faults | acked records | answers | result |
| --- | --- | --- | --- | --- |
| seeds 2 to 4 | 81 | 10.3M | 4,032 | two over `--memory` |
| seeds 101 to 107 | 317 | 54.8M | 20,995 | three passed, two did not recover, two broke off for want of ports |
| seed 201, SeaweedFS 4.48 | 2 rounds of each kind | 8.4M | 3,099 | passed |
| seeds 301 to 305 | 95 | 17.5M | 6,294 | passed |
| failover | 9 | 0.4M | 568 | passed: acks back in 4.2 to 4.6 s after a kill, 1.6 to 2.4 s after SIGTERM |
| 10-minute outage | 1 | 0.3M | 144 | passed: at most 255 MiB, and all nodes served 4.1 s after it ended |
| overload, 30 s | 1 | 11.1M | 617 | failed: 66% of the peak |

1. **Memory.** Under overload a node with `--memory 1GiB` reached 1,655 MiB. Fixed by "Charge a write's likely need before
   decoding it, and fit the threads to --memory"; the most seen since is 940 MiB.
2. **A node short of CPU stays wedged** (seeds 101 and 104; open when this was written). With no fault in force, the node
   without a cache failed `/ready` for 90 s, left most queries without a reply 8 s into a 5 s deadline, and acked few
   writes, while its two peers served. It began 40 s or more before the ports ran out. The load average was 150 to 220.
3. **The rate under overload** was 139,000 records/s against a peak of 211,000 (open). The machine's load went from 40 to
   100 between the two measurements, so this needs quiet cores to settle.

[faults.md](faults.md) takes up the two that were open. The server had no indexes or rollups yet, so the fault that damages them found nothing to strike, and is not counted.
