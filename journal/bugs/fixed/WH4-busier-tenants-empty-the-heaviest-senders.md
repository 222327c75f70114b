# WH4: Busier tenants empty a tenant's list of heaviest senders

- **State:** fixed
- **Test:** `busier_tenants_leave_a_tenant_its_list`

## How it showed
Independent testing of commit 2d182926. Beside 20 busier tenants of ten services each, a throttled tenant had an empty `heaviest_services`.

## Cause
Only the 200 heaviest services of all tenants together were named.

## Fix
That limit is gone. Each tenant has its ten, once the leader and the ingesters have this release.

## Cost
A heartbeat, and the gauge `stratum_heaviest_service_bytes`, have up to ten names for each tenant that has written in the last minute. That is about 40 kB for 100 such tenants (by arithmetic).

## Checks
The test was written with the fix, and has not been run without it.
