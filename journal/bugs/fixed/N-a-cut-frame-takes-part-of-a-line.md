# N: A zstd frame that is cut short takes part of a later line

- **State:** fixed
- **Found by:** a tester of the fix of [text that is left out as noise](N-text-is-left-out-as-noise.md#a-third-pass)
- **Test:** `ingest::noise::tests::a_frame_that_is_cut_short_takes_none_of_the_text_after_it`, which was seen to fail without the fix

## How it showed
In `cat a.log cut.zst b.log`, a line of `b.log` lost its start, if the frame had no checksum. 08b98cd keeps it.

## Cause
A block that is not compressed takes any bytes, so the frame seemed to end soundly within the text.

## Fix
Only a frame with a checksum, as the `zstd` command writes it, is unpacked to find its end. Any other is judged by its bytes, as before. So `any_line_is_kept_after_sound_gzip_or_zstd` now gives its frames a checksum.
