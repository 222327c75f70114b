# CV33: Another engine that reads all of `data/` counts merged files twice

- **State:** proved impossible
- **Test:** none

Found by reading the manual, which says that the files are standard Parquet.

A bucket changes one object at a time. A merge that deleted an input before it wrote its output would lose rows in a crash, so for a while both are there, and an engine that reads every file counts their rows twice. Likewise a first try must be uploaded before it is known whether its commit will come. No layout avoids either.

Only the catalog knows which files are live, and the manual says so. An engine gets each row once through a node's SQL. To publish the catalog as an Iceberg table would be a feature.
