//! Commits the uploads that a store's last leader left undecided.
//!
//! Mostly their ingester died before its commit. But if all except the data files has been put back from a
//! backup that lacks the last commits, the bucket has the same bytes, and their records were acknowledged.
//! A commit is right in both cases, provided that a retry would be recognised: a sender that got no
//! answer must reckon with its records being stored. So it is as if those requests arrived only now, and
//! rows that another try has stored meanwhile are left out.
//!
//! No other upload is ever adopted. Its commit would have left a copy in `data/commits/`.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stratum_catalog::{Catalog, CommitOutcome};
use stratum_dedup::{FileIds, Ids, Known};
use stratum_format::FormatError;
use stratum_model::{Entry, Kind, Lineage, ObjectName, Version};
use stratum_store::{Store, StoreError};
use tokio::time::sleep;

use crate::flush::ASK_TIMEOUT;

/// Larger ones are not read, since nearly all are merged files.
pub(crate) const FILE_BYTES_MAX: u64 = 32 << 20;
/// Between two attempts, and two looks at whether this node leads.
const PAUSE: Duration = Duration::from_secs(1);

type Error = Box<dyn std::error::Error + Send + Sync>;

/// A sound file that an ingester has uploaded, all of whose rows have an identity.
struct Flush {
    entry: Entry,
    whole: Bytes,
    ids: FileIds,
}

/// For a node that has just started. It does so once that node leads, since the first leader after a
/// restore may not last. It gives up when those uploads can be committed no longer.
pub async fn adopt_uploads(catalog: Catalog, store: Store) {
    let (named_by, mut pause) = (catalog.history().map(|it| it.version), PAUSE);
    loop {
        match adopt_all(&catalog, &store, named_by.unwrap_or_default()).await {
            Ok(true) => return,
            Ok(false) => pause = PAUSE,
            Err(error) => {
                tracing::warn!(%error, "could not commit the uploads that the last leader left");
                pause += PAUSE;
            }
        }
        sleep(pause).await;
    }
}

/// Returns false if this node does not lead yet. One upload that fails does not stop the others.
async fn adopt_all(catalog: &Catalog, store: &Store, named_by: Version) -> Result<bool, Error> {
    let Some(files) = catalog.undecided_uploads(named_by).await? else {
        return Ok(false);
    };
    let mut outcome = Ok(true);
    for file in files {
        match adopt(catalog, store, &file).await {
            Ok(true) => tracing::warn!(%file, "committed an upload that the catalog lacked"),
            Ok(false) => {}
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

/// Returns whether it has stored any of the file's rows.
pub(crate) async fn adopt(
    catalog: &Catalog,
    store: &Store,
    file: &ObjectName,
) -> Result<bool, Error> {
    let Some(flush) = read(store, file).await? else {
        return Ok(false);
    };
    let (ids, holder) = (
        Arc::new(flush.ids.to_ids()),
        catalog.new_holder().of(&file.tenant),
    );
    // Before the question, as any flush is named.
    let name = catalog.new_object(&file.tenant, Kind::Data)?;
    let Known {
        stored, horizon, ..
    } = catalog.hold(holder, ids.clone(), ASK_TIMEOUT).await?;
    // Then a retry's ids may be gone, as when this node has been paused since it listed the file. The leader
    // would refuse the file itself, but not its rows under the new name.
    if horizon.expired.may_be_since(file.began) || horizon.lost.may_be_since(file.began) {
        return Ok(false);
    }
    // Whether those were stored is not known. No search would find them, but a tail would repeat them.
    let stored = stored.merged(&ids.of_rows_dropped_before(horizon.dropped_before));
    let mut outcome = CommitOutcome::Withdrawn;
    if stored.is_empty() {
        // Its ingester may be alive. The leader takes both their commits for one.
        outcome = catalog.commit(flush.entry.clone(), ids).await?;
    }
    // A registrar withdraws a commit that is slow, and this one may have been acknowledged.
    if outcome == CommitOutcome::Withdrawn
        && let Some((rest, ids)) = upload_rest(catalog, store, flush, &stored, name).await?
    {
        outcome = catalog
            .commit_unless(rest, None, Arc::new(ids), false, || false)
            .await?;
    }
    match outcome {
        CommitOutcome::Committed(_) => Ok(true),
        CommitOutcome::AlreadyStored => Err("some of its records were stored meanwhile".into()),
        CommitOutcome::BelowFloor | CommitOutcome::Backlogged | CommitOutcome::Withdrawn => {
            Ok(false)
        }
    }
}

/// Uploads under this `name` the rows of a `flush` that lie under no `stored` id, if there are any.
async fn upload_rest(
    catalog: &Catalog,
    store: &Store,
    Flush {
        entry,
        whole,
        mut ids,
    }: Flush,
    stored: &Ids,
    name: ObjectName,
) -> Result<Option<(Entry, Ids)>, Error> {
    let repeats = ids.leave_out(stored);
    if !repeats.contains(&false) {
        return Ok(None);
    }
    (ids.asked_after, ids.uploaded_as) = (Some(name.began), Some(name.unique));
    let lineage = Lineage {
        ids: stratum_wire::encode(&ids).into(),
        ..Lineage::default()
    };
    let encode = move || stratum_format::flush_without_repeats(&entry, &whole, &repeats, &lineage);
    let file = tokio::task::spawn_blocking(encode).await??;
    catalog.check_name(&name).await?;
    let rest = file.entry(name);
    store.put(&rest.object, file.bytes).await?;
    Ok(Some((rest, ids.into_added())))
}

/// The entry and the ids of an uploaded `file`, if it is one that would be adopted.
pub async fn adoptable(store: &Store, file: &ObjectName) -> Result<Option<(Entry, Ids)>, Error> {
    Ok((read(store, file).await?).map(|it| (it.entry, it.ids.to_ids())))
}

/// `None` unless it is such a file. An error says nothing about it.
async fn read(store: &Store, file: &ObjectName) -> Result<Option<Flush>, Error> {
    let bytes = match store.head(file).await {
        Ok(found) if found.bytes <= FILE_BYTES_MAX => found.bytes,
        Ok(_) | Err(StoreError::Missing(_)) => return Ok(None),
        Err(error) => return Err(error.into()),
    };
    let whole = store.get(file, bytes).await?;
    let described = stratum_format::describe(file, &whole)
        .and_then(|it| stratum_format::verify_checksums(&it.entry, &whole).map(|_| it));
    let described = match described {
        Err(FormatError::Damaged { .. }) if store.confirms_damage(file, whole.clone()).await? => {
            return Ok(None);
        }
        described => described?,
    };
    let (entry, ids) = (
        described.entry,
        stratum_wire::decode::<FileIds>(&described.lineage.ids)?,
    );
    let is_adoptable = ids.fits(entry.rows) && ids.stands_alone();
    Ok(is_adoptable.then_some(Flush { entry, whole, ids }))
}
