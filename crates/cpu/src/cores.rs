//! Counts who is computing, and decides whether a query may.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{add_computing, supply::METER, thread_time};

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

/// Of a query. Large ones yield to small ones, as both do to writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Size {
    #[default]
    Small,
    Large,
}

pub(crate) struct Cores {
    state: Mutex<State>,
    process_time: fn() -> Duration,
    /// By [`Size`].
    lines: [Line; 2],
}

#[derive(Default)]
struct Line {
    first: tokio::sync::Mutex<()>,
    freed: Notify,
}

#[derive(Default)]
struct State {
    count: usize,
    writes: usize,
    /// Those that have a turn, by [`Size`].
    queries: [usize; 2],
    small_waiting: usize,
    /// So many writes count as running until then, whether or not they are.
    expected_writes: Option<(usize, Instant)>,
    /// How long the latest writes computed, and how long that took them.
    write_seconds: [f64; 2],
    /// That of all queries, and that of large ones.
    ration_seconds: [f64; 2],
    /// The process's CPU time when the rations were last added to.
    rationed_until: Duration,
}

/// Whether a turn comes out of the ration of all queries, and out of that of large ones.
type Rations = [bool; 2];

impl State {
    fn writes(&self) -> usize {
        let expected = self.expected_writes.filter(|it| Instant::now() < it.1);
        self.writes.max(expected.map_or(0, |it| it.0))
    }

    /// Other programs or a quota may leave the node fewer cores than it counts. Its writes then take
    /// longer than they compute, and that says how many are really there.
    fn has_core_beside(&self, writes: usize, queries: usize) -> bool {
        let [computed, taken] = self.write_seconds;
        let slowness = if writes > 0 { taken / computed } else { 1.0 };
        (writes + queries) as f64 * slowness.max(1.0) < self.count as f64
    }

    /// Large queries do not count, since they leave at the end of their turns.
    fn has_free_core(&self) -> bool {
        let writes = self.writes();
        writes == 0 || self.has_core_beside(writes, self.queries[Size::Small as usize])
    }

    /// Whether one more turn of a large query would be at the cost of a small one, or of a write while
    /// another query runs already.
    fn is_crowded(&self) -> bool {
        let (writes, [small, large]) = (self.writes(), self.queries);
        let is_alone = writes + small == 0 || small + large == 0;
        self.small_waiting > 0 || !is_alone && !self.has_core_beside(writes, small + large)
    }

    fn rations_for(&self, size: Size) -> Rations {
        [
            !self.has_free_core(),
            size == Size::Large && self.is_crowded(),
        ]
    }

    /// Large queries get a tenth of what queries may have.
    fn earn(&mut self, process_time: Duration) {
        let used = process_time.saturating_sub(self.rationed_until);
        self.rationed_until += used;
        let tenth = used.as_secs_f64() * RATION_SHARE;
        let share_of_large = match self.has_free_core() {
            true => 1.0,
            false => RATION_SHARE,
        };
        self.add_to([true, false], tenth);
        self.add_to([false, true], tenth * share_of_large);
    }

    fn add_to(&mut self, rations: Rations, seconds: f64) {
        for (left, _) in (self.ration_seconds.iter_mut().zip(rations)).filter(|it| it.1) {
            *left = (*left + seconds).clamp(-RATION_SECONDS_MAX, RATION_SECONDS_MAX);
        }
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
            lines: Default::default(),
        }
    }

    pub fn begin_write(&self) -> Write<'_> {
        self.state.lock().writes += 1;
        add_computing(1);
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
        let rations = state.rations_for(Size::Small);
        state.add_to(rations, -used.as_secs_f64());
    }

    pub fn are_short(&self) -> bool {
        let has_free_core = self.state.lock().has_free_core();
        !has_free_core && self.ration_seconds()[0] < RATION_SECONDS_MAX / 2.0
    }

    pub async fn turn(&self, size: Size) -> Turn<'_> {
        if let Some(turn) = self.begin_turn(size, [false; 2]) {
            return turn;
        }
        let _waiting = (size == Size::Small).then(|| Waiting::begin(self));
        let line = &self.lines[size as usize];
        let _first = line.first.lock().await;
        let deadline = Instant::now() + WAIT_MAX;
        loop {
            let is_due = Instant::now() >= deadline;
            let usable = self.ration_seconds().map(|left| left > 0.0 || is_due);
            if let Some(turn) = self.begin_turn(size, usable) {
                return turn;
            }
            timeout(LOOK_PERIOD, line.freed.notified()).await.ok();
        }
    }

    fn begin_turn(&self, size: Size, usable: Rations) -> Option<Turn<'_>> {
        let mut state = self.state.lock();
        let rations = state.rations_for(size);
        let can_pay = (rations.iter().zip(usable)).all(|(needs, has)| has || !needs);
        can_pay.then(|| {
            state.queries[size as usize] += 1;
            Turn {
                cores: Some(self),
                size,
                rations,
                used: Duration::ZERO,
            }
        })
    }

    fn ration_seconds(&self) -> [f64; 2] {
        let now = (self.process_time)();
        let mut state = self.state.lock();
        state.earn(now);
        state.ration_seconds
    }

    fn release(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        let [is_short, is_crowded] = state.rations_for(Size::Large);
        let wakes_small = !is_short && state.small_waiting > 0;
        drop(state);
        if wakes_small {
            self.lines[Size::Small as usize].freed.notify_one();
        } else if !is_short && !is_crowded {
            self.lines[Size::Large as usize].freed.notify_one();
        }
    }
}

