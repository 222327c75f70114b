//! The room for the ids in calls that a leader or a registrar is answering. Without a bound, a leader that fell behind
//! would hold the ids of all that every ingester has in its memory, and then several copies of them, as
//! they all went into one version.
//!
//! A call must leave as much room as it takes, so large ones whose look-ups are slow never keep out a
//! small one. And none counts as more than just over a third: it need not wait for the leader to be
//! idle, and yet no two that count for less than they hold are in at once.
//!
//! A tenant that is refused for what others hold gets a *claim*. Those that would hold over half as much
//! must then leave its room free too. The others share what it does not need, however many they are. So
//! it is let in once the calls that were under way when it was made have ended.
//!
//! A question comes in a call for each shard, and needs all their answers at once. So the calls to the registrars of
//! one node count as one, or they could keep each other out at every try.

use std::{
    collections::HashMap,
    ops::RangeInclusive,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use stratum_dedup::Ids;
use stratum_model::Tenant;
use tokio::time::Instant;

use super::messages::{Inquiry, Question};

/// Each refusal renews a claim, and a caller comes again several times a second.
const CLAIM_LIFETIME: Duration = Duration::from_secs(2);
/// Within this range, it is a quarter of the indexes' memory. The least is two million ids.
const BYTES: RangeInclusive<usize> = 32 << 20..=512 << 20;

pub struct IdRoom {
    bytes_max: usize,
    used: Arc<Mutex<Used>>,
    questions: Mutex<HashMap<Question, SharedRoom>>,
}

/// That of a question, with the shards whose calls have come.
type SharedRoom = (Weak<Admitted>, Vec<usize>);

#[derive(Default)]
struct Used {
    /// Only of tenants that hold some.
    by_tenant: HashMap<Tenant, usize>,
    /// One at a time, so that claims cannot keep each other out.
    claim: Option<Claim>,
    /// The number of the latest.
    claims_made: u64,
}

struct Claim {
    tenant: Tenant,
    bytes: usize,
    lapses: Instant,
    /// What other tenants' calls hold that were let in since it was made.
    passed_bytes: usize,
}

/// Gives its room back when it is dropped.
pub struct Admitted {
    used: Arc<Mutex<Used>>,
    tenant: Tenant,
    bytes: usize,
    /// The number of the claim that it was let past.
    passed: Option<u64>,
}

impl IdRoom {
    /// For a node whose indexes may have so many bytes.
    pub fn beside(id_memory_bytes: usize) -> Self {
        Self::new((id_memory_bytes / 4).clamp(*BYTES.start(), *BYTES.end()))
    }

    fn new(bytes_max: usize) -> Self {
        Self {
            bytes_max,
            used: Arc::default(),
            questions: Mutex::default(),
        }
    }

    /// Lets a call with `ids` wait here, unless too many do.
    pub fn admit_ids(&self, tenant: &Tenant, ids: &Ids, now: Instant) -> Option<Admitted> {
        self.admit(tenant.clone(), ids.memory_bytes(), now)
    }

    /// The same, on a node that has so many `shards`. The first call of a question takes the room for all of them,
    /// which have about as many ids each.
    pub fn admit_part(&self, call: &Inquiry, shards: usize, now: Instant) -> Option<Arc<Admitted>> {
        let mut questions = self.questions.lock();
        questions.retain(|_, it| it.0.strong_count() > 0);
        if let Some((room, come)) = questions.get_mut(&call.question)
            && let Some(room) = room.upgrade().filter(|_| !come.contains(&call.to.shard))
        {
            come.push(call.to.shard);
            return Some(room);
        }
        let bytes = call.ids.memory_bytes() * shards;
        let room = Arc::new(self.admit(call.tenant.clone(), bytes, now)?);
        questions.insert(call.question, (Arc::downgrade(&room), vec![call.to.shard]));
        Some(room)
    }

    fn admit(&self, tenant: Tenant, bytes: usize, now: Instant) -> Option<Admitted> {
        let bytes = bytes.min(self.bytes_max / 3 + 1);
        let Used {
            by_tenant,
            claim,
            claims_made,
        } = &mut *self.used.lock();
        claim.take_if(|claim| claim.lapses <= now);
        let claimed_by_other = claim.as_mut().filter(|claim| claim.tenant != tenant);
        let own = by_tenant.get(&tenant).copied().unwrap_or(0);
        let in_the_way_of = claimed_by_other.as_ref().filter(|claim| {
            let needed = claim.passed_bytes + 2 * (bytes + claim.bytes);
            own + bytes > claim.bytes / 2 || needed > self.bytes_max
        });
        let kept_free = in_the_way_of.map_or(0, |claim| 2 * claim.bytes);
        let all: usize = by_tenant.values().sum();
        if all + bytes + bytes.max(kept_free) <= self.bytes_max {
            let passed = claimed_by_other.map(|claim| {
                claim.passed_bytes += bytes;
                *claims_made
            });
            claim.take_if(|claim| claim.tenant == tenant && claim.bytes <= bytes);
            *by_tenant.entry(tenant.clone()).or_default() += bytes;
            let used = self.used.clone();
            return Some(Admitted {
                used,
                tenant,
                bytes,
                passed,
            });
        }
        if claimed_by_other.is_none() && own < all / 2 {
            *claims_made += u64::from(claim.is_none());
            let claim = claim.get_or_insert(Claim {
                tenant,
                bytes,
                lapses: now,
                passed_bytes: 0,
            });
            (claim.bytes, claim.lapses) = (claim.bytes.max(bytes), now + CLAIM_LIFETIME);
        }
        None
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        let Used {
            by_tenant,
            claim,
            claims_made,
        } = &mut *self.used.lock();
        if let Some(claim) = claim.as_mut().filter(|_| self.passed == Some(*claims_made)) {
            claim.passed_bytes -= self.bytes;
        }
        if let Some(own) = by_tenant.get_mut(&self.tenant) {
            *own -= self.bytes;
            if *own == 0 {
                by_tenant.remove(&self.tenant);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use stratum_dedup::{Id, IdKind};

    use super::*;
    use crate::registrar::Grant;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn the_parts_of_one_question_do_not_keep_each_other_out() {
        let (room, now) = (IdRoom::new(300), Instant::now());
        let admit = |holder, shard| {
            let call = Inquiry {
                to: Grant { shard, epoch: 1 },
                tenant: Tenant::default(),
                ids: Arc::default(),
                question: Question::Hold {
                    holder,
                    version: stratum_model::Version(0),
                },
            };
            assert!(call.ids.memory_bytes() > 100);
            room.admit_part(&call, 3, now)
        };
        let first = admit(1, 0);
        assert!(first.is_some() && admit(2, 0).is_none() && admit(1, 0).is_none());
        let others = [admit(1, 1), admit(1, 2)];
        assert!(others.iter().all(Option::is_some));
        drop((first, others));
        assert!(admit(2, 0).is_some());
    }

    /// Only the sender's memory bounds a call. To refuse it would be to refuse it for good.
    #[test]
    #[should_panic(expected = "one call is larger than the leader's memory for ids")]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn known_issue_a_small_leader_admits_a_call_of_any_size() {
        // What a node of 256 MiB has, if it has another role too.
        let id_memory_bytes = 32 << 20;
        let (mut ids, id) = (Ids::default(), |hash| (Id { time: 0, hash }, None));
        ids[IdKind::Record] = (0..2_700_000).map(id).collect();
        let bytes = ids[IdKind::Record].memory_bytes();
        let admitted =
            IdRoom::beside(id_memory_bytes).admit_ids(&Tenant::default(), &ids, Instant::now());
        assert!(
            admitted.is_none() || bytes <= id_memory_bytes,
            "one call is larger than the leader's memory for ids: {bytes} bytes"
        );
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_claim_holds_up_only_large_holders_and_only_until_it_is_met_or_lapses() {
        let (room, now) = (IdRoom::new(300), Instant::now());
        let admit = |tenant: &str, bytes, at| room.admit(tenant.parse().unwrap(), bytes, at);
        let (first, second) = (admit("busy", 90, now), admit("busy", 90, now));
        assert!(first.is_some() && second.is_some());
        assert!(admit("other", 90, now).is_none());
        assert!(admit("small", 10, now).is_some());
        drop(first);
        assert!(admit("busy", 90, now).is_none());
        assert!(admit("other", 90, now).is_some());
        let third = admit("busy", 90, now);
        assert!(third.is_some() && admit("other", 90, now).is_none());
        drop(third);
        assert!(admit("busy", 90, now + CLAIM_LIFETIME).is_some());
    }

    /// Each makes its next call the moment that its last has ended.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn tenants_that_each_hold_little_do_not_keep_a_claim_from_being_met() {
        let (room, now) = (IdRoom::new(300), Instant::now());
        let admit = |tenant: &str, bytes| room.admit(tenant.parse().unwrap(), bytes, now);
        let mut calls = ["a", "b", "c", "d"].map(|tenant| (tenant, admit(tenant, 45)));
        assert!(admit("large", 100).is_none());
        for (tenant, call) in &mut calls {
            assert!(call.take().is_some());
            *call = admit(tenant, 45);
            assert!((0..20).all(|_| admit("small", 10).is_some()));
        }
        assert!(admit("large", 100).is_some());
    }
}
