# WU6: The list of rules says `ok` once a mute has ended an alert

- **State:** fixed
- **Test:** "a rule names the mute that thins it…" in `web/e2e/senders.test.ts`

Found by independent testing. It is WC10 as the web UI shows it: a rule's state did not say that a mute had thinned its window.

**Fix.** The state has `muted`, which the list and the rule's page show.
