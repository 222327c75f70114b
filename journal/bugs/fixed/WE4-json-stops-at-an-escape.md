# WE4: `| json` loses the fields after an escape of nginx

- **State:** fixed
- **Test:** `tests::json_forgives_what_loki_does`

Found by independent testing. `| json | status >= 500` found none of six lines that had `\x22`, a raw tab, a colour, `009`, `-` or a NaN in a list before `status`.

**Cause.** `serde_json` stops at the first fault, and the filter then dropped the line with its error. Loki looks only for the end of each value.

**Fix.** `logql/src/json.rs` is a scanner with those rules. It has no recursion, so the limit on depth has gone too.

**Cost.** The scanner is ours to keep, since no library has these rules.
