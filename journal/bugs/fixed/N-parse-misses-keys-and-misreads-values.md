# N: `parse` misses keys and misreads values

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `search_readings::parse_reaches_keys_that_are_named_like_a_map_or_the_pattern`, `tests::each_escape_is_undone_whatever_the_others_are`. The tester's script fails on 79a50df0.

## How it showed
After `parse json`, a line's own `resource.type`, `attributes.user` and `pattern` could not be named. A string with half an emoji, or with Go's `\x00`, kept all its escapes.

## Cause
Only a name without a meaning of its own was looked for in the text. A value that a JSON parser refused was given as it stood.

## Fix
Every name but a column's is looked for in the text first. One decoder undoes the escapes of both formats, and gives U+FFFD for what is no character. It leaves a value with `\a` or `\v` as written, since `C:\app` is likelier.

`stats by time` still takes the row's time after `parse json`. That is right: `time` is a column, and `sort time` and `fields time` must go on meaning it.

## Review
A second engineer compared the keys with the earlier build's, which held, and found that `"D:\x86\bin"` was taken for escapes. A value that begins with a drive and a single backslash now stays as written (`tests::a_path_whose_backslashes_all_look_like_escapes_is_kept`).
