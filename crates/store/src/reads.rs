//! What one query has asked of the bucket.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use crate::Waits;

/// Counts every attempt that went to the bucket, retries included. Clones share their counts.
///
/// A GET that several queries share is counted once, for the one that started it.
#[derive(Clone, Debug, Default)]
pub struct Reads(Arc<Counts>, Arc<Priority>, Option<Awaited>);

/// Of one GET: whether a query that cannot wait has joined it.
pub(crate) type Awaited = Arc<AtomicBool>;

#[derive(Debug, Default)]
struct Counts {
    requests: AtomicU64,
    bytes: AtomicU64,
    waits: Arc<Waits>,
    is_unpinned: bool,
    hedges_sparingly: AtomicBool,
}

#[derive(Debug)]
struct Priority {
    asked_bytes: AtomicU64,
    /// What it is known to need in all.
    expected_bytes: AtomicU64,
    standing: Arc<Standing>,
    arrival: u64,
}

/// What a query's reads share with the scheduler of its tasks.
#[derive(Debug, Default)]
pub struct Standing {
    /// Whether it gets only what other queries leave.
    pub is_large: AtomicBool,
    /// Whether nobody waits for it.
    pub is_background: AtomicBool,
    /// Those that this node has sent for it.
    pub gets: AtomicU64,
    /// Whether its snapshot keeps no object from being deleted. See [`Reads::unpinned`].
    pub is_unpinned: AtomicBool,
}

impl Default for Priority {
    fn default() -> Self {
        static ARRIVALS: AtomicU64 = AtomicU64::new(0);
        Self {
            asked_bytes: AtomicU64::new(0),
            expected_bytes: AtomicU64::new(0),
            standing: Arc::default(),
            arrival: ARRIVALS.fetch_add(1, Relaxed),
        }
    }
}

impl Reads {
    /// For the query that has these `waits`, and this `standing`.
    pub fn of_query(waits: Arc<Waits>, standing: Arc<Standing>) -> Self {
        let counts = Counts {
            waits,
            ..Counts::default()
        };
        let priority = Priority {
            standing,
            ..Priority::default()
        };
        Self(counts.into(), priority.into(), None)
    }

    /// For reads that no snapshot covers. An object that they find missing may have been rightly deleted,
    /// so it is not reported as lost.
    pub fn unpinned() -> Self {
        let counts = Counts {
            is_unpinned: true,
            ..Counts::default()
        };
        Self(counts.into(), Arc::default(), None)
    }

    /// Nobody waits for its GETs, however few they are.
    pub fn hedge_sparingly(&self) {
        self.0.hedges_sparingly.store(true, Relaxed);
    }

    pub(crate) fn is_pinned(&self) -> bool {
        !self.0.is_unpinned && !self.1.standing.is_unpinned.load(Relaxed)
    }

    pub(crate) fn hedges_sparingly(&self) -> bool {
        self.0.hedges_sparingly.load(Relaxed)
    }

    /// Whether its GETs come last, in a bucket that throttles.
    pub(crate) fn can_wait(&self) -> bool {
        let is_background = self.1.standing.is_background.load(Relaxed) || self.hedges_sparingly();
        (self.is_large() || is_background) && !self.2.as_ref().is_some_and(|it| it.load(Relaxed))
    }

    /// The same counts and priority, for one GET that others may join.
    pub(crate) fn of_get(&self, is_awaited: Awaited) -> Self {
        Self(self.0.clone(), self.1.clone(), Some(is_awaited))
    }

    pub fn requests(&self) -> u64 {
        self.0.requests.load(Relaxed)
    }

    pub fn bytes(&self) -> u64 {
        self.0.bytes.load(Relaxed)
    }

    pub(crate) fn waits(&self) -> &Arc<Waits> {
        &self.0.waits
    }

    /// What another node read for the same query.
    pub fn add(&self, requests: u64, bytes: u64) {
        self.0.requests.fetch_add(requests, Relaxed);
        self.0.bytes.fetch_add(bytes, Relaxed);
    }

    /// The same counts, with the priority of a query that has read nothing.
    pub fn with_own_priority(&self) -> Self {
        Self(self.0.clone(), Arc::default(), None)
    }

    /// It is going to read this much more, and has the priority of one that has.
    pub fn expect_more(&self, bytes: u64) {
        self.1.expected_bytes.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn ask(&self, bytes: u64) {
        self.1.asked_bytes.fetch_add(bytes, Relaxed);
    }

    /// The bytes that it has asked for, or is known to be about to.
    pub fn appetite(&self) -> u64 {
        let asked = self.1.asked_bytes.load(Relaxed);
        asked.max(self.1.expected_bytes.load(Relaxed))
    }

    /// Whether its query gets only what others leave.
    pub fn is_large(&self) -> bool {
        self.1.standing.is_large.load(Relaxed)
    }

    pub(crate) fn arrival(&self) -> u64 {
        self.1.arrival
    }

    pub(crate) fn count_request(&self) {
        self.0.requests.fetch_add(1, Relaxed);
        self.1.standing.gets.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_bytes(&self, bytes: usize) {
        self.0.bytes.fetch_add(bytes as u64, Relaxed);
    }
}
