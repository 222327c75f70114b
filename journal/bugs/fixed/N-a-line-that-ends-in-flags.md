# N: A pasted line that ends in flags does not find itself

- **State:** fixed
- **Found by:** a tester of the fix of SE11
- **Test:** `search_layers::a_line_finds_itself_whatever_it_ends_in`

## How it showed
Of 10,655 differently shaped lines of real programs, seven found nothing when pasted, such as sudo's `COMMAND=./filebeat -e -modules=auditd` and a JVM's `-XX:+PrintGC`. Nor did a line that ends in `example.com:443.` and is followed by `level:info`. The test's lines find nothing on c796b1d.

## Cause
A negated field at a line's end was never a part of its reading as text. Fields at the ends were taken into it all together or not at all. `IS NOT NULL;` and `error=(1, 'a')` were no marks of a line.

## Fix
A negated field that is no column may end a line. The text is also looked for with only those ends that name no column. Both marks count.

## Cost
A line with such ends has one more reading as text.
