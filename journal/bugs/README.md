# Bugs

One file for each bug that was found at commit e3ae1b8 or since: how it showed, its cause, the fix, what that cost, and what a second engineer tried against it.
L loses data, E drops or doubles it on its way in, W gives a wrong answer, M harms a node or its other users, P breaks another promise, U began as a lead, and N was found while fixing the others.
Of those found at c796b1d, RC is about copies and recovery, WR the write path, FI and LI `stratum ingest`, CL and AC clients and access, SQ SQL, SE searches, and UI the web UI. NX are of kinds that people report of other stores, and were found at 9246220c. [leads.md](../leads.md) has what is not yet a bug with a test.

[The known issues](../../docs/known-issues.md) say what is true today. The files of fixed bugs are in [fixed/](fixed/). Those here are open, were never reproduced, or have left a limit that the manual states.
The last table names one test for each, and its file has the rest. A test named `known_issue_…` shows a known issue. It is expected to fail, and fails the build if it passes.
[cost-of-fixes.md](../cost-of-fixes.md) has the measured costs, and [outside-checks.md](../outside-checks.md) the runs against the promises.

## Since 2d182926

Those that begin with W were found on release 0.4 by independent testing, and KA and HD by reading it. Those with X were found while they were fixed. [The account of that work](../testing-since-0.4.md) has the counts.

| | bug | state |
|---|---|---|
| [HD1](fixed/HD1-each-poll-of-the-status-plans-the-day.md) | Each poll of the status plans the whole day | fixed |
| [HD4, HD5, HD6](HD4-what-grows-with-a-month-at-the-design-load.md) | Summaries, entries and sweeps outgrow a month at the design load | open |
| [HD7](fixed/HD7-unknown-objects-hold-up-every-purge.md) | 100,000 unknown objects hold up every purge | fixed |
| [HD9](fixed/HD9-a-marked-merge-stops-live-merges.md) | A merge that has failed before stops live merges | fixed |
| [J102](J102-alike-generations-within-2-s.md) | Generations that begin alike are doubled if they are rotated within seconds | open |
| [KA3](fixed/KA3-a-purge-erases-alerts-of-other-services.md) | A purge erases alerts that do not name its service | fixed |
| [KA4](KA4-a-value-in-the-next-request.md) | A key's value in the next request is stored | open in part |
| [KA5](fixed/KA5-cards-take-datadogs-ids.md) | Masking of cards takes one in 30 of Datadog's ids | fixed |
| [KA7](fixed/KA7-a-masked-log-lacks-its-mark.md) | A masked log lacks `stratum.masked` | fixed |
| [KA8](fixed/KA8-some-answers-do-not-name-a-mute.md) | Flight and `index/stats` do not name a mute | fixed |
| [KA17](fixed/KA17-a-race-in-a-polls-last-listing.md) | A race in a poll's last listing doubles a generation | fixed |
| [KA19](fixed/KA19-a-sound-file-is-reported-as-missing.md) | A sound file is reported as missing if its disk is mounted again within a read | fixed |
| [N](N-a-new-mute-doubles-a-coarse-retry.md) | A mute or a rule that begins between two tries doubles the logs that it spares | open |
| [N](N-a-rebuild-with-a-doubt-doubles-a-twin.md) | A rebuild with a doubt doubles the twin of an older log | open |
| [N](N-a-third-try-doubles-a-log-once-the-first-receipt-is-lost.md) | A third try doubles a log once the receipt of the first is lost | open |
| [N](N-an-inner-quote-ends-an-escaped-value.md) | A plain quote within escaped quotes ends a masked value | open |
| [N](N-fields-of-lines-split-series.md) | The fields of a line split its series in LogQL | partly fixed |
| [N](N-slow-reads-keep-a-retry-from-its-ack.md) | Reads of 2 s keep a retry from its ack on a new node | open |
| [N](N-what-a-rule-for-silence-cannot-tell.md) | What a rule for silence cannot tell | open |
| [N](fixed/N-a-log-is-left-out-for-a-row-of-its-own-batch.md) | Once ids are lost, a new log is left out for an equal row of its own batch | fixed |
| [N](fixed/N-a-long-preview-skips-its-first-windows.md) | A long preview dates an alert from its first sample | fixed |
| [N](fixed/N-a-wait-survives-an-edit.md) | A wait for `for` carries over to a condition that has not held | fixed |
| [WA1](fixed/WA1-approx-median-has-several-answers.md) | `approx_median` gives one snapshot several answers | fixed |
| [WB1](fixed/WB1-a-replaced-node-leaves-its-failures-firing.md) | A node that loses the bucket and is replaced leaves `StratumRuleFailed` firing | fixed |
| [WB2](fixed/WB2-a-mute-that-is-over-rejects-again.md) | A mute that is over rejects logs again when the bucket's clock goes back | fixed |
| [WB3](fixed/WB3-a-lifted-mute-rejects-until-the-next-heartbeat.md) | Answers do not name a lifted mute that other nodes still applied | fixed |
| [WB4](fixed/WB4-a-bare-client-gets-a-204.md) | A bare client of Loki's route gets a 204 for logs that are not stored | fixed |
| [WC1](fixed/WC1-masking-destroys-fields-that-share-a-word.md) | Masking destroys fields that share a word with a secret | fixed |
| [WC2](fixed/WC2-a-key-leaves-nested-xml.md) | A key leaves the XML elements under it | fixed |
| [WC3](fixed/WC3-a-pattern-never-sees-a-json-line.md) | A pattern never sees a line of JSON | fixed |
| [WC4](fixed/WC4-a-field-keeps-a-secret-whose-word-recurs.md) | A parsed field keeps a secret whose word recurs in its line | fixed |
| [WC5](fixed/WC5-a-value-is-stored-from-its-first-quote.md) | A key's value is stored from its first double quote on | fixed |
| [WC6](fixed/WC6-a-key-misses-names-with-brackets.md) | A key misses a field whose name has brackets | fixed |
| [WC7](fixed/WC7-a-purge-of-cards-removes-spans-for-a-link.md) | A purge of cards removes spans for the id of a link | fixed |
| [WC8](fixed/WC8-a-blank-line-ends-a-value.md) | A blank line or another pod ends a value that comes line by line | fixed |
| [WC9](fixed/WC9-two-mask-commands-lose-a-key.md) | Two `stratum mask` commands at once lose a confirmed key | fixed |
| [WC10](fixed/WC10-a-mute-moves-alerts-unsaid.md) | A mute makes rules page and resolve without a word of it | fixed |
| [WC11](fixed/WC11-a-lifted-mute-hides-what-it-rejected.md) | A lifted mute hides that it rejected logs of later times | fixed |
| [WC12](fixed/WC12-a-type-masks-the-rest-of-its-log.md) | A type such as `List<Card>` masks the rest of its log | fixed |
| [WC13](fixed/WC13-an-empty-value-masks-the-logs-after-it.md) | An empty value at a line's end masks the logs after it | fixed |
| [WC14](fixed/WC14-masking-leaves-invalid-json.md) | Masking leaves JSON that cannot be parsed | fixed |
| [WC15](fixed/WC15-a-key-beyond-ascii-matches-one-case.md) | A key beyond ASCII matches only in its listed case | fixed |
| [WC16](fixed/WC16-a-joining-node-leaves-unmasked-syslog.md) | A node that is stopped while it joins leaves unmasked syslog | fixed |
| [WC17](fixed/WC17-the-pushed-line-keeps-a-masked-value.md) | Loki's pushed line keeps a value that its body has lost | fixed |
| [WC18](fixed/WC18-a-purge-of-cards-sweeps-nothing.md) | A purge of all cards leaves them in alerts | fixed |
| [WC19](fixed/WC19-a-key-misses-the-message.md) | A key misses the member that becomes the message | fixed |
| [WC20](fixed/WC20-left-syslog-loses-its-time.md) | Syslog that a stopping node masks loses its time and service | fixed |
| [WC21](fixed/WC21-a-salvage-forgets-that-a-tenant-masked.md) | A salvage forgets that a tenant once masked, and undoes its purges | fixed |
| [WD1](fixed/WD1-a-purged-log-returns-if-it-is-parsed-otherwise.md) | A purged log of release 0.3 returns if a later release parses it otherwise | fixed |
| [WD2](fixed/WD2-the-upgrade-lets-a-purged-loki-entry-return.md) | `stratum upgrade` lets a purged Loki entry return under its key | fixed |
| [WD3](fixed/WD3-a-resend-after-a-recovery-doubles-older-pushes.md) | A resend after a recovery doubles every Loki push of release 0.3 | fixed |
| [WD4](fixed/WD4-pages-across-releases-repeat-spans.md) | Pages that go between release 0.3 and a later one repeat and skip spans without an end | fixed, by a refusal |
| [WD5](fixed/WD5-a-second-recovery-is-silent-about-the-secret.md) | A second recovery says nothing of the lost secret of masking | fixed, from feature level 4 on |
| [WD6](fixed/WD6-a-recovery-revives-a-lifted-mute.md) | A recovery without `commits/` revives a lifted mute | fixed |
| [WD7](fixed/WD7-a-backup-never-names-a-mute.md) | A node on a backup never names a mute | fixed |
| [WD8](fixed/WD8-a-restore-admits-old-sessions-at-first.md) | A restored store admits signed-out sessions for its first seconds | fixed |
| [WD9](fixed/WD9-a-retry-across-the-upgrade-loses-lines.md) | A retry across `stratum upgrade` loses or doubles the lines beside rejected ones | fixed |
| [WD10](fixed/WD10-stack-traces-are-doubled-at-the-next-start.md) | Stack traces that were retried across `stratum upgrade` are doubled at the next start | fixed |
| [WD11](fixed/WD11-an-older-manifest-changes-the-secret-of-masking.md) | A manifest from before the upgrade changes the secret of masking unnoticed | fixed, from feature level 4 on |
| [WD12](fixed/WD12-a-comparison-loses-its-cursor-across-releases.md) | A search with `a != b` loses its cursor between release 0.3 and a later one | fixed |
| [WE1](fixed/WE1-dot-star-drops-line-breaks.md) | `=~".*"` drops values with a line break | fixed |
| [WE2](fixed/WE2-lines-of-one-time-are-shuffled.md) | LogQL shuffles lines of one time | fixed |
| [WE3](fixed/WE3-parsed-fields-split-series.md) | Each log that the node parsed is a series of its own | fixed |
| [WE4](fixed/WE4-json-stops-at-an-escape.md) | `| json` loses the fields after an escape of nginx | fixed |
| [WE5](fixed/WE5-a-comma-before-or.md) | A comma before `or` groups otherwise than in Loki | fixed |
| [WE6](fixed/WE6-logfmt-misses-a-dotted-key.md) | `logfmt` with names misses a key with a dot | fixed |
| [WE7](fixed/WE7-a-dropped-error-splits-a-series.md) | A dropped error still splits a series | fixed |
| [WE8](fixed/WE8-a-sort-is-undone.md) | A `sort` is undone by what surrounds it | fixed |
| [WE9](fixed/WE9-a-uid-splits-series.md) | Each line of a loaded file is a series of its own | fixed |
| [WE10](fixed/WE10-the-key-line-destroys-pushed-lines.md) | The key `line` destroys every pushed JSON line | fixed |
| [WE11](fixed/WE11-a-class-takes-seconds-to-read.md) | A character class takes seconds to read, and keeps others out | fixed |
| [WE12](fixed/WE12-json-finds-nothing-in-a-loaded-file.md) | `| json` finds nothing in a loaded file of JSON | fixed as far as it can be: the reply warns |
| [WE13](fixed/WE13-an-empty-label-finds-no-partner.md) | An empty label finds no partner in a ratio | fixed |
| [WE14](fixed/WE14-logql-fails-where-loki-answers.md) | LogQL fails where Loki answers | fixed |
| [WE15](WE15-a-long-query-by-get.md) | A query of half the stated size gets an empty 431 | a stated limit |
| [WF1](fixed/WF1-a-trace-joins-another-services-log.md) | One service's stack trace is stored in another's log | fixed |
| [WF2](fixed/WF2-a-followed-crash-has-no-level.md) | A followed crash has no level after a warning | fixed |
| [WF3](fixed/WF3-a-crash-joins-an-info-line-with-the-word-error.md) | A crash joins an INFO line that has the word `error` | fixed |
| [WF4](fixed/WF4-a-crash-gets-the-time-of-a-line-hours-before.md) | A container's crash gets the time of a line from hours before | fixed |
| [WF5](fixed/WF5-half-a-line-holds-a-crash-back.md) | The follower holds a crash back for an unrelated half line | fixed |
| [WF6](fixed/WF6-an-error-line-vanishes-into-a-warning.md) | An `Error:` line vanishes into the warning before it | fixed |
| [WF7](fixed/WF7-stdout-cuts-a-trace-on-stderr.md) | Lines on stdout cut a stack trace on stderr into several errors | fixed |
| [WF8](fixed/WF8-dumps-are-stored-as-errors.md) | Printed stacks and thread dumps are stored as errors | fixed, but for `exc_info` below WARNING, which cannot be told from a crash |
| [WF9](fixed/WF9-a-kill-and-a-copytruncate-double-a-logs-start.md) | A kill and a `copytruncate` double the start of a log | fixed |
| [WF10](fixed/WF10-a-line-that-is-rotated-within.md) | A line that the kubelet rotates a file within is never joined | fixed for the follower |
| [WF11](fixed/WF11-pods-get-a-service-for-each-machine-or-pod.md) | Pods get a service for each machine, or each pod | fixed |
| [WF12](fixed/WF12-each-frame-is-an-error-before-the-upgrade.md) | Below level 3, each frame of a stack trace is an error | fixed |
| [WF13](fixed/WF13-a-trace-misses-logs-of-common-loggers.md) | A trace misses the logs of zap's console, winston and .NET | fixed |
| [WF14](fixed/WF14-a-killed-follower-loses-a-deleted-pods-crash.md) | A killed follower loses the last lines of a deleted file | fixed |
| [WF15](fixed/WF15-journalds-priority-is-lost.md) | journald's priority is lost once a shipper renames the message | fixed |
| [WG1](fixed/WG1-documents-with-their-own-uid-are-doubled.md) | Logs with a `log.record.uid` of their own are doubled once ids are lost | fixed, for rows that are stored from now on |
| [WG2](fixed/WG2-a-retry-from-a-clock-that-is-ahead-is-doubled.md) | A forwarder's retry from a clock that is ahead is doubled, and different events become one | fixed, from feature level 4 on |
| [WG3](fixed/WG3-a-large-log-is-doubled-if-its-retry-has-another-attribute.md) | A large log with a uid is doubled if its retry has one more attribute | fixed, from feature level 4 on |
| [WG4](fixed/WG4-a-repeated-line-freezes-a-node.md) | The retry of one repeated line freezes a node | fixed |
| [WG5](fixed/WG5-a-retry-under-a-mute-doubles-the-spared-logs.md) | A re-batched retry under a mute doubles the logs that it spared | fixed |
| [WG6](fixed/WG6-a-password-in-another-endpoint-variable.md) | A password in an endpoint's other variables reaches senders | fixed |
| [WG7](fixed/WG7-restoring-ids-reports-merged-files-as-lost.md) | Restoring lost ids reports merged files as lost | fixed |
| [WG8](WG8-a-third-batching-doubles-a-log-once-ids-are-lost.md) | A third batching doubles a log without a time once ids are lost | partly fixed, from feature level 4 on |
| [WH1](fixed/WH1-two-kinds-of-slow-query-shut-out-every-tenant.md) | Two kinds of slow query shut out every tenant | fixed |
| [WH2](fixed/WH2-a-long-name-holds-up-writes.md) | A long field name holds up a masking tenant's writes | fixed |
| [WH3](fixed/WH3-one-tenants-masking-blocks-anothers-mutes.md) | Other tenants' masking blocks a tenant's mutes | fixed |
| [WH4](fixed/WH4-busier-tenants-empty-the-heaviest-senders.md) | Busier tenants empty a tenant's list of heaviest senders | fixed |
| [WH5](fixed/WH5-the-trail-does-not-name-the-muted-service.md) | The audit trail does not say which service was muted | fixed |
| [WH6](fixed/WH6-patterns-take-a-node-past-its-memory.md) | Many tenants' patterns take a node past its memory | fixed |
| [WH7](fixed/WH7-slow-matches-time-out-another-tenants.md) | One tenant's slow matches time out another's | fixed |
| [WH8](fixed/WH8-unread-replies-of-mcp-fill-the-memory.md) | Unread replies of MCP fill the memory | fixed |
| [WH9](fixed/WH9-a-count-from-the-last-seconds-of-time-panics.md) | A count from the last seconds of time panics | fixed |
| [WH10](fixed/WH10-a-quick-count-waits-for-a-wider-one.md) | A quick count waits for a wider one | fixed |
| [WH11](fixed/WH11-hints-stop-every-query.md) | Two requests for hints stop every query | fixed |
| [WI1](fixed/WI1-a-late-incident-resolves-at-once.md) | An incident whose records steadily come late is resolved at once | fixed |
| [WI2](fixed/WI2-a-shared-search-skips-a-services-durations.md) | A rule for another service silences a rule on the `duration` of logs | fixed |
| [WI3](fixed/WI3-regrouping-forgets-a-dead-service.md) | An edit of `by` resolves a dead service's alert for good | fixed |
| [WI4](fixed/WI4-a-wait-counts-windows-that-became-healthy.md) | A rule pages after a wait whose windows late records have made healthy | fixed |
| [WI5](fixed/WI5-a-rule-skips-values-unsaid.md) | A rule skips a service's values and does not say so | fixed |
| [WI6](fixed/WI6-a-limit-hides-silent-groups.md) | A `limit` hides silent groups | fixed |
| [WI7](fixed/WI7-a-chat-lacks-the-notice-and-description.md) | A chat hears "resolved" of a group that is still dead, and no description | fixed |
| [WI8](fixed/WI8-an-outage-pages-healthy-services.md) | An outage of the bucket pages every healthy service as silent | fixed |
| [WI9](fixed/WI9-an-excluded-service-fires-on.md) | A rule goes on firing for a service that its query excludes | fixed |
| [WI10](fixed/WI10-a-late-alert-is-dated-from-its-delivery.md) | A late alert that still fires is dated from its delivery | fixed |
| [WI11](fixed/WI11-a-shorter-period-skips-windows.md) | An edit that shortens `every` skips windows | fixed |
| [WI12](fixed/WI12-a-low-sum-resolves-at-nothing.md) | A rule for a low sum is resolved when the sum falls to nothing | fixed |
| [WI13](fixed/WI13-gaps-between-windows-go-unwarned.md) | A `window` shorter than `every` is saved without a word | fixed |
| [WI14](fixed/WI14-total-silence-ends-with-the-wrong-notice.md) | An alert for total silence ends by saying that nothing has come back | fixed |
| [WI15](fixed/WI15-asked-for-prints-a-general-404.md) | `stratum audit --asked-for` answers with advice on OTLP | fixed |
| [WL3](fixed/WL3-a-full-link-finishes-no-request.md) | After a surge, all bodies share the link and none ends in time | fixed |
| [WL4](fixed/WL4-a-retry-reads-the-ids-of-its-second.md) | A retry reads every page of the ids of its second | fixed |
| [WL7, KA10](fixed/WL7-restarts-set-sound-indexes-aside.md) | Restarts set sound indexes aside for a week | fixed |
| [WL12](fixed/WL12-the-benchmark-calls-right-answers-wrong.md) | The main benchmark calls right answers wrong under overload | fixed |
| [WU1](fixed/WU1-a-click-drops-the-stale-warning.md) | A click or a link passes a stale answer on as complete | fixed |
| [WU2](fixed/WU2-a-stale-export-is-not-named-so.md) | The export of a stale page is not named so | fixed |
| [WU3](fixed/WU3-a-save-undoes-a-colleagues-choices.md) | A save undoes a colleague's range, refresh and variables | fixed |
| [WU4](fixed/WU4-a-double-click-lifts-two-mutes.md) | A double click lifts two mutes | fixed |
| [WU5](fixed/WU5-a-mute-of-a-mistyped-name-looks-as-if-it-works.md) | A mute of a mistyped name looks as if it works | fixed |
| [WU6](fixed/WU6-a-rule-says-ok-under-a-mute.md) | The list of rules says `ok` once a mute has ended an alert | fixed |
| [WU7](fixed/WU7-a-mute-in-force-reads-like-one-that-ended.md) | A mute in force reads like one that has ended | fixed |
| [WU8](fixed/WU8-a-rule-that-can-never-apply.md) | A retention rule that can never apply is previewed without a warning | fixed |
| [WU9](fixed/WU9-levels-compare-as-text-in-sql.md) | SQL compares levels as text without a hint | fixed |
| [WU10](fixed/WU10-a-tail-of-a-paused-node-looks-quiet.md) | The tail of a paused node looks like a quiet service | fixed |
| [WU11](fixed/WU11-open-in-sql-lists-100-rows.md) | "Open in SQL" lists 100 of 300 rows | fixed |
| [WU12](WU12-smaller-faults-of-the-web-ui.md) | Smaller faults of the web UI | partly fixed |
| [XA1](fixed/XA1-unread-flight-answers-fill-the-memory.md) | Unread answers of Flight SQL fill the memory | fixed |
| [XA2](fixed/XA2-one-persons-waiting-query-gets-colleagues-refused.md) | One person's waiting query gets colleagues refused | fixed |
| [XA3](fixed/XA3-a-nested-under-finds-nothing.md) | An `under:` within another relation finds nothing among many spans | fixed |
| [XA4](XA4-late-logs-leave-a-busy-store-without-timelines.md) | A few late logs leave a busy store without timelines | open |
| [XA5](XA5-a-crowd-gives-a-flight-sort-a-final-400.md) | In a crowd, a Flight sort that fits gets a final 400 | open |
| [XA6](XA6-a-woken-leader-reports-sound-ids-as-lost.md) | A leader that wakes from a pause reports ids as lost | open |
| [XB1](fixed/XB1-pythons-syslog-tracebacks-are-cut.md) | Python's tracebacks over syslog are cut into lines | fixed |
| [XB2](XB2-sdks-drop-the-end-of-a-burst.md) | SDKs drop the end of a burst when their program ends (with XB4) | open |
| [XB3](XB3-nodes-grpc-exporter-never-retries.md) | Node's gRPC exporter never retries | open |
| [XB5](fixed/XB5-a-long-json-line-loses-its-service.md) | A long line of JSON is stored under another service | fixed |
| [XB6](fixed/XB6-a-stop-stores-half-a-syslog-line.md) | A node's stop stores half a syslog line as a whole one | fixed |
| [XB7](fixed/XB7-pm-and-some-offsets-are-ignored.md) | `p.m.` and two spellings of an offset are ignored | fixed |
| [XB8](fixed/XB8-the-collector-is-quadratic-in-a-batch.md) | The supplied Collector takes time in the square of a batch's logs | fixed |
| [XB9](XB9-jaeger-misses-some-tags-that-it-shows.md) | Jaeger's search misses some tags that it shows | open |
| [XB10](fixed/XB10-rsyslog-drops-lines-while-its-key-is-refused.md) | rsyslog drops its lines while its key is refused | fixed |
| [XB11](XB11-a-deep-value-costs-the-collectors-batch.md) | One deep value in protobuf costs the Collector's whole batch | open |
| [XB12](fixed/XB12-a-lines-text-chooses-a-documents-service.md) | The text of a container's line chooses a bulk document's service | fixed |
| [XB13](fixed/XB13-a-log-gets-the-span-of-another-trace.md) | A log gets the span of another trace | fixed |
| [XB14](fixed/XB14-fluent-bit-resends-a-stored-batch.md) | Fluent Bit is told to resend a batch that was stored | fixed |
| [XC1](fixed/XC1-a-purge-of-an-id-misses-expired-rows.md) | A purge of an id misses expired rows whose index is gone | fixed |
| [XC2](fixed/XC2-a-summary-keeps-the-words-of-expired-rows.md) | A purge leaves its value in the summary of expired rows | fixed |
| [XC3](fixed/XC3-after-downtime-a-rule-swallows-records.md) | After five minutes of downtime, a rule swallows acknowledged records | fixed |
| [XC4](fixed/XC4-after-downtime-a-rule-loses-syslog.md) | After five minutes of downtime, a rule loses the syslog of a device with a wrong clock | fixed |
| [XC5](XC5-a-purge-against-0.3-ends-with-a-405.md) | `stratum purge` against a node of 0.3 purges, and then fails with a 405 | open |
| [XC6](fixed/XC6-a-backup-forgets-the-last-change.md) | A backup forgets a last change of a setting that a leader would complete | fixed, but for the start of a purge |
| [XC7](fixed/XC7-a-repeated-purge-says-erased-too-early.md) | A repeated `stratum purge --wait erased` says "erased" too early | fixed |
| [XC8](fixed/XC8-the-retention-command-undoes-a-change.md) | `stratum retention` undoes a change that was made while it asked | fixed |
| [XC9](fixed/XC9-after-a-wrong-clock-a-rule-drops-new-records.md) | After a wrong clock is corrected, a rule drops every new record | fixed |
| [XC10](fixed/XC10-the-preview-counts-too-few.md) | The preview counts fewer records than a shorter retention hides | fixed |
| [XC11](XC11-a-file-keeps-the-attribute-names-of-expired-rows.md) | A file keeps the attribute names of its expired rows | open |
| [XD1](fixed/XD1-regrouping-pages-for-replaced-pods.md) | An edit of `by` pages for the replaced pods of healthy services | fixed |
| [XD2](fixed/XD2-regrouping-blinds-a-rule.md) | After an edit of `by`, a rule evaluates nothing while it rereads a long silence | fixed |
| [XD3](XD3-the-purge-command-stops-at-no-match.md) | `stratum purge` leaves a word that only a summary has | open |
| [XD4](fixed/XD4-a-password-after-a-user-with-an-at-sign.md) | A password after a user's name with an `@` reaches senders | fixed |
| [XD5](XD5-an-edit-cuts-a-late-alert-in-two.md) | An edit of the condition cuts a late alert in two | open |
| [XD6](XD6-a-late-low-value-is-resolved-when-it-falls-to-nothing.md) | A late alert for a low value is resolved while its group has none | open |
| [XE1](fixed/XE1-a-value-in-escaped-quotes-is-stored.md) | A value in escaped quotes is stored from its first space | fixed, and never released |
| [XE2](fixed/XE2-a-quoted-password-that-begins-with-punctuation-is-stored.md) | A quoted password that begins with punctuation is stored whole | fixed, and never released |
| [XE3](fixed/XE3-a-key-destroys-the-text-after-its-value.md) | A key destroys the text after its value | fixed, and never released |
| [XE4](fixed/XE4-the-key-age-destroys-every-message.md) | The key `age` destroys every message | fixed, and never released |
| [XE5](fixed/XE5-a-cut-value-of-several-lines-is-stored.md) | A cut value of several lines is stored in the clear | fixed, and never released |
| [XE6](fixed/XE6-a-pattern-does-not-mask-its-whole-match.md) | A pattern does not mask its whole match in JSON | fixed, and never released |
| [XE7](fixed/XE7-an-open-value-destroys-later-logs-and-frames.md) | An open value destroys later logs and frames | fixed, and never released |
| [XE8](fixed/XE8-a-senders-field-keeps-a-long-secret.md) | A sender's field keeps a long secret that its body loses | fixed, and never released |
| [XE9](fixed/XE9-a-card-after-an-empty-datadog-id-is-stored.md) | A card after an empty id of Datadog is stored in the clear | fixed, and never released |
| [XE10](XE10-a-pattern-runs-past-its-string-in-a-list.md) | Many generic types mask the rest of a log, and a pattern runs past its string in a list | the first is fixed, and the second is open |
| [XE11](XE11-left-syslog-gets-a-second-pseudonym.md) | Left syslog gets a second pseudonym | open |
| [XF1](XF1-a-retry-across-releases-doubles-lines.md) | A retry across releases doubles lines that are now joined otherwise | fixed for precise times; a fix caused it |
| [XF2](XF2-a-retry-across-releases-loses-rejected-lines.md) | A retry across releases loses lines that a mute rejected | fixed from old nodes to new ones; a fix caused it |
| [XF3](fixed/XF3-the-upgrade-doubles-a-keyed-retry-of-moved-logs.md) | `stratum upgrade` doubles a forwarder's keyed retry from a clock that is ahead | fixed; the fix of WG2 caused it |
| [XF4](XF4-a-purge-rejects-other-logs-of-its-time.md) | In an upgraded store, a purge rejects other logs of its time | fixed for coarse times; a fix caused it |
| [XF5](XF5-moved-logs-are-doubled-once-ids-are-lost.md) | Once ids are lost, a forwarder's logs from a clock that is ahead are doubled | fixed under a key, and open without one; the fix of WG2 caused it |
| [XF6](XF6-new-logs-are-taken-for-rows-once-ids-are-lost.md) | Once ids are lost, new logs are taken for rows with their time and first line | fixed in part; a fix caused it |
| [XF7](fixed/XF7-the-upgrade-doubles-a-masking-tenants-moved-logs.md) | If a tenant masks, `stratum upgrade` doubles the Collector's retry from a clock that is ahead | fixed; the fix of WG2 caused it |
| [XF8](XF8-a-mixed-cluster-acknowledges-against-known-damage.md) | During an upgrade, a wide retry is acknowledged against known damage | open |
| [XF9](XF9-each-frame-takes-an-id.md) | Each line of a stack trace takes an id, and 17 bytes | open |
| [XF10](XF10-a-mute-doubles-a-retry-among-logs-with-uids.md) | A mute still doubles a re-batched retry if some of its logs have uids | open |
| [XF11](XF11-a-purged-log-keeps-out-a-longer-one.md) | A purged log keeps out a longer one that begins like it | open |
| [XF12](XF12-a-large-map-is-doubled-if-one-try-is-cut.md) | A large log whose body is a map is doubled if only one try is cut | open |
| [XF13](XF13-a-hang-up-among-slow-senders-refuses-fast-ones.md) | One hang-up among slow senders has fast ones refused | open |
| [XG1](fixed/XG1-journalds-priority-hides-errors.md) | journald's default priority hides a service's errors | fixed |
| [XG2](fixed/XG2-a-log-loses-its-own-span.md) | A log loses its own span if another tracer's id comes first | fixed |
| [XG3](XG3-some-crashes-count-as-the-rest-of-a-stack.md) | Some crashes count as the rest of an earlier stack | open |
| [XG3](fixed/XG3-a-crash-after-an-earlier-stack-has-no-level.md) | A crash whose first line is indented has no level after an earlier stack | fixed, but for [some other crashes](XG3-some-crashes-count-as-the-rest-of-a-stack.md) |
| [XG4](XG4-a-later-line-or-an-id-cuts-a-trace.md) | Another container's later line, or an id on each line, cuts a stack trace | open |
| [XG4](fixed/XG4-a-shippers-second-time-cuts-traces.md) | A shipper's second time cuts every stack trace | fixed, but for [later lines and ids](XG4-a-later-line-or-an-id-cuts-a-trace.md) |
| [XG5](fixed/XG5-a-follower-joins-parts-of-different-lines.md) | A follower joins parts of different lines | fixed |
| [XG6](fixed/XG6-a-quick-query-gives-a-person-the-last-slot.md) | A colleague's quick query gives one person the last slot | fixed |
| [XG7](XG7-a-long-element-loses-its-service.md) | A JSON array's element of over 256 KiB loses its service | open |
| [XG7](fixed/XG7-a-last-json-line-loses-its-fields.md) | A JSON line of over 128 KiB loses its fields if no line break follows | fixed |
| [XG8](fixed/XG8-a-cut-at-the-margin-divides-a-trace.md) | A buffer that ends within `Caused by:` cuts the root cause off | fixed |

