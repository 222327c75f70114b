# WH3: Other tenants' masking blocks a tenant's mutes

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `catalog`, `no_tenants_rules_take_room_from_anothers`

**What happened.** Once 126 tenants masked 50 keys each, another could neither mask nor mute, and its ended mute was forgotten.

**The cause.** All tenants shared 128 KiB, and room was made with any tenant's ended mutes.

**The fix.** No mute is forgotten to make room. From feature level 4 the shared limit is gone, and only each tenant's own limits hold, which come to about 35 KiB.

**What it costs.** Every commit still writes all tenants' rules twice: about 260 KiB for those 126 tenants (computed). Storing each tenant's apart was not built, since a recovery takes the masking from the last commit's copy, and would need another way to be sure of it.
