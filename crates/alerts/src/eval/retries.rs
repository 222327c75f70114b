//! After an outage, gives senders the time to retry before their silence pages.
//!
//! Writes are refused in an outage, so a service that has yet to retry looks like a dead one. A window that would begin
//! an alert by `below` or `no_data` is therefore searched again and again, for as long as the outage lasted, up to
//! [`WAIT_MAX`]. It is not deferred, since a replay knows no silent groups.

use std::collections::HashSet;

use stratum_model::{Nanos, SECOND};

use super::{
    alert::Alert,
    labels::borrowed,
    memory::{Budget, Reservation},
    reading::Reading,
    rule::Rule,
    state::{FAILURE_GRACE, RuleState},
};

/// The longest pause between two tries of an OpenTelemetry Collector at its defaults, before its jitter.
const WAIT_MAX: Nanos = 30 * SECOND;

#[derive(Clone, Copy, Debug, Default)]
pub struct RetryWait {
    /// 0 until this node has seen the end of an outage.
    pub until: Nanos,
    /// The next window has been found to need it.
    is_under_way: bool,
}

impl RuleState {
    /// The search of the window that ends at `end` has worked. Returns whether to wait, and search it again.
    ///
    /// A window that was due before this node `started` shows that the store may have been down.
    pub fn awaits_retries(
        &mut self,
        rule: &Rule,
        reading: &Reading,
        end: Nanos,
        [started, now]: [Nanos; 2],
    ) -> bool {
        let due = end + rule.definition.delay();
        let was_down = due < started && self.retries.until == 0 && self.evaluated > self.settled;
        let failed = self.failing.take().map(|it| it.0);
        if let Some(since) = failed.into_iter().chain(was_down.then_some(due)).min()
            // Searches that fail now and then raise no failure, so they must not put a page off for ever.
            && (!self.retries.is_under_way || now - since >= FAILURE_GRACE)
        {
            self.retries.until = self.retries.until.max(now + WAIT_MAX.min(now - since));
        }
        self.retries.is_under_way = rule.minds_silence()
            && (now + 1..=now + WAIT_MAX).contains(&self.retries.until)
            && self.would_fire_only_for_too_little(rule, reading, end);
        self.retries.is_under_way
    }

    /// Ends the wait if a later window, which is due too, has a group that is above the limit and does not fire.
    pub fn stop_waiting_if_above(&mut self, rule: &Rule, reading: &Reading, now: Nanos) {
        let firing = self.series.iter().filter(|it| it.firing.is_some());
        let firing = HashSet::<_>::from_iter(firing.map(|it| borrowed(&it.labels)));
        let mut above = (reading.rows.iter()).filter(|it| it.is_kept && rule.is_above(it.value));
        if above.any(|it| !firing.contains(&reading.labels(it))) {
            self.retries.until = now;
        }
    }

    fn would_fire_only_for_too_little(&self, rule: &Rule, reading: &Reading, end: Nanos) -> bool {
        let mut trial = self.clone();
        trial.evaluate(
            rule,
            reading,
            end,
            &mut Reservation::new(Budget::new(usize::MAX / 2)),
        );
        let known = HashSet::<_>::from_iter(self.firing().map(Alert::identity));
        let alerts = trial.series.iter().flat_map(|it| &it.firing);
        let mut new = alerts
            .filter(|it| !known.contains(&it.identity()))
            .peekable();
        new.peek().is_some() && new.all(|it| !rule.is_above(it.value))
    }
}
