# A manual for someone who was not there

## The problem

The manual had 36 pages and 73,000 words. Each fix had added a sentence where its bug was, so a promise, its exceptions and the constants of its mechanism stood side by side. It had no index, and used words that only the code defines: "cut retry", "certain times", "judge", "stand-in". A design review called three pages legal text.

## The options

| option | verdict |
|---|---|
| Keep only the tasks, and drop the fine print | It would be far shorter. But a limit that is dropped widens a promise, and the independent checks are written from these pages. Not tried |
| One page of limits for everything | A reader who sets up syslog would never open it. Not tried |
| **The task and the promise first, each limit on the page of its subject, and mechanisms in the journal** | Chosen. [The known issues](../docs/known-issues.md) only point to the limits, and all that concerns older data is in [one section](../docs/upgrading.md#data-from-earlier-releases) |

The test for a sentence was whether a user can act on it, or be misled without it. Those that failed were moved here nearly word for word, mostly under headings that end in "as built". Commit 2fa7db6f has the pages as they were. The test was misapplied at least once: what a backup does without a leader read as a mechanism, but was a promise on which an outside check rested, and was put back.

## The wrong guess

Plain words were expected to make it much shorter. They saved about a tenth (measured with `wc -w`). The old text was short for what it said, because it left out subjects and definitions, and most of what is left is reference: flags, columns, syntax, metrics and alerts. The gain is in the order. A newcomer reads four pages, and looks the rest up.

## What running it found

The guide, and the examples of searches, SQL functions and commands, were run against a node. Every quoted flag, metric and log message was looked for in the code.

- **Changing the cluster's secret, as the manual described, changed the ids of a tenant that had masking.** A retry was doubled, and a purged record returned. Each of the two pages was right alone, and the fault showed only when they were read together.
- `card_number` was documented for SQL, and missing from the dialect's list. The SQL that was shown for `stratum.has:card` named a hidden column.
- Three statements had outlived their fixes: that a kind of retry from release 0.1 is unknown, that `--id-window` covers only spans and logs with a uid, and that only syslog can name a service which its key may not write.
