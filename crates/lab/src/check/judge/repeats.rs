//! How hard a run tried to have a retry doubled, or a new record taken for one: how often records
//! came again after their ack, how busy the cluster was then, and how late they came.
//!
//! Whether they were stored rightly is judged with all other records.

use std::collections::BTreeMap;

use serde::Serialize;

use super::equal_records::Requests;
use super::facts::Facts;
use crate::check::batch::Identity;
use crate::check::history::{Moment, Outcome};

/// Records a second. Old releases stopped knowing cut retries at two thirds of this.
pub const BUSY_RATE_MIN: f64 = 187_500.0;
/// The rate is taken over this long before a repeat.
const RATE_WINDOW_S: f64 = 10.0;
/// They forgot cut retries after this long, and regrouped ones after an hour.
const LATE_S_MIN: f64 = 300.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Repeat {
    Regrouped,
    Cut,
    /// New records that equal stored ones, and must be kept.
    Innocent,
}

/// The acked repeats of one kind.
#[derive(Debug, Default, Serialize)]
pub struct Repeats {
    pub count: usize,
    /// Those of batches that were first acked while the cluster was busy.
    pub of_busy_spells: usize,
    /// The longest time since the first ack.
    pub latest_s: f64,
}

pub fn measure(facts: &Facts) -> BTreeMap<Repeat, Repeats> {
    let (requests, mut repeats) = (Requests::of(facts), BTreeMap::<_, Repeats>::new());
    let lives = facts.batches.values();
    let mut acks: Vec<_> = lives.filter_map(|life| Some((life.acked?, life))).collect();
    acks.sort_by(|a, b| a.0.total_cmp(&b.0));
    let acked_before = |moment: Moment| acks.partition_point(|ack| ack.0 < moment);
    for &(acked, life) in &acks {
        let is_busy = || {
            let lately = &acks[acked_before(acked - RATE_WINDOW_S)..acked_before(acked)];
            let records: f64 = lately.iter().map(|it| f64::from(it.1.batch.records)).sum();
            records >= BUSY_RATE_MIN * RATE_WINDOW_S
        };
        let again = life.attempts.iter().filter(|it| it.during.start > acked);
        for attempt in again.filter(|it| matches!(it.outcome, Outcome::Acked { .. })) {
            let kind = match life.batch.identity {
                Identity::Bytes if requests.has_several_batches(attempt) => Repeat::Regrouped,
                Identity::Pieces if attempt.is_piece => Repeat::Cut,
                Identity::Milliseconds | Identity::OneRecordRepeated | Identity::NewNeighbours => {
                    Repeat::Innocent
                }
                _ => continue,
            };
            let of_kind = repeats.entry(kind).or_default();
            of_kind.count += 1;
            of_kind.of_busy_spells += usize::from(is_busy());
            of_kind.latest_s = of_kind.latest_s.max(attempt.during.start - acked);
        }
    }
    repeats
}

/// Whether repeats of every kind met a busy cluster, and came late.
pub fn are_thorough(repeats: &BTreeMap<Repeat, Repeats>) -> bool {
    let is_thorough = |it: &Repeats| it.of_busy_spells > 0 && it.latest_s > LATE_S_MIN;
    [Repeat::Regrouped, Repeat::Cut, Repeat::Innocent]
        .iter()
        .all(|kind| repeats.get(kind).is_some_and(is_thorough))
}
