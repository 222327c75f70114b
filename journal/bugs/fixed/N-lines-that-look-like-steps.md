# N: A pasted line with `| limit` in it, or a trace id of 16 digits, finds nothing

- **State:** fixed
- **Found by:** a reviewer of the fix of SE11, and a tester of c796b1d
- **Test:** `search_readings::a_line_finds_itself_though_a_part_of_it_begins_like_a_step`, `a_bare_trace_id_of_64_bits_finds_its_rows`. Their searches fail on 79a50df0.

## How it showed
`08:15:02 | ERROR | limit exceeded` and `None)` got a 400. A trace id as Zipkin shows it found no row of its trace.

## Cause
A line ended at the first `|` that a step's name followed. A closing bracket was no mark of a line. Only 32 digits were taken for a trace id.

## Fix
A line ends where valid steps begin, and a word that ends in a bracket is a mark. A word of 16 hexadecimal digits is also looked for as a trace id, within the range, since it may be a span's.

Up to three words with no mark still get their 400 at once. Or else every slip would cost a scan.

## Review
A second engineer pasted 4,126 real lines and as many fragments. None got worse, and 97 now work.
