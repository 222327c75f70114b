# Where the documents contradicted each other

A review of commit c796b1d found 28 pairs of sentences that could not both be true. Each was checked against the code.
*Fixed* means that the code now keeps the stronger sentence. *Reworded* means that the code was right, and one sentence was loose.
*Impossible* links to the proof that no code could keep it. *Open* means that the promise stands, and the README lists its breach as a known issue.

| | the two sentences were about | outcome |
|---|---|---|
| X1 | whether SIGTERM keeps the Collector from reading lines again | Reworded: it does not always. Those without fine times are [impossible](bugs/fixed/N-a-line-that-the-collector-reads-again.md) to recognise |
| X2 | which of those lines are doubled, and `HOSTNAME` | Reworded: one rule, in collector.md. `deploy/collector.sh` sets `HOSTNAME` |
| X3 | `recover` exits with 0, and an unacknowledged upload lies beside its retry | [Impossible](bugs/N-recover-keeps-a-refused-upload.md#still-open) to leave it out. The command names it, and the runbook says so |
| X4 | one tenant's writes never stop another's | [Fixed](bugs/U11-floods-and-unfinished-bodies.md#fix): the leader shares its room for ids among tenants |
| X5 | a retry is known however it is regrouped | Impossible for [a small piece](bugs/N-small-cut-piece-is-doubled.md), and open for [a sampled or mixed block](bugs/N-a-reordered-retry-is-doubled.md#still-open). The README says which regroupings are covered |
| X6 | equal records are all kept | [Fixed](bugs/N-one-stored-line-cancels-two.md), but for a piece that equals part of another, which is open |
| X7 | nothing is left out in silence if chance could explain it | [Fixed](bugs/N-a-cached-clock-passes-for-certain.md) where a block shows its clock's ticks, and open elsewhere |
| X8 | the same span twice | Reworded: it is shown twice only from one block or one request with a key, or under two keys |
| X9 | what it takes to get a 503 | Reworded: the stronger sentence is about queries, and points to the other causes |
| X10 | a node's own clock harms nothing | Reworded: the leader's has a vote only when the bucket's is wrong |
| X11 | a longer retention lets older records in | [Fixed](bugs/fixed/WR8-a-longer-retention.md) |
| X12 | loading a file again stores only what is missing | Holds with the notes. Without them it is [impossible](file-identity.md) for short text, unless other files' lines are lost |
| X13 | when an unfinished last line waits | Reworded: both rules hold, and cli.md gives them together. The rest is [impossible](bugs/N-a-half-written-line-is-doubled.md) |
| X14 | `--service` | Reworded: it is for lines that name none |
| X15 | the exit code of `recover --keep-all` | Reworded: 3 only if some doubt is left |
| X16 | `random()` in a nested correlated subquery | [Open](bugs/N-right-answers-became-refusals.md#still-open). The table of refusals now has it |
| X17 | a tail has no gap, even after a restore | [Fixed](bugs/fixed/N-a-restore-reuses-snapshot-numbers.md#the-cure-of-bare-numbers) |
| X18 | a node that is cut off refuses after 45 s | [Impossible](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md#still-open) for a machine that was frozen with all its clocks, unless no cut-off node answers at all |
| X19 | a node stays under `--memory` | Open for [128 MiB](bugs/N-smallest-node-passes-its-memory.md), [a small leader](bugs/U11-floods-and-unfinished-bodies.md#still-open) and [fragmentation](bugs/N-the-leader-grows-in-a-soak.md). guarantees.md names all three |
| X20 | acks stay above 80% under overload | [Open](bugs/N-acks-fall-under-overload.md#still-open) on a busy machine |
| X21 | a batch waits at most `--flush-interval` | Reworded everywhere: the 500 ms in an overload are [what a fix cost](bugs/N-acks-fall-under-overload.md#cost) |
| X22 | nothing is deleted by hand | Reworded: except where a procedure says so |
| X23 | queries without a leader | Reworded: with a full bucket they are answered, which is the stronger promise |
| X24 | how long a takeover takes | Reworded: the runbook has the guarantee's figures |
| X25 | what gets a 413 | Reworded: the reference lists every cause |
| X26 | nodes pass no requests on | Reworded: none for a role that they lack |
| X27 | a drain takes 20 s, or 30 | Reworded: its timeouts add up to 20 s, and the rest is a margin |
| X28 | rolling upgrades, and that nothing upgrades a store | [Fixed](bugs/fixed/RC13-an-old-node-leads-an-upgraded-store.md): a node raises the format. The guide has the steps from each release |
