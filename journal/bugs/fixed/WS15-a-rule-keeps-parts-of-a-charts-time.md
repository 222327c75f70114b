# WS15: A rule that is made of a chart keeps parts of its steps of time

- **State:** fixed
- **Test:** `web/e2e/drafts.test.ts`: "a rule that is made of a chart keeps nothing of its steps of time"; `web/src/saved/rule.test.ts`

Independent testing got `by service as minute` from `by service, time(1m) as minute`, and invalid rules from `BY time(1m)` and a later `sort time`.

**Cause.** A regular expression cut `time(…)` out of the text. The rule's chart found the groups with another.

**Fix.** `statsOf` splits the step into its measures and groups, for both. The group goes whole, and its name leaves any later `sort` and `fields`.
A `limit` in the order of time goes too: on a chart it picks steps, and in a rule it would hide groups. A `where` on the time stays, and the server refuses it by name.

The test failed in Chromium before the fix, and passes after it.
