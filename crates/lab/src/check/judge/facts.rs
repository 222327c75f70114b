//! What a history shows about each batch: when it was sent and acked, and which snapshots hold it.
//!
//! Snapshots are numbered in order, so a batch seen in one is in all later ones, and a batch missed
//! in one is in no earlier one. That is how an answer which names batches pins down the counts in
//! an answer which does not.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use anyhow::bail;
use rayon::prelude::*;

use crate::check::batch::{Batch, BatchId, Identity, SECOND_NS};
use crate::check::history::{Answer, Attempt, Event, Fault, Moment, Outcome, Reading, Settings};
use crate::check::question::Question;
use crate::client::equal_records_in;

/// The cluster's idea of the time may be this far ahead of the checker's.
pub const CLOCK_SLACK_S: f64 = 60.0;

pub struct Facts<'a> {
    pub settings: &'a Settings,
    pub batches: BTreeMap<BatchId, Life<'a>>,
    pub readings: Vec<&'a Reading>,
    pub faults: Vec<&'a Fault>,
    retentions: Vec<(Moment, f64)>,
    mistaken_retentions: Vec<(Range<Moment>, f64)>,
    /// Each snapshot holds all that was acked before its moment.
    current_at: BTreeMap<u64, Moment>,
    /// Each snapshot holds nothing that was made after its moment.
    first_told: BTreeMap<u64, Moment>,
}

pub struct Life<'a> {
    pub batch: &'a Batch,
    pub made: Moment,
    pub attempts: Vec<&'a Attempt>,
    pub acked: Option<Moment>,
    pub seen_from: Option<u64>,
    missed_until: Option<u64>,
    /// It was first sent while a mistaken retention turned some of it away, which a retry may then
    /// store.
    pub met_mistake: bool,
}

/// Whether an answer must reflect a batch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Presence {
    /// It was acked in time.
    Acked,
    /// This snapshot or an earlier one was seen to hold it.
    Seen,
    Unknown,
    /// Any part of it may have expired.
    Expiring,
    /// Any part of it may have been stored so far.
    InPieces,
    Absent,
}

impl Presence {
    pub fn is_due(self) -> bool {
        matches!(self, Self::Acked | Self::Seen)
    }

    pub fn may_be_part(self) -> bool {
        matches!(self, Self::Expiring | Self::InPieces)
    }

    /// What a snapshot may hold of a batch that cannot be there in part: all, nothing, or either.
    pub fn choices(self, batch: &Batch) -> Vec<Option<&Batch>> {
        (self != Self::Absent)
            .then_some(Some(batch))
            .into_iter()
            .chain((!self.is_due()).then_some(None))
            .collect()
    }
}

/// The point of view of one answer.
pub struct View {
    pub snapshot: Option<u64>,
    pub acked_before: Moment,
    pub ended: Moment,
    horizon_ns: i64,
}

impl View {
    pub fn presence(&self, life: &Life) -> Presence {
        let known = |bound: Option<u64>, holds: fn(&u64, &u64) -> bool| {
            self.snapshot
                .zip(bound)
                .is_some_and(|(snapshot, bound)| holds(&snapshot, &bound))
        };
        if life.made > self.ended {
            Presence::Absent
        } else if life.batch.start_ns < self.horizon_ns {
            Presence::Expiring
        } else if life.acked.is_some_and(|acked| acked < self.acked_before) {
            Presence::Acked
        } else if life.batch.identity == Identity::Pieces || life.met_mistake {
            Presence::InPieces
        } else if known(life.seen_from, u64::ge) {
            Presence::Seen
        } else if known(life.missed_until, u64::le) {
            Presence::Absent
        } else {
            Presence::Unknown
        }
    }
}

