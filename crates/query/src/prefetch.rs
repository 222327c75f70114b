//! Fetches footers before any query needs them, which spares most queries a round trip.
//!
//! - A data file's home keeps its footer for a day, from when the file is merged.
//! - Every query in an incident reads the newest minutes, whose objects change every second. So for tenants
//!   that have just been asked about, new objects are also parsed as the change feed brings them: a data
//!   file by its home, and a derived object by every node, since whichever is asked reads those itself.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use itertools::iproduct;
use stratum_catalog::Catalog;
use stratum_cluster::{HERE, QueryPeers};
use stratum_model::{DAY, Entry, Kind, MINUTE, Nanos, Signal, TimeRange};
use stratum_scan::{Resources, Result};
use stratum_store::Reads;
use tokio::{task::JoinSet, time::sleep};

use crate::interest::Interest;

const NEWEST: Nanos = 15 * MINUTE;
/// Between looks at the change feed.
const PAUSE: Duration = Duration::from_millis(50);
/// Between looks at the whole day, which drop what has been merged and take over from a node that has left.
const PLAN_PAUSE: Duration = Duration::from_secs(5);
/// Beyond this, objects are left for the queries that need them.
const OPENS_MAX: usize = 256;
/// A node that starts then has 2,000 footers a second.
const FILLS_MAX: usize = 64;
/// A query reads one part of an index or a summary, so few of those with more parts would be wanted.
const PARTS_MAX: u64 = 16;

/// Runs until it is dropped. Failures are left for a query to meet and report.
pub(crate) async fn follow(
    catalog: Catalog,
    resources: Arc<Resources>,
    interest: Arc<Interest>,
    peers: Arc<QueryPeers>,
) {
    let plans = async {
        while resources.footers.kept.is_on() {
            sleep(PLAN_PAUSE).await;
            keep_day(&catalog, &resources, &peers).await;
        }
    };
    tokio::join!(follow_new(&catalog, &resources, &interest, &peers), plans);
}

async fn follow_new(
    catalog: &Catalog,
    resources: &Arc<Resources>,
    interest: &Interest,
    peers: &QueryPeers,
) {
    let mut changes = catalog.changes();
    let (mut seen, mut opening) = (*changes.borrow(), JoinSet::new());
    while changes.changed().await.is_ok() {
        let (tenants, version) = (interest.tenants(), *changes.borrow());
        if !stratum_cpu::is_short()
            && let Ok(clock) = catalog.clock()
        {
            while opening.try_join_next().is_some() {}
            let (homes, room) = (peers.homes(), OPENS_MAX - opening.len());
            let job = |entry: Arc<Entry>| {
                let is_within = |age| entry.times.overlaps(TimeRange::since(clock.now - age));
                let is_data = entry.object.kind == Kind::Data;
                let is_ours = match is_data {
                    true => homes.first(entry.object.unique) == HERE,
                    false => entry.part.peers() <= PARTS_MAX,
                };
                let opens = is_ours && is_within(NEWEST) && tenants.contains(&entry.object.tenant);
                let is_lasting = is_ours && is_data && entry.covered && is_within(DAY);
                let keeps = is_lasting && resources.footers.kept.add(&entry);
                let resources = resources.clone();
                (opens || keeps).then_some(async move {
                    if keeps {
                        keep(&resources, &entry).await;
                    }
                    if opens {
                        open(&resources, &entry).await.ok();
                    }
                })
            };
            let added = catalog.added_after(seen).into_iter().flat_map(|it| it.1);
            opening.extend(added.filter_map(job).take(room));
        }
        seen = version;
        sleep(PAUSE).await;
    }
}

async fn keep_day(catalog: &Catalog, resources: &Resources, peers: &QueryPeers) -> Option<()> {
    let (snapshot, homes) = (catalog.local_snapshot()?, peers.homes());
    let now = catalog.clock().ok()?.now;
    let day = TimeRange::since(now - DAY);
    let mut files = Vec::new();
    for (tenant, signal) in iproduct!(snapshot.tenants(), Signal::ALL) {
        let all = snapshot.entries(tenant, signal, Kind::Data, day);
        files.extend(all.filter(|it| it.covered && homes.first(it.object.unique) == HERE));
    }
    drop(snapshot);
    let kept = &resources.footers.kept;
    let lacking = kept.plan(files, now).into_iter();
    stream::iter(lacking.take_while(|_| !stratum_cpu::is_short()))
        .for_each_concurrent(
            FILLS_MAX,
            |file| async move { keep(resources, &file).await },
        )
        .await;
    metrics::gauge!("stratum_kept_footer_bytes").set(kept.bytes() as f64);
    Some(())
}

async fn keep(resources: &Resources, file: &Entry) {
    let (extents, reads) = ([file.footer], Reads::unpinned());
    reads.hedge_sparingly();
    let read = resources
        .store
        .read_uncached(&file.object, &extents, &reads);
    if let Ok(mut footer) = read.await {
        resources.footers.kept.fill(file, footer.remove(0));
    }
}

async fn open(resources: &Resources, entry: &Entry) -> Result<()> {
    let (footers, reads) = (&resources.footers, &Reads::default());
    reads.hedge_sparingly();
    match entry.object.kind {
        Kind::Timeline | Kind::Tombstones => {}
        Kind::Index => drop(footers.index(entry, reads).await?),
        Kind::Rollup => drop(footers.rollup(entry, reads).await?),
        Kind::Summary => drop(footers.summary(entry, reads).await?),
        Kind::Data => {
            let footer = footers.data(entry, reads).await?;
            // Every look-up reads the filters of files that no index covers. Only the cache can
            // keep large ones.
            let is_kept = footers.id_filter(entry, &footer, reads).await?.is_some();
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
