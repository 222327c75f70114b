# Which lines of a file are the same lines

`stratum ingest` sends every line at every run, and the node stores each uid once. So all depends on the uid. It must be equal for a line in a file that has grown, or was rotated, packed or copied,
and must differ for equal lines that are different events. [docs/cli.md](../docs/cli.md#ingest) has the rule as users need it, and `crates/cli/src/ingest/identity/` the code.

## How a line is read is no part of it

The node knows a log with a uid by its service, time and body too, since careless programs use a uid again. So each mend of the parser stored loaded files again.

| option | why not |
|---|---|
| Read old lines the old way, as far as the notes reach | Fails without notes, and needs one more frozen parser for each mend |
| Ask the store what it has, as c796b1d did for zones | Needs a key that may read, and a query for each request |
| Keep the old id, from a frozen parser, for ever | An id expires by its own time, which would no longer be its row's |

So the loader names each line, and the node hashes [that name alone](../docs/interface.md#lines-of-files). To find what earlier loaders stored, one frozen copy of their reading (`former.rs`) tells the node which other ids to look up.
It can be deleted once no store has their rows. Such logs go to a route of their own, since an older node would ignore the name and store them again.

c796b1d loaded 619 real sample logs of many layouts, 182,147 lines. This loader then added no row.

## Text that could recur needs evidence

A first rule went by text alone: a text that starts another is that file. It left out a nightly `backup failed` in 108 of 150 histories. The rule of c796b1d marked only the lines that a file shared with another known one, and took one shared time for proof.

Now a file's *opening*, as far as the line that makes its text distinctive, has a mark in its uids. A distinctive opening is its own mark, which every machine finds. Any other file takes the mark of a note, on evidence, or else gets one from its inode and times.
That alone would store a growing file without times again at every run in a container. So the first file with some long text *claims* it, and has no mark from there on. Replicas that a timer drives do share 64 seconds, so text at even steps gives way to names that tell replicas apart. The numbers 8, 16, 64 and 256 are judgement.

[Equal openings](bugs/N-equal-openings-of-a-file.md#still-open) lists what no loader can tell apart.

## Measured

Random histories on real nodes: 13 kinds of text, the real logrotate in 17 settings and 13 other schemes, loaded in place, side by side or from mirrors. Chores back up, unpack, touch, pack, restore, move and delete rotated files.

| histories that lost / doubled lines | histories | now | c796b1d |
|---|--:|--:|--:|
| one machine | 1,000 | 0 / 26 | 10 / 45 |
| with chores | 600 | 0 / 64 | 10 / 90 |
| three machines that share the notes | 400 | 0 / 25 | 30 / 34 |

The seeds began at 900,000, 910,000 and 920,000, and no rule had been tried on them. In 33 histories lines are doubled that c796b1d stores once.
Of the 51 doubles without chores, 42 come from logrotate's `copy`, 6 from java.util.logging's `app.log.0`, and 3 from a file with only a banner that the kubelet packs late.
Only 8 of all 115 are in the kinds whose every file has dates. The five of those that were traced are files of under 64 seconds, which could recur, beside a backup or an unpacked copy.

Other kinds of history found [losses](bugs/N-ingest-takes-peers-for-copies.md#a-second-pass), and were run again after each fix, so their seeds are not new:

| histories that lost / doubled lines | histories | now | c796b1d |
|---|--:|--:|--:|
| every generation repeats a stopwatch's lines | 500 | 0 / 36 | 42 / 54 |
| three replicas in lockstep, in `web-0` to `web-2` | 120 | 0 / 0 | not run |

In 400 more, c796b1d made every load and this loader one more. It added rows in 8, all of text without times that `copy` or `copytruncate` had rotated. In another 400, half of them with times of day alone, it added rows in 4, all in mirrors and without dates. c796b1d keeps no note of a file that it took for a copy, so such a file counts as new, and the command says so.

After [the third pass](bugs/N-equal-openings-of-a-file.md#a-third-pass), on new seeds. The two losses of that run are the last two that it describes, and were fixed afterwards: the same seeds then lost no line, and doubled as many.
The tests of that pass, 18 in `copies`, `peers` and `rewrites`, were seen to fail with the rules of 831e09a.

| histories that lost / doubled lines | histories | now | 831e09a | c796b1d |
|---|--:|--:|--:|--:|
| mirrors without times | 200 | 0 / 17 | 0 / 30 | 0 / 14 |
| text that could recur | 300 | 0 / 14 | 0 / 14 | 7 / 22 |
| with chores | 200 | 1 / 23 | 1 / 26 | 2 / 38 |
| three replicas | 60 | 1 / 1 | 0 / 1 | 31 / 4 |

Of the mirrors' 17, 14 have only times of day, and 3 are java.util.logging's. In 300 histories each, an upgrade midway from 831e09a or from c796b1d lost no line.

`ingest::identity::tests::sweep` is a smaller one without a node.

## Cost

2,000,000 short lines with times, on a very busy machine:

| | c796b1d | now |
|---|--:|--:|
| the command's CPU | 11 s | 20 s |
| the node's CPU | 8 s | 15 s |
| `ids/` | 36 MiB | 49 MiB |

Each line is parsed twice and has two ids to look up. Its own has a receipt, since it has no time to expire by, and its uid is 8 characters longer.
