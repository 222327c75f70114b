# N: The Collector's script misses hard links, linked folders and other links

- **State:** fixed
- **Found by:** reading, and a run under kills that doubled 20 lines
- **Test:** none: the code is gone

## How it showed
With a hard link to the current file, as `rotatelogs -L` makes it, 1,365 of 9,025 lines were stored twice. With a symbolic link that was moved every second, nine of 210 starts did not exclude it, and each doubled about 20 lines.

## Cause
[The script](N-the-collector-reads-a-file-and-its-link.md) looked only at names that were symbolic links themselves, in the patterns of the receiver named `file_log`, as Bash reads them. Braces in `exclude` stood for anything, and so could keep it from excluding any link, as a tester of 08b98cd found. And a start went by one look, which can fall between the steps of a rotation.

## Fix
It excludes every further name of a file, for each receiver. Two names are one file if they resolve to one path, or share an inode that has several links. It expands braces, and follows links to folders in `**`, as the Collector does.
A start excludes what either of two looks has found. In 258 starts of the same runs, with both kinds of link, no line was doubled.

## Cost
A restart for each new name of those kinds. A name that is spelt with `//`, `./` or `../` is left alone, as is one that only a pattern with both braces and an escape finds.

## How it ended
The Collector [no longer reads files](../../the-collector-without-files.md), so the script's handling of links is deleted, with those tests.
