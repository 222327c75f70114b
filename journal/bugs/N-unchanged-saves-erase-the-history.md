# N: Ten unchanged saves push out a document's earlier versions

- **State:** open
- **Test:** `library::tests::known_issue_unchanged_saves_push_out_earlier_versions`
- **Caused by a fix:** AL18

## How it showed
A second reader found it. Ten runs of `stratum apply` leave ten equal revisions.

## Cause
Every save now takes a revision, so that a held PUT cannot take it later, and only the last ten stay.

## What is left to try
Delete repeated revisions first. That frees numbers within the last ten, by which a paused writer now tells that its save counted, so that check must change with it. Undoing AL18 would let a refused save replace a confirmed one, which is worse.
