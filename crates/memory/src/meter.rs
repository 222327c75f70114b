//! One request's memory, and the way to stop that work.

use std::{
    cell::RefCell,
    future::poll_fn,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    pin::pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
};

use tokio_util::sync::CancellationToken;

use crate::{
    Governor,
    allocator::{self, Counter},
};

/// A meter that has grown by this much has its governor look, which costs a few microseconds.
const LOOK_STEP_BYTES: usize = 2 << 20;

thread_local! {
    static CURRENT: RefCell<Option<Meter>> = const { RefCell::new(None) };
}

/// Why work was stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stopped {
    /// It held too much by itself, and would do so again.
    TooLarge,
    /// It was the largest when the process ran short. It may fit another time.
    Crowded,
    /// Nobody waits for its result any more.
    Abandoned,
}

/// Counts the bytes that some work holds. Clones are the same meter.
#[derive(Clone, Debug)]
pub struct Meter(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    counter: Arc<Counter>,
    bytes_max: usize,
    governor: Option<Arc<Governor>>,
    /// The least that it has held since it last had the governor look.
    low_bytes: AtomicUsize,
    /// The most that it held at any of those looks.
    peak_bytes: AtomicUsize,
    reserved_bytes: AtomicUsize,
    could_be_frugal: AtomicBool,
    is_frugal: AtomicBool,
    verdict: OnceLock<Stopped>,
    /// Wakes the work once there is a verdict.
    stopped: CancellationToken,
}

pub(crate) struct WeakMeter(Weak<Shared>);

/// Stops the meter's work as [`Stopped::Abandoned`] when it is dropped.
pub struct StopOnDrop(Meter);

/// Ends the current meter's work here if that has been stopped, by unwinding to [`Meter::run`] or
/// [`Meter::scope`]. Outside those it does nothing. It costs some nanoseconds.
///
/// Call it only where unwinding leaves nothing half changed that other work shares.
pub fn checkpoint() {
    if let Some(Err(stopped)) = CURRENT.with_borrow(|it| it.as_ref().map(Meter::check)) {
        // Unlike a panic, this logs nothing.
        resume_unwind(Box::new(stopped));
    }
}

impl Meter {
    /// One that no governor watches. Its work is stopped once it holds more than `bytes_max`.
    pub fn with_limit(bytes_max: usize) -> Self {
        Self::new(bytes_max, None)
    }

    pub(crate) fn new(bytes_max: usize, governor: Option<Arc<Governor>>) -> Self {
        Self(Arc::new(Shared {
            counter: Arc::default(),
            bytes_max,
            governor,
            low_bytes: 0.into(),
            peak_bytes: 0.into(),
            reserved_bytes: 0.into(),
            could_be_frugal: false.into(),
            is_frugal: false.into(),
            verdict: OnceLock::new(),
            stopped: CancellationToken::new(),
        }))
    }

    /// The one under which the calling code runs.
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// What was allocated under it and is not yet freed. That includes what it has put into caches.
    pub fn bytes(&self) -> usize {
        self.0.counter.bytes()
    }

    /// The most that it has held under its governor, to within a few megabytes.
    pub fn peak_bytes(&self) -> usize {
        self.0.peak_bytes.load(Relaxed)
    }

    /// Up to this its work is never [`Stopped::TooLarge`].
    pub fn assured_bytes(&self) -> usize {
        let governor = self.0.governor.as_ref();
        governor.map_or(self.0.bytes_max, |it| it.assured_bytes())
    }

    /// Whether its governor's other meters hold little now, beside the most that this one has held.
    pub fn is_alone(&self) -> bool {
        let all_bytes = self.0.governor.as_ref().map_or(0, |it| it.metered_bytes());
        self.peak_bytes() > 3 * all_bytes.saturating_sub(self.bytes())
    }

    /// Has the governor stop other meters first, while this one holds no more than `bytes`. The caller
    /// keeps the reservations of all meters within what the process can have.
    pub fn reserve(&self, bytes: usize) {
        self.0.reserved_bytes.store(bytes, Relaxed);
    }

    /// What was given to [`Self::reserve`].
    pub fn reserved_bytes(&self) -> usize {
        self.0.reserved_bytes.load(Relaxed)
    }

    /// Its work has a slower way that holds less. It says so beforehand, since once stopped it cannot.
    pub fn offer_frugal_way(&self) {
        self.0.could_be_frugal.store(true, Relaxed);
    }

    /// Whether its work offered such a way, and was not taking it.
    pub fn could_be_frugal(&self) -> bool {
        self.0.could_be_frugal.load(Relaxed) && !self.is_frugal()
    }

    /// Whether its work is to take that way from the start.
    pub fn set_frugal(&self, is_frugal: bool) {
        self.0.is_frugal.store(is_frugal, Relaxed);
    }

    /// What was given to [`Self::set_frugal`].
    pub fn is_frugal(&self) -> bool {
        self.0.is_frugal.load(Relaxed)
    }

