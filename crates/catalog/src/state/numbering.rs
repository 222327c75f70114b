//! The numbers by which clients know versions.
//!
//! Versions follow each other without gaps, so a store that is restored from a backup uses them
//! again. It cannot know that: it is byte for byte a store that was merely stopped. A tail that came
//! back with such a version would skip rows.
//!
//! So each leader that was not following another a moment ago numbers its versions from the time in
//! microseconds. No catalog has a million versions in a second, so no other history has come that
//! far. A number in the gap before that is refused. A store's first leader counts from 1, and a
//! recovery [chooses its version](crate::recover) in the same way.

use stratum_model::{Nanos, SECOND, SnapshotNumber, Version};
use stratum_wire::message;

/// Clients in JavaScript count exactly up to twice this.
const MICROSECONDS_MAX: u64 = 1 << 52;
/// S3 tells its time in whole seconds, and late. This machine's clock may add up to this much.
const REFINEMENT_MAX: Nanos = 2 * SECOND;
/// Numbers stay this far behind the time, and so below the version of the next recovery.
const LAG: Nanos = REFINEMENT_MAX + SECOND;
/// If a clock has gone back, only a skip by chance tells two histories apart.
const RANDOM_SKIP_MAX: u64 = 1 << 19;

pub fn microseconds(time: Nanos) -> u64 {
    ((time.max(0) / 1000) as u64).min(MICROSECONDS_MAX)
}

/// Versions before its first run are their own numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Numbering {
    /// Oldest first, back to the read floor.
    runs: Vec<Run>,
}
message!(Numbering { 1 runs });

/// Versions whose numbers follow each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    first: Version,
    number: SnapshotNumber,
}
message!(Run { 1 first, 2 number });

/// Where a leader's numbers begin.
#[derive(Clone, Copy)]
pub struct Skip {
    to: u64,
    at_least: u64,
}

impl Skip {
    pub fn new(bucket_time: Nanos, wall_clock: Nanos, random: u64) -> Self {
        let time = wall_clock.clamp(bucket_time, bucket_time.saturating_add(REFINEMENT_MAX));
        Self {
            to: microseconds(time.saturating_sub(LAG)),
            at_least: random % RANDOM_SKIP_MAX,
        }
    }
}

impl Numbering {
    /// Of a version from the read floor on.
    pub fn number(&self, version: Version) -> SnapshotNumber {
        let run = self.runs.iter().rfind(|run| run.first <= version);
        SnapshotNumber(run.map_or(version.0, |run| {
            run.number.0.saturating_add(version.0 - run.first.0)
        }))
    }

    /// `None` if the number was skipped. The version may be below the read floor, or yet to come.
    pub fn version(&self, number: SnapshotNumber) -> Option<Version> {
        let begun = self.runs.partition_point(|run| run.number <= number);
        let version = Version(self.runs[..begun].last().map_or(number.0, |run| {
            run.first.0.saturating_add(number.0 - run.number.0)
        }));
        let next = self.runs.get(begun);
        next.is_none_or(|it| version < it.first).then_some(version)
    }

    /// The first version since the store was last started. 0 if it never had a leader before.
    pub fn last_skip(&self) -> Version {
        self.runs.last().map(|run| run.first).unwrap_or_default()
    }

    /// `first` must be the newest version.
    pub fn skip(&mut self, first: Version, skip: Skip, read_floor: Version) {
        let number = self.number(first).0.saturating_add(skip.at_least);
        let number = SnapshotNumber(number.max(skip.to));
        let in_force = self.runs.iter().rposition(|run| run.first <= read_floor);
        self.runs.drain(..in_force.unwrap_or(0));
        self.runs.push(Run { first, number });
    }

    /// The same, for a catalog that goes `from` one version straight `to` a later one.
    pub fn skip_versions(&mut self, from: Version, to: Version, skip: Skip) {
        self.skip(from, skip, from);
        self.runs.drain(..self.runs.len() - 1);
        self.runs[0].first = to;
        // No version is above its number.
        self.runs[0].number = self.runs[0].number.max(SnapshotNumber(to.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn skipping(skips: &[(u64, u64)], read_floor: u64) -> Numbering {
        let mut numbering = Numbering::default();
        for &(first, to) in skips {
            numbering.skip(
                Version(first),
                Skip { to, at_least: 7 },
                Version(read_floor),
            );
        }
        numbering
    }

    #[test]
    fn each_number_is_of_one_version_or_of_none() {
        // The clock has gone back before the last skip.
        let numbering = skipping(&[(3, 100), (5, 200), (6, 50)], 0);
        let numbers = [0, 1, 2, 100, 101, 200, 208, 209];
        for number in 0..210 {
            let version = numbers.iter().position(|it| *it == number);
            let (version, number) = (version.map(|it| Version(it as u64)), SnapshotNumber(number));
            assert_eq!(numbering.version(number), version);
            assert!(version.is_none_or(|it| numbering.number(it) == number));
        }
    }

    #[test]
    fn a_number_of_a_forgotten_run_is_of_no_readable_version() {
        let numbering = skipping(&[(3, 100), (5, 200), (9, 300)], 6);
        assert_eq!(numbering.runs.len(), 2);
        for number in 0..=200 {
            assert!(numbering.version(SnapshotNumber(number)) < Some(Version(6)));
        }
    }
}