impl<'a> Facts<'a> {
    pub fn gather(mut events: impl Iterator<Item = &'a Event>) -> anyhow::Result<Self> {
        let Some(Event::Began(settings)) = events.next() else {
            bail!("a history must start with its settings")
        };
        let mut facts = Self {
            settings,
            batches: BTreeMap::new(),
            readings: Vec::new(),
            faults: Vec::new(),
            retentions: vec![(f64::MIN, settings.retention_s)],
            mistaken_retentions: Vec::new(),
            current_at: BTreeMap::new(),
            first_told: BTreeMap::new(),
        };
        for event in events {
            match event {
                Event::Made { at, batch } => {
                    let life = Life {
                        batch,
                        made: *at,
                        attempts: vec![],
                        acked: None,
                        seen_from: None,
                        missed_until: None,
                        met_mistake: false,
                    };
                    facts.batches.insert(batch.id, life);
                }
                Event::Wrote(attempt) => {
                    let Some(life) = facts.batches.get_mut(&attempt.batch) else {
                        bail!("{attempt:?} has no batch")
                    };
                    life.attempts.push(attempt);
                    if is_stored(attempt, life.batch) {
                        life.acked = Some(attempt.during.end.min(life.acked.unwrap_or(f64::MAX)));
                    }
                }
                Event::Asked(reading) => facts.readings.push(reading),
                Event::Fault(fault) => facts.faults.push(fault),
                Event::Retention { at, seconds } => facts.retentions.push((*at, *seconds)),
                Event::MistakenRetention { during, seconds } => {
                    facts.mistaken_retentions.push((during.clone(), *seconds))
                }
                _ => {}
            }
        }
        facts.mark_mistakes();
        facts.date_snapshots();
        facts.place_batches();
        Ok(facts)
    }

    /// Records older than this may have expired, or been refused, by `moment`.
    pub fn horizon_ns(&self, moment: Moment) -> i64 {
        let retention = self
            .retentions
            .iter()
            .filter(|(at, _)| *at <= moment)
            .map(|(_, seconds)| *seconds);
        let seconds = moment + CLOCK_SLACK_S - retention.fold(f64::MAX, f64::min);
        self.settings.epoch_ns + (seconds * SECOND_NS as f64) as i64
    }

    /// The same for something that may reflect any moment of `during`, and so a mistake too.
    pub fn horizon_during_ns(&self, during: Range<Moment>) -> i64 {
        let mistakes = self.mistaken_retentions.iter();
        let mistakes = mistakes
            .filter(|(mistake, _)| mistake.start < during.end && during.start < mistake.end);
        mistakes
            .map(|(mistake, seconds)| self.mistaken_horizon_ns(mistake, *seconds))
            .fold(self.horizon_ns(during.end), i64::max)
    }

    fn mistaken_horizon_ns(&self, mistake: &Range<Moment>, seconds: f64) -> i64 {
        self.settings.epoch_ns + ((mistake.end + CLOCK_SLACK_S - seconds) * SECOND_NS as f64) as i64
    }

    fn mark_mistakes(&mut self) {
        for (mistake, seconds) in &self.mistaken_retentions {
            let horizon_ns = self.mistaken_horizon_ns(mistake, *seconds);
            for life in self.batches.values_mut() {
                life.met_mistake |= life.batch.start_ns < horizon_ns
                    && life.made < mistake.end + self.settings.stale_limit_s
                    && life.acked.is_none_or(|acked| acked > mistake.start);
            }
        }
    }

    pub fn view(&self, reading: &Reading, answer: &Answer) -> View {
        let acked_before = match reading.pinned {
            Some(snapshot) => self.current_at.get(&snapshot).copied().unwrap_or(f64::MIN),
            None => {
                reading.during.start
                    - if answer.stale {
                        self.settings.stale_limit_s
                    } else {
                        0.0
                    }
            }
        };
        let ended = reading.during.end;
        // A tail has read every snapshot since its first.
        let since = match reading.question {
            Question::Tail { after } => self.current_at.get(&after).copied().unwrap_or(f64::MIN),
            _ => acked_before,
        };
        View {
            snapshot: answer.snapshot,
            acked_before,
            ended,
            horizon_ns: self.horizon_during_ns(since..ended),
        }
    }

    /// What other answers show of a snapshot.
    pub fn view_of(&self, snapshot: u64) -> View {
        let acked_before = self.current_at.get(&snapshot).copied().unwrap_or(f64::MIN);
        let ended = self.first_told.get(&snapshot).copied().unwrap_or(f64::MAX);
        View {
            snapshot: Some(snapshot),
            acked_before,
            ended,
            horizon_ns: self.horizon_during_ns(acked_before..ended),
        }
    }

