# A flush of many distinct words takes an ingester past its memory

- **State:** fixed, and never released
- **Test:** `cutting_takes_bounded_memory_however_many_words_the_bodies_have`, which held 162 MB without the fix and 26 MB with it

An outside script sends one export of 60 MB, whose words never recur, to an ingester of 512 MiB. The node peaked at 559 and 557 MiB in two runs, and release 0.3 at 209 (measured).

The cause was [the sentences of a large flush](../../sentences-in-flushes.md). Their thread runs outside the account that meters the encoding, and their size was checked only after they had been cut and encoded.
Cutting now stops once the words take 16 MiB, about three times what those of the benchmark's largest flush take (computed). The file then has no sentences from that run of rows on, and its home cuts the bodies within the window's own budget.

Putting the thread under the account was turned down, since a flush that passed it would be refused for the sake of something optional.
