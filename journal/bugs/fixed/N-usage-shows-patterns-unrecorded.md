# A look at usage shows a service's patterns, and leaves no audit event

- **State:** fixed
- **Test:** `access::audit::a_look_at_a_services_patterns_counts_as_a_query`

Independent testing saw it. Successful looks at settings are not recorded, and usage counted as one. But with `service` it shows the patterns of that service's messages. The handler now counts that case as a query, at the place where it decides to show them.

The test fails without the fix.
