//! `in_trace:(filter)` and `under:(filter)`, which test a row by the other spans of its trace.
//!
//! A scan sees one row at a time, so a relation is first *resolved*: scans of the spans turn it
//! into a list of ids, and the search's own scan then tests each row against that list. This module
//! has the decisions, and `stratum-api` runs the scans.

use std::collections::{BTreeSet, HashMap};

use stratum_model::Signal;
use stratum_plan::{Fixed, Literal, Predicate, Scalar};

/// Up to this many traces are looked up in the index. More would cost more than reading the ids.
const INDEXED_TRACES_MAX: usize = 1000;

/// A test of a row by its trace.
#[derive(Clone, Debug)]
pub struct Relation {
    pub kind: RelationKind,
    /// Of spans.
    pub filter: Predicate,
    /// The rows that it is a test of.
    pub tests: Signal,
}

/// Where the matching span must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelationKind {
    /// Anywhere in the row's trace.
    InTrace,
    /// Above the row. A log's own span is above it.
    Under,
}

/// A span's place in its trace, and whether it passes a relation's filter.
#[derive(Clone, Copy, Debug)]
pub struct Link<'a> {
    pub trace_id: &'a str,
    pub span_id: &'a str,
    pub parent_span_id: Option<&'a str>,
    pub matches: bool,
}

/// Passes the rows of these traces.
pub fn in_traces<'a>(ids: impl IntoIterator<Item = &'a str>) -> Predicate {
    match in_traces_by_reading(ids) {
        Predicate::In(_, ids) if ids.len() <= INDEXED_TRACES_MAX => {
            Predicate::In(Fixed::TraceId.into(), ids)
        }
        unindexed => unindexed,
    }
}

/// The same in a form that no index is asked about, for a scan that reads the rows anyway.
pub fn in_traces_by_reading<'a>(ids: impl IntoIterator<Item = &'a str>) -> Predicate {
    let ids = Vec::from_iter(BTreeSet::from_iter(ids).into_iter().map(Literal::from));
    match ids.is_empty() {
        true => Predicate::FALSE,
        false => Predicate::In(Scalar::Coalesce(vec![Fixed::TraceId.into()]), ids),
    }
}

/// Passes the rows of the spans that are below a matching one, and `with_own` those of the
/// matching ones too. `None` if there are over `spans_max`.
pub fn under(links: &[Link], with_own: bool, spans_max: usize) -> Option<Predicate> {
    let mut children = HashMap::<_, Vec<&Link>>::new();
    for link in links {
        children
            .entry((link.trace_id, link.parent_span_id))
            .or_default()
            .push(link);
    }
    let mut stack: Vec<_> = links.iter().filter(|it| it.matches).collect();
    let own = stack
        .iter()
        .filter(|_| with_own)
        .map(|it| (it.trace_id, it.span_id));
    let mut found: BTreeSet<_> = own.collect();
    while let Some(link) = stack.pop() {
        // Removing them visits each span once, even if parents form a loop.
        for child in children
            .remove(&(link.trace_id, Some(link.span_id)))
            .unwrap_or_default()
        {
            found.insert((child.trace_id, child.span_id));
            stack.push(child);
        }
    }
    if !(1..=spans_max).contains(&found.len()) {
        return found.is_empty().then_some(Predicate::FALSE);
    }
    // A span's id is unique only within its trace.
    let both = Scalar::Concat(
        Box::new(Fixed::TraceId.into()),
        Box::new(Fixed::SpanId.into()),
    );
    let pairs = found
        .iter()
        .map(|(trace, span)| Literal::from(format!("{trace}{span}")))
        .collect();
    Some(Predicate::all([
        in_traces(found.iter().map(|it| it.0)),
        Predicate::In(both, pairs),
    ]))
}
