//! The results that this node keeps, and topping them up.
//!
//! They lie in the cache of partial results, which bounds their memory and which a purge empties.
//! Nothing is added to one in place, since a slower query may still want its version.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use futures::{StreamExt, TryFutureExt, stream};
use stratum_catalog::{Catalog, Snapshot};
use stratum_model::{Digest, TimeRange};
use stratum_plan::{
    ScanRequest, assert_tiled,
    standing::{Basis, PERIOD, Shape, TopUp},
};
use stratum_scan::{AggregateCache, Cached, Counters, Execution, Resources, Result};
use tokio::time::{Instant, timeout_at};

use super::{
    key::{Asked, Key, unfinished},
    partial::{Held, hold, newest_since, reduced, yielding},
};
use crate::visible::{self, PartialResults};

/// Of one key. Panels of SQL name their snapshots, so they do not come in the order of their versions.
const VERSIONS_MAX: usize = 4;
/// So many files are one narrow round of GETs, which is the least that a fresh run is likely to take.
const FEW_FILES: usize = 16;
/// If the first asker gives up, or has a later version than its waiters, one of them works for the others.
const WORKERS_AWAITED_MAX: usize = 2;
/// Finding out again may cost a request much of its work twice.
const BULKY_FOR: Duration = Duration::from_mins(10);

pub(crate) struct Results {
    pub catalog: Catalog,
    pub resources: Arc<Resources>,
    /// Of the partial results of one request, while they are held.
    pub bytes_max: usize,
}

/// What is known of a key.
#[derive(Clone)]
enum Known {
    /// Its last results, the latest first. There are none after its first request.
    Recurs(Vec<Arc<Kept>>),
    /// A result was too large to keep. Until then its requests are run as if each were the first.
    IsBulky(Instant),
}

struct Kept {
    basis: Basis,
    batches: Vec<RecordBatch>,
}

/// A kept result that can be topped up.
struct Found {
    basis: Basis,
    batches: Vec<RecordBatch>,
    /// The flushed files to add, and the times that are wanted of them.
    arrivals: Option<(Snapshot, TimeRange)>,
    rest: TimeRange,
}

impl Cached for Known {
    fn memory_bytes(&self) -> usize {
        match self {
            Self::Recurs(kept) => kept.iter().map(|it| it.batches.memory_bytes()).sum(),
            Self::IsBulky(_) => 0,
        }
    }
}

impl Results {
    /// `None` if there is no room for any.
    pub fn new(
        catalog: &Catalog,
        resources: &Arc<Resources>,
        bytes_max: usize,
    ) -> Option<Arc<Self>> {
        (bytes_max > 0 && resources.aggregate_cache.is_some()).then(|| {
            Arc::new(Self {
                catalog: catalog.clone(),
                resources: resources.clone(),
                bytes_max,
            })
        })
    }

    fn cache(&self) -> &AggregateCache {
        let cache = self.resources.aggregate_cache.as_ref();
        cache.expect("results stand only on a node that has a cache")
    }

    /// Whether the key has been met before, and its results are kept. From now on it has been met.
    pub(super) fn stands(&self, key: &Key) -> bool {
        match self.cache().get(key.digest) {
            Some(Known::Recurs(_)) => return true,
            Some(Known::IsBulky(until)) if Instant::now() < until => {}
            _ => self.remember(key.digest, Known::Recurs(Vec::new())),
        }
        false
    }

    pub(super) fn note_bulky(&self, key: Digest) {
        self.remember(key, Known::IsBulky(Instant::now() + BULKY_FOR));
    }

    fn remember(&self, key: Digest, known: Known) {
        self.cache().insert(key, known).ok();
    }

    fn kept(&self, key: &Key) -> Vec<Arc<Kept>> {
        match self.cache().get(key.digest) {
            Some(Known::Recurs(kept)) => kept,
            _ => Vec::new(),
        }
    }

    fn keep(&self, Asked { key, wanted, .. }: &Asked, batches: Vec<RecordBatch>) {
        let (basis, mut kept) = (*wanted, self.kept(key));
        kept.retain(|it| it.basis != basis);
        kept.insert(0, Arc::new(Kept { basis, batches }));
        let mut room = Some(self.cache().entry_bytes_max());
        kept.retain(|it| {
            room = room.and_then(|room| room.checked_sub(it.batches.memory_bytes()));
            room.is_some()
        });
        kept.truncate(VERSIONS_MAX);
        match kept.is_empty() {
            true => self.note_bulky(key.digest),
            false => self.remember(key.digest, Known::Recurs(kept)),
        }
    }

