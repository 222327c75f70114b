//! Turns spans and log lines into measures, one of each for a trace.
//!
//! A trace that calls an operation 50 times is one piece of evidence and not 50, since its calls
//! share a request and a moment. Counting spans would make every test far too sure.

use std::collections::BTreeMap;

use ahash::{HashMap, HashSet};
use itertools::Itertools;
use stratum_model::{Nanos, TimeRange};
use stratum_patterns::PatternList;

use crate::{
    Focus, Line, Operation, Origin, Span,
    series::{Period, Point},
};

/// Messages that agree this far are the same. What follows is often a dump of some object.
const MESSAGE_BYTES_MAX: usize = 200;
/// Patterns are found among so many error messages, which takes some tens of milliseconds.
const GROUPED_MESSAGES_MAX: usize = 5000;
/// An operation is a client's if this share of its spans have just one child, in another service.
const CLIENT_SHARE_MIN: f64 = 0.5;
/// They mark a line that has no level as a warning or worse.
pub const ERROR_WORDS: [&str; 7] = [
    "WARN", "WARNING", "ERROR", "FATAL", "SEVERE", "CRITICAL", "panic",
];

/// A size that is measured: a time, or a number of calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Size<'a> {
    /// A client span's duration less its server span's: the network, and queues at either end.
    Call { caller: &'a str, callee: &'a str },
    /// The part of a span that none of its children covers.
    Work(Operation<'a>),
    /// How often one span makes the same call: retries, or a query in a loop.
    Repeats {
        caller: Operation<'a>,
        callee: Operation<'a>,
    },
}

/// Something that a span did. Messages are places in [`Observations::messages`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Event<'a> {
    Error(usize),
    /// An error that matches this one of [`Observations::patterns`]. It comes beside the error itself.
    ErrorLike(usize),
    /// Likewise, any error at all.
    AnyError,
    Failed,
    Unanswered,
    Called(Operation<'a>),
    Logged(usize),
    /// This call was its last.
    EndedAfter(Operation<'a>),
}

/// One trace's use of an operation.
pub(crate) struct Run<'a> {
    /// With the first of its spans, and no value.
    pub point: Point,
    /// Each with the first span that did it.
    pub events: Vec<(Event<'a>, usize)>,
}

impl<'a> Run<'a> {
    /// The first span that did it, if any did.
    pub fn span_of(&self, event: Event<'a>) -> Option<usize> {
        let found = self.events.binary_search_by_key(&event, |it| it.0);
        found.ok().map(|at| self.events[at].1)
    }
}

/// All that was measured.
#[derive(Default)]
pub(crate) struct Observations<'a> {
    /// A trace's spans are in the order in which they finish, by its tree and not by its clocks:
    /// children before their parent. Points refer to them by their places.
    pub spans: Vec<Span<'a>>,
    /// Masked.
    pub messages: Vec<&'a str>,
    /// Each merges error messages that differ in a word, such as a customer's name.
    pub patterns: Vec<String>,
    /// Of ln(1 + milliseconds) or ln(calls), so that a rise of 1 means the same at any scale.
    pub sizes: BTreeMap<Size<'a>, Vec<Point>>,
    pub runs: BTreeMap<Operation<'a>, Vec<Run<'a>>>,
    /// For each client operation, the services that it reached.
    pub callees: HashMap<Operation<'a>, Vec<&'a str>>,
    pub selected: usize,
    pub baseline: usize,
}

/// Spans, and the lines of each.
#[derive(Default)]
struct Trace<'a> {
    spans: Vec<Span<'a>>,
    lines: Vec<(usize, Line<'a>)>,
    /// Of each span, by their starts.
    children: Vec<Vec<usize>>,
}

