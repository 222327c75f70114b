# An independent test of searches

It tested what [members.md](members.md) and [two-readings.md](two-readings.md) describe, from docs/search.md, on running nodes.

## Random searches against an oracle

A small oracle in Python held the records as they were sent. They had lists and maps in attributes, resources, scopes, bodies, events and links; keys with dots; lists of maps;
numbers and booleans; empty lists; and text that only looks like JSON. Release 0.1 wrote the first part of the store, and summarized some of it. This release wrote the rest, partly at the same times, so that files of both were merged together.

The questions were filters with negations, `*:`, subnets and durations. They went to rows, histograms, `/values`, `stats`, `count_if` with arithmetic, measures with `skipped`, and steps after `parse json`.
Half of the tables were asked again by the SQL that they showed. One node had a cache, and the other shared every scan.

There were six stages: fresh, merging, summarized; then after late rows put lists under keys that had had none, and while and after those were merged.

The first run differed in three ways, and each was the oracle's mistake:

- `*:::/0` also finds the token `0`, as the term does alone.
- A list that was sent as text keeps its escapes as the key of a group.
- Where both the key `user.plan` and the map `user` have a value, a group takes the first, as it does of attributes and the resource.

With those corrected, a run of 360,000 rows agreed in all of its 1,347 comparisons.

## By hand

These held: keys of 15 dots, 400 nested keys in one file, a list of 3,000 members, a tail that began before its key held a list, the hints for `*:` and `body.`, division by zero,
`count_if(x) - count()` while rows arrived, and a partial answer with a lost file.

## What was fixed

| | |
|---|---|
| `count_if(code:500,503)` and `count_if(code:500-599)` gave 0 | Only negated terms were judged, since a search that finds nothing gets hints. A table with a 0 gets none |
| `-code:["500","503"]`, `-code:"500"\|"503"`, `-code:[500..599]`, `-code:400-499,500-599` and their like excluded nothing | They are refused |
| A pasted line with `-p:80-90` or `-x:a,b` in it was refused, if some row had one of the items | Of 1,375 random lines, 151 that found themselves in release 0.1 no longer did. A row that has the line now settles it. 74 remain; those that were read have under four words, and so are queries |
| `*:8080` no longer counted among the four words that make a text a line | It does again |

The lines of progress have no conditional counts, and measure no durations. The manual now says so. What is still open is in [SE12](bugs/fixed/SE12-mistyped-values-that-are-still-taken-literally.md).

## The tests that had been changed

- The unit tests' `check` compares the predicate without its tests of members. Every expected text is as it was, and members have tests of their own.
- "No known unit" moved to an end-to-end test, since only the rows can tell now. It had lost the place of the mistake, which is checked again.
- The hint for `time` became `*:time`, and nothing tested `*time*` any more. Both are tested now.

## Files of release 0.1

Their footers cannot say that a key holds no list. They list keys and count rows, and have no bounds of an attribute's values. Nor would types do, as text that is JSON counts.
They could only rule out a key that is absent, and the request is narrowed before any footer is read. The cure is still a job that reads each old file's attributes once, and amends its entry.
