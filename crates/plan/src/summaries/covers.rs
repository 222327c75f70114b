//! The terms whose lists say where a predicate's rows may be.
//!
//! A *cover* is a few terms, of which every matching row has at least one. `host = 'a' AND (code = '500' OR
//! code = '503')` has two covers, and a row can match only where both have a count. A predicate that has none,
//! such as a negation, is covered by the totals.

use stratum_format::{Column, Fixed};
use stratum_model::Signal;
use stratum_summary::{Field, Phrase, Term};

use crate::{Comparison, Literal, Pattern, Predicate, Scalar};

/// Each term is a look-up or two in every summary.
const COVERS_MAX: usize = 4;
const TERMS_IN_COVER_MAX: usize = 8;

/// What the lists by term can say of a predicate.
#[derive(Clone, Debug)]
pub struct Covers {
    /// At least one.
    pub each: Vec<Vec<Term>>,
    /// No matching span is shorter.
    pub least_duration: Option<i64>,
    /// Whether there is one cover, and only the service, the severity and that duration are tested beside it.
    pub is_exact: bool,
}

impl Covers {
    /// Of a predicate on the rows of this `signal`.
    pub fn of(predicate: &Predicate, signal: Signal) -> Self {
        let labels = [Fixed::Service, Fixed::severity(signal)].map(Column::Fixed);
        let (mut each, mut least_duration, mut is_exact) = (Vec::new(), None, true);
        for test in predicate.conjuncts() {
            match test {
                _ if test.columns().all(|it| labels.contains(&it)) => {}
                Predicate::Compare(
                    value,
                    Comparison::AtLeast | Comparison::Above,
                    Literal::Integer(bound),
                ) if value.is(Fixed::Duration) => least_duration = least_duration.max(Some(*bound)),
                _ => {
                    let terms =
                        cover(test, &mut is_exact).filter(|it| it.len() <= TERMS_IN_COVER_MAX);
                    is_exact &= terms.is_some() && each.is_empty();
                    each.extend(terms.filter(|_| each.len() < COVERS_MAX));
                }
            }
        }
        if each.is_empty() {
            each.push(vec![Term::totals()]);
        }
        Self {
            each,
            least_duration,
            is_exact,
        }
    }

    /// Whether they tell matching rows from the others of their service and severity.
    pub fn are_selective(&self) -> bool {
        self.least_duration.is_some() || self.each != [[Term::totals()]]
    }
}

/// Clears `is_exact` if other rows have those terms too.
fn cover(test: &Predicate, is_exact: &mut bool) -> Option<Vec<Term>> {
    let value = |column, value: &Literal| Term::value(&Field::of(column)?, value.as_text()?);
    match test {
        Predicate::Or(parts) => {
            let each: Option<Vec<_>> = parts.iter().map(|it| cover(it, is_exact)).collect();
            Some(each?.concat())
        }
        Predicate::And(parts) => {
            *is_exact = false;
            parts.iter().find_map(|it| cover(it, is_exact))
        }
        Predicate::Matches(text, Pattern::Tokens(needle)) if text.is(Fixed::Body) => {
            let term = Phrase::new(needle)?.term()?.clone();
            *is_exact &= term.is_exact();
            Some(vec![term])
        }
        Predicate::Compare(Scalar::Column(column), Comparison::Equal, text) => {
            Some(vec![value(column, text)?])
        }
        Predicate::In(Scalar::Column(column), texts) => {
            texts.iter().map(|it| value(column, it)).collect()
        }
        _ => None,
    }
}
