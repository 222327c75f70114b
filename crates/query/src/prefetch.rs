//! Opens new objects as the change feed brings them, so that queries do not wait for their footers
//! and filters.
//!
//! Every query in an incident reads the newest minutes, whose objects change every second. This is
//! done only for tenants that have just been asked about, and only by an object's home. Another
//! node that needs the footer gets it from there, through the local tier.

use std::{sync::Arc, time::Duration};

use stratum_catalog::Catalog;
use stratum_cluster::{HERE, QueryPeers};
use stratum_model::{Entry, Kind, MINUTE, Nanos, TimeRange};
use stratum_scan::{Resources, Result};
use stratum_store::Reads;
use tokio::task::JoinSet;

use crate::interest::Interest;

const NEWEST: Nanos = 15 * MINUTE;
/// Between looks at the catalog.
const PAUSE: Duration = Duration::from_millis(50);
/// Beyond this, objects are left for the queries that need them.
const OPENS_MAX: usize = 256;

/// Runs until it is dropped. Failures are left for a query to meet and report.
pub(crate) async fn follow(
    catalog: Catalog,
    resources: Arc<Resources>,
    interest: Arc<Interest>,
    peers: Arc<QueryPeers>,
) {
    let mut changes = catalog.changes();
    let (mut seen, mut opening) = (*changes.borrow(), JoinSet::new());
    while changes.changed().await.is_ok() {
        let (tenants, version) = (interest.tenants(), *changes.borrow());
        if !tenants.is_empty()
            && !stratum_cpu::is_short()
            && let Ok(clock) = catalog.clock()
        {
            while opening.try_join_next().is_some() {}
            let (homes, times) = (peers.homes(), TimeRange::since(clock.now - NEWEST));
            let is_wanted = |entry: &Arc<Entry>| {
                entry.times.overlaps(times)
                    && homes.first(entry.object.unique) == HERE
                    && tenants.contains(&entry.object.tenant)
            };
            let added = catalog.added_after(seen).into_iter().flat_map(|it| it.1);
            for entry in added.filter(is_wanted).take(OPENS_MAX - opening.len()) {
                opening.spawn(open(resources.clone(), entry));
            }
        }
        seen = version;
        tokio::time::sleep(PAUSE).await;
    }
}

async fn open(resources: Arc<Resources>, entry: Arc<Entry>) -> Result<()> {
    let (footers, reads) = (&resources.footers, &Reads::default());
    match entry.object.kind {
        Kind::Tombstones => {}
        Kind::Index => drop(footers.index(&entry, reads).await?),
        Kind::Rollup => drop(footers.rollup(&entry, reads).await?),
        Kind::Summary => drop(footers.summary(&entry, reads).await?),
        Kind::Data => {
            let footer = footers.data(&entry, reads).await?;
            // Every look-up reads the filters of files that no index covers. Only the cache can
            // keep large ones.
            let is_kept = footers.id_filter(&entry, &footer, reads).await?.is_some();
            if !is_kept && !entry.covered && resources.store.has_cache() {
                let filters: Vec<_> = (0..footer.groups().len())
                    .filter_map(|group| footer.filter(group))
                    .collect();
                resources.store.read(&entry.object, &filters, reads).await?;
            }
        }
    }
    Ok(())
}
