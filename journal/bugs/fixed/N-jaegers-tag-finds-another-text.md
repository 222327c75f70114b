# N: Jaeger's tag `1.0` also finds the text `1`

- **State:** fixed
- **Found by:** a tester of 79a50df0, as a lead
- **Test:** `jaeger::a_tag_that_reads_as_a_float_finds_no_other_text`. Its search finds both traces on 79a50df0.

## How it showed
A search for `version:1.0` gave the traces of version `1` too.

## Cause
A trace showed the float 1 as `1.0`, and it is stored as `1`. [So that it could be found](N-jaeger-misses-what-it-shows.md), both texts were looked for.

## Fix
A whole float is shown as Jaeger shows it, `1`, and `1.0` is looked for only as it is. A tag with a signed exponent, such as `1e+21`, still finds the stored spelling of that number too.

## Review
A second engineer tried twelve floats. Each was found as the API shows it.
