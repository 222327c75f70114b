# SQ7: A sum of gaps loses its days, a date moves the wrong way in a zone, and `nvl2` makes text

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::time_types`. The tests fail on the server of c796b1d.

## How it showed
Three gaps of 20 hours showed as `12:00:00`. `date_trunc('week', current_date) AT TIME ZONE 'Asia/Tokyo'` was 18 hours off. The greatest `nvl2(error, ms, 0)` of 9 and 120 was `"9"`.

## Cause
DataFusion's result types are not PostgreSQL's: a sum of differences stays a difference, a date becomes a time without a zone, and `nvl2` looks for one type for all three arguments.

## Fix
Differences become intervals before they are added, and `sum` and `avg` add each part by itself, without wrapping around (`sql::dialect::times::totals`). A date becomes an instant in `date_trunc` and `generate_series`, and beside one (`sql::dialect::adapted`, `unions`). `nvl`, `ifnull` and `nvl2` are restated as `coalesce` and `CASE`.

## Cost
A sum or an average of differences is shown as an interval, `60 hours`, and not as `PT216000S`, and its statement is not shuffled. Over Flight SQL it is Arrow's interval and not its duration, so pandas makes a `DateOffset` of it and not a `Timedelta`.
`overflow.slt` expected a sum of some centuries to overflow, which is now answered as in PostgreSQL. It now overflows the sum's hours.

## Review
A second engineer used sums of gaps in some 35 ways. [Casts to numbers](N-a-sum-of-gaps-is-no-number.md) had become refusals. `overflow.slt` is as strict as before: PostgreSQL gives the same answer to the sum that it dropped, and it has two overflows for one.
