//! A search as the web UI makes it, and how far a server may depart from what was asked.
//!
//! The server chooses a histogram's step, and with `round` the bounds and the snapshot too. Its
//! answer says what it chose: the [`Basis`]. [`Search::resolve`] checks that choice against the
//! interface's limits, and gives the plain [`Question`] that the answer must then be exact for.

use std::ops::Range;
use std::time::Duration;

use super::group::Group;
use super::question::{Condition, Filter, Measure, Order, Question, Window};
use crate::kestrel::{Signal, nanos};

/// How old a rounded answer's snapshot, and its `now`, may be.
pub const ROUND_AGE_MAX: Duration = Duration::from_secs(60);
/// How many bars the web UI asks for.
pub const BUCKETS: i64 = 130;
const SECOND: i64 = 1_000_000_000;
const DAY: i64 = 86_400 * SECOND;
/// Between the benchmark's clock and the server's.
const CLOCK_SKEW_MAX: i64 = 5 * SECOND;

/// One request of the web UI.
#[derive(Clone, Debug)]
pub struct Search {
    pub signal: Signal,
    pub conditions: Vec<Condition>,
    pub window: Window,
    /// The window's end is sent as `now`.
    pub ends_now: bool,
    pub view: View,
    /// The server may move the bounds, and read an older snapshot.
    pub round: bool,
    /// That of an earlier answer.
    pub snapshot: Option<u64>,
    /// Answers so far are welcome, and the person leaves after this long.
    pub give_up_after: Option<Duration>,
}

/// What is shown of the matching records.
#[derive(Clone, Copy, Debug)]
pub enum View {
    Newest {
        limit: usize,
    },
    /// Counts by time, and by level or status.
    Histogram,
    /// Counts of a field's commonest values.
    Values {
        of: Group,
        limit: usize,
    },
    Percentiles {
        by: Group,
    },
    Slowest {
        limit: usize,
    },
}

/// What a server says that it answered.
#[derive(Clone, Debug)]
pub struct Basis {
    pub window: Window,
    pub snapshot: u64,
    /// A histogram's; otherwise 0.
    pub step_ms: i64,
}

impl Search {
    /// The search routes do not offer these views, so the web UI writes SQL.
    pub fn is_sql(&self) -> bool {
        matches!(self.view, View::Percentiles { .. } | View::Slowest { .. })
    }

    /// SQL is never rounded. So the web UI first asks for this histogram of everything, and passes
    /// its bounds and snapshot on.
    pub fn overview(&self) -> Option<Self> {
        (self.round && self.is_sql()).then(|| Self {
            conditions: Vec::new(),
            view: View::Histogram,
            ..self.clone()
        })
    }

    /// Its bounds for a try that is sent at `now`. SQL must spell them out, and so reads the clock as the server
    /// does for other searches.
    pub fn window_at(&self, now: i64) -> Window {
        self.window.start..if self.ends_now { now } else { self.window.end }
    }

    pub fn pinned_to(
        self,
        Basis {
            window, snapshot, ..
        }: Basis,
    ) -> Self {
        Self {
            window,
            ends_now: false,
            round: false,
            snapshot: Some(snapshot),
            ..self
        }
    }

    /// The same in no store's terms, over `window` and in steps of `step_ms`.
    pub fn question(&self, window: Window, step_ms: i64) -> Question {
        let mut filter = Filter {
            signal: self.signal,
            window: Some(window),
            conditions: self.conditions.clone(),
        };
        let count = |filter, by, top| Question::Totals {
            filter,
            by,
            measure: Measure::Count,
            top,
        };
        match self.view {
            View::Newest { limit } => Question::Lines {
                filter,
                order: Order::NewestFirst,
                limit,
            },
            View::Histogram => {
                let series = if self.signal == Signal::Logs {
                    Group::Level
                } else {
                    Group::Status
                };
                count(filter, vec![Group::Time { millis: step_ms }, series], None)
            }
            View::Values { of, limit } => {
                if let Group::Attribute(attribute) = of {
                    filter.conditions.insert(0, Condition::Has(attribute));
                }
                count(filter, vec![of], Some(limit))
            }
            View::Percentiles { by } => Question::Latency { filter, by },
            View::Slowest { limit } => Question::Slowest { filter, limit },
        }
    }

