//! The cluster's own time, which keeps a wrong reading of the bucket's clock from expiring anything.
//!
//! It is the uptime plus an offset, so it advances only while a leader runs. Each reading of the bucket's clock
//! proposes an offset, which is adopted once readings have agreed on it for the grace period. Until then the cluster
//! has two times, and cannot tell which is right: a clock that is a week ahead looks just like a week without a
//! leader. So each decision takes the one that keeps more. Rows expire by the earlier time, and are stamped and
//! accepted by the later.
//!
//! A query's `now` has no safe side, so it needs a witness. The clock also keeps the last offset on which the bucket
//! and a leader's own clock agreed. And for a node whose own clock agrees with
//! neither, it keeps how far leaders have seen the bucket's jump since.
//!
//! A bucket's clock that goes back would let in and show rows that are beyond the retention. So it is outvoted by a
//! time that all the others have reached. Rows are hidden and rejected by that time, but never dropped.
//! One that stays ahead for the grace period is believed, but destroys nothing until another clock bears it out.

use std::time::Duration;

use stratum_model::{MINUTE, Nanos, SECOND, nanos};
use stratum_wire::message;

use super::delayed::Delayed;

/// A reading of the bucket's clock is rounded down to a second, and has travelled.
pub const READING_LAG_MAX: Nanos = 2 * SECOND;
/// Two times that differ by less are not in dispute. A takeover costs the uptime up to a minute.
pub const DISAGREEMENT_MIN: Nanos = 5 * MINUTE;

/// What the bucket's clock said, and when.
#[derive(Clone, Copy, Debug)]
pub struct Observation {
    /// The bucket's time less the uptime.
    pub offset: Nanos,
    pub uptime: Duration,
    /// Whether the leader's own clock said the same.
    pub is_corroborated: bool,
    /// The sum of the jumps that the bucket's clock has been seen to make, since it last agreed with a leader's.
    pub jumped: Nanos,
    /// See [`ClusterClock::stamped_until`].
    pub stamped_until: Nanos,
}

/// Stored with every version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterClock {
    offset: Delayed,
    /// The uptime since which every reading has been behind this clock.
    behind_since: Option<Duration>,
    /// The latest time that rows ever expired by.
    furthest: Nanos,
    /// The last offset that was corroborated.
    corroborated: Nanos,
    /// Of the last observation. Zero if there was none.
    last_offset: Nanos,
    jumped: Nanos,
    /// The time by which logs were being stamped when that last went back, if ever: because a folder's clock
    /// was set back, or this one gave way to an earlier time.
    pub stamped_until: Nanos,
}
message!(ClusterClock { 1 offset, 2 behind_since, 3 furthest, 4 corroborated, 30 last_offset, 31 jumped, 110 stamped_until });

/// The time, as far as the cluster can tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Times {
    /// The earlier of the bucket's time and the cluster's own.
    pub earliest: Nanos,
    /// The bucket's time, unless that is far behind the cluster's own.
    pub now: Nanos,
    /// The last time on which two clocks agreed, carried on by the uptime.
    pub corroborated: Nanos,
    /// Whether rows have expired by a much later time than `earliest`, so that some may have gone too soon.
    pub went_back: bool,
}

impl ClusterClock {
    /// For a new store, whose uptime is zero.
    pub fn starting_at(time: Nanos) -> Self {
        Self {
            offset: Delayed::at(time),
            behind_since: None,
            furthest: time,
            corroborated: time,
            ..Self::default()
        }
    }

    pub fn time(&self, uptime: Duration) -> Nanos {
        self.offset
            .settled()
            .unwrap_or_default()
            .saturating_add(nanos(uptime))
    }

    /// The earlier of its own time and the last corroborated one.
    pub fn reached(&self, uptime: Duration) -> Nanos {
        let corroborated = self.corroborated.saturating_add(nanos(uptime));
        self.time(uptime).min(corroborated)
    }

    /// May be given the same observation again: only a later one can show that a time has held.
    pub fn observe(&mut self, observation: Observation, grace: Duration) {
        let Observation { offset, uptime, .. } = observation;
        if observation.is_corroborated {
            self.corroborated = offset;
        }
        (self.last_offset, self.jumped) = (offset, observation.jumped);
        self.stamped_until = observation.stamped_until;
        self.offset.propose(offset, uptime, grace);
        if Some(offset.saturating_add(READING_LAG_MAX)) >= self.offset.settled() {
            self.behind_since = None;
        } else if self
            .behind_since
            .get_or_insert(uptime)
            .saturating_add(grace)
            <= uptime
        {
            let bucket_time = offset.saturating_add(nanos(uptime));
            let stamped_by = self.times(bucket_time, uptime).now;
            if stamped_by > bucket_time {
                self.stamped_until = stamped_by;
            }
            (self.offset, self.behind_since) = (Delayed::at(offset), None);
        }
    }

    /// [`Observation::jumped`], for a new leader whose first reading has this `offset`. A clock that is ahead has
    /// jumped only if the last leader is known to have led until now: otherwise the store may have been off.
    pub fn jumped_by(&self, offset: Nanos, was_following: bool) -> Nanos {
        let jump = offset.saturating_sub(self.last_offset);
        let has_jumped = jump < -DISAGREEMENT_MIN || was_following && jump > DISAGREEMENT_MIN;
        match self.last_offset {
            last if last != 0 && has_jumped => self.jumped.saturating_add(jump),
            _ => self.jumped,
        }
    }

