# N: Rules that worked in 0.2 fail for their groups or their `services`

- **State:** fixed
- **Test:** `alerts::a_rule_for_silence_with_a_limit_is_judged_among_any_number_of_groups`, `tests::judging::a_rules_services_do_not_lessen_the_groups_that_may_fire`
- **Caused by a fix:** those of silence after a `limit`, and of alerts' links

A second reader listed both, as narrowings of J136 and J141.

| it showed | cause | fix |
|---|---|---|
| A rule with `below` and a `limit` failed beyond 100,000 groups | It asks for all groups, to tell a silent one from one that the limit drops | If that is refused, it asks for those that are kept, and then by name for the others that it remembers (`many_groups`) |
| Fewer than 5,000 groups fired if a rule had long `services` | The bound went by the length of the link, which had gained them | They are left out of the bound. The quota still counts them |

**Cost.** Such a rule makes three searches for a window, of which the first is refused.

Both tests fail on e4404e80 and pass now.
