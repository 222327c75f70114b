//! A semaphore that is shared equally among tenants, and among the people of each, however many
//! requests each of them makes.
//!
//! A free permit goes to the waiting tenant that holds the fewest, within that to the *lane* (a kind
//! of work) that holds the fewest, then to the person who holds the fewest, and among a person's
//! requests to the oldest. A permit cannot be taken back, so some are left for whoever comes next,
//! even while another runs endless queries:
//!
//! 1. No tenant gets the last eighth of them, or the last one, in all its lanes together.
//! 2. No lane gets the last eighth of the tenant's, and one is kept for each lane that is idle.
//! 3. No person gets the last eighth of a lane's, or the last of the tenant's that is not kept.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::fair_pool::count_down;

/// See the module.
pub struct FairSemaphore {
    lanes: usize,
    tenant_held_max: usize,
    lane_held_max: usize,
    /// In one lane.
    person_held_max: usize,
    state: Mutex<State>,
}

struct State {
    free: usize,
    arrivals: u64,
    /// Only the tenants that hold any.
    held: HashMap<Arc<str>, Held>,
    /// Only those that wait.
    waiting: HashMap<Owner, VecDeque<(u64, oneshot::Sender<FairPermit>)>>,
}

/// By one tenant. The maps have only those that hold any.
#[derive(Default)]
struct Held {
    all: usize,
    by_lane: HashMap<Lane, usize>,
    by_person: HashMap<Arc<str>, usize>,
    by_lane_and_person: HashMap<(Lane, Arc<str>), usize>,
}

type Lane = u8;

/// A tenant, and a person in one of its lanes.
type Owner = (Arc<str>, (Lane, Arc<str>));

/// Passes itself on when dropped.
pub struct FairPermit(Option<(Arc<FairSemaphore>, Owner)>);

impl FairSemaphore {
    /// `permits` must be at least two.
    pub fn new(permits: usize) -> Arc<Self> {
        Self::with_lanes(permits, 1)
    }

    /// One that keeps room for each of so many lanes of a tenant.
    pub fn with_lanes(permits: usize, lanes: usize) -> Arc<Self> {
        let all_but_some = |all: usize| (all - all.div_ceil(8)).max(1);
        let state = State {
            free: permits,
            arrivals: 0,
            held: HashMap::new(),
            waiting: HashMap::new(),
        };
        let tenant_held_max = all_but_some(permits);
        let lane_held_max = match lanes {
            1 => tenant_held_max,
            _ => all_but_some(tenant_held_max),
        };
        Arc::new(Self {
            lanes,
            tenant_held_max,
            lane_held_max,
            // So few are not worth leaving idle.
            person_held_max: all_but_some(lane_held_max).max(lane_held_max.min(2)),
            state: state.into(),
        })
    }

    /// As [`Self::acquire_in`], where there is one lane.
    pub async fn acquire(self: &Arc<Self>, tenant: &str, person: &str) -> FairPermit {
        self.acquire_in(tenant, 0, person).await
    }

