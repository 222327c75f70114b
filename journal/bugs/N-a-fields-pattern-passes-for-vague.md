# A purge by the shape of a field's value is refused as vague

- **State:** fixed
- **Test:** `vagueness::tests::the_shape_of_a_fields_value_is_not`
- **Caused by a fix:** that of [vague patterns](N-a-vague-pattern-purges-everything.md)

A review of that fix found that `user.id:/^\d+$/` and `status:/^5/` were refused. Release 0.2 takes them, and both match less than `FIELD:*`, which is taken.

**Cause.** The limit of 1% is on the chance at one place, and is so low because a line has a hundred places. An anchored pattern has only one.

**Fix.** A pattern for the start or the end of a named field is refused only if it would match most values. So `/^\d*$/` and `/^\S+$/` still are. The body and `*:` keep the low limit, since most lines begin alike and most records have some number.

**Cost.** `user.id:/^$V\d+$/` with its variable unset is the same text, and is taken too, as `user.id:$V*` is. A test that expected its refusal now expects that.

The test was not run without the fix.
