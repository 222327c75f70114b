# TY3: A line that names its zone as `Asia/Tokyo` is stored hours off

- **State:** fixed
- **Test:** `tests::zones::a_line_may_name_its_place`

Found by independent testing, with the layout of PHP's error log. Release 0.2 does the same.

**Cause.** Only names of three or four capitals were read.

**Fix.** A place of the zone database is read after a date with its year, with its offset on that day. In the hour that the end of summer time repeats, it is the first pass, [unless `--zone` agrees](TZ3-a-named-places-repeated-hour.md).

The test was written with the fix. The script that first showed the bug failed before it, and passes now.
