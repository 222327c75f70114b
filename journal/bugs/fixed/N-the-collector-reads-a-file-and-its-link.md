# N: The Collector stores a file's first 16 KiB twice if `app.log` is a link to it

- **State:** fixed
- **Found by:** a tester of the fix of CL5
- **Test:** `cli::follow::rotation::all_names_of_one_file_are_one`

## How it showed
A program wrote to `app.log.20270104`, and `app.log` was a link to that, as cronolog and `rotatelogs -L` keep it. Until each file reached 16 KiB, nearly every line was stored twice: 110,100 rows for 58,500 lines. The settings of c796b1d stored each once.

## Cause
Since [CL5](CL5-the-collector-cuts-and-misses-lines.md), `include` has both names. The Collector drops a second name only if its first bytes equal the fingerprint that it saved for the first. Those of a short file that has grown do not, so it is read as a new one, and again after each quiet minute. With a name such as `app-2027-01-04.log`, the settings of c796b1d had the same fault.

## Fix
`collector.sh` excludes a link for as long as its file is included under another name. It takes the patterns from the Collector's `print-config`, looks twice a second, and restarts the Collector when two looks in a row call for other exclusions. The first and third tests fail with the script of 831e09a.

An earlier fix gave both readings the same uid. It covered only lines with times in files with dated names, and a tester found that `app.log-20270104` was not among those. It could lose a line of an overwritten file, and [doubled rotated files](N-resolving-links-doubles-rotated-files.md). It is gone, and so is `STRATUM_HAS_LINKS`.

## Cost
A restart for each new link of that kind. With 3,000 files the looks take about 8% of a core.

## Still open
The second or two before the script has seen a new link, and a Collector that is started without it.
No pattern tells a link from a file. To drop the lines that are read through a link would lose some, since the two readers swap positions.
Without dated names in `include`, lines are lost at the rotations of logrotate's `dateext`, log4j and Python, which is worse.

## Review
A second engineer renamed files while they were polled, and after a kill. [Both doubled lines](N-resolving-links-doubles-rotated-files.md) on machines that had no link.
A third tried 38 odd names, 1,000 links, upgrades and a frozen node. [The restart could take a minute](N-the-collectors-script-stops-listening.md), and [the script failed on some machines](N-the-collectors-script-fails-on-some-machines.md). Ten new links doubled 21 lines with times, where 831e09a, which had seen an earlier link, doubled none.

## How it ended
[`stratum ingest --follow`](../../following.md) has replaced `file_log` as our way to ship files. Two names of one inode are one file.
