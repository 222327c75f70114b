# KN131: The end of a dense hour makes tens of thousands of tiny files

- **State:** open
- **Test:** none; [half an hour on real machines](../half-an-hour.md#the-turn-of-the-hour)

At 1.9M records a second, an hour that had only 23 minutes of data ended. The store went from 9,251 files to 14,094 in a minute, and to 33,768 in nine. The new files had a median of about 20 kB.
Hardly any range was merged until writes stopped. Then the store fell to 889 files in two minutes.

**The cause, read from the code.** `compact/src/policy/levels.rs` settles a large pool by first cutting each wide file at the boundaries of all the ranges of services that it meets, of which there are hundreds. A range is not merged while a file across it waits to be cut.
Late rows keep bringing the old hour new wide files, so the cutting goes on and the ranges go on waiting. The policy's simulation does not bound the files of that moment.

**What might fix it,** untried: leave files that arrive after the settling has begun in a pool of their own, and cut a small file into a few wide ranges and not into hundreds.
