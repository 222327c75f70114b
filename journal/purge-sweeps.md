# A purge sweeps once, and reports what still quotes its value

## The problem

A purge's search is never stored, since it often is the secret. But saved searches, dashboards, rules and alerts can quote that secret too. Release 0.3 tried to erase it there without being told twice, and six known issues came of that:

- It guessed which term was the secret. `is_id` took a value for an id by its digits, dashes and at signs, and an id was enough alone. So `user:alice pod:web-7d9f8c6b5-x2x4z` erased all history that named the pod ([UB2](bugs/fixed/UB2-a-hosts-name-passes-for-an-id.md)), and `alice prod` left `alice` without a word ([CV22](bugs/fixed/CV22-a-purged-value-stays-in-old-revisions.md)).
- It left a mark beside a current revision, for the next editor to empty it. An edit that kept the value lost the mark ([TS4](bugs/fixed/TS4-a-backup-lacks-the-marks-of-revisions.md), [UB4](bugs/fixed/UB4-a-mark-is-lost-with-an-alternative.md), [UB10](bugs/fixed/UB10-purges-overwrite-a-mark.md)). Each attempt to hand marks on had caused another bug, since a mark cannot say what it is for.
- An alert that was raised between the purge and its `removed` kept the value ([TW6](bugs/fixed/TW6-a-deleted-rule-forgets-a-purge.md)).

All six were silent: the purge said `erased`, and the value was there. So was a seventh, in the records themselves. After a purge of a bare card number, a dry run said that nothing matched, while status messages, events, `pan%3D…` and attributes' names had it.

## The options

| option | why not, or why |
|---|---|
| Store a keyed hash of each value, and test each later save against it | A card number has too few possibilities for a hash to hide it, and a value within a longer text needs a hash of every substring |
| Reach only records, as Loki and Elasticsearch do | Earlier revisions and finished alerts have no other way out |
| Erase whatever quotes any value | `env:prod` would erase most of a tenant's history, for good |
| **Erase what quotes all values, and list what has any** | Chosen. The step that cannot be undone is narrow, and the one that is harmless is wide |

The list goes by substrings, and the erasure by whole words. A list by whole words would be quieter, but would miss `pan%3D4111…` in a saved search, and a report that can miss is the fault that this was to end. So a purge of `user.id:42` lists each document with a 42 in it.

Three choices within that rule:

- **Alternatives are separate purges.** To demand both of `ann OR bob` would make a purge of a list of addresses erase nothing.
- **`password:*` and `-dev` are no values, but their words must still be quoted.** Otherwise `password:* env:prod` erases all that says `prod`. At first services and levels were not needed so, since `service:shop cus_123` is the commonest form of a purge. But then `service:web env:prod` erased every revision that says `prod`, for good. A revision must now name them, and one that does not is listed. An alert need not: it does not say which services' records raised it, and its rule already shows whether it could read the purged one.
- **The second sweep has a route of its own.** To send the purge again would take records that nobody has agreed to, or with the first snapshot would list a second purge of the same rows.

Alerts are still erased by their group and a time, since that mark is what keeps a merge from writing them back. So the group's other finished alerts go too.

## Records that have the text elsewhere

| option | |
|---|---|
| Widen what a purge takes | It would remove records that no search had shown: `timeout` would take each record with an attribute `timeout_ms` |
| Only say in the manual where a bare term does not look | That was so already |
| **Count them in the dry run, and take them on request** | Chosen |

At first that left out schema URLs and the entities of a resource, which share a column with the scope's attributes. Each is now searched by itself, since the whole column also has the names of its fields and the types of the resource.

No index helps that count, so it reads the whole range. A purge of an id used to cost one look-up, and its dry run must not begin to fail in a large store. So the count has 20 s, and is null beyond that, never zero.

## `allow_vague`

`user.id:/^\d+$/` is both a shape that someone means, and `/^$ID\d+$/` with its variable unset. No estimate tells them apart, so the caller says which. Empty terms stay refused.

## The model test

`alerts::tests::purges` makes 40 histories of saves, deletions, firings, outages of the webhook and purges. After each purge it reads the bucket as plain JSON. Each document or rule that has a value must be in the reply, no revision that lacks one may have changed, and no replaced revision with all of them may be left.
