# WE4: A page that is left open exports and finds other rows than it shows

- **State:** fixed
- **Test:** `web/e2e/expiry.test.ts`: "a page that is left open exports, counts and leads to its own rows"

Independent testing left the last hour open for 12 minutes. The page had 36,787 rows and its CSV 37,163, unsaid. A click found more than its figure, and a field could not be counted at all.

**Cause.** As in [WE1](WE1-a-link-gains-later-records.md). Besides, each caller decided for itself what to do about a 410: three asked again, of which one said nothing, and the rest failed.

**Fix.** That of WE1, which serves every search route. The export and a field's counts say when they have read a newer snapshot. Later pages keep the end of the first.
Services' figures come from SQL, and still fail with "Ask again" when they are first needed after the expiry.

The test failed in Chromium before the fix, and passes after it. It exported 12,007 rows for 12,000.
