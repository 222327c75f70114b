//! How old each version is, and the floors that follow from that.
//!
//! Ages are in *uptime*: the time for which leaders have run, by their monotonic clocks. It is
//! stored with every write and stands still between leaders, so it never runs ahead of real time,
//! whatever wall clocks do.

use std::time::Duration;

use stratum_dedup::Cutoff;
use stratum_model::{Nanos, Version};
use stratum_wire::message;

use super::{cluster_clock::READING_LAG_MAX, delayed::Delayed};
use crate::settings::Settings;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Timeline {
    /// One for each tick, oldest first, back to the floors.
    marks: Vec<Mark>,
    /// No query can still be reading an older version.
    pub read_floor: Version,
    /// An object or an operation that began before this version is refused.
    pub commit_floor: Version,
    /// The objects of the entries that were removed up to this version have been deleted.
    pub collected: Version,
    /// The least `expired_before` of the last grace period, as far as there were rows to drop.
    dropped_before: Delayed,
    /// The version and the time of an id window ago.
    window_version: Delayed,
    window_time: Delayed,
}
message!(Timeline { 1 marks, 2 read_floor, 3 commit_floor, 4 collected, 5 dropped_before, 67 window_version, 68 window_time });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Mark {
    version: Version,
    /// When its write began. The version before it was public by then.
    uptime: Duration,
    expired_before: Nanos,
    /// By which retention rules hide rows. 0 if there are none.
    time_of_rules: Nanos,
}
message!(Mark { 1 version, 2 uptime, 3 expired_before, 71 time_of_rules });

impl Timeline {
    /// For a catalog that knows of no version before `version`.
    pub fn starting_at(version: Version, dropped_before: Nanos, id_cutoff: Cutoff) -> Self {
        Self {
            marks: Vec::new(),
            read_floor: version,
            commit_floor: version,
            collected: version,
            dropped_before: Delayed::at(dropped_before),
            window_version: Delayed::at(id_cutoff.version.0 as i64),
            window_time: Delayed::at(id_cutoff.before),
        }
    }

    /// For a copy of the catalog at `version`, which has nothing that was removed by then.
    pub fn forget_before(&mut self, version: Version) {
        (self.read_floor, self.commit_floor, self.collected) = (version, version, version);
    }

    pub fn last_tick(&self) -> Option<Duration> {
        self.marks.last().map(|mark| mark.uptime)
    }

    /// In `version`, rows before this time count as gone. It falls when the retention is raised or
    /// the clock goes back, but never below [`Self::dropped_before`].
    pub fn expired_before(&self, version: Version) -> Nanos {
        let mark = self.marks.iter().rfind(|mark| mark.version <= version);
        mark.map_or(Nanos::MIN, |mark| mark.expired_before)
    }

    /// The time by which retention rules hide rows in `version`.
    pub fn time_of_rules(&self, version: Version) -> Nanos {
        let mark = self.marks.iter().rfind(|mark| mark.version <= version);
        mark.map_or(0, |mark| mark.time_of_rules)
    }

    /// Sets that of the last tick. Rows do not come back for a reading's jitter.
    pub fn set_time_of_rules(&mut self, time: Nanos) {
        if let Some(last) = self.marks.last_mut()
            && !(0..READING_LAG_MAX).contains(&last.time_of_rules.saturating_sub(time))
        {
            last.time_of_rules = time;
        }
    }

    /// Rows before this time have been expired for the grace period, and are gone for good. It only
    /// grows.
    pub fn dropped_before(&self) -> Nanos {
        self.dropped_before.settled().unwrap_or(Nanos::MIN)
    }

    /// Short-lived ids within this may be dropped. It only grows.
    ///
    /// It stays below the commit floor. Otherwise one copy of a request could be committed, and its ids
    /// expire, while another is paused between its look-up and its commit.
    pub fn id_cutoff(&self) -> Cutoff {
        let version = self.window_version.settled().unwrap_or(0) as u64;
        Cutoff {
            version: Version(version.min(self.commit_floor.0.saturating_sub(1))),
            before: self.window_time.settled().unwrap_or(0),
        }
    }

    /// For a tick, which makes `version` at the `time`.
    pub fn advance_id_window(
        &mut self,
        (version, time): (Version, Nanos),
        uptime: Duration,
        settings: &Settings,
    ) {
        let window = settings.id_window();
        (self.window_version).propose(version.0 as i64, uptime, window);
        self.window_time.propose(time, uptime, window);
    }

    /// What a tick would make of `expire_before`. Rows do not come back for a reading's jitter.
    pub fn next_expired_before(&self, expire_before: Nanos) -> Nanos {
        match self.marks.last().map(|mark| mark.expired_before) {
            Some(last) if (0..READING_LAG_MAX).contains(&last.saturating_sub(expire_before)) => {
                last
            }
            _ => expire_before.max(self.dropped_before()),
        }
    }

