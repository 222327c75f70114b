# XE11: Left syslog gets a second pseudonym

- **State:** open. The fix of WC20 stopped short: 2d182926 stores the service as `***`
- **Found by:** independent testing
- **Test:** in `ingest`, `known_issue_a_pseudonym_that_a_pattern_matches_gets_another`

**What happens.** A node that stops while none leads masks the syslog that it leaves behind, and that is masked again when it is stored. If a pattern matches the digits of the service's pseudonym, the service gets another. A message whose host was masked also loses attributes of its header, such as `syslog.procid`.

**The cause.** `Masked::restore` puts the pseudonym back as the name that was sent, and `Masked` has no attributes.

**What was considered.** Sparing every name of a pseudonym's form would let a sender's name of that form pass a pattern. So the ingester must be told that a name is masked already. That has not been built.