    /// As [`visible::partial_results`], for a key that [stands](Self::stands).
    pub(super) fn partial_results(
        self: &Arc<Self>,
        query: &Arc<Execution>,
        asked: Asked,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> PartialResults {
        let [edge, _] = request.times.without(asked.wanted.times);
        assert_tiled(request.times, [edge, asked.wanted.times]);
        let of_edge = scan(query, &request, edge, &counters);
        let (this, query, account) = (self.clone(), query.clone(), query.account.clone());
        let work = async move { this.top_up(&query, &asked, &request, &counters).await };
        let standing = async move { account.run(work).await };
        stream::select(of_edge, standing.try_flatten_stream()).boxed()
    }

    /// The partial results of the key's times, which it keeps if it can.
    async fn top_up(
        &self,
        query: &Arc<Execution>,
        asked: &Asked,
        request: &ScanRequest,
        counters: &Arc<Counters>,
    ) -> Result<PartialResults> {
        let (mut found, mut turn) = (self.find(query, asked, request)?, None);
        let start = TimeRange::window(asked.wanted.times.min, PERIOD).min;
        for _ in 0..WORKERS_AWAITED_MAX {
            if found.is_some() || turn.is_some() || !self.stands(&asked.key) {
                break;
            }
            let key = Digest::of((asked.key.digest, start));
            // A partial answer needs time to learn which files the bucket does not deliver.
            let (now, end) = (Instant::now(), query.deadline);
            let give_up = query.partial_at.map_or(end, |_| now + (end - now) / 4);
            let wait = (self.cache()).long_turn(key, &query.account, asked.wanted.times.max);
            turn = timeout_at(give_up, wait).await.ok().flatten();
            found = self.find(query, asked, request)?;
        }
        let (mut batches, new) = match found {
            None => (
                Vec::new(),
                scan(query, request, asked.wanted.times, counters),
            ),
            Some(found) => {
                counters.standing_results.add(1);
                metrics::counter!("stratum_queries_shared_total").increment(1);
                if found.basis == asked.wanted {
                    return Ok(yielding(found.batches));
                }
                let arrived = found.arrivals.map(|(files, times)| {
                    scan(&Arc::new(query.on(files)), request, times, counters)
                });
                let rest = scan(query, request, found.rest, counters);
                let new = stream::select_all(arrived.into_iter().chain([rest]));
                (found.batches, new.boxed())
            }
        };
        match hold(query, request, new, self.bytes_max).await? {
            Held::Whole(new) if new.is_empty() => {}
            Held::Whole(mut new) => {
                batches.append(&mut new);
                batches = reduced(query, request, batches).await;
            }
            Held::TooLarge(new) => {
                self.note_bulky(asked.key.digest);
                return Ok(yielding(batches).chain(new).boxed());
            }
        }
        if !query.is_partial() {
            self.keep(asked, batches.clone());
        }
        Ok(yielding(batches))
    }

    /// The latest result that can be topped up for less than a fresh run would take.
    fn find(
        &self,
        query: &Execution,
        asked: &Asked,
        request: &ScanRequest,
    ) -> Result<Option<Found>> {
        let (snapshot, table) = (&query.snapshot, (&query.tenant, request.signal));
        let (mut all, wanted) = (self.kept(&asked.key), &asked.wanted);
        all.sort_by_key(|it| Reverse((it.basis.version, it.basis.times.max)));
        for Kept { basis, batches } in all.iter().map(|it| &**it) {
            let (batches, start) = match asked.shape {
                Shape::Newest => newest_since(request, batches, wanted.times.min)?,
                Shape::Groups | Shape::OtherRows => (batches.clone(), wanted.times.min),
            };
            let mut arrivals = None;
            let arrived_rows = |TopUp { kept, .. }| {
                if basis.version == wanted.version {
                    return Some(0);
                }
                // A fresh run would read all of those.
                let unsummarized = snapshot.unsummarized(table.0, table.1, wanted.times);
                let files_max = unsummarized.count().max(FEW_FILES);
                let times = kept.intersection(TimeRange::since(start));
                let (files, rows) = (self.catalog).arrivals_up_to(
                    snapshot,
                    basis.version,
                    table,
                    times,
                    files_max,
                )?;
                arrivals = (files.totals_of_all().files > 0).then_some((files, times));
                Some(rows)
            };
            if let Some(TopUp { rest, .. }) = basis.top_up(wanted, asked.shape, arrived_rows) {
                return Ok(Some(Found {
                    basis: *basis,
                    batches,
                    arrivals,
                    rest,
                }));
            }
        }
        Ok(None)
    }
}

/// The request's partial results within other `times`.
fn scan(
    query: &Arc<Execution>,
    request: &ScanRequest,
    times: TimeRange,
    counters: &Arc<Counters>,
) -> PartialResults {
    if times.is_empty() {
        return yielding(Vec::new());
    }
    let request = ScanRequest {
        times,
        ..unfinished(request.clone())
    };
    visible::partial_results(query, request, counters.clone())
}
