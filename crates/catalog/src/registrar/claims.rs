//! The ids of the commits that are under way: a table of exclusive locks, each on all the ids of one commit.
//!
//! A claim is taken first and then checked against the index. It can be given up until it is granted.
//! From then on its sender may commit at any time, so only the commit's outcome frees it.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use ahash::{AHashMap, RandomState};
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
const KEYS: RandomState = RandomState::with_seeds(1, 2, 3, 4);

#[derive(Default)]
pub struct Claims {
    by_commit: BTreeMap<OperationId, Claim>,
    /// The serial number of each id's claim, by 64 bits of the id. A collision only makes one commit wait.
    by_id: AHashMap<u64, u64>,
    last_serial: u64,
}

struct Claim {
    serial: u64,
    tenant: Tenant,
    ids: Arc<Ids>,
    granted: Option<(Instant, Option<Admitted>)>,
    is_contested: bool,
    /// Is cancelled and replaced when it is granted, and cancelled when it ends.
    changed: CancellationToken,
}

pub enum Taken {
    /// With its serial number. It is yet to be checked.
    New(u64),
    /// For an earlier attempt at the same commit.
    Granted,
    /// Try again once this is cancelled.
    Blocked(CancellationToken),
}

impl Claims {
    /// Takes all of `ids`, or none.
    pub fn take(&mut self, commit: OperationId, tenant: &Tenant, ids: &Arc<Ids>) -> Taken {
        match self.by_commit.get_mut(&commit) {
            Some(own) if own.granted.is_some() && own.ids == *ids => return Taken::Granted,
            Some(own) => return own.contest(),
            None => self.last_serial += 1,
        }
        let serial = self.last_serial;
        let mut holders =
            (ids.iter()).map(|id| *self.by_id.entry(KEYS.hash_one(id)).or_insert(serial));
        let other = holders.find(|it| *it != serial);
        drop(holders);
        if let Some(other) = other {
            self.unlock(serial, ids);
            let other = self.by_commit.values_mut().find(|it| it.serial == other);
            return other.expect("a locked id has a claim").contest();
        }
        let claim = Claim {
            serial,
            tenant: tenant.clone(),
            ids: ids.clone(),
            granted: None,
            is_contested: false,
            changed: CancellationToken::new(),
        };
        self.by_commit.insert(commit, claim);
        Taken::New(serial)
    }

    /// Returns false if the claim has ended meanwhile. It keeps its `room` for as long as it lasts.
    pub fn grant(
        &mut self,
        (commit, serial): (OperationId, u64),
        room: Option<Admitted>,
        now: Instant,
    ) -> bool {
        let Some(claim) = self
            .by_commit
            .get_mut(&commit)
            .filter(|it| it.serial == serial)
        else {
            return false;
        };
        claim.granted = Some((now, room));
        std::mem::take(&mut claim.changed).cancel();
        true
    }

    /// Does nothing once it is granted.
    pub fn give_up(&mut self, (commit, serial): (OperationId, u64)) {
        if (self.by_commit.get(&commit))
            .is_some_and(|it| it.serial == serial && it.granted.is_none())
        {
            self.release(commit);
        }
    }

    pub fn granted_ids(&self, commit: OperationId) -> Option<Arc<Ids>> {
        let claim = self.by_commit.get(&commit)?;
        claim.granted.is_some().then(|| claim.ids.clone())
    }

    /// Once the `commit` is decided, and its ids are in the index if it was applied.
    pub fn release(&mut self, commit: OperationId) {
        if let Some(claim) = self.by_commit.remove(&commit) {
            self.unlock(claim.serial, &claim.ids);
            claim.changed.cancel();
        }
    }

    /// Once the index has reached a version with this commit `floor`.
    pub fn release_below(&mut self, floor: Version) {
        while let Some(&commit) = self.by_commit.keys().next().filter(|it| it.began < floor) {
            self.release(commit);
        }
        if self.by_commit.is_empty() {
            self.by_id.shrink_to(64 << 10);
        }
    }

    /// The commits whose senders seem to be gone.
    pub fn overdue(&self, now: Instant) -> impl Iterator<Item = (OperationId, Tenant)> {
        self.by_commit.iter().filter_map(move |(&commit, claim)| {
            let age_max = if claim.is_contested {
                CONTESTED_AGE_MAX
            } else {
                AGE_MAX
            };
            (now >= claim.granted.as_ref()?.0 + age_max).then(|| (commit, claim.tenant.clone()))
        })
    }

    fn unlock(&mut self, serial: u64, ids: &Ids) {
        ids.iter().for_each(|id| {
            if let Entry::Occupied(lock) = self.by_id.entry(KEYS.hash_one(id))
                && *lock.get() == serial
            {
                lock.remove();
            }
        });
    }
}

impl Claim {
    fn contest(&mut self) -> Taken {
        self.is_contested = true;
        Taken::Blocked(self.changed.clone())
    }
}
