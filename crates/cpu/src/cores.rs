//! Counts who is computing, and decides whether a query may.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::thread_time;

/// Of the process's CPU time.
const RATION_SHARE: f64 = 0.1;
/// How much of the ration can be saved, or owed. With that, a small query never notices a burst of writes.
const RATION_SECONDS_MAX: f64 = 0.1;
/// How often the first in line looks whether the ration has grown.
const LOOK_PERIOD: Duration = Duration::from_millis(10);
/// The first in line waits no longer, so that a write which hangs cannot stop every query.
const WAIT_MAX: Duration = Duration::from_millis(250);
/// What is left of the earlier writes' times when one is added.
const DECAY: f64 = 15.0 / 16.0;

pub(crate) struct Cores {
    state: Mutex<State>,
    process_time: fn() -> Duration,
    first_in_line: tokio::sync::Mutex<()>,
    freed: Notify,
}

#[derive(Default)]
struct State {
    count: usize,
    writes: usize,
    queries: usize,
    /// So many writes count as running until then, whether or not they are.
    expected_writes: Option<(usize, Instant)>,
    /// How long the latest writes computed, and how long that took them.
    write_seconds: [f64; 2],
    ration_seconds: f64,
    /// The process's CPU time when the ration was last added to.
    rationed_until: Duration,
}

impl State {
    /// Other programs or a quota may leave the node fewer cores than it counts. Its writes then take
    /// longer than they compute, and that says how many are really there.
    fn has_free_core(&self) -> bool {
        let [computed, taken] = self.write_seconds;
        let expected = self.expected_writes.filter(|it| Instant::now() < it.1);
        let writes = self.writes.max(expected.map_or(0, |it| it.0));
        let busy = (writes + self.queries) as f64;
        let slowness = (taken / computed).max(1.0);
        writes == 0 || busy * slowness < self.count as f64
    }

    fn add_to_ration(&mut self, seconds: f64) {
        self.ration_seconds =
            (self.ration_seconds + seconds).clamp(-RATION_SECONDS_MAX, RATION_SECONDS_MAX);
    }
}

impl Cores {
    pub fn new(count: usize, process_time: fn() -> Duration) -> Self {
        Self {
            state: Mutex::new(State {
                count,
                ..State::default()
            }),
            process_time,
            first_in_line: Default::default(),
            freed: Notify::new(),
        }
    }

    pub fn begin_write(&self) -> Write<'_> {
        self.state.lock().writes += 1;
        Write {
            cores: self,
            began: (Instant::now(), thread_time()),
        }
    }

    pub fn expect_writes(&self, count: usize, time: Duration) {
        self.state.lock().expected_writes = Some((count, Instant::now() + time));
    }

    /// For time that queries have used without a turn.
    pub fn charge(&self, used: Duration) {
        let mut state = self.state.lock();
        if !state.has_free_core() {
            state.add_to_ration(-used.as_secs_f64());
        }
    }

    pub fn are_short(&self) -> bool {
        let has_free_core = self.state.lock().has_free_core();
        !has_free_core && self.ration_seconds() < RATION_SECONDS_MAX / 2.0
    }

    pub async fn turn(&self) -> Turn<'_> {
        if let Some(turn) = self.begin_turn(false) {
            return turn;
        }
        let _first = self.first_in_line.lock().await;
        let deadline = Instant::now() + WAIT_MAX;
        loop {
            let is_due = self.ration_seconds() > 0.0 || Instant::now() >= deadline;
            if let Some(turn) = self.begin_turn(is_due) {
                return turn;
            }
            timeout(LOOK_PERIOD, self.freed.notified()).await.ok();
        }
    }

    fn begin_turn(&self, may_use_ration: bool) -> Option<Turn<'_>> {
        let mut state = self.state.lock();
        let is_rationed = !state.has_free_core();
        (may_use_ration || !is_rationed).then(|| {
            state.queries += 1;
            Turn {
                cores: Some(self),
                is_rationed,
            }
        })
    }

    fn ration_seconds(&self) -> f64 {
        let now = (self.process_time)();
        let mut state = self.state.lock();
        let used = now.saturating_sub(std::mem::replace(&mut state.rationed_until, now));
        state.add_to_ration(used.as_secs_f64() * RATION_SHARE);
        state.ration_seconds
    }

    fn release(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        if state.has_free_core() {
            drop(state);
            self.freed.notify_one();
        }
    }
}

