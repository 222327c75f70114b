# XB2: SDKs drop the end of a burst when their program ends (with XB4)

- **State:** open
- **Test:** none

Found by independent testing, with the README's settings. Node's SDK kept 15,360 of 50,000 spans: at `shutdown` it exports all its batches at once, and its exporter refuses more than 30. Python's kept 175,104 of 260,000 logs, since it gives up after 30 s.

Both losses are in the client, before any request. Batches of 8,192 would nearly end them, but a batch of over 64 MiB is lost whole, and so many stack traces reach that. The manual had promised too much, and now states both.