/// Counts a small query that waits for a turn.
struct Waiting<'a>(&'a Cores);

impl<'a> Waiting<'a> {
    fn begin(cores: &'a Cores) -> Self {
        cores.state.lock().small_waiting += 1;
        Self(cores)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.release(|state| state.small_waiting -= 1);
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
        add_computing(-1);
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
    size: Size,
    rations: Rations,
    used: Duration,
}

impl Turn<'_> {
    /// Takes the `step` in a worker process, whose `cpu_time` is read before and after it.
    pub async fn spend<T>(
        self,
        cpu_time: impl Fn() -> Duration,
        step: impl Future<Output = T>,
    ) -> T {
        let before = cpu_time();
        let outcome = step.await;
        let used = cpu_time().saturating_sub(before);
        if let Some(meter) = METER.get() {
            meter.lock().add_used_by_worker(used);
        }
        self.end(used);
        outcome
    }

    pub(crate) fn is_rationed(&self) -> bool {
        self.rations.contains(&true)
    }

    pub(crate) fn end(mut self, used: Duration) {
        self.used = used;
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let Some(cores) = self.cores {
            cores.release(|state| {
                state.queries[self.size as usize] -= 1;
                state.add_to(self.rations, -self.used.as_secs_f64());
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, iter::from_fn, pin::pin};

    use futures::{FutureExt, poll};

    use super::{Size::*, *};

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
            Vec::from_iter(from_fn(|| cores.turn(Small).now_or_never()).take(100)).len()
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
            if let Some(turn) = cores.turn(Small).now_or_never() {
                turn.spend(|| USED.get(), async { compute(5) }).await;
                millis += 5;
            }
            tokio::task::yield_now().await;
        }
        assert!((995..=1005).contains(&millis), "{millis} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn large_queries_get_the_cores_that_small_ones_and_writes_leave() {
        let turns_beside = |(writes, small)| {
            let cores = Cores::new(8, || USED.get());
            let turns = |size| {
                from_fn({
                    let cores = &cores;
                    move || cores.turn(size).now_or_never()
                })
            };
            let _writes = Vec::from_iter((0..writes).map(|_| cores.begin_write()));
            let _small = Vec::from_iter(turns(Small).take(small));
            let large = Vec::from_iter(turns(Large).take(100));
            let has_room = writes + small < 8 || writes == 0;
            assert_eq!(turns(Small).next().is_some(), has_room);
            large.len()
        };
        let others = [(0, 0), (0, 1), (1, 0), (3, 3), (0, 8), (8, 0)];
        assert_eq!(others.map(turns_beside), [100, 7, 7, 2, 0, 0]);
    }

    /// Queries of these sizes always wait for a turn of 5 ms. Returns what each got of 10 s on one core.
    async fn millis_of<const N: usize>(sizes: [Size; N], writes: usize, small: usize) -> [u64; N] {
        USED.take();
        let cores = Cores::new(1, || USED.get());
        let _small = Vec::from_iter((0..small).map(|_| cores.begin_turn(Small, [true; 2])));
        let _writes = Vec::from_iter((0..writes).map(|_| cores.begin_write()));
        let (mut turns, mut millis) = (sizes.map(|it| Box::pin(cores.turn(it))), [0; N]);
        while USED.get() < Duration::from_secs(10) {
            compute(LOOK_PERIOD.as_millis() as u64);
            tokio::time::advance(LOOK_PERIOD).await;
            for at in (0..N).rev() {
                if let Some(turn) = (&mut turns[at]).now_or_never() {
                    turn.spend(|| USED.get(), async { compute(5) }).await;
                    millis[at] += 5;
                    turns[at] = Box::pin(cores.turn(sizes[at]));
                    assert!(poll!(&mut turns[at]).is_pending());
                }
            }
        }
        millis
    }

    #[tokio::test(start_paused = true)]
    async fn large_queries_are_never_starved_and_take_little_of_the_ration_of_small_ones() {
        for (writes, small) in [(0, 1), (1, 0)] {
            let [large] = millis_of([Large], writes, small).await;
            assert!((950..=1050).contains(&large), "{large} ms");
        }
        let [small, large] = millis_of([Small, Large], 1, 0).await;
        assert!(small > 750 && large >= 100, "{small} and {large} ms");
        assert!(small + large <= 1050, "{small} and {large} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_refuses_writes_rations_queries_between_its_writes_too() {
        let cores = Cores::new(2, || USED.get());
        compute(1000);
        cores.expect_writes(2, WAIT_MAX);
        assert!(!cores.are_short(), "they have saved their ration");
        cores.charge(Duration::from_millis(150));
        assert!(cores.are_short() && cores.turn(Small).now_or_never().is_none());
        tokio::time::advance(WAIT_MAX).await;
        assert!(!cores.are_short() && cores.turn(Small).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_goes_on_when_a_write_ends_or_hangs() {
        let (cores, began) = (Cores::new(1, || USED.get()), Instant::now());
        let (write, mut turn) = (cores.begin_write(), pin!(cores.turn(Small)));
        assert!(poll!(&mut turn).is_pending());
        drop(write);
        assert!(poll!(turn).is_ready());

        let _hung = cores.begin_write();
        cores.turn(Small).await;
        assert!((WAIT_MAX..2 * WAIT_MAX).contains(&began.elapsed()));
    }
}
