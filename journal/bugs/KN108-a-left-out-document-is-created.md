# KN108: A bulk document that is left out has a successful item

- **State:** open
- **Test:** none

A document that equals a purged one, or that a rule may have dropped, is [left out and should be counted](../one-rule-for-retries.md). Its item is a 201 all the same. Only a `Warning` header counts it, which shippers do not act on.
