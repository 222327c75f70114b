# N: A phrase of over 64 bytes can miss the rows that have it

- **State:** fixed
- **Test:** `search_corners::a_long_phrase_is_found_wherever_it_starts`, and `keys::tests::two_joined_words_are_no_id_in_a_long_needle` and `keys::tests::ids_do_not_depend_on_where_the_windows_fall` in `stratum-format`

## How it showed
A quoted user agent from a real access log, which ends in `Safari/535.19 Silk-Accelerated=true`, found nothing, with a 200. So did `has_token` of it. One word shorter, it found both its lines.
Of 4,874 tests of stored texts by pieces of themselves, three missed their row: `has_token` of a body and of an attribute, and a `LIKE`.

## Cause
Ids are looked for in windows of 64 bytes. A quick filter picks the tokens that may end an id, and lets the first token of a window through, since it cannot see what comes before.
The exact rule for such ids as `user_4821` left it to that filter to demand a digit. So `Silk-Accelerated` was an id if a window happened to start at `Accelerated`. A window did so in the phrase,
and not in the stored line. The index had no such key, and every file was ruled out. The property test of keys had needles of at most 30 characters.

## Fix
The exact rule demands the digit itself. A property test now holds that the filter changes no id, on texts of many windows.

## Cost
None. Indexes and filters that are stored already have every true key, and a few more that nothing asks for, so they stay right.

## Review
A second engineer had e3ae1b8 and 646a48f each write and index some 4,000 long lines, and looked for 1,200 long pieces of them with this build. None missed its row.
The three tests failed without the fix.
