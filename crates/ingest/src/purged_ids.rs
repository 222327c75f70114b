//! Gives purged records that state no time their ids back, once ids have been lost.
//!
//! A tombstone is found by its time, and such a record has another at each try. So a purge keeps their ids too.
//! They may be too many to read for each batch, so they are committed again: once for each purge, loss and process.
//!
//! Invariant: a record without a time is judged only by a look-up that began after that.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_catalog::{Catalog, CommitOutcome, RowRange};
use stratum_dedup::{Cutoff, IdHorizon, IdKind, Ids};
use stratum_format::TombstoneFooter;
use stratum_model::{Entry, Kind, Nanos, ObjectName, Signal, Tenant, TimeRange, Version};
use stratum_store::{Reads, Store};
use tokio::time::{Instant, timeout};

use crate::{
    WriteError,
    flush::ASK_TIMEOUT,
    retry_check::{refusal, unreadable},
};

/// Each that fails has lost to another ingester, which does the same.
const ATTEMPTS_MAX: usize = 5;

pub(crate) struct PurgedIds {
    catalog: Catalog,
    store: Store,
    tenants: Mutex<HashMap<Tenant, Arc<OfTenant>>>,
}

#[derive(Default)]
struct OfTenant {
    /// The ids of this loss are back for all the purges before this time, since that moment.
    done: Mutex<Option<(Cutoff, Nanos, Instant)>>,
    /// For each purge, the loss since which its ids were given back. It is locked during the work.
    purges: tokio::sync::Mutex<HashMap<ObjectName, Cutoff>>,
}

impl OfTenant {
    fn done_since(&self, horizon: IdHorizon) -> Option<Instant> {
        let (lost, purged_before, since) = (*self.done.lock())?;
        (lost.covers(horizon.lost) && purged_before >= horizon.purged_before).then_some(since)
    }
}

impl PurgedIds {
    pub fn new(catalog: Catalog, store: Store) -> Self {
        Self {
            catalog,
            store,
            tenants: Mutex::default(),
        }
    }

    /// Whether any of the `ids` could be among them.
    pub fn may_be_among(ids: &Ids) -> bool {
        !ids.of_records_without_a_time()[IdKind::Block].is_empty()
    }

    /// Whether a look-up that was `asked` for at that moment, and had this `horizon`, may have missed any.
    pub fn may_be_missed(&self, tenant: &Tenant, horizon: IdHorizon, asked: Instant) -> bool {
        horizon.lost != Cutoff::default()
            && horizon.purged_before > 0
            && (self.of(tenant).done_since(horizon)).is_none_or(|it| it > asked)
    }

    /// Waits for that until the `limit`. The work then goes on in a task of its own.
    pub async fn give_back(
        &self,
        tenant: &Tenant,
        horizon: IdHorizon,
        limit: Duration,
    ) -> Result<(), WriteError> {
        let (catalog, store, own) = (self.catalog.clone(), self.store.clone(), self.of(tenant));
        let tenant = tenant.clone();
        let work = tokio::spawn(async move {
            let Ok(mut purges) = timeout(limit, own.purges.lock()).await else {
                return Ok(());
            };
            if own.done_since(horizon).is_some() {
                return Ok(());
            }
            let done = *own.done.lock();
            let lost = done.map_or(horizon.lost, |it| it.0.join(horizon.lost));
            let rows = RowRange {
                tenant,
                signal: Signal::Logs,
                times: TimeRange::until(lost.before).into(),
                services: Vec::new(),
                stored_by: Some(Version(0)),
            };
            let files = catalog.files_overlapping(rows, None).await;
            for purge in files.map_err(WriteError::unavailable)? {
                if purge.object.kind == Kind::Tombstones && purges.get(&purge.object) != Some(&lost)
                {
                    commit_ids_of(&purge, &catalog, &store).await?;
                    purges.insert(purge.object.clone(), lost);
                }
            }
            *own.done.lock() = Some((lost, horizon.purged_before, Instant::now()));
            Ok(())
        });
        match timeout(limit, work).await {
            Ok(ended) => ended.map_err(WriteError::unavailable)?,
            Err(_) => Ok(()),
        }
    }

    fn of(&self, tenant: &Tenant) -> Arc<OfTenant> {
        self.tenants
            .lock()
            .entry(tenant.clone())
            .or_default()
            .clone()
    }
}

async fn commit_ids_of(purge: &Entry, catalog: &Catalog, store: &Store) -> Result<(), WriteError> {
    let refuse = |error| refusal(store, "may have been", &error);
    let read = async |extent| {
        let (extents, reads) = ([extent], Reads::default());
        let read = store.read_uncached(&purge.object, &extents, &reads).await;
        read.map(|mut it| it.remove(0)).map_err(refuse)
    };
    let footer = TombstoneFooter::decode(purge, &read(purge.footer).await?);
    for extent in footer
        .map_err(|it| refuse(unreadable(&purge.object, it)))?
        .ids
    {
        let ids = stratum_wire::decode(&read(extent).await?).map_err(WriteError::unavailable)?;
        commit_missing(Arc::new(ids), &purge.object.tenant, catalog).await?;
    }
    Ok(())
}

async fn commit_missing(
    ids: Arc<Ids>,
    tenant: &Tenant,
    catalog: &Catalog,
) -> Result<(), WriteError> {
    let holder = catalog.new_holder().of(tenant);
    for _ in 0..ATTEMPTS_MAX {
        let name = (catalog.new_object(tenant, Kind::Data)).map_err(WriteError::unavailable)?;
        let known = catalog.hold(holder.clone(), ids.clone(), ASK_TIMEOUT).await;
        let stored = known.map_err(WriteError::unavailable)?.stored;
        let missing = Ids::from_fn(|kind| {
            ids[kind]
                .iter()
                .filter(|it| !stored[kind].contains(it.0))
                .collect()
        });
        if missing.is_empty() {
            return Ok(());
        }
        let outcome = catalog.commit_ids_as(&name, Arc::new(missing)).await;
        if let CommitOutcome::Committed(_) = outcome.map_err(WriteError::unavailable)? {
            return Ok(());
        }
    }
    Err(WriteError::unavailable(
        "the ids of purged records are still being restored",
    ))
}
