# N: `stratum ingest` takes `worker.2.log` for a copy of `worker.log`

- **State:** fixed
- **Found by:** a tester of 831e09a; it repeated on 08b98cd, and random histories found the rest
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
Replicas wrote equal lines to files in one folder, which the real logrotate rotated. Of 500 random histories, 103 lost one replica's lines with exit 0, most of them in silence.

| the files | cause |
|---|---|
| `worker.log.1` and `worker.2.log.1`, or `worker.2.log` | numbers were compared only if both names had one |
| `worker.1.log.1` and `worker.2.log.1`, with lines at uneven steps | names counted only for text that could be a timer's |
| `worker.log` and `worker-2.log` or `worker.2.log`, with 256 lines and no dates | any name that added a number could be a snapshot's |

## Fix
Two names that no one rotation gives are two programs', whatever their steps and their last writes (`are_numbered_apart`). A snapshot has its number after the extension, or a date, or is packed.
`worker.log` and `worker.2.log`, which rotation does give, are replicas if they are first seen side by side. Where they are taken for copies the command says so, as it now does for uneven steps in replicas' folders. 600 further histories lost and doubled nothing.

## Cost
A copy under such a name is stored again, with a warning, if its times are in whole seconds or it has none. So is each copy that logrotate's `copy` makes with `extension`, unless its lines have dates at uneven steps and it was made 30 s after the original.
[What is still taken for a copy](N-ingest-takes-peers-for-copies.md#still-open) is a known issue.

## Review
A second engineer ran 200 random histories of single files with names such as `ceph-osd.0.log` and `10.0.0.1.log`, upgraded from 08b98cd midway. None lost a line. Three [doubled a few lines without dates under `renamecopy`](../N-renamecopy-is-doubled-file-by-file.md), and the one that was traced does so on 08b98cd too.

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. The history is still tested.
