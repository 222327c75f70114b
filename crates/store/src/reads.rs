//! What one query has asked of the bucket.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// Counts every attempt that went to the bucket, retries included. Clones share their counts.
///
/// A GET that several queries share is counted once, for the one that started it.
#[derive(Clone, Debug, Default)]
pub struct Reads(Arc<Counts>);

#[derive(Debug)]
struct Counts {
    requests: AtomicU64,
    bytes: AtomicU64,
    /// What it has asked for, or is known to be about to.
    appetite_bytes: AtomicU64,
    arrival: u64,
}

impl Default for Counts {
    fn default() -> Self {
        static ARRIVALS: AtomicU64 = AtomicU64::new(0);
        let (requests, bytes, appetite_bytes) = Default::default();
        Self {
            requests,
            bytes,
            appetite_bytes,
            arrival: ARRIVALS.fetch_add(1, Relaxed),
        }
    }
}

impl Reads {
    pub fn requests(&self) -> u64 {
        self.0.requests.load(Relaxed)
    }

    pub fn bytes(&self) -> u64 {
        self.0.bytes.load(Relaxed)
    }

    /// What another node read for the same query.
    pub fn add(&self, requests: u64, bytes: u64) {
        self.0.requests.fetch_add(requests, Relaxed);
        self.0.bytes.fetch_add(bytes, Relaxed);
    }

    /// From now on it has the priority of one that has read this much.
    pub fn expect(&self, bytes: u64) {
        self.0.appetite_bytes.fetch_max(bytes, Relaxed);
    }

    /// Returns all that it has asked for.
    pub(crate) fn ask(&self, bytes: u64) -> u64 {
        self.0
            .appetite_bytes
            .fetch_add(bytes, Relaxed)
            .saturating_add(bytes)
    }

    pub(crate) fn appetite(&self) -> u64 {
        self.0.appetite_bytes.load(Relaxed)
    }

    pub(crate) fn arrival(&self) -> u64 {
        self.0.arrival
    }

    pub(crate) fn count_request(&self) {
        self.0.requests.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_bytes(&self, bytes: usize) {
        self.0.bytes.fetch_add(bytes as u64, Relaxed);
    }
}
