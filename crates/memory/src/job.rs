//! Stops a merge or a flush that holds more than its pool has.
//!
//! What a merge needs depends on what its rows turn out to be, so every estimate is wrong for some
//! data. This needs none:
//!
//! 1. A job runs on one thread, under an [`Account`] with a [`Pool`] that it may share with others.
//! 2. Code that grows with its input calls [`checkpoint`], which enters what the thread has allocated
//!    and freed in the account. If the pool is overdrawn and the job holds more than it reserved, the
//!    job unwinds, which frees all that it holds, and [`Account::run`] returns [`Exceeded`].
//!
//! A checkpoint sees every allocation since the last, wherever it was made, so a few in the lowest
//! building blocks serve all the code above them. Those never stop a request: its decoders would take
//! the unwinding for damage in a file.

use std::{
    cell::RefCell,
    fmt,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed},
    },
};

use crate::allocator::UNENTERED;

/// A smaller change waits for a later checkpoint, so nearly all cost one comparison.
const STEP_BYTES: usize = 256 << 10;

thread_local! {
    static RUNNING: RefCell<Option<Arc<Account>>> = const { RefCell::new(None) };
}

/// Memory that some jobs share.
#[derive(Debug)]
pub struct Pool {
    bytes_max: u64,
    held: AtomicIsize,
}

/// What one job holds of a pool, until this is dropped.
#[derive(Debug)]
pub struct Account {
    pool: Arc<Pool>,
    reserved: u64,
    held: AtomicIsize,
    is_stopped: AtomicBool,
}

/// A job was stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exceeded {
    /// Of its pool.
    pub bytes_max: u64,
}

impl fmt::Display for Exceeded {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mebibytes = self.bytes_max >> 20;
        write!(formatter, "it does not fit in {mebibytes} MiB of memory")
    }
}

impl std::error::Error for Exceeded {}

impl Pool {
    /// An empty one.
    pub fn new(bytes_max: u64) -> Arc<Self> {
        let held = AtomicIsize::new(0);
        Arc::new(Self { bytes_max, held })
    }

    /// What its jobs may hold together.
    pub fn bytes_max(&self) -> u64 {
        self.bytes_max
    }

    /// For a job that is not stopped while it holds no more than `reserved` bytes. The caller keeps
    /// the reservations of several jobs within the pool.
    pub fn open(self: &Arc<Self>, reserved: u64) -> Arc<Account> {
        Arc::new(Account {
            pool: self.clone(),
            reserved: reserved.min(self.bytes_max),
            held: AtomicIsize::new(0),
            is_stopped: AtomicBool::new(false),
        })
    }
}

impl Account {
    /// Enters memory that the job is about to get from other threads, such as its inputs.
    pub fn charge(&self, bytes: u64) -> Result<(), Exceeded> {
        self.enter(bytes as isize, 0)
    }

    /// Runs `work` on this thread. If it is stopped, it must leave nothing that it shares half
    /// changed. What it returns stays in the account.
    pub fn run<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> Result<T, Exceeded> {
        UNENTERED.set(0);
        RUNNING.set(Some(self.clone()));
        let outcome = catch_unwind(AssertUnwindSafe(work));
        RUNNING.set(None);
        self.add(UNENTERED.take());
        // By the flag, since the work may have caught the unwinding and taken it for something else.
        self.verdict()?;
        Ok(outcome.unwrap_or_else(|panic| resume_unwind(panic)))
    }

    /// Returns what the job holds, and what all do.
    fn add(&self, change: isize) -> [u64; 2] {
        [&self.held, &self.pool.held]
            .map(|held| (held.fetch_add(change, Relaxed) + change).max(0) as u64)
    }

    fn enter(&self, change: isize, coming: u64) -> Result<(), Exceeded> {
        let [own, all] = self.add(change).map(|held| held.saturating_add(coming));
        if own > self.reserved && all > self.pool.bytes_max {
            self.is_stopped.store(true, Relaxed);
        }
        self.verdict()
    }

    fn verdict(&self) -> Result<(), Exceeded> {
        let bytes_max = self.pool.bytes_max;
        match self.is_stopped.load(Relaxed) {
            true => Err(Exceeded { bytes_max }),
            false => Ok(()),
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.pool.held.fetch_sub(*self.held.get_mut(), Relaxed);
    }
}

/// Stops this thread's job, if it has one and that holds too much. Never call it in a destructor.
#[inline(always)]
pub fn checkpoint() {
    checkpoint_before(0);
}

/// As [`checkpoint`], for a job that is about to allocate so many bytes.
#[inline(always)]
pub fn checkpoint_before(bytes: usize) {
    if UNENTERED.get().unsigned_abs().max(bytes) > STEP_BYTES {
        settle(bytes as u64);
    }
}

#[cold]
fn settle(coming: u64) {
    let change = UNENTERED.take();
    let entered = RUNNING.with_borrow(|it| it.as_ref().map(|it| it.enter(change, coming)));
    if let Some(Err(exceeded)) = entered {
        // Unlike a panic, this prints nothing.
        resume_unwind(Box::new(exceeded));
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    const MIB: u64 = 1 << 20;

    fn hold(mebibytes: u64) -> Vec<Vec<u8>> {
        let blocks = (0..mebibytes).map(|_| black_box(Vec::with_capacity(MIB as usize)));
        blocks.inspect(|_| checkpoint()).collect()
    }

    #[test]
    fn only_a_job_beyond_its_reservation_is_stopped_and_only_when_the_pool_is_full() {
        let pool = Pool::new(20 * MIB);
        let [borrower, late, modest] = [1, 1, 8].map(|it| pool.open(it * MIB));
        let _held = borrower.run(|| hold(15)).unwrap();
        assert!(late.run(|| hold(7)).is_err());
        assert!(modest.run(|| hold(7)).is_ok());
        drop((borrower, late, modest));
        assert!(pool.open(0).run(|| hold(19)).is_ok());
        assert!(pool.open(u64::MAX).run(|| hold(21)).is_err());
    }

    #[test]
    fn what_is_freed_does_not_count() {
        let churn = || (0..100).for_each(|_| drop(hold(3)));
        assert_eq!(Pool::new(5 * MIB).open(0).run(churn), Ok(()));
    }

    #[test]
    fn a_job_that_catches_its_stop_has_still_failed() {
        let account = Pool::new(MIB).open(0);
        assert!(account.run(|| catch_unwind(|| hold(3)).is_ok()).is_err());
    }
}
