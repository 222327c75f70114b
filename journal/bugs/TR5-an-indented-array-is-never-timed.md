# TR5: An indented JSON array never counts as timed or unique

- **State:** partly fixed
- **Test:** `ingest::file_identity::times::tests::an_indented_array_is_timed_by_the_times_of_its_own_objects`, `known_issue_an_indented_array_never_becomes_unique`

Found by independent testing. An export as `jq .` writes it was stored twice after `zcat`, and after a copy to another folder. Release 0.2 does the same.

**Cause.** A text's times are sought line by line, and a member on a line of its own is neither an object nor a log's header.

**Fix.** In a file that begins as an indented array, each of an object's own members is read as an object. So the file is timed, and is known after packing, unpacking and rotation. A nested member does not count, since it may be a date of the program's own.

**Still open.** It is not unique, so a copy in another folder is stored again, with the command's notice. The uids of a file's lines depend on where it becomes unique. Any such file that 0.2 has loaded would get other uids, and be stored again by the next load. That would trade this double for a commoner one, so it was not built.

The first test was written with the fix. The script that first showed the bug now holds after `zcat`.
