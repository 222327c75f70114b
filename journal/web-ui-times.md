# A figure leads to the rows that it counted

## The problem

Three bugs were seen in Chromium on the demo, each a wrong answer:

- A typed day that ended a minute before an incident had 74 of its errors. Explore let the server round every range, by up to ten minutes for a day.
- "Copy a link to exactly this time" gave 36,684 logs, and two minutes later 36,914. It copied the rounded bounds, whose end lay in the future.
- A sidebar value said 7,432, and its click found 7,516. The click asked for "the last hour" again.

Services had had the first bug, and was cured alone, by a condition of its own and an `exact=1` in some links. That left every other link to remember it.

## The rule

One function, `mayRound`, decides for every view: only a range with a relative start that ends now is rounded. `exact` is gone. Every link from a figure is made by `url/pin.ts`, from the answer's own bounds and snapshot.

| for a click in a relative range | |
|---|---|
| Keep the pin in memory, and the address relative | Reloading or sharing the page gives other numbers, and the address is no longer the state |
| Make the range absolute for good | Simple, but after one click "Ask again" never brings anything new, in the middle of an incident |
| **Absolute bounds and a snapshot, with the relative range remembered beside them** | The figure holds, the picker says "Last hour, held", and a new search or `r` moves on |

| for the end of a copied link | |
|---|---|
| The rounded end, with the snapshot | Right for ten minutes. Then the snapshot expires, and the part that was the future has filled |
| The time of the search | Loses the rows that a fast clock had stamped later, which the page counted |
| **The later of that and the newest row** | Costs one search of `limit` 1 over the future, which pruning ends at once |

A click keeps the rounded end, since round bounds with their snapshot stay cheap and give the same bars.

## The cost

A typed range of days now reads rows at its two edges, where it read only summaries. That was not timed. The server could count the round middle from summaries and give the same bars, which would leave only the edges.

## The others of that list

| bug | the kind | cure |
|---|---|---|
| A chart drew one of three measures; a CSV had 300 of 632 rows; "Errors" filtered the top 300 patterns; `limit 5` said "That is all" | a part passes for the whole | Each measure gets a panel. An export pages through the search, and a piece says whether rows follow it, which names the file. Patterns are all fetched, and drawn 300 at a time |
| Typed text was dropped, or shown and not applied | each control built the next address from the last | Unsent text lies beside the address, and `update`, which every step goes through, sends it |
| Headers did nothing | | They sort. A table that has only its first rows is sorted by the server, or the top of 1,000 would pass for the top of all |

Sending the text when its box loses focus was thought of and dropped: the page would change under the click that took the focus.
So was a `'` before text that looks like a number, such as a trace id. It would keep Excel from rounding it, and break every other reader of the file.