    /// Only the first reason counts.
    pub fn stop(&self, reason: Stopped) {
        if self.0.verdict.set(reason).is_ok() {
            self.0.stopped.cancel();
        }
    }

    /// For whoever waits for the result to hold.
    pub fn stop_on_drop(&self) -> StopOnDrop {
        StopOnDrop(self.clone())
    }

    /// Runs `work` on this thread, and charges what it allocates here. If the meter is stopped by
    /// the time that it ends, its result is dropped: part of the work may have been cut short.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Result<T, Stopped> {
        self.verdict()?;
        let outer = CURRENT.replace(Some(self.clone()));
        let work = || allocator::charging(&self.0.counter, work);
        let outcome = catch_unwind(AssertUnwindSafe(work));
        CURRENT.set(outer);
        match outcome {
            Ok(value) => self.check().map(|()| value),
            Err(payload) => match payload.downcast::<Stopped>() {
                Ok(stopped) => Err(*stopped),
                Err(panic) => resume_unwind(panic),
            },
        }
    }

    /// As [`Self::run`], for each poll of a future. Work that is stopped while it waits is dropped
    /// at once. The tasks that it spawns need scopes of their own.
    pub async fn scope<T>(self, work: impl Future<Output = T>) -> Result<T, Stopped> {
        let (mut work, mut stopped) = (pin!(work), pin!(self.0.stopped.cancelled()));
        poll_fn(|context| match self.run(|| work.as_mut().poll(context))? {
            Poll::Pending if stopped.as_mut().poll(context).is_ready() => {
                Poll::Ready(Err(self.verdict().expect_err("it was stopped")))
            }
            polled => polled.map(Ok),
        })
        .await
    }

    pub(crate) fn verdict(&self) -> Result<(), Stopped> {
        self.0.verdict.get().copied().map_or(Ok(()), Err)
    }

    pub(crate) fn downgrade(&self) -> WeakMeter {
        WeakMeter(Arc::downgrade(&self.0))
    }

    fn check(&self) -> Result<(), Stopped> {
        allocator::flush();
        let (bytes, low_bytes) = (self.bytes(), self.0.low_bytes.load(Relaxed));
        if bytes > self.0.bytes_max {
            self.stop(Stopped::TooLarge);
        } else if bytes < low_bytes {
            self.0.low_bytes.store(bytes, Relaxed);
        } else if bytes >= low_bytes + LOOK_STEP_BYTES
            && let Some(governor) = &self.0.governor
        {
            self.0.low_bytes.store(bytes, Relaxed);
            self.0.peak_bytes.fetch_max(bytes, Relaxed);
            governor.look();
        }
        self.verdict()
    }
}

impl WeakMeter {
    pub fn upgrade(&self) -> Option<Meter> {
        self.0.upgrade().map(Meter)
    }

    pub fn is_alive(&self) -> bool {
        self.0.strong_count() > 0
    }
}

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.stop(Stopped::Abandoned);
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, thread};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_large_block_is_credited_to_its_owner_whoever_frees_it() {
        let [owner, other] = [(); 2].map(|()| Meter::with_limit(usize::MAX));
        let mut block = owner.run(|| vec![1_u8; 1 << 20]).unwrap();
        owner.run(|| block.reserve_exact(1 << 20)).unwrap();
        let _own = other.run(|| vec![1_u8; 1 << 20]).unwrap();
        assert_eq!([owner.bytes(), other.bytes()], [2 << 20, 1 << 20]);
        thread::scope(|it| it.spawn(|| other.run(|| drop(block))).join().unwrap()).unwrap();
        assert_eq!([owner.bytes(), other.bytes()], [0, 1 << 20]);
    }

    #[test]
    fn work_is_stopped_at_its_limit_however_small_its_blocks() {
        for block_bytes in [100, 100_000] {
            let (meter, mut held_bytes) = (Meter::with_limit(8 << 20), 0);
            let hoard = || {
                let mut blocks = Vec::new();
                while held_bytes < 64 << 20 {
                    blocks.push(vec![1_u8; block_bytes]);
                    held_bytes += block_bytes;
                    checkpoint();
                }
            };
            assert_eq!(meter.run(hoard), Err(Stopped::TooLarge));
            assert!((4 << 20..9 << 20).contains(&held_bytes), "{held_bytes}");
            assert!(meter.bytes() < 1000, "{}", meter.bytes());
        }
    }

    #[test]
    fn work_that_waits_is_dropped_when_it_is_stopped() {
        let meter = Meter::with_limit(usize::MAX);
        let mut work = Box::pin(meter.clone().scope(async {
            let _held = vec![1_u8; 1 << 20];
            pending::<()>().await;
        }));
        assert_eq!(work.as_mut().now_or_never(), None);
        assert!(meter.bytes() >= 1 << 20);
        drop(meter.stop_on_drop());
        assert_eq!(work.as_mut().now_or_never(), Some(Err(Stopped::Abandoned)));
        assert!(meter.bytes() < 1000);
    }
}
