# TE5: A late log pages for windows whose rows were since purged or expired

- **State:** open
- **Test:** none
- **Caused by a fix:** CV1

## How it showed
Independent testing found it. A `below` rule was healthy in every window, and most of its rows were then purged. One late log of another service had those windows judged again, and the rule fired for them. After an expiry it raised `StratumRuleFailed` instead.

## Cause
`finds_news` takes any breach in a window that is judged again for news, whatever has changed it.

## What is left to try
Settle the windows that a purge or an expiry has touched. Or ignore a `below` breach of a plain count there, since more rows cannot cause one, unless the group is new or the window was put off. Undoing CV1 would miss alerts, which is worse than false ones.
