# PR5: Common lines of access logs get no fields

- **State:** fixed
- **Test:** `tests::fields::an_access_log_may_have_a_virtual_host_several_clients_or_no_request`

Found by independent testing. A count of statuses from 400 gave 0 of 10 for Apache's `vhost_combined`, for a list of clients, and for the request `"-"`.

**Cause.** The grammar asked for three words before the time, and three in the request.

**Fix.** It takes a virtual host, a list whose first is the client, and any quoted request.

The outside script failed on 040acfe7, and holds now. The test was not run without the fix.
