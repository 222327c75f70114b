# TQ6: The audit event of a change with an unknown outcome does not name its document

- **State:** fixed
- **Test:** `access::audit::a_change_is_recorded_though_its_node_is_killed_before_it_can_store_the_event` and `a_backup_has_the_event_of_a_change_whose_node_was_killed`

## How it showed
Independent testing found it. A key deletes the rule `payments`, and its node is killed before the true event is stored. The rule was gone, and the trail said only `DELETE /api/v1/saved/alerts/{name} ?`. Release 0.2 left no event at all.

## Cause
The name's plain words were kept only for a status below 300. An event that is written ahead has 503, and after a 499 or a 5xx the change may have been made too.

## Fix
`Event::is_a_change`, which means that it was made or may have been, alone decides. Both tests had expected the `?`, and now expect the name.

## Cost
The event that is written ahead has those words even if the change is then refused. It is deleted once the true event is stored, and reaches the trail only if the node fails first. Words with digits, and long ones, are hidden as before.
