# VA14: A lost boundary file has the leader repeat a PUT, in silence

- **State:** open
- **Test:** none

If `catalog/gc/manifest.boundary` is deleted, SlateDB repeats a PUT without a pause, and nothing is logged.
SlateDB 0.19.0 has the fix. Its schema only adds two optional fields, but 93 of its source files differ, and the catalog has not been tested on it.
