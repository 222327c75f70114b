//! Whether reading a request's rows is everyday work, or a *scan*, which soon gets only what everyday work leaves.
//!
//! That follows from what is asked, and not from what it has cost so far. A page that needs many rounds stays
//! in front, and a search for a regular expression does only if it has little to read.

use stratum_format::{Column, Fixed};
use stratum_model::{MINUTE, Nanos};
use stratum_summary::Phrase;

use crate::{Condition, Output, Pattern, Predicate, ScanRequest, Share};

/// The newest rows are mostly in memory. Where they are not, everyday queries must read them.
const SHORT_RANGE: Nanos = 2 * MINUTE;

/// Whether nothing leads to a request's `share` of rows, which must meet the `condition`: neither counts nor
/// the index, and they are not just what counts have yet to take in.
pub fn is_scan(request: &ScanRequest, condition: &Condition, share: Share) -> bool {
    let is_page = request.first_by_time().is_some() || request.slowest().is_some();
    let is_led_to = match share {
        Share::Besides(..) | Share::BesidesBoth(..) => true,
        _ if seeks_uncounted_text(&request.predicate) => false,
        Share::All => is_page,
        Share::Instead(..) => is_page || counts_one_term(request),
    };
    let times = request.times.intersection(condition.times());
    !is_led_to && !condition.names_ids() && times.max.saturating_sub(times.min) > SHORT_RANGE
}

/// Summaries answer such a request but for their gaps, so the rows that it reads in their place are few.
fn counts_one_term(request: &ScanRequest) -> bool {
    let labels = [Fixed::Time, Fixed::Service, Fixed::severity(request.signal)].map(Column::Fixed);
    let is_term = |test: &&Predicate| test.columns().any(|it| !labels.contains(&it));
    let Output::Groups { keys, .. } = &request.output else {
        return false;
    };
    request.predicate.conjuncts().iter().filter(is_term).count() <= 1
        && (keys.iter().flat_map(|it| it.columns())).all(|it| labels.contains(&it))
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
    use stratum_model::{DAY, SECOND, Signal, TimeRange};

    use super::*;
    use crate::{Counter, Measure, SortKey};

    fn lane(output: Output, tests: &[&Predicate], length: Nanos, share: Share) -> bool {
        let predicate = Predicate::all(tests.iter().map(|&it| it.clone()));
        let request = ScanRequest::new(
            Signal::Logs,
            TimeRange::window(0, length),
            predicate,
            output,
        )
        .ordered_by([SortKey::descending(0)])
        .limited_to(100);
        is_scan(&request, &Condition::of(&request.predicate), share)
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
        let two_words = [word, &body(Pattern::Tokens("card".into()))];
        let (in_cart, in_trace) = ([regex, cart], [regex, trace]);
        let (regex, word, number) = ([regex], [word], [number]);

        assert!(count(&regex, DAY, Share::All));
        assert!(!count(&regex, 10 * SECOND, Share::All));
        assert!(count(&in_cart, DAY, Share::All));
        assert!(!count(&in_trace, DAY, Share::All));
        assert!(!count(&word, DAY, besides));
        assert!(count(&number, DAY, instead));
        assert!(!count(&word, DAY, instead) && count(&two_words, DAY, instead));
        let (keys, measures) = (vec![Fixed::TraceId.into()], vec![Measure::CountRows]);
        assert!(lane(Output::Groups { keys, measures }, &word, DAY, instead));
        assert!(!page(&word));
        assert!(page(&regex) && page(&number));
    }
}
