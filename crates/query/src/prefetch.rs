//! Opens new objects as the change feed brings them, so that queries do not wait for their footers
//! and filters.
//!
//! Every query in an incident reads the newest minutes, whose objects change every second. This is
//! done only for tenants that have just been asked about, and only by an object's home. Another
//! node that needs the footer gets it from there, through the local tier.

use std::{collections::HashSet, sync::Arc, time::Duration};

use itertools::iproduct;
use stratum_catalog::{Catalog, Snapshot};
use stratum_cluster::{HERE, QueryPeers};
use stratum_model::{Entry, Kind, MINUTE, Nanos, ObjectName, Signal, Tenant, TimeRange, Version};
use stratum_scan::{Resources, Result};
use stratum_store::Reads;
use tokio::task::JoinSet;

use crate::{interest::Interest, newest};

const NEWEST: Nanos = 15 * MINUTE;
/// Between looks at the catalog, each of which asks the leader once.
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
    let (mut seen, mut opening) = (Seen::default(), JoinSet::new());
    while changes.changed().await.is_ok() {
        let tenants = interest.tenants();
        if !tenants.is_empty()
            && let (Ok(snapshot), Ok(clock)) = (catalog.recent_snapshot().await, catalog.clock())
        {
            for (tenant, signal) in iproduct!(&tenants, Signal::ALL) {
                let times = TimeRange::since(clock.now - newest::AGE_MAX);
                let files = Vec::from_iter(snapshot.entries(tenant, signal, Kind::Data, times));
                let files = files.iter().filter(|file| !file.summarized);
                let files = Vec::from_iter(files.map(|file| (&file.times, file.rows)));
                interest.set_cheap_end(tenant, signal, newest::cheap_end(clock.now, &files));
            }
            while opening.try_join_next().is_some() {}
            let homes = peers.homes();
            for entry in seen
                .newcomers(&snapshot, &tenants, clock.now - NEWEST)
                .filter(|entry| homes.first(entry.object.unique) == HERE)
                .take(OPENS_MAX - opening.len())
            {
                opening.spawn(open(resources.clone(), entry));
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// What the last look found. Files that are not covered may be very many, so its version stands for
/// those.
#[derive(Default)]
struct Seen {
    version: Version,
    covered: HashSet<ObjectName>,
}

impl Seen {
    fn newcomers(
        &mut self,
        snapshot: &Snapshot,
        tenants: &[Tenant],
        since: Nanos,
    ) -> impl Iterator<Item = Arc<Entry>> {
        let times = TimeRange::since(since);
        let mut covered: Vec<_> = iproduct!(tenants, Signal::ALL, Kind::ALL)
            .flat_map(|(tenant, signal, kind)| snapshot.covered(tenant, signal, kind, times))
            .collect();
        let names = covered.iter().map(|entry| entry.object.clone()).collect();
        let before = std::mem::replace(
            self,
            Self {
                version: snapshot.version(),
                covered: names,
            },
        );
        covered.retain(|entry| !before.covered.contains(&entry.object));
        let flushed = iproduct!(tenants, Signal::ALL).flat_map(move |(tenant, signal)| {
            snapshot.uncovered_after(tenant, signal, before.version)
        });
        covered
            .into_iter()
            .chain(flushed.filter(move |file| file.times.overlaps(times)))
    }
}

async fn open(resources: Arc<Resources>, entry: Arc<Entry>) -> Result<()> {
    let (footers, reads) = (&resources.footers, &Reads::default());
    match entry.object.kind {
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
