# KN131, WL6: The end of a dense hour makes tens of thousands of tiny files

- **State:** fixed in simulation and on one machine. It has not been run on real machines since
- **Test:** in `compact`, `policy::simulation::design_load::the_end_of_a_dense_hour_is_no_event`, whose model reached 149,000 files without the fix, and `policy::ranges::tests::no_range_is_tiny_unless_it_is_parted_from_a_busy_service`

## How it showed
In [half an hour on real machines](../../half-an-hour.md#the-turn-of-the-hour) at 1.9M records a second, an hour that had only 23 minutes of data ended. The store went from 9,251 files to 14,094 in a minute, and to 33,768 in nine. The new files had a median of about 20 kB. Hardly any range was merged until writes stopped.
Independent testing then showed it on one machine, and in a simulation found it to be the steady state: it recurs for half of every hour. That simulation also found a longer burst after midnight (HD2), and a second one every third hour (HD3).

## Cause
- Late rows kept bringing the old hour wide files. Each was cut at the boundaries of all its ranges of services, however small it was, and no range merged while one waited.
- Growing cut every output to a 16th of a file, so the files rose by 330 a minute until the hour ended.
- All ranges of the hour then fell due at once.

## Fix
Late files have pools of their own, cuts have a floor, the densest ranges merge each quarter of an hour, and an hour settles a range at a time. [hours.md](../../hours.md) has the options and the figures.

## Cost
Until its day ends, an instant of a quiet service lies in about 5 files, and up to 10, where it lay in 3, since late rows no longer join their hour's files.
