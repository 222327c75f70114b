# Compared as sent

On `_bulk`, Loki's route and `/api/v1/lines`, ids always came from what was sent. But tombstones, and the search for stored rows once ids are lost, went by the parsed row. So each change of the parser let purged logs return and doubled resends ([WD1](bugs/fixed/WD1-a-purged-log-returns-if-it-is-parsed-otherwise.md), [WD2](bugs/fixed/WD2-the-upgrade-lets-a-purged-loki-entry-return.md), [WD3](bugs/fixed/WD3-a-resend-after-a-recovery-doubles-older-pushes.md)). A joined log also had only its last line's name, so a change of the joining lost lines ([WD9](bugs/fixed/WD9-a-retry-across-the-upgrade-loses-lines.md)). More changes of both were waiting.

## Tombstones

| option | cost | verdict |
|---|---|---|
| Keep each release's parser, and seek a retry in every reading | About 5,500 lines for each release, for as long as its rows may live. A request keeps its body | Exact, and a debt without end |
| Undo each known change on the row, as `former_content` did | Small | It missed six kinds of line in one release |
| Number the readings, and doubt any tombstone of another | No bytes | Every later fix of the parser would put all earlier purges in doubt, and a forgotten number would leak |
| Give every row a seal, as masked rows have | 28 bytes a row, in a column that compresses to nothing | Too large |
| **Keep a hash of each line as it was sent, and doubt only older tombstones** | 6 bytes a line | Chosen. The doubt ends when those rows expire |

Only the last was built. The hash has 48 bits, since it is compared only within one service and time.

A tombstone for each line was rejected, because a frame such as `at shop.Cart.pay` is the same in other logs of that second. One for the first line alone was rejected, because the secret may be in a frame that a later release no longer joins. So the mark has the first line's hash, the number of lines, and a rolling hash of them all. It finds the same lines in a request however they are grouped.

**Older rows truly lack the evidence.** A tombstone of release 0.3 or 0.4 has a service, a time and two hashes of the parsed row, and no text. Given a new log at that service and time, "the same line, read otherwise" and "another line" both give other hashes. Only the old parser could tell them apart. So such a log is rejected, and its sender is told. Four things narrow that:

- The time must be finer than a millisecond. At first any time was in doubt, which rejected whole seconds of other logs ([XF4](bugs/XF4-a-purge-rejects-other-logs-of-its-time.md)).
- A tombstone that equals a row of the request is explained, and stops nothing else.
- One of a row with a uid stops only logs that show one. Syslog is never in doubt, and a document with an `_id` only once ids are lost. The corpus showed that it must be then: one of release 0.3 with `dd.service` came back.
- A store that was created at level 4 has no such rows, which its manifest says. Without that, a purged OTLP log would have put the other inputs in doubt for ever.

The first idea was to doubt a time across all services, since `dd.service` changed the service between releases. A purge of a week with whole seconds would then have rejected any backfill of that week. A log is instead sought under two services: the parsed one, and the one that its index, labels or URL give it.

## Names of lines

The obvious cure was to make each line a record, and join the rows afterwards as for files. It was not taken. Masking would have seen one line at a time, where it is promised the whole log, and a seal would have covered only the first line. So a log stays one record with several ids, and loses its stored lines in the rare case that only some are stored.

Release 0.4 stored only the ids of last lines. Its joiner is not kept either. A request's id is now made of all its lines, as at level 2, so its absence beside stored names shows a try of 0.4. A stored name then stands for the earlier lines of its log, and for earlier logs back to the first with the stored row's time and level: records are rejected only by those, so that one was accepted. We believed that this could lose no line, and double only one whose level had changed. Both were wrong once the joining changed too: see [XF2](bugs/XF2-a-retry-across-releases-loses-rejected-lines.md) and [XF1](bugs/XF1-a-retry-across-releases-doubles-lines.md).

## What a later parser may change

Fields, levels, trace ids, bodies and the joining may change freely, at any level. These still decide identities, and may not:

- how a text is split into lines, and the tag of each (`Splitter`, `pieces`, the joining of a runtime's cut lines);
- the time that is read from a line, by which a tombstone is found and a request has certain times;
- a service that was parsed, unless it becomes the one that the request gives, or was that before;
- `Record::may_continue` must stay true for any line that release 0.4 joined, and `FurtherLine::own_time` must be the time that the line has alone.
