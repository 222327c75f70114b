# TQ1: The outside judge leaves the audit trail out of a backup's count

- **State:** no bug of the product
- **Test:** none

A judged record said that five backups named 238 to 559 more records than they held (promise V82). Independent testing found the cause. With `--keys`, each change is now a log of the tenant `_audit`. A backup counts those, and the judge added up only its own tenants.

A backup of 100 logs and 7 saves named 107 records, and its restore had 100 and 7. Without the saves it named 100.

The judge's copy now also counts the restored trail, before it makes any change. It still demands equality.
