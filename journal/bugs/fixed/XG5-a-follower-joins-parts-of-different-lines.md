# XG5: A follower joins parts of different lines

- **State:** fixed
- **Found by:** independent testing, before any release had it
- **Caused by:** the fix of [WF10](WF10-a-line-that-is-rotated-within.md)
- **Test:** `shipper::follow::files::tests::the_kubelets_generations_follow_each_other_by_name_whenever_they_were_packed`, `logparse::containers::tests::a_part_from_another_file_is_joined_only_to_what_came_soon_after_it`

## How it showed

The kubelet rotated within a line several times, and packed the older files. The follower stored the start of one line with the end of another.

## Cause

Generations were ordered by their last writes, and an archive's is when it was packed. Nothing checked that the two parts belonged together.

## Fix

The kubelet's files are ordered by the times in their names. A part is also joined only to one that is dated within the next 10 s, which is the kubelet's default interval, so that a missing file cannot lie between them.

## Cost

Parts that are further apart stay two logs, as in release 0.4. So do those whose first file was packed before the follower read it.
