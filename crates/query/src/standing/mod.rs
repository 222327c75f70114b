//! Standing results: a request that recurs is worked out once, and then only topped up.
//!
//! In an incident many people watch the same panels, and a load balancer spreads them over all the nodes.
//!
//! 1. A request is known by its *key*, which stays the same as its range moves on. The key has a home.
//! 2. The home declines a key that it has not met, and the asking node runs the request as it would any.
//!    So a request that never recurs costs one call, and nothing of it is kept.
//! 3. From then on the home answers (`home`). It keeps the partial results of the last few versions, and
//!    adds what has arrived since (`results`). The first asker works, and the others wait for it.
//!
//! Invariant: each answer is of exactly the asker's snapshot, wherever it is worked out, and a key has the
//! asker's row filter. Tested in `tests/standing.rs`.

mod home;
mod key;
mod partial;
mod results;

use std::sync::Arc;

use futures::{StreamExt, TryFutureExt};
use stratum_cluster::QueryPeers;
use stratum_plan::ScanRequest;
use stratum_scan::{Counters, Execution, QueryError};
use tokio::sync::Semaphore;

pub(crate) use self::results::Results;
use self::{home::Home, key::Asked, partial::yielding};
use crate::{
    interest::Interest,
    visible::{self, PartialResults},
};

/// One node's part, as the one that is asked and as a home.
pub(crate) struct Standing {
    peers: Arc<QueryPeers>,
    results: Arc<Results>,
    pub home: Arc<Home>,
}

impl Standing {
    /// As a home, it answers up to so many `places` at once.
    pub fn new(
        results: Arc<Results>,
        peers: &Arc<QueryPeers>,
        interest: &Arc<Interest>,
        places: usize,
    ) -> Arc<Self> {
        let home = Arc::new(Home {
            results: results.clone(),
            interest: interest.clone(),
            places: Semaphore::new(places),
        });
        let peers = peers.clone();
        Arc::new(Self {
            peers,
            results,
            home,
        })
    }

    /// As [`visible::partial_results`].
    pub fn partial_results(
        self: &Arc<Self>,
        query: &Arc<Execution>,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> PartialResults {
        let Some(asked) = Asked::by(query, &request, &self.results.catalog) else {
            return visible::partial_results(query, request, counters);
        };
        visible::note_hidden(query, &request);
        query.count_steps_of(&counters);
        let (this, query) = (self.clone(), query.clone());
        let start = async move {
            // Only this node can leave files out of an answer, and say so.
            let home =
                (this.peers.home_of(&asked.key.bytes)).filter(|_| query.partial_at.is_none());
            let standing = match home {
                Some(home) => {
                    (this.peers.scan_at(&home, &query, &request, &counters).await).map(yielding)
                }
                None => (this.results.stands(&asked.key)).then(|| {
                    (this.results).partial_results(&query, asked, request.clone(), counters.clone())
                }),
            };
            let plain = || visible::partial_results(&query, request, counters);
            Ok::<_, QueryError>(standing.unwrap_or_else(plain))
        };
        start.try_flatten_stream().boxed()
    }
}
