# SX2: Blank lines of syslog take a node past its memory

- **State:** fixed
- **Test:** `inputs::syslog::frames::tests::blank_lines_are_no_frames`

Found by independent testing. A hundred connections with 1 MiB of line breaks each took a node of 512 MiB to 884.

**Cause.** A write listed 32 bytes for each frame, blank or not, and only their text was charged.

**Fix.** Blank lines are no frames, and a write has at most 4,096.

**Cost.** Messages under 64 bytes take more than one write for 256 KiB.

The test was written with the fix, and was not seen to fail. The script that first showed the bug holds now.
