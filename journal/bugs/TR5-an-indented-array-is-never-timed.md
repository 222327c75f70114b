# TR5: An indented JSON array never counts as timed or unique

- **State:** partly fixed; the rest is no bug
- **Test:** `ingest::file_identity::times::tests::an_indented_array_is_timed_by_the_times_of_its_own_objects`, `a_copy_of_an_indented_array_is_known_if_its_times_have_fractions`, `an_indented_array_is_known_only_by_the_load_state`

Found by independent testing. An export as `jq .` writes it was stored twice after `zcat`, and after a copy to another folder. Release 0.2 does the same.

**Cause.** A text's times are sought line by line, and a member on a line of its own is neither an object nor a log's header.

**Fix.** In a file that begins as an indented array, each of an object's own members is read as an object. So the file is timed, and is known after packing, unpacking and rotation. A nested member does not count, since it may be a date of the program's own.

A copy in another folder is known by the load state, which has where the array's times had shown eight fractions of a second. The copy gets the original's label, so no uid changes.

**Still open.** A copy on another machine is stored again, and so is one of a file that release 0.2 loaded and that has not changed since. Uids that need no load state would differ from those that 0.2 gave, so each such file would be stored again by its next load. That would trade this double for a commoner one.

The first two tests were written with their fixes. The script that first showed the bug now holds.

**Outcome.** A file is new unless it is shown to be known. The manual states that reading, and `an_indented_array_is_known_only_by_the_load_state` now asserts it.

**To give uids that need no state, unless the state knows the file,** was considered later, and turned down. A mark is made of the text, the inode and its times, so today an unchanged file is known again *without* any state, as in a container that starts afresh for each load. The manual promises that.
Such a run cannot tell whether an earlier release has loaded the file, so it would store every array again. One file would also have two sets of uids, chosen by whether a state exists, so losing the state would double what it does not double today.