pub(crate) fn observe<'a>(
    spans: &[Span<'a>],
    lines: &[Line<'a>],
    read: &[TimeRange],
    selection: TimeRange,
    focus: Focus,
) -> Observations<'a> {
    let is_within = |trace: &Trace| selection.contains(trace.spans[0].origin.time);
    let services: HashSet<_> = focus.services.iter().copied().collect();
    let ids: Option<HashSet<_>> = focus
        .selected
        .map(|it| it.iter().copied().map(Some).collect());
    let is_selected = |trace: &Trace| match &ids {
        Some(ids) => ids.contains(&trace.spans[0].origin.trace_id),
        None => is_within(trace),
    };
    let mut traces = assemble(spans, lines);
    traces.retain(|trace| {
        let mut visited = trace.spans.iter().map(|it| it.origin.service);
        services.is_empty() || visited.any(|it| services.contains(it))
    });
    if 2 * traces.iter().filter(|it| is_within(it)).count() <= traces.len() {
        traces.retain(|it| is_selected(it) || !is_within(it));
    }
    traces.sort_by_key(|it| (it.spans[0].origin.time, it.spans[0].origin.trace_id));
    let selected = traces.iter().filter(|it| is_selected(it)).count();
    let parents = traces
        .iter()
        .flat_map(|it| it.spans.iter().zip(&it.children));
    let parents = parents
        .filter(|(_, children)| !children.is_empty())
        .map(|it| operation(it.0))
        .collect();
    let mut observer = Observer {
        read,
        parents,
        ..Observer::default()
    };
    let seen = &mut observer.seen;
    (seen.selected, seen.baseline, seen.callees) =
        (selected, traces.len() - selected, callees(&traces));
    let (mut ranks, counts) = ([0, 0], [seen.baseline, seen.selected]);
    for (index, trace) in traces.iter().enumerate() {
        let side = usize::from(is_selected(trace));
        observer.add(
            trace,
            index,
            Period::of(side == 1, ranks[side], counts[side]),
        );
        let weight = [-1.0, 1.0][side] / counts[side] as f64;
        observer.weigh_wordings(trace, weight);
        ranks[side] += 1;
    }
    observer.choose_wordings();
    add_broader_errors(&mut observer.seen);
    observer.seen
}

/// Errors that each have a word of their own are each too rare to stand out.
fn add_broader_errors(seen: &mut Observations) {
    let message_of = |event: &(Event, usize)| match event.0 {
        Event::Error(message) => Some((message, event.1)),
        _ => None,
    };
    let events = seen.runs.values().flatten().flat_map(|run| &run.events);
    let errors = events
        .filter_map(message_of)
        .map(|it| it.0)
        .sorted()
        .dedup()
        .collect_vec();
    let some = errors
        .iter()
        .step_by(errors.len() / GROUPED_MESSAGES_MAX + 1);
    let groups = stratum_patterns::group(&some.map(|&it| seen.messages[it]).collect_vec());
    let merged = groups.into_iter().filter(|it| it.members.len() > 1);
    seen.patterns = merged.map(|it| it.pattern).collect();
    let list = PatternList::new(seen.patterns.iter().map(String::as_str));
    let places: HashMap<_, _> = seen.patterns.iter().map(String::as_str).zip(0..).collect();
    for run in seen.runs.values_mut().flatten() {
        for (message, span) in run.events.iter().filter_map(message_of).collect_vec() {
            let like = list
                .first_match(seen.messages[message])
                .map(|it| Event::ErrorLike(places[it]));
            run.events.extend(
                like.into_iter()
                    .chain([Event::AnyError])
                    .map(|it| (it, span)),
            );
        }
        run.events.sort();
        run.events.dedup_by_key(|it| it.0);
    }
}

