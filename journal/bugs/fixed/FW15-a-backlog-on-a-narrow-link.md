# FW15: A follower's backlog never crosses a narrow link

- **State:** fixed
- **Test:** `ingest::follow::outbox::tests::no_more_is_on_its_way_than_the_link_has_lately_carried`

Found by independent testing. At 256 kbit/s, none of 160,000 lines was stored after 453 s.

**Cause.** Eight full requests shared the link, timed out together, and began again.

**Fix.** A window, as in TCP's slow start: another request is sent only while less is on its way than was answered in the last 30 s, or than 1 MiB. A request that still fails after 30 s is halved, so a link that cannot carry one full request carries its parts.

**Turned down.** To time out on silence alone. The node and any proxy have limits of their own, and nothing would be acknowledged for minutes.

**Cost.** A backlog reaches eight requests at once in its fifth round trip. A load without `--follow` is unchanged, and gives up on such a link with exit code 3.

The outside script failed on 040acfe7, and holds now. The test was not run without the fix.
