# VA14: A lost boundary file has the leader repeat a PUT, in silence

- **State:** fixed
- **Test:** `a_lost_boundary_file_is_written_again_and_old_manifests_are_collected`, which was seen to fail without the fix

If `catalog/gc/manifest.boundary` was deleted, SlateDB 0.18 kept the version that it had cached, and repeated its conditional update without a pause. Nothing was logged, and no more manifests were collected.

SlateDB 0.19.0 has a fix, but 93 of its source files differ, and the catalog has not been tested on it. So the store that SlateDB sees now answers a refused update by trying to create the file.
That is safe, since a file that exists refuses this too, and SlateDB then reads it again. It costs one more PUT when two updates race. The clause can go when SlateDB is upgraded.
