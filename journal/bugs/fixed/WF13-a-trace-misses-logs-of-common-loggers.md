# WF13: A trace misses the logs of zap's console, winston and .NET

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::traces::the_names_of_common_loggers_are_understood`

## How it showed

A trace's id was not found in JSON after a line's text, in a list, below the fourth level, or in single quotes.

## Cause

JSON was read only if it was the whole message, and what flattening leaves as text was not looked into.

## Fix

If no plain field names a trace, the objects at a text's first four braces are read, and so are members that hold JSON.

## Cost

A log that only lists other traces belongs to the first of them, unless the list's name has `link` or `parent`.
