# A service's whole name finds others that share its first 255 bytes

- **State:** fixed
- **Found by:** reading the code
- **Test:** `evidence::a_whole_name_finds_one_of_the_services_that_begin_alike`

## How it showed
A click on a resource's `service.name` found every service that began alike, and `service.name:` with a long name found none.

## Cause
The `service` column has only the first 255 bytes, and only it was compared.

## Fix
A name that may have been cut is compared with the resource's too. Counts by `service` are still by the column, as documented, and a click on one of them finds as many rows.

## Review
A second engineer tried twelve names, which held, and found that the values of `resource.service.name` were listed cut, and so found no row. They are now taken from the resource (`evidence::a_listed_value_of_a_long_service_name_finds_its_row`).

A third found that [tests and values then followed two rules](N-the-resources-service-name-is-searched-apart.md).