## Since 27bda85b

Found on release 0.3, or while its bugs were fixed. VA are of kinds that people report of other stores, VB came from trying Stratum as a new user, VC from the web UI, and VD from a run under faults. Most link to the decision that ended them.

| | bug | state |
|---|---|---|
| [KN133](fixed/KN133-registrars-read-more-each-minute.md) | At the full rate the registrars read more each minute | fixed |
| [KN132](fixed/KN132-wide-retries-are-never-acknowledged.md) | Hundreds of wide retries are never acknowledged | fixed |
| [KN131](fixed/KN131-a-dense-hour-is-cut-into-tiny-files.md) | The end of a dense hour makes tens of thousands of tiny files | fixed |
| [KN130](fixed/KN130-a-node-aborts-as-it-exits.md) | A node can abort as it exits | fixed |
| [KN129](fixed/N-masking-misses-some-notations.md) | Masking missed three notations | fixed |
| [N](fixed/N-a-flush-of-many-words-passes-the-memory.md) | A flush of many distinct words takes an ingester past its memory | fixed; caused by a speed-up |
| [KN103](fixed/KN103-a-frozen-restore-harms-the-store.md) | A frozen restore can leave the catalog unusable | fixed |
| [KN104](fixed/KN104-a-purged-log-returns-under-its-key.md) | A purged log returns in a cut retry under its own key | fixed at level 3 |
| [KN105](KN105-a-purged-line-returns.md) | A purged line returns by syslog or `/api/v1/lines` | fixed; for syslog it is a stated limit |
| [KN106](fixed/KN106-a-restore-revives-sessions.md) | A restore revives sessions that were signed out | fixed |
| [KN108](fixed/KN108-a-left-out-document-is-created.md) | A bulk document that is left out has a successful item | fixed |
| [KN107](fixed/KN107-the-first-lines-of-a-stack-trace.md) | The first lines of one stack trace can be doubled or left out | ended by a redesign; caused by a fix |
| [KN109](fixed/KN109-a-certain-retry-counts-as-rejected.md) | A certain retry was counted as rejected | fixed; caused by a fix |
| [KN110](KN110-writes-wait-for-lost-ids.md) | Writes without a time wait while lost ids are restored | open |
| [KN111](KN111-a-node-passed-its-memory.md) | A node reached 9.3 GB of its 8 GiB | open |
| [KN122](../testing-redesigns.md#what-broke) | A purge of a long number also takes it padded with zeros | fixed; caused by a fix |
| [KN123](fixed/KN123-a-reordered-retry-after-lost-ids.md) | Once ids are lost, a reordered retry doubles the timed logs of a mixed block | fixed; caused by a fix |
| [KN124](fixed/KN124-a-cut-record-changes-its-neighbours-ids.md) | In a rolling upgrade, a retry beside a large record doubles logs | fixed; caused by a fix |
| [KN125](../following-through-races.md) | The follower doubles a generation that it first sees in the middle of a rotation | fixed, with six more races |
| [N](../alerts-after-a-kill.md#a-wait-that-an-overload-interrupts) | An edit in an overload loses an alert that was waiting for `for` | fixed; caused by a fix |
| [KN126](../alerts-after-a-kill.md#kn126-a-lost-receipt) | After a kill, Alertmanager can resolve an alert six minutes late | fixed; caused by a fix |
| [KN127](../throttling.md#people-first) | In a throttled bucket, up to a third of people's queries in a small store time out | open |
| [N](../testing-redesigns.md#what-broke) | A double click on Save overrules a conflict | fixed; caused by a fix |
| [N](../testing-redesigns.md#what-broke) | A 64-bit trace id misses logs that mention it with 32 digits | fixed |
| [VA1](../web-ui-in-an-incident.md) | Services hides a total outage among child spans | fixed; spans of one kind are counted together, and marked |
| [VA2](../trace-ids-of-logs.md) | A trace's page misses logs that have its id under another name | fixed |
| [VA3](../spans-without-an-end.md) | One span without an end makes the mean minus 208 days | fixed |
| [VA4](../web-ui-in-an-incident.md) | "Around it" mixes the lines of all pods | fixed |
| [VA5](../trace-ids-of-logs.md) | A trace's id without its leading zeros finds nothing | fixed |
| [VA6](../habits-in-searches.md) | `code != 200` counts `200.0` | fixed |
| [VA7](../habits-in-searches.md) | A span's id, or a trace's id in quotes, finds nothing | fixed; a bare id of a span gets a hint |
| [VA8](../habits-in-searches.md) | A wildcard in double quotes excludes nothing | fixed |
| [VA9](../habits-in-searches.md) | An attribute named `host` or `service` gets no rows and no hint | fixed |
| [N](N-a-full-cache-disk-stops-erasure.md) | After a cache's disk was full, no purge is ever erased | fixed, but the node stops using that disk |
| [VA10](../habits-in-searches.md) | A time in the search is cut to the last hour, unsaid | fixed |
| [VA11](../habits-in-searches.md) | MCP's `trace` cuts off the span that failed | fixed |
| [VA12](../alerts-delivery.md) | A restarted Alertmanager never resolves the page | fixed |
| [VA13](../two-faults-of-buckets.md) | Throttling within a 200 is taken for an outage | fixed |
| [VA14](fixed/VA14-a-lost-boundary-file.md) | A lost boundary file has the leader repeat a PUT, in silence | fixed |
| [VA15](../two-faults-of-buckets.md) | A first start fails beside 80,000 other objects | fixed |
| [VB1](../habits-in-searches.md) | Pasted LogQL and TraceQL are taken for searches | fixed |
| [VB2](../card-masking.md) | The supplied masking misses cards, and masks an order's id | fixed as far as patterns can |
| [VB3](../web-ui-in-an-incident.md) | "Find the cause" chooses 7 s inside the incident | fixed |
| [VB4](../alerts-delivery.md) | A template in a rule's description reaches the pager as it is | fixed |
| [VB5](../small-fixes-of-inputs.md) | A throttled tenant is not named | fixed |
| [VB6](../../README.md#try-it) | The README's first block fails when pasted | fixed; no test |
| [VB7](../small-fixes-of-inputs.md) | Fluent Bit retries an expired document for ever | fixed; not run against Fluent Bit |
| [VB8](../trace-ids-of-logs.md) | Datadog's `status`, `dd.service` and `dd.trace_id` are not read | fixed |
| [VB9](../stack-traces.md) | Each frame of a stack trace is a log, and two workloads become one service | fixed; it caused KN107 |
| [VC1](../web-ui-in-an-incident.md) | A click sorts intervals wrongly | fixed |
| [VC2](../web-ui-in-an-incident.md) | A click on the second of two columns with one name sorts by the first | fixed |
| [VC3](../web-ui-in-an-incident.md) | A chart draws only the last of several measures | fixed |
| [VC4](../web-ui-in-an-incident.md) | A link from Patterns or Live differs from the screen | fixed |
| [VC5](../web-ui-in-an-incident.md) | "Open in SQL" adds up to a minute of new records | fixed |
| [VC6](../web-ui-in-an-incident.md) | The second editor of a dashboard loses their work | fixed |
| [VC7](../purge-sweeps.md) | A dry run says that nothing matches while spans still have the card number | fixed |
| [VC8](../web-ui-in-an-incident.md) | Usage shares a service's cost by lines, not by bytes | fixed |
| [VC9](../web-ui-in-an-incident.md) | A preview of the retention stops at 100 services, unsaid | fixed |
| [VC10](../web-ui-in-an-incident.md) | Entering a key drops a typed retention rule | fixed |
| [VC11](../web-ui-in-an-incident.md) | An open rule's chart shows 0 while it fires | fixed |
| [VC12](../web-ui-in-an-incident.md) | Saving after a zoom fixes the range, and the dialog of a purge misleads | fixed |
| [VC13](../web-ui-in-an-incident.md) | An expired snapshot and a bad regular expression show raw errors | fixed |
| [VC14](../web-ui-in-an-incident.md) | Seven small faults of the web UI | fixed |
| [VD1](../habits-in-searches.md) | The page after a partial one repeats a row, and says that it is whole | fixed |
| [N](../alerts-delivery.md) | No supplied alert notices that notifications fail | fixed |
| [N](../alerts-delivery.md) | A late, finished alert may never page in an existing group | fixed |
| [N](../alerts-delivery.md) | A damaged backlog of alerts is deleted with only a warning | fixed |
| [N](../following-by-patterns.md) | The follower passes over lines from a clock that is a day ahead | fixed |
| [N](../following-by-patterns.md) | The follower misses moved files with release 0.2's state, and ignores a new login | fixed |
| [N](../stack-traces.md) | An empty `[]` ends the reading of arrays | fixed |
| [N](../../docs/parsing.md#otlp-logs-that-state-no-level) | Logs beyond a request's 200,000th silently get no level | fixed |
| [N](../small-fixes-of-inputs.md) | The audit writer retries any refusal for ever | fixed |
| [N](../trace-ids-of-logs.md) | A host or a program named `info` outranks syslog's priority | fixed |
| [N](../habits-in-searches.md) | `fields attributes \| sort attributes` ignores the shown map | fixed |

## Since 040acfe7

Every bug that was known at 040acfe7 (release 0.2), or has been found since. KN were read from this journal, WP are promises that had been weakened, CV caveats that hid a fault, and WT tests that had been weakened. TA to TZ and UA to UC come from later independent testing.
A row without a file of its own links to where it was first described. Where such a row says "proved impossible", that is the earlier argument, and was not examined again.

| | bug | state |
|---|---|---|
| [AL1](fixed/AL1-an-edit-resolves-a-dead-services-alert.md) | Editing a rule resolves a dead service's alert for good | fixed |
| [AL2](fixed/AL2-an-edit-leaves-resolved-as-the-last-word.md) | An edit of a firing rule leaves `resolved` as the last word | fixed |
| [AL3](fixed/AL3-a-caught-up-firing-pages-nobody.md) | A firing that is judged after an outage pages nobody | fixed |
| [AL4](fixed/AL4-a-cut-off-node-judges-by-old-rules.md) | A node that was cut off resolves alerts by its old rules | fixed |
| [AL5](fixed/AL5-a-moved-rule-fires-for-its-old-service.md) | A rule that is moved to another service fires for the old one | fixed |
| [AL6](fixed/AL6-one-unreadable-rule-silences-all.md) | One rule that the bucket does not give silences every rule | fixed |
| [AL7](fixed/AL7-a-node-without-receivers-swallows-alerts.md) | A node without receivers swallows alerts while the other restarts | fixed |
| [AL8](fixed/AL8-new-labels-never-reach-alertmanager.md) | New labels of a firing rule never reach Alertmanager | fixed |
| [AL9](fixed/AL9-a-rule-changed-while-down-never-resolves.md) | A rule that is changed while its node is down never resolves | fixed |
| [AL10](fixed/AL10-an-edit-skips-the-missed-windows.md) | An edit of a description skips the missed windows | fixed |
| [AL11](fixed/AL11-expired-windows-raise-no-data.md) | A restart raises `no data` for windows that have expired | fixed |
| [AL12](fixed/AL12-fields-hides-groups-from-a-rule.md) | A rule with `fields` judges only the smallest group | fixed |
| [AL13](fixed/AL13-a-daily-rule-never-fires-for-silence.md) | A daily rule never fires for a silent group | fixed |
| [AL14](fixed/AL14-an-ended-alert-fires-on.md) | An ended alert fires on if Alertmanager's reply was lost | fixed |
| [AL15](fixed/AL15-a-late-firing-ends-before-it-pages.md) | A firing that Alertmanager gets late ends before it pages | fixed |
| [AL16](fixed/AL16-a-large-notification-blocks-later-ones.md) | One notification that is too large blocks all later ones | fixed |
| [AL17](fixed/AL17-mending-a-url-drops-notifications.md) | Mending a webhook's URL drops what was never delivered | fixed |
| [AL18](fixed/AL18-a-refused-save-overwrites-a-rollback.md) | A refused save overwrites the rollback that followed it | fixed |
| [AL19](fixed/AL19-a-down-webhook-loses-notifications.md) | A webhook that is down loses all but 20,000 notifications | fixed |
| [AL20](fixed/AL20-an-empty-group-resolves-the-absent-one.md) | The end of an empty group resolves the absent one | fixed |
| [AL21](fixed/AL21-many-groups-stop-other-services-rules.md) | One service's many groups stop other services' rules | fixed |
| [AL22](fixed/AL22-alerts-lapse-if-their-node-dies-in-an-outage.md) | Firing alerts lapse if their node dies in an outage | fixed |
| [AL23](AL23-a-restart-in-an-outage-leaves-a-failure-firing.md) | A restart in an outage leaves the failure alert firing | partly fixed; the rest is undecidable |
| [AL24](fixed/AL24-a-full-bucket-makes-a-firing-rule-say-ok.md) | A full bucket makes a firing rule say `ok` | fixed |
| [AL25](fixed/AL25-a-field-replaces-the-rules-label.md) | A group's field replaces the rule's own label | fixed |
| [AL26](fixed/AL26-a-new-rule-says-ok-unjudged.md) | A new rule says `ok` before it was ever judged | fixed |
| [AL27](fixed/AL27-a-preview-shows-alerts-that-never-fire.md) | A preview shows alerts that would never fire | fixed |
| [AL28](fixed/AL28-apply-saves-nothing-after-a-slip.md) | `stratum apply` saves nothing if one file has a slip | fixed |
| [AX1](fixed/AX1-one-line-stops-syslog-under-a-limited-key.md) | One line of another service stops syslog under a limited key for good | fixed |
| [AX2](fixed/AX2-usage-shows-a-limited-reader-other-messages.md) | Usage shows a limited reader the messages of other services | fixed |
| [AX3](fixed/AX3-revoking-a-person-does-nothing.md) | Revoking a person does nothing if only userinfo has their address | fixed |
| [AX4](fixed/AX4-a-rule-erases-the-audit-trail.md) | A retention rule can erase the audit trail and nothing else | fixed |
| [AX5](fixed/AX5-a-clean-stop-loses-audit-events.md) | A clean stop loses audit events | fixed |
| [AX6](fixed/AX6-long-requests-push-out-audit-events.md) | Long requests push other people's events out of a healthy trail | fixed |
| [AX7](fixed/AX7-a-cut-off-node-locks-people-out.md) | A node that is cut off from the bucket locks signed-in people out | fixed |
| [AX8](fixed/AX8-asked-for-misses-people.md) | `--asked-for` misses people who asked for the value | fixed |
| [AX9](fixed/AX9-the-trail-calls-failures-a-success.md) | The trail calls failed and abandoned queries a success | fixed |
| [AX10](fixed/AX10-an-unverified-address-becomes-the-name.md) | An address that userinfo calls unverified becomes the name | fixed |
| [AX11](fixed/AX11-a-value-stays-in-the-trail-as-a-name.md) | A purged value stays in the trail as a saved search's name | fixed |
| [AX12](fixed/AX12-mcp-rounds-exact-numbers.md) | MCP rounds exact numbers | fixed |
| [AX13](fixed/AX13-retention-takes-no-tenant.md) | `stratum retention` cannot name a tenant | fixed |
| [AX14](fixed/AX14-scopes-of-two-groups-give-no-sample.md) | `read` and `purge` from two groups give a dry run no sample | fixed |
| [AX15](fixed/AX15-a-sign-in-fails-after-a-new-signing-key.md) | A sign-in fails just after the provider changes its key | fixed |
| [AX16](fixed/AX16-mcp-refuses-batches-and-ignores-the-origin.md) | MCP refuses batches, and ignores the origin | fixed |
| [AX17](fixed/AX17-a-forbidden-service-stops-other-files.md) | One line of another service stops a limited follower's other files | same as FW4 |
| [AX18](fixed/AX18-the-trail-hides-retentions-and-services.md) | The trail hides the new retention, and most names of services | fixed |
| [CV1](fixed/CV1-late-records-fire-no-alert.md) | Errors that an outage made late fire no alert | fixed |
| [CV2](CV2-the-readmes-way-of-sending-drops-records.md) | The README's way of sending from an SDK drops records | same as KN1 |
| CV3 | Logs with millisecond times are doubled when a reply is lost | same as KN28 |
| [CV4](CV4-new-logs-that-equal-a-stored-run.md) | New logs that equal a stored run are left out | proved impossible |
| CV5 | Syslog loses a write at a restart | same as KN11 |
| [CV6](../testing-loader.md) | A touched or copied file is stored again | same as KN23 |
| [CV7](CV7-lines-that-a-load-leaves-out.md) | `stratum ingest` leaves out the first lines of a file that equals a known one | partly fixed; the rest is undecidable |
| [CV8](CV8-what-the-follower-loses.md) | The follower loses files that only it held, or that were moved out of its patterns | fixed; a file that is deleted meanwhile is beyond any shipper |
| [N](fixed/N-a-relative-pattern-takes-another-followers-files.md) | A follower takes the files of another that has the same relative pattern | fixed; caused by a fix |
| [N](fixed/N-a-moved-file-is-found-only-once.md) | A file that was moved out of the patterns is found by one start only | fixed |
| [N](fixed/N-set-aside-lines-after-two-changes.md) | Set-aside lines stay unsent after a follower's key and then its patterns have changed | fixed |
| [CV9](fixed/CV9-a-purge-leaves-older-logs-and-spans.md) | A purge says `erased`, and leaves older logs and all spans | fixed |
| [CV10](CV10-a-rule-without-a-value-says-ok.md) | A rule on a misspelt field says `ok` | partly fixed; the rest is undecidable |
| [CV11](CV11-a-dead-service-resolves-after-a-day.md) | A service that stays dead resolves after a day | partly fixed; the rest is a stated limit |
| [CV12](fixed/CV12-overdue-windows-are-skipped.md) | Overdue windows are skipped, some in silence | fixed |
| [CV13](fixed/CV13-the-collector-drops-what-a-refused-key-sent.md) | The Collector drops what it has acknowledged if its key is wrong, expired or revoked | fixed |
| CV14 | The Collector drops a batch for one value | same as KN14 |
| [CV15](CV15-shippers-give-up-at-their-defaults.md) | Other shippers give up at their defaults | partly fixed; the rest is another program's limit |
| [CV16](fixed/CV16-a-rounded-range-ends-early.md) | A rounded range that ends before now is not marked | fixed |
| [CV17](CV17-times-without-a-zone-are-read-as-utc.md) | Times without a zone are read as UTC on a node's routes, with no notice | partly fixed; the rest is undecidable |
| [CV18](CV18-lines-whose-time-or-level-is-ambiguous.md) | A line whose date or level has two readings may get the wrong one | undecidable |
| [CV19](CV19-keys-alone-keep-no-trail.md) | With keys alone, a purge has no author | partly fixed; the rest is a stated limit |
| [CV20](CV20-removal-at-the-provider-waits-for-the-session.md) | Someone who is removed at the provider keeps their session | a stated limit |
| CV21 | A backup holds the cluster's secret | same as KN51 |
| [CV22](fixed/CV22-a-purged-value-stays-in-old-revisions.md) | A purged value stays in the revisions of a deleted saved search | fixed |
| [N](fixed/N-an-emptied-revision-passes-for-a-deletion.md) | In a folder, a revision that is emptied during a listing passes for a deletion | fixed; caused by a fix |
| [N](fixed/N-a-vague-pattern-purges-everything.md) | A purge by a pattern that nearly every text matches removes everything | fixed |
| [CV23](CV23-a-warning-quotes-a-refused-export.md) | The warning about a refused export quotes a value | partly fixed; the rest is a stated limit |
| CV24 | Anyone who reaches `--syslog` can write, and a node without keys trusts a local proxy that adds no header | a stated limit |
| [CV25](CV25-looking-into-a-backup-ends-it.md) | A node that is started on a backup to look ends it as a backup | partly fixed; the rest is undecidable |
| CV26 | A log whose uid or key recurs is taken for a retry | as promised |
| [CV27](fixed/CV27-the-collector-drops-large-or-early-logs.md) | The supplied Collector acknowledges large and early logs that are then dropped | fixed |
| [CV28](fixed/CV28-lokis-400-after-a-commit.md) | One expired line makes `winston-loki` store its batch again and again | fixed |
| [CV29](CV29-a-mistyped-store-becomes-a-new-one.md) | A mistyped `--store` becomes a second store | partly fixed; the rest is undecidable |
| [CV30](CV30-stale-answers-look-whole.md) | Stale answers of Jaeger's API look whole | partly fixed; the rest is a stated limit |
| [CV31](CV31-patterns-come-from-a-sample.md) | Beyond a million logs, a rare pattern is not listed | partly fixed; the rest is a stated limit |
| [CV32](CV32-relations-look-15-minutes.md) | A negated relation is wrong for a trace that is longer than its reach | a stated limit |
| [TP1](fixed/TP1-an-ingester-leaves-a-serving-peer.md) | With keys alone, an ingester does not wait for a stopping peer that still serves | fixed; caused by a fix |
| [TR1](fixed/TR1-apply-fails-under-a-limited-key.md) | Under a limited key, `stratum apply` fails after 16 documents | fixed |
| [TR2](fixed/TR2-a-followed-audit-ignores-the-value.md) | `stratum audit --asked-for VALUE --follow` prints everybody's requests | fixed |
| [TR3](fixed/TR3-mcp-draws-zipkins-spans-wrongly.md) | MCP gives a wrong tree where a client and a server span share an id | fixed |
| [TQ1](fixed/TQ1-the-judge-leaves-out-the-trail.md) | The outside judge leaves the audit trail out of a backup's count | no bug |
| [TR4](fixed/TR4-the-sidebar-counts-a-lines-own-service.md) | After `parse json`, the sidebar counts a line's own `service`, and a click finds nothing | fixed |
| [N](fixed/N-larger-receipts-pass-a-small-nodes-memory.md) | A retry of 800,000 logs takes a node of 512 MiB just past its memory | fixed; caused by a fix |
| [TT7](fixed/TT7-a-killed-node-leaves-a-paused-worker.md) | A killed node can leave an SQL worker paused for ever | fixed; caused by a fix |
| [TT9](fixed/TT9-a-header-sorts-exponents-as-text.md) | A table's header sorts `1e-05` as text | fixed |
| [TT4](fixed/TT4-the-page-joins-two-ratios.md) | With two ratios, a rule's page still draws another measure | fixed |
| [TR13](fixed/TR13-a-pasted-name-revokes-nobody.md) | A name that is pasted from the audit trail revokes nobody | fixed |
| [TP6](fixed/TP6-a-repair-of-the-keys-goes-unseen.md) | After reads of the keys have hung, a repair goes unseen for minutes | fixed; caused by a fix |
| [TR8](fixed/TR8-the-page-reads-a-path-and-a-division-as-a-regex.md) | A search with a path and a division cannot be run in the web UI | fixed |
| [TR9](fixed/TR9-a-header-sorts-lengths-as-text.md) | A click on a table's header sorts `900ms` above `30s` | fixed |
| [TR10](fixed/TR10-a-rules-page-draws-another-measure.md) | Where `fields` chooses a rule's measure, its page draws another | fixed |
| [CV33](CV33-other-engines-count-merged-files-twice.md) | Another engine that reads all of `data/` counts merged files twice | proved impossible |
| [FW1](fixed/FW1-a-failed-write-stores-a-file-again.md) | A full disk makes the follower store a file again and again | fixed |
| [FW2](fixed/FW2-a-new-key-skips-rotated-files.md) | A follower with a new key skips what was rotated under the old one | fixed |
| [FW3](fixed/FW3-the-follower-keeps-a-disk-full.md) | The follower keeps a full disk full | fixed |
| [FW4](fixed/FW4-a-forbidden-service-stops-a-follower.md) | One line of another service stops a limited follower for good | fixed |
| [FW5](fixed/FW5-new-lines-borrow-an-expired-time.md) | The follower loses a crash after a quiet month | fixed |
| [FW6](fixed/FW6-a-slow-copytruncate.md) | A slow `copytruncate` makes the follower store the log again | fixed |
| [FW7](fixed/FW7-a-power-cut-stores-a-log-again.md) | A power cut makes the follower store a whole log again | fixed |
| [FW8](fixed/FW8-rotated-files-of-an-absent-log.md) | The follower misses rotated files while the log itself is absent | fixed |
| [FW9](fixed/FW9-pods-that-docker-runs.md) | Pods that Docker runs lose their names, or are not shipped | fixed |
| [FW10](fixed/FW10-the-repeated-hour.md) | A restart or a rotation in the repeated hour dates lines an hour early | fixed |
| [FW11](fixed/FW11-the-name-of-a-numbered-log.md) | Rotation changes the file name of a numbered log | fixed |
| [FW12](fixed/FW12-a-progress-bar-that-opens-a-log.md) | The follower splits a progress bar that opens a log | fixed |
| [FW13](fixed/FW13-a-line-after-a-hole.md) | A line after `copytruncate`'s hole can be cut in two | fixed |
| [FW14](fixed/FW14-copytruncate-with-compress.md) | `copytruncate` with `compress` doubles lines under a running follower | fixed |
| [FW15](fixed/FW15-a-backlog-on-a-narrow-link.md) | A follower's backlog never crosses a narrow link | fixed |
| [FW16](fixed/FW16-unsent-lines-go-in-silence.md) | The follower does not say that unsent lines have gone | fixed |
| [FW17](fixed/FW17-olddir-with-nocreate.md) | `olddir` with `nocreate` makes the follower store each generation twice | fixed |
| [ID1](fixed/ID1-a-retry-never-stores-what-a-rule-refused.md) | A retry never stores what a retention rule once refused | same as PG1 |
| [ID2](fixed/ID2-timeless-logs-are-acknowledged-against-dropped-rows.md) | Logs without a time are acknowledged against rows that a rule dropped | fixed |
| [ID3](fixed/ID3-a-narrow-link-to-one-registrar.md) | A narrow link to one registrar stops every large write | fixed |
| [ID4](fixed/ID4-late-retries-out-of-order-freeze-a-node.md) | Late retries out of time order freeze a node | fixed |
| [ID5](fixed/ID5-a-late-write-on-a-narrow-link.md) | A late write is refused for ever on a narrow link | fixed |
| [ID6](fixed/ID6-one-block-cancels-two-under-a-key.md) | One stored block cancels two equal blocks under a key | fixed |
| [ID7](fixed/ID7-a-cut-retry-doubles-a-repeated-line.md) | A cut retry doubles a line that its piece has twice | fixed |
| [ID8](fixed/ID8-a-late-retry-with-an-inferred-service.md) | A late retry of logs with uids is doubled if its service is inferred | fixed |
| [ID9](fixed/ID9-an-unreadable-file-after-a-takeover.md) | One unreadable flushed file stops every write for a minute after a takeover | fixed |
| [ID10](fixed/ID10-a-retry-under-another-service.md) | A retry of spans is acknowledged against a lost file of another service | fixed |
| [ID11](fixed/ID11-a-large-late-retry-passes-the-memory.md) | One large late retry takes a node past its memory | fixed |
| [ID12](fixed/ID12-a-lone-late-log-beside-a-rejected-one.md) | A lone late log is dropped beside a rejected one | fixed |
| [IN1](fixed/IN1-rsyslog-drops-every-line-after-an-outage.md) | rsyslog, set up as the manual says, drops every line after an outage | fixed |
| [IN2](fixed/IN2-a-retry-after-a-rule-is-lifted-is-not-stored.md) | On the other inputs, a retry after a rule is lifted is acknowledged and not stored | same as PG1 |
| [IN3](fixed/IN3-syslog-with-a-wrong-clock-is-dropped-under-a-rule.md) | Syslog from a wrong clock is dropped once there is a retention rule | fixed |
| [IN4](fixed/IN4-a-bulk-retry-without-a-zone-is-doubled.md) | A bulk retry is stored twice if its `@timestamp` has no zone | fixed |
| [IN5](fixed/IN5-pythons-client-gives-up-at-once.md) | Python's client for Elasticsearch, set up as the manual says, gives up at once | fixed |
| [IN6](fixed/IN6-a-loki-line-overrides-its-labels.md) | A Loki line overrides its stream's host, and loses fields to its metadata | fixed |
| [IN7](fixed/IN7-fluent-bits-generate-id-drops-equal-lines.md) | The manual's `Generate_ID On` for Fluent Bit drops equal lines | fixed |
| [IN8](fixed/IN8-rsyslog-loses-lines-at-a-clean-restart.md) | rsyslog, set up as the manual says, loses lines at each clean restart | same as IN1 |
| [IN9](fixed/IN9-filebeat-cannot-connect.md) | Filebeat, set up as the manual says, cannot connect | fixed |
| [IN10](fixed/IN10-one-forbidden-program-stops-syslog.md) | One forbidden program stops syslog for good | same as AX1 |
| [IN11](fixed/IN11-rsyslog-cuts-lines-at-8-kb.md) | rsyslog, set up as the manual says, cuts lines at 8 KB | fixed |
| [IN12](fixed/IN12-a-pair-hides-the-resource.md) | A pair in a log's text hides its resource in counts | fixed |
| [IN13](fixed/IN13-the-exporters-times-are-late.md) | A tenth of the times from the Collector's `elasticsearch` exporter are up to 0.9 ms late | fixed |
| [IN14](fixed/IN14-half-a-syslog-message-passes-for-whole.md) | Half a message of syslog is stored as a whole one | fixed |
| [IN15](fixed/IN15-later-pieces-of-syslog-lose-the-header.md) | The later pieces of a long message of syslog lose its service and its time | fixed |
| [IN16](fixed/IN16-a-starting-node-drops-its-syslog.md) | A node that is stopped while it joins drops the syslog that it has read | fixed |
| [IN17](fixed/IN17-the-collector-trusts-a-coarse-clock.md) | The supplied Collector takes the times of a coarse clock for certain | fixed |
| [IN18](fixed/IN18-the-collector-empties-a-deep-value-with-a-nan.md) | The supplied Collector empties a deep value that has a NaN | fixed |
| [IN19](fixed/IN19-a-retry-of-lines-with-certain-times-is-doubled.md) | An unchanged retry of lines with certain times is stored twice | fixed |
| [KN1](KN1-an-sdk-drops-what-outruns-its-acks.md) | An SDK that sends straight to a node drops what it logs faster than acks return | partly fixed; the rest is another program's limit |
| [KN2](fixed/KN2-a-reused-key-after-the-window.md) | New logs under a reused key are dropped after the id window | fixed |
| [KN3](KN3-late-logs-that-equal-scattered-rows.md) | Late new logs are dropped if each equals some stored row | fixed; proved impossible where ids are lost |
| [KN4](fixed/KN4-a-flood-of-retries-is-acknowledged-unread.md) | A flood of retries is acknowledged against damaged files | fixed |
| [KN5](fixed/KN5-a-lagging-node-makes-clients-drop-writes.md) | A node whose keys lag makes clients drop valid writes | fixed |
| [KN6](fixed/KN6-two-leaders-tickets-can-meet.md) | Two flushes can draw one name at a takeover | fixed |
| [KN7](N-a-cached-clock-passes-for-certain.md) | Two writers with one resource and a cached clock pass for a retry | proved impossible |
| [KN8](N-one-stored-line-cancels-two.md) | A new piece that begins like a stored block passes for its retry | proved impossible |
| [KN9](N-equal-openings-of-a-file.md) | A file that is replaced unseen by its old text and more passes for one that grew | proved impossible |
| [KN10](../following.md) | The follower loses what rotation deletes while it is down | same as CV8 |
| [KN11](../testing-inputs.md) | Syslog has no ack, so a killed node loses what it had only read | proved impossible |
| [KN12](fixed/KN12-a-million-logs-in-a-large-block.md) | A node of 512 MiB refuses a million logs in a large block and a small one | fixed |
| [KN13](CL4-the-collector-loses-its-queue.md) | The Collector can lose its queue to a full disk, a very small queue or a reload | another program's limit |
| [KN14](N-the-collector-drops-a-batch-for-one-value.md) | The Collector drops a JSON batch for one odd value, and a request that nginx resets | another program's limit |
| [KN15](N-endpoint-pointed-at-a-copy.md) | A leader cannot tell its bucket from an exact clone | proved impossible |
| [KN16](../last-commit.md) | A restore that rolls back only `data/commits/` looks like a crash | proved impossible |
| [KN17](RC3-recover-drops-one-of-two-histories.md) | `recover --keep-all` cannot tell apart equal records of release 0.1 in two histories | proved impossible |
| [KN18](fixed/KN18-a-backup-in-a-new-leaders-first-second.md) | A backup in a new leader's first second lacks the last request of a partly restored store | fixed |
| [KN19](fixed/KN19-a-lost-file-is-not-put-back.md) | A lost file is not put back from its sound local copy | fixed |
| [KN20](fixed/KN20-an-empty-page-passes-for-an-upload.md) | A gateway's empty 200 passes for an upload | fixed |
| [KN21](fixed/KN21-bind-mounts-are-not-guarded.md) | The guards of a folder miss bind mounts | fixed |
| [KN22](fixed/KN22-uids-of-kubernetes-logs-across-releases.md) | A retry across releases doubles Kubernetes logs with uids | fixed |
| [KN23](FI3-a-mirrored-or-copied-file-is-stored-again.md) | A reload stores untimed text again that was copied, packed or touched, so as to lose none | proved impossible |
| [KN24](../following.md) | The follower stores untimed text again that was copied or packed while it was down | proved impossible |
| [KN25](fixed/KN25-a-repeated-log-without-a-time.md) | A repeated log without any time is doubled by a cut retry | fixed |
| [KN26](fixed/KN26-repeated-logs-in-other-cuts.md) | A block that repeats a log gets extra copies when it is retried in other cuts | fixed |
| [KN27](../ledger.md) | A retry by bulk or Loki with coarse times and no id is doubled | proved impossible |
| [KN28](N-block-without-identity-is-doubled.md) | A retry without an identity is doubled | proved impossible |
| [KN29](N-a-retry-to-the-collector-is-doubled.md) | So is one that a program sends twice to the Collector | proved impossible |
| [KN30](N-a-half-written-line-is-doubled.md) | A line whose unseen writer pauses within it is stored half, and then whole | proved impossible |
| [KN31](fixed/KN31-timeless-ids-have-one-copy.md) | Retries of logs without a time are doubled if ids are lost | fixed at level 3 |
| [KN32](KN32-a-recovery-doubles-a-killed-ingesters-upload.md) | A recovery doubles the last upload of an ingester that was killed | partly fixed; the rest is undecidable |
| [KN33](KN33-keep-all-can-double-records.md) | `recover --keep-all` can double many records, with exit code 3 | undecidable |
| [KN34](N-an-old-recover-misreads-parsed-rows.md) | Its `recover` forgets the retries of parsed logs | of release 0.1 |
| [KN35](KN35-retries-of-format-3.md) | A retry of what a release of format 3 stored is doubled | a stated limit |
| [KN36](fixed/KN36-a-receipt-forgets-its-third-range.md) | A grace that is longer than the retention, and a raised retention, can double a much retried request | fixed |
| [KN37](fixed/KN37-extract-divides-as-an-integer.md) | A field of `extract` divides as an integer after a subquery | fixed |
| [KN38](fixed/KN38-a-sum-of-unknown-width.md) | A sum whose width cannot be traced divides as an integer | fixed |
| [KN39](fixed/KN39-a-negated-list-with-slashes.md) | `-region:eu/us` excludes nothing, and says nothing | fixed |
| [KN40](KN40-short-pasted-lines.md) | Some short pasted lines do not find themselves | partly fixed; the rest is undecidable |
| [KN41](fixed/KN41-the-shown-sql-differs.md) | The SQL that is shown for a search gives another answer | fixed |
| [KN42](fixed/KN42-live-misses-a-row-stamped-ahead.md) | Live does not count a row that is stamped ahead, and an empty key finds nothing | fixed |
| [KN43](KN43-logs-without-an-observed-time.md) | Among logs of one time, those without an observed time come first | partly fixed; the rest is a stated limit |
| [KN44](KN44-a-dotted-capital-i.md) | A word search misses a dotted capital I | partly fixed; the rest is a stated limit |
| [KN45](KN45-old-rows-keep-their-reading.md) | Rows of 0.1 keep their old reading until they expire | a stated limit |
| [KN46](LI3-the-message-gives-the-time.md) | Lines of two programs can have the same bytes and mean other times or levels | proved impossible |
| [KN47](fixed/KN47-timeouts-lose-a-firing.md) | Five minutes of timeouts lose a rule's firing | fixed |
| [KN48](fixed/KN48-a-run-missed-17-alerts.md) | One run of the checker missed 17 alerts, for a cause that was not confirmed | closed; never reproduced |
| [KN49](N-a-frozen-leader-confirms-an-old-snapshot.md) | A node that is frozen with all its clocks can give a stale answer that is older than the limit | proved impossible |
| [KN51](fixed/KN51-a-backups-secret-follows-the-catalog.md) | A backup's secret can follow the live catalog | fixed |
| [KN52](KN52-a-killed-node-hides-a-change.md) | A killed node may have made a change unrecorded | partly fixed; the rest is a stated limit |
| [KN50](KN50-a-rare-job-is-blamed.md) | "Find the cause" can blame an hourly job's usual errors in a young store | partly fixed; the rest is undecidable |
| [KN53](../purges.md) | In a very large store, a purge takes hours or days to erase | a stated limit |
| [KN54](fixed/KN54-own-traces-keep-values.md) | Stratum's own traces keep the values that a search asked for | fixed |
| [KN55](fixed/KN55-a-folder-of-0.1-stays-open.md) | A folder that release 0.1 made stays open to every local user | fixed |
| [KN56](KN56-queries-time-out-in-the-storm.md) | Queries time out in the storm benchmark: 2 to 6%, with a crowd in proportion | open |
| [KN57](../true-rate.md) | At the full design load, everyday queries take seconds, and with exact bounds many time out | open |
| [KN58](fixed/KN58-the-budgets-pass-the-first-alarm.md) | A query node's budgets add up to more than its first alarm, so full caches can stop and rerun large queries | fixed |
| [KN59](../true-rate.md) | Deferring recurring searches may slow dashboards more than it helps | ended: [standing results](../standing-results.md) replaced the deferring |
| [KN60](fixed/KN60-busy-programs-starve-queries.md) | On a node that also ingests, any busy program starves the queries | fixed |
| [KN61](../admission.md) | Thousands of large retries take much of an overloaded node's CPU | open |
| [KN62](../registrars.md) | A store with one shard of ids keeps it, which limits it to about a million records a second | open |
| [KN63](fixed/KN63-queries-fail-while-data-files-are-refused.md) | Queries fail if the leader dies while the bucket refuses only data files | fixed |
| [KN64](KN64-dependencies-of-a-busy-store.md) | Jaeger's UI cannot show the dependencies of a busy store | partly fixed; the rest is a stated limit |
| [KN65](N-the-leader-grows-in-a-soak.md) | Under steady queries, the heap grows by 1 to 2 MiB a minute | open |
| [KN66](N-smallest-node-passes-its-memory.md) | Nodes of 256 MiB or less can reach about 310 MiB. Give a node 512 MiB | open |
| [KN67](KN67-the-catalogs-entries-are-not-budgeted.md) | The catalog's entries are not budgeted, so a large node can pass `--memory` | partly fixed; the rest is open |
| [KN68](KN68-two-leaders-without-conditions.md) | If the bucket ignores conditional PUTs, two leaders can write, and the store needs `stratum recover` | the bucket's fault |
| [KN69](fixed/KN69-a-tiny-disks-reserve.md) | On a tiny full disk, the catalog can use up its reserve | fixed |
| [KN70](KN70-quiet-services-outrun-the-compactors.md) | A sudden backlog of small requests outruns the compactors, and most senders are then refused for 20 s | partly fixed; the rest is a stated limit |
| [KN71](CL7-the-collector-on-a-narrow-link.md) | A Collector's backlog may never drain over a link of under 140 kbit/s for each queue | another program's limit |
| [KN72](U09-unexplained-runs.md) | A few slow requests and panics in old runs were never explained | not reproduced |
| [KN73](../real-machines.md) | At the full design load, a trace by its id can take over 2 s | open |
| [KN74](N-acks-fall-under-overload.md) | Under fivefold overload, acks fall to 64 to 74% of their peak, against a promise of 80% | open |
| [KN75](KN75-a-flood-keeps-out-quiet-services.md) | In a storm, quiet services' large requests are refused too | partly fixed; the rest is a stated limit |
| [KN76](../leads.md) | The known issues omit losses, doubles and wrong answers | same as WP7 |
| [KN77](fixed/KN77-late-retries-count-as-rejected.md) | True retries are counted as rejected after the id window | fixed |
| [KN78](N-rare-statements-fail-unnamed.md) | A little valid SQL gets a 400 | open |
| [KN79](../testing-upgrade.md) | Its cursors do not cross a rolling upgrade | of release 0.1 |
| [KN80](N-a-query-waits-for-a-flood.md) | A client that connects as a flood of connections begins waits up to 3 s | partly fixed; the rest is undecidable |
| [KN81](KN81-the-first-query-of-an-outage-waits.md) | In an outage of the bucket, a restarted node's first query takes up to 12 s to fail | partly fixed; the rest is undecidable |
| [KN82](fixed/KN82-6m-is-six-minutes.md) | A retention of `6m` is six minutes to the API and to `serve` | fixed |
| [KN83](fixed/KN83-a-clean-stop-logs-an-error.md) | A leader that stops cleanly may log an error, though nothing is lost | fixed |
| [KN102](fixed/N-a-slow-registrar-is-kept.md) | A registrar that answers just in time is never replaced | fixed |
| [N](fixed/N-a-stale-look-up-is-a-503-at-once.md) | A node that is stale for a moment gives a 503 for a trace that it lacks | fixed |
| [KN84](../other-stores.md) | No cloud's own storage has been used | open |
| [KN85](../real-machines.md) | No test has lasted over an hour | open |
| [KN86](../id-window-attack.md) | The id window has never passed in real time | open |
| [KN87](../leads.md) | The selection of retries lacks its 100,000 seeds | open |
| [KN88](../testing-promises.md) | The checker has not made 1,000 faults on idle cores | open |
| [KN89](../testing-upgrade.md) | Keys, TLS and Flight SQL have not been tried in a cluster of two releases | open |
| [KN90](KN90-the-sweep-of-counts-disagrees.md) | The outside sweep of counts disagrees on `bucket(duration)` | not reproduced |
| [KN91](../following.md) | No Kubernetes pod has been run, and sign-on has met one provider | open |
| [KN92](../testing-sign-on.md) | Limited keys have not been tried over every protocol under load | open |
| [KN93](../testing-purges.md) | Purges of spans, and by the command and the web UI, had no independent test | open |
| [KN94](../backup.md) | No backup has been made at the full rate | open |
| [KN95](fixed/N-a-restore-reuses-snapshot-numbers.md) | Several guards have no test | open |
| [KN96](fixed/N-a-slow-close-hides-an-outdated-catalog.md) | Three failures were closed on inferred causes | open |
| [KN97](../testing-loader.md) | The follower has not run on XFS, btrfs, NFS or macOS | open |
| [KN98](../id-window.md) | A late backlog with millisecond times has not been measured | open |
| [KN99](../testing-queries.md) | The window had no independent test while short of memory | open |
| [KN100](fixed/KN100-slatedbs-own-fix.md) | SlateDB's own fix for opening though fenced is not taken in yet | same as NX16 |
| [LG1](fixed/LG1-a-step-reads-a-minor-column.md) | A step reads an OTLP column where 0.1 read the attribute | fixed |
| [LG2](fixed/LG2-where-matches-a-hidden-field.md) | A filter after `parse` still matches the stored field that the line hides | fixed |
| [LG3](fixed/LG3-any-value-misses-a-keys-unit.md) | `*:>1s` misses numbers in a key's unit | fixed |
| [LG4](fixed/LG4-observed-time-sorts-as-text.md) | `sort observed_time` puts a whole second after its fractions | fixed |
| [LG5](fixed/LG5-a-final-star-keeps-the-cr.md) | A final `*` of `parse` keeps the CR of a CRLF | fixed |
| [LG6](fixed/LG6-a-number-and-a-duration.md) | A bare bound is not compared with durations under a key's unit | fixed |
| [LG7](fixed/LG7-under-and-a-shared-id.md) | `under:` misreads a client and a server span with one id | fixed |
| [LG8](fixed/LG8-values-leaves-out-the-resource.md) | `/values` leaves out the resource where an attribute has its name | fixed |
| [LG9](fixed/LG9-a-percentile-beside-a-distinct-count.md) | SQL refuses a percentile beside a distinct count | fixed |
| [LG10](fixed/LG10-a-range-met-by-two-values.md) | A range is met by two different values | fixed |
| [LG11](fixed/LG11-a-path-and-a-division.md) | A path's slash and a division's are read as one regular expression | fixed |
| [LG12](fixed/LG12-a-count-over-a-sum.md) | A count divided by a sum of durations loses its digits | fixed |
| [LG13](fixed/LG13-a-comment-for-sql.md) | A search by many traces shows a comment as its SQL | fixed |
| [MS1](MS1-a-full-disk-empties-the-collectors-queue.md) | A Collector that runs without its script loses its queue at a restart on a full disk | same as CL4 |
| [NU1](fixed/NU1-masking-misses-a-card-after-an-escape.md) | Masking misses a card number after a tag or a line break within a list or a map | fixed |
| [NU2](fixed/NU2-masking-destroys-fractions.md) | Masking destroys a third of ordinary fractions | fixed |
| [NU3](fixed/NU3-masking-misses-bytes.md) | Masking misses text that is sent as bytes | fixed |
| [NU4](fixed/NU4-a-nan-turns-masking-off.md) | One NaN turns masking off for the numbers, lists and maps beside it | fixed |
| [NU5](fixed/NU5-the-alert-for-a-broken-keys-file.md) | The alert for a broken keys file can never fire | fixed |
| [NU6](fixed/NU6-a-node-that-starts-cut-off.md) | A node that starts cut off from the leader raises no alert | fixed |
| [NU7](fixed/NU7-syslog-that-cannot-be-stored.md) | Syslog that cannot be stored raises no alert | fixed |
| [NU8](fixed/NU8-failing-flight-sql-queries.md) | Failing queries over Flight SQL or MCP raise no alert | fixed |
| [NU9](fixed/NU9-a-lone-leader-that-keeps-crashing.md) | A lone leader that keeps crashing raises no alert | fixed |
| [NU10](fixed/NU10-masking-misses-a-card-beside-an-underscore.md) | Masking misses a card number beside an underscore | fixed |
| [NU11](fixed/NU11-masking-a-number-breaks-json.md) | Masking a number leaves JSON that cannot be read | fixed |
| [NU12](fixed/NU12-the-guides-trial-certificate.md) | The guide's trial certificate breaks its backup step | fixed |
| [OP1](fixed/OP1-a-killed-backup-lacks-its-documents.md) | A backup that is cut off before its documents counts as finished | fixed |
| [OP2](fixed/OP2-verify-passes-a-backup-that-is-not-whole.md) | `verify` passes a backup that lacks its ids, or has a damaged document | fixed |
| [OP3](fixed/OP3-a-restore-forgets-alerts-states.md) | A restore forgets which services have gone silent | fixed |
| [OP4](fixed/OP4-a-restore-undoes-sign-outs.md) | A restore lets in a session that was signed out | fixed |
| [OP5](fixed/OP5-an-old-copy-overwrites-a-newer-backup.md) | A restored old copy overwrites a newer backup | fixed |
| [OP6](fixed/OP6-a-backup-deletes-lost-documents.md) | A backup deletes the only copy of documents that the store has lost | fixed |
| [OP7](fixed/OP7-a-killed-backup-ends-the-way-back.md) | A killed backup raises the format of the last finished one | fixed |
| [OP8](fixed/OP8-keep-all-deletes-a-backups-newest-files.md) | `recover --keep-all` deletes the newest files of a backup | fixed |
| [OP9](fixed/OP9-a-resend-after-a-salvage-undoes-a-purge.md) | A resend after a recovery brings back purged logs that state no time | fixed at level 3 |
| [OP10](fixed/OP10-a-resend-doubles-unnamed-kubernetes-logs.md) | A resend after a loss of ids doubles logs that 0.1 stored without a service | fixed |
| [OP11](fixed/OP11-a-paused-backup-deletes-live-documents.md) | A paused backup deletes the documents of the restored store | fixed |
| [OP12](fixed/OP12-doctor-passes-stale-reads.md) | `doctor` passes a bucket whose reads are stale | fixed |
| [OP13](fixed/OP13-a-backup-mingles-with-other-files.md) | A backup mingles with other files beside a folder called `backup` | fixed |
| [OP14](fixed/OP14-a-paused-recover-brings-back-an-old-retention.md) | A paused `recover` stops the store, and brings back an old retention | fixed |
| [OP15](fixed/OP15-upgrade-overlooks-nodes-without-a-leader.md) | `upgrade` overlooks old nodes while none of them leads | fixed |
| [OP16](fixed/OP16-a-paused-backup-spoils-the-restored-store.md) | A paused backup spoils the restored store | fixed |
| [OP17](fixed/OP17-a-backup-leaves-out-lost-tombstones.md) | A backup leaves out lost tombstones as if they could be rebuilt | fixed |
| [OS1](fixed/OS1-a-409-counts-as-a-write.md) | One 409 from the bucket destroys a backup that exits with 0 | fixed |
| [OS2](fixed/OS2-a-409-leaves-a-hole-in-the-log.md) | A 409 at a takeover leaves a hole in the catalog's log | same as OS1 |
| [OS3](fixed/OS3-a-409-loses-the-logs-key.md) | A 409 to the PUT of the log's key stops the store at a later crash | same as OS1 |
| [OS4](fixed/OS4-one-held-object-stops-all-erasure.md) | One object that cannot be deleted stops all erasure | fixed |
| [TJ2](TJ2-one-held-checkpoint-stops-all-erasure.md) | One checkpoint or commit's copy that cannot be deleted stops all erasure | partly fixed; the rest is a stated limit |
| [N](fixed/N-a-held-checkpoint-fails-a-recovery.md) | An object that cannot be deleted fails a recovery | fixed |
| [N](fixed/N-a-backup-guards-what-a-rule-has-dropped.md) | A backup is refused for the last copy of records that a rule has dropped | fixed; caused by a fix |
| [OS5](fixed/OS5-an-empty-first-page.md) | An empty first page of a listing keeps a node from starting | fixed |
| [OS6](fixed/OS6-a-commit-without-its-copy.md) | A 409 lets a commit be acknowledged without its copy | same as OS1 |
| [PG1](fixed/PG1-records-that-a-rule-refused-are-never-stored.md) | Records that a rule once refused are acknowledged and not stored | fixed |
| [PG2](fixed/PG2-a-piped-purge-reads-one-line.md) | `stratum purge -` reads only the first line of its search | fixed |
| [PG3](fixed/PG3-a-recovery-brings-back-lines-uploaded-twice.md) | A recovery brings back purged lines that were uploaded twice | fixed |
| [PG4](fixed/PG4-each-change-restarts-every-grace.md) | Each change of any rule restarts the grace period of all | fixed |
| [PG5](fixed/PG5-a-deep-rule-makes-the-catalog-unreadable.md) | A deeply nested retention rule makes the catalog unreadable | fixed |
| [PG6](fixed/PG6-after-64-changes-nothing-is-dropped.md) | After 64 changes of the rules, nothing is dropped any more | fixed |
| [PG7](fixed/PG7-a-rule-with-in-trace-expires-every-record.md) | A retention rule with `in_trace:` expires every record | fixed |
| [PG8](fixed/PG8-a-recovery-carries-out-a-purge-that-never-began.md) | A recovery carries out a purge that never began | fixed |
| [PG9](fixed/PG9-a-purge-removes-later-equal-records.md) | A running purge removes equal records that were stored after it | fixed |
| [PG10](fixed/PG10-erased-leaves-an-expired-record-in-a-rollup.md) | `erased` leaves an expired record in a rollup | fixed |
| [PG11](fixed/PG11-usage-leaves-out-tenants.md) | Usage leaves out the tenants beyond a hundred | fixed |
| [PG12](fixed/PG12-a-rule-that-dropped-nothing-refuses-old-records.md) | A rule that dropped nothing refuses old records for good | fixed |
| [PG13](fixed/PG13-a-wrong-clock-empties-answers-under-a-rule.md) | With a rule, a wrong bucket clock empties answers without marking them | fixed |
| [PG14](fixed/PG14-keep-all-purges-later-records.md) | `recover --keep-all` purges records that were stored after a purge | same as PG9 |
| [PR1](fixed/PR1-rfc-5424-loses-the-texts-level.md) | An RFC 5424 message loses the level that its text states | fixed |
| [PR2](fixed/PR2-json-over-syslog-loses-its-level.md) | JSON that is sent over syslog loses its level and its fields | same as PR1 |
| [PR3](fixed/PR3-syslog-mistakes-the-program.md) | Syslog misses or mistakes the program of a message | fixed |
| [PR4](fixed/PR4-a-number-swallows-later-syslog.md) | A line of syslog that begins with a number swallows later messages | fixed |
| [PR5](fixed/PR5-common-access-logs-get-no-fields.md) | Common lines of access logs get no fields | fixed |
| [PR6](fixed/PR6-texts-above-the-largest-number.md) | A descending sort of groups puts texts above the largest number | fixed |
| [PR7](fixed/PR7-sort-ignores-a-keys-unit.md) | `sort` does not compare durations with numbers in a key's unit | fixed |
| [PR8](fixed/PR8-silence-after-where-or-as-a-rate.md) | A silent group raises no alert after `where`, or as a rate | fixed |
| [PR9](fixed/PR9-apply-drops-a-repeated-name.md) | `stratum apply` drops a rule whose name or kind comes twice in a file | fixed |
| [PR10](fixed/PR10-letters-of-a-code-page.md) | `stratum ingest` destroys the letters of a Windows code page | fixed |
| [PR11](fixed/PR11-no-data-never-fires-for-a-rate.md) | `no_data` never fires for a rate without groups | fixed |
| [QY1](fixed/QY1-the-window-misses-words-after-a-number.md) | The last minute's index misses a word such as `db` after a number | fixed |
| [QY2](fixed/QY2-the-window-counts-rows-in-the-wrong-group.md) | The last minute's index counts rows in the wrong group | fixed |
| [RJ1](fixed/RJ1-a-cut-off-node-leaves-rules-failing.md) | A cut-off node leaves rules failing, and their alert unresolved | fixed |
| [RJ2](fixed/RJ2-a-purged-document-comes-back-once-ids-are-lost.md) | A purged document comes back once its id is lost | fixed |
| [RJ3](fixed/RJ3-saves-lost-without-conditions.md) | Saves are confirmed and lost while the bucket ignores conditions | fixed |
| [SX1](fixed/SX1-shared-search-exhausts-memory.md) | Rules that share a search of many groups exhaust a node | fixed |
| [SX2](fixed/SX2-blank-syslog-takes-a-node-past-its-memory.md) | Blank lines of syslog take a node past its memory | fixed |
| [SX3](fixed/SX3-long-attributes-exhaust-the-window.md) | A search in a long attribute takes a node far past its memory | fixed |
| [SX4](fixed/SX4-what-is-different-panics-after-parse.md) | "What is different" panics after `\| parse json` | fixed |
| [SX5](fixed/SX5-previews-freeze-a-node.md) | Previews of a rule with many groups freeze a node | fixed |
| [SX6](fixed/SX6-a-search-in-deep-lists-outlives-its-deadline.md) | A search in deeply nested lists outlives its deadline | fixed |
| [SX7](fixed/SX7-slow-readers-of-dashboards.md) | Slow readers of the saved dashboards exhaust a node | fixed |
| [SX8](fixed/SX8-patterns-of-many-short-words-pass-the-memory.md) | The patterns of logs with many short words take a node past its memory | fixed |
| [SX9](fixed/SX9-unfinished-saves-exhaust-the-memory.md) | Unfinished saves and purges exhaust a node's memory | fixed |
| [SX10](fixed/SX10-unread-bulk-replies-take-a-node-past-its-memory.md) | Bulk replies that nobody reads take a node past its memory | fixed |
| [TA1](fixed/TA1-a-disk-outage-doubles-a-keyed-retry.md) | An outage of the disk doubles a keyed retry | same as TC7 |
| [TA2](fixed/TA2-idle-syslog-takes-every-descriptor.md) | Idle connections of syslog take every descriptor of a node | fixed |
| [TA3](fixed/TA3-an-old-rule-refuses-writes-after-a-stop.md) | After five minutes off, a floor of an old rule refuses writes for a day | fixed |
| [TA4](fixed/TA4-stalled-syslog-senders-lock-others-out.md) | Senders of syslog that fall silent within a message lock all others out | fixed |
| [TA5](fixed/TA5-a-folders-useless-leader-is-never-replaced.md) | In a folder, a leader that cannot write or be reached is never replaced | fixed |
| [TA6](fixed/TA6-a-held-up-change-overrides-a-later-one.md) | A change of the retention that got a 503 overrides a later, confirmed one | fixed |
| [TA7](fixed/TA7-a-full-disk-has-no-room-for-a-rewrite.md) | With a rule, a shorter retention frees nothing on a full disk | fixed |
| [TB1](fixed/TB1-a-count-under-few-spans.md) | A count with `under:` times out when few spans have many below them | fixed |
| [TB2](fixed/TB2-a-piped-search-stops-halfway.md) | A piped search stops halfway with a syntax error | fixed |
| [TB3](fixed/TB3-a-rounded-search-for-an-id.md) | A rounded search for `field:id` ends before the log | fixed |
| [TB4](fixed/TB4-json-text-on-an-event.md) | A JSON text is no map on an event, a link or a scope | fixed |
| [TC1](fixed/TC1-silent-connections-to-the-peer-port.md) | Silent connections to the peer port take every descriptor | fixed |
| [TC2](fixed/TC2-a-bad-sector-in-the-catalog.md) | A bad sector under `catalog/` stops nodes, and `recover` too | fixed |
| [TC3](fixed/TC3-verify-passes-a-catalog-that-lacks-a-table.md) | `verify` passes a store whose catalog lacks a table | fixed |
| [TC4](fixed/TC4-a-bad-sector-in-one-rule-silences-all.md) | A bad sector in one rule silences every alert | same as AL6 |
| [TC5](fixed/TC5-a-typo-in-the-keys-gives-a-new-key-a-401.md) | A mistake elsewhere in the file of keys gives a new key a 401 | fixed |
| [TC6](fixed/TC6-a-flipped-bit-in-the-catalogs-manifest.md) | One flipped bit in the catalog's manifest doubles retries | fixed |
| [TC7](fixed/TC7-a-disk-outage-doubles-retries.md) | An outage of the disk counts as lost ids | fixed |
| [TC8](fixed/TC8-backups-keep-a-repaired-rules-old-text.md) | Backups keep the old text of a rule that was removed and saved again | fixed |
| [TD1](fixed/TD1-the-upgrade-drops-a-rule-for-the-trail.md) | The upgrade drops an operator's own rule for the audit trail | fixed; caused by a fix |
| [TD2](fixed/TD2-the-upgrade-expires-records.md) | The upgrade alone expires records that the stored rules kept | fixed; caused by a fix |
| [TD3](fixed/TD3-a-backup-no-longer-mends-the-manifests-copy.md) | A backup no longer mends a damaged copy of the manifest | fixed; caused by a fix |
| [TE1](fixed/TE1-a-failing-userinfo-locks-everyone-out.md) | Nobody can sign in if the provider's userinfo fails | fixed; caused by a fix |
| [TE2](fixed/TE2-the-trail-does-not-read-a-batch.md) | The trail does not read an MCP batch | fixed; caused by a fix |
| [TE3](fixed/TE3-a-shorter-period-pages-for-the-past.md) | Shortening a rule's `every` pages for the past | fixed; caused by a fix |
| [TE4](fixed/TE4-a-rule-with-fields-fires-for-ever.md) | After the upgrade, a rule whose `fields` hides a group fires for healthy services | fixed; caused by a fix |
| [TE5](TE5-a-late-log-pages-for-removed-rows.md) | A late log pages for windows whose rows were since purged or expired | partly fixed; the rest is undecidable; caused by a fix |
| [TF1](fixed/TF1-the-collector-cuts-records-that-fit.md) | The supplied Collector cuts records that fit | fixed; caused by a fix |
| [TF2](fixed/TF2-a-first-word-becomes-the-service.md) | The first word of a syslog message without a header becomes its service | fixed; caused by a fix |
| [TF3](fixed/TF3-rsyslogs-disk-queue-cuts-a-line-at-a-nul.md) | rsyslog's new settings cut a line at a NUL | fixed; caused by a fix |
| [TF4](fixed/TF4-an-older-follower-skips-rotated-files.md) | The follower of 0.2 skips rotated files if a new one made its state | fixed; caused by a fix |
| [TK1](fixed/TK1-a-stop-loses-a-steady-senders-syslog.md) | A clean stop loses many of a steady syslog sender's messages | fixed |
| [TK8](TK8-a-stop-is-not-shown-while-a-write-waits.md) | A node that stops while it cannot store goes on accepting syslog | partly fixed; the rest is another program's limit |
| [TK2](fixed/TK2-a-loki-line-beats-its-labels.md) | A Loki line destroys the labels `service.name` and `host.name`, and beats its metadata's ids | fixed |
| [TK9](fixed/TK9-a-time-without-seconds.md) | A time of ISO 8601 without seconds is not read | fixed |
| [TM1](fixed/TM1-the-collector-drops-logs-that-it-used-to-cut.md) | The supplied Collector drops large logs that it used to cut | fixed; caused by a fix |
| [TM2](fixed/TM2-forbidden-lines-of-a-moved-file.md) | Forbidden lines of a file that rotation only moved are not stored when the key is widened | fixed |
| [TM3](fixed/TM3-a-bad-sector-of-ids-passes-for-an-outage.md) | `verify` and `backup` take a bad sector in a file of ids for an outage | fixed; caused by a fix |
| [TM4](fixed/TM4-stalled-long-syslog-locks-others-out.md) | Senders of syslog that stall in long messages lock all others out | fixed; caused by a fix |
| [TG1](fixed/TG1-a-returning-node-ends-an-alert-at-a-false-time.md) | A returning node ends an alert again, at a time when it still fired | fixed; caused by a fix |
| [TG2](fixed/TG2-a-late-start-has-a-later-windows-value.md) | A start that is delivered late has a later window's value | fixed; caused by a fix |
| [TO1](fixed/TO1-an-unrelated-purge-fails-every-rule.md) | After an unrelated purge, a restart fails every rule | fixed; caused by a fix |
| [TO2](fixed/TO2-a-narrower-purge-erases-more-history.md) | A purge that is narrowed by a term erases unrelated rules' histories | fixed; caused by a fix |
| [TO3](fixed/TO3-a-state-that-is-readable-again-repeats-alerts.md) | A state that is readable again repeats a finished alert, and ends one that holds | fixed; caused by a fix |
| [TP3](fixed/TP3-a-purge-erases-other-services-histories.md) | A purge for one service erases the histories of rules that do not read it | fixed; caused by a fix |
| [TQ3](fixed/TQ3-another-services-retention-fails-a-rule.md) | Another service's retention keeps missed windows from firing, and fails the rule | fixed; caused by a fix |
| [TQ4](fixed/TQ4-a-late-span-is-missed-by-a-relation.md) | A rule with `in_trace:` or `under:` misses its alert if the span comes late | fixed |
| [TQ5](fixed/TQ5-a-waiting-alert-keeps-a-purged-value.md) | A finished alert that waits for a receiver keeps a purged value, and is sent with it | fixed |
| [TQ8](fixed/TQ8-an-outage-has-an-edited-rule-judge-old-windows.md) | After a long outage, an edited rule pages for windows from before the edit | fixed; a result that was never written is undecidable; caused by a fix |
| [TM5](fixed/TM5-winston-behind-a-proxy.md) | Behind a proxy, `winston-loki` stores its lines again | fixed; caused by a fix |
| [TM6](fixed/TM6-a-line-after-many-nuls.md) | rsyslog loses the line after a large hole of NULs | fixed |
| [TO4](fixed/TO4-an-aborted-worker-loses-a-permit.md) | Slow regex searches in a burst of writes can leave a node whose queries time out, even once it is idle | fixed; caused by a fix |
| [TG3](fixed/TG3-a-clock-ahead-rounds-30-seconds-to-an-hour.md) | With the bucket's clock ahead, a rounded `now-30s` starts up to an hour early | fixed |
| [TH1](TH1-a-cut-retry-of-older-logs-undoes-a-purge.md) | A cut retry of logs that 0.2 stored brings purged ones back | fixed, but for its cost, which is open; caused by a fix |
| [TH2](fixed/TH2-a-copy-of-a-store-with-a-mount-is-refused.md) | A full copy of a store whose `data/` is a mount is refused | fixed; caused by a fix |
| [TH3](fixed/TH3-the-fix-of-a-disk-outage-does-nothing.md) | The fix of TC7 does nothing in the merged build | same as TC7 |
| [TI1](fixed/TI1-a-retry-with-another-level.md) | Under a rule, a retry with another level is judged by the wrong rule | fixed; caused by a fix |
| [TN1](fixed/TN1-a-recovered-receipt-hides-its-row.md) | After a recovery, under a rule, a retry doubles logs with a uid and undoes a purge | fixed; caused by a fix |
| [TN2](fixed/TN2-a-retry-without-its-observed-time.md) | Under a rule, a log that comes again without its observed time is doubled or undoes a purge | fixed; caused by a fix |
| [TN3](fixed/TN3-fresh-writes-wait-for-a-retrys-search.md) | Under a rule, fresh writes wait for the reads of a retry in their batch | fixed; caused by a fix |
| [TN4](fixed/TN4-registrars-of-one-node-refuse-a-large-request.md) | A node with several registrars refuses one large request for ever | fixed |
| [TP2](fixed/TP2-a-recovery-moves-the-time-of-a-dropped-log.md) | After a recovery, a resend of logs that a rule has dropped is acknowledged and not stored | fixed |
| [TU1](fixed/TU1-purged-lines-return-in-another-reading.md) | Under a rule, purged lines return if they come again in another reading | fixed; caused by a fix |
| [TU2](fixed/TU2-a-piece-takes-an-older-blocks-stamps.md) | Under a rule, a cut retry doubles logs without a time if an older block had the same lines | fixed; caused by a fix |
| [TU3](fixed/TU3-purged-logs-without-a-time-return.md) | Under a rule, purged logs with neither a uid nor a time return if 0.2 stored them, or in another order | fixed; caused by a fix |
| [TU4](fixed/TU4-an-older-leader-strips-the-stamps.md) | Once 0.2 has led, a second resend of dropped logs is acknowledged and not stored | fixed |
| [TU5](fixed/TU5-a-service-name-of-bytes.md) | Under a rule, logs that 0.1 stored with a service name of bytes are doubled, or return from a purge | fixed; caused by a fix |
| [TU6](fixed/TU6-a-lost-race-describes-the-row.md) | After a recovery, a resend that had lost a race decides whether a log counts as dropped | fixed; caused by a fix |
| [TU7](fixed/TU7-fresh-writes-with-old-lines-take-turns.md) | Under a rule, fresh writes that share old lines without a time take turns | fixed; caused by a fix |
| [TU8](fixed/TU8-a-large-resend-gets-a-413.md) | A large request gets a 413 when it is resent after a rule has dropped its logs | fixed; caused by a fix |
| [TU9](fixed/TU9-a-piece-without-times-between-rejected-logs.md) | A cut retry doubles logs without a time, and undoes their purge, if a rule rejects their neighbours | fixed |
| [UC1](fixed/UC1-a-racing-retry-beside-a-later-block.md) | A racing retry doubles logs without a time if another node has just stored the same lines | fixed; caused by a fix |
| [UC2](fixed/UC2-a-piece-outlasts-its-rows.md) | A piece that was retried before its block was dropped and resent doubles logs without a time | fixed; caused by a fix |
| [UC3](fixed/UC3-pieces-from-both-ends-of-a-dropped-block.md) | Two pieces from opposite ends of a dropped block both store the logs that they share | fixed; caused by a fix |
| [UC4](fixed/UC4-a-repeated-log-returns-after-two-drops.md) | A purged log that a block repeats returns after two drops and three cut retries | fixed; caused by a fix |
| [TQ2](fixed/TQ2-purged-logs-return-between-refused-ones.md) | Purged logs come back in a cut retry if a rule rejects their neighbours | fixed |
| [TQ7](fixed/TQ7-a-log-beside-a-refused-one-is-doubled.md) | The log at the edge of a piece is doubled if a rule rejected its one neighbour there | fixed at level 3 |
| [N](fixed/N-counts-make-up-for-stored-ids.md) | A file can name other ids than its commit added | fixed; caused by a fix |
| [TN5](fixed/TN5-a-late-retry-matches-dropped-rows.md) | After the id window, a retry is acknowledged against rows that a rule has dropped | fixed |
| [TN6](fixed/TN6-a-cut-off-ingester-undoes-a-purge.md) | An ingester that is briefly cut off stores purged logs again | fixed |
| [TI2](fixed/TI2-an-older-leader-strips-the-mark-of-holes.md) | A leader of 0.2 strips a receipt's mark of holes | fixed |
| [TI3](fixed/TI3-a-resend-moves-a-shared-receipt.md) | After one resend under a rule, a request's other logs are acknowledged though they are gone | fixed |
| [TI5](TI5-an-older-block-under-a-key-is-doubled.md) | A whole block whose ids 0.2 has deleted is doubled if it has a key | partly fixed; the rest is undecidable; caused by a fix |
| [TH4](fixed/TH4-read-errors-double-a-keyed-retry.md) | Three seconds of a folder's read errors double a keyed retry | fixed; caused by a fix |
| [TK3](fixed/TK3-a-link-names-no-tenant.md) | A link names no tenant, and shows another's rows | fixed |
| [TK4](fixed/TK4-an-open-page-lacks-a-new-rule.md) | The Alerts page, left open, never shows a rule that was saved since | fixed |
| [TK5](TK5-late-rows-are-missing-from-a-live-csv.md) | In Live, listed rows are missing from the CSV and the link | partly fixed; the rest is a stated limit |
| [TK6](fixed/TK6-a-panels-parsed-rows-lead-nowhere.md) | A panel's rows with `parse` lead to no record, and a parsed `time` breaks the dashboard | fixed |
| [TK7](fixed/TK7-a-panel-shows-one-of-several-figures.md) | A panel whose `fields` hides its group shows one figure as the whole answer | fixed |
| [TJ6](fixed/TJ6-a-backup-takes-an-emptied-revision-for-a-deletion.md) | A backup takes a revision that a purge has just emptied for a deletion | fixed; caused by a fix |
| [WE1](fixed/WE1-a-link-gains-later-records.md) | A link that is copied after a click gains records written after the search | fixed |
| [WE2](fixed/WE2-enter-takes-a-completion.md) | In the SQL editor, Enter takes a completion | fixed |
| [WE3](fixed/WE3-an-old-sort-wins.md) | A click on a header sorts later results too | fixed |
| [WE4](fixed/WE4-an-open-page-outlives-its-snapshot.md) | A page that is left open exports and finds other rows than it shows | fixed |
| [WE5](fixed/WE5-a-chart-drops-measures-of-time.md) | A chart leaves out measures that are no numbers, unsaid | fixed |
| [WE6](fixed/WE6-a-negative-number-is-exported-as-text.md) | An attribute of -5 is exported as `'-5` | fixed |
| [TI4](fixed/TI4-a-late-reading-sets-now-back.md) | A late reading of the bucket's clock sets `now` back | fixed |
| [TJ1](fixed/TJ1-an-unset-variable-between-stars-purges-all.md) | An unset variable between stars, or in a regex, purges every log | fixed |
| [TJ3](TJ3-a-recovery-purges-later-equal-logs.md) | A recovery purges acknowledged logs that equal purged ones | partly fixed; the rest is undecidable |
| [TP4](fixed/TP4-a-put-back-upload-undoes-a-purge.md) | Purged logs return from an uncommitted upload that is put back after a recovery | fixed; caused by a fix |
| [TP5](fixed/TP5-a-held-object-stops-a-restore.md) | One object that cannot be deleted keeps a backup from being restored | fixed |
| [TP7](fixed/TP7-a-repeated-purge-overtakes-a-held-one.md) | A purge that is sent again says `erased` beside a held copy of a commit | fixed; caused by a fix |
| [TP8](fixed/TP8-a-held-file-expires-unsearched.md) | A purge says `erased` while a held file has matching records that had expired | fixed; caused by a fix |
| [TS1](fixed/TS1-a-narrowing-term-is-erased-uncounted.md) | A term that only narrows a purge is erased where nothing matches, or beside a term without a value | fixed |
| [TV1](fixed/TV1-expired-warnings-pass-for-none.md) | "Find the cause" blames steady warnings that a rule keeps for less than a day | fixed; caused by a fix |
| [TV2](fixed/TV2-an-hourly-job-of-warnings-is-blamed.md) | "Find the cause" blames an hourly job that logs only warnings | fixed; caused by a fix |
| [N](fixed/N-a-full-list-of-traces-differs.md) | "Find the cause" compares other traces each time, if over 8,000 match | fixed |
| [N](fixed/N-a-key-and-a-path-of-one-name.md) | A name that is both a key and a path is found by either value, and listed under one | fixed |
| [TY4](fixed/TY4-jaeger-misses-bytes-that-are-text.md) | Jaeger's API does not find a tag of bytes by the value that it shows, if they are text | fixed; caused by a fix |
| [TW15](fixed/TW15-a-traced-services-flood-is-missed.md) | "Find the cause" misses a flood of a traced service's errors outside traces | fixed |
| [TY8](fixed/TY8-a-p95-leads-to-no-spans.md) | In Services, a p95 leads to no spans if the slow ones are time-outs | fixed |
| [TV3](fixed/TV3-left-syslog-holds-up-purges.md) | Left syslog holds up every purge if ingesters have no other role and no `--syslog` | fixed; caused by a fix |
| [TV4](fixed/TV4-a-purge-that-matches-nothing-erases-a-narrowing-term.md) | A purge of spans that matches nothing can erase a term that only narrows it | fixed |
| [UB1](fixed/UB1-a-card-number-with-spaces-stays.md) | A card number with spaces stays in revisions and alerts, if its purge has a second term | fixed; caused by a fix |
| [UB2](fixed/UB2-a-hosts-name-passes-for-an-id.md) | A host's name that only narrows a purge is erased from alerts and revisions | fixed; caused by a fix |
| [UB3](fixed/UB3-a-purge-erases-the-group-that-it-spares.md) | A purge erases the alerts of the group that its negated term spares | fixed; caused by a fix |
| [UB4](fixed/UB4-a-mark-is-lost-with-an-alternative.md) | A purged value stays after an edit that drops one alternative of the purge's search | fixed; caused by a fix |
| [UB5](fixed/UB5-a-mark-follows-a-key-for-ever.md) | After a purge of `log_type:query`, saved searches never keep an earlier revision again | fixed; caused by a fix |
| [UB6](fixed/UB6-an-anchor-lets-a-vague-pattern-pass.md) | A purge takes patterns that match nearly any text, if they have an anchor | fixed; caused by a fix |
| [UB7](fixed/UB7-a-rule-for-warnings-hides-a-flood.md) | Under a rule for warnings, "Find the cause" misses a flood of errors that no rule hides | fixed; caused by a fix |
| [UB8](fixed/UB8-an-escaped-value-stays.md) | A purged name such as `José` stays in revisions that a client wrote with escapes | fixed |
| [UB9](fixed/UB9-ties-lose-their-order-outside-a-subquery.md) | The order of logs of one time does not carry out of a subquery | fixed; caused by a fix |
| [UB10](fixed/UB10-purges-overwrite-a-mark.md) | Purges that are sent together overwrite each other's offsets in a mark | fixed; caused by a fix |
| [UB11](fixed/UB11-values-opens-a-list-in-logfmt.md) | After `parse logfmt`, `/values` lists members of `ids=[1,2]` that no filter finds | fixed |
| [TV5](fixed/TV5-a-log-by-two-routes-is-not-stored-again.md) | A dropped log that came by two routes at two levels is acknowledged and not stored | fixed |
| [N](fixed/N-a-bad-syslog-key-raises-no-alert.md) | A node whose `--syslog-key` is bad at its start raises no alert | fixed; caused by a fix |
| [N](fixed/N-a-node-is-ready-before-its-syslog-port.md) | A node says that it is ready just before its port for syslog opens | fixed; caused by a fix |
| [TX3](fixed/TX3-a-paused-ingester-misses-a-drop.md) | An ingester that slept through a shortened retention acknowledges logs that no query can see | fixed |
| [N](fixed/N-a-tail-repeats-an-adopted-retry.md) | A live tail repeats dropped logs when a leader adopts the upload of their retry | fixed |
| [N](fixed/N-an-id-token-with-several-audiences.md) | Nobody can sign in if the provider names several audiences | fixed |
| [TS2](fixed/TS2-a-recovery-keeps-a-stale-ingesters-upload.md) | A recovery brings purged logs back from the upload of an ingester that had not heard of the purge | fixed at level 3 |
| [TS3](fixed/TS3-a-restore-leaves-the-backups-snapshot.md) | A restore leaves the backup's snapshot, and a purged value stays in it | fixed; caused by a fix |
| [TS4](fixed/TS4-a-backup-lacks-the-marks-of-revisions.md) | A backup lacks the marks of revisions that quote a purged value | fixed |
| [TS5](fixed/TS5-a-readable-state-has-old-windows-judged-anew.md) | When a rule's state is readable again, an edit has earlier windows judged anew | fixed |
| [TW1](fixed/TW1-a-backlog-ends-an-alert-that-fires.md) | After a restart, a backlog tells a webhook `resolved` for alerts that fire | partly fixed; the rest is a stated limit; caused by a fix |
| [TW2](fixed/TW2-a-lost-reply-gives-up-alerts.md) | One lost reply to the write of a backlog has alerts given up | fixed; caused by a fix |
| [TW3](fixed/TW3-a-purge-misses-a-backlog-on-its-way.md) | A purge misses the alerts that are being moved into a backlog | fixed; caused by a fix |
| [TW4](fixed/TW4-a-long-preview-misses-counts-and-rates.md) | A long preview misses firings of a rate, a sum or many groups, and says that there are no more | fixed; caused by a fix |
| [TW5](fixed/TW5-backlogs-make-purges-time-out.md) | A large backlog of alerts makes every purge time out | fixed; caused by a fix |
| [TW6](fixed/TW6-a-deleted-rule-forgets-a-purge.md) | Deleting a rule forgets a purge's marks, and its alert is sent with the value | fixed |
| [TW7](fixed/TW7-a-node-drops-alerts-for-a-receiver-it-lacks.md) | A node that lacks a receiver drops its alerts in silence if they fill half the quota | fixed; caused by a fix |
| [TW8](TW8-a-relation-has-a-purge-or-an-edit-page-for-the-past.md) | With a relation, a purge of spans or an edit pages for past windows | partly fixed; the rest is undecidable; caused by a fix |
| [TW9](fixed/TW9-two-patterns-pass-for-overlapping.md) | A retention of `dev-*` fails a rule on `prod-*`, and hides its silence | fixed; caused by a fix |
| [TW11](fixed/TW11-one-backlog-blocks-the-others.md) | A backlog that the bucket will not delete is sent for ever, and blocks the others | fixed; caused by a fix |
| [TW14](fixed/TW14-a-slow-alertmanager-ends-finished-alerts-at-once.md) | If sending takes over 2 s, Alertmanager holds finished alerts too briefly to page | fixed |
| [TW10](fixed/TW10-a-backup-misses-alerts-that-are-being-moved.md) | A backup lacks the alerts that are moved into a backlog while it runs | fixed; caused by a fix |
| [TW12](fixed/TW12-a-backups-snapshot-holds-every-backlog.md) | A backup's snapshot holds every backlog of alerts, so its restore can pass `--memory` | fixed; caused by a fix |
| [TW13](TW13-many-alerts-stop-late-records.md) | After 20,000 alerts of a rule, late records of earlier windows are not judged | partly fixed; the rest is a stated limit; caused by a fix |
| [UA2](fixed/UA2-a-late-log-lets-an-edit-reach-back.md) | After a long outage, another service's late log has an edited rule page for an old burst | fixed; caused by a fix |
| [UA3](fixed/UA3-a-changed-group-pages-in-other-windows.md) | A late log lets an edit page for its group in other windows too | fixed |
| [UA4](fixed/UA4-late-rows-after-an-outage-hide-earlier-ones.md) | After a long outage, further late logs hide those of the outage from an edited rule | fixed; caused by a fix |
| [UA5](fixed/UA5-a-purge-of-spans-hides-a-relations-alerts.md) | A purge of any span hides the `below` alerts of a rule with a relation | fixed; caused by a fix |
| [UA6](fixed/UA6-alertmanager-gets-no-end-after-an-outage.md) | After an outage of over ten minutes, Alertmanager is not sent an alert's end | fixed; caused by a fix |
| [UA1](fixed/UA1-steady-groups-crowd-out-late-ones.md) | After an edit, groups that fire steadily leave no memory for late alerts | fixed; caused by a fix |
| [N](fixed/N-a-kill-after-a-purge-fails-rules.md) | A kill within minutes of a purge fails rules that had judged their windows | fixed; caused by a fix |
| [N](fixed/N-a-late-alert-before-lost-rows-is-never-sent.md) | A late alert is never sent if all later windows have lost rows | fixed; caused by a fix |
| [TS6](fixed/TS6-a-purge-reads-other-services-files.md) | A purge of several terms reads other services' files, and a lost one stops it | fixed; caused by a fix |
| [TX1](TX1-a-run-fails-queries-on-its-backup.md) | A run of a backup has a node that looks into it report sound files as lost | partly fixed; the rest is a stated limit; caused by a fix |
| [TX2](fixed/TX2-a-node-exits-on-a-read-only-backup.md) | A query node exits on a backup that takes no writes | fixed |
| [N](fixed/N-a-purge-writes-into-a-backup.md) | A purge that is sent to a node on a backup writes into the backup | fixed; caused by a fix |
| [N](fixed/N-a-fields-pattern-passes-for-vague.md) | A purge by the shape of a field's value is refused as vague | fixed; caused by a fix |
| [TJ4](fixed/TJ4-a-second-purge-misses-a-rewritten-upload.md) | After two purges, a recovery brings back the logs of one | fixed; caused by a fix |
| [TJ5](fixed/TJ5-a-resumed-purge-leaves-revisions.md) | A purge that resumes after a crash leaves its value in old revisions | fixed; caused by a fix |
| [N](fixed/N-the-charts-shards-depend-on-who-starts.md) | The chart's store gets 2 or 8 shards of ids, by which role starts first | fixed |
| [TL1](fixed/TL1-a-leaderless-node-writes-nothing-ahead.md) | A node that has found no leader makes changes unrecorded | fixed |
| [TL2](fixed/TL2-a-recovery-purges-a-file-that-was-put-back.md) | A recovery purges later logs of a file that was put back | fixed; caused by a fix |
| [TL3](fixed/TL3-an-idle-ingester-does-not-wait-for-peers.md) | With keys alone, an idle ingester does not wait for a stopping peer's events | fixed; caused by a fix |
| [TL4](fixed/TL4-slow-reads-of-keys-stop-revocations.md) | While each read of the keys takes 5 s, no revocation applies | fixed; caused by a fix |
| [TL5](fixed/TL5-one-hung-read-outlasts-a-repair.md) | After one read of the keys hangs, a repair is not seen | fixed; caused by a fix |
| [TL6](fixed/TL6-an-older-peer-tells-no-services.md) | A service that only a peer of 0.2 allows gets a 403 | fixed |
| [TL7](fixed/TL7-a-backup-lacks-events-written-ahead.md) | A backup has a killed node's change, but not its event | fixed |
| [TL8](fixed/TL8-a-clean-stop-deletes-an-unstored-event.md) | A clean stop deletes the event of a change that was never stored | fixed; caused by a fix |
| [WE7](fixed/WE7-suspects-of-an-hour-on-a-small-node.md) | "Find the cause" over an hour fails on a node of 1 GiB | fixed |
| [TR6](fixed/TR6-a-flood-of-errors-outside-traces.md) | "Find the cause" misses a flood of errors from a service that logs little else | fixed |
| [TR7](fixed/TR7-errors-of-operations-without-a-baseline.md) | "Find the cause" misses the errors of operations that have no baseline | fixed |
| [TR11](fixed/TR11-suspects-depend-on-the-order-of-rows.md) | "Find the cause" depends on the order in which rows arrive | fixed |
| [TQ6](fixed/TQ6-an-unknown-outcome-hides-the-document.md) | The audit event of a change with an unknown outcome does not name its document | fixed |
| [WE8](fixed/WE8-errors-blame-the-wrong-thing.md) | Errors name the wrong cause | fixed |
| [WE9](fixed/WE9-small-faults-of-explore.md) | Small faults of charts, exports and the range picker | fixed |
| [N](fixed/N-a-browser-test-refuses-whole-seconds.md) | A test of the heat map fails when a span takes whole seconds | fixed |
| [WP1](../id-window.md) | New logs are dropped that release 0.1 kept | same as KN3 |
| [WP2](../retry-floods.md) | A retry is acknowledged against a damaged file | same as KN4 |
| [WP3](../ledger.md) | Cut retries double repeated logs | same as KN25 |
| [WP4](../ledger.md) | An upgrade doubles logs with a uid | same as KN22 |
| [WP5](../registrars.md) | Ids do not always have two copies | same as KN31 |
| [WP6](../id-window-attack.md) | A true retry is reported as rejected | same as KN77 |
| WP7 | The known issues list no loss or double. The README now does | fixed |
| [WP8](../admission.md) | The promise on overload fails | same as KN74 |
| [WP9](../testing-promises.md) | Queries starve beside a busy program | same as KN60 |
| WP10 | Queries fail while the bucket refuses only data files | same as KN63 |
| [WP11](N-exact-dependencies-fail-on-a-busy-store.md) | Jaeger's dependency graph fails | same as KN64 |
| [WP12](../leads.md) | More queries fail in the storm | same as KN56 |
| [WP13](WP13-failover-on-gcs-and-r2.md) | The time of a failover has no stated bound on GCS and R2 | open |
| [WP14](../admission.md) | Quiet services are refused in a flood | same as KN75 |
| [WP15](../id-window.md) | Pages and tails break in a rolling upgrade | same as KN79 |
| WP16 | Not every open bug has a test that is expected to fail | open |
| WP17 | A lost data file goes unnoticed behind a local copy | same as KN19 |
| WP18 | A partial restore loses logs without an identity | same as KN16 |
| [WP19](../testing-loader.md) | The loader stores more files twice | same as KN23 |
| [WP20](WP20-arrays-that-0.1-loaded.md) | A JSON array, or a file whose lines end in CR alone, that release 0.1 loaded is stored again by a reload | undecidable |
| [TR5](TR5-an-indented-array-is-never-timed.md) | An indented JSON array never counts as timed or unique | partly fixed; the rest is a stated limit |
| [TR12](fixed/TR12-a-rotated-files-last-line-waits-an-hour.md) | The follower holds a rotated file's last line without a line break for an hour | fixed |
| [TT1](fixed/TT1-links-and-names-beside-a-cut.md) | The supplied Collector drops a large span beside small links or names | fixed |
| [TT2](fixed/TT2-another-follower-takes-forbidden-lines.md) | The follower never stores its forbidden lines after a second follower starts, or a pattern is added | fixed; caused by a fix |
| [TT3](fixed/TT3-left-syslog-is-stored-slowly.md) | Syslog that a stop left in the bucket takes minutes to come in | fixed; caused by a fix |
| [TT5](fixed/TT5-a-purge-is-erased-beside-left-syslog.md) | A purge becomes `erased` while `cluster/syslog/` holds the purged logs | fixed; caused by a fix |
| [TT6](fixed/TT6-a-retry-under-a-wider-key-is-doubled.md) | A retry across the widening of a key is doubled, though it has an `Idempotency-Key` or certain times | fixed; caused by a fix |
| [TT8](fixed/TT8-a-revoked-syslog-key-loses-what-was-read.md) | Replacing a revoked or expired `--syslog-key` loses the syslog that the node had read | fixed |
| [KN113](N-a-nul-before-a-counted-message.md) | Syslog joins a message that ends in a NUL with a counted one after it | undecidable |
| [TT10](fixed/TT10-the-collector-cuts-beside-small-numbers.md) | The supplied Collector cuts records of a third of the limit, if they have many small numbers | fixed; caused by a fix |
| [TY1](fixed/TY1-a-pair-that-could-be-a-level-is-no-field.md) | A line's `severity=` or `date=` is no field, though it is not its level or time | fixed |
| [TY2](fixed/TY2-rsyslogs-files-get-no-fields.md) | Files in rsyslog's default format get none of syslog's fields | fixed |
| [TY3](fixed/TY3-a-line-that-names-its-place.md) | A line that names its zone as `Asia/Tokyo` is stored hours off | fixed |
| [TY5](fixed/TY5-a-bulk-path-with-an-index.md) | A bulk request with its index in the path is a 404 at the manual's address | fixed |
| [TY6](fixed/TY6-the-readmes-batches-are-too-large.md) | The README's settings for an SDK lose spans with stack traces | fixed; caused by a fix |
| [TY7](fixed/TY7-a-short-trace-id-fills-no-column.md) | A line's trace id of 16 digits fills no column | fixed |
| [TY9](fixed/TY9-escapes-count-towards-a-records-size.md) | Loki's JSON and the bulk API refuse records that fit, if their letters are escaped | fixed |
| [TY10](fixed/TY10-abbreviated-zones.md) | `event.timezone: PST` is read as UTC, and Manila's `PST` as California's | fixed |
| [TZ1](fixed/TZ1-a-relative-pattern-in-another-working-folder.md) | A follower with a relative pattern forgets its copies in another working folder | fixed; caused by a fix |
| [TZ2](TZ2-a-sentence-passes-for-rsyslogs-header.md) | A sentence after Python's `isoformat()` passes for rsyslog's header | partly fixed; the rest is undecidable; caused by a fix |
| [TZ3](fixed/TZ3-a-named-places-repeated-hour.md) | Lines that name their place are an hour early in the second pass of the repeated hour | fixed; caused by a fix |
| [TZ4](fixed/TZ4-one-quoted-date-turns-a-files-dates-round.md) | One quoted date turns a file's dates round, and all its lines are refused | fixed; caused by a fix |
| [TZ5](fixed/TZ5-a-short-trace-id-displaces-the-whole-one.md) | A short trace id takes the column from the same line's whole one | fixed; caused by a fix |
| [TZ6](fixed/TZ6-a-moved-generation-that-is-renumbered-and-packed.md) | A generation outside the patterns is lost or doubled once it is renumbered and packed | fixed; caused by a fix |
| [TZ7](fixed/TZ7-the-collector-cuts-spans-near-the-limit.md) | The supplied Collector cuts, empties or drops three kinds of span near 1 MiB | fixed; caused by a fix |
| [TZ8](fixed/TZ8-a-search-for-the-order-of-dates-freezes-a-follower.md) | A large file of dates such as `01/09/2027` freezes the follower | fixed; caused by a fix |
| [TZ9](fixed/TZ9-a-nul-in-a-counted-message.md) | A NUL in a counted message without a priority joins it with all later ones | fixed; caused by a fix |
| [TZ10](fixed/TZ10-a-bad-syslog-key-holds-up-purges.md) | While `--syslog-key` is bad, syslog that was left is not stored, and no purge is erased | fixed; caused by a fix |
| [KN120](N-a-purge-misses-syslog-on-a-stopped-nodes-disk.md) | A purge misses syslog that waits on a stopped node's disk | a stated limit; caused by a fix |
| [WP21](N-an-old-recover-misreads-parsed-rows.md) | Going back to release 0.1 is not wholly safe | same as KN34 |
| [WP22](U11-floods-and-unfinished-bodies.md) | Two issues on memory were understated | same as KN66 |
| WP23 | Retries of format 3 are doubled | same as KN35 |
| [WS1](fixed/WS1-a-purge-removes-more-than-its-dry-run.md) | A confirmed purge removes more than its dry run showed | fixed |
| [WS2](fixed/WS2-a-change-of-rules-undoes-another.md) | A change of the retention rules silently undoes someone else's | fixed |
| [WS3](fixed/WS3-an-alerts-link-has-other-rows.md) | An alert's link leads to other rows than its own | fixed |
| [WS4](fixed/WS4-6m-on-the-retention-page.md) | The Retention page takes `6m` for six minutes | same as KN82 |
| [WS5](fixed/WS5-the-earlier-search-is-saved.md) | The earlier search is saved, and not the one in the box | fixed |
| WS6 | An edit in the web UI resolves a dead service's alert | same as AL1 |
| [WS7](fixed/WS7-500ms-is-saved-as-500ns.md) | A rule's limit of `500ms` is saved as 500 ns | fixed |
| [WS8](fixed/WS8-a-panel-differs-from-its-search.md) | A search gives other figures on a dashboard, unsaid | fixed |
| [WS9](fixed/WS9-usage-hides-the-dearest-service.md) | Usage does not put the dearest service first | fixed |
| [WS10](fixed/WS10-a-failed-save-looks-like-a-success.md) | Saving a deleted rule looks like a success, and drafts vanish | fixed |
| [WS11](fixed/WS11-a-limited-key-sees-no-retention-rules.md) | A limited key is shown a retention that does not apply to it | fixed |
| [WS12](fixed/WS12-90d-is-shown-in-months.md) | A retention of `90d` is shown as months and odd seconds | fixed |
| [WS13](fixed/WS13-a-panel-hides-what-it-leaves-out.md) | A panel does not say what it leaves out | fixed |
| [WS14](fixed/WS14-ones-own-save-is-called-anothers.md) | One's own save is called someone else's | fixed |
| [WS15](fixed/WS15-a-rule-keeps-parts-of-a-charts-time.md) | A rule that is made of a chart keeps parts of its steps of time | fixed |
| [WS16](WS16-small-faults-of-alerts-and-storage.md) | Small faults of Alerts and Storage | partly fixed; the rest is a stated limit |
| [WT1](../testing-recovery.md) | The simulation excuses new logs that are never stored | fixed |
| [WT2](../ledger.md) | An assertion on cut retries was deleted | fixed |
| [WT3](../id-window.md) | The property test of retries has two excuses | fixed |
| [WT4](../testing-promises.md) | The checker fails on a busy machine | same as KN60 |
| [WT5](../admission.md) | The overload scenario fails | same as KN74 |
| [WT6](fixed/WT6-no-keyed-retry-in-an-upgrade.md) | No upgrade test demands a plain 200 for a keyed retry | fixed |
| [WT7](fixed/WT7-the-checker-excuses-refused-cursors.md) | The checker excuses refused cursors in an upgrade | fixed |
| [WT8](../id-window.md) | The id window has few seeds | partly fixed |
| [WT9](fixed/WT9-alerts-were-checked-at-a-low-rate.md) | Alerts were checked at an eighth of the rate, and without overload | fixed |
| WT10 | Tests assert some undecidable losses and doubles as right | as strict: each case is proved impossible |
| [WT11](fixed/WT11-the-loaders-sweep-excuses-doubles.md) | The loader's sweep excuses more doubles | fixed |
| [WT12](fixed/WT12-an-easier-partial-restore.md) | A test of a partial restore was replaced by an easier one | fixed |
| [WT13](../id-window.md) | Two tests of lost ids were loosened | partly fixed; the rest is KN31 |
| [WT14](fixed/WT14-the-simulation-leaves-out-large-files.md) | The simulation of compaction changed its sampling | fixed |
| [WT15](../ledger.md) | The simulation exempts needless reads of rows | fixed |
| [WT16](../id-window.md) | The simulated ingester asks the oracle | fixed |
| [WT17](fixed/WT17-the-slow-buckets-deadline.md) | The test of a slow bucket lost its deadline | fixed |
| [WT18](fixed/WT18-two-tests-got-easier-inputs.md) | Two tests got easier inputs | fixed |
| [WT19](../id-window.md) | A test past the id window never passes it | fixed |
| [WT20](WT20-small-files-miss-their-tests.md) | Small files no longer reach the paths that some tests were for | open |
| [WT21](../id-window.md) | A judge allows more rejections, and is tested at that bound | as strict |
| [WT22](KN50-a-rare-job-is-blamed.md) | A test of suspects lost a case | same as KN50 |
| [WT23](fixed/WT23-a-slow-bucket-gets-more-reads.md) | The limit on hedged reads was raised | fixed |
| [WT24](WT24-the-loader-without-birth-times.md) | The loader's tests have not run without birth times | partly fixed; the rest is undecidable |
| [WT25](../testing-registrars.md) | Three simulations were weakened, and mended | as strict |
| [WT26](fixed/N-two-files-can-get-one-name.md) | Some tests were never run without their fix | open |
| [N](fixed/N-a-backup-deletes-what-a-recovery-gave-up.md) | A backup deletes the last copy of records that a recovery has given up | fixed |
| [N](fixed/N-a-hanging-file-of-keys-stops-revocations.md) | A hanging file of keys stops revocations in silence | fixed |
| [N](fixed/N-a-key-for-6m-lasts-six-minutes.md) | A key that expires in `6m` lasts six minutes | fixed |
| [N](fixed/N-the-checker-faults-a-stale-look-up.md) | The checker faults the 503 of a stale look-up of a trace | fixed; caused by a fix |
| [N](fixed/N-usage-shows-patterns-unrecorded.md) | A look at usage shows a service's patterns, and leaves no audit event | fixed |
| [N](fixed/N-a-followers-memory-for-each-container.md) | A follower keeps megabytes for each busy container | fixed |
| [N](fixed/N-a-full-tenant-cannot-replace-a-document.md) | A tenant at its limit cannot replace a document | fixed |
| [N](fixed/N-a-late-uid-beside-a-log-in-doubt.md) | A late record with a uid is doubled in a request that has no id | fixed |
| [N](fixed/N-a-limited-caller-sees-a-relations-text.md) | A limited caller sees the text of an old rule with a relation | fixed; caused by a fix |
| [N](../lasting-pairs.md) | The ids of logs without a uid take about 38 more bytes each than with release 0.2 | fixed at level 3 |
| [KN112](N-a-new-log-equals-a-purged-row-where-ids-are-lost.md) | A new log that equals a purged row is left out | undecidable |
| [N](fixed/N-a-regrouped-keyed-request-doubles-a-shared-record.md) | A regrouped request with a key doubles a record that two of its blocks share | fixed; caused by a fix |
| [N](fixed/N-verify-refuses-a-half-restored-backup.md) | `verify` refuses a backup whose restore was cut short | fixed |
| [N](fixed/N-a-second-keep-all-drops-an-equal-record.md) | A second attempt of `recover --keep-all` drops one of two equal records | fixed |
| [KN117](N-the-follower-forgets-forbidden-lines.md) | The follower passes over a forbidden service's lines for good | partly fixed; the rest is a stated limit; caused by a fix |
| [N](fixed/N-a-stalled-syslog-message-is-divided.md) | A message of syslog under 256 KiB is divided if its sender stalls | fixed; caused by a fix |
| [N](fixed/N-counted-syslog-without-a-priority.md) | A counted message of syslog without a priority is joined to those after it | fixed; caused by a fix |
| [N](fixed/N-few-open-files-admit-few-syslog-senders.md) | A limit of 1,024 open files admits only 64 senders of syslog | fixed; caused by a fix |
| [KN116](fixed/WB4-a-bare-client-gets-a-204.md) | Loki's shippers are not told of rejected entries | fixed; caused by a fix |
| [KN114](N-a-card-number-after-a-point.md) | Masking misses a card number after a number and a point | partly fixed; the rest is undecidable; caused by a fix |
| [N](fixed/N-a-foreign-document-costs-its-batch.md) | Under a limited key, one document of another service costs a shipper its batch | fixed |
| [KN115](N-rsyslog-drops-what-a-proxy-refuses.md) | rsyslog drops the lines that a proxy refuses | another program's limit |
| [N](fixed/N-syslog-repeats-a-write-that-is-too-large.md) | Syslog would try a write that is too large for ever | fixed |
| [N](fixed/N-syslog-that-ends-with-nul-is-joined.md) | Messages of syslog that end with NUL are held up and joined | fixed |
| [KN121](N-uncertain-late-retries-of-older-logs.md) | An uncertain late retry of logs whose ids 0.2 has deleted is doubled | undecidable; caused by a fix |
| [N](fixed/N-rival-owners-repeat-finished-alerts.md) | Rival owners announce finished alerts again, and repeat their ends | fixed; caused by a fix |
| [N](fixed/N-an-unreadable-state-stops-its-rules.md) | One unreadable object under `alerts/` stops a sixteenth of the rules | fixed; caused by a fix |
| [KN118](N-a-dead-receiver-blocks-the-others.md) | A dead receiver fills the quota, and keeps new alerts from the others | partly fixed; the rest is a stated limit; caused by a fix |
| [N](fixed/N-an-edit-to-a-longer-period-is-not-judged.md) | A rule that is edited to `every: 1d` is not judged until the next day | fixed; caused by a fix |
| [N](fixed/N-the-limits-of-rules-were-narrowed.md) | Rules that worked in 0.2 fail for their groups or their `services` | fixed; caused by a fix |
| [N](fixed/N-a-shared-search-runs-on-each-node.md) | Rules that share a search run it once on each query node | fixed; caused by a fix |
| [KN119](N-merges-of-alert-states-go-wrong.md) | Some merges of two copies of a rule's state miss an alert, end one falsely or leave one open | partly fixed; the rest is a stated limit; caused by a fix |
| [N](fixed/N-a-migration-deletes-a-newer-state.md) | The move to level 2 deletes a state that its last owner has just written | fixed; caused by a fix |
| [N](fixed/N-three-small-faults-of-searches.md) | `search -n` with `stats`, `fields attributes`, and an empty key in `/difference` | fixed |
| [N](fixed/N-unchanged-saves-erase-the-history.md) | Ten unchanged saves push out a document's earlier versions | fixed; caused by a fix |
| [N](fixed/N-utf-16-without-a-mark-is-stored-garbled.md) | Lines in UTF-16 without a byte order mark are stored garbled | fixed |

## Before 040acfe7

| | bug | state | test |
|---|---|---|---|
| [L01](fixed/L01-a-copy-joins-the-original.md) | A node on a copy of the store joins the original | fixed | `simulation::copies::a_node_on_a_copy_leads_the_copy_and_leaves_the_original_alone` |
| [L02](fixed/L02-recover-brings-back-an-old-retention.md) | `recover` puts an old, shorter retention in force | fixed | `accidents::salvage::control::the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing` |
| [L03](fixed/L03-recover-drops-merged-files.md) | `recover` leaves out a merged file whose inputs are gone | fixed | `accidents::salvage::files::a_merged_file_is_kept_if_one_of_its_inputs_is_lost_or_damaged` |
| [L04](fixed/L04-merge-writes-an-unreadable-page.md) | A merge writes a page that no reader accepts | fixed | `tests::limits::many_short_keys_beside_long_shredded_ones` |
| [L05](fixed/L05-long-span-names-break-counts.md) | Long span names make a rollup that cannot be read | fixed | `tests::limits::long_span_names` |
| [L06](fixed/L06-unknown-fields-acknowledged.md) | Records under an unknown field get a plain 200, and nothing is stored | fixed | `bad_input::what_is_not_understood_is_refused_or_named` |
| [L07](fixed/L07-recover-without-checkpoints-doubles.md) | `recover` without `checkpoints/` doubles records | fixed | `accidents::salvage::files::a_merge_that_was_never_committed_is_not_kept_without_a_word` |
| [L08](fixed/L08-a-suspended-leader.md) | A leader that wakes from a suspension trusts its lease and its time | fixed | `simulation::suspension::a_leader_that_wakes_neither_answers_nor_writes_before_it_has_seen_its_lease` |
| [L09](fixed/L09-lost-last-commit.md) | The last commit is lost unnoticed, and its file is deleted | fixed | `simulation::scenarios::a_catalog_that_lacks_only_its_last_commit_gets_it_back` |
| [L10](fixed/L10-recover-beside-a-running-node.md) | `recover` beside a node that was not stopped deletes or doubles records | fixed | `accidents::salvage::writers::an_ingester_that_outlives_a_recovery_does_not_store_its_batch_again` |
| [L11](fixed/L11-a-pause-uses-up-the-grace.md) | A paused leader uses up the grace | fixed | `simulation::suspension::time_without_a_valid_lease_does_not_count` |
| [L12](fixed/L12-lost-file-raises-no-alert.md) | A lost data file is neither logged nor alerted on | fixed | `operation::alerts::a_query_that_meets_a_lost_file_is_counted_and_logged` |
| [L13](fixed/L13-stray-objects.md) | A stray object stops every start, or stops `recover` | fixed | `accidents::salvage::control::stray_objects_in_a_bucket_stop_neither_a_start_nor_a_recovery` |
| [L14](fixed/L14-damaged-catalog-object.md) | One damaged object under `catalog/` makes a node loop for ever | fixed | `accidents::salvage::control::a_damaged_object_of_the_catalog_is_named_with_its_cure` |
| [L15](fixed/L15-read-only-while-deletes-are-refused.md) | If the bucket refuses deletes, one failed write stops all writes for good | fixed | `simulation::sickness::writes_resume_after_a_failed_one_though_deletes_are_refused` |
| [L16](fixed/L16-a-stalled-compactor-wedges-the-store.md) | After the catalog's compactor has stalled, the store never opens again | fixed | `system::slate::tests::opens_again_after_the_compactor_stalled_until_writes_stopped` |
| [L17](fixed/L17-upload-damaged-on-its-way.md) | A file that is damaged on its way to the bucket is committed | fixed | `backend::tests::every_upload_carries_a_digest_for_the_bucket_to_verify` |
| [L18](fixed/L18-a-moved-folder.md) | A folder that is moved under a node is made again | fixed | `folder::tests::nothing_is_done_at_the_path_while_the_folder_is_elsewhere` |
| [L19](fixed/L19-recover-drops-a-file-of-many-rows.md) | `recover` calls a sound flush of over 8M rows damaged | fixed | `data::lineage::tests::a_flush_of_any_number_of_rows_can_be_described` |
| [L20](fixed/L20-late-log-object.md) | An old log object that lands after `recover` stops the store later | fixed | `accidents::salvage::writers::writes_of_the_old_log_that_land_after_a_recovery_are_never_read` |
| [L21](fixed/L21-unreadable-ids-stop-writes.md) | One unreadable object under `ids/` gets new writes a 503 | fixed | `a_segment_that_stays_unreadable_is_passed_over_unless_the_whole_bucket_fails` |
| [L22](fixed/L22-foreign-and-half-written-files.md) | Other people's files under `checkpoints/` are deleted, and half-written files stay for good | fixed | `accidents::salvage::files::a_merge_that_was_never_committed_is_not_kept_without_a_word` |
| [E01](fixed/E01-equal-events-dropped.md) | Different events with equal bytes are acknowledged, and one is stored | fixed | `identities::equal_events_beyond_the_first_are_counted_as_rejected` |
| [E02](fixed/E02-cut-retries-on-a-busy-cluster.md) | Above 125,000 records a second, spans that come again in other pieces are doubled | fixed | `identities::a_cut_retry_is_known_on_a_busy_cluster` |
| [E03](fixed/E03-ingest-doubles-files.md) | `stratum ingest` stores a file again | fixed | `cli::files::a_rotated_file_is_the_same_file_and_another_name_is_another_program` |
| [E04](fixed/E04-ingest-alters-lines.md) | `stratum ingest` alters valid lines, and one JSON line stops a load | fixed | `cli::files::a_line_is_stored_as_it_was_written` |
| [E05](fixed/E05-retry-changed-on-its-way.md) | A span, or a log with a uid, is doubled if a Collector changes anything else in it | fixed | `identities::a_record_that_names_itself_is_known_whatever_a_collector_adds` |
| [E06](fixed/E06-cut-block-with-coarse-times.md) | A cut block of logs is doubled whole if its times are coarse or equal | fixed | `a_piece_with_coarse_or_equal_times_is_known_if_it_has_an_identity_by_itself` |
| [E07](fixed/E07-late-regrouped-retry.md) | A regrouped retry is doubled after five minutes, or after an hour if its blocks are whole | fixed | `a_regrouped_or_cut_retry_is_known_hours_later` |
| [E08](fixed/E08-verdicts-in-ids.md) | A block is doubled if part of it has aged out, and what was refused as too old stays refused | fixed | `a_retry_stores_what_earlier_attempts_refused_and_nothing_else` |
| [E09](fixed/E09-ids-lost.md) | Retries are doubled once an object under `ids/` is lost | fixed | `either_copy_of_a_segment_serves_and_mends_the_other` |
| [E10](fixed/E10-ids-stop-at-250000.md) | Records beyond a request's 250,000th have no id | fixed | `a_request_has_all_its_ids_or_is_refused` |
| [E11](fixed/E11-two-records-share-an-id.md) | Two different records can share an id | fixed | `identities::records_whose_quick_hashes_collide_are_both_stored` |
| [E12](fixed/E12-stored-after-the-client-left.md) | A log without an identity is stored though its client has hung up or been refused | fixed | `rows_without_an_identity_are_not_committed_once_their_client_has_gone` |
| [E13](fixed/E13-json-keys-reordered.md) | A JSON retry with its keys in another order is doubled | fixed | `identities::a_retry_is_known_however_it_is_spelled` |
| [E14](fixed/E14-recommended-collector-drops-lines.md) | The recommended Collector can make a request that is too large, and drops its lines | fixed | see its file |
| [W01](fixed/W01-summaries-count-rows-twice.md) | Summaries count rows twice | fixed | `tests::summaries::a_bursty_day_whose_parts_have_different_gaps_counts_each_row_once` |
| [W02](fixed/W02-range-join-that-spills.md) | A join without an equality miscounts once it spills | fixed | `sql::spills::a_join_without_an_equality_counts_each_row_once_when_it_spills` |
| [W03](fixed/W03-sql-times-and-intervals.md) | Everyday SQL on times is wrong | fixed | `sql::scripts::times` |
| [W04](fixed/W04-relations-lose-distant-spans.md) | `in_trace:` and `under:` lose rows whose span is over 15 minutes away | fixed | `search_corners::relations_reach_as_far_on_every_page_and_in_every_piece` |
| [W05](fixed/W05-searches-give-the-wrong-rows.md) | Searches give the wrong rows | fixed | `search_corners::what_is_pasted_keeps_its_punctuation` |
| [W06](fixed/W06-stale-without-warning.md) | Stale answers come without a warning | fixed | `cli::answers::every_command_and_route_says_that_it_is_stale` |
| [W07](fixed/W07-sql-regrouping.md) | Regrouping a grouped subquery miscounts | fixed | `sql::scripts::regrouping` |
| [W08](fixed/W08-sql-samples.md) | A sample is drawn in the wrong place, and a WITH query differs from itself | fixed | `sql::scripts::samples` |
| [W09](fixed/W09-sql-misread.md) | Clauses and expressions are misread | fixed | `sql::scripts::clauses` |
| [W10](fixed/W10-sql-frugal-plan.md) | The plan for little memory has a wrong FULL JOIN, and some statements do not spill | fixed | `sql::spills::the_joins_of_the_frugal_plan_are_right` |
| [W11](fixed/W11-web-ui-shows-part-as-whole.md) | The web UI shows a part as the whole | fixed | `web/e2e/cuts.test.ts` |
| [W12](fixed/W12-cli-output-cut.md) | The command line cuts or misorders its output in a pipe | fixed | `cli::answers::patterns_say_that_they_are_cut` |
| [W13](fixed/W13-now-when-no-two-clocks-agree.md) | With a node's clock and the bucket's both wrong, `now` follows the bucket's | fixed | `simulation::suspension::now_is_right_though_no_two_clocks_agree` |
| [W14](fixed/W14-has-token-misses-words.md) | `has_token` misses words | fixed | `operation::older_tokens::what_older_tokens_missed_is_found_at_once_and_then_derived_again` |
| [W15](fixed/W15-find-the-cause-misses-errors-with-names.md) | "Find the cause" misses errors that each have a name in them | fixed | `tests::errors_that_each_have_a_word_of_their_own_are_found` |
| [W16](fixed/W16-shown-sql-is-another-query.md) | The SQL that an answer shows is another query | fixed | `search_corners::the_sql_that_is_shown_has_every_step` |
| [W17](fixed/W17-dependencies-miss-a-queued-call.md) | Dependencies leave out a call that every trace makes, if it is queued | fixed | `jaeger::calls::tests::a_call_that_waits_longer_than_a_window_lasts_is_counted` |
| [W18](fixed/W18-jaeger-misses-error-tags.md) | Jaeger's `error=true` misses spans with that attribute | fixed | `jaeger::a_tag_is_found_whether_it_came_as_a_field_or_as_an_attribute` |
| [W19](fixed/W19-a-crafted-query-changes-a-count.md) | A crafted query changes another tenant's count | fixed | `tests::collisions::a_crafted_request_does_not_leave_its_count_in_the_cache_for_another` |
| [W20](fixed/W20-a-node-outlives-a-restore.md) | A query node that outlives a restore answers from the old store | fixed | `simulation::copies::nodes_that_outlive_a_restore_answer_from_the_restored_store` |
| [W21](fixed/W21-passed-on-tail-skips-rows.md) | A tail from now that is passed on skips rows | fixed | `passed_on_tail::a_tail_from_now_keeps_its_start_when_it_is_passed_on` |
| [M01](fixed/M01-one-export-kills-every-compactor.md) | One accepted export kills every compactor | fixed | `tests::poison` |
| [M02](fixed/M02-ordinary-queries-exhaust-the-node.md) | Ordinary queries take a node to 2 to 3 times `--memory` | fixed | `tests::memory::an_allocation_that_no_estimate_knows_of_stops_only_the_largest_query` |
| [M03](fixed/M03-keyless-clients.md) | A client without a key exhausts a node, or locks everyone out | fixed | `access::floods::streams_that_never_end_stay_within_the_memory_with_or_without_a_key` |
| [M04](fixed/M04-exports-stop-all-writes.md) | A few tiny or stalled exports stop every tenant's writes | fixed | `ingest::tests::flushes::a_resource_is_stored_once_for_all_its_scopes` |
| [M05](fixed/M05-patterns-hold-every-query-thread.md) | A few patterns hold every query thread | fixed | `tests::bounds::all_the_patterns_of_a_request_have_one_budget` |
| [M06](fixed/M06-hostile-queries-exhaust-the-node.md) | Single hostile queries, unfinished bodies and unread replies exhaust the node | fixed | `memory::a_query_that_outgrows_the_node_is_stopped_and_the_node_goes_on` |
| [M07](fixed/M07-large-searches-get-small-ones-refused.md) | Large searches get other people's look-ups refused, and one tenant can hold every place | fixed | `memory_pool::tests::large_queries_cannot_get_a_small_one_refused` |
| [M08](fixed/M08-try-again-for-ever.md) | An idle node says "try again" for ever, and pages stick where many rows share a time | fixed | `tests::bounds::pages_pass_more_rows_of_one_time_than_the_node_can_hold` |
| [M09](fixed/M09-terminal-escapes-and-cache-mode.md) | Stored text commands the terminal through an error; other users can read the cache | fixed | `cli::answers::stored_text_in_an_error_cannot_command_the_terminal` |
| [P01](fixed/P01-passed-on-query-outlives-its-deadline.md) | A query that is passed to a peer gets its whole timeout again | fixed | `forwarding::tests::a_peer_gives_a_query_only_the_time_that_it_has_left` |
| [P02](fixed/P02-writes-wait-at-a-full-bucket.md) | Writes wait 20 s at a full bucket, and are given the wrong cause | fixed | `simulation::sickness::a_write_that_is_under_way_when_the_bucket_fills_is_soon_told_so` |
| [P03](fixed/P03-sql-refused-for-another-reason.md) | Valid everyday SQL gets a 400 that blames something else | fixed | `sql::scripts::clauses` |
| [P04](fixed/P04-a-worker-never-ends.md) | A test of shuffles waits in vain for the workers to end | fixed | `sql::shuffles::a_node_that_shuffles_everything_starts_no_shared_worker_while_it_is_alone` |
| [P05](fixed/P05-writes-wait-for-a-leader.md) | Writes have no reply in 20 s while leaders come and go | fixed | `simulation::sickness::a_write_that_finds_no_leader_is_refused_before_its_sender_gives_up` |
| [P06](fixed/P06-recover-resets-the-settings.md) | `recover` without `cluster/` resets the grace and the lifetimes | fixed | `accidents::salvage::control::the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing` |
| [P07](fixed/P07-untrue-words.md) | Untrue words in the documents, and a keys file's unknown field is ignored | fixed | `access::keys::tests::a_mistake_is_placed_but_not_quoted` |
| [P08](fixed/P08-retry-after.md) | Python's SDK gives up after 5 s of an outage | fixed | `api::tests` |
| [P09](fixed/P09-widened-limits.md) | Limits that were widened after a run had missed them | fixed | `regexes::tests::a_long_search_is_left_soon_after_it_is_told_to` |
| [P10](fixed/P10-loosened-tests.md) | Tests that were loosened round a bug | fixed | `policy::simulation::history_in_any_order` |
| [U01](fixed/U01-failing-file-holds-up-merges.md) | One file that keeps failing to be read holds up the files beside it | fixed | `tests::poison::a_file_whose_reads_keep_failing_holds_up_no_others` |
| [U02](fixed/U02-directories-not-synced.md) | A new store's parent, and a directory that another thread made, are not synced | fixed | `folder::tests::every_directory_above_a_file_is_synced_whoever_made_it` |
| [U03](fixed/U03-recover-memory-and-snapshot.md) | `recover` needs much memory at a high rate, and its version may show expired rows | fixed | `accidents::salvage::control::the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing` |
| [U04](fixed/U04-damaged-reply-blames-the-file.md) | A damaged reply makes a sound file seem damaged, and hints drop `partial` | fixed | `tests::reads_outlast_faults_and_count_every_attempt` |
| [U05](fixed/U05-logs-stamped-ahead-of-now.md) | After a folder's clock steps back, logs without a time are stamped ahead of `now` | fixed | `accidents::present::a_range_that_ends_now_finds_logs_that_were_stamped_by_a_later_clock` |
| [U06](fixed/U06-spills-and-workers.md) | A statement may fill the disk, and a worker can read its node's secrets | fixed | `worker::serve::run::tests::a_statement_cannot_fill_the_disk` |
| [U07](fixed/U07-partial-shuffle-times-out.md) | With allow_partial, a shuffled statement over an unanswered file ends in a 504 | fixed | `sql::shuffles::a_statement_that_may_be_partial_spends_no_attempt_on_a_shuffle` |
| [U08](fixed/U08-parse-and-relations-are-cut-unsaid.md) | `parse` reads only 64 KiB, and no answer says how far relations reach | fixed | `search_corners::parse_reads_the_whole_of_a_long_line` |
| [U09](U09-unexplained-runs.md) | Results that the journal never explained | partly fixed | `accidents::power_cut::what_was_acknowledged_had_been_synced` |
| [U10](U10-admitted-limits-of-leadership.md) | Limits of leadership that the documents admit | partly fixed | `simulation::two_leaders::known_issue_two_leaders_can_write_while_the_bucket_ignores_conditions` |
| [U11](U11-floods-and-unfinished-bodies.md) | Many attribute keys, gzip bombs and an unfinished Flight body | partly fixed | `registrar::room::tests::known_issue_a_small_leader_admits_a_call_of_any_size` |
| [U12](fixed/U12-zstd-bombs-and-forged-addresses.md) | zstd bombs take a small node past its memory; forged `X-Forwarded-For` | fixed | `otlp::compression::tests::a_large_window_is_charged` |
| [N](fixed/N-a-bare-key-is-misread.md) | A bare key of `USING` is taken from an outer query, or has no type | fixed | `sql::scripts::joins` |
| [N](N-a-cached-clock-passes-for-certain.md) | Equal lines of two writers on a cached clock are left out in silence | proved | `a_match_of_times_that_show_ticks_is_never_silent` |
| [N](N-a-clock-set-back-at-a-freeze.md) | A leader whose clock is set back as it is frozen gives answers older than the stale limit | proved | `simulation::suspension::stale_limit::a_step_of_its_own_clock_hides_no_freeze` |
| [N](fixed/N-a-clock-that-is-wrong-for-two-graces.md) | A bucket's clock that is ahead for two graces drops records | fixed | `accidents::clock::the_buckets_clock_alone_loses_no_record_however_long_it_is_ahead` |
| [N](fixed/N-a-duration-with-its-unit-is-not-compared.md) | `took>1s` finds nothing where the value is `3s` | fixed | `search_corners::a_value_with_its_own_unit_is_compared_and_sorted_as_a_length_of_time` |
| [N](fixed/N-a-filter-tests-a-namesake.md) | A filter above a join tests the other table's column of the same name | fixed | `sql::scripts::optimizer` |
| [N](fixed/N-a-floats-last-bit-shows.md) | SQL's functions of floats and casts of text are off on everyday values | fixed | `sql::scripts::functions` |
| [N](fixed/N-a-flush-lost-with-the-commits.md) | `recover` exits with 0 though a flushed file is lost, if `commits/` is lost too | fixed | `accidents::salvage::commits::a_flush_that_is_lost_with_the_copies_of_commits_is_not_passed_over` |
| [N](N-a-frozen-leader-confirms-an-old-snapshot.md) | A leader that was frozen with all its clocks confirms an old snapshot | proved | `simulation::suspension::stale_limit::a_leader_that_was_frozen_with_all_its_clocks_confirms_no_old_snapshot` |
| [N](fixed/N-a-frozen-node-stamps-logs-early.md) | A node that was frozen with all its clocks stamps its first logs early | fixed | `ingest::tests::times::what_was_decoded_by_a_frozen_clock_is_refused_and_spares_the_rest_of_its_batch` |
| [N](fixed/N-a-guard-does-not-guard.md) | `FILTER` and `CASE` do not keep a cast from the rows that they rule out | fixed | `sql::scripts::functions` |
| [N](N-a-half-written-line-is-doubled.md) | `stratum ingest` stores half a line, and later the whole of it | proved | `cli::files::a_line_that_is_still_being_written_is_stored_once_it_is_whole` |
| [N](fixed/N-a-killed-recovery-leaves-a-manifest.md) | A recovery that follows a killed one says that two stores were mixed | fixed | `simulation::recoveries::a_recovery_adopts_the_manifest_that_a_killed_one_had_sent` |
| [N](fixed/N-a-leader-that-stays-ahead-rejects-records.md) | A leader whose clock stays ahead rejects records after the bucket's is set right | fixed | `a_leader_that_stays_ahead_rejects_no_record_after_the_buckets_clock_is_set_right` |
| [N](fixed/N-a-leaderless-node-gives-an-unknown-snapshot.md) | A node without a leader gives a snapshot that the leader calls unknown | fixed | `simulation::sickness::a_node_without_a_leader_gives_no_snapshot_that_the_leader_calls_unknown` |
| [N](fixed/N-a-line-that-the-collector-reads-again.md) | A line that the recommended Collector reads again after a kill is stored twice | fixed | `cli::follow::sweep::no_history_of_logrotate_and_kills_loses_a_line` |
| [N](fixed/N-a-long-phrase-misses-its-rows.md) | A phrase of over 64 bytes can miss the rows that have it | fixed | `search_corners::a_long_phrase_is_found_wherever_it_starts` |
| [N](fixed/N-a-long-subquery-loses-its-order.md) | A sorted subquery of more than one batch loses its order | fixed | `sql::spills::a_long_subquery_keeps_its_order_under_a_filter` |
| [N](fixed/N-a-name-from-pm2-is-another-file.md) | `stratum ingest` stores a file again once pm2 has rotated it | fixed | `ingest::identity::names::tests::only_what_rotation_adds_is_taken_off` |
| [N](fixed/N-a-negation-takes-half-a-word.md) | A negation takes only the first term of a word or an object | fixed | `search_corners::a_negation_takes_the_whole_word_or_object` |
| [N](fixed/N-a-paged-tail-seems-caught-up.md) | A tail's last page says that it has caught up, while rows wait and its snapshot expires | fixed | `the_last_page_of_a_tail_is_behind_or_else_of_the_newest_snapshot` |
| [N](fixed/N-a-pasted-line-misses-itself.md) | A pasted line misses itself, and a comparison with spaces finds nothing | fixed | `search_corners::a_pasted_line_finds_itself` |
| [N](fixed/N-a-pasted-lines-ends-are-filters.md) | A pasted line misses itself if it begins or ends with what reads as a filter | fixed | `search_corners::a_pasted_line_finds_itself_though_its_ends_read_as_filters` |
| [N](fixed/N-a-paused-worker-holds-its-statement.md) | A statement waits out its deadline if its own worker is paused | fixed | `sql::workers::a_statement_whose_worker_is_paused_starts_again` |
| [N](N-a-query-waits-for-a-flood.md) | A query that connects as a flood begins is answered up to 3 s after its timeout | partly fixed | `lobby::tests::known_issue_a_client_that_connects_as_a_flood_begins_waits_past_a_short_timeout` |
| [N](fixed/N-a-query-waits-for-a-paused-peer.md) | A query that was passed to a peer waits out its deadline if that peer is paused | fixed | `sickness::a_query_that_was_passed_to_a_paused_peer_is_taken_back` |
| [N](fixed/N-a-refused-write-is-committed-later.md) | A write that got its 503 is committed by a leader that comes later | fixed | `ingest::tests::rows_without_an_identity_are_not_committed_by_a_leader_that_comes_after_their_refusal` |
| [N](N-a-reordered-retry-is-doubled.md) | Logs without a uid are doubled if a retry reorders or thins them | proved | `a_retry_whose_logs_are_reordered_is_stored_once` |
| [N](fixed/N-a-restore-reuses-snapshot-numbers.md) | After a restore of the whole store, a tail skips new records in silence | fixed | `accidents::copies::a_snapshots_number_outlasts_a_restart_but_not_a_restore` |
| [N](N-a-retry-to-the-collector-is-doubled.md) | Logs that a program sends to the recommended Collector twice are stored twice | a limit of the Collector's own | `go::collector::a_batch_with_certain_times_that_is_sent_to_the_collector_twice_is_stored_once` |
| [N](fixed/N-a-second-attempt-names-no-damaged-file.md) | `recover --keep-all`, run again after a kill, lists a damaged file and does not name it | fixed | `simulation::recoveries::a_second_attempt_names_the_damaged_files_that_the_first_gave_up` |
| [N](fixed/N-a-short-table-is-taken-for-an-outage.md) | A table of the catalog that is cut short is taken for an outage | fixed | `system::damage::tests::a_table_that_is_cut_short_is_not_taken_for_an_outage` |
| [N](fixed/N-a-slow-bucket-moves-the-lead.md) | A bucket that takes a second for everyone makes the leader resign | fixed | `simulation::sickness::reads_that_take_about_as_long_as_their_timeout_move_no_lead` |
| [N](fixed/N-a-slowed-leader-keeps-lapsing.md) | A leader whose bucket suddenly slows down keeps lapsing | fixed | `simulation::sickness::a_leader_whose_bucket_slows_down_at_once_does_not_keep_lapsing` |
| [N](fixed/N-a-sort-by-time-of-day-is-left-out.md) | A sort by the time of day is left out | fixed | `sql::scripts::functions` |
| [N](fixed/N-a-sort-key-takes-an-output-for-an-input.md) | A name inside a sort key is taken for an output, though an input has that name | fixed | `sql::scripts::sort_names` |
| [N](fixed/N-a-stalled-catalog-blames-the-quota.md) | Writes are refused for the bucket's quota when only the catalog has stalled | fixed | `simulation::sickness::a_catalog_that_fails_by_itself_is_not_blamed_on_the_quota` |
| [N](fixed/N-a-stalled-export-is-refused-late.md) | An export whose body stalls is refused after 70 s, not 60 | fixed | `tests::an_export_that_stalls_or_trickles_is_refused_after_a_minute` |
| [N](fixed/N-a-subquery-is-drawn-twice.md) | `NOT IN`, `coalesce` and others work a varying value out twice | fixed | `sql::scripts::samples` |
| [N](fixed/N-a-tail-skips-what-expires.md) | A tail skips the records that expire before it asks | fixed | `retention::a_tail_skips_nothing_that_expires_before_it_asks` |
| [N](fixed/N-a-test-of-shuffles-misses-its-worker.md) | A test of shuffles now and then signals a worker that has already done its part | fixed | `sql::shuffles::an_answer_is_whole_though_a_worker_or_its_node_dies_or_pauses` |
| [N](N-acks-fall-under-overload.md) | Under fivefold overload, acks fall to 54 to 76% of their peak | partly fixed | `index::tests::archiving::commits_are_not_refused_while_segments_are_merged` |
| [N](fixed/N-advice-to-add-a-limit.md) | A search with a `limit` is told to add a LIMIT | fixed | `tests::bounds::the_advice_for_groups_that_are_too_large_works` |
| [N](fixed/N-an-ingester-remembers-an-undone-request.md) | An ingester that outlives a restore acknowledges a resent request, and does not store it | fixed | `accidents::copies::an_ingester_that_outlives_a_restore_stores_an_undone_request_again` |
| [N](fixed/N-an-old-backup-is-taken-for-another-store.md) | After a recovery that lost nearly everything, a backup of `catalog/` is refused with advice that does not help | fixed | `accidents::salvage::control::a_catalog_from_before_the_identity_was_lost_is_refused_with_its_cure` |
| [N](fixed/N-an-old-checkpoint-hides-a-recovered-file.md) | A checkpoint from before a recovery hides the files that the recovery listed | fixed | `catalog::recovering::tests::a_checkpoint_from_before_a_recovery_hides_no_file_that_it_listed` |
| [N](fixed/N-an-order-is-taken-for-an-argument.md) | An aggregate takes the keys of its `ORDER BY` for arguments | fixed | `sql::scripts::functions` |
| [N](fixed/N-an-unanswered-probe-waits-a-period.md) | A leader acknowledges for 13 s after conditional PUTs have stopped | fixed | `simulation::suspension::a_probe_of_the_conditions_that_had_no_answer_is_soon_sent_again` |
| [N](fixed/N-an-unknown-enum-name-is-dropped.md) | A status, kind or severity with an unknown name is dropped unsaid | fixed | `otlp::tests::an_unknown_name_of_an_enum_is_named_in_the_warning` |
| [N](N-an-upload-outlives-its-retry.md) | Without checkpoints, a recovery doubles an upload that has outlived its retry | no fix exists | `accidents::salvage::uploads::an_upload_that_outlived_its_retry_is_kept_once_without_checkpoints` |
| [N](fixed/N-array-agg-takes-quadratic-time.md) | A large `array_agg` runs out of time, not memory, and a test fails now and then | fixed | `tests::hostile::memory::a_large_constant_that_is_copied_for_every_row_ends_alone` |
| [N](N-block-without-identity-is-doubled.md) | A block without an identity is doubled if its 200 is lost | proved | `a_block_without_an_identity_is_kept_each_time_that_it_comes` |
| [N](fixed/N-both-copies-of-ids-are-lost.md) | Retries are doubled once `ids/` and `id-copies/` have both been lost | fixed | `a_recovery_restores_either_copy_of_the_ids` |
| [N](N-char-is-not-padded.md) | A cast to `CHAR(n)` cuts a text, but does not pad it | partly fixed | `sql::scripts::padding`; open: `known_issue_a_short_char_that_is_mixed_with_other_texts_is_refused` |
| [N](fixed/N-checks-of-simulated-recoveries.md) | Three checks of the simulated recoveries asked for what no recovery can know | fixed | `simulation::seeds::the_invariants_hold_across_recoveries_whatever_else_is_lost` |
| [N](fixed/N-copies-of-commits-pile-up.md) | Copies of commits that cannot be deleted make every takeover slower | fixed | `simulation::scenarios::copies_of_commits_that_could_not_be_deleted_do_not_slow_a_takeover` |
| [N](fixed/N-deposed-leaders-copy.md) | A deposed leader's copy of a commit outlasts the true one | fixed | `simulation::scenarios::a_deposed_leaders_copy_of_a_commit_is_never_the_only_one_left` |
| [N](fixed/N-distinct-counts-are-refused-by-chance.md) | Large distinct counts are refused or answered by chance | fixed | `tests::reruns::distinct_counts_that_are_too_large_for_the_node_take_the_frugal_plan` |
| [N](fixed/N-distinct-is-ignored.md) | Some aggregates ignore `DISTINCT` | fixed | `sql::scripts::functions` |
| [N](N-endpoint-pointed-at-a-copy.md) | A running node whose endpoint is pointed at a copy destroys records of the original | no fix exists | `simulation::copies::a_node_whose_endpoint_is_pointed_at_a_copy_adds_nothing_to_the_original` |
| [N](N-equal-openings-of-a-file.md) | `stratum ingest` stores once the lines with which two generations of a file begin alike | proved | `ingest::file_identity::tests::histories` |
| [N](fixed/N-equal-outer-rows-share-a-subquery.md) | Equal outer rows share one result of a correlated subquery | fixed | `sql::scripts::correlated` |
| [N](fixed/N-equal-scalar-subqueries.md) | Scalar subqueries that differ only in their filters give one value | fixed | `sql::scripts::subqueries` |
| [N](fixed/N-except-keeps-the-left-type.md) | `EXCEPT` and `INTERSECT` keep the type of their left side | fixed | `sql::scripts::keys` |
| [N](fixed/N-file-names-lag-behind-commits.md) | A backup of all but `data/` is served without the newer records | fixed | `catalog::tests::names::a_file_is_named_by_the_version_of_its_nodes_last_commit` |
| [N](fixed/N-flight-has-a-deadline-for-each-call.md) | A statement over Flight SQL can outlast the limit on a query's time | fixed | `flight::session::tests::the_calls_for_one_statement_share_its_deadline` |
| [N](fixed/N-floats-and-lists-as-keys.md) | Equal floats are different keys, and lists sort wrongly | fixed | `sql::scripts::keys` |
| [N](fixed/N-functions-at-the-edges.md) | Functions and casts differ from PostgreSQL on edge values | fixed | `sql::scripts::functions` |
| [N](fixed/N-ids-are-lost-with-the-checkpoints.md) | After a recovery without checkpoints, retries of merged records are doubled | fixed | `without_faults_ids_are_archived_before_their_files_are_deleted` |
| [N](fixed/N-ingest-ignores-a-stated-zone.md) | `stratum ingest` ignores the zone or the half of the day that a line states | ended | `cli::files::a_line_is_not_stored_again_when_it_is_read_otherwise` |
| [N](fixed/N-jaeger-misses-a-nameless-service.md) | Jaeger's API cannot find a service with an empty name, and ignores one spelling of tags | fixed | `jaeger::a_service_with_an_empty_name_is_found_by_the_name_that_its_traces_show` |
| [N](N-keep-all-doubles-records.md) | `recover --keep-all` keeps some records twice | no fix exists | `accidents::salvage::uploads::an_input_that_is_kept_beside_part_of_its_merge_loses_only_what_that_has` |
| [N](fixed/N-large-queries-are-refused.md) | Large queries are refused where they could wait, and get 200 or 400 by chance | fixed | `tests::reruns` |
| [N](fixed/N-levels-sort-by-their-letters.md) | Levels sort by their letters | fixed | `search_corners::levels_are_in_the_order_of_their_severity_in_every_step` |
| [N](fixed/N-logfmt-takes-a-urls-parameter.md) | `parse logfmt` takes a URL's parameter for the line's own pair | fixed | `tests::logfmt` |
| [N](fixed/N-long-spans-share-a-bucket.md) | `bucket(duration)` puts every span of over two hours at 7,000 s | fixed | `search_corners::a_span_of_a_day_has_its_own_bucket` |
| [N](fixed/N-no-room-to-spill-is-final.md) | A query that finds too little room to spill is told never to try again | fixed | `worker::serve::run::tests::a_statement_that_finds_no_room_to_spill_may_be_tried_again` |
| [N](N-one-stored-line-cancels-two.md) | One stored line can cancel two equal lines of a block | proved | `a_piece_cancels_no_more_records_than_it_has_if_a_pair_occurs_twice_in_its_block` |
| [N](fixed/N-other-languages-syntax-is-misread.md) | Syntax from other search languages gets a plausible, wrong answer | fixed | `search_corners::a_value_may_be_in_single_quotes` |
| [KN101](N-random-uids-without-a-time.md) | Logs with random uids and no stated time slow writes down as they accumulate | partly fixed; the rest is open | `known_issue_random_uids_cost_more_reads_once_their_filters_outgrow_the_cache` |
| [N](N-rare-statements-fail-unnamed.md) | A few valid statements fail in DataFusion's words | partly fixed | `sql::scripts::known_issue_a_test_with_a_subquery_guards_nothing_within_a_correlated_one` |
| [N](fixed/N-recover-brings-back-an-old-horizon.md) | A second `recover --keep-all` drops records by the horizon of a catalog lost earlier | fixed | `simulation::recoveries::a_checkpoint_from_before_an_earlier_recovery_drops_no_row` |
| [N](fixed/N-recover-doubles-across-the-upgrade.md) | `recover` doubles a request that was retried across the upgrade from e3ae1b8 | ended | `rebuild::tests::a_legacy_try_that_was_never_committed_is_left_out_or_doubted` |
| [N](fixed/N-recover-forgets-a-try-in-the-same-file.md) | After `recover`, a retry doubles a record if two tries of its request were flushed together | fixed | `file_ids::tests::two_tries_in_one_file_have_the_receipts_that_their_commit_stored` |
| [N](fixed/N-recover-forgets-part-of-a-receipt.md) | After `recover`, a retry doubles a record that only one of two tries accepted | fixed | `simulation::seeds::the_invariants_hold_across_recoveries_whatever_else_is_lost` |
| [N](N-recover-keeps-a-refused-upload.md) | A recovery doubles a log without an identity whose first try was uploaded and refused | no fix exists | `accidents::salvage::writers::a_request_without_an_identity_that_was_uploaded_and_given_up_is_kept_once` |
| [N](fixed/N-recovered-log-expires-early.md) | A recovered log without a time may expire early | fixed | `rebuild::tests::the_later_stamp_of_a_log_is_kept_though_its_file_ranks_last` |
| [N](fixed/N-refused-commits-on-a-very-slow-bucket.md) | On a very slow bucket, repeated batches hold up a new file for over 12 s | fixed | `simulation::sickness::refused_commits_do_not_hold_up_a_new_file_on_a_very_slow_bucket` |
| [N](fixed/N-rejected-by-an-old-retention.md) | An ingester that was paused rejects records by a retention that has since been raised | fixed | `retention::an_ingester_that_was_paused_rejects_nothing_by_the_old_retention` |
| [N](fixed/N-retention-exits-with-1.md) | `stratum retention` exits with 1 whatever went wrong | fixed | `cli::a_key_is_taken_from_its_flag_or_the_environment` |
| [N](fixed/N-retry-cut-across-the-upgrade.md) | A retry that is cut or regrouped across the upgrade from e3ae1b8 is doubled | ended | `legacy_ids_of_blocks_and_records_last_an_hour_whatever_their_times` |
| [N](N-right-answers-became-refusals.md) | SQL that e3ae1b8 answered rightly was refused | partly fixed | `sql::scripts::known_issue_a_draw_within_two_correlated_subqueries_is_refused` |
| [N](fixed/N-seccomp-kills-the-worker.md) | A seccomp filter that kills for Landlock makes SQL fail | fixed | `serve::confine::tests::a_filter_that_kills_for_landlock_leaves_the_worker_alive` |
| [N](fixed/N-slow-reads-stop-commits.md) | A bucket whose reads take four seconds takes no more writes | fixed | `sickness::a_bucket_whose_reads_take_four_seconds_still_takes_writes` |
| [N](fixed/N-slow-refused-body-is-reset.md) | A refused export whose body takes over 10 s gets a reset, not its 429 | fixed | `discard::tests::a_slow_body_is_read_to_its_end_unless_it_stalls` |
| [N](N-small-cut-piece-is-doubled.md) | A cut piece that is too small to have an identity is doubled | proved | `a_cut_piece_without_an_identity_is_kept_again` |
| [N](fixed/N-small-node-answers-fewer.md) | An overloaded node of 1 GiB fails more queries than it did at e3ae1b8 | fixed | `tests::memory::a_count_over_many_services_leaves_others_room_to_read_ahead` |
| [N](N-smallest-node-passes-its-memory.md) | A node of 128 MiB with every role passes its memory while it merges | partly fixed | `memory::known_issue_the_smallest_node_with_every_role_passes_its_memory` |
| [N](fixed/N-sql-misreads-quoted-values.md) | SQL misreads some quoted values, and refuses everyday ones | fixed | `sql::scripts::quoted_values` |
| [N](fixed/N-tests-queue-to-start-their-nodes.md) | Tests wait for each other to start a node, so a fault lasts longer than it should | fixed | `process::tests::a_child_that_is_slow_to_start_holds_up_no_other` |
| [N](fixed/N-the-catalogs-compactor-panics-after-a-restore.md) | The catalog's compactor panics if an old `catalog/` is restored under running nodes | fixed | `catalog` |
| [N](fixed/N-the-collector-takes-two-files-for-one.md) | The recommended Collector takes files that begin alike for one | fixed | `cli::follow::rotation::a_file_that_equals_its_predecessor_is_stored_too` |
| [N](fixed/N-the-description-needs-no-key.md) | `/api/v1/openapi.json` needs no key | fixed | `access::keys::every_route_needs_a_key_with_its_scope` |
| [N](N-the-leader-grows-in-a-soak.md) | The leader's memory does not level off within an hour's soak | partly fixed | `allocator::tests::known_issue_the_room_of_small_blocks_is_not_used_for_larger_ones` |
| [N](fixed/N-the-list-of-id-segments-grows.md) | The list of id segments grows with every record that is kept | fixed | `no_id_is_missed_however_long_a_lost_list_takes_to_make_again` |
| [N](fixed/N-too-old-while-the-clock-is-behind.md) | While the bucket's clock is behind, a log that is beyond the retention is stored | fixed | `accidents::clock::a_log_that_is_too_old_is_not_stored_while_the_clock_is_behind` |
| [N](fixed/N-two-tests-fail-by-chance.md) | Two end-to-end tests fail by chance | fixed | `retries::regrouped_and_cut_retries_are_stored_once_on_any_node` |
| [CL1](fixed/CL1-the-wrong-port-says-yes.md) | HTTP to the gRPC port gets a 200 and stores nothing | fixed | `clients::nothing_looks_like_success_unless_it_is` |
| [CL2](fixed/CL2-older-sdks-drop-a-batch-on-429.md) | Python's SDK before 1.45 drops a batch on our 429 | fixed | `access::limits::writes_beyond_the_rate_wait_for_it` |
| [CL8](fixed/CL8-one-bad-value-costs-the-batch.md) | One attribute of 1e19 gets a whole batch of Node's refused | fixed | `tests::clients::a_bad_value_costs_only_its_record` |
| [AC1](fixed/AC1-a-rolling-restart-drops-batches.md) | A rolling restart behind HAProxy drops the Java SDK's batches | fixed | `clients::a_node_behind_a_balancer_fails_its_check_and_serves_on` |
| [AC2](fixed/AC2-a-cut-off-node-stays-ready.md) | A node that once led alone, and is cut off, stays ready and refuses every write | fixed | `a_node_that_led_alone_and_is_still_cut_off_is_not_ready` |
| [AC3](fixed/AC3-a-client-without-a-key-stores-spans.md) | A client without a key stores spans in the operators' tenant | fixed | `clients::a_client_without_a_key_starts_no_span` |
| [AC4](fixed/AC4-requests-and-replies-pass-the-memory.md) | One statement, unread replies or a tail's body take a node far past `--memory` | fixed | `memory::no_encoding_is_spelled_out_in_the_node` |
| [AC5](fixed/AC5-one-tenant-takes-every-connection.md) | One tenant takes every connection, or stops another's batches with stalled exports | fixed | `access::floods::one_tenants_busy_connections_keep_out_no_other` |
| [AC6](fixed/AC6-keys-are-taken-up-late.md) | A revoked key works while a script adds keys, and `key new` succeeds on an invalid file | fixed | `a_file_that_never_stands_still_is_taken_up` |
| [AC7](fixed/AC7-the-alerts-miss-their-cases.md) | The alerts miss slow acks, exports to a wrong path, and the web UI's failed searches | fixed | `clients::exports_that_are_dropped_or_given_up_are_counted_and_logged` |
| [CL3](fixed/CL3-the-collector-drops-large-batches.md) | The Collector drops a backlog of large spans, and refuses an SDK's batch over 4 MiB | fixed | `go::collector::outages::a_large_batch_is_taken_over_grpc_and_passed_on_in_pieces` |
| [CL4](CL4-the-collector-loses-its-queue.md) | The Collector loses or outgrows its queue | a limit of the Collector's own | `go::collector::outages::the_script_reserves_the_room_that_the_queues_grow_into` |
| [CL5](fixed/CL5-the-collector-cuts-and-misses-lines.md) | The Collector cuts buffered lines in two, and misses a file that was rotated while it was down | fixed | `go::collector::rotation::a_line_that_is_written_in_two_pieces_is_one_log` |
| [CL6](fixed/CL6-the-collector-doubles-lines.md) | The Collector doubles lines with other dates, files that were away, and files with a banner after an upgrade | fixed | `cli::follow::restarts::a_file_that_was_away_is_not_stored_again` |
| [CL7](CL7-the-collector-on-a-narrow-link.md) | The Collector never drains over a narrow link | a limit of the Collector's own | `go::collector::outages::a_backlog_is_neither_joined_nor_sent_all_at_once` |
| [SE1](fixed/SE1-find-the-cause-drops-logs.md) | "Find the cause" under a search drops the logs outside listed traces | fixed | `search_layers::logs_outside_traces_are_compared_under_a_search_of_a_busy_system` |
| [SE2](fixed/SE2-dependencies-miss-bursts.md) | `/api/dependencies` misses or doubles a burst, and invents calls for shared ids | fixed | `search_layers::the_calls_of_a_burst_are_counted_and_so_are_those_of_a_quiet_service` |
| [SE3](fixed/SE3-where-after-stats.md) | `where` after `stats` is another language | fixed | `search_layers::a_term_keeps_the_same_groups_before_and_after_stats` |
| [SE4](fixed/SE4-joined-text-reads-differently.md) | A path and a quoted slash make a regular expression, and `address:::1` is a word | fixed | `search_layers::a_patterns_query_finds_its_rows_whatever_was_typed` |
| [SE5](fixed/SE5-follow-and-short-flags.md) | `--since` with `--follow` skips lines unsaid, and `-s1d` is taken for the query | fixed | `cli::answers::a_follower_prints_all_since_a_stated_time_and_else_says_that_it_cut` |
| [SE6](fixed/SE6-samples-and-suspects-mislead.md) | `/difference` blames hosts that do not differ, and suspects judge unfinished traces or show another error | fixed | `search_layers::hosts_that_log_equal_lines_at_whole_seconds_do_not_differ` |
| [SE7](fixed/SE7-a-partial-answer-negates.md) | A partial answer negates what it could not read | fixed | `search_layers::a_partial_answer_negates_nothing_that_it_could_not_read` |
| [SE10](fixed/SE10-commands-leave-things-unsaid.md) | `status` is stale without a warning, `sql --json` repeats a key, and a hint leaves out the range | fixed | `cli::answers::every_command_and_route_says_that_it_is_stale` |
| [SE11](fixed/SE11-lines-that-cannot-be-pasted.md) | Everyday lines get a 400 when they are pasted | fixed | `search_layers::a_line_that_is_no_valid_query_finds_itself` |
| [SE8](fixed/SE8-sums-are-not-exact.md) | Sums differ between runs of one snapshot, and large integers are rounded | fixed | `search_layers::sums_are_exact_in_each_group_and_in_any_order` |
| [N](fixed/N-parsed-time-and-unsigned-integers.md) | `stats by time` ignores a parsed `time`, and integers above 2⁶³ are sorted wrongly | fixed | `search_layers::a_parsed_time_is_grouped_by_and_unsigned_integers_are_sorted` |
| [N](fixed/N-fields-differ-on-one-snapshot.md) | `/fields` and `/difference` give several answers on one snapshot | fixed | `search_layers::the_newest_rows_of_one_time_are_the_same_whichever_file_has_them` |
| [N](fixed/N-jaeger-misses-what-it-shows.md) | Jaeger's API does not find a float or a long service as it shows them | fixed | `jaeger::a_long_service_and_a_float_are_found_as_a_trace_shows_them` |
| [N](fixed/N-the-image-keeps-records-in-the-container.md) | The image without a store, or with `s3:/bucket`, acknowledges records into the container | fixed | `deployment::the_images_own_store_and_a_url_that_lost_a_slash_are_refused` |
| [N](fixed/N-an-address-that-leads-back.md) | An advertised address that leads back to the asking node hangs its shuffles | fixed | `a_node_that_two_addresses_lead_to_takes_one_part` |
| [N](fixed/N-the-index-misses-an-id-in-an-exceptions-json.md) | Neither an id nor its negation finds a span whose exception's message is JSON | fixed | `search_layers::a_word_or_its_negation_finds_a_span_whose_exception_is_json` |
| [WR1](fixed/WR1-keys-in-another-order.md) | A retry is doubled if the keys of a map come in another order | fixed | `no_id_depends_on_the_order_of_keys_or_on_a_value_that_a_later_one_replaces` |
| [WR2](fixed/WR2-a-narrow-link-doubles-retries.md) | On a narrow link the leader takes its own timeout for lost ids | fixed | `a_segment_is_never_passed_over_because_its_reads_time_out` |
| [WR3](fixed/WR3-one-missed-lease.md) | One missed read of the lease stops all writes | fixed | `simulation::odd_buckets::a_lone_leader_goes_on_after_a_read_has_missed_its_lease` |
| [WR4](fixed/WR4-a-gateways-404.md) | A gateway's 404 makes sound ids count as lost | fixed | `only_the_buckets_own_404_says_that_an_object_is_absent` |
| [WR5](fixed/WR5-a-narrow-link-stops-compaction.md) | On a narrow link a merge is uploaded and given up for ever | fixed | `an_upload_on_a_narrow_link_is_not_given_up_while_the_bucket_answers` |
| [WR6](fixed/WR6-dead-connections-stop-acks.md) | Acks stop for 11 s if the leader's connections die in silence | fixed | `a_write_on_a_connection_that_has_died_in_silence_is_sent_over_a_new_one` |
| [WR7](fixed/WR7-a-paused-ingester-commits.md) | A paused ingester commits a log whose client had left | fixed | `stalls::tests::only_a_stall_delays_a_commit` |
| [WR8](fixed/WR8-a-longer-retention.md) | A longer retention lets no older record in | fixed | `a_longer_retention_lets_in_all_that_is_newer_than_what_was_dropped` |
| [WR9](fixed/WR9-a-full-disk-frees-nothing.md) | A full disk never gets its expired space back | fixed | `an_upload_may_not_take_the_last_bytes_of_a_disk` |
| [WR10](fixed/WR10-a-folders-clock-steps-back.md) | After a folder's clock is set back, recent ranges miss logs in silence | fixed | `accidents::present::a_step_back_of_a_folders_clock_hides_no_recent_log_in_silence` |
| [WR11](fixed/WR11-two-mounts-two-leaders.md) | Two mounts that share no locks make two leaders | fixed | `whoever_takes_a_lock_that_seems_free_puts_a_new_file_in_its_place` |
| [WR12](fixed/WR12-a-cut-retry-and-the-horizon.md) | A cut retry is doubled if its tries differ in which logs are too old | fixed | `a_cut_retry_is_known_whichever_neighbours_its_tries_refused` |
| [WR13](fixed/WR13-read-only-mounts-and-lost-and-found.md) | A read-only mount never finds the leader, and `lost+found` stops every start | fixed | `a_folders_listing_enters_only_what_stratum_could_have_made` |
| [WR14](fixed/WR14-the-log-after-a-suspension.md) | After a suspension the catalog's log is not collected | fixed | `it_catches_up_with_a_time_that_both_other_clocks_have_reached` |
| [N](fixed/N-a-copy-shares-a-linked-folder.md) | A node on a copy with a linked `data/` deletes the original's files | fixed | `a_copy_whose_data_is_a_link_to_the_originals_is_refused` |
| [N](fixed/N-a-moved-folder-is-made-again.md) | A folder that is moved under load is made again | fixed | `a_write_makes_no_directory` |
| [N](fixed/N-a-large-commit-ends-the-term.md) | One large commit on a narrow link ends the leader's term | fixed | `a_large_commit_whose_copy_takes_long_to_upload_ends_no_term` |
| [N](fixed/N-slow-puts-refuse-every-write.md) | PUTs of 1.8 s get every write refused | fixed | `simulation::odd_buckets::writes_are_taken_while_each_put_outlasts_a_renewals_timeout` |
| [N](fixed/N-a-disk-fills-in-mid-commit.md) | A disk that fills in the middle of a commit stops all queries | fixed | `a_store_counts_as_full_without_room_to_write_its_pending_commit_again` |
| [SQ1](fixed/SQ1-a-subquery-beside-attributes-is-dropped.md) | A subquery beside `attributes['k']` is not worked out | fixed | `sql::scripts::map_keys` |
| [SQ2](fixed/SQ2-a-top-n-or-an-offset-takes-other-rows.md) | A top-N goes by another column, and a subquery's `OFFSET` skips other rows | fixed | `sql::scripts::orders` |
| [SQ3](fixed/SQ3-lists-get-arrows-casts.md) | A text that is cast to a list becomes one item, and lists get Arrow's casts | fixed | `sql::scripts::lists` |
| [SQ4](fixed/SQ4-to-timestamp-loses-the-zone-or-the-time.md) | `to_timestamp` loses the zone of a column, or the time of day | fixed | `sql::scripts::time_types` |
| [SQ5](fixed/SQ5-a-year-matches-nothing.md) | A test of the year matches nothing, and `count(DISTINCT t.*)` is 1 | fixed | `sql::scripts::time_types` |
| [SQ6](fixed/SQ6-rows-and-json-members-are-misread.md) | `ROW(a, b)` takes NULL for a value, and `->>` reads the first of two equal keys | fixed | `sql::scripts::rows` |
| [SQ7](fixed/SQ7-results-have-other-types.md) | A sum of gaps loses its days, a date moves the wrong way in a zone, and `nvl2` makes text | fixed | `sql::scripts::time_types` |
| [SQ8](fixed/SQ8-words-and-rare-values-are-misread.md) | `ISNULL` is an alias, `/*! */` is run, and rarer values are misread | fixed | `sql::scripts::grammar` |
| [SQ9](fixed/SQ9-everyday-statements-are-refused.md) | Everyday statements get a 400 that blames something else | fixed | `sql::scripts::grammar` |
| [SQ10](fixed/SQ10-a-window-drops-a-subquerys-order.md) | A window or `unnest` between a subquery's `ORDER BY` and a `LIMIT` drops the sort | fixed | `sql::scripts::orders` |
| [SQ11](fixed/SQ11-a-value-differs-from-itself.md) | A NULL map keeps its keys, a `WITH` query differs from itself, and two draws are one | fixed | `sql::scripts::map_keys` |
| [SQ12](fixed/SQ12-a-distinct-count-does-not-spill.md) | A plain distinct count does not spill | fixed | `large::tests::a_frugal_plan_whose_worker_was_killed_gets_a_smaller_pool` |
| [N](fixed/N-the-manifests-fail-on-ipv6.md) | The manifests advertise no address on IPv6 | fixed | `an_advertised_address_has_a_host_and_a_port` |
| [N](fixed/N-settings-of-zero.md) | `--retention 0`, `--query-timeout-max 0` and an empty `STRATUM_LOG` are taken without a word | fixed | `a_store_cannot_be_made_to_keep_or_answer_nothing` |
| [CL9](CL9-512-mib-do-not-take-64-mib-of-short-logs.md) | 512 MiB do not take 64 MiB of short logs | partly fixed | `overload::known_issue_a_node_of_512_mib_takes_a_million_in_a_large_block_and_a_small_one` |
| [SE9](fixed/SE9-a-used-idle-node-says-try-again.md) | A used, idle node says "try again" for ever | fixed | `tests::reruns::caches_give_way_to_a_query_that_is_alone` |
| [N](fixed/N-a-paused-compactor-reports-sound-files-as-lost.md) | A compactor that wakes from a long pause reports replaced files as lost | fixed | `tests::stepping::an_input_is_lost_only_if_the_catalog_still_lists_it` |
| [LI1](fixed/LI1-a-name-is-taken-for-the-level.md) | A thread's name is taken for the level, and a level in colour is not read | fixed | `ingest::reading::tests::the_common_layouts_are_read_rightly` |
| [LI2](fixed/LI2-a-programs-field-beats-its-loggers.md) | A program's JSON field beats its logger's, and its value is then nowhere | fixed | `ingest::reading::tests::a_member_stays_unless_the_row_has_it_exactly` |
| [LI3](LI3-the-message-gives-the-time.md) | A number or a date in the message becomes the time | proved | `tests::a_number_or_a_date_of_the_message_is_not_the_time` |
| [LI4](fixed/LI4-common-layouts-are-not-read.md) | The times of glog, MariaDB and Apache's error log are not read, and another is used unsaid | fixed | `ingest::reading::tests::the_common_layouts_are_read_rightly` |
| [LI5](fixed/LI5-lines-lose-their-order.md) | Lines of one time, and JSON lines without times, lose their order | fixed | `ingest::reading::tests::lines_of_one_time_keep_their_order_though_others_come_between` |
| [N](fixed/N-a-slip-beside-a-time-of-day.md) | A mistake in a query that has a time of day gives no rows in place of a 400 | fixed | `search_layers::a_line_that_is_no_valid_query_finds_itself` |
| [N](fixed/N-a-line-that-ends-in-flags.md) | A pasted line that ends in flags does not find itself | fixed | `search_layers::a_line_finds_itself_whatever_it_ends_in` |
| [N](fixed/N-integers-at-the-end-of-64-bits.md) | `max` and comparisons go wrong around 2⁶³ and 10¹⁹ | fixed | `search_layers::integers_are_compared_exactly_across_2_63_and_10_19` |
| [N](fixed/N-the-collector-reads-a-short-copy-again.md) | Under `copytruncate` the Collector now and then stores a file again | fixed | `cli::follow::rotation::a_copy_that_is_shorter_than_what_was_read_is_not_stored_again` |
| [UI1](fixed/UI1-charts-draw-what-is-not-there.md) | Charts draw what is not there | fixed | `web/src/table/chart.test.ts` |
| [UI2](fixed/UI2-a-click-finds-other-rows.md) | A click finds other rows than it counted | fixed | `web/e2e/clicks.test.ts` |
| [UI3](fixed/UI3-values-are-shown-wrongly.md) | Values are shown in the wrong unit or zone, or rounded, and a parsed `time` crashes the view | fixed | `web/e2e/figures.test.ts` |
| [UI4](fixed/UI4-the-range-shown-is-not-the-one-counted.md) | The range that is shown is not the one counted | fixed | `web/e2e/figures.test.ts` |
| [UI5](fixed/UI5-live-is-silent-while-its-node-hangs.md) | Live is silent while its node hangs | fixed | `web/e2e/figures.test.ts` |
| [UI6](fixed/UI6-around-it-shows-other-lines.md) | "Around it" shows other lines, backwards | fixed | `web/e2e/clicks.test.ts` |
| [UI7](fixed/UI7-links-and-exports-differ.md) | Links and exports differ from what they stand beside | fixed | `web/e2e/clicks.test.ts` |
| [N](fixed/N-a-step-changes-a-line-that-ends-in-a-colon.md) | A step changes how a line that ends in a colon is read | fixed | `tests::a_step_does_not_change_how_the_text_before_it_reads` |
| [FI1](fixed/FI1-equal-lines-of-different-files.md) | Equal lines of different files or machines are stored once | fixed | `ingest::file_identity::tests::histories` |
| [FI2](fixed/FI2-a-rotated-file-is-stored-again.md) | A rotated file is stored again if its name has a number, or a date in another layout | fixed | `ingest::file_identity::tests::histories` |
| [FI3](FI3-a-mirrored-or-copied-file-is-stored-again.md) | A file without dates is stored again in a mirror, beside a newer copy, or after `scp -p` | proved | `ingest::file_identity::tests::histories` |
| [FI4](fixed/FI4-what-is-not-text-is-stored.md) | What is not text is stored as nonsense | fixed | `ingest::unpack::tests::all_valid_gzip_and_zstd_is_read` |
| [FI5](fixed/FI5-over-1000-files-that-begin-alike.md) | Among over 1,000 files that begin alike, each reload doubles the banners | fixed | `ingest::identity::tests::no_number_of_files_that_begin_alike_is_too_many` |
| [FI6](fixed/FI6-a-rename-or-truncation-during-a-load.md) | A rename or a truncation during a load doubles lines | fixed | `ingest::source::tests::a_pass_gives_the_text_that_was_opened_or_fails` |
| [FI7](fixed/FI7-half-a-line-of-a-file-with-a-counter.md) | Half a line is stored if the live file's name has a counter | fixed | `cli::files::a_last_line_that_ends_where_a_buffer_does_waits_until_the_file_is_finished` |
| [FI8](fixed/FI8-a-load-gives-up-under-a-write-limit.md) | Under a tenant's write limit a load gives up after two minutes | fixed | `ingest::tests::a_request_waits_for_as_long_as_others_are_being_stored` |
| [N](fixed/N-partial-sql-negates-what-it-could-not-read.md) | A partial answer of SQL negates what it could not read | fixed | `sql::a_partial_answer_concludes_nothing_from_rows_that_it_could_not_read` |
| [N](fixed/N-a-sort-of-long-rows-does-not-spill.md) | A sort of long rows does not spill | fixed | `sql::spills::a_sort_of_long_rows_spills` |
| [N](fixed/N-the-collector-reads-a-file-and-its-link.md) | The Collector stores a file's first 16 KiB twice if `app.log` is a link to it | fixed | `cli::follow::rotation::all_names_of_one_file_are_one` |
| [RC1](fixed/RC1-lost-records-are-acknowledged.md) | After a recovery, missing records that are sent again get a plain 200 and are not stored | fixed | `accidents::histories::no_record_is_acknowledged_by_a_file_that_is_lost_or_damaged` |
| [RC2](fixed/RC2-a-second-sync-is-lost.md) | A recovered copy that is synced again is served without the new records, which are then deleted | fixed | `accidents::histories::a_second_sync_into_a_recovered_copy_is_refused_and_then_recovered` |
| [RC3](RC3-recover-drops-one-of-two-histories.md) | `recover` exits with 0 and drops one of two histories | fixed | `accidents::histories::two_histories_that_merged_the_same_records_are_recovered_with_each_once` |
| [RC4](fixed/RC4-a-file-that-is-put-back-is-passed-over.md) | A lost file that is put back after `--keep-all` is passed over, and deleted | fixed | `accidents::histories::a_file_that_is_put_back_after_a_recovery_outlasts_the_grace_and_is_taken_in` |
| [RC5](fixed/RC5-the-inputs-of-a-missing-file-are-deleted.md) | A restore that lacks a merged file has its inputs deleted in minutes | fixed | `accidents::histories::the_inputs_of_a_missing_merged_file_are_not_deleted` |
| [RC6](fixed/RC6-a-store-named-like-a-scratch-folder.md) | A store in the temporary folder whose name begins with `stratum-scratch-` is deleted | fixed | `scratch::tests::only_abandoned_folders_are_removed` |
| [RC7](fixed/RC7-keep-all-doubles-generations.md) | `--keep-all` keeps every generation of a backup that was synced more than once | fixed | `accidents::histories::a_backup_that_was_synced_again_and_again_has_each_record_once` |
| [RC8](fixed/RC8-snapshot-numbers-repeat-after-recover.md) | A restore and `recover` use snapshot numbers twice | fixed | `accidents::histories::two_restores_of_one_backup_share_no_snapshot_number` |
| [RC9](fixed/RC9-recover-exits-with-0-beside-a-cut-file.md) | `recover` exits with 0 beside a data file that is cut short | fixed | `accidents::histories::the_records_of_a_lost_file_are_stored_when_they_are_sent_again` |
| [RC10](fixed/RC10-verify-writes-to-a-backup.md) | `verify` writes to a stopped backup, and after the next sync a node on it loops for ever | fixed | `accidents::histories::verify_changes_nothing` |
| [RC11](fixed/RC11-an-emptied-cache-folder-fails-spills.md) | Emptying `--cache-dir` fails every search that spills, until a restart | fixed | `memory_pool::tests::a_spill_makes_its_folder_again` |
| [RC12](fixed/RC12-an-upgraded-store-has-no-spare-checkpoint.md) | A store upgraded from e3ae1b8 has no spare checkpoint | fixed | `accidents::histories::a_new_leader_gives_the_checkpoint_its_second_copy` |
| [RC13](fixed/RC13-an-old-node-leads-an-upgraded-store.md) | e3ae1b8 leads an upgraded store, says that it is ready, and refuses every write | fixed | `accidents::histories::a_node_that_may_lead_raises_the_format_of_an_older_store` |
| [RC14](fixed/RC14-old-indexes-and-cursors-after-an-upgrade.md) | After an upgrade each search renews one old index, and old cursors are "not a cursor" | fixed | `repairs::tests::every_object_that_one_query_reports_is_derived_again` |
| [N](fixed/N-keep-all-doubles-what-a-recovery-left-out.md) | `--keep-all` without checkpoints doubles what an earlier recovery had left out | fixed | `rebuild::unlisted::tests::a_marked_input_does_not_stand_in_for_a_live_file` |
| [N](fixed/N-recover-drops-a-file-that-verify-passes.md) | A flipped bit in Parquet's footer passes `verify`, and costs a recovery the whole file | fixed | `data::lineage::tests::a_file_describes_itself_though_parquets_footer_is_damaged` |
| [N](fixed/N-recover-gives-up-at-a-reset.md) | `recover` gives up at one reset connection | fixed | `system::generation::tests::a_delete_is_repeated` |
| [N](fixed/N-one-error-stores-expired-lines-as-new.md) | One `ERROR` in a log without levels gets its expired lines stored as new | fixed | `ingest::reading::tests::a_rare_level_does_not_put_the_other_times_in_doubt` |
| [N](fixed/N-a-syslog-host-is-taken-for-the-year.md) | A syslog host such as `2001:db8::7` is taken for the year | fixed | `ingest::reading::tests::the_common_layouts_are_read_rightly` |
| [N](fixed/N-times-that-were-read-are-missed.md) | Times that c796b1d read are missed, and some zones are ignored | fixed | `ingest::reading::tests::a_stated_time_needs_no_majority` |
| [N](fixed/N-levels-that-were-read-are-missed.md) | Levels that c796b1d read are missed in many layouts | fixed | `ingest::reading::tests::a_file_may_show_its_levels_wherever_they_stand` |
| [N](N-a-second-log-gets-borrowed-times.md) | A second log in one stream may get borrowed times | proved | `tests::mixtures::a_second_log_in_one_stream_keeps_its_times` |
| [N](fixed/N-a-pasted-line-stops-its-tail.md) | A pasted line that is no valid query stops its tail, and has no chart beside last week | fixed | `search_layers::a_tail_waits_for_a_line_that_is_no_valid_query_however_long_ago_it_was_seen` |
| [N](fixed/N-ingest-takes-peers-for-copies.md) | `stratum ingest` takes workers' and other machines' equal files for copies | fixed | `ingest::file_identity::tests::histories` |
| [N](fixed/N-a-recovery-doubles-a-retry-across-the-upgrade.md) | A recovery doubles a retry that crossed the upgrade | fixed | see its file |
| [N](fixed/N-late-uploads-fill-a-shared-link.md) | Late uploads fill a shared link, and every write is refused | fixed | `an_upload_of_data_that_is_late_is_not_sent_twice_at_once` |
| [N](fixed/N-room-is-sought-on-the-wrong-disk.md) | An upload to a linked `data/` is refused for want of room on another disk | fixed | `an_upload_needs_room_only_on_the_disk_that_it_goes_to` |
| [N](fixed/N-a-name-gets-the-last-leaders-tag.md) | A file's name gets the tag of the leader before | fixed | `catalog::tests::names::a_name_has_the_tag_of_the_leader_that_applied_its_version` |
| [N](fixed/N-an-aggregates-sort-sinks-below-a-limit.md) | An ordered aggregate changes the rows of a `LIMIT` below it | fixed | `sql::scripts::orders` |
| [N](fixed/N-a-window-sorts-for-its-first-call.md) | `row_number() OVER ()` after `count(*) OVER ()` ignores a subquery's order | fixed | `sql::scripts::orders` |
| [N](fixed/N-a-hash-sign-starts-an-alias.md) | `5 #3` is 5 | fixed | `sql::scripts::grammar` |
| [N](fixed/N-a-sum-of-gaps-is-no-number.md) | A sum of gaps cannot be cast to a number | fixed | `sql::scripts::time_types` |
| [N](fixed/N-four-types-differ-from-postgresql.md) | Integer literals, shifts, powers and lists of lists have other types than in PostgreSQL | fixed | `sql::scripts::widths` |
| [N](fixed/N-a-later-request-vouches-for-a-lost-record.md) | After a recovery, a lost record without a time is acknowledged by the id of a later request | fixed | `accidents::histories::a_lost_record_without_a_time_is_not_known_by_a_later_request_that_had_it` |
| [N](fixed/N-recover-passes-a-file-that-is-damaged-inside.md) | `recover` passes an older data file that is damaged inside, and keeps its ids | fixed | `accidents::histories::a_plain_recovery_refuses_damage_inside_an_older_file` |
| [N](fixed/N-recover-forgets-ids-in-silence.md) | `recover --keep-all` forgets the ids of a lost flush without saying so | fixed | `accidents::histories::a_recovery_says_that_it_has_forgotten_the_ids_of_a_lost_flush` |
| [N](fixed/N-verify-calls-a-running-store-damaged.md) | `verify` calls a sound catalog damaged while nodes write to it | fixed | `system::slate_reader::tests::a_reader_sees_nothing_that_is_written_after_it_is_opened` |
| [KT5](fixed/KT5-two-tests-of-recovery-were-loosened.md) | Two tests of recovery were loosened | fixed | `accidents::salvage::control::a_damaged_object_of_the_catalog_is_named_with_its_cure` |
| [N](fixed/N-nodes-that-are-cut-off-together-stay-ready.md) | Nodes that are cut off together, or on a folder, stay ready for over 5 s | fixed | `nodes_that_are_cut_off_together_are_not_ready_within_5_s` |
| [N](fixed/N-a-413-keeps-out-another-tenants-exports.md) | One tenant's 413 keeps out another's large exports for 45 s | fixed | `a_request_that_can_never_fit_claims_no_room` |
| [N](fixed/N-the-tests-freeze-their-own-bucket.md) | The tests freeze their own bucket, and blame the server for the outage | fixed | `process::tests::starting_a_child_leaves_our_memory_alone` |
| [N](fixed/N-the-collector-and-a-writer-that-does-not-append.md) | Under `copytruncate` the Collector loses lines of a writer that does not append | fixed | `cli::follow::rotation::holes_cost_no_line` |
| [N](fixed/N-the-port-for-grpc-administers.md) | Without keys, the port for gRPC lets anyone change the retention | fixed | `clients::the_port_for_grpc_lets_nobody_administer_without_a_key` |
| [N](fixed/N-an-upload-is-refused-for-a-stale-claim.md) | A slow export is refused for another tenant's stale claim on memory | fixed | `memory::tests::a_slow_upload_is_not_refused_for_an_earlier_shortage` |
| [N](fixed/N-a-counter-after-a-number-makes-another-file.md) | `stratum ingest` stores a rotated file again if its counter follows a number | fixed | `ingest::file_identity::tests::histories` |
| [N](fixed/N-notes-of-an-older-loader-are-read-once.md) | What an older `stratum ingest` loads after the upgrade is stored again | ended | see its file |
| [N](fixed/N-distinct-on-ignores-a-subquerys-order.md) | `DISTINCT ON` ignores its subquery's order, and a sort shuffles the items of `unnest` | fixed | `sql::scripts::orders` |
| [N](fixed/N-statistics-differ-between-runs.md) | Variances, correlations and sums of distinct floats differ between runs | fixed | `sql::scripts::statistics` |
| [N](fixed/N-syntax-and-types-are-misread.md) | Rare syntax, types and comparisons are misread | fixed | `sql::scripts::unlisted` |
| [N](fixed/N-a-recovery-doubles-a-shuffled-retry.md) | A recovery doubles a retry that crossed the upgrade and was shuffled | fixed | see its file |
| [N](fixed/N-a-mistyped-store-leaves-a-folder.md) | A command with a mistyped `--store` leaves an empty folder | fixed | `accidents::histories::a_command_makes_no_folder_of_a_mistyped_store` |
| [N](fixed/N-a-lost-files-records-count-twice.md) | A lost file's records are counted twice once they are sent again | fixed | `accidents::histories::the_records_of_a_lost_file_are_stored_when_they_are_sent_again` |
| [N](fixed/N-an-old-ingesters-upload-is-a-stranger.md) | An upload of an older node under a new leader passes for another history's | fixed | `provenance::tests::a_file_is_accounted_for_only_by_the_epoch_that_wrote_its_version` |
| [N](fixed/N-a-backup-from-before-a-recovery-doubles-logs.md) | A backup that spans a recovery in doubt doubles logs without an identity | fixed | `accidents::histories::a_flush_from_before_a_recovery_in_doubt_is_not_doubled_by_a_backup` |
| [N](fixed/N-recover-forgets-a-replaced-flushs-ids.md) | `recover` forgets the ids of a replaced flush in silence | fixed | `catalog::recovering::tests::a_replaced_flush_that_is_gone_may_have_taken_ids_with_it` |
| [N](fixed/N-a-command-raises-the-format.md) | `stratum retention` raises the format of an older store | fixed | `accidents::histories::a_command_leaves_the_format_of_an_older_store_alone` |
| [N](fixed/N-a-paused-query-reports-sound-files-as-lost.md) | A query node that wakes from a long pause reports deleted files as lost | fixed | `losses::tests::a_read_that_was_paused_reports_no_missing_object` |
| [N](fixed/N-a-backup-lacks-a-linked-folder.md) | A backup by the runbook lacks a linked `data/` | fixed | none: only the runbook changed |
| [N](fixed/N-a-backup-misses-a-merge.md) | A recovery doubles records if a merge between two files is missing | fixed | `accidents::histories::a_backup_that_missed_a_merge_between_two_others_has_each_record_once` |
| [N](fixed/N-small-uploads-fill-a-shared-link.md) | Uploads of under 256 KiB fill a narrow link, and nearly every write is refused | fixed | `tests::small_uploads_learn_how_long_they_need` |
| [N](fixed/N-reads-never-leave-dead-connections.md) | Reads and large uploads go on picking dead connections | fixed | `transfer::tests::reads_of_data_leave_a_pool_whose_connections_have_all_died` |
| [N](fixed/N-an-emptied-spill-shortens-the-answer.md) | A spill that is emptied or damaged shortens or changes the answer | fixed | `spills::tests::a_spill_that_was_emptied_cut_or_overwritten_is_worth_a_retry` |
| [N](fixed/N-a-gateways-502-doubles-retries.md) | A gateway's 502 counts against stored ids, and retries are doubled | fixed | `only_the_buckets_own_error_counts_against_an_object` |
| [N](fixed/N-stamps-outlast-the-grace.md) | When a clock that was set back is believed, searches miss the logs that were stamped meanwhile | fixed | `accidents::present::no_log_is_missed_in_silence_once_a_clock_that_was_set_back_is_believed` |
| [N](fixed/N-a-sleeper-uploads-after-a-recovery.md) | A node that slept through a recovery uploads a file that is never collected | fixed | `the_invariants_hold_across_recoveries_whatever_else_is_lost` |
| [N](fixed/N-a-failing-endpoint-of-credentials.md) | A failing endpoint of credentials stops a node five minutes early | fixed | `an_endpoint_that_fails_or_hangs_stops_nothing_while_the_credentials_last` |
| [N](fixed/N-compactors-undo-each-others-setbacks.md) | Compactors of different sizes undo each other's setbacks | fixed | `compactors_of_different_sizes_that_fail_in_turn_give_up` |
| [N](fixed/N-a-receipt-has-one-range.md) | A request whose records lie over a retention apart can be doubled in part | fixed | `two_tries_are_both_known_though_a_record_between_them_was_refused` |
| [KT1](fixed/KT1-three-fault-tests-were-loosened.md) | Three fault tests were loosened (KT1 to KT3) | fixed | `reads_that_are_slower_than_writes_make_no_answer_stale` |
| [N](fixed/N-a-killed-recovery-costs-ids.md) | A recovery that is killed and run again forgets ids | fixed | `catalog::recovered_ids::tests::the_segments_that_an_attempt_merges_are_left_for_the_next` |
| [N](fixed/N-a-suspect-shows-another-error.md) | A suspect's search finds another service's error, or only an old one | fixed | `evidence::each_suspects_search_finds_the_errors_that_were_counted` |
| [N](fixed/N-suspects-blame-a-healthy-queue.md) | Suspects blame the consumer of a healthy queue | fixed | `evidence::a_queues_consumer_is_a_suspect_only_once_it_has_stopped` |
| [N](fixed/N-samples-miss-a-storm-of-equal-lines.md) | `/difference` and suspects miss a storm of equal lines | fixed | `evidence::a_storm_of_equal_lines_in_one_second_is_not_left_to_chance` |
| [N](fixed/N-a-differences-click-finds-other-rows.md) | A click on a difference finds other rows than were counted | fixed | `evidence::a_differences_term_finds_the_rows_that_have_its_value` |
| [N](fixed/N-only-matching-ignores-untraced-logs.md) | `only_matching` selects no log outside a trace | fixed | `evidence::only_matching_selects_logs_outside_traces` |
| [N](fixed/N-long-names-of-services-are-confused.md) | A service's whole name finds others that share its first 255 bytes | fixed | `evidence::a_whole_name_finds_one_of_the_services_that_begin_alike` |
| [N](fixed/N-a-negated-call-finds-what-it-excludes.md) | `-heartbeat()` finds the rows that it excludes | fixed | `search_readings::a_negation_never_finds_what_it_excludes` |
| [N](fixed/N-parse-misses-keys-and-misreads-values.md) | `parse` misses keys and misreads values | fixed | `search_readings::parse_reaches_keys_that_are_named_like_a_map_or_the_pattern` |
| [N](fixed/N-small-faults-of-searches.md) | Five small faults of searches and of `stratum search` | fixed | `search_readings::a_limit_keeps_the_first_of_tied_groups` |
| [N](fixed/N-a-used-node-refuses-sql.md) | A used, idle node refuses SQL that a fresh one answers | fixed | `tests::reruns::caches_give_way_before_a_statement_is_called_too_large` |
| [N](fixed/N-a-small-used-node-says-try-again.md) | A used, idle node of 512 MiB says "try again" for as long as it is asked | fixed | `cache::tests::a_small_cache_has_few_reads_of_its_disk_under_way` |
| [N](fixed/N-lines-that-look-like-steps.md) | A pasted line with `\| limit` in it, or a trace id of 16 digits, finds nothing | fixed | `search_readings::a_line_finds_itself_though_a_part_of_it_begins_like_a_step` |
| [N](fixed/N-jaegers-tag-finds-another-text.md) | Jaeger's tag `1.0` also finds the text `1` | fixed | `jaeger::a_tag_that_reads_as_a_float_finds_no_other_text` |
| [N](fixed/N-text-is-left-out-as-noise.md) | `stratum ingest` leaves out lines that quote a few bytes, or follow an archive | fixed | `ingest::noise::tests::whatever_has_no_checksum_that_holds_is_kept_and_reported` |
| [N](fixed/N-rotated-replicas-are-stored-once.md) | Replicas that are first loaded after their rotation are stored once | fixed | `ingest::file_identity::tests::histories` |
| [N](N-a-renumbered-file-in-a-mirror-is-doubled.md) | A short file that is renumbered in a mirror without times is stored again | proved | `ingest::file_identity::tests::histories` |
| [N](fixed/N-the-second-pass-misreads-lines.md) | A thread's name or a label gives the level, and a number in the message costs the time | fixed | `ingest::reading::tests::messages_that_begin_with_numbers_keep_their_times_before_an_older_generation` |
| [N](fixed/N-resolving-links-doubles-rotated-files.md) | The Collector stores rotated files twice if it resolves links | fixed | see its file |
| [N](fixed/N-small-requests-outgrow-the-collectors-reserve.md) | Small requests outgrow the room that the Collector's script reserves | fixed | `go::collector::outages::on_a_full_disk_tiny_requests_are_held_up_before_they_outgrow_their_room` |
| [N](fixed/N-the-collectors-script-miscounts-and-misses-a-stop.md) | The Collector's script miscounts a queue that has grown, and can miss a SIGINT | fixed | `go::collector::outages::the_script_takes_half_of_the_free_room_though_one_queue_has_grown` |
| [N](fixed/N-recover-drops-namesakes.md) | `recover --keep-all` drops records whose names a merged file has | fixed | `accidents::histories::a_flush_gives_no_record_up_to_a_namesake_in_an_older_merged_file` |
| [N](fixed/N-an-adopted-upload-doubles-an-old-nodes-retry.md) | In an upgrade, an adopted upload doubles a retry that an old node takes | fixed | see its file |
| [N](fixed/N-recover-forgets-how-far-logs-were-stamped.md) | After a recovery, a search up to `now` misses logs that a later clock stamped | fixed | `accidents::present::a_recovery_remembers_that_logs_were_stamped_by_a_later_clock` |
| [N](fixed/N-a-sparse-retry-reads-too-much.md) | A retry whose rows lie days apart reads all that is stored between them | fixed | `tests::a_retry_reads_nothing_that_lies_between_its_rows` |
| [N](fixed/N-new-writes-wait-for-anothers-retry.md) | New records wait for the files that another request repeats | fixed | `tests::new_records_do_not_wait_for_a_file_that_another_request_repeats` |
| [N](fixed/N-widths-and-powers-go-too-far.md) | A join's key is shifted at the wrong width, and everyday powers are refused | fixed | `sql::scripts::widths` |
| [N](fixed/N-stddev-of-many-groups-is-slow.md) | `stddev` of millions of groups runs out of time | fixed | `dialect::statistics::tests::one_accumulator_serves_all_groups` |
| [N](fixed/N-expressions-called-alike-are-confused.md) | In `unnest` and in a sort key, an expression is taken for another that is called alike | fixed | `sql::scripts::parentheses` |
| [N](fixed/N-a-maintenance-page-doubles-retries.md) | A gateway's page passes for damaged ids, and retries are doubled | fixed | `a_gateways_page_never_passes_for_damaged_ids` |
| [N](fixed/N-a-trace-lacks-disputed-records.md) | A search for a trace's id lacks records whose expiry is disputed, and is not stale | fixed | `accidents::present::an_answer_is_stale_if_only_one_of_two_clocks_hides_some_of_its_records` |
| [N](fixed/N-replicas-lack-lines-after-the-upgrade.md) | Replicas that c796b1d took for one file go on lacking lines after the upgrade | ended | see its file |
| [N](N-ingest-doubles-copies-that-it-knew.md) | `stratum ingest` stores copies again that c796b1d knew | proved | `ingest::file_identity::tests::histories` |
| [N](fixed/N-a-renamed-file-is-doubled-after-its-successor.md) | A renamed file without dates is stored again if its successor was loaded first | fixed | `ingest::file_identity::tests::histories` |
| [N](fixed/N-an-unfinished-archive-invents-lines.md) | An unfinished `.gz` that ends in zeros, or was appended to, gives lines that nobody wrote | fixed | `ingest::source::tests::an_unfinished_archive_gives_only_lines_that_were_written` |
| [N](fixed/N-a-message-moves-its-line.md) | A quoted date, a listing or a word like a zone moves lines by hours, or gets them refused | fixed | `ingest::reading::tests::a_listing_stays_in_place_wherever_it_lies` |
| [N](fixed/N-json-times-and-numbers-are-misread.md) | Times of JSON lines go unread in silence, `2.0` is stored as `2`, and a label gives the level | fixed | `ingest::reading::tests::the_common_layouts_are_read_rightly` |
| [N](fixed/N-counts-of-storms-fail-a-request.md) | The counts of storms make `/difference` and suspects run out of memory | fixed | `evidence::long_lines_that_all_differ_are_compared_on_a_small_node` |
| [N](fixed/N-late-calls-hide-a-dead-service.md) | A few late calls hide a dead service from suspects | fixed | `lags::tests::late_calls_excuse_only_as_many_as_they_explain` |
| [N](fixed/N-a-pasted-lines-pattern-finds-more.md) | Under a pasted line, a pattern's query can find more than was counted | fixed | `whole_line::tests::a_narrowed_line_keeps_the_punctuation_at_its_ends` |
| [N](fixed/N-jaegers-exponent-finds-a-text.md) | Jaeger's tag `1e+21` also finds the text `1e21` | fixed | `jaeger::a_tag_with_an_exponent_finds_the_float_and_no_text_that_is_stored_alike` |
| [N](fixed/N-a-gateways-page-acknowledges-a-put.md) | A gateway's page passes for a stored upload, or for a damaged object | fixed | `a_gateways_page_is_neither_an_object_nor_a_listing` |
| [N](fixed/N-a-lost-list-is-passed-over.md) | A lost list of ids is passed over for a fault of any segment | fixed | `a_lost_list_is_not_passed_over_for_a_segment_that_lies_elsewhere` |
| [N](fixed/N-numbers-fall-back-under-an-old-leader.md) | Snapshots' numbers fall back when a node of c796b1d takes the lead | fixed | see its file |
| [N](fixed/N-ctrl-c-drops-the-end-of-a-pipe.md) | Ctrl-C drops the last second of a pipe | fixed | `cli::reading::a_pipe_that_is_stopped_keeps_its_last_lines` |
| [N](fixed/N-logfmt-misses-coloured-keys.md) | `parse logfmt` misses coloured keys | fixed | `tests::a_key_is_found_whatever_its_colours_and_only_whole` |
| [N](fixed/N-a-rounded-decimal-changes-its-type.md) | `round(x::numeric, n)` matches nothing in a join or an `IN` | fixed | `sql::scripts::rounded_decimals` |
| [N](fixed/N-a-case-has-the-type-of-its-first-result.md) | A `CASE` is taken to have the type of its first result | fixed | `sql::scripts::case_types` |
| [N](fixed/N-a-cast-of-a-constant-has-no-name.md) | In `unnest` and in a sort key, `n / 4::double` is taken for `n / 4` | fixed | `sql::scripts::calls_made_alike` |
| [N](fixed/N-distinct-values-come-in-any-order.md) | `array_agg(DISTINCT x)` lists equal sets differently | fixed | `sql::scripts::aggregate_orders` |
| [N](fixed/N-numbers-have-other-digits.md) | Rounded numbers, long literals and booleans have other digits than in PostgreSQL | fixed | `sql::scripts::digits` |
| [N](fixed/N-a-time-does-not-come-back-from-a-number.md) | `CAST(avg(CAST(time AS BIGINT)) AS TIMESTAMP)` overflows, which c796b1d answered | fixed | `sql::scripts::numbers_as_times` |
| [N](fixed/N-more-everyday-statements-are-refused.md) | More everyday statements get a 400 in DataFusion's words | fixed | `sql::scripts::everyday_forms` |
| [KT7](fixed/KT7-tests-of-sql-were-loosened.md) | Tests of SQL were loosened, or passed unrun (KT6 and KT7) | fixed | `sql::expressions_and_queries_agree_with_postgresql_or_are_refused_by_name` |
| [N](fixed/N-a-cast-in-values-has-no-width.md) | A `BIGINT` in `VALUES` is shifted as an `INT` | fixed | `sql::scripts::widths` |
| [N](fixed/N-numbers-become-texts-in-a-case.md) | Beside an attribute, a `CASE` makes texts of numbers | fixed | `sql::scripts::case_types` |
| [N](N-forgotten-ids-double-retries.md) | After a recovery, logs without a uid are doubled when they are sent again | proved | `accidents::resending::records_whose_ids_are_lost_are_known_by_their_rows` |
| [N](fixed/N-a-flush-that-is-put-back-is-doubled.md) | A flushed file that is put back after a recovery doubles its records | fixed | `accidents::resending::a_flush_that_is_put_back_beside_its_merged_file_doubles_nothing` |
| [N](fixed/N-numbers-fall-at-a-recovery.md) | Snapshots' numbers fall at a recovery if the bucket's clock was once ahead | fixed | `a_recovery_numbers_its_snapshot_above_one_that_a_wrong_clock_gave` |
| [N](fixed/N-sudo-locks-a-node-out.md) | After `sudo stratum retention` on a folder, its node cannot lead | fixed | `what_root_makes_in_a_users_directory_is_that_users` |
| [N](fixed/N-recover-forgets-a-named-twin.md) | A recovery gives one id to the equal spans or uids of a block | fixed | `accidents::resending::so_is_each_of_the_equal_named_records_of_a_block` |
| [N](fixed/N-a-rewritten-file-of-keys-drops-logs.md) | A file of keys that is rewritten in under a second makes clients drop their data | fixed | `access::keys::an_export_is_told_to_retry_while_the_file_of_keys_is_empty` |
| [N](fixed/N-old-and-new-nodes-mix-their-readings.md) | Old and new nodes mix their readings of a line in one answer | fixed | `wire::tests::other_readings_of_lines_take_another_version` |
| [N](fixed/N-suspects-blame-a-batch-consumer.md) | Suspects blame a healthy consumer that works in batches | fixed | `lags::tests::a_consumer_that_works_in_batches_is_excused_until_its_next` |
| [N](fixed/N-the-resources-service-name-is-searched-apart.md) | `resource.service.name` is listed by one rule and searched by another | fixed | `evidence::the_resources_service_name_is_searched_as_it_is_listed` |
| [N](fixed/N-the-sidebar-counts-a-lines-own-keys.md) | After `parse json` the sidebar counts a line's own keys, and a click finds nothing | fixed | `evidence::the_sidebars_values_after_a_parse_are_those_that_its_filters_find` |
| [N](fixed/N-a-waterfall-takes-a-tag-for-the-status.md) | `stratum trace` takes an attribute for a span's status, and a link for its parent | fixed | `cli::answers::a_waterfall_has_the_stored_statuses_and_parents_and_says_what_it_lacks` |
| [N](fixed/N-a-command-deposes-a-lone-leader.md) | `stratum retention --store` makes a lone leader resign | fixed | `scenarios::a_command_that_cannot_reach_a_lone_leader_leaves_it_alone` |
| [N](fixed/N-repairs-take-the-lead-one-by-one.md) | `verify --repair` takes the lead once for each object | fixed | `operation::verify::the_repairs_of_a_stopped_store_take_the_lead_once` |
| [N](fixed/N-verify-passes-a-lengthened-file.md) | `verify` passes a file with bytes after its end | fixed | `operation::verify::bytes_after_the_end_of_a_file_are_damage` |
| [N](fixed/N-a-new-night-is-taken-for-a-touch.md) | A later night's equal lines are taken for a touch | fixed | `ingest::file_identity::tests::histories` |
| [N](fixed/N-a-reused-inode-is-taken-for-a-rename.md) | Without times of birth, a reused inode is taken for a renamed file | fixed | `ingest::file_identity::tests::without_births_only_its_path_shows_that_an_inode_was_not_used_again` |
| [N](fixed/N-a-second-signal-drops-the-end-of-a-pipe.md) | `timeout` or a hang-up drops the last second of a pipe | fixed | `cli::reading::a_pipe_keeps_its_last_lines_if_it_is_stopped_twice_as_timeout_does`, `a_pipe_keeps_its_last_lines_at_a_hang_up` |
| [N](fixed/N-a-member-t-gets-json-lines-refused.md) | A member `t` or `Time` gets JSON lines refused | fixed | `ingest::reading::tests::the_common_layouts_are_read_rightly`, rows "a booking" and "a quote" |
| [N](fixed/N-the-collectors-script-stops-listening.md) | A restart by the Collector's script leaves it deaf during an outage | fixed | `go::collector::outages::a_restart_by_the_script_does_not_wait_for_a_silent_node` |
| [N](fixed/N-the-collectors-script-fails-on-some-machines.md) | The Collector's script fails with many links, without a locale, or with an old Bash on a full disk | fixed | `go::collector::outages::the_script_needs_no_temporary_file` |
| [N](fixed/N-an-overlooked-ingester-asks-for-no-rows.md) | An ingester that ran through a recovery doubles the retries that were waiting on it | fixed | `accidents::resending::an_ingester_that_was_overlooked_doubles_no_record_that_is_known_by_its_row` |
| [N](N-deliveries-double-a-retry-in-another-history.md) | `recover --keep-all` doubles records that two histories got in different ways | no fix exists | `accidents::resending::a_flush_of_another_history_gives_way_to_a_stored_id_whatever_the_deliveries` |
| [N](fixed/N-sudo-locks-a-group-out.md) | After `sudo stratum recover`, a node that writes a folder through its group cannot lead | fixed | `what_root_makes_in_a_groups_directory_is_that_groups` |
| [N](fixed/N-restores-share-numbers-that-are-ahead.md) | Two restores of one backup share snapshots' numbers that are ahead of the time | fixed | `a_recovery_numbers_its_snapshot_above_one_that_a_wrong_clock_gave` |
| [N](fixed/N-logfmt-keeps-a-closing-bracket.md) | `parse logfmt` keeps a closing bracket in a value | fixed | `tests::a_value_ends_with_the_brackets_around_its_pair` |
| [N](fixed/N-a-page-without-ranges-doubles-retries.md) | A gateway's page that ignores ranges doubles retries | fixed | `a_gateways_page_is_neither_an_object_nor_a_listing` |
| [N](fixed/N-a-pages-416-passes-for-damage.md) | A gateway's 416 passes for a table that was cut short | fixed | `a_range_is_beyond_an_objects_end_only_if_the_bucket_says_so` |
| [N](fixed/N-unusual-replies-are-never-borne-out.md) | The bucket's own replies of an unusual form can be refused for good | fixed | `an_unusual_reply_waits_for_no_listing_of_other_objects` |
| [N](fixed/N-numbers-stay-split-after-an-upgrade.md) | After an upgrade, one node goes on numbering snapshots in its own way | fixed | see its file |
| [N](fixed/N-a-lost-list-takes-a-503-for-an-error.md) | A lost list of ids is passed over while one of its segments gets no answer | fixed | `a_lost_list_waits_for_a_segment_that_gets_no_answer` |
| [N](fixed/N-an-unpacked-copy-takes-its-archives-note.md) | A file beside an archive is taken for its unpacked copy | fixed | `ingest::file_identity::tests::histories` |
| [N](fixed/N-a-killed-recovery-raises-a-false-alarm.md) | A recovery that is killed and run again says that ids are forgotten | fixed | `catalog::recovering::tests::the_segments_of_killed_attempts_raise_no_alarm` |
| [N](fixed/N-a-union-of-three-swaps-columns.md) | A union of three swaps the columns of its second query | fixed | `sql::scripts::nested_unions` |
| [N](fixed/N-a-quotient-has-four-places.md) | A quotient by a wide decimal is cut off at four places | fixed | `sql::scripts::quotients` |
| [N](fixed/N-a-case-narrows-its-results.md) | A `CASE` narrows its results, and a float beside a decimal becomes one | fixed | `sql::scripts::floats_beside_decimals` |
| [N](fixed/N-a-tests-times-reach-a-whole-millisecond.md) | A test fails when its logs' times reach a whole millisecond | fixed | `durability::new_nodes_with_empty_disks_have_all_that_killed_nodes_acked` |
| [N](fixed/N-a-deleted-lock-frees-the-lead.md) | A folder's leader loses the lead to a newcomer when its lock is deleted | fixed | `election::lock::tests::a_leader_whose_file_is_deleted_is_the_one_that_leads_next` |
| [N](fixed/N-a-restored-spare-anchor-stops-writes.md) | After `cluster/` was copied back, emptying `probe/` stops all writes | fixed | `accidents::lifecycle::a_cluster_folder_that_was_copied_back_does_not_make_the_bucket_a_copy` |
| [N](fixed/N-small-tenants-starve-a-claim-on-ids.md) | Several tenants that each hold few ids keep out another's large batches | fixed | `registrar::room::tests::tenants_that_each_hold_little_do_not_keep_a_claim_from_being_met` |
| [N](fixed/N-the-collectors-script-misses-links.md) | The Collector's script misses hard links, linked folders and other links | fixed | see its file |
| [N](fixed/N-the-collectors-script-loses-a-signal.md) | The Collector's script can miss a SIGINT, or fail at a SIGTERM | fixed | `go::collector::outages::the_script_ends_well_whatever_it_is_doing_when_it_is_told_to_stop` |
| [N](fixed/N-suspects-are-refused-on-a-small-node.md) | A node of 1 GiB refuses suspects for ten minutes of logs | fixed | `evidence::a_node_that_cannot_hold_the_sample_as_one_answer_has_the_same_suspects` |
| [N](fixed/N-a-new-step-reads-an-old-snapshot.md) | The web UI answers a new `stats` step from the snapshot of the search before it | fixed | `web/e2e/figures.test.ts` |
| [N](fixed/N-a-server-span-shares-its-clients-id.md) | A server span with its client's id is misplaced, cannot be opened, and is not suspected | fixed | `tests::the_suspects_are_the_same_where_clients_and_servers_share_ids` |
| [N](fixed/N-an-unmounted-data-disk-takes-writes.md) | Writes are acknowledged into the mount point of a `data/` whose disk is not mounted | fixed | `folder_disk::tests::nothing_is_written_in_the_place_of_a_disk_that_is_not_mounted` |
| [N](fixed/N-a-decimal-misses-its-float.md) | A decimal misses the float that is nearest to it | fixed | `sql::scripts::floats_beside_decimals` |
| [N](fixed/N-a-decimal-modulo-one-is-zero.md) | A decimal modulo 1 is 0 | fixed | `sql::scripts::optimizer` |
| [N](fixed/N-a-joined-pattern-binds-otherwise.md) | `x ~ a \|\| b` binds otherwise, and `lag` drops its default's zone | fixed | `sql::scripts::grammar` |
| [N](fixed/N-a-float-in-a-filter-rounds-a-half.md) | A float in a `FILTER` changes how a half is rounded | fixed | `sql::scripts::case_types` |
| [N](fixed/N-tests-take-a-signal-for-its-effect.md) | Three tests fail when a signal or a count comes a moment late | fixed | `process::tests::a_child_has_stopped_when_its_pause_returns` |
| [N](fixed/N-a-replica-without-a-number-is-stored-once.md) | `stratum ingest` takes `worker.2.log` for a copy of `worker.log` | fixed | `ingest::file_identity::tests::histories` |
| [N](fixed/N-four-small-misreadings.md) | `stratum ingest` misreads two kinds of level, a dated name and an encrypted file | fixed | `ingest::reading::tests::the_common_layouts_are_read_rightly` |
| [N](N-a-long-file-that-is-touched-and-rotated.md) | A long file without dates is stored again if it is touched or grows as it is renamed | proved | `ingest::file_identity::tests::histories` |
| [N](fixed/N-a-warning-after-a-hang-up-drops-lines.md) | A warning after a hang-up drops the end of a pipe | fixed | `cli::reading::a_warning_that_cannot_be_written_stops_no_load` |
| [N](fixed/N-a-pipe-borrows-its-first-lines-date.md) | A whole pipe borrows a date of its first line, until that expires | fixed | `ingest::reading::tests::mixtures::a_doubtful_time_of_a_pipes_first_line_is_not_lent_to_those_after_a_pause` |
| [N](fixed/N-large-requests-outgrow-the-collectors-reserve.md) | Large requests outgrow the room that the Collector's script reserves | fixed | `go::collector::outages::the_script_reserves_more_for_tiny_requests_before_they_need_it` |
| [N](N-the-collector-drops-a-batch-for-one-value.md) | One odd value in JSON costs its whole batch at the Collector | a limit of the Collector's own | `go::collector::values::a_value_that_is_nested_deep_costs_no_record`; open: `known_issue_a_deep_value_of_a_link_costs_its_batch`, `known_issue_a_value_of_the_wrong_type_costs_its_batch` |
| [N](fixed/N-nginx-refuses-the-collectors-batches.md) | Behind nginx at its defaults, the Collector's large batches are dropped | fixed | `go::collector::values::requests_are_cut_to_the_largest_record_that_a_node_takes` |
| [N](fixed/N-logfmt-cuts-a-value-at-anothers-bracket.md) | `parse logfmt` cuts a value at a bracket that is not around its pair | fixed | `tests::a_value_ends_with_the_brackets_around_its_pair` |
| [N](fixed/N-trace-cannot-draw-a-deep-resource.md) | `stratum trace` cannot draw a trace whose resource has a deeply nested attribute | fixed | `trace::tests::a_service_is_named_as_in_searches_whatever_else_its_resource_has` |
| [N](N-nginx-resets-the-collectors-requests.md) | Behind nginx at its defaults, the Collector drops a request that stalls for a minute | a limit of the Collector's own | `go::collector::outages::a_request_that_a_balancer_resets_is_dropped` |
| [N](fixed/N-a-bad-sector-passes-for-an-outage.md) | A bad sector in a folder is taken for an outage for ever | fixed | `folder_sectors::tests::only_what_a_working_disk_keeps_failing_to_read_is_damage` |
| [N](fixed/N-old-ids-outlive-their-loss.md) | Ids from before a loss are put back, and records that are sent again are not stored | fixed | `accidents::resending::old_ids_that_are_put_back_without_a_checkpoint_vouch_for_no_lost_row` |
| [N](fixed/N-an-overlooked-ingester-acknowledges-lost-records.md) | An ingester that runs through a recovery acknowledges a retry of what that gave up | fixed | `accidents::resending::an_ingester_that_was_overlooked_acknowledges_no_retry_of_what_a_recovery_gave_up` |
| [N](fixed/N-a-recovery-believes-a-wrong-clock.md) | A recovery believes a wrong clock at once | fixed | `accidents::clock::a_store_that_is_recovered_under_a_wrong_clock_loses_nothing` |
| [N](fixed/N-a-lost-file-doubles-its-requests-other-rows.md) | After a lost file, sending its requests again doubles their rows in other files | fixed | `accidents::resending::a_lost_file_costs_the_other_rows_of_its_requests_nothing` |
| [N](fixed/N-a-rows-id-depends-on-nested-keys.md) | After a recovery, a retry with its nested keys in another order is doubled | fixed | `accidents::resending::a_row_is_known_whatever_the_order_of_its_nested_keys` |
| [N](N-a-file-that-turns-up-doubles-named-records.md) | A lost file that turns up doubles the named records that were sent again | no fix exists in this format | `accidents::resending::a_file_that_turns_up_doubles_no_named_record_that_was_changed_on_its_way` |
| [N](fixed/N-a-recovered-merge-hands-on-no-ancestors.md) | `recover --keep-all` doubles rows that were merged again after an earlier recovery | fixed | `tests::recovery::a_merged_file_that_was_recovered_hands_on_its_ancestors` |
| [N](fixed/N-a-chart-renames-an-attribute.md) | The Chart tab offers a log's `duration_ns` as `duration` | fixed | `web/e2e/figures.test.ts` |
| [N](fixed/N-a-tests-lost-replies-hide-a-refusal.md) | Tests of the Collector wait in vain if a node refuses a request whose reply is lost | fixed | `go::collector::outages::a_backlog_is_neither_joined_nor_sent_all_at_once` |
| [N](N-left-out-merges-double-after-a-loss.md) | Within a day of a recovery, one lost file makes `--keep-all` double what that recovery left out | no fix exists | `accidents::resending::a_merge_that_was_never_listed_doubles_no_named_record` |
| [N](fixed/N-a-narrow-link-behind-nginx-never-drains.md) | Behind nginx, a backlog never drains over a narrow link | fixed | `otlp::progress::tests::a_body_with_a_connection_of_its_own_has_time_beside_other_slow_ones` |
| [N](fixed/N-java-does-not-retry-a-refused-stream.md) | Java's gRPC exporter does not retry a refusal for too many requests | fixed | `request_budget::tests::a_refused_grpc_call_gets_a_grpc_status` |
| [N](fixed/N-a-json-array-loses-its-nulls.md) | An array in JSON loses its `null` items | fixed | `otlp::tests::json_in_every_allowed_spelling` |
| [N](fixed/N-a-list-without-or-excludes-nothing.md) | `-service:(web, pay)` excludes nothing | fixed | `tests::a_list_of_values_without_or_is_refused` |
| [N](N-the-collector-acknowledges-json-that-it-skips.md) | The Collector acknowledges JSON that it does not read | a limit of the Collector's own | `go::collector::values::a_second_json_document_is_acknowledged_and_dropped` |
| [N](fixed/N-a-bare-mount-point-is-marked.md) | A disk that is late at an upgrade is refused, and its mount point passes for it from then on | fixed | `folder_disk::tests::a_mount_point_that_was_used_before_its_disk_came_does_not_pass_for_the_disk` |
| [N](fixed/N-a-span-whose-service-is-a-map-is-doubled.md) | A span whose `service.name` is a map is doubled across an upgrade | fixed | see its file |
| [N](fixed/N-recover-passes-another-file-under-a-listed-name.md) | `stratum recover` passes a sound file that has taken another's name | fixed | `accidents::salvage::files::another_sound_file_under_a_listed_name_counts_as_damage` |
| [N](fixed/N-sudo-keeps-the-catalogs-large-tables.md) | Large tables that `sudo stratum recover` writes stay root's | fixed | `folder::tests::what_root_uploads_in_parts_is_the_folders_owners` |
| [N](fixed/N-an-old-node-refuses-numbers-after-a-cold-start.md) | Old and new nodes refuse each other's snapshots after all catalog nodes were down | ended | see its file |
| [N](fixed/N-a-long-list-holds-the-collector-up.md) | A long list in one record holds its batch up at the Collector | fixed | `go::collector::values::a_long_list_holds_no_batch_up` |
| [N](fixed/N-a-killed-script-forgets-its-lowered-queues.md) | On a full disk, each start of the Collector's script lets a queue grow again | fixed | `go::collector::outages::the_script_refuses_a_queue_that_could_outgrow_its_room_unseen` |
| [N](fixed/N-a-reload-of-the-collector-skips-the-rewind.md) | A kill just after a SIGHUP loses the Collector's requests in flight | fixed | `go::collector::outages::a_hang_up_reloads_no_queue_though_the_settings_have_changed` |
| [N](fixed/N-a-new-long-file-is-taken-for-a-touched-one.md) | A later night's equal long text is taken for a touched, renamed or unpacked file | fixed | `ingest::file_identity::tests::histories` |
| [N](fixed/N-a-cut-frame-takes-part-of-a-line.md) | A zstd frame that is cut short takes part of a later line | fixed | see its file |
| [N](fixed/N-an-archive-of-copytruncate-is-doubled-at-the-upgrade.md) | After the upgrade from c796b1d, an archive of `copytruncate` is stored again | ended | see its file |
| [N](fixed/N-an-expired-grafana-file-is-stored-as-todays.md) | An expired file of Grafana's JSON is stored as today's | fixed | `ingest::reading::tests::the_common_layouts_are_read_rightly`, row "Grafana, expired" |
| [N](fixed/N-a-coerced-decimal-rounds-to-even.md) | A decimal beside an average or a quotient rounds a half to even | fixed | `sql::scripts::case_types` |
| [N](fixed/N-a-decimal-is-slow-to-become-a-float.md) | A decimal is slow to become a float | fixed | `dialect::decimals::tests::a_decimal_becomes_the_float_that_its_digits_are_read_as` |
| [N](fixed/N-a-plus-and-computed-places.md) | `2 ^ +3 ^ 2` binds otherwise, and `round(d, 1 + 1)` shows ten places | fixed | `sql::scripts::grammar` |
| [N](fixed/N-ilike-misses-a-dotted-i.md) | `ILIKE '%i%'` does not find `İ` | fixed | `sql::scripts::ilike_finds_an_i_in_a_dotted_capital` |
| [N](fixed/N-a-crashed-store-is-taken-for-a-backup.md) | A crashed store is taken for a backup, and an upload whose client had gone is committed | fixed | `ingest::tests::adoption`; open: `known_issue_a_crashed_store_that_is_copied_whole_commits_an_upload_without_an_identity` |
| [N](fixed/N-a-rename-in-one-tick-passes-for-a-copy.md) | A file that is made anew and renamed at once passes for a copy of the last one | fixed | `ingest::file_identity::tests::histories` |
| [N](N-renamecopy-is-doubled-file-by-file.md) | A file that `renamecopy` has rotated twice is stored again if it is loaded alone | proved | `ingest::file_identity::tests::histories` |
| [N](N-pinos-and-pythons-levels-are-confused.md) | pino's lines lose their level, and Python's get pino's | proved | `ingest::reading::tests::the_common_layouts_are_read_rightly` |
| [N](fixed/N-a-hung-data-disk-freezes-the-node.md) | While the mount of `data/` hangs, so does the whole node | fixed | `folder_hang::tests::a_disk_that_hangs_holds_up_only_the_requests_to_the_folder` |
| [N](fixed/N-a-sound-copy-of-a-recent-file-is-deleted.md) | The sound copy of a recent damaged file is ignored, and then deleted | fixed | `accidents::salvage::files::a_sound_copy_is_kept_in_the_place_of_a_damaged_file_that_no_checkpoint_listed` |
| [N](fixed/N-a-lost-bucket-uses-up-a-resignation.md) | A slow leader does not hand over if it lost the bucket in the last five minutes | fixed | `simulation::sickness::resignations::a_leader_that_had_lost_the_bucket_still_hands_over_when_it_is_slow` |
| [N](fixed/N-a-power-rounds-a-half-to-even.md) | A power of a decimal rounds a half to even | fixed | `sql::scripts::case_types` |
| [N](fixed/N-a-retention-flag-is-ignored-in-silence.md) | `--retention` and `--grace` are ignored in silence, and `1m` is taken for a minute | fixed | `retention::a_flag_that_an_existing_store_would_ignore_is_refused` |
| [N](fixed/N-times-without-a-zone-are-taken-for-utc.md) | Times without a zone are taken for UTC, in silence | fixed | `tests::zones` |
| [NX10](fixed/NX10-text-that-comes-as-bytes.md) | Text that arrives as bytes is shown as base64, and no word finds it | fixed | `rows::as_sent::tests` |
| [NX11](fixed/NX11-a-line-that-a-runtime-cut.md) | A line that Docker or CRI cut at 16 KiB is stored as several logs | fixed | `containers::tests` |
| [NX16](fixed/NX16-slatedb-opens-though-fenced.md) | SlateDB 0.18.0 opens though it was fenced during its replay | fixed | `system::slate::tests::an_opening_that_is_fenced_during_its_replay_fails` |
| [NX17](fixed/NX17-a-bucket-lists-in-no-order.md) | A bucket may list in no order, and only by whole folders | fixed | `id_segments::tests::a_listing_is_left_early_only_while_it_is_in_order` |
| [NX9](fixed/NX9-a-json-line-with-nan-loses-its-fields.md) | A JSON line with `NaN` loses its service, trace and fields | fixed | `tests::objects::a_value_that_is_no_json_costs_a_line_none_of_its_fields` |
| [N](N-edges-of-the-new-inputs.md) | Four edges of the new inputs | partly fixed | see its file |
| [N](N-some-dated-layouts-count-as-untimed.md) | `stratum ingest` takes some dated layouts for untimed, and stores them again after rotation | fixed for every layout whose time is read | `ingest::file_identity::tests::histories` |
| [SE12](fixed/SE12-mistyped-values-that-are-still-taken-literally.md) | Some mistyped values are still taken literally, and other corners of searches | fixed | see its file |
| [N](fixed/N-a-backup-of-a-partly-restored-store.md) | A backup of a store that was just partly restored lacks its last commit | fixed | see its file |
| [N](fixed/N-a-fast-crash-loop-ranks-after-its-callers.md) | A fast crash loop ranks after its callers | fixed | `suspects::so_does_one_that_crashes_every_few_seconds_but_not_a_job_that_always_ends_fatally` |
| [N](N-an-old-recover-misreads-parsed-rows.md) | the last release's `recover` forgets the retries of rows that this one parsed | open | see its file |
| [N](N-equal-times-of-lines-interleave.md) | Lines of one time interleave across requests | fixed for `/api/v1/lines` | see its file |
| [N](N-exact-dependencies-fail-on-a-busy-store.md) | `/api/dependencies` fails on a few million spans | open | see its file |
| [N](fixed/N-pages-across-releases-repeat-rows.md) | pages that go through old and new nodes repeat and skip rows | fixed | `search_reach::pages_do_not_go_on_from_a_release_that_finds_other_rows` |
| [N](fixed/N-some-sums-divide-as-integers.md) | Some sums still divide as integers | fixed | see its file |
| [N](fixed/N-an-upload-after-a-recovery-is-a-stranger.md) | An upload between a recovery and its first leader passes for another history's | fixed | see its file |
| [N](fixed/N-two-files-can-get-one-name.md) | Two files can get one name, and one of them is lost | fixed | `catalog::tests::names::no_two_names_of_one_version_are_equal` |
| [N](fixed/N-a-paused-adoption-doubles-a-retry.md) | An adoption that is paused past the id window doubles a retry | fixed | `tests::late_retries::an_adoption_that_was_paused_past_the_window_doubles_no_retry` |
| [N](fixed/N-a-slow-close-hides-an-outdated-catalog.md) | A node on an outdated catalog does not exit, if that closes slowly | fixed | `simulation::recoveries::an_outdated_catalog_is_reported_however_slowly_it_closes` |
| [N](fixed/N-one-row-cancels-two-logs-without-a-time.md) | After the id window, one stored log without a time cancels two equal ones | fixed | `rows_leave_out_all_that_expired_ids_would_and_nothing_that_is_not_stored` |
| [N](fixed/N-a-refused-recovery-uploads-a-file.md) | A recovery that refuses has uploaded a file | fixed | `simulation::seeds::the_invariants_hold_while_files_travel_with_their_commits` |
| [N](fixed/N-a-copy-is-spent-on-a-twin-that-is-kept.md) | Rows keep a log without a time that ids would leave out | fixed | `selection::tests::by_rows::a_stored_log_without_a_time_is_not_spent_on_a_twin_that_is_kept` |
| [N](fixed/N-lost-tombstones-undo-a-purge.md) | A recovery without a purge's tombstones brings its records back | fixed | `accidents::purges::no_purge_is_undone_in_silence_for_want_of_its_tombstones` |
| [N](../ledger.md) | More copies of a repeated record are left out than are stored | fixed | `selection::tests::by_rows::one_stored_log_cancels_one_however_many_pairs_it_lies_under` |
| [N](../ledger.md#three-other-questions-of-identity) | One `_id` makes a whole bulk request pass for a retry | fixed | `inputs::tests::a_document_is_left_out_only_if_it_is_certain_to_be_a_retry` |
| [N](fixed/N-an-outage-makes-a-certain-retry-count-as-rejected.md) | An outage makes a certain retry count as rejected | fixed | `tests::late_retries::an_outage_never_makes_a_certain_retry_count_as_rejected` |
| [KN128](fixed/KN128-an-unmasked-service-doubles-retries.md) | A retry is doubled, or undoes a purge, after its service's name is masked otherwise | fixed | `tests::masking::a_late_piece_is_known_however_its_service_was_masked_and_is_now` |
