# WS11: A limited key is shown a retention that does not apply to it

- **State:** fixed
- **Test:** `web/e2e/costs.test.ts`: "a limited key sees the rules that apply to its records, and no others"; `admin::visible_rules::tests`

Independent testing saw "All records: 30days" with a key whose debug logs were kept for 3.

**Cause.** Rules name services, so `GET /api/v1/retention` gave a limited caller none. "Hidden" then read as "there are none".

**Fix.** The server narrows each rule's selector to the caller's services. A rule that cannot apply is left out, and one that names others too is restated without them. A pattern such as `*-db` is shown if it can match one of theirs.
A note that rules may be hidden was turned down, since the caller would still not know their retention.

The test failed in Chromium before the fix, and passes after it.
