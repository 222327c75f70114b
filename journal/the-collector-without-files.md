# The Collector no longer reads files

**The problem.** Eight known ways to lose or double lines lay in `file_log`, which knows a file only by its first bytes. Two rounds of settings, uids made in OTTL, and 110 lines of bash that excluded links had narrowed them and ended none.
`stratum ingest --follow` knows a file by its inode, so `file_log`, its transform, its queue and the handling of links are deleted, with their tests. The tests of Collectors at their *default* settings still tail files, since people run those.

A queue of files that is left behind would never be sent, and nothing would say so. The script refuses to start beside one.

## A SIGHUP

A reload restarts the queues without the script's rewind, so a kill just then lost the requests in flight. The Collector catches SIGHUP even if it inherits it as ignored.

| option | |
|---|---|
| A copy of the settings in a file | The script must start on a full disk |
| A pipe | It cannot be read twice, so a SIGHUP would end the Collector |
| `print-config`'s output | It hides the key |
| **Each file in a variable, read by `env:`** | **Chosen.** Nobody can change it, and with `service.partialReload` the Collector sees that nothing has. Linux limits it to 128 KiB |

A `${file:...}` within the settings is still read anew. That is stated as the Collector's limit.

## Small queues

A queue of a few MiB could outgrow its room between two looks. The script now refuses less than 128 MiB. Tests that fill a queue run a copy without that one comparison, since each would otherwise reserve 1.3 GB and take minutes.

## A test that could not fail

`restart_with_a_full_queue` accepted "nothing stored, nothing resent" once any request had been refused, because a refusal is lost with the other replies and its request is never resent. My first thought was to break the connections, so that it is.
But a new gRPC connection cannot finish its handshake while replies are lost. The waves are now sent one request at a time, each awaited in the store, so no burst is refused, and both must be stored and resent in full.

## Outside scripts that end with it

These need `file_log` in our settings: `the-collector-cuts-buffered-lines-in-two`, `the-collector-doubles-lines-with-other-date-formats`, `the-collector-forgets-files-that-are-away-for-a-second`,
`the-collector-misses-a-file-rotated-while-it-is-down`, `the-upgraded-collector-doubles-or-skips-files-with-a-banner` and `the-recommended-collector-drops-lines`.
Four more fill a queue from a file, and so can no longer set themselves up: `a-full-disk-empties-the-collectors-queue`, `a-minutes-outage-fills-the-collectors-queue`, `switching-the-collector-to-http-strands-its-queue` and `the-collector-drops-everything-at-the-http-port`.
They would hold or fail on their merits if they sent their lines as a program does.
