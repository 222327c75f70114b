# PG11: Usage leaves out the tenants beyond a hundred

- **State:** fixed
- **Test:** `removal::usage::no_tenant_is_left_out`

Independent testing wrote to 120 tenants, and the totals and gauges had 100. One constant bounded patterns, services and tenants, but only services had a row for the rest. Tenants are now all listed: they come from the file of keys, so an operator bounds them.

The test fails on 0.2.0. The outside script failed before and holds now.
