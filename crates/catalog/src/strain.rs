//! How well the writers keep up, as each node tells the leader with its heartbeat.
//!
//! Compactors report the work that they owe, and their speed. The leader turns those into one *debt*, and sends it
//! to every node, where it steers admission. Ingesters report the services that an operator should hear
//! of. None of this is stored: a new leader has it all within a second.

use std::{collections::BTreeMap, time::Duration};

use stratum_model::{MINUTE, Nanos, Tenant};
use stratum_wire::{message, oneof};
use tokio::time::Instant;

use crate::senders::{Senders, Sent};

/// Records up to this old are *live*, and go before *late* ones. It is twice as long as a Collector
/// retries, so that being refused does not make a sender's records late.
pub const LIVE_AGE_MAX: Nanos = 10 * MINUTE;
/// For how long a service is named after its last such request.
const NOTE_LIFETIME: Duration = Duration::from_mins(1);
/// Of one node and one kind of trouble.
const NOTES_MAX: usize = 16;

/// For how long all compactors' cores would be busy with the first merges and summaries that acknowledged rows
/// still need, beyond what is under way when they keep up. Every query scans those rows meanwhile.
///
/// It counts from the ack, so that it follows the rate of admission at once. A summary falls due up to 20 s later,
/// and a control that waited so long would swing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CompactionDebt {
    pub total: Duration,
    /// The part that live rows have run up while compactors were busy.
    pub live: Duration,
    /// Whether a compactor is busy, and finishes jobs. Otherwise refusing writes would cure nothing.
    pub is_being_paid: bool,
}
message!(CompactionDebt { 1 total, 2 live, 3 is_being_paid });

/// One compactor's view. All see the same rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CompactorLoad {
    /// Of the jobs that are due and have no room. They are debt however little else is under way.
    pub waiting_rows: u64,
    /// See [`CompactionDebt::live`].
    pub live_rows: u64,
    /// Of all its cores. 0 until it has finished a job.
    pub rows_per_second: u64,
    pub is_busy: bool,
    /// Each row once for every job that it still needs, be that due or not. Thin data is left out.
    pub owed_rows: u64,
    /// Those of them that are live, and what they have grown by while it was busy.
    pub owed_live_rows: u64,
    pub owed_live_rows_gained: u64,
}
message!(CompactorLoad {
    1 waiting_rows,
    2 live_rows,
    3 rows_per_second,
    4 is_busy,
    5 owed_rows,
    6 owed_live_rows,
    7 owed_live_rows_gained,
});

/// Why the status names a service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// It sends more than its share of what an overloaded cluster, or its tenant's limit, can take.
    Refused,
    /// A retry would double its logs.
    NoIdentity,
}
oneof!(Trouble { 1 Refused, 2 NoIdentity });

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ServiceNote {
    pub trouble: Trouble,
    pub tenant: Tenant,
    pub service: String,
}
message!(ServiceNote { 1 trouble, 2 tenant, 3 service });

impl ServiceNote {
    /// The `service` of a tenant that is refused for its own limit, before any of its services is known.
    pub const WHOLE_TENANT: &str = "*";
}

/// What goes with one heartbeat.
#[derive(Clone, Debug, Default)]
pub struct StrainReport {
    pub compactor: Option<CompactorLoad>,
    pub services: Vec<ServiceNote>,
    pub senders: Vec<Sent>,
}
message!(StrainReport { 1 compactor, 2 services, 3 senders });

/// What this node has to report.
#[derive(Default)]
pub struct Strain {
    pub compactor: Option<CompactorLoad>,
    pub(crate) senders: Senders,
    /// Each with when it was last true.
    notes: BTreeMap<ServiceNote, Instant>,
}

impl Strain {
    pub fn note(&mut self, note: ServiceNote, now: Instant) {
        let alike = self.notes.keys().filter(|it| it.trouble == note.trouble);
        if alike.count() < NOTES_MAX || self.notes.contains_key(&note) {
            self.notes.insert(note, now);
        }
    }

    /// `None` if there is nothing to tell.
    pub fn report(&mut self, now: Instant) -> Option<StrainReport> {
        self.notes.retain(|_, at| now < *at + NOTE_LIFETIME);
        let senders = self.senders.heaviest(now);
        (self.compactor.is_some() || !self.notes.is_empty() || !senders.is_empty()).then(|| {
            StrainReport {
                compactor: self.compactor,
                services: self.notes.keys().cloned().collect(),
                senders,
            }
        })
    }
}

impl CompactionDebt {
    /// Slower compactors count as this fast. Queries pay for rows, so a few are no reason to refuse
    /// anybody, however long they take to merge.
    const ROWS_PER_SECOND_MIN: f64 = 500_000.0;

    /// The work that is under way when compactors are nearly full, and nothing queues: rows wait 2 s for their first
    /// merge and 10 s for their summary, and each job takes some seconds.
    const USUAL_WORK: Duration = Duration::from_secs(8);

    pub fn of(compactors: &[CompactorLoad]) -> Self {
        let speed: f64 = compactors.iter().map(|it| it.rows_per_second as f64).sum();
        let time_for = |rows: fn(&CompactorLoad) -> u64| {
            let rows = compactors.iter().map(rows).max().unwrap_or(0);
            Duration::from_secs_f64(rows as f64 / speed.max(Self::ROWS_PER_SECOND_MIN))
        };
        let unusual = |rows| time_for(rows).saturating_sub(Self::USUAL_WORK);
        let live = unusual(|it| it.owed_live_rows).min(time_for(|it| it.owed_live_rows_gained));
        Self {
            total: unusual(|it| it.owed_rows).max(time_for(|it| it.waiting_rows)),
            live: live.max(time_for(|it| it.live_rows)),
            is_being_paid: compactors.iter().any(|it| it.is_busy),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compactors_share_one_queue() {
        let seconds = |loads: &[(u64, u64)]| {
            let loads = loads
                .iter()
                .map(|&(waiting_rows, rows_per_second)| CompactorLoad {
                    waiting_rows,
                    rows_per_second,
                    ..CompactorLoad::default()
                });
            CompactionDebt::of(&Vec::from_iter(loads)).total.as_secs()
        };
        assert_eq!(seconds(&[]), 0);
        assert_eq!(
            seconds(&[(60_000_000, 2_000_000), (50_000_000, 1_000_000)]),
            20
        );
        assert_eq!(seconds(&[(1_000_000, 10_000)]), 2, "few rows");
    }

    #[test]
    fn work_is_debt_before_it_is_due_unless_it_is_usual_or_inherited() {
        let seconds = |millions: [u64; 3]| {
            let [owed_rows, owed_live_rows, owed_live_rows_gained] =
                millions.map(|it| it * 1_000_000);
            let debt = CompactionDebt::of(&[CompactorLoad {
                owed_rows,
                owed_live_rows,
                owed_live_rows_gained,
                rows_per_second: 1_000_000,
                ..CompactorLoad::default()
            }]);
            [debt.total, debt.live].map(|it| it.as_secs())
        };
        assert_eq!(seconds([7, 7, 7]), [0, 0]);
        assert_eq!(seconds([30, 20, 20]), [22, 12]);
        assert_eq!(seconds([30, 20, 1]), [22, 1]);
    }
}
