//! Opens new objects as the change feed brings them, so that queries do not wait for their directories and filters.
//!
//! Every query in an incident reads the newest minutes, whose objects change every second. This is done only for tenants
//! that have just been asked about, so an idle node reads nothing.

use std::{collections::HashSet, sync::Arc, time::Duration};

use stratum_catalog::{Catalog, Snapshot};
use stratum_model::{Entry, Kind, MINUTE, Nanos, Signal, Tenant, TimeRange};
use stratum_store::Reads;
use tokio::task::JoinSet;

use crate::{error::Result, execution::Resources};

const NEWEST: Nanos = 15 * MINUTE;
/// Between looks at the catalog, each of which asks the leader once.
const PAUSE: Duration = Duration::from_millis(50);
/// Beyond this, objects are left for the queries that need them.
const OPENS_MAX: usize = 256;

/// Runs until it is dropped. Failures are left for a query to meet and report.
pub(crate) async fn follow(catalog: Catalog, resources: Arc<Resources>) {
    let mut changes = catalog.changes();
    let (mut seen, mut opening) = (HashSet::new(), JoinSet::new());
    while changes.changed().await.is_ok() {
        let tenants = resources.interest.tenants();
        if !tenants.is_empty()
            && let (Ok(snapshot), Ok(clock)) = (catalog.snapshot(None).await, catalog.clock())
        {
            while opening.try_join_next().is_some() {}
            let newest = entries_since(&snapshot, &tenants, clock.now - NEWEST);
            for entry in newest.iter().filter(|entry| !seen.contains(&entry.object)).take(OPENS_MAX - opening.len()) {
                opening.spawn(open(resources.clone(), entry.clone()));
            }
            seen = newest.iter().map(|entry| entry.object.clone()).collect();
        }
        tokio::time::sleep(PAUSE).await;
    }
}

fn entries_since(snapshot: &Snapshot, tenants: &[Tenant], time: Nanos) -> Vec<Arc<Entry>> {
    let shelves = itertools::iproduct!(tenants, Signal::ALL, Kind::ALL);
    shelves.flat_map(|(tenant, signal, kind)| snapshot.entries(tenant, signal, kind, TimeRange::since(time))).collect()
}

async fn open(resources: Arc<Resources>, entry: Arc<Entry>) -> Result<()> {
    let (directories, reads) = (&resources.directories, &Reads::default());
    match entry.object.kind {
        Kind::Index => drop(directories.index(&entry, reads).await?),
        Kind::Rollup => drop(directories.rollup(&entry, reads).await?),
        Kind::Data => {
            let directory = directories.data(&entry, reads).await?;
            // Every look-up reads the filters of files that no index covers. Only the cache can keep them.
            if !entry.covered && resources.store.has_cache() {
                let filters: Vec<_> =
                    (0..directory.groups().len()).filter_map(|group| directory.filter(group)).collect();
                resources.store.read(&entry.object, &filters, reads).await?;
            }
        }
    }
    Ok(())
}
