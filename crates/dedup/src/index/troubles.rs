//! The segments of which a copy could not be read, and for how long neither could.
//!
//! Look-ups add to this, and the repairer removes a segment once it has read it whole. To pass over a
//! segment doubles some retries, so that takes more than a slow or failing bucket: one section must
//! have failed every time, from both copies, while the bucket answered another read each time.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{SegmentName, Unavailable, segment::Segment};

/// After so long a list that gives errors is made again.
pub const LIST_TIMEOUT: Duration = Duration::from_secs(4);
/// For so long a segment that gives errors holds up the writes whose ids it might have.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(20);
/// For so long it holds up its merge, or the making of its list, which then forgets its ids for good.
pub const MERGE_TIMEOUT: Duration = Duration::from_hours(1);

#[derive(Default)]
pub struct Troubles(Mutex<HashMap<SegmentName, Option<Failing>>>);

/// A section of which neither copy can be read.
#[derive(Clone, Copy)]
struct Failing {
    offset: u64,
    first: Instant,
    last: Instant,
    has_no_list: bool,
}

impl Troubles {
    pub fn names(&self) -> HashSet<SegmentName> {
        self.0.lock().keys().copied().collect()
    }

    pub fn add(&self, name: SegmentName) {
        self.0.lock().entry(name).or_default();
    }

    pub fn remove(&self, name: SegmentName) {
        self.0.lock().remove(&name);
    }

    pub fn has_failed_for(&self, name: SegmentName, span: Duration) -> bool {
        let failing = self.0.lock().get(&name).copied().flatten();
        failing.is_some_and(|it| it.last - it.first >= span)
    }

    /// Whether look-ups go on without it. They wait for a list however long that takes to make again,
    /// unless its making waits for a segment that they would pass over.
    pub fn is_passed_over(&self, segment: &Segment) -> bool {
        let troubles = self.0.lock();
        let lasting = |name: &SegmentName| {
            let failing = troubles.get(name).copied().flatten();
            failing.filter(|it| it.last - it.first >= LOOK_UP_TIMEOUT)
        };
        let holds_it_up = |name: &SegmentName| {
            segment.may_list(*name) && lasting(name).is_some_and(|it| it.has_no_list)
        };
        lasting(&segment.name).is_some()
            && (segment.list.is_none() || troubles.keys().any(holds_it_up))
    }

    /// No list that can be read has this failing segment, so a lost one may.
    pub fn note_no_list(&self, name: SegmentName) {
        if let Some(Some(failing)) = self.0.lock().get_mut(&name) {
            failing.has_no_list = true;
        }
    }

    /// Whether the last read of any segment failed, though the bucket answers.
    pub fn is_any_failing(&self) -> bool {
        self.0.lock().values().any(Option::is_some)
    }

    /// The section at `offset` was read, if need be from the second copy.
    pub fn note_success(&self, name: SegmentName, offset: u64, needed_copy: bool) {
        if needed_copy {
            self.add(name);
        }
        if let Some(failing) = self.0.lock().get_mut(&name) {
            failing.take_if(|it| it.offset == offset);
        }
    }

    /// The section at `offset` could be read from neither copy.
    pub fn note_failure(
        &self,
        name: SegmentName,
        offset: u64,
        bucket_answers: bool,
        error: &Unavailable,
    ) {
        let (mut troubles, now) = (self.0.lock(), Instant::now());
        let failing = troubles.entry(name).or_default();
        failing.take_if(|it| {
            !bucket_answers || (it.offset != offset && now - it.last > LOOK_UP_TIMEOUT)
        });
        if !bucket_answers {
            return;
        }
        let failing = failing.get_or_insert(Failing {
            offset,
            first: now,
            last: now,
            has_no_list: false,
        });
        if failing.offset != offset {
            return;
        }
        let before = std::mem::replace(&mut failing.last, now);
        if before - failing.first >= LOOK_UP_TIMEOUT || now - failing.first < LOOK_UP_TIMEOUT {
            return;
        }
        if name.is_for_list() {
            tracing::error!(object = %name, %error, "a list of stored ids is still being made again, and the writes that it might know are refused until then");
        } else {
            tracing::error!(object = %name, %error, "stored ids cannot be read from either copy, so some retries may be stored twice until they can");
            metrics::counter!("stratum_catalog_damaged_id_reads_total").increment(1);
        }
    }
}
