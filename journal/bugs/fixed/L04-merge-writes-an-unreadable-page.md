# L04: A merge writes a page that no reader accepts

- **State:** fixed
- **Test:** `tests::limits::many_short_keys_beside_long_shredded_ones` in `compact`, and `data::chunk_writer::tests` in `format`

## How it showed
Records with a thousand short keys each were readable until a merge rewrote them with a page of over 64 MiB. The attributes of the whole row group were then out of
reach, the inputs were deleted, and `stratum verify` said "No damage".

## Cause
Every list of keys in a Variant repeats the shredded keys, and a pair takes some bytes beside its text. A row group's weight counted neither. Only readers knew the
limit on a page, and `verify` compared checksums without decoding.

## Fix
- The writer checks each page and the footer against the constants that readers use, and fails the job rather than pass one.
- A pair weighs four bytes more, which keeps new pages to about 40 MiB.
- Readers accept 128 MiB. The old writer could reach 105 MB, so the files that it wrote are read again as they are.
- `verify` decodes every row, block and segment. It had not even compared the checksums of a summary's segments.
- `tests::limits` takes records near each limit through every kind of job, and decodes all that they write.

Merged data files are not decoded again before the swap. That would repeat a good part of each merge, to check limits that the writer has checked.

## Cost
`verify` now needs processor time, on all cores. Row groups of records with hundreds of attributes end a little sooner.

## Review
A second engineer reran the first case, and served a store that e3ae1b8 had spoilt this way: its rows were read again. Exports of 1 MB span names, 100,000-element arrays,
8,800 resource keys and millions of distinct keys or ids were flushed and compacted, and `verify` decoded all that was written. The test in `compact` fails with the old weight and limit.
