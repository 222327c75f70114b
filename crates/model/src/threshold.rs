//! Sizes at which the server changes how it works, and never what it answers.
//!
//! Most are far beyond the data of any test, so the code behind them would never run in one. Random
//! tests therefore shrink them, and compare every answer with a plain scan's
//! (`query/src/tests/thresholds.rs`). A program that was built with debug assertions, as those of the
//! tests are, shrinks them on all its threads if `STRATUM_SHRINK_THRESHOLDS` holds a seed.

use std::{cell::Cell, panic::Location};

thread_local! {
    static SEED: Cell<Option<u64>> = Cell::new(seed_of_process());
}

fn seed_of_process() -> Option<u64> {
    let seed = cfg!(debug_assertions).then(|| std::env::var("STRATUM_SHRINK_THRESHOLDS"));
    seed?.ok()?.parse().ok()
}

/// For tests. On this thread, about half of the thresholds become tiny, as the seed decides.
pub fn shrink_thresholds(seed: u64) {
    SEED.set(Some(seed));
}

/// Every answer must be the same at any value from 1 up to this one.
#[derive(Clone, Copy)]
pub struct Threshold<T = usize> {
    value: T,
    declared_at: &'static Location<'static>,
    always_shrinks: bool,
}

impl<T: Copy + TryInto<u64> + TryFrom<u64>> Threshold<T> {
    #[track_caller]
    pub const fn new(value: T) -> Self {
        let declared_at = Location::caller();
        Self {
            value,
            declared_at,
            always_shrinks: false,
        }
    }

    /// One that is tiny with every seed, since a whole method would otherwise go untested in half the runs.
    #[must_use]
    pub const fn always_shrinking(mut self) -> Self {
        self.always_shrinks = true;
        self
    }

    #[inline]
    pub fn get(self) -> T {
        let shrunk = SEED.get().and_then(|seed| self.shrunk(seed));
        shrunk.unwrap_or(self.value)
    }

    /// It has up to half of the value's digits.
    #[cold]
    fn shrunk(self, seed: u64) -> Option<T> {
        let place = (seed, self.declared_at.file(), self.declared_at.line());
        let [coin, digits, ..] = (ahash::RandomState::with_seeds(1, 2, 3, 4))
            .hash_one(place)
            .to_be_bytes();
        let value: u64 = self.value.try_into().ok()?;
        let shrunk = (value as f64).powf(f64::from(digits) / 510.0).round();
        T::try_from(shrunk as u64)
            .ok()
            .filter(|_| coin < 128 || self.always_shrinks)
    }
}
