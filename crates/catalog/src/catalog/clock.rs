//! What time it is, and which records that allows.
//!
//! The cluster may have two times and not know which is right: see `state::cluster_clock`. A record
//! is turned away for good only if it is out of range by both.

use stratum_model::{DAY, Nanos, SECOND, TimeRange, nanos};
use tokio::time::Instant;

use crate::{
    protocol::Heartbeat,
    state::{DISAGREEMENT_MIN, Snapshot},
};

/// While the two times disagree, the true one may be later than either.
const FUTURE_IN_DOUBT: Nanos = 365 * DAY;
/// More than two readings of the bucket's clock differ by, with a slow call to the leader.
const LAG_MAX: Nanos = 5 * SECOND;

/// The leader's last word on the time, carried on by this node's monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The bucket's time, unless that has jumped back. On S3 it may be a second behind.
    pub now: Nanos,
    /// The time by which records are dropped. It is within minutes of `now`, unless `is_in_doubt`.
    pub earliest: Nanos,
    pub is_in_doubt: bool,
    /// Older records cannot be stored.
    pub oldest_accepted: Nanos,
    /// Older records are beyond the retention. Any between this and `oldest_accepted` may only seem
    /// old because a clock was wrong, so their senders must keep them.
    pub oldest_retryable: Nanos,
    /// Records between this and `oldest_accepted` are within the retention, but older than some that
    /// were dropped before it was raised.
    pub oldest_retained: Nanos,
    /// While clocks disagree on what has expired, the retention's start by the earlier. A snapshot may
    /// hide records from this time on that have not expired.
    pub oldest_disputed: Option<Nanos>,
    /// The time by which retention rules hide records, and the one by which they may turn a record away for
    /// good. That is earlier while clocks disagree on what has expired.
    pub rules_hide_by: Nanos,
    pub rules_reject_by: Nanos,
    /// The version in which those rules were set.
    pub rules_since: stratum_model::Version,
    /// Newer records have a wrong time.
    pub newest_accepted: Nanos,
    /// The last time on which the bucket and a leader agreed, carried on.
    pub corroborated: Nanos,
    /// How far the bucket's clock has been seen to jump since then.
    pub jumped: Nanos,
    /// Logs may have been stamped up to this time, before a folder's clock was set back.
    pub stamped_until: Nanos,
    /// When it said all that, by this node's monotonic clock.
    pub at: Instant,
}

/// What `now` means in a query.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// The likeliest time.
    pub time: Nanos,
    /// While the clocks disagree, a record that arrives at this moment may have this later time. A log
    /// that states none is given it.
    pub latest: Nanos,
    /// False if no two clocks bear `time` out, so that it may be wrong either way.
    pub is_known: bool,
}

impl Clock {
    /// Of a heartbeat that is taken to have been true `then`.
    pub(super) fn carried_on(heartbeat: &Heartbeat, then: Instant, at: Instant) -> Self {
        let elapsed = at.saturating_duration_since(then);
        let [now, earliest, corroborated] =
            [heartbeat.now, heartbeat.earliest, heartbeat.corroborated]
                .map(|time| time.saturating_add(nanos(elapsed)));
        let is_in_doubt = now.saturating_sub(earliest) > DISAGREEMENT_MIN;
        // Not carried on, so that a node that is cut off turns nothing away by its own clock.
        let expiring = heartbeat.outvoting.unwrap_or(heartbeat.earliest);
        let oldest_retained = expiring.saturating_sub(nanos(heartbeat.retention));
        let oldest_accepted = oldest_retained.max(heartbeat.expired_before);
        // The outvoting time is wrong if the bucket's clock has been set right and the leader's has not.
        let dissent = heartbeat.outvoting.map(|_| heartbeat.earliest);
        let disputing = heartbeat.disputing.or(dissent);
        let oldest_disputed = disputing.map(|time| time.saturating_sub(nanos(heartbeat.retention)));
        Self {
            now,
            earliest,
            is_in_doubt,
            oldest_accepted,
            oldest_retained,
            oldest_disputed,
            rules_hide_by: expiring,
            rules_reject_by: disputing.map_or(expiring, |it| it.min(expiring)),
            rules_since: heartbeat.rules_since,
            oldest_retryable: match oldest_disputed {
                Some(time) => oldest_retained.min(time),
                None if heartbeat.clock_went_back => oldest_retained,
                None => oldest_accepted,
            },
            newest_accepted: now.saturating_add(if is_in_doubt { FUTURE_IN_DOUBT } else { DAY }),
            corroborated,
            jumped: heartbeat.jumped,
            stamped_until: heartbeat.stamped_until,
            at,
        }
    }

    /// The times of the records that `snapshot` may hide, though by one of the clocks they have not expired.
    pub fn hidden_in_doubt(&self, snapshot: &Snapshot) -> Option<TimeRange> {
        let min = self.oldest_disputed?.max(snapshot.dropped_before());
        let max = snapshot.all_shown_from().saturating_sub(1);
        (min <= max).then_some(TimeRange { min, max })
    }

    /// Whether rules would no longer reject by this one's time, as the `later` has shown it to be ahead.
    pub fn rejects_early(&self, later: &Self) -> bool {
        self.rules_reject_by.saturating_sub(later.rules_reject_by) > LAG_MAX
    }

    /// Whether more time has passed between the two than the monotonic clock has counted, as it does
    /// in a frozen machine.
    pub fn lags_behind(&self, later: &Self) -> bool {
        let counted = nanos(later.at.saturating_duration_since(self.at));
        later.now.saturating_sub(self.now).saturating_sub(counted) > LAG_MAX
    }

    /// What `now` means in a query, on a node whose own clock says `wall_clock`.
    ///
    /// The bucket's clock lags by up to a second, which would hide the newest rows from `time <= now()`.
    /// So the later of it and the node's is used while they agree. The node's is also used if the
    /// bucket's has jumped away from a time that the node still agrees with. If no two clocks agree,
    /// the bucket's is used without the jumps that it has been seen to make.
    pub(super) fn now_for_query(&self, wall_clock: Nanos) -> Now {
        let are_near = |one: Nanos, other, within: Nanos| one.abs_diff(other) <= within as u64;
        let outvotes_bucket = |time: Nanos| {
            !are_near(time, self.now, DISAGREEMENT_MIN)
                && are_near(time, wall_clock, DISAGREEMENT_MIN)
        };
        let witnesses = [self.earliest, self.corroborated];
        let (time, is_known) = if are_near(self.now, wall_clock, 5 * SECOND)
            || self.is_in_doubt && are_near(self.now, wall_clock, DISAGREEMENT_MIN)
        {
            (wall_clock.max(self.now), true)
        } else if witnesses.into_iter().any(outvotes_bucket)
            || are_near(self.corroborated, wall_clock, 5 * SECOND)
        {
            (wall_clock, true)
        } else if !self.is_in_doubt {
            (self.now, true)
        } else {
            let time = self
                .now
                .saturating_sub(self.jumped.max(0))
                .max(self.earliest);
            let is_witnessed = |it| are_near(it, time, DISAGREEMENT_MIN);
            // After a jump back `time` is the cluster's own, which stood still while no node led.
            (
                time,
                self.jumped >= 0 && witnesses.into_iter().any(is_witnessed),
            )
        };
        Now {
            time,
            latest: (time.max(self.now)).max(match self.stamped_until {
                // Records that are further ahead than any may be are no part of the present.
                stamp if stamp > time.saturating_add(DAY) => time,
                stamp => stamp,
            }),
            is_known,
        }
    }
}