    /// The bucket's time by the last observation, carried on to `uptime`.
    pub fn last_observed(&self, uptime: Duration) -> Nanos {
        self.last_offset.saturating_add(nanos(uptime))
    }

    /// No log had been stamped by a later time at `uptime`.
    pub fn latest_stamp(&self, uptime: Duration) -> Nanos {
        let now = self.times(self.last_observed(uptime), uptime).now;
        now.max(self.stamped_until)
    }

    /// The time to expire rows by, given the bucket's.
    pub fn time_for_expiry(&mut self, bucket_time: Nanos, uptime: Duration) -> Nanos {
        let time = self.time(uptime).min(bucket_time);
        self.furthest = self.furthest.max(time);
        time
    }

    /// The earliest of the cluster's own time, the last corroborated one and the leader's `wall_clock`, if the
    /// bucket's time is far behind all three. That is too late only if the bucket's clock and the leader's were
    /// both ahead for the grace period or since the store began, and the leader's still is.
    pub fn outvoting(
        &self,
        bucket_time: Nanos,
        wall_clock: Nanos,
        uptime: Duration,
    ) -> Option<Nanos> {
        let time = self.reached(uptime).min(wall_clock);
        (time.saturating_sub(bucket_time) > DISAGREEMENT_MIN).then_some(time)
    }

    /// The later of the last corroborated time and the leader's `wall_clock`, if `time` is far ahead of both. Rows
    /// are then dropped, and rejected for good, by that one.
    pub fn disputing(&self, time: Nanos, wall_clock: Nanos, uptime: Duration) -> Option<Nanos> {
        let witnessed = wall_clock.max(self.corroborated.saturating_add(nanos(uptime)));
        (time.saturating_sub(witnessed) > DISAGREEMENT_MIN).then_some(witnessed)
    }

    pub fn times(&self, bucket_time: Nanos, uptime: Duration) -> Times {
        let own = self.time(uptime);
        let earliest = own.min(bucket_time);
        Times {
            earliest,
            now: if own.saturating_sub(bucket_time) > DISAGREEMENT_MIN {
                own
            } else {
                bucket_time
            },
            corroborated: self.corroborated.saturating_add(nanos(uptime)),
            went_back: self.furthest.saturating_sub(earliest) > DISAGREEMENT_MIN,
        }
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::DAY;

    use super::*;

    /// A reading an hour, each so many days off, under a grace of three hours. How far off the two times then are.
    fn check(readings: &[Nanos], expected: (Nanos, Nanos)) {
        let mut clock = ClusterClock::starting_at(0);
        let off = readings.iter().zip(0..).map(|(days, hour)| {
            let (offset, uptime) = (days * DAY, Duration::from_hours(hour));
            clock.observe(
                Observation {
                    offset,
                    uptime,
                    is_corroborated: *days == 0,
                    jumped: 0,
                    stamped_until: 0,
                },
                Duration::from_hours(3),
            );
            let Times { earliest, now, .. } = clock.times(offset + nanos(uptime), uptime);
            (
                (earliest - nanos(uptime)) / DAY,
                (now - nanos(uptime)) / DAY,
            )
        });
        assert_eq!(
            off.fold(None, |_, last| Some(last)),
            Some(expected),
            "{readings:?}"
        );
    }

    /// Readings as above, each with the days by which the leader's clock is off. Gives those of the outvoting time.
    fn outvoting(readings: &[(Nanos, Nanos)]) -> Option<Nanos> {
        let (mut clock, mut days_off) = (ClusterClock::starting_at(0), None);
        for ((bucket, wall), hour) in readings.iter().zip(0..) {
            let (offset, uptime) = (bucket * DAY, Duration::from_hours(hour));
            let observation = Observation {
                offset,
                uptime,
                is_corroborated: bucket == wall,
                jumped: 0,
                stamped_until: 0,
            };
            clock.observe(observation, Duration::from_hours(3));
            let time = clock.outvoting(offset + nanos(uptime), wall * DAY + nanos(uptime), uptime);
            days_off = time.map(|time| (time - nanos(uptime)) / DAY);
        }
        days_off
    }

    #[test]
    fn a_clock_that_is_behind_is_outvoted_only_by_a_time_that_all_others_have_reached() {
        assert_eq!(outvoting(&[(0, 0), (-40, 0)]), Some(0));
        assert_eq!(outvoting(&[(0, 0), (-40, 40)]), Some(0));
        assert_eq!(outvoting(&[(0, 0), (-40, -40)]), None);
        assert_eq!(outvoting(&[(0, 0), (0, 40)]), None);
        // The bucket's clock is set right, and the leader's is wrong as that was.
        assert_eq!(outvoting(&[(40, 40), (40, 40), (0, 40)]), None);
        let believed = |wall| [(40, wall); 5];
        assert_eq!(outvoting(&[&believed(0)[..], &[(0, 40)]].concat()), None);
        assert_eq!(outvoting(&[&believed(40)[..], &[(0, 0)]].concat()), None);
    }

    #[test]
    fn a_new_time_is_adopted_once_it_has_held() {
        check(&[0, 40], (0, 40));
        check(&[0, -40], (-40, 0));
        check(&[40, 40, 40, 0], (0, 0));
        check(&[-40, -40, -40, 0], (0, 0));
        check(&[40, 40, 0, 40, 40], (0, 40));
        check(&[7, 7, 7, 7], (7, 7));
        check(&[-7, -7, -7, -7], (-7, -7));
        check(&[7, 7, 7, 40], (7, 40));
    }
}
