# U12: zstd bombs take a small node past its memory; forged `X-Forwarded-For`

- **State:** fixed
- **Test:** `otlp::compression::tests::a_large_window_is_charged`

## How it showed
200 exports of 2 KB, 40 at a time, each 60 MiB of zeros with a window of 128 MiB, took a node of 256 MiB to 288. Larger bombs took one of 128 MiB to 166.

## Cause
zstd's decoder keeps its window beside the output, and only the output was charged.

## Fix
A frame whose window is over the 8 MiB of RFC 9659 is charged twice its output. The same floods peak at 202 and 127 MiB. A node of 128 MiB has no room to spare: it starts at 80, and gzip bombs took it to 130.

A forged `X-Forwarded-For` gains nothing over another tenant, as the code shows. It is read in one place, where it is hashed with the key to name a person. It decides no access, and places go to tenants first and
only then to their people. Within a tenant, a client can pose as many people and so get more turns, as it can with `X-Grafana-User`.

## Cost
An export compressed with a larger window needs twice the memory while it is decompressed. A corrupt one is tried twice.

## Review
A second engineer sent exports of 10 MB as two frames, the second with a window of 1, 8, 16 or 128 MiB. Each was stored once and whole, though the last two are decompressed twice. One with a window of 256 MiB gets a 400.
The floods were not run again, and the use of `X-Forwarded-For` was not checked again.
