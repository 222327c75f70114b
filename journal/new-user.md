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
