//! The ids of the commits that are under way: a queue of exclusive locks, each on all the ids of one commit.
//!
//! A claim joins the queue, waits for the earlier ones that share an id with it, and is then checked against the
//! index. It can be given up until it is granted. From then on its sender may commit at any time, so only the
//! commit's outcome frees it.
//!
//! Claims are compared as sorted sets, outside any mutex. A hash table of ids cost several times more, in cache
//! misses (journal/registrars.md).

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use stratum_dedup::Ids;
use stratum_model::{Tenant, Version};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::room::Admitted;
use crate::protocol::OperationId;

/// A commit follows its claim at once. After this long, one that another waits for is withdrawn.
const CONTESTED_AGE_MAX: Duration = Duration::from_secs(2);
/// After this long its sender has given up.
const AGE_MAX: Duration = Duration::from_secs(30);
/// Merging so many holds up other claims for a fraction of a millisecond.
const RUN_IDS_MAX: usize = 32 << 10;

#[derive(Default)]
pub struct Claims {
    by_commit: BTreeMap<OperationId, Queued>,
    /// Small ones are merged as they come, like the digits of a binary counter, so they stay few.
    runs: Vec<Arc<Run>>,
}

struct Queued {
    claim: Arc<Claim>,
    tenant: Tenant,
    granted: Option<(Instant, Option<Arc<Admitted>>)>,
}

pub struct Claim {
    commit: OperationId,
    ids: Arc<Ids>,
    is_contested: AtomicBool,
    released: CancellationToken,
    /// When it is granted or released.
    settled: CancellationToken,
}

/// Neighbours in the queue, and all the ids that they have or had.
struct Run {
    ids: Arc<Ids>,
    claims: Vec<Weak<Claim>>,
}

/// The queue, as it was before some claim.
pub struct Earlier(Vec<Arc<Run>>);

pub enum Taken {
    /// It is yet to be checked.
    New(Arc<Claim>, Earlier),
    /// For an earlier attempt at the same commit.
    Granted,
    /// Another attempt is in the way, until this is cancelled.
    Blocked(CancellationToken),
}

impl Claims {
    pub fn take(&mut self, commit: OperationId, tenant: &Tenant, ids: &Arc<Ids>) -> Taken {
        match self.by_commit.get(&commit) {
            Some(own) if own.granted.is_none() => return Taken::Blocked(own.claim.settled.clone()),
            Some(own) if own.claim.ids == *ids => return Taken::Granted,
            Some(own) => return Taken::Blocked(own.claim.contest()),
            None => {}
        }
        let released = CancellationToken::new();
        let claim = Arc::new(Claim {
            commit,
            ids: ids.clone(),
            is_contested: false.into(),
            settled: released.child_token(),
            released,
        });
        let queued = Queued {
            claim: claim.clone(),
            tenant: tenant.clone(),
            granted: None,
        };
        self.by_commit.insert(commit, queued);

        let earlier = Earlier(self.runs.clone());
        let (mut ids, mut claims) = (ids.clone(), vec![Arc::downgrade(&claim)]);
        while let Some(last) = (self.runs)
            .pop_if(|it| it.ids.len() <= 2 * ids.len() && it.ids.len() + ids.len() <= RUN_IDS_MAX)
        {
            ids = Arc::new(ids.merged(&last.ids));
            claims.extend_from_slice(&last.claims);
        }
        self.runs.push(Arc::new(Run { ids, claims }));
        Taken::New(claim, earlier)
    }

    /// Returns false if the `claim` has been released meanwhile. It keeps its `room` for as long as it lasts.
    pub fn grant(&mut self, claim: &Arc<Claim>, room: Option<Arc<Admitted>>, now: Instant) -> bool {
        let Some(queued) = self.find(claim) else {
            return false;
        };
        queued.granted = Some((now, room));
        claim.settled.cancel();
        true
    }

    /// Does nothing once it is granted.
    pub fn give_up(&mut self, claim: &Arc<Claim>) {
        if self.find(claim).is_some_and(|it| it.granted.is_none()) {
            self.release(claim.commit);
        }
    }

    pub fn granted_ids(&self, commit: OperationId) -> Option<Arc<Ids>> {
        let queued = self.by_commit.get(&commit)?;
        queued.granted.is_some().then(|| queued.claim.ids.clone())
    }

    /// Once the `commit` is decided, and its ids are in the index if it was applied.
    pub fn release(&mut self, commit: OperationId) {
        if let Some(queued) = self.by_commit.remove(&commit) {
            queued.claim.released.cancel();
        }
        (self.runs).retain(|run| run.claims.iter().any(|it| it.strong_count() > 0));
    }

    /// Once the index has reached a version with this commit `floor`.
    pub fn release_below(&mut self, floor: Version) {
        while let Some(&commit) = self.by_commit.keys().next().filter(|it| it.began < floor) {
            self.release(commit);
        }
    }

    /// The commits whose senders seem to be gone.
    pub fn overdue(&self, now: Instant) -> impl Iterator<Item = (OperationId, Tenant)> {
        self.by_commit.iter().filter_map(move |(&commit, queued)| {
            let age_max = match queued.claim.is_contested.load(Relaxed) {
                true => CONTESTED_AGE_MAX,
                false => AGE_MAX,
            };
            (now >= queued.granted.as_ref()?.0 + age_max).then(|| (commit, queued.tenant.clone()))
        })
    }

    fn find(&mut self, claim: &Arc<Claim>) -> Option<&mut Queued> {
        (self.by_commit.get_mut(&claim.commit)).filter(|it| Arc::ptr_eq(&it.claim, claim))
    }
}

impl Earlier {
    /// Ends once none of them has any of `ids`.
    pub async fn until_clear_of(self, ids: &Ids) {
        for released in self.contest(ids) {
            released.cancelled().await;
        }
    }

    fn contest(self, ids: &Ids) -> Vec<CancellationToken> {
        let runs = self.0.iter().filter(|run| run.ids.intersects(ids));
        let claims = runs.flat_map(|run| &run.claims).filter_map(Weak::upgrade);
        let rivals = claims.filter(|it| it.ids.intersects(ids));
        rivals.map(|it| it.contest()).collect()
    }
}

impl Claim {
    fn contest(&self) -> CancellationToken {
        self.is_contested.store(true, Relaxed);
        self.released.clone()
    }
}
