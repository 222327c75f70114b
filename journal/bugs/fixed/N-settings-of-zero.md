# N: `--retention 0`, `--query-timeout-max 0` and an empty `STRATUM_LOG` are taken without a word

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `a_store_cannot_be_made_to_keep_or_answer_nothing`, `clients::an_empty_log_filter_is_no_filter`

## How it showed

The first made a store that rejects every record, the second one that answers no query, and the third silenced the log.

## Cause

Nothing checked them.

## Fix

Both flags refuse zero, as does `--idle-timeout`, and an empty filter counts as none.

## Evidence

The three cases fail on the server of c796b1d.

## Review

A second engineer gave zero to nine flags. `--idle-timeout 0` made a node that cuts off its replies, and is now refused too.
