# WC16: A node that is stopped while it joins leaves unmasked syslog

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::left_syslog::a_node_takes_none_before_it_knows_the_masking`

**What happened.** An ingester that restarted while no node led, and was stopped again, put 100 of 100 cards into `cluster/syslog/` in the clear.

**The cause.** It opened its port before its first heartbeat, and took rules that it had never heard for "off".

**The fix.** The port opens once the node is ready and has its tenant's rules.

**What it costs.** Such a node refuses connections until a leader is back, even if nothing is masked. Senders must queue meanwhile.