    /// Dropping the future gives up its place.
    pub async fn acquire_in(
        self: &Arc<Self>,
        tenant: &str,
        lane: Lane,
        person: &str,
    ) -> FairPermit {
        let (sender, permit) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.arrivals += 1;
            let arrival = state.arrivals;
            let waiting = state
                .waiting
                .entry((tenant.into(), (lane, person.into())))
                .or_default();
            waiting.push_back((arrival, sender));
            // Those that gave up would otherwise pile up behind permits that are held for long.
            if arrival.is_multiple_of(256) {
                state.waiting.retain(|_, waiting| {
                    waiting.retain(|(_, sender)| !sender.is_closed());
                    !waiting.is_empty()
                });
            }
            self.grant(&mut state);
        }
        permit
            .await
            .expect("a sender is dropped only after its receiver")
    }

    /// The people of a lane who get no more until they give one back, however many are free.
    pub fn people_at_their_limit(&self, tenant: &str, lane: Lane) -> Vec<Arc<str>> {
        let state = self.state.lock();
        let Some(held) = state.held.get(tenant) else {
            return Vec::new();
        };
        let askers = held.by_lane_and_person.keys();
        let limited = askers.filter(|it| it.0 == lane && self.is_at_own_limit(held, it));
        limited.map(|it| it.1.clone()).collect()
    }

    /// How many the tenant may hold once this lane has one.
    fn room(&self, held: &Held, lane: Lane) -> usize {
        let busy = held.by_lane.len() + usize::from(!held.by_lane.contains_key(&lane));
        self.room_with(busy)
    }

    /// The same, while so many of its lanes are `busy`.
    fn room_with(&self, busy: usize) -> usize {
        let idle = self.lanes.saturating_sub(busy);
        self.tenant_held_max.saturating_sub(idle).max(1)
    }

    fn is_at_own_limit(&self, held: &Held, asker: &(Lane, Arc<str>)) -> bool {
        held.by_lane_and_person.get(asker).is_some_and(|&in_lane| {
            // By the person's own lanes, since the room that others' lanes add goes when they end.
            let is_own = |&&lane: &&Lane| {
                held.by_lane_and_person
                    .contains_key(&(lane, asker.1.clone()))
            };
            let own_lanes = held.by_lane.keys().filter(is_own).count();
            let in_all_lanes_max = (self.room_with(own_lanes) - 1).max(2);
            in_lane >= self.person_held_max || held.by_person[&asker.1] >= in_all_lanes_max
        })
    }

    /// The lowest goes first. `None` if it may have no more.
    fn rank(&self, state: &State, (tenant, asker): &Owner) -> Option<[usize; 3]> {
        let Some(held) = state.held.get(tenant) else {
            return Some([0; 3]);
        };
        let of_lane = held.by_lane.get(&asker.0).copied().unwrap_or(0);
        let has_room = held.all < self.room(held, asker.0) && of_lane < self.lane_held_max;
        (has_room && !self.is_at_own_limit(held, asker)).then(|| {
            let of_person = held.by_lane_and_person.get(asker).copied().unwrap_or(0);
            [held.all, of_lane, of_person]
        })
    }

    fn grant(self: &Arc<Self>, state: &mut State) {
        while state.free > 0 {
            let candidates = (state.waiting.iter()).filter_map(|(owner, waiting)| {
                Some((self.rank(state, owner)?, waiting[0].0, owner))
            });
            let Some(owner) = candidates.min().map(|(.., owner)| owner.clone()) else {
                break;
            };
            let waiting = state.waiting.get_mut(&owner).expect("it was found there");
            let (_, sender) = waiting.pop_front().expect("no queue is empty");
            if waiting.is_empty() {
                state.waiting.remove(&owner);
            }
            match sender.send(FairPermit(Some((self.clone(), owner.clone())))) {
                Ok(()) => {
                    state.free -= 1;
                    let (tenant, asker) = owner;
                    let held = state.held.entry(tenant).or_default();
                    held.all += 1;
                    *held.by_lane.entry(asker.0).or_default() += 1;
                    *held.by_person.entry(asker.1.clone()).or_default() += 1;
                    *held.by_lane_and_person.entry(asker).or_default() += 1;
                }
                // Dropped as it is, it would take the lock.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        let Some((semaphore, owner)) = self.0.take() else {
            return;
        };
        let mut state = semaphore.state.lock();
        state.free += 1;
        let (tenant, asker) = &owner;
        let held = state.held.get_mut(tenant).expect("it holds this one");
        held.all -= 1;
        count_down(&mut held.by_lane, &asker.0, 1);
        count_down(&mut held.by_person, &asker.1, 1);
        count_down(&mut held.by_lane_and_person, asker, 1);
        if held.all == 0 {
            state.held.remove(tenant);
        }
        semaphore.grant(&mut state);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    /// `owner` gives the tenant and the person of a request of the greedy, or of the modest.
    async fn check(permits: usize, owner: fn(&'static str, usize) -> (&'static str, String)) {
        let semaphore = FairSemaphore::new(permits);
        let acquire =
            async |(tenant, person): (&str, String)| semaphore.acquire(tenant, &person).await;
        let take = |name, number| acquire(owner(name, number)).now_or_never();
        let mut greedy: Vec<_> = (0..600).filter_map(|at| take("greedy", at)).collect();
        assert_eq!(greedy.len(), 3);
        let _first = take("modest", 0).unwrap();

        let [mut older, mut newer] = ["greedy", "modest"].map(|it| acquire(owner(it, 0)).boxed());
        assert!(poll!(&mut older).is_pending() && poll!(&mut newer).is_pending());
        greedy.pop();
        assert!(
            poll!(&mut older).is_pending(),
            "it still holds two, and the other one"
        );
        drop(newer);
        assert!(poll!(&mut older).is_ready());
    }

    #[tokio::test]
    async fn one_tenant_cannot_keep_another_out_however_many_people_it_has() {
        check(4, |tenant, number| (tenant, number.to_string())).await;
    }

    #[tokio::test]
    async fn one_person_cannot_keep_another_out() {
        check(5, |person, _| ("tenant", person.to_owned())).await;
    }

    #[test]
    fn one_persons_lanes_keep_out_no_tenant_lane_or_colleague() {
        for (permits, flooded) in itertools::iproduct!(8..50, 1..=4) {
            let semaphore = FairSemaphore::with_lanes(permits, 4);
            let take =
                |tenant, lane, person| semaphore.acquire_in(tenant, lane, person).now_or_never();
            let flood = |lane| std::iter::from_fn(move || take("noisy", lane, "ann"));
            let _held = Vec::from_iter((0..flooded).flat_map(flood));
            let _own = Vec::from_iter((flooded..4).map(|it| take("noisy", it, "ann").unwrap()));
            let _colleagues = take("noisy", 0, "bob").unwrap();
            assert!(take("quiet", 0, "ann").is_some(), "{permits}, {flooded}");
        }
    }

    #[test]
    fn a_colleagues_other_lane_gives_a_person_no_more() {
        for permits in 8..50 {
            let semaphore = FairSemaphore::with_lanes(permits, 4);
            let take = |lane, person| semaphore.acquire_in("shop", lane, person).now_or_never();
            let flood = |lane| std::iter::from_fn(move || take(lane, "ann"));
            let mut held = Vec::from_iter(take(1, "ann").into_iter().chain(flood(0)));
            held.extend(flood(1));
            let quick = take(2, "carl").unwrap();
            held.extend(flood(0).chain(flood(1)));
            drop(quick);
            assert!(take(0, "bob").is_some(), "{permits}");
        }
    }
}
