# N: A crashed store is taken for a backup, and an upload whose client had gone is committed

- **State:** fixed
- **Found by:** a tester of [the fix for a catalog that is put back](N-file-names-lag-behind-commits.md). It did not show on 08b98cda
- **Test:** `ingest::tests::adoption::a_crashed_store_is_not_taken_for_a_backup_because_it_lacks_the_copy_of_its_manifest`, whose case failed on real nodes without the fix

## How it showed
The leader was dead. A log without an identity was uploaded, its client hung up, and the ingester was killed. Then the manifest's copy was deleted, as it is when the secret is changed.
The next leader committed the upload, and the retry was there twice, on a folder and on S3. So it was if that copy had been deleted and written again before the crash, or if the whole store was copied.
Such uploads were also committed after 4 of about 50 upgrades of a folder from c796b1d in which three nodes started at once, and were then killed under load. The likely cause is that a second node raised the format after the first had begun to lead. With the fix that was not seen in over 35.

## Cause
A manifest's copy that arrived after the last leader began was taken for part of a backup, though the store had written it itself.

## Fix
A copy that the store writes again, or whose format it raises, states the bucket's time (`written_again`). If it arrived within 10 s of that, it is no sign of a backup.

## Cost
One reading of the bucket's clock for each such write, and one GET for each undecided upload without an identity. Earlier releases ignore the field.
A backup that is made within those 10 s and moved back is not seen to be one.

## Still open
A store that is copied whole, within about a quarter of an hour of running time after such a crash, still has that upload committed. The leader logs its name.
Just after a crash, the copy has the same bytes and times as a new place into which `data/` and a backup that lacks the last commit were copied. There the log was acknowledged, and to leave it out would lose it. [A recovery chooses the same way](../N-recover-keeps-a-refused-upload.md#still-open).
To leave out the uploads of all but the last minutes would shorten that time. But it would lose the commit of an ingester that had been paused.
By reading, the same can happen without a copy if the last leader began while the bucket's clock was behind the store's creation.

## How it ended
No leader adopts an upload without an identity any longer, whatever the objects' times: [its commit would have left a copy under `data/`](../../last-commit.md). `written_again` is gone.
The test is `ingest::tests::adoption::a_crashed_store_commits_no_upload_without_an_identity_however_it_was_copied`.