/// A line whose span is not there gets a stand-in with no name, one for each service of its trace.
fn assemble<'a>(spans: &[Span<'a>], lines: &[Line<'a>]) -> Vec<Trace<'a>> {
    let mut by_id = HashMap::<&str, (Vec<Span>, Vec<Line>)>::default();
    let mut traces = Vec::new();
    for span in spans {
        by_id
            .entry(span.origin.trace_id.unwrap_or_default())
            .or_default()
            .0
            .push(*span);
    }
    for line in lines {
        match line.origin.trace_id {
            Some(id) => by_id.entry(id).or_default().1.push(*line),
            None => traces.push(Trace::new(Vec::new(), vec![*line])),
        }
    }
    traces.extend(
        by_id
            .into_values()
            .map(|(spans, lines)| Trace::new(spans, lines)),
    );
    traces
}

impl<'a> Trace<'a> {
    fn new(mut spans: Vec<Span<'a>>, lines: Vec<Line<'a>>) -> Self {
        spans.sort_by_key(|it| (it.origin.time, it.origin.span_id));
        spans.dedup_by_key(|it| it.origin.span_id);
        let ids = spans
            .iter()
            .enumerate()
            .filter_map(|(at, it)| Some((it.origin.span_id?, at)));
        let places: HashMap<_, _> = ids.collect();
        let mut stand_ins = HashMap::default();
        let mut place_of = |origin: Origin<'a>| match origin.span_id.and_then(|id| places.get(id)) {
            Some(&place) => place,
            None => *stand_ins.entry(origin.service).or_insert_with(|| {
                spans.push(Span {
                    origin,
                    ..Span::default()
                });
                spans.len() - 1
            }),
        };
        let lines = lines
            .into_iter()
            .map(|line| (place_of(line.origin), line))
            .collect();
        let mut children = vec![Vec::new(); spans.len()];
        for (place, span) in spans.iter().enumerate() {
            if let Some(&parent) = span.parent_span_id.and_then(|id| places.get(id)) {
                children[parent].push(place);
            }
        }
        Self {
            spans,
            lines,
            children,
        }
    }

    /// Children before their parent. Spans whose parents form a loop are left out.
    fn post_order(&self) -> Vec<usize> {
        let mut is_root = vec![true; self.spans.len()];
        self.children
            .iter()
            .flatten()
            .for_each(|&child| is_root[child] = false);
        let (mut order, mut stack) = (Vec::new(), is_root.iter().positions(|&it| it).collect_vec());
        while let Some(place) = stack.pop() {
            order.push(place);
            stack.extend(&self.children[place]);
        }
        order.reverse();
        order
    }

    /// The server span, if this is a client span. Many libraries set no kind, so the shape decides.
    fn server_of(&self, place: usize) -> Option<&Span<'a>> {
        let [only] = self.children[place][..] else {
            return None;
        };
        Some(&self.spans[only]).filter(|it| it.origin.service != self.spans[place].origin.service)
    }

    fn self_time(&self, place: usize) -> Nanos {
        let span = &self.spans[place];
        let (mut covered, mut until) = (0, span.origin.time);
        for child in self.children[place].iter().map(|&it| &self.spans[it]) {
            let (start, stop) = (child.origin.time.max(until), end(child).min(end(span)));
            if stop > start {
                (covered, until) = (covered + (stop - start), stop);
            }
        }
        span.duration.saturating_sub(covered)
    }
}

fn callees<'a>(traces: &[Trace<'a>]) -> HashMap<Operation<'a>, Vec<&'a str>> {
    let mut counts = HashMap::<Operation, (usize, Vec<&str>)>::default();
    for trace in traces {
        for (place, span) in trace.spans.iter().enumerate() {
            let (spans, reached) = counts.entry(operation(span)).or_default();
            *spans += 1;
            reached.extend(trace.server_of(place).map(|it| it.origin.service));
        }
    }
    counts.retain(|_, (spans, reached)| reached.len() as f64 >= CLIENT_SHARE_MIN * *spans as f64);
    counts
        .into_iter()
        .map(|(it, (_, reached))| (it, reached.into_iter().unique().collect()))
        .collect()
}

#[derive(Default)]
struct Observer<'a, 'r> {
    seen: Observations<'a>,
    read: &'r [TimeRange],
    /// The operations of which some span has a child.
    parents: HashSet<Operation<'a>>,
    message_places: HashMap<&'a str, usize>,
    /// By how much each whole pattern is more common in a selected trace than in another.
    rises: HashMap<&'a str, (Event<'a>, f64)>,
}

