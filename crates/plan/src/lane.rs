//! Whether reading a request's rows is everyday work, or a *scan*, which gets only what everyday work leaves.
//!
//! That follows from what is asked, and not from what it has cost so far. A page that needs many rounds stays
//! in front, and a search of all logs for a regular expression never gets there.

use stratum_format::{Column, Fixed, KeyClass};
use stratum_model::{MINUTE, Nanos, Threshold, TimeRange};
use stratum_summary::Phrase;

use crate::{Condition, Pattern, Predicate, ScanRequest, Share};

/// Even their narrowest column takes a core about a second.
const MANY_ROWS: Threshold<u64> = Threshold::new(50_000_000);
/// The newest rows are mostly in memory. Where they are not, everyday queries must read them.
const SHORT_RANGE: Nanos = 2 * MINUTE;

/// Where the reading of some rows belongs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lane {
    /// Counts or the index lead to them, or they are only what counts have yet to take in.
    #[default]
    Everyday,
    /// Nothing leads to them, but only footers can tell how many they are.
    ScanIfMany,
    /// Nothing leads to them, and they are many.
    Scan,
}

impl Lane {
    /// Of a request's `share` of rows, which must meet the `condition`. `summarized_rows` guesses how many
    /// rows of all services have summaries in a range.
    pub fn of(
        request: &ScanRequest,
        condition: &Condition,
        share: Share,
        summarized_rows: impl FnOnce(TimeRange) -> u64,
    ) -> Self {
        let is_page = request.first_by_time().is_some() || request.slowest().is_some();
        let is_led_to = match share {
            Share::All | Share::Instead(..) if is_page => !seeks_uncounted_text(&request.predicate),
            Share::All | Share::Instead(..) => false,
            _ => true,
        };
        if is_led_to || condition.names_ids() {
            return Self::Everyday;
        }
        let labels = [Fixed::Service, Fixed::severity(request.signal)].map(Column::Fixed);
        let is_for_footers = |test: &Predicate| test.columns().any(|it| labels.contains(&it));
        let may_be_few = is_page
            || condition.needs_key(|key| key.class() != KeyClass::Word)
            || request.predicate.conjuncts().iter().any(is_for_footers);
        let times = request.times.intersection(condition.times());
        if !may_be_few && summarized_rows(times) >= MANY_ROWS.get() {
            Self::Scan
        } else if times.max.saturating_sub(times.min) > SHORT_RANGE {
            Self::ScanIfMany
        } else {
            Self::Everyday
        }
    }
}

/// Whether it searches bodies for something of which summaries have no counts.
fn seeks_uncounted_text(predicate: &Predicate) -> bool {
    match predicate {
        Predicate::And(parts) | Predicate::Or(parts) => parts.iter().any(seeks_uncounted_text),
        Predicate::Not(part) | Predicate::NotTrue(part) => seeks_uncounted_text(part),
        Predicate::Matches(text, Pattern::Tokens(words)) if text.is(Fixed::Body) => {
            Phrase::new(words).is_none_or(|it| it.may_be_masked())
        }
        _ => (predicate.columns()).any(|it| it == Column::Fixed(Fixed::Body)),
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::{DAY, SECOND, Signal};

    use super::{Lane::*, *};
    use crate::{Counter, Measure, Output, SortKey};

    /// The store takes a million rows a second.
    fn lane(output: Output, tests: &[&Predicate], length: Nanos, share: Share) -> Lane {
        let predicate = Predicate::all(tests.iter().map(|&it| it.clone()));
        let request = ScanRequest::new(
            Signal::Logs,
            TimeRange::window(0, length),
            predicate,
            output,
        )
        .ordered_by([SortKey::descending(0)])
        .limited_to(100);
        let rows = |times: TimeRange| (times.max - times.min) as u64 / 1000;
        Lane::of(&request, &Condition::of(&request.predicate), share, rows)
    }

    #[test]
    fn only_what_nothing_leads_to_is_a_scan() {
        let body = |pattern| Predicate::Matches(Fixed::Body.into(), pattern);
        let regex = &body(Pattern::Regex("a.*b".into()));
        let [word, number] = &["timeout", "len 734"].map(|it| body(Pattern::Tokens(it.into())));
        let cart = &Predicate::equals(Fixed::Service, "cart");
        let trace = &Predicate::equals(Fixed::TraceId, "1".repeat(32));
        let count = |tests, length, share| {
            let (keys, measures) = (Vec::new(), vec![Measure::CountRows]);
            lane(Output::Groups { keys, measures }, tests, length, share)
        };
        let page = |tests| {
            lane(
                Output::Rows(vec![Fixed::Time.into()]),
                tests,
                DAY,
                Share::All,
            )
        };
        let [besides, instead] =
            [Share::Besides, Share::Instead].map(|it| it(Counter::Summaries, TimeRange::ALL));
        let (in_cart, in_trace) = ([regex, cart], [regex, trace]);
        let (regex, word, number) = ([regex], [word], [number]);

        assert_eq!(count(&regex, DAY, Share::All), Scan);
        assert_eq!(count(&regex, 10 * SECOND, Share::All), Everyday);
        assert_eq!(count(&in_cart, DAY, Share::All), ScanIfMany);
        assert_eq!(count(&in_trace, DAY, Share::All), Everyday);
        assert_eq!(count(&word, DAY, besides), Everyday);
        assert_eq!(count(&number, DAY, instead), Scan);
        assert_eq!(page(&word), Everyday);
        assert_eq!([page(&regex), page(&number)], [ScanIfMany; 2]);
    }
}
