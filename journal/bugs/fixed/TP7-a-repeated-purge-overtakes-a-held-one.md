# TP7: A purge that is sent again says `erased` beside a held copy of a commit

- **State:** fixed
- **Test:** `simulation::holds::nor_is_that_purge_erased_when_it_is_sent_again`
- **Caused by a fix:** that of TJ2

Independent testing held a commit's copy that had a small file in it, purged a secret of that file, and sent the purge again. The first stayed `removed`. The second found no row, and became `erased`.

**Cause.** A held copy was compared with each purge alone, and a held file with all unerased ones.

**Fix.** One function now judges both, `Due::may_match`. It goes by all the tenant's unerased purges, and by [what had expired](TP8-a-held-file-expires-unsearched.md).

The test fails without the fix. The script that first showed the bug now holds.
