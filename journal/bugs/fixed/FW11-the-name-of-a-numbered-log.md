# FW11: Rotation changes the file name of a numbered log

- **State:** fixed
- **Test:** `cli::follow::origins::a_number_stays_in_a_files_name_unless_rotation_added_it`

Found by independent testing. `ceph-osd.0.log` and `ceph-osd.1.log` both had the `log.file.name` `ceph-osd.log`, but a generation first found as `ceph-osd.0.log.1` had `ceph-osd.0.log`.

**Cause.** The attribute was the label's name, which is part of the uids and lacks one counter, whoever added it. A link's rotated targets likewise had the target's name, and not the link's.

**Fix.** The state keeps a name of its own for the attribute, made from the path that the pattern matched. A number before the extension is taken off only on evidence: a file without it, or one of the family that changed its number.

The test and the outside script fail with the command of 040acfe7, and pass now.
