//! A semaphore that is shared equally among owners, however many requests each of them makes.
//!
//! A free permit goes to the waiting owner that holds the fewest, and among an owner's requests to
//! the oldest. A permit cannot be taken back, so no owner gets the last eighth of them, or the last
//! one: whoever comes next finds one free, even while another runs endless queries.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// See the module.
pub struct FairSemaphore {
    held_max: usize,
    state: Mutex<State>,
}

struct State {
    free: usize,
    arrivals: u64,
    /// Only those that hold or wait.
    owners: HashMap<Arc<str>, Owner>,
}

#[derive(Default)]
struct Owner {
    held: usize,
    waiting: VecDeque<(u64, oneshot::Sender<FairPermit>)>,
}

/// Passes itself on when dropped.
pub struct FairPermit(Option<(Arc<FairSemaphore>, Arc<str>)>);

impl FairSemaphore {
    /// `permits` must be at least two.
    pub fn new(permits: usize) -> Arc<Self> {
        let state = State {
            free: permits,
            arrivals: 0,
            owners: HashMap::new(),
        };
        Arc::new(Self {
            held_max: permits - permits.div_ceil(8),
            state: state.into(),
        })
    }

    /// Dropping the future gives up its place.
    pub async fn acquire(self: &Arc<Self>, owner: &str) -> FairPermit {
        let (sender, permit) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.arrivals += 1;
            let arrival = state.arrivals;
            let waiting = &mut state.owners.entry(owner.into()).or_default().waiting;
            // Those that gave up would otherwise pile up behind permits that are held for long.
            if waiting.len() == waiting.capacity() {
                waiting.retain(|(_, sender)| !sender.is_closed());
            }
            waiting.push_back((arrival, sender));
            self.grant(&mut state);
        }
        permit
            .await
            .expect("a sender is dropped only after its receiver")
    }

    fn grant(self: &Arc<Self>, state: &mut State) {
        while state.free > 0 {
            let candidates = state
                .owners
                .iter_mut()
                .filter(|(_, it)| it.held < self.held_max && !it.waiting.is_empty());
            let Some((name, owner)) = candidates.min_by_key(|(_, it)| (it.held, it.waiting[0].0))
            else {
                break;
            };
            let (_, sender) = owner.waiting.pop_front().expect("it is waiting");
            match sender.send(FairPermit(Some((self.clone(), name.clone())))) {
                Ok(()) => (owner.held, state.free) = (owner.held + 1, state.free - 1),
                // Dropped as it is, it would take the lock.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
        state
            .owners
            .retain(|_, owner| owner.held > 0 || !owner.waiting.is_empty());
    }
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        let Some((semaphore, owner)) = self.0.take() else {
            return;
        };
        let mut state = semaphore.state.lock();
        state.free += 1;
        state.owners.get_mut(&owner).expect("it holds this").held -= 1;
        semaphore.grant(&mut state);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn one_owner_cannot_keep_another_out() {
        let semaphore = FairSemaphore::new(4);
        let take = |owner| semaphore.acquire(owner).now_or_never();
        let mut greedy: Vec<_> = (0..600).filter_map(|_| take("greedy")).collect();
        assert_eq!(greedy.len(), 3);
        let _first = take("modest").unwrap();

        let [mut older, mut newer] =
            ["greedy", "modest"].map(|owner| semaphore.acquire(owner).boxed());
        assert!(poll!(&mut older).is_pending() && poll!(&mut newer).is_pending());
        greedy.pop();
        assert!(
            poll!(&mut older).is_pending(),
            "it still holds two, and the other one"
        );
        drop(newer);
        assert!(poll!(&mut older).is_ready());
    }
}
