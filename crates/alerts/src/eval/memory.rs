//! Counts the memory of one tenant's states, so that they cannot exhaust a node's.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

pub struct Budget {
    /// Of the series that its rules watch, and the alerts that fire or have yet to be delivered.
    bytes: AtomicUsize,
    /// Of the alerts that are over, and that a receiver refuses. They are not among `bytes`.
    backlog: AtomicUsize,
    bytes_max: AtomicUsize,
    shards: AtomicUsize,
}

impl Budget {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self {
            bytes: 0.into(),
            backlog: 0.into(),
            bytes_max: bytes_max.into(),
            shards: 0.into(),
        })
    }

    /// What is held beyond it stays, and nothing is added.
    pub fn set_bytes_max(&self, bytes: usize) {
        self.bytes_max.store(bytes, Relaxed);
    }
}

/// What one shard holds of a budget, until it is dropped.
pub struct Reservation {
    budget: Arc<Budget>,
    bytes: usize,
    backlog: usize,
}

impl Reservation {
    pub fn new(budget: Arc<Budget>) -> Self {
        budget.shards.fetch_add(1, Relaxed);
        Self {
            budget,
            bytes: 0,
            backlog: 0,
        }
    }

    /// Returns whether there was room.
    pub fn try_grow(&mut self, more: usize) -> bool {
        let bytes_max = self.budget.bytes_max.load(Relaxed);
        let grown = |all: usize| Some(all + more).filter(|it| *it <= bytes_max);
        let fits = (self.budget.bytes.fetch_update(Relaxed, Relaxed, grown)).is_ok();
        self.bytes += if fits { more } else { 0 };
        fits
    }

    /// To what the shard does hold, whether or not that fits.
    pub fn resize(&mut self, bytes: usize) {
        self.budget.bytes.fetch_add(bytes, Relaxed);
        (self.budget.bytes).fetch_sub(std::mem::replace(&mut self.bytes, bytes), Relaxed);
    }

    /// Returns the tenant's backlog, and its room: what is free, and a quarter of the budget.
    pub fn resize_backlog(&mut self, bytes: usize) -> (usize, usize) {
        let Budget {
            backlog,
            bytes: held,
            bytes_max,
            ..
        } = &*self.budget;
        backlog.fetch_add(bytes, Relaxed);
        backlog.fetch_sub(std::mem::replace(&mut self.backlog, bytes), Relaxed);
        let bytes_max = bytes_max.load(Relaxed);
        let room = bytes_max.saturating_sub(held.load(Relaxed)) + bytes_max / 4;
        (backlog.load(Relaxed), room)
    }

    /// Histories have a quarter as much again, in equal parts, so that they never keep an alert out.
    pub fn history_bytes_max(&self) -> usize {
        self.budget.bytes_max.load(Relaxed) / 4 / self.budget.shards.load(Relaxed)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
        self.resize_backlog(0);
        self.budget.shards.fetch_sub(1, Relaxed);
    }
}