    /// The oldest version on which a query may start at `uptime`, by the clock of a leader that had
    /// published `known`.
    ///
    /// That clock cannot date later marks. A leader that stalls runs on, and its successor starts
    /// from the last write.
    pub fn oldest_readable(
        &self,
        uptime: Duration,
        known: Version,
        settings: &Settings,
    ) -> Version {
        let datable = self.marks.partition_point(|mark| mark.version <= known);
        self.floor(
            self.marks_older(uptime, settings.read_window())
                .min(datable),
        )
        .max(self.read_floor)
    }

    /// For a tick that hides rows by a time that is in dispute. No row from `time` on is dropped until the
    /// grace period has passed from now.
    pub fn put_off_dropping(&mut self, time: Nanos, uptime: Duration, settings: &Settings) {
        self.dropped_before.propose(time, uptime, settings.grace);
    }

    /// Rows are dropped no further than to `rows_end`, which is just after the last that has expired.
    /// So a longer retention still lets older records in, unless some as new have been dropped.
    pub fn tick(
        &mut self,
        version: Version,
        uptime: Duration,
        expire_before: Nanos,
        rows_end: Nanos,
        settings: &Settings,
    ) {
        let expired_before = self.next_expired_before(expire_before);
        self.dropped_before
            .propose(expired_before.min(rows_end), uptime, settings.grace);
        self.marks.push(Mark {
            version,
            uptime,
            expired_before,
            time_of_rules: self.time_of_rules(version),
        });
        // Nodes learn of a mark only when its write ends, which may be as late as the next mark. So
        // go by that one's age.
        let known_for = |age| self.floor(self.marks_older(uptime, age).saturating_sub(1));
        let (read_floor, commit_floor) = (
            known_for(settings.collection_delay()),
            known_for(settings.commit_window()),
        );
        self.read_floor = self.read_floor.max(read_floor);
        self.commit_floor = self.commit_floor.max(commit_floor);
        let in_force = self
            .marks
            .iter()
            .rposition(|mark| mark.version <= self.commit_floor);
        self.marks.drain(..in_force.unwrap_or(0));
    }

    fn marks_older(&self, uptime: Duration, age: Duration) -> usize {
        self.marks
            .partition_point(|mark| mark.uptime.saturating_add(age) <= uptime)
    }

    /// Every version before this one was superseded by the time of the last of the first `marks`
    /// marks.
    fn floor(&self, marks: usize) -> Version {
        self.marks[..marks]
            .last()
            .map_or(Version(0), |mark| Version(mark.version.0 - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A tick a minute, ten versions apart, with the default lifetimes.
    fn after(minutes: u64) -> Timeline {
        let mut timeline = Timeline::default();
        for minute in 0..=minutes {
            let version = Version(10 * minute + 1);
            timeline.tick(
                version,
                Duration::from_mins(minute),
                minute as Nanos,
                Nanos::MAX,
                &Settings::default(),
            );
        }
        timeline
    }

    #[test]
    fn floors_trail_by_the_lifetimes() {
        let check = |minutes, readable, floor| {
            let timeline = after(minutes);
            let (uptime, known) = (Duration::from_mins(minutes), Version(10 * minutes + 1));
            assert_eq!(
                timeline
                    .oldest_readable(uptime, known, &Settings::default())
                    .0,
                readable
            );
            assert_eq!(
                (timeline.read_floor.0, timeline.commit_floor.0),
                (floor, floor)
            );
        };
        check(10, 0, 0);
        check(12, 10, 0);
        check(17, 60, 0);
        check(18, 70, 10);
        check(100, 890, 830);
    }

    #[test]
    fn a_stalled_leaders_clock_expires_nothing_that_its_successor_wrote() {
        // It wrote version 21 after two minutes, and then nothing for an hour.
        let oldest =
            after(5).oldest_readable(Duration::from_mins(62), Version(21), &Settings::default());
        assert_eq!(oldest, Version(20));
    }

    #[test]
    fn keeps_only_the_marks_that_readable_versions_need() {
        let timeline = after(1000);
        assert_eq!(timeline.marks.len(), 19);
        assert_eq!(timeline.expired_before(timeline.read_floor), 982);
    }

    #[test]
    fn a_longer_retention_brings_back_what_expired_within_the_grace() {
        let check = |minutes, expected| {
            let (mut timeline, version) = (after(minutes), Version(10 * minutes + 2));
            let uptime = Duration::from_mins(minutes + 1);
            timeline.tick(
                version,
                uptime,
                -stratum_model::DAY,
                Nanos::MAX,
                &Settings::default(),
            );
            assert_eq!(timeline.expired_before(version), expected);
        };
        check(5, -stratum_model::DAY);
        check(24 * 60 + 100, 90);
    }
}
