# Substrings and regexes are decided on templates

**The problem.** A regex read every body in its range. The median service's day should take a second.

**The roofline.** Templates are a few hundredths of the bodies' bytes, and a DFA reads a byte in one look-up. So a regex could cost what a phrase does.

**What stood in the way.** A template does not say what its slots held. `took <*>` may have been `took 35ms`, and so may match `/ms/`. If any slot may hold any letter, nearly every template is a "maybe" for every regex.
Normalizing also drops colour codes without a trace, and turns the Kelvin sign into `k`.

| option | |
|---|---|
| Take the words that a regex implies, and look those up | Nothing for `/onnectio/`, and never a "yes" |
| Trigrams of bodies | More bytes and writer's CPU than all the terms, and still a scan of what passes |
| **A word of bits for each template: which letters its slots hid, and whether anything vanished** | Built (`summary/src/text/template.rs`). A merge ORs them |

The regex's DFA reads the template, and is in a set of states (`summary/src/text/regex.rs`). A slot leads to every state that its digits and hidden letters could reach. If all states have matched at the end, every body has. If none has,
no body has. Otherwise the periods with that template are scanned, in that service alone. A test puts random regexes to random bodies, and holds that a template never contradicts them.

The word is an optional field. Summaries without it say "maybe" wherever it would matter, so they cost time, and need no feature level.

## What it gained

The median service's 22 hours in `stratum-past --scale 0.2`, on two nodes of three cores, asked alone. **Single runs**, means of four patterns and of three; the first of each was cold. "Before" is the same reader on summaries without the word.

| patterns | | wait, ms | CPU ms on all nodes | row groups |
|---|---|--:|--:|--:|
| `conn.*refused`, `onnectio`, `ailed to`, `imed ou` | before | 914 | 3,182 | 672 |
| | after | 154 (cold: 356) | 453 | 0 |
| `timeout after 5[0-9]{3,}ms`, `pay_[0-9a-f]*ab `, `12.3` | before | 994 | 3,034 | 672 |
| | after | 891 | 3,492 | 672 |

So patterns of letters cost a seventh. **Patterns of numbers cost 15% more,** since templates are judged and then every period is scanned. All four of the benchmark's regexes are of that kind, so its p99 does not gain.
To help those, the scan would have to read only the rows of the templates in doubt, and their slots apart from the text.

## What still reads bodies

- A pattern that depends on a slot, as `/after 5\d+ms/` does, in the periods that have a template which might match. If that template is common, this is all of them.
- A regex without a named service. No term says which services might have it, and a scan shows the newest rows sooner than every service's segments could be read.
- Services whose templates are not kept, such as access logs.
