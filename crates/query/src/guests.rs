//! Reads parcels of other nodes' scans, with the cores and memory that this node's own queries leave.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use axum::{Router, body::Bytes, extract::DefaultBodyLimit, http::StatusCode, routing::post};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use foyer::{Cache, CacheBuilder};
use parking_lot::Mutex;
use stratum_catalog::Snapshot;
use tokio::{
    runtime::Handle,
    sync::OnceCell,
    time::{Instant, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    error::QueryError,
    execution::{Execution, Resources},
    fan_out::{PATH, Parcel, Refusal, Reply, Sieve},
    scan::RoughTraces,
    sql::{Leaf, Planner},
    turns::Account,
};

/// The longest SQL and the largest parcel fit many times.
const REQUEST_BYTES_MAX: usize = 16 << 20;
/// What a parcel is charged beside the bytes that it fetches, which bounds their number.
const PARCEL_OVERHEAD_BYTES: usize = 256 << 10;

const SIEVE_OVERHEAD_BYTES: usize = 256;

pub(crate) struct Guests {
    resources: Arc<Resources>,
    planner: Arc<Planner>,
    /// The scans that have a parcel here now.
    present: Mutex<HashMap<u128, Weak<Guest>>>,
    sieves: Cache<u128, Arc<RoughTraces>>,
}

/// What the parcels of one scan share.
struct Guest {
    account: Arc<Account>,
    leaf: OnceCell<Leaf>,
}

impl Guests {
    pub fn new(resources: Arc<Resources>, planner: Arc<Planner>, sieve_bytes: usize) -> Self {
        let sieves = CacheBuilder::new(sieve_bytes).with_shards(1);
        let sieves = sieves
            .with_weighter(|_: &u128, traces: &Arc<RoughTraces>| SIEVE_OVERHEAD_BYTES + traces.bytes.len())
            .build();
        Self { resources, planner, present: Mutex::default(), sieves }
    }

    pub fn routes(self, runtime: Handle) -> Router {
        let guests = Arc::new(self);
        let answer = async move |request: Bytes| {
            let parcel = postcard::from_bytes(&request).or(Err(StatusCode::BAD_REQUEST))?;
            // If the caller hangs up, this is dropped.
            let work = AbortOnDropHandle::new(runtime.spawn(async move { guests.read(parcel).await }));
            let reply = work.await.unwrap_or_else(|panic| Reply::refusing(Refusal::Failed(panic.to_string())));
            postcard::to_stdvec(&reply).or(Err(StatusCode::INTERNAL_SERVER_ERROR))
        };
        Router::new().route(PATH, post(answer)).layer(DefaultBodyLimit::max(REQUEST_BYTES_MAX))
    }

    async fn read(&self, parcel: Parcel) -> Reply {
        let traces = match parcel.sieve.as_ref().map(|sieve| self.traces(sieve)) {
            Some(None) => return Reply::refusing(Refusal::Failed("the join's traces are not kept here".to_owned())),
            traces => traces.flatten(),
        };
        let guest = self.guest(&parcel);
        let Some(_memory) = self.admit(&guest, &parcel) else { return Reply::refusing(Refusal::Busy) };
        let Parcel { tenant, statement, scan, scan_weight, sieve: _, time_left, pieces } = parcel;
        let (resources, deadline) = (self.resources.clone(), Instant::now() + time_left);
        // With no files, and no partial answers: it reads the pieces, all of them, and nothing else.
        let mut query = Execution::new(resources, tenant, Snapshot::empty(), deadline, None);
        query.account = guest.account.clone();
        query.reads.expect(scan_weight as u64);
        let query = Arc::new(query);
        let read = async {
            let leaf = guest.leaf.get_or_try_init(|| self.planner.leaf(&query, statement, scan)).await?;
            leaf.read_pieces(&query, traces, pieces).await
        };
        let refusal = |error| match error {
            QueryError::Overloaded(_) => Refusal::Busy,
            QueryError::TooLarge(_) => Refusal::Bulky,
            error => Refusal::Failed(error.to_string()),
        };
        let outcome = timeout_at(deadline, read).await.unwrap_or(Err(QueryError::Deadline)).map_err(refusal);
        Reply { outcome, requests: query.reads.requests(), bytes_read: query.reads.bytes() }
    }

    fn traces(&self, sieve: &Sieve) -> Option<Arc<RoughTraces>> {
        match sieve {
            Sieve::Named(name) => self.sieves.get(name).map(|kept| kept.value().clone()),
            Sieve::Whole(bytes) => {
                let traces = Arc::new(RoughTraces::decode(bytes.clone()));
                self.sieves.insert(traces.name, traces.clone());
                Some(traces)
            }
        }
    }

    /// Where cores are queued for already, a parcel would only add the cost of moving it.
    fn admit(&self, guest: &Guest, parcel: &Parcel) -> Option<MemoryReservation> {
        let memory = MemoryConsumer::new("parcel").register(&self.resources.read_ahead);
        let bytes = PARCEL_OVERHEAD_BYTES + parcel.pieces.iter().map(|piece| piece.bytes).sum::<usize>();
        (!guest.account.is_crowded_out() && memory.try_grow(bytes).is_ok()).then_some(memory)
    }

    fn guest(&self, parcel: &Parcel) -> Arc<Guest> {
        let mut hasher = Xxh3::new();
        (&parcel.tenant, &parcel.statement, parcel.scan).hash(&mut hasher);
        let mut present = self.present.lock();
        present.get(&hasher.digest128()).and_then(Weak::upgrade).unwrap_or_else(|| {
            let account = Arc::new(self.resources.turns.open_account().known_to_be_large());
            let guest = Arc::new(Guest { account, leaf: OnceCell::new() });
            present.retain(|_, guest| guest.strong_count() > 0);
            present.insert(hasher.digest128(), Arc::downgrade(&guest));
            guest
        })
    }
}
