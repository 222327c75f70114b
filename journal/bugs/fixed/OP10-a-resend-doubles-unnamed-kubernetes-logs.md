# OP10: A resend after a loss of ids doubles logs that 0.1 stored without a service

- **State:** fixed
- **Test:** `row_finder::wanted::tests::a_row_whose_service_was_inferred_is_also_sought_without_one`

Found by independent testing. Release 0.1 stored logs with Kubernetes' attributes and no `service.name` under `unknown_service`. The comparison of rows looked only under the service that is now inferred.

It now looks under both. Rows are still compared by their whole resource, so no other record can match. A late request pays for restoring one row of each of its resources. The script that showed it needs release 0.1, and was not run again, so the fix is not shown from outside.

The test passes. It was not seen to fail without the fix.
