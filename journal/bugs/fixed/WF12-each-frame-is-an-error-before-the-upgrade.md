# WF12: Below level 3, each frame of a stack trace is an error

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `ingest::tests::joined_lines::a_line_that_cannot_be_joined_does_not_keep_its_first_lines_level`

## How it showed

Before `stratum upgrade`, five errors with their traces were stored as 160 errors.

## Cause

`stratum ingest` gives each further line its first line's level, and a node below level 3 joins nothing.

## Fix

Such a node drops the level of a line that asks to be joined, once mutes and retention rules have judged it.

## Cost

None. A node of release 0.3 or 0.4 still keeps that level.
