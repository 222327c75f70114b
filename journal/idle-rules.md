# Rules that have dropped nothing

## The problem

A [floor](retention-rules.md) outlasts its rule, so that no retry brings a dropped record back. But it was set by catalog entries, which have a range of services and no levels, and all rules of one retention shared it.
So `level:trace`, which never matched a log, went on rejecting old ones after its removal if `level:debug` had dropped one ([PG12](bugs/fixed/PG12-a-rule-that-dropped-nothing-refuses-old-records.md)). The two histories differ in the stored rows, so the case is decidable, but only before those rows are gone.

## The options

Only the last was built. The others were reasoned about, and their costs are computed.

| option | why not |
|---|---|
| End a floor when its rows are gone | It deletes the most, and lets a retry bring a dropped record back |
| A class for each rule | A first merge decodes its inputs once for each class: up to 64 times in place of 8. Files from before the rule still tell nothing |
| A mask of levels in each entry | It does nothing for rules on services, or for a level that occurs only on the young side of the floor |
| Each entry lists its services and levels | 2.2M names for a month of 3,000 services, on every node, and again no times |
| A merge writes the rules that its rows match, and a rewrite reports those that it removed | Two mechanisms, a field in entries and one in an operation. What an undo brings back would depend on the compactors |
| A compactor reports each rule's oldest row | A report is about one snapshot, and a commit may come between it and the tick that drops a file |
| **The leader reads the files itself, and keeps what it found in memory** | Chosen. Evidence about an immutable file cannot go stale, so it needs no storage and no protocol |

## The design

Rules of one retention still share a floor, since their rows share files. The floor now lists the rules that it *spares*, and a rule leaves that list once the floor has passed its oldest row. That list is the only thing newly stored, and waits for level 3. Below that level the same evidence only decides when the shared floor is first set.

The *census* finds those rows. After each tick it takes the files that an idle rule hides and whose entries allow its rows, oldest first. It reads their footers, and two columns of a row group only if that may improve on the oldest row so far. It starts when the rule is set, so it has the whole grace period, and an undo after the grace still brings nothing back.

A tick drops the files of a class whole, and could so take a spared rule's row that nobody has seen. It therefore leaves any that the census has yet to read.

## Wrong guesses

- **That footers are enough.** A segment has a set of levels and a range of times, but not which level has which. By its start, a rule whose logs are all younger than the floor counts as having dropped one. By its end, a dropped row comes back for up to a day after the grace.
- **That the census should pass over rows under earlier floors.** Those in files of the current class would then never be removed, since the new floor waits for a row.
- **That it can start afresh at each change.** Rules that change at every tick would never get a floor. It keeps the rows that it has found, and forgets only which files it has read.

## What it costs

Nothing without an idle rule. A rule that matches old rows costs the footers of the oldest files. One that matches nothing costs a footer for each file of its class as that ages, and once for each older file from before the rule. Each new leader, and each change of the rules, repeats that.
For a month at the design load that is up to 1.4M GETs, eight at a time: about 1.5 hours at 30 ms each (computed, not measured). Rules are given their floors one tenant and signal after another, so others may wait that long. The server grew by about 450 lines.

## What is left

- The unit is the rule. One that has dropped a record of one service and tenant rejects the old records of all that it matches. A floor for each service and level would be exact, but floors are written with every version.
- A row counts if the census saw it in a file, even if a purge takes it before the floor does, or an earlier rule has dropped it and it is still there.
- If the leader cannot read a rule's files for the whole grace period, the rule drops nothing until it can.
