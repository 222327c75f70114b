# Logs that no line feed sets apart

**The problem.** 150,000 lines that end in CR alone were stored as 30 logs of 256 KiB, and a JSON array of as many objects as 52. The command exited with 0. An indented array became a log for each brace and member.

The difficulty is identity. A line's uid hashes all the text before it, with its line breaks, and depends on its number. A follower's position is a count of lines too.

| option | outcome |
|---|---|
| Let every CR end a line | Not built. Each line after a progress bar would get a new uid, and be stored again |
| Choose a file's line break from its first bytes | Not built. The choice can change as the file grows, and a saved position would then count other lines, and skip some |
| Let the parser make several records of one piece, and number them | Not built. The piece's uid changes as it grows, so every load would store it again. A log would also be cut at each 256 KiB |
| Refuse such files | Not built. Exports of logs are often arrays |
| **Keep the pieces and their uids, and name each part by the text up to its own end** | Chosen (`logparse/src/splitter.rs`) |

So the fingerprints, the positions and the load state are as they were. A part has the same uid whether its piece is finished or not, which lets a follower send it at once.

- **Only the start of a text decides.** A program that prints an array or a progress bar among its lines is read as before. One whose very first line is an array of objects has that line split, since a one-line export that later grew is the same bytes.
- **A part takes other digits of its hash than a line does.** Otherwise the last object of an indented array would have the uid of the line `}`, which an earlier release stored, and would be left out.
  A file's first part is the exception: it was that file's only line until more was written.
- **What it costs.** Evidence that text is timed or unique is still gathered by pieces. So a small file without line feeds counts as text without times, and [more of its copies are stored again](file-identity.md#what-cannot-be-told-apart).

## Other files that people write

Logs, keys, a dashboard, an alert rule, retention rules and a statement of SQL were each saved in 23 to 50 other ways: with byte order marks, other encodings and line ends, odd spaces and so on.

| variant | what happened | now |
|---|---|---|
| A no-break space after a line's time or level | The level was not found | It counts as a space in the header. The body keeps it |
| SQL whose lines end in CR alone | A `--` comment ran to the end of the statement, and took any `WHERE` with it | It is refused by name |
| Keys with such lines, or with a no-break space | They were refused, in words that pointed at nothing visible | The message names the character |
