# N: The Collector's script can miss a SIGINT, or fail at a SIGTERM

- **State:** fixed
- **Found by:** one of some 550 stops at random moments, which did not end
- **Test:** `go::collector::outages::the_script_ends_well_whatever_it_is_doing_when_it_is_told_to_stop`, which fails with the script of 08b98cd

## How it showed
A loop like the script's got 5,000 signals under Bash 5.2. It never ended after seven of the SIGINTs. After nine signals of either kind it exited with 2, for a syntax error in its trap. That kills the Collector, which then reads lines again.

## Cause
Bash can drop a SIGINT that comes as a command ends, and misreads a trap that it runs while it parses `$(…)`.

## Fix
The process that gets the signals only waits, and passes each on as a line in a pipe. A second process does the work, ignores signals, and stops once it reads one. It has a session of its own: without that, one of 4,000 SIGINTs to the whole group left a subshell spinning, though it ignored them.
At first the pipe's end was the sign. But a kill closes it too, an instant before the second process dies, so on a busy machine a kill could begin as a stop.

## Cost
One more process. If a further signal comes just as the script ends, its exit code can be 255.

## Review
A second engineer sent 71 signals at random moments, and each ended it with 0. SIGINT does nothing if the script inherits it as ignored, as after a script's `&`, since bash cannot catch it then.