    /// The question that an answer on `basis` is to; or how the server went too far. The server's `now`
    /// lies in the time `during` which it was asked, however long before that the search was made up.
    pub fn resolve(&self, basis: &Basis, during: &Range<i64>) -> Result<Question, String> {
        let (asked, given) = (&self.window, &basis.window);
        let grain = |time: i64| {
            if asked.end - time > 2 * DAY {
                60 * SECOND
            } else {
                10 * SECOND
            }
        };
        let leeway = |time| {
            if self.round {
                ((asked.end - asked.start) / 60).max(grain(time))
            } else {
                0
            }
        };
        let ends = if self.ends_now {
            let age_max = if self.round { nanos(ROUND_AGE_MAX) } else { 0 };
            during.start - age_max - CLOCK_SKEW_MAX
                ..=during.end + leeway(asked.end) + CLOCK_SKEW_MAX
        } else {
            asked.end - leeway(asked.end)..=asked.end + leeway(asked.end)
        };
        if (given.start - asked.start).abs() > leeway(asked.start) || !ends.contains(&given.end) {
            return Err(format!("the range {asked:?} became {given:?}"));
        }
        if let View::Histogram = self.view {
            let bars_min = if self.conditions.iter().any(Condition::names_resource) {
                10
            } else {
                BUCKETS / 3
            };
            let step = basis.step_ms * 1_000_000;
            let has_enough =
                step <= grain(asked.start) || (given.end - given.start) / step + 2 >= bars_min;
            if step == 0 || !has_enough {
                return Err(format!(
                    "steps of {} ms do not suit the range",
                    basis.step_ms
                ));
            }
        }
        Ok(self.question(given.clone(), basis.step_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search_of_an_hour(round: bool, ends_now: bool) -> Search {
        Search {
            signal: Signal::Logs,
            conditions: Vec::new(),
            window: DAY..DAY + 3_600 * SECOND,
            ends_now,
            view: View::Histogram,
            round,
            snapshot: None,
            give_up_after: None,
        }
    }

    #[test]
    fn a_server_may_round_only_so_far() {
        // An hour is asked for. Round, ends now, seconds that each bound moves, step, is allowed.
        for (round, ends_now, start, end, step_seconds, is_allowed) in [
            (false, false, 0, 0, 30, true),
            (false, false, 1, 0, 30, false),
            (false, true, 0, -30, 30, false),
            (true, false, -60, 60, 60, true),
            (true, false, 61, 0, 60, false),
            (true, true, 0, -55, 60, true),
            (true, true, 0, -70, 60, false),
            (true, true, 0, 0, 600, false),
        ] {
            let search = search_of_an_hour(round, ends_now);
            let window = search.window.start + start * SECOND..search.window.end + end * SECOND;
            let basis = Basis {
                window,
                snapshot: 1,
                step_ms: step_seconds * 1_000,
            };
            let now = search.window.end;
            let resolved = search.resolve(&basis, &(now..now));
            assert_eq!(resolved.is_ok(), is_allowed, "{basis:?}");
        }
    }

    #[test]
    fn sql_that_is_tried_again_later_ends_at_that_time() {
        let sent = DAY + 3_620 * SECOND;
        for ends_now in [false, true] {
            let search = Search {
                view: View::Percentiles { by: Group::Service },
                ..search_of_an_hour(false, ends_now)
            };
            let basis = Basis {
                window: search.window_at(sent),
                snapshot: 1,
                step_ms: 0,
            };
            assert_eq!(search.resolve(&basis, &(sent..sent + SECOND)).err(), None);
        }
    }

    #[test]
    fn now_is_when_the_search_was_sent_and_not_when_it_was_made_up() {
        let (search, sent) = (search_of_an_hour(false, true), DAY + 3_611 * SECOND);
        let is_allowed = |end| {
            let basis = Basis {
                window: DAY..end,
                snapshot: 1,
                step_ms: 30_000,
            };
            search.resolve(&basis, &(sent..sent + SECOND)).is_ok()
        };
        let ends = [search.window.end, sent, sent + 7 * SECOND];
        assert_eq!(ends.map(is_allowed), [false, true, false]);
    }
}
