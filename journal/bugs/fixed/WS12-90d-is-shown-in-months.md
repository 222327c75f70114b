# WS12: A retention of `90d` is shown as months and odd seconds

- **State:** fixed
- **Test:** `removal::tests::a_lone_m_is_refused_and_never_written`

Independent testing saw `2months 29days 2h 52m 48s` on the Retention page. The library that wrote it has months of 30.44 days. [`format_retention`](KN82-6m-is-six-minutes.md) uses months and years only for whole ones. The test needs the new code, so it was not seen to fail.
