# A purge by the shape of a field's value is refused as vague

- **State:** fixed
- **Test:** `removal::sweeps::the_shape_of_a_fields_value_is_purged_on_request`
- **Caused by a fix:** that of [vague patterns](N-a-vague-pattern-purges-everything.md)

A review of that fix found that `user.id:/^\d+$/` and `status:/^5/` were refused. Release 0.2 takes them, and both match less than `FIELD:*`, which is taken.

**Cause.** The limit of 1% is on the chance at one place, and is so low because a line has a hundred places. An anchored pattern has only one.

**What failed.** A pattern for the start or the end of a named field was refused only if it would match most values. That [let patterns pass that match every log](UB6-an-anchor-lets-a-vague-pattern-pass.md), and was undone.

## Outcome

The caller [says which is meant](../../purge-sweeps.md#allow_vague), with `allow_vague`. The estimate is unchanged.
