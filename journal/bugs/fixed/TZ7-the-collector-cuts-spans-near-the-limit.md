# TZ7: The supplied Collector cuts, empties or drops three kinds of span near 1 MiB

- **State:** fixed
- **Test:** `otlp::tests::truncation`, `go::collector::sizes::tens_of_thousands_of_events_that_just_fit_are_kept`
- **Caused by a fix:** [TT1](TT1-links-and-names-beside-a-cut.md)

Found by independent testing, which compared the settings with the former ones.

| span | cause | state |
|---|---|---|
| An attribute of 1,035,000 bytes was cut beside one small event | 16 KiB were kept for events whose size was not noted | Fixed: it is noted whenever the span's attributes are large |
| 43,000 bare events, which fit, are all left out | An event is put at 18 bytes beside its name, and takes 13. Half of the room is then too little for any names | Open |
| 6,000 small links beside an attribute of 490 KB, which do not fit, are dropped and not cut | Links cannot be measured, and get at most 512 KiB | Open |

**Turned down.** To go back to the former settings, which dropped 49 of 300 random spans where these drop none. SDKs send at most 128 events and links by default.

**Cost.** The attributes of a span with events are measured once more.

The first test was written with the fix. The script that first showed the bug now shows only the last two.

## Outcome

`transform/size` is deleted, and [the node cuts large records](../../large-records.md) by their exact size.