/// Holds a core. It must stay on the thread that made it.
pub(crate) struct Write<'a> {
    cores: &'a Cores,
    /// By the wall's clock and by the thread's.
    began: (Instant, Duration),
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let computed = thread_time().saturating_sub(self.began.1);
        let times = [computed, self.began.0.elapsed()];
        self.cores.release(|state| {
            state.writes -= 1;
            for (sum, time) in state.write_seconds.iter_mut().zip(times) {
                *sum = *sum * DECAY + time.as_secs_f64();
            }
        });
    }
}

/// Leave for one step of a query. Ends when dropped.
#[derive(Default)]
pub struct Turn<'a> {
    cores: Option<&'a Cores>,
    is_rationed: bool,
}

impl Turn<'_> {
    /// Takes the `step`. If that comes out of the ration, `cpu_time` is read before and after it.
    pub async fn spend<T>(
        self,
        cpu_time: impl Fn() -> Duration,
        step: impl Future<Output = T>,
    ) -> T {
        let payer = self.cores.filter(|_| self.is_rationed);
        let before = payer.map(|_| cpu_time());
        let outcome = step.await;
        if let Some((cores, before)) = payer.zip(before) {
            let used = cpu_time().saturating_sub(before);
            cores.state.lock().add_to_ration(-used.as_secs_f64());
        }
        outcome
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let Some(cores) = self.cores {
            cores.release(|state| state.queries -= 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, iter::from_fn, pin::pin};

    use futures::{FutureExt, poll};

    use super::*;

    thread_local! {
        static USED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    fn compute(millis: u64) {
        USED.set(USED.get() + Duration::from_millis(millis));
    }

    #[tokio::test(start_paused = true)]
    async fn queries_get_the_cores_that_writes_leave() {
        let turns_beside = |writes, slowness| {
            let cores = Cores::new(8, || USED.get());
            cores.state.lock().write_seconds = [1.0, slowness];
            let _writes = Vec::from_iter((0..writes).map(|_| cores.begin_write()));
            Vec::from_iter(from_fn(|| cores.turn().now_or_never()).take(100)).len()
        };
        assert_eq!([0, 1, 7, 8].map(|it| turns_beside(it, 1.0)), [100, 7, 1, 0]);
        assert_eq!([0, 1, 3, 4].map(|it| turns_beside(it, 2.0)), [100, 3, 1, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn queries_get_a_tenth_of_a_processor_that_writes_would_fill() {
        let cores = Cores::new(1, || USED.get());
        let (_write, mut millis) = (cores.begin_write(), 0);
        while USED.get() < Duration::from_secs(10) {
            compute(1);
            if let Some(turn) = cores.turn().now_or_never() {
                turn.spend(|| USED.get(), async { compute(5) }).await;
                millis += 5;
            }
            tokio::task::yield_now().await;
        }
        assert!((995..=1005).contains(&millis), "{millis} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_refuses_writes_rations_queries_between_its_writes_too() {
        let cores = Cores::new(2, || USED.get());
        compute(1000);
        cores.expect_writes(2, WAIT_MAX);
        assert!(!cores.are_short(), "they have saved their ration");
        cores.charge(Duration::from_millis(150));
        assert!(cores.are_short() && cores.turn().now_or_never().is_none());
        tokio::time::advance(WAIT_MAX).await;
        assert!(!cores.are_short() && cores.turn().now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_goes_on_when_a_write_ends_or_hangs() {
        let (cores, began) = (Cores::new(1, || USED.get()), Instant::now());
        let (write, mut turn) = (cores.begin_write(), pin!(cores.turn()));
        assert!(poll!(&mut turn).is_pending());
        drop(write);
        assert!(poll!(turn).is_ready());

        let _hung = cores.begin_write();
        cores.turn().await;
        assert!((WAIT_MAX..2 * WAIT_MAX).contains(&began.elapsed()));
    }
}
