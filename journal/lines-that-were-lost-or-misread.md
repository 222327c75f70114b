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

## The heuristics as built

- **A time** is ISO 8601 or a variant of it, one that names its month as web servers and syslog do, glog's, or a Unix time. Before it may come a level, numbers, `[fields]` or `key=value` pairs, and a name if a level follows it.
- Summer time is obeyed. In the hour that its end repeats, the second pass begins where the times go back by over a minute. A file that begins within that hour is in the second pass if its times run on, within a minute, into the next hour or its last write.
- Hours alone after a space, as in `11:00:00 -12 degrees`, belong to the message, unless a `[` or the line's end follows. Where most lines state no zone, so does a word such as `WEST` or `-10` that would move its line far from the one before.
- Outside the header, a level in capitals or after `level=` counts if it is in the first 128 bytes, most lines near it have one, and those include `INFO`, or both `WARN` and `ERROR`. Where they do not, it must stand outside a sentence, or before different words.
- A time that stands out (it is in another layout, lacks the level that most have, or comes before a number as in a listing of files) counts if it fits between those around it, or begins a further log.
- To fit, it must be within a minute of them. A day will do if its header is a log's (it has a level, or is an access log's or syslog's), if it is one of several in order, or if it differs by just a zone's offset. Among logs that state no date, it must be within a day of the file's last write. Up to 4,096 lines wait to see whether the log resumes after them.
- A doubtful time is not used if the node would refuse it, unless that further log has three lines or more, in order, and no pipe pauses within its first 512.
- Python's numbers mean other levels, so a line whose seconds have a comma or 4 to 7 decimals, as Python's do, must have all of pino's or bunyan's fields.
- Beside Datadog's `dd.service`, `dd.trace_id`, `dd.env`, `dd.version`, `ddsource` or `ddtags`, a `status` is the level. `dd.service` is the service.
- A member `t` or `Time` may be a date of the program's own, so it is a doubtful time, unless the line is Grafana's.
- After a pipe or a followed file has paused, a time is lent no further if it has since expired, or was a doubtful one of only one or two lines.
- On a connection that counts its messages, a NUL before a length is text. A length before a message without a priority counts only after another counted message, or before a connection's first `<`, and only if it ends within the line.
