//! Reads one key's block of a small part of an index, without its footer: a *probe*.
//!
//! What a probe finds is kept, since people open the traces that they have just searched for, and share them.
//!
//! Twenty traces take 700 probes, which would keep one node's threads for transfers busy for longer than
//! the bucket takes to answer. So each day's go to another node, and what that finds is kept here in the same way.
//! The look-up then makes whichever probes are still missing, so a peer that fails costs only time.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use stratum_format::{IndexHit, IndexServices, Key, Probed, ServicesDigest};
use stratum_model::{DAY, Digest, Entry, TimeRange};

use super::in_object::keys_in;
use crate::{QueryError, Result, Scan, Threshold, footer_cache::KEPT_PEERS_MAX};

/// For more keys, the footer and their blocks are less to read than their probes.
const PROBED_KEYS_MAX: Threshold = Threshold::new(4);
/// A call to a peer costs about as much as two probes.
const SENT_PROBES_MIN: Threshold = Threshold::new(8);

/// One key in one index, as it travels to a peer.
pub struct Probe {
    index: Arc<Entry>,
    key: Key,
}
stratum_wire::message!(Probe { 1 index, 2 key });

/// What a probe found.
#[derive(Clone)]
pub struct Hits(pub(super) Vec<IndexHit>);
stratum_wire::convert!(Hits as (Vec<IndexHit>,), |it| (it.0.clone(),), |sent| Ok(
    Hits(sent.0)
));

/// The names of services, for all of a tenant's indexes that have this digest.
struct Services(ServicesDigest, IndexServices);

/// Whether an index is probed for these of its `keys`.
pub(super) fn is_probed(index: &Entry, keys: &[Key]) -> bool {
    index.part.peers() > KEPT_PEERS_MAX && keys.len() <= PROBED_KEYS_MAX.get()
}

/// Has peers make the probes of each day that has many, and keeps what they find.
pub(super) async fn probe_on_peers(scan: &Scan, indexes: &[Arc<Entry>], keys: &[Key]) {
    let each = (indexes.iter()).flat_map(|index| {
        keys_in(index, keys)
            .into_iter()
            .map(move |key| (index, key))
    });
    let by_day = (each.filter(|&(index, key)| held(scan, index, key).is_none()))
        .into_group_map_by(|(index, _)| TimeRange::window(index.times.hull().min, DAY));
    let send = async |probes: Vec<(&Arc<Entry>, Key)>| {
        let to_send = probes.iter().map(|&(index, key)| Probe {
            index: index.clone(),
            key,
        });
        let (cluster, first) = (&scan.query.resources.cluster, &probes[0].0.object);
        let found = cluster
            .probe_at(&cluster.home_of(first)?, scan, to_send.collect())
            .await?;
        for (&(index, key), hits) in probes.iter().zip(found) {
            hits.map(|hits| hold(scan, index, key, hits));
        }
        Some(())
    };
    let days = by_day
        .into_values()
        .filter(|it| it.len() >= SENT_PROBES_MIN.get());
    join_all(days.map(send).collect_vec()).await;
}

impl Scan {
    /// For a peer: what each of these finds, unless only its index's footer can tell.
    pub async fn probe_for_peer(&self, probes: &[Probe]) -> Result<Vec<Option<Hits>>> {
        let each = probes.iter().map(|Probe { index, key }| async move {
            if index.object.tenant != self.query.tenant {
                let object = &index.object;
                return Err(QueryError::Internal(format!(
                    "{object} is another tenant's"
                )));
            }
            Ok(probe(self, index, *key).await?.map(Arc::unwrap_or_clone))
        });
        try_join_all(each.collect_vec()).await
    }
}

/// `None` if only the footer can tell.
pub(super) async fn probe(scan: &Scan, index: &Entry, key: Key) -> Result<Option<Arc<Hits>>> {
    let (resources, reads, object) = (&scan.query.resources, &scan.query.reads, &index.object);
    if let Some(hits) = held(scan, index, key) {
        return Ok(Some(hits));
    }
    let Some(range) = Probed::range(index, key) else {
        return Ok(None);
    };
    let around = resources.store.read_range(object, range, reads).await?;
    let Some(Probed {
        block,
        bytes,
        services,
    }) = Probed::find(index, key, &around)
    else {
        return Ok(None);
    };
    scan.counters.index_blocks_read.add(1);
    let bytes = match bytes {
        Some(bytes) => bytes,
        None => Box::pin(resources.store.read(object, &[block.extent], reads))
            .await?
            .remove(0),
    };
    let services = services_of(scan, index, services).await?;
    let hits = services.1.find(index, block, &bytes, &[key])?;
    Ok(Some(hold(scan, index, key, Hits(hits))))
}

fn held(scan: &Scan, Entry { object, .. }: &Entry, key: Key) -> Option<Arc<Hits>> {
    let footers = &scan.query.resources.footers;
    footers.held_under(object.unique ^ u64::from(key), |it| it == object)
}

fn hold(scan: &Scan, Entry { object, .. }: &Entry, key: Key, hits: Hits) -> Arc<Hits> {
    let (footers, hits) = (&scan.query.resources.footers, Arc::new(hits));
    let bytes = hits.0.iter().map(|it| size_of_val(it) + it.service.len());
    footers.hold(
        object.unique ^ u64::from(key),
        object,
        hits.clone(),
        bytes.sum(),
    );
    hits
}

/// They are read even for a key that the index lacks. So a node's first look-up learns every day's, and the
/// later ones take one round.
async fn services_of(scan: &Scan, index: &Entry, digest: ServicesDigest) -> Result<Arc<Services>> {
    let (footers, tenant) = (&scan.query.resources.footers, &index.object.tenant);
    let place = u128::from_le_bytes(Digest::of((tenant, digest.0)).0) as u64;
    let held = footers.held_under::<Services>(place, |it| it.tenant == *tenant);
    if let Some(services) = held.filter(|it| it.0 == digest) {
        return Ok(services);
    }
    let footer = footers.index(index, &scan.query.reads).await?;
    let services = Arc::new(Services(
        footer.services().digest(),
        footer.services().clone(),
    ));
    footers.hold(
        place,
        &index.object,
        services.clone(),
        services.1.memory_bytes(),
    );
    Ok(services)
}
