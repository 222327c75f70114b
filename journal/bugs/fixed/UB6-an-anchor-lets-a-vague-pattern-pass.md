# UB6: A purge takes patterns that match nearly any text, if they have an anchor

- **State:** fixed
- **Test:** `removal::tests::only_terms_that_say_something_may_remove_records`
- **Caused by a fix:** that of [a field's pattern](N-a-fields-pattern-passes-for-vague.md)

Independent testing made dry runs of `message:/^.* .*$/`, `pattern:/^.*e/` and `url.path:/^\//`, as unset variables leave them. Each was taken, and matched every log.

**Cause.** An anchored pattern of one field was judged as having one place, though `.*` gives it every place again. And all the values of a field may begin alike.

**Fix.** That fix is undone. Its bug is a refusal that says what to write, and this one is a loss.

The test was not run without the fix. The outside script failed before and holds now.
