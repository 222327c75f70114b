# TM5: Behind a proxy, `winston-loki` stores its lines again

- **State:** fixed
- **Test:** `inputs::loki::tests::winston_is_known_behind_a_proxy_that_asks_for_gzip`
- **Caused by a fix:** 52b49da2

Independent testing got 20 rows for 10 lines through Go's reverse proxy, which adds `Accept-Encoding`. The node then did not know the client, and gave it a 400. That header no longer counts.

The tester's script broke before, and holds now. The test was not run without the fix.
