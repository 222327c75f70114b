# N: A kill just after a SIGHUP loses the Collector's requests in flight

- **State:** fixed
- **Found by:** a tester of 08b98cd, by reading; repeated by a tester of the script's fixes
- **Test:** `go::collector::outages::a_hang_up_reloads_no_queue_though_the_settings_have_changed`, which was a known issue's

## How it showed
In an outage the Collector itself, not its script, got a SIGHUP, and was then killed. Of 64 acknowledged spans, 3 were stored.

## Cause
A SIGHUP makes it stop and start all its parts within the process. So [the script's rewinding](../CL4-the-collector-loses-its-queue.md#fix) is left out, and the start deletes the requests in flight before it writes them back.

## Fix
The script sets the feature gate `service.partialReload`. A SIGHUP then restarts only the receivers that have changed, and leaves the queues alone. All 64 were stored. So were 842 lines and spans, once each, through 20 reloads and an outage.

## Still open
If other settings have changed, all is reloaded as before. Restart the script instead.
The Collector catches SIGHUP even if it inherits it as ignored. Settings that could be read only once would make a reload end it, which the script could not tell from a failure.

## How it ended
The script hands the Collector [a copy of its settings](../../the-collector-without-files.md#a-sighup) that nobody can change. A `${file:...}` within them is still read anew, which is stated as the Collector's limit.
