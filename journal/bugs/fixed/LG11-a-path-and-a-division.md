# LG11: A path's slash and a division's are read as one regular expression

- **State:** fixed
- **Test:** `search_ratios::a_paths_slash_and_a_divisions_make_no_regular_expression`

Independent testing found it. `http.route:/pay | stats count() / 60` gave a 200 with no rows, and `count_if(http.route:/pay) / count()` a 400 about an unopened group.

**Cause.** The rule that tells two terms from one regular expression was older than arithmetic.

**Fix.** A regular expression cannot leave the filter that it starts in: not into the measures of a `| stats`, and not past the bracket that closes its filter.

**Turned down.** Ending it at any step's name would break `/rate|limit/` and `/health|stats/`. Parsing the steps on trial would make a typo in them fall back on the silent reading.
What is left is that a regular expression with an unescaped `| stats count(` in it is read as steps.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
