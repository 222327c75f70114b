//! `in_trace:(filter)` and `under:(filter)`, which test a row by the other spans of its trace.
//!
//! A scan sees one row at a time, so a relation is first *resolved*: scans of the spans turn it
//! into a list of ids, and the search's own scan then tests each row against that list. This module
//! has the decisions, and `stratum-api` runs the scans.

use std::collections::{BTreeSet, HashMap, HashSet};

use stratum_model::{MINUTE, Nanos, Signal, SpanKind, TimeRange};
use stratum_plan::{Fixed, Literal, Output, Predicate, Scalar, ScanRequest};

/// How far outside the searched range the other spans of a row's trace are looked for.
const REACH: Nanos = 15 * MINUTE;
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
    /// Whether those are the spans of another relation, and not the search's own rows.
    pub is_nested: bool,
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
    pub kind: SpanKind,
    pub service: &'a str,
    pub matches: bool,
}

/// The times of the spans that the relations of a search of `asked` look at.
pub fn reach(asked: TimeRange) -> TimeRange {
    TimeRange {
        min: asked.min.saturating_sub(REACH),
        max: asked.max.saturating_add(REACH),
    }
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

/// A trace's id and a span's, which is unique only within that.
pub type SpanKey<'a> = (&'a str, &'a str);

impl<'a> Link<'a> {
    fn key(&self) -> SpanKey<'a> {
        (self.trace_id, self.span_id)
    }
}

/// The spans that are below a matching one, or the logs of those and of the matching ones.
///
/// Zipkin's libraries give a call's client span and its server span one id. The server is then below the
/// client, and a log of that id is the client's if it has the client's service.
pub struct Under<'a> {
    pub spans: BTreeSet<SpanKey<'a>>,
    /// Those that share an id with one of these, and are above it. Each has what tells its rows apart.
    callers: BTreeSet<(SpanKey<'a>, &'a str)>,
    told_apart_by: Fixed,
}

impl<'a> Under<'a> {
    /// `links` are whole traces, and the rows that it `tests` are of this signal.
    pub fn new(links: &[Link<'a>], tests: Signal) -> Self {
        let (mut spans, matching) = (descendants(links), links.iter().filter(|it| it.matches));
        let is_client = |it: &&Link| it.kind == SpanKind::Client;
        let others = Vec::from_iter(links.iter().filter(|it| !spans.contains(&it.key())));
        let (callers, told_apart_by) = if tests == Signal::Logs {
            let own: HashSet<_> = matching.map(|it| (it.key(), it.service)).collect();
            spans.extend(own.iter().map(|it| it.0));
            let clients = others
                .into_iter()
                .filter(is_client)
                .map(|it| (it.key(), it.service));
            let callers = clients.filter(|it| spans.contains(&it.0) && !own.contains(it));
            (callers.collect(), Fixed::Service)
        } else {
            let calls: HashSet<_> = matching.filter(is_client).map(Link::key).collect();
            let twins = others.into_iter().filter(|it| calls.contains(&it.key()));
            let (servers, rest): (Vec<_>, Vec<_>) =
                twins.partition(|it| it.kind == SpanKind::Server);
            spans.extend(servers.into_iter().map(Link::key));
            let callers = rest.into_iter().filter(|it| spans.contains(&it.key()));
            (
                callers.map(|it| (it.key(), it.kind.name())).collect(),
                Fixed::Kind,
            )
        };
        Self {
            spans,
            callers,
            told_apart_by,
        }
    }

    /// Passes their rows.
    pub fn predicate(&self) -> Predicate {
        if self.spans.is_empty() {
            return Predicate::FALSE;
        }
        let joined =
            |first: Scalar, second: Fixed| Scalar::Concat(first.into(), Box::new(second.into()));
        let text =
            |((trace, span), more): (SpanKey, &str)| Literal::from([trace, span, more].concat());
        let key = joined(Fixed::TraceId.into(), Fixed::SpanId);
        let mut tests = vec![
            in_traces(self.spans.iter().map(|it| it.0)),
            Predicate::In(
                key.clone(),
                self.spans.iter().map(|&it| text((it, ""))).collect(),
            ),
        ];
        let callers = self.callers.iter().filter(|it| self.spans.contains(&it.0));
        let callers = Vec::from_iter(callers.copied().map(text));
        if !callers.is_empty() {
            let is_caller = Predicate::In(joined(key, self.told_apart_by), callers);
            tests.push(Predicate::NotTrue(is_caller.into()));
        }
        Predicate::all(tests)
    }
}

/// Of the matching spans, by the ids of their parents.
fn descendants<'a>(links: &[Link<'a>]) -> BTreeSet<SpanKey<'a>> {
    let mut children = HashMap::<_, Vec<&Link>>::new();
    for link in links {
        children
            .entry((link.trace_id, link.parent_span_id))
            .or_default()
            .push(link);
    }
    let mut stack: Vec<_> = links.iter().filter(|it| it.matches).collect();
    let mut found = BTreeSet::new();
    while let Some(link) = stack.pop() {
        // Removing them visits each span once, even if parents form a loop.
        for child in children
            .remove(&(link.trace_id, Some(link.span_id)))
            .unwrap_or_default()
        {
            found.insert(child.key());
            stack.push(child);
        }
    }
    found
}

impl Relation {
    /// As a condition with subqueries of the spans in `reach`. `number` keeps their names apart from those
    /// of the relations within it.
    pub(crate) fn sql(&self, reach: TimeRange, number: usize) -> String {
        let from = |test| {
            ScanRequest::new(Signal::Spans, reach, test, Output::Rows(Vec::new())).table_sql()
        };
        if self.kind == RelationKind::InTrace {
            return format!(
                "trace_id IN (SELECT trace_id FROM {})",
                from(self.filter.clone())
            );
        }
        let [links, reached, below] =
            ["links", "reached", "below"].map(|it| format!("{it}{number}"));
        let with = format!(
            "WITH RECURSIVE {links} AS (SELECT trace_id || span_id AS id, trace_id || parent_span_id AS parent, \
             kind, service, ({}) IS TRUE AS is_match FROM {}), \
             {reached} AS (SELECT id FROM {links} WHERE is_match \
             UNION SELECT child.id FROM {links} child JOIN {reached} ON child.parent = {reached}.id), \
             {below} AS (SELECT id FROM {links} WHERE parent IN (SELECT id FROM {reached}))",
            self.filter,
            from(Predicate::TRUE)
        );
        match self.tests {
            Signal::Spans => format!(
                "(trace_id || span_id || kind) IN ({with} \
                 SELECT id || kind FROM {links} WHERE id IN (SELECT id FROM {below}) \
                 UNION ALL SELECT id || 'SERVER' FROM {links} WHERE is_match AND kind = 'CLIENT')"
            ),
            Signal::Logs => format!(
                "(trace_id || span_id) IN ({with} SELECT id FROM {reached}) \
                 AND (trace_id || span_id || service) NOT IN ({with} \
                 SELECT id || service FROM {links} WHERE kind = 'CLIENT' AND id NOT IN (SELECT id FROM {below}) \
                 EXCEPT SELECT id || service FROM {links} WHERE is_match)"
            ),
        }
    }
}
