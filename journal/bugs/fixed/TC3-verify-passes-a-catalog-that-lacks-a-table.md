# TC3: `verify` passes a store whose catalog lacks a table

- **State:** fixed
- **Test:** `operation::verify::it_misses_no_table_of_the_catalog_that_a_node_needs`

Found by independent testing. Each family of keys has tables of its own, and `verify` read only those that a snapshot needs. It now scans every family.

The test passes. It was not seen to fail without the fix.
The script that first showed the bug now holds.
