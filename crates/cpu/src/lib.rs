//! Makes a node's queries yield to its own writes, and not to other programs.
//!
//! A niceness cannot do that: it ranks a thread below every program on the machine, and cannot be
//! taken back without privileges. So queries keep the node's priority, and step aside themselves:
//!
//! 1. Each thread that decodes or encodes a write takes a core, without waiting ([`for_write`]).
//! 2. Each step of a query waits for a core that writes have left ([`turn_for_query`]).
//! 3. While there is none, queries get a *ration*: a tenth of the CPU time that the process uses.
//!    That also pays for their requests to the bucket, which take no turns ([`charge_thread`]).
//! 4. Large queries yield to small ones in the same way, with a ration of their own.
//!
//! The cores belong to the whole process, as the allocator does. Nothing waits until [`share`] is called.

mod cores;
mod supply;

use std::{
    cell::{Cell, RefCell},
    sync::OnceLock,
    time::{Duration, Instant},
};

use nix::time::{ClockId, clock_gettime};

use crate::{
    cores::{Cores, Write},
    supply::{METER, Meter},
};
pub use crate::{
    cores::{Size, Turn},
    supply::Supply,
};

static CORES: OnceLock<Cores> = OnceLock::new();

thread_local! {
    static WRITE: Cell<Option<Write<'static>>> = const { Cell::new(None) };
    /// The turn that this thread is spending, and the thread's CPU time when that began.
    static STEP: RefCell<Option<(Turn<'static>, Duration)>> = const { RefCell::new(None) };
    /// How much of this thread's CPU time has been accounted for.
    static COUNTED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// From now on, writes and queries share so many cores.
pub fn share(count: usize) {
    CORES.get_or_init(|| Cores::new(count, process_time));
    METER.get_or_init(|| Meter::new(count, Instant::now(), process_time()).into());
}

/// Runs work that acks depend on, and keeps queries off one core meanwhile.
pub fn for_write<T>(work: impl FnOnce() -> T) -> T {
    struct End;
    impl Drop for End {
        fn drop(&mut self) {
            WRITE.take();
        }
    }
    let _end = End;
    WRITE.set(CORES.get().map(Cores::begin_write));
    work()
}

/// For a wait within [`for_write`], during which queries may have its core.
pub fn while_blocked<T>(wait: impl FnOnce() -> T) -> T {
    let was_writing = WRITE.take().is_some();
    let outcome = wait();
    WRITE.set(CORES.get().filter(|_| was_writing).map(Cores::begin_write));
    outcome
}

/// Waits until a query may compute for some milliseconds.
pub async fn turn_for_query(size: Size) -> Turn<'static> {
    match CORES.get() {
        Some(cores) => cores.turn(size).await,
        None => Turn::default(),
    }
}

/// Waits for a turn, and spends it on this thread.
pub async fn for_query(size: Size, step: impl FnOnce()) {
    struct End;
    impl Drop for End {
        fn drop(&mut self) {
            end_turn();
        }
    }
    begin_turn(size).await;
    let _end = End;
    step();
}

/// For a step of [`for_query`] that has taken long, and gives up its core.
pub fn end_turn() {
    if let Some((turn, began)) = STEP.take() {
        let used = thread_time().saturating_sub(began);
        COUNTED.set(COUNTED.get() + used);
        turn.end(used);
        add_computing(-1);
    }
}

/// For such a step to go on. Its thread must block on this.
pub async fn begin_turn(size: Size) {
    if let Some(cores) = CORES.get() {
        let turn = cores.turn(size).await;
        STEP.set(Some((turn, thread_time())));
        add_computing(1);
    }
}

fn add_computing(threads: isize) {
    if let Some(meter) = METER.get() {
        meter.lock().add_computing(threads, Instant::now());
    }
}

/// Whether this thread is in a step of [`for_query`] that found no free core.
pub fn is_rationed() -> bool {
    STEP.with_borrow(|step| step.as_ref().is_some_and(|it| it.0.is_rationed()))
}

/// For a thread that serves queries, now and then. It charges them with its time outside their turns.
pub fn charge_thread() {
    if let Some(cores) = CORES.get() {
        let now = thread_time();
        cores.charge(now.saturating_sub(COUNTED.replace(now)));
    }
}

/// Keeps so many cores for writes for this `time`. Connections and commits need them too, while a node
/// that is overloaded has nothing to decode.
pub fn expect_writes(count: usize, time: Duration) {
    if let Some(cores) = CORES.get() {
        cores.expect_writes(count, time);
    }
}

/// Whether queries are living on their ration, so that nothing should be fetched ahead of them.
pub fn is_short() -> bool {
    CORES.get().is_some_and(Cores::are_short)
}

/// The CPU time of this thread so far. The wall's clock would count whatever interrupted it.
pub fn thread_time() -> Duration {
    time_of(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

fn process_time() -> Duration {
    time_of(ClockId::CLOCK_PROCESS_CPUTIME_ID)
}

fn time_of(clock: ClockId) -> Duration {
    clock_gettime(clock).map_or(Duration::ZERO, Duration::from)
}