impl<'a> Observer<'a, '_> {
    fn add(&mut self, trace: &Trace<'a>, index: usize, period: Period) {
        let mut logged = vec![Vec::new(); trace.spans.len()];
        trace
            .lines
            .iter()
            .for_each(|(place, line)| logged[*place].push(self.event_of(line)));
        let mut sizes = HashMap::<Size, Vec<(f64, usize)>>::default();
        let mut runs = HashMap::<Operation, Run>::default();
        for place in trace.post_order() {
            let span = &trace.spans[place];
            if !self.has_all_children(trace, place) {
                continue;
            }
            let at = self.seen.spans.len();
            self.seen.spans.push(*span);
            let (size, nanos) = match trace.server_of(place) {
                Some(server) => (
                    Size::Call {
                        caller: span.origin.service,
                        callee: server.origin.service,
                    },
                    span.duration.saturating_sub(server.duration),
                ),
                None => (Size::Work(operation(span)), trace.self_time(place)),
            };
            if !span.name.is_empty() {
                sizes
                    .entry(size)
                    .or_default()
                    .push(((nanos.max(0) as f64 / 1e6).ln_1p(), at));
            }
            let point = Point {
                trace: index,
                span: at,
                period,
                value: 0.0,
            };
            let run = runs.entry(operation(span)).or_insert(Run {
                point,
                events: Vec::new(),
            });
            let mut events = self.events_of(trace, place);
            events.sort_unstable();
            for (calls, event) in events.iter().dedup_with_count() {
                if let Event::Called(callee) = *event {
                    let repeats = Size::Repeats {
                        caller: operation(span),
                        callee,
                    };
                    sizes
                        .entry(repeats)
                        .or_default()
                        .push(((calls as f64).ln(), at));
                }
            }
            let events = events.into_iter().dedup().chain(logged[place].drain(..));
            run.events.extend(events.map(|event| (event, at)));
        }
        for (size, values) in sizes {
            let value = values.iter().map(|it| it.0).sum::<f64>() / values.len() as f64;
            let span = values
                .iter()
                .max_by(|a, b| a.0.total_cmp(&b.0))
                .map_or(0, |it| it.1);
            let point = Point {
                trace: index,
                span,
                period,
                value,
            };
            self.seen.sizes.entry(size).or_default().push(point);
        }
        for (operation, mut run) in runs {
            run.events.sort();
            run.events.dedup_by_key(|it| it.0);
            self.seen.runs.entry(operation).or_default().push(run);
        }
    }

    /// A span that outlasts the times that were read may have children that were not. That cannot
    /// be so if it has its server span, or if its operation never has children. Those are the spans
    /// that a slow network or a slow database makes long.
    fn has_all_children(&self, trace: &Trace, place: usize) -> bool {
        let span = &trace.spans[place];
        let covers = |it: &TimeRange| it.contains(span.origin.time) && it.contains(end(span));
        self.read.iter().any(covers)
            || !self.parents.contains(&operation(span))
            || trace.server_of(place).is_some() && self.seen.callees.contains_key(&operation(span))
    }

    fn events_of(&self, trace: &Trace<'a>, place: usize) -> Vec<Event<'a>> {
        let (span, children) = (&trace.spans[place], &trace.children[place]);
        if children.is_empty() && self.seen.callees.contains_key(&operation(span)) {
            return vec![Event::Unanswered];
        }
        let failed_first = span.failed && !children.iter().any(|&it| trace.spans[it].failed);
        let mut events = Vec::from_iter(failed_first.then_some(Event::Failed));
        // Client spans often share a name such as `HTTP GET`, so a call is known by its server
        // span, and belongs to the client span's parent.
        if trace.server_of(place).is_none() {
            let called = |&it: &usize| operation(trace.server_of(it).unwrap_or(&trace.spans[it]));
            events.extend(children.iter().map(called).map(Event::Called));
            events.extend(children.last().map(called).map(Event::EndedAfter));
        }
        events
    }

    fn weigh_wordings(&mut self, trace: &Trace<'a>, weight: f64) {
        for (_, line) in &trace.lines {
            let event = self.event_of(line);
            self.rises.entry(line.pattern).or_insert((event, 0.0)).1 += weight;
        }
    }

    /// Patterns that begin alike are counted as one message, and its evidence searches for one of
    /// them. That must be the one that changed: the error that rose most, or the line that fell most.
    fn choose_wordings(&mut self) {
        let changes = self.rises.iter().filter_map(|(&pattern, it)| match *it {
            (Event::Error(message), rise) => Some((rise, pattern, message)),
            (Event::Logged(message), rise) => Some((-rise, pattern, message)),
            _ => None,
        });
        let greatest_last = changes.sorted_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(b.1)));
        for (_, pattern, message) in greatest_last {
            self.seen.messages[message] = pattern;
        }
    }

    fn event_of(&mut self, line: &Line<'a>) -> Event<'a> {
        let key = &line.pattern[..line.pattern.floor_char_boundary(MESSAGE_BYTES_MAX)];
        let message = *self.message_places.entry(key).or_insert_with(|| {
            self.seen.messages.push(line.pattern);
            self.seen.messages.len() - 1
        });
        let is_error = line.is_error.unwrap_or_else(|| {
            let mut words = key.split(|it: char| !it.is_ascii_alphabetic());
            words.any(|word| ERROR_WORDS.contains(&word))
        });
        if is_error {
            Event::Error(message)
        } else {
            Event::Logged(message)
        }
    }
}

pub(crate) fn operation<'a>(span: &Span<'a>) -> Operation<'a> {
    Operation {
        service: span.origin.service,
        name: span.name,
    }
}

fn end(span: &Span) -> Nanos {
    span.origin.time.saturating_add(span.duration.max(0))
}
