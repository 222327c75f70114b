# WS2: A change of the retention rules silently undoes someone else's

- **State:** fixed
- **Test:** `removal::rules::a_change_does_not_undo_another_in_silence`, and in `web/e2e/storage.test.ts`

Independent testing added a rule of seven years in one browser, and changed another rule in a second. The first was deleted, and nobody was told.

**Cause.** A change replaces all rules, whatever they have become.

**Fix.** A change may say what it `replaces`, and gets a 409 if that is no longer in force. The page always says so, and the command does when it has asked. The preview lists the rules that would go, and the command names those that went.
A change that is already in force succeeds, so a lost reply can be retried.

It compares values, since a revision number would not survive a recovery and would have changed what a GET returns.

**Limit.** A leader of 0.2.0 cannot decode the conditional change. So below feature level 2 only the asked node compares, a few milliseconds before the commit.

The end-to-end test fails on 0.2.0. The browser test was not run against it.