    pub fn answers(&self) -> impl Iterator<Item = (&'a Reading, &'a Answer)> {
        self.readings
            .iter()
            .filter_map(|reading| Some((*reading, reading.answer()?)))
    }

    /// The batches that a question could reflect.
    pub fn concerned(&self, question: &Question) -> impl Iterator<Item = &Life<'a>> {
        let ids = match question {
            Question::Token { batch, .. } | Question::Substring { batch, .. } => *batch..batch + 1,
            Question::Trace(trace) | Question::TraceLogs(trace) | Question::Join { trace, .. } => {
                trace.batches()
            }
            _ => 0..BatchId::MAX,
        };
        let (signal, loose) = (question.signal(), *question == Question::Loose);
        let lives = self.batches.range(ids).map(|(_, life)| life);
        lives.filter(move |life| life.batch.signal == signal && life.batch.is_loose() == loose)
    }

    fn date_snapshots(&mut self) {
        let (mut current_at, mut first_told) = (BTreeMap::new(), BTreeMap::new());
        for (reading, answer) in self
            .answers()
            .filter(|(reading, _)| reading.pinned.is_none())
        {
            if let Some(snapshot) = answer.snapshot {
                let moment = current_at.entry(snapshot).or_insert(f64::MIN);
                *moment = self.view(reading, answer).acked_before.max(*moment);
                let told = first_told.entry(snapshot).or_insert(f64::MAX);
                *told = reading.during.end.min(*told);
            }
        }
        (self.current_at, self.first_told) = (current_at, first_told);
    }

    fn place_batches(&mut self) {
        let sightings: Vec<_> = self
            .readings
            .par_iter()
            .flat_map_iter(|reading| self.sightings(reading))
            .collect();
        for (id, snapshot, seen) in sightings {
            let Some(life) = self.batches.get_mut(&id) else {
                continue;
            };
            if seen {
                life.seen_from = Some(snapshot.min(life.seen_from.unwrap_or(u64::MAX)));
            } else {
                life.missed_until = life.missed_until.max(Some(snapshot));
            }
        }
    }

    /// Each batch that an answer shows to be in its snapshot, or not to be.
    fn sightings(&self, reading: &Reading) -> Vec<(BatchId, u64, bool)> {
        let Some(
            answer @ Answer {
                snapshot: Some(snapshot),
                ..
            },
        ) = reading.answer()
        else {
            return Vec::new();
        };
        if matches!(reading.question, Question::Tally(_)) {
            return Vec::new();
        }
        let seen: HashSet<BatchId> = answer
            .lines
            .iter()
            .filter_map(|line| field(line, 0))
            .collect();
        let mut sightings: Vec<_> = seen.iter().map(|id| (*id, *snapshot, true)).collect();
        let may_leave_out = matches!(
            reading.question,
            Question::Newest { .. }
                | Question::Join { .. }
                | Question::Pages { .. }
                | Question::Tail { .. }
        );
        if !answer.partial && !may_leave_out {
            let horizon_ns = self.view(reading, answer).horizon_ns;
            let unseen = self
                .concerned(&reading.question)
                .map(|life| life.batch)
                .filter(|b| !seen.contains(&b.id));
            let missed = unseen
                .filter(|b| b.start_ns >= horizon_ns && !reading.question.lines(b).is_empty());
            sightings.extend(missed.map(|batch| (batch.id, *snapshot, false)));
        }
        sightings
    }
}

/// An ack that rejects good records promises nothing for them; it is judged as a rejection.
/// But one that says that equal records are stored is held to that.
pub fn is_stored(attempt: &Attempt, batch: &Batch) -> bool {
    !attempt.is_piece
        && matches!(&attempt.outcome, Outcome::Acked { rejected, reason }
            if *rejected <= u64::from(batch.unstorable) + equal_records_in(reason))
}

pub fn field<T: std::str::FromStr>(line: &str, index: usize) -> Option<T> {
    line.split('|').nth(index)?.parse().ok()
}
