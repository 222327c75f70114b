# KA3: A purge erases alerts that do not name its service

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `alerts`, `a_purge_of_several_terms_takes_only_the_alerts_that_quote_them_all`

**What happened.** A purge of `service:web env:prod` erased any finished alert whose group was `prod`, for good.

**The cause.** Alerts had an exception to the rule that a text must quote every term.

**The fix.** The exception is deleted.

**What it costs.** Such an alert stays, and is listed in `still_quoted`, even if it did come from the purged records. A purge of the value alone erases it.
