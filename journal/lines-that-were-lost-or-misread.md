# Cut lines, archives within text, and zones

Four faults of `stratum ingest` at 9246220c, and the rule that ended each.

## Lines that Docker or CRI cut

A line over 16 KiB was stored as several logs, so its JSON had no fields, and a word at a cut could not be found. Each part has a uid, and the earlier release stored each part under it. Which uid should the joined line have?

| option | |
|---|---|
| A new one, of all the parts | Every cut line that was ever loaded is stored again |
| The first part's | A load that ended after the first part has stored that uid. The rest of the line is then lost for good |
| **The last part's** | **Chosen.** It covers all text up to the line's end. An old load has it, so nothing is stored again. After a load that ended within the line, the start is stored twice |

That left one loss: an old load was killed with a line's last part stored, and its first part in another request that was not. The new loader then took the line for stored. So the lines that a file has when its load state is imported are not joined.

The parser carries uids as opaque tags, so it cannot affect them. stdout and stderr are joined apart, since their parts alternate.
My first rule for Docker was its own: a `log` without a line break is a part. But Fluentd and people strip that break, and all their lines would have become one. Docker cuts only a full buffer, so a part must have 16 KiB too.

## Archives within a text

Three passes had refined a guess at where an archive ends, by how its bytes look, and a line of bytes after one could still be dropped. Now pieces are held and unpacked, and left out only if a checksum holds. All else is stored, escaped, with exit 5.
It costs rows of nonsense for xz, bzip2, zip, zstd without a checksum, UTF-16, and archives over 256 MiB. A pause of a pipe no longer flushes what is held, or a slow `cat` would turn a sound archive into nonsense.
The tests that expected such bytes to be left out now expect them to be kept and reported.

## Times without a zone

They were UTC, in silence, so in New York new lines were five hours early and missed `--since 1h`. They are now in the machine's zone, which is printed once, when such a time is first used.
The machine's present offset would have been less code, and wrong for half of each year's archives. So each line gets the offset of its day. In the repeated hour, a line is of the second pass once the times have gone back.
A file that *begins* in the second pass is read as the first: its bytes are the same.
The machine's zone does not choose among the meanings of `PST`, as an explicit `--zone` does. A machine in Shanghai would have read California's as Manila's.

## JSON that is not quite JSON

Python's `NaN` made a line plain text, and so cost it its service and trace, in just the lines where something had gone wrong. The kind is wider than `NaN`: nginx's `\x22` and `000`, raw tabs, half surrogates in keys.
A line that fails to parse is mended once, by quoting bare values and escaping what strings may not hold, and parsed again. Sound lines pay nothing.

## Three proofs, checked

A printed listing against a wrong clock, a second log against quoted dates, and pino's 40 against Python's: in each, two programs can write the same bytes, so the proofs hold. Their tests now assert the side that we take (`logparse`'s `tests::doubts`).
Python's `json.dumps` does put spaces where pino does not. That would tell most real lines apart, but any tool that reformats JSON would then change a level.
