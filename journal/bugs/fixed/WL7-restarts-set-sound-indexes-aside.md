# WL7, KA10: Four restarts set two sound indexes aside for a week

- **State:** fixed
- **Test:** in `compact`, `tests::poison::a_compactor_that_is_stopped_takes_its_setbacks_back` and `policy::setbacks::tests::what_only_kills_have_set_aside_is_tried_again_on_the_next_day`. They were written with the fix, and only the independent script was seen to fail

## How it showed
Two fault runs ended with two indexes set aside, after compactors had been killed. Independent testing then got the same from four SIGTERMs during one merge.

## Cause
A new compactor suspects each job whose inputs are older than itself, and records a setback before it computes. Only the job's end took that away, and a stop aborted the job. A pair is given up after three such setbacks.

## Fix
- A compactor that is stopped ends its jobs, and each takes its setback back. The node waits up to 2 s for that before it leaves the catalog.
- A setback that no certain failure has confirmed lapses at the end of the day. It is stored six days old, so the format is unchanged and earlier releases read it alike.

An hour was proposed. That needs a new field, and a job that really kills its process would then kill several nodes each hour.

## Cost
Such a job is tried again each day, and not each week. Three kills during one pair's merge can still set it aside until midnight UTC.
