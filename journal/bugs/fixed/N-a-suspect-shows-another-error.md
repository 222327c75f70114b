# A suspect's search finds another service's error, or only an old one

- **State:** fixed
- **Found by:** a tester of 79a50df
- **Test:** `evidence::each_suspects_search_finds_the_errors_that_were_counted`

## How it showed
Two Spring services failed at once, and the second one's search had the first one's exception. Where a new error's end varied by a name, the search found only a harmless old one.

## Cause
Messages are counted by their first 200 bytes, but the search was for one whole wording, which was chosen over all services ([SE6](SE6-samples-and-suspects-mislead.md)). It also ignored the level, by which lines are counted, and a merged pattern's exceptions.

## Fix
No wording is chosen. A finding carries what was counted: the whole pattern if its operation has only one, and else the shared start. The search says just that, with the levels. So it includes an old error that begins alike, as the reported shares do. A search cannot name a log's operation, so it covers the whole service.

## Review
A second engineer tried 191 random messages and 150 real ones. Each search found the rows that were counted.
