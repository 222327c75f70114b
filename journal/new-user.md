# Following the manual as a new user

**The problem.** Each feature has tests, but they run on prepared machines with prepared data, and none runs the manual's examples. So the README and the guide were followed command by command: two nodes with keys and TLS on the S3 stand-in,
a real Collector and Alertmanager, the machine's own `/var/log`, and three generated log files with an incident and a card number in them. Then the demo's screens were opened in Chromium. No load balancer was run, and Prometheus's settings were only checked by `promtool`.

The alert arrived with its link, `stratum suspects` named the right service from logs alone, and the backup had every record but the nine that were purged. These went wrong:

| what a user met | why no test saw it | what was done |
|---|---|---|
| Without a Collector installed, `collector.sh` reserved 14 GB of disk, ended with a shell's "not found", and left the reservation | The tests always have a Collector | It looks for the program first. The guide says how much it reserves |
| The README's first load refused 5,173 of 5,628 lines as older than the retention | Test logs are fresh, and a real `/var/log` is not | The trial starts with `--retention 10y` |
| The guide's Prometheus job named hosts that the guide's certificate does not | Found by reading | It sets `server_name` |
| `stratum retention 30d --rule …` answered only "The retention is now 30 days" | The test read the exit code | It counts the rules too |
| `stratum apply` drew a caret under an empty line for a mistake in a query | The test read only the message above it | It leaves the caret out |
| In a package, the manual's links to the journal and to ARCHITECTURE.md led nowhere | Links were only checked in the checkout | The packages have those too. Links to source files still need the checkout |
| A rule on latency said "1230000000 is above 500000000" | No test read such an alert's text | It says "1.23s is above 500ms". The unit comes from the search's answer, and is not guessed from a name |
| The demo's rule fired for `payments`, the true cause, while its chart left `payments` out among "1,369 smaller lines" | It takes over ten groups | See below |
| A rule's chart, and its link to Explore, ignored the rule's `services` | Found by reading | Both get a filter for them |

## Which ten lines a rule's chart draws

| rank the groups by | |
|---|---|
| their total, as other charts do | A quiet service with one burst has a small total, and that is exactly what a rule is for |
| whether they are firing now | Not built: a rule that is being written has no state, and the chart is for choosing its limit |
| their peak | Not built: it is the wrong end for `below` |
| **how far their worst point goes towards a limit, or beyond it** | Chosen. The incomplete first and last intervals do not count for `below`, since every count is low there |

The chart also showed a peak of about 110 beside an alert of 195. Both were right: the chart's intervals are fixed and the rule's window slides, and the incidents lay on both sides of 06:00.
Drawing the sliding window would take a search for each point, so the page explains the difference instead.

## Left as it is

- A limit on a duration is still typed in nanoseconds, and the list of rules shows it so. The chart's legend shows it with its unit.
- A rule whose window has two units, such as `1h30m`, has no chart.
- Both times that it was watched, a lone node on a folder logged an `ERROR` of SlateDB's as it stopped, about a flush that the stop had cut short. After a restart its record was there.

# A second walk, with masking and Loki's API

It began from a fresh clone of 2fa7db6f. **Nothing was compiled:** `make -n` showed the commands of `build`, `demo` and `test`, and an optimised binary of that commit took the place of the build. That binary had no web UI, so Chromium was given the built files beside the node's API.
The README's other five lines were run as written. `make deb` packed the binary, and the package was unpacked, not installed. Its node ran with the package's settings, in another folder and on other ports.

| step | result |
|---|---|
| The machine's `/var/log`, and 53,184 real lines of Apache, sshd and Kafka | All stored. Apache's eight counts by status equal awk's. Loading them again after masking was turned on stored nothing twice |
| 119 variants of four small files, as editors and spreadsheets would save them, under `--dry-run` | None was refused or crashed. An access log whose spaces are all no-break spaces gets no fields, and a line of JSON with text after it is read as text |
| `stratum mask`, and a purge of the card that had got in before | As the manual says. A reload did not bring the purged line back |
| `@myunisoft/loki`: labels, values, lines and metrics | Right. Its `series` found nothing, since that client sends `service_name` as `name` |
| TrainTicket's logs, followed while two of its recorded faults were replayed, with a rule on errors and a webhook | The fault that logs errors paged within a window, and its link showed those errors. The other logs none. It paged nobody, and without spans no suspect was found for it |

These went wrong:

| what a user met | why no test saw it | what was done |
|---|---|---|
| **"Find the cause" on an alert's link said that nothing stood out,** though the guide sends people just that way. The link has the incident's first window. A minute later the baseline had the rest of the incident | The tests select whole incidents | The panel then offers to compare with only the time before, which names the service |
| Pasted into zsh, the README's load got `#`, `add` and `--follow` as arguments. An interactive zsh, as on macOS, has no comments | Scripts do have them | The README's and the manual's commands have none |
| The README's wait for the node first printed an error about `--url` | It ends in success | It is silent |
| "Old logs need a new store", though `stratum retention 30y` let them in | The test held those words | The message offers both |
| `stratum mask` before `stratum upgrade` began with "the catalog was misused" | The test read only the advice after it | It says "refused this" |
| "31,977 traces against 14772" | | Both are grouped |

For the first, three other cures were weighed and not built. A link that ends at the present would no longer show the count that the alert quotes. A second search by the server, whenever it finds nothing, would change the measured rate of false suspects. And a baseline that always ends with the selection would lose half of the evidence about an incident that is over.

Left as it is:

- sshd's log, unpacked from an archive with a date of 1970, had no year that its times could be given. So its lines got the time of their arrival, and the command said so, but its hint is about `--date-order`. Its four `FATAL` lines then made it the first suspect for five minutes, before the true cause.
- `stratum retention 30y` answers with "10957 days 12 hours".
- A push to Loki's route of which some entries have expired is logged as refused, with an empty reason. The line before it has the reason.
