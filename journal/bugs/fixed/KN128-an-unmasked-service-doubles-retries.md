# KN128: A retry is doubled after its service's name is masked otherwise

- **State:** fixed
- **Test:** in `ingest`, `tests::masking::a_late_piece_is_known_however_its_service_was_masked_and_is_now`, `a_retry_of_a_lost_file_is_refused_however_its_service_was_masked_and_is_now` and `services_whose_names_are_masked_stay_apart`. All three were seen to fail

**What happened.** A pattern masked part of a service's name, and records were stored under the masked name. The pattern was then changed or removed. A retry that its ids no longer settled, because it was cut anew or came after the id window, was stored again. If the records had been purged, they returned.
[One run](../../testing-masking.md) doubled about 480 records, and brought four purged pairs back. Its pattern matched the services `uid` and `span` by accident.

**The cause.** Such a retry is compared with stored rows and tombstones, which are found by service. The name that an earlier setting gave was no longer known. The model test of retries did not see it, because its masking leaves services alone.
The same cause had a second effect, which nobody had reported. Before a retry is acknowledged, the node checks that its stored rows can still be read. It looked under the wrong name, found no file to read, and acknowledged the retry of a lost file.

| option | |
|---|---|
| Keep the earlier settings, and seek a record under each name that they give | The list grows for the life of the store, and so does each search |
| Mask a service's name only for cards, and refuse a write whose service matches a pattern | A pattern that matches by accident would stop a whole service |
| Mask a service's name only for cards, and let the others through | A leak |
| Store every masked service as `***` | One fixed name, but unrelated services become one |
| **Let the setting only choose among names that follow from the sent one** | Chosen. They are the name itself, the name with its cards masked, and `masked-` with a keyed hash. A retry is sought under each |

It needs no history and no new state. A tenant that has ever masked anything names twice as many services when a late retry is sought, and other tenants pay nothing.
A retention rule or a mute goes by the stored name. So a change that renames a service takes its new rows out of a rule that names it, as renaming it at the sender would.
