# A key that expires in `6m` lasts six minutes

- **State:** fixed
- **Test:** `commands::key::tests::a_lone_m_is_no_expiry`

Independent testing saw it. The cure of KN82 had missed `stratum key new --expires`, which parsed lengths by itself. A sender with such a key would have dropped its data after six minutes. It now uses the parser of retentions, which refuses a lone `m`.

The test was not run without the fix.
