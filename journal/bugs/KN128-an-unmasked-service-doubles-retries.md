# A retry is doubled after its service's name is masked otherwise

**Open.** It came with [masking](../masking.md).

**What happens.** A pattern masks part of a service's name, and records are stored under the masked name. The pattern is then changed or removed. A retry that its ids no longer settle, because it was cut anew or came after the id window, is stored again. If the records were purged, they return.
[One run](../testing-masking.md) doubled about 480 records, and brought four purged pairs back. Its pattern matched the services `uid` and `span` by accident.

**The cause** (from the manual's account, not traced in the code). Such a retry is compared with stored rows and tombstones, which are found by service. The name that an earlier setting gave is no longer known.

**Cures, none built.**

- Keep the earlier settings that masked a name, and seek a record under each name that they give.
- Mask a service's name only for cards, whose masking never changes, and refuse a write whose service matches a pattern.
