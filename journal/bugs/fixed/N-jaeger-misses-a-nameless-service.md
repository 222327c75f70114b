# N: Jaeger's API cannot find a service with an empty name, and ignores one spelling of tags

- **State:** fixed
- **Test:** `jaeger::a_service_with_an_empty_name_is_found_by_the_name_that_its_traces_show`, which failed on 3207f60. In `stratum-api`, `parameters::tests::a_map_may_be_spelt_key_by_key`, whose case was seen on a node of 3207f60

## How it showed
Spans whose `service.name` is the empty text, as from an unset variable, are shown in a trace as of `unknown_service`. A search for that service did not find them. `/api/services` listed `""`, which as a parameter means any service.

`query.attributes[f]=1`, which is how gRPC's HTTP gateways spell a map, was ignored: version 3 gave 9 traces of 9, where 1 had that attribute.

## Cause
The `service` column keeps the empty text, and only the conversion of a trace renamed it. Unknown parameters are skipped.

## Fix
The lists of services and operations, the search and the dependencies all take the empty name for `unknown_service`. Stored rows and SQL are unchanged. `attributes[key]=value` is a tag.

## Cost
None.

## Review
A second engineer read it, and changed nothing. Names are merged before the dependencies are filtered by service, and both versions of the API share the lists. One edge is left: the UI's map labels such a service `unknown_service`, while searches know it as `service:""`.
