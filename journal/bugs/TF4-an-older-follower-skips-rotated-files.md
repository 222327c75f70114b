# TF4: The follower of 0.2 skips rotated files if a new one made its state

- **State:** open
- **Test:** none
- **Caused by a fix:** FW2

## How it showed
Independent testing found it. A new follower created `--state-dir` and stopped. The log was rotated twice, and the follower of 0.2 then stored 200 of 300 lines. The usual way back, with a folder that 0.2 made, loses nothing.

## Cause
The marker of the first start no longer names its destination, so 0.2 finds none and takes its start for the first.

## What is left to try
Write the old marker too. That is code for an old program alone, so it was not added.
