//! Whether a window has lost rows to a purge or an expiry.

use stratum_model::{Expiry, Nanos, ServiceRange, TimeRange};
use stratum_search::reach;

use super::{reading::Loss, rule::Rule};

/// Bounds on some of a purge's rows.
pub struct Purged {
    pub asked_at: Nanos,
    pub times: TimeRange,
    /// `None` if they are unknown.
    pub services: Option<ServiceRange>,
}

/// The rows of one tenant and signal that are gone.
pub struct Removals {
    pub purged: Vec<Purged>,
    pub expired: Vec<Expiry>,
}

/// One window of a rule, as it is searched.
#[derive(Clone, Copy)]
pub struct Searched<'r> {
    pub rule: &'r Rule,
    pub end: Nanos,
    /// The end of the last window that is due.
    pub newest: Nanos,
    /// It has had a result already.
    pub is_repeat: bool,
}

impl Searched<'_> {
    /// Whether rows are gone that the window had, or would have had, when it was due. `own` are of the rule's signal.
    pub fn loss(self, own: &Removals) -> Option<Loss> {
        let (rule, end, window) = (self.rule, self.end, self.rule.definition.window.0);
        let is_purged = (self.purges(own, self.times()))
            .any(|it| it.services.as_ref().is_none_or(|it| rule.may_read(it)));
        let mut cuts = rule.cuts(&own.expired).filter(|it| end - window < *it);
        if self.is_repeat {
            return (is_purged || cuts.next().is_some()).then_some(Loss::SinceEvaluation);
        }
        let has_expired = cuts.any(|it| it <= self.newest - window || end <= it);
        (end < self.newest && (is_purged || has_expired)).then_some(Loss::BeforeEvaluation)
    }

    /// The same of the `spans` that its relations look at. Those may be of any trace, so this only adds a caveat.
    pub fn has_lost_spans(self, spans: &Removals) -> bool {
        let times = reach(self.times());
        (self.is_repeat || self.end < self.newest)
            && (self.purges(spans, times).next().is_some()
                || spans.expired.iter().any(|it| times.min < it.before))
    }

    fn times(self) -> TimeRange {
        let [min, end] = self.rule.window_ending(self.end);
        TimeRange { min, max: end - 1 }
    }

    fn purges(self, of: &Removals, times: TimeRange) -> impl Iterator<Item = &Purged> {
        let (due, is_repeat) = (self.end + self.rule.definition.delay(), self.is_repeat);
        of.purged.iter().filter(move |it| {
            it.times.min <= times.max
                && times.min <= it.times.max
                && (is_repeat || due <= it.asked_at)
        })
    }
}
