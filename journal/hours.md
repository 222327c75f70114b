# The end of an hour is no event

**The problem.** At the design load, the end of an hour [cut the store into tiny files](bugs/fixed/KN131-a-dense-hour-is-cut-into-tiny-files.md), and began a collapse. The files also rose all through each hour, and the whole hour was rewritten in one burst.
[The older simulations](compaction.md) could not show it: their flushes have a hundred grains, and the one at the full rate ends within an hour. Their bounds stand for quiet services and old traces, and a fix had to keep them.

`policy/simulation/design_load.rs` plays twelve writers, both signals and one record in 200 up to an hour late, through the real `plan` and `admit`. It had 12,565 files where real machines had 9,251, and then added 4,949 in a minute where they added 4,843. All figures here are from it, unless they are marked.

## The options

| least to most, by the minute | before | a floor on pieces alone | final files of 15 minutes | **chosen** |
|---|--:|--:|--:|--:|
| files that all services' last 15 minutes of logs open | 6,000 to 38,000 | 4,300 to 10,200 | 2,400 to 4,600 | 3,100 to 5,300 |
| their last hour | 14,000 to 84,000 | 5,000 to 20,000 | 3,800 to 6,200 | 5,900 to 8,700 |
| one service's last hour | 380 to 5,200 | 330 to 1,170 | 340 to 610 | 340 to 600 |
| merged files under 1 MB, at most | 78,000 | 3,600 | 990 | 7,000, most of them in settled hours |
| a quiet service's instant, three hours ago | 3 | 11 | 10 | 5 on average, and up to 10 |
| PUTs of merged files a second: mean; worst minute | 61; 240 | 44; 90 | 37; 44 | 40; 58 |
| cores for later merges: mean; worst minute | 17; 40 | 18; 39 | 15; 26 | 18; 35 |
| rewrites of a row | 3.97 | 4.02 | 3.56 | 4.09 |
| older simulations that fail, of nine | 0 | 2 | 7 | 0 |

The first three columns are from an earlier study with the same model. Its proposal was the third: finish each range when it fills a file, and never settle an hour. That is the simplest and the cheapest, but a quiet service's day then lies in 306 files where it lay in 43.

## What was built

1. **Late files have pools of their own.** A file that reaches over a minute out of a dense hour goes with the others across that turn of the hour. So the hour is quiet as it ends, and its files stay an hour wide.
2. **Cuts have a floor.** A piece under 16 kB stays with its neighbour. Files with under 32 kB for each range that they meet are not cut, and nothing waits for them. Those across over 64 ranges are cut in steps.
3. **The densest ranges merge each quarter of an hour.** Where 16 files of a level do not reach the hour, one more merge is needed anyway. It now comes after 15 minutes and not 45, so the level before it is cut three times less finely.
4. **An hour settles a range at a time,** in the order of the services' names, at 64 MB a second or within 40 minutes. That goes by the time of its last row, so all compactors agree and a restart loses nothing.

Two cuts may still make a tiny file. A quiet service is parted from one that fills a final file, or it would lie in all of that one's. And once writes have stopped, the last cuts before a range's merge have no floor.

On real processes, in a model at a 37th of the size with late logs, the files fell from 2,861 to about 720 within two minutes of the hour's end, and at most 86 were under 16 kB. Before, they stayed at 2,300 to 4,300, of which 750 to 1,900 were that small.

## What failed

- **Pacing by the time that the pool took to fill** made a store of 40,000 records a second need 82 s to settle, where it had needed 19. Small pools need no pacing, hence the least rate.
- **One row from a fast clock stopped a pool from settling,** since its time had not come. Such files no longer count. We first blamed the floor and the new pools, and found it only by turning each change off in turn.
- **Sharing the way to the hour evenly between the last two merges** did not stop the rise. Light ranges never filled a file, and waited for their sixteenth.
- **The floor left a small compactor's quiet services in four files,** where three are allowed. A piece that keeps a tiny neighbour lies across a boundary, and cutting it again changes nothing. Hence the exception for a store at rest. While writes go on, about 250 such files under 1 MB stay from each hour.
- **Settling within 25 minutes,** with one quarter for all ranges, took 11 to 30 cores in means of five minutes, and 39 in the worst. With 40 minutes, and a quarter of 10 to 20 minutes by each range's name, it is 13 to 26.

## The day and two midnights

The last column is of 26 hours, without the first. Files of the last hour and cores are level throughout, and a day leaves about 53,000 files where it left 45,000.

**That run, `a_day_and_two_midnights`, fails three of the bounds that were set beforehand from shorter runs.** They were left as they are, and it has not been run again. The 215 minutes that CI runs keep them all.

| bound | what happened |
|---|---|
| At most 40M rows without a summary, where 35M are usual | It was passed at 04:22. By how much, and whether again, was not printed |
| No cut under 16 kB | Two minutes of 1,560 had one, of 4 and of 14 kB. Probably a quiet service was parted from a busy one, but that was not checked |
| At most 1,500 files under 1 MB, and 3 more each minute | It is about 4 a minute, so 69 minutes from 18:06 on were over |

## What it costs

Late rows no longer join their hour's files. Until the day ends, a quiet service's instant therefore lies in about twice the files, and so does an old trace. Those are read side by side, but they were not timed.
An hour takes up to 40 minutes to lie by service, and `compaction_backlog` counts its files meanwhile.
