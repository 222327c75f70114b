# AX4: A retention rule can erase the audit trail and nothing else

- **State:** fixed
- **Test:** `removal::rules::no_rules_remove_the_audit_trail_alone`

Independent testing set `_audit/=1ms` with an admin key, and so erased the record of a purge.

**Cause.** The trail is a tenant like any other. To refuse its name is not enough: `service:*` covers it too, and so does a default of 1 ms beside a rule that keeps the real tenant.

**Fix.** The leader stores each policy behind a first rule that keeps `_audit` for the longest retention. So the trail lasts as long as any record. That rule is not shown. A shorter one for `_audit` is refused, rather than ignored.
A new leader adds it to a policy of 0.2.0, whose nodes read it as an ordinary rule. To exempt the tenant in `classes` would have changed the meaning of stored floors.

**Cost.** With a rule of 400 days for anything, the trail is kept for 400 days.

On 0.2.0 the test was still waiting for its condition when it was stopped, after over a minute. The outside script failed before and holds now.
