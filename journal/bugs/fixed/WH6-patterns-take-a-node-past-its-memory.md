# WH6: Many tenants' patterns take a node past its memory

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `ingest`, `the_maskers_of_many_tenants_keep_to_the_budget_and_a_busy_one_stays`

**What happened.** With 150 tenants of twelve patterns each, a node of 512 MiB held 708 MiB.

**The cause.** Each tenant's compiled patterns were kept for good, and the library kept their caches for each thread.

**The fix.** The caches are ours, so that they can be measured. Compiled maskings keep to an eighth of the ingester's memory, and the least recently used go first.

**What it costs.** A tenant whose masking was evicted waits for it to be compiled again.
