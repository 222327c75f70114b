# N: `resource.service.name` is listed by one rule and searched by another

- **State:** fixed
- **Found by:** a tester of [the fix for long names](N-long-names-of-services-are-confused.md), on real processes
- **Test:** `evidence::the_resources_service_name_is_searched_as_it_is_listed`. It fails on the server from before the fix

## How it showed
A name without a value was listed as `""`, which did not find it. `*-eu` did not find a name of over 255 bytes that ended so. In a trace, "Similar spans" found nothing for the former.

## Cause
Values came from the resource, and tests were put to the column, which has a default and only a name's start.

## Fix
Both take the resource's name, or else the column. A plain value is still compared with the column alone, where that is the same. The web UI names such a span's service as the column does (`tree.test.ts`).
