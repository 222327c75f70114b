# TI4: A late reading of the bucket's clock sets `now` back

- **State:** fixed
- **Test:** `simulation::suspension::a_late_reading_of_the_buckets_clock_does_not_set_now_back`

## How it showed
Independent testing judged a record under faults. After the bucket had hung, 54 fresh answers up to `now` missed acknowledged logs. A pause of 7 s during the leader's reading of the bucket's clock repeats it at the defaults, for a minute. Release 0.2 has it too.

## Cause
A reading is a PUT and then a HEAD. It gives the time of the first, but was dated at the end of the second. Any reading that lagged by over 2 s was taken for a clock that had gone back, and beyond 5 s a node no longer trusts its own.

## Fix
A reading now carries how far it can lag, which is those 2 s and the time that it took. Only a greater lag means that the clock went back. A term's first reading has nothing to be compared with, so it is repeated once if it took over 2 s.

Correcting the first by the machine's own clock was rejected: the cluster's time must never be ahead, since rows expire by it.

## Cost
On a bucket where a PUT and a HEAD take over 2 s, a takeover takes that much longer. If both of a term's first readings are over 4 s late, `now` still lags until the next.
