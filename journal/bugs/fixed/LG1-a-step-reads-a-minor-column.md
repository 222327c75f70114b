# LG1: A step reads an OTLP column where 0.1 read the attribute

- **State:** fixed
- **Test:** `search_fields::a_step_reads_an_attribute_before_a_minor_column_of_its_name`

Independent testing found it. `flags:SYN | stats count() by flags` had a group `1`, and `sum(events)` left out every span that had an event.

**Cause.** When the minor columns became names, they were put before the attributes.

**Fix.** A step takes the attribute, then the resource's, and only then the column. `Field::sources` is the one place that says so. [One value and one order](../../one-value-one-order.md) has the rule.

**Cost.** In a row that has both, only SQL can now group by the column. The changelog says so.

The test fails against the server of 040acfe7 and passes now. The script that first showed it needs a server of 0.1, and was not run.
