# N: A limited caller sees the text of an old rule with a relation

- **State:** fixed
- **Test:** `visible_rules::tests::a_relation_of_the_last_release_is_not_shown`
- **Caused by a fix:** WS16

## How it showed
A second reader found it. `in_trace:(service:ledger)` was shown as typed to someone who may not know of `ledger`.

## Cause
A rule was shown as typed if narrowing changed nothing in its selector, which lacks a relation's terms.

## Fix
Such a rule is always spelt anew from its selector.

## Cost
None.

## Checks
The test was written with the fix, and was not run without it.
