# W18: Jaeger's `error=true` misses spans with that attribute

- **State:** fixed
- **Test:** `jaeger::a_tag_is_found_whether_it_came_as_a_field_or_as_an_attribute`

## How it showed
A span with OpenTracing's attribute `error` was missed by `error=true`, and found by `error=false`. Likewise `span.kind`, and `w3c.tracestate` could not be searched for.

## Cause
For a tag that stands for one of a span's fields, the search tested the field in place of the attribute.

## Fix
It tests the field, the attributes and the resource. `w3c.tracestate` is such a tag too.

## Cost
`error=true` can no longer pass over every row group that has no failed span, unless footers show that it lacks the attribute too.

## Review
A second engineer tried `error=true` and `error=false` on spans with a failed status, a boolean attribute, a text attribute, and a status that the attribute contradicts. Each was found by the tags that it shows.
