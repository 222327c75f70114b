//! Reads the state back from the ledger when a node begins to lead, and makes sure that it is this
//! store's newest.
//!
//! A catalog that was replaced with an older copy would answer without the newer records, and take
//! their files for garbage. Three things outside `catalog/` give it away:
//! - the version in the lease;
//! - this node's own replica, if it has been following;
//! - otherwise the names of the data files, each of which holds a version that its writer had seen.
//!
//! A catalog that is partly one history and partly another, as after half a copy or two leaders at
//! once, has entries that do not add up to the totals in its head.

use std::sync::Arc;

use futures::TryStreamExt;
use stratum_model::{DAY, Nanos, Version};

use super::{rows, surroundings::Surroundings};
use crate::{
    error::{CatalogError, Result},
    identity,
    state::{ClusterClock, DISAGREEMENT_MIN, Head, Position, State},
    world::{Bucket, Ledger},
};

/// Opening a ledger creates one, which must not happen where the real one is still to be copied in.
pub async fn check_not_lost(bucket: &dyn Bucket, version_min: Version) -> Result<()> {
    if bucket.has_ledger().await? {
        Ok(())
    } else {
        check_new(bucket, version_min).await
    }
}

async fn check_new(bucket: &dyn Bucket, version_min: Version) -> Result<()> {
    match bucket.objects().try_next().await? {
        Some(object) => Err(CatalogError::no_catalog(object)),
        None if version_min > Version(0) => Err(CatalogError::no_catalog("a lease")),
        None => Ok(()),
    }
}

/// A node that has been following reads only what came after the state that is `known` to it. The
/// catalog had reached `version_min` before the ledger was opened, and `now` is the bucket's time.
pub async fn recover(
    around: &Surroundings,
    ledger: &dyn Ledger,
    known: Option<State>,
    version_min: Version,
    now: Nanos,
) -> Result<State> {
    let bucket = &*around.bucket;
    let Some(head) = ledger.get(&rows::HEAD_KEY).await? else {
        check_new(bucket, version_min).await?;
        return Ok(empty(around, now));
    };
    let head: Arc<Head> = Arc::new(rows::decode(&head)?);
    let version = head.version;
    let older = |evidence: String| {
        CatalogError::Unusable(format!(
            "catalog/ is older than the rest of the store: it ends at version {version}, but \
             {evidence}. Nothing has been deleted. Stop every node, and replace the whole of \
             catalog/ with its newest copy"
        ))
    };
    let version_min = version_min.max(known.as_ref().map(State::version).unwrap_or_default());
    if version < version_min {
        return Err(older(format!("a leader has written version {version_min}")));
    }
    let has_followed = known.is_some();
    let check_files = async {
        let newest = if has_followed {
            None
        } else {
            bucket.newest_data_file().await?
        };
        match newest.filter(|file| file.began > version) {
            Some(file) => Err(older(format!("{file} is newer, or of another store"))),
            None => Ok(()),
        }
    };
    let checks = futures::future::try_join(identity::check_unmixed(bucket), check_files);
    Ok(futures::future::try_join(read(ledger, known, head), checks)
        .await?
        .0)
}

async fn read(ledger: &dyn Ledger, known: Option<State>, head: Arc<Head>) -> Result<State> {
    let mut state = known
        .filter(|known| known.version() >= head.timeline.read_floor)
        .unwrap_or_default();
    let totals = head.totals;
    if state.version() < head.version {
        let first = rows::record_key(Position::after(state.version()));
        let mut records = ledger.scan(first).await?;
        while let Some(record) = records.try_next().await? {
            state.apply(rows::decode(&record)?);
            tokio::task::consume_budget().await;
        }
        state.seal(head);
    }
    if state.file_index().totals != totals {
        return Err(CatalogError::Unusable(
            "the entries in catalog/ do not add up: part of it is missing or of another copy, or \
             two leaders wrote at once while the bucket ignored conditional PUTs. Nothing has \
             been deleted. Stop every node, and keep the bucket as it is"
                .into(),
        ));
    }
    Ok(state)
}

/// A new store has no time of its own to hold the bucket's against, so it asks this machine. If the
/// two disagree it believes neither, and starts a day before both. It is then in doubt, and keeps
/// what either would, until the bucket's time has held for the grace period.
fn empty(around: &Surroundings, now: Nanos) -> State {
    let own = around.host.wall_clock();
    let is_disputed = now.saturating_sub(own).saturating_abs() > DISAGREEMENT_MIN;
    let start = if is_disputed {
        now.min(own).saturating_sub(DAY)
    } else {
        now
    };
    let mut state = State::default();
    state.seal(Arc::new(Head {
        retention: around.settings.retention,
        clock: ClusterClock::starting_at(start, own),
        ..Head::default()
    }));
    state
}
