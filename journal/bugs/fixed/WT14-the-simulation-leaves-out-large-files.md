# WT14: The simulation of compaction leaves a query's large files out of its bound

- **State:** fixed
- **Test:** `policy::simulation` in `compact`, by `settled_surplus_files_per_query`

A review found that the simulation [had changed its sampling](../../admission.md#what-failed) after a query had 25 files. The sample by rows that was then added did not count a service's large final files at all, so any number of those passed.

They are now bounded by their bytes. A query of that sample counts all its files, less as many as its own service's bytes in its own 15 minutes would fill at the size of a final file. The 99th percentile of that has the bound that the other files had. No earlier bound was loosened.
