//! A semaphore that is shared equally among tenants, and among the people of each, however many
//! requests each of them makes.
//!
//! A free permit goes to the waiting tenant that holds the fewest, within that to the person who
//! holds the fewest, and among a person's requests to the oldest. A permit cannot be taken back, so
//! no tenant gets the last eighth of them, or the last one, and no person the last eighth of the
//! tenant's. Whoever comes next finds one free, even while another runs endless queries.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::fair_pool::count_down;

/// See the module.
pub struct FairSemaphore {
    tenant_held_max: usize,
    person_held_max: usize,
    state: Mutex<State>,
}

struct State {
    free: usize,
    arrivals: u64,
    /// Only those that hold any.
    held_by_tenant: HashMap<Arc<str>, usize>,
    held: HashMap<Owner, usize>,
    /// Only those that wait.
    waiting: HashMap<Owner, VecDeque<(u64, oneshot::Sender<FairPermit>)>>,
}

/// A tenant, and a person.
type Owner = (Arc<str>, Arc<str>);

/// Passes itself on when dropped.
pub struct FairPermit(Option<(Arc<FairSemaphore>, Owner)>);

impl FairSemaphore {
    /// `permits` must be at least two.
    pub fn new(permits: usize) -> Arc<Self> {
        let all_but_some = |all: usize| (all - all.div_ceil(8)).max(1);
        let state = State {
            free: permits,
            arrivals: 0,
            held_by_tenant: HashMap::new(),
            held: HashMap::new(),
            waiting: HashMap::new(),
        };
        let tenant_held_max = all_but_some(permits);
        Arc::new(Self {
            tenant_held_max,
            // So few are not worth leaving idle.
            person_held_max: all_but_some(tenant_held_max).max(tenant_held_max.min(2)),
            state: state.into(),
        })
    }

    /// Dropping the future gives up its place.
    pub async fn acquire(self: &Arc<Self>, tenant: &str, person: &str) -> FairPermit {
        let (sender, permit) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.arrivals += 1;
            let arrival = state.arrivals;
            let waiting = state
                .waiting
                .entry((tenant.into(), person.into()))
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

    fn grant(self: &Arc<Self>, state: &mut State) {
        while state.free > 0 {
            let candidates =
                state.waiting.iter().filter_map(|(owner, waiting)| {
                    let of_tenant = state.held_by_tenant.get(&owner.0).copied().unwrap_or(0);
                    let of_person = state.held.get(owner).copied().unwrap_or(0);
                    (of_tenant < self.tenant_held_max && of_person < self.person_held_max)
                        .then_some((of_tenant, of_person, waiting[0].0, owner))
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
                    *state.held_by_tenant.entry(owner.0.clone()).or_default() += 1;
                    *state.held.entry(owner).or_default() += 1;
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
        count_down(&mut state.held_by_tenant, &owner.0, 1);
        count_down(&mut state.held, &owner, 1);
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
}
