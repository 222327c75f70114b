# WS8: A search gives other figures on a dashboard, unsaid

- **State:** fixed
- **Test:** `web/e2e/omissions.test.ts`: "a dashboard's range and variables are told before a search is added, and a panel shows its filters"

Independent testing added searches to dashboards: 216 became 72 under another range, and 91 became 0 under a variable. A clicked filter could not be seen on its panel.

**Cause.** Panels share their dashboard's range and variables, as they should, but showed only a title.

**Fix.** The dialog names the differences before the search is added, and a panel lists every filter that it sends.

The test failed in Chromium before the fix, and passes after it.
