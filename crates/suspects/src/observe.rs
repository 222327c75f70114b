//! Turns spans and log lines into measures, one of each for a trace.
//!
//! A trace that calls an operation 50 times is one piece of evidence and not 50, since its calls
//! share a request and a moment. Counting spans would make every test far too sure.

use std::collections::BTreeMap;

use ahash::{HashMap, HashSet};
use itertools::Itertools;
use stratum_model::{MINUTE, Nanos, SECOND, TimeRange};
use stratum_patterns::PatternList;

use crate::{
    Focus, Line, Message, Operation, Origin, Span,
    lags::Lags,
    series::{Period, Point},
    stretch::is_long,
};

/// Messages that agree this far are the same. What follows is often a dump of some object.
pub const MESSAGE_BYTES_MAX: usize = 200;
/// Patterns are found among so many error messages, which takes some tens of milliseconds.
const GROUPED_MESSAGES_MAX: usize = 5000;
/// An operation is a client's if this share of its spans have just one child, in another service.
const CLIENT_SHARE_MIN: f64 = 0.5;
/// Where no service has a row for longer, nothing may have been collected.
const GAP_MAX: Nanos = 5 * MINUTE;
/// They mark a line that has no level as a warning or worse.
pub const ERROR_WORDS: [&str; 7] = [
    "WARN", "WARNING", "ERROR", "FATAL", "SEVERE", "CRITICAL", "panic",
];

/// Whether a line with this pattern is a warning or worse, if it has no level.
pub fn has_error_word(pattern: &str) -> bool {
    let mut words = start_of(pattern).split(|it: char| !it.is_ascii_alphabetic());
    words.any(|word| ERROR_WORDS.contains(&word))
}

pub(crate) fn start_of(pattern: &str) -> &str {
    &pattern[..pattern.floor_char_boundary(MESSAGE_BYTES_MAX)]
}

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
    /// Otherwise it has no events of calls, since some may lie beyond the times that were read.
    pub has_all_calls: bool,
    /// The whole pattern of each, and its span.
    errors: Vec<(&'a str, usize)>,
}

/// How one operation words a message.
pub(crate) struct Wording<'a> {
    first: &'a str,
    varies: bool,
}

impl Wording<'_> {
    pub fn message(&self) -> Message {
        match self.varies {
            true => Message::Starting(start_of(self.first).to_owned()),
            false => Message::Like {
                pattern: self.first.to_owned(),
                exceptions: Vec::new(),
            },
        }
    }
}

impl<'a> Run<'a> {
    /// The first span that did it, if any did.
    pub fn span_of(&self, event: Event<'a>) -> Option<usize> {
        let found = self.events.binary_search_by_key(&event, |it| it.0);
        found.ok().map(|at| self.events[at].1)
    }

    /// A hit, if it did it.
    pub fn point_of(&self, event: Event<'a>) -> Point {
        let found = self.span_of(event);
        Point {
            span: found.unwrap_or(self.point.span),
            value: f64::from(found.is_some()),
            ..self.point
        }
    }
}

/// All that was measured.
#[derive(Default)]
pub(crate) struct Observations<'a> {
    /// A trace's spans are in the order in which they finish, by its tree and not by its clocks:
    /// children before their parent. Points refer to them by their places.
    pub spans: Vec<Span<'a>>,
    /// The first whole pattern of each.
    pub messages: Vec<&'a str>,
    pub wordings: HashMap<(Operation<'a>, Event<'a>), Wording<'a>>,
    /// Each merges error messages that differ in a word, such as a customer's name.
    pub patterns: Vec<Message>,
    /// Of ln(1 + milliseconds) or ln(calls), so that a rise of 1 means the same at any scale.
    pub sizes: BTreeMap<Size<'a>, Vec<Point>>,
    pub runs: BTreeMap<Operation<'a>, Vec<Run<'a>>>,
    /// For each client operation, the services that it reached.
    pub callees: HashMap<Operation<'a>, Vec<&'a str>>,
    /// The start of each second in which a row would have been seen, and whether it is selected.
    pub seconds: Vec<(Nanos, bool)>,
    /// For each error that a service has in the selection, the latest [`Line::kept_from`].
    kept_from: HashMap<(&'a str, Event<'a>), Nanos>,
    /// A stretch of the selection may stand for it.
    pub may_narrow: bool,
    pub trusts_baseline: bool,
    pub selected: usize,
    pub baseline: usize,
}

impl<'a> Observations<'a> {
    /// Before this time it is not known how often a service had the event.
    pub fn known_from(&self, service: &'a str, event: Event<'a>) -> Nanos {
        let event = match event {
            Event::ErrorLike(_) => Event::AnyError,
            other => other,
        };
        *self.kept_from.get(&(service, event)).unwrap_or(&Nanos::MIN)
    }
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
        Some(_) if trace.spans[0].origin.trace_id.is_none() => {
            is_within(trace) && trace.lines.iter().any(|it| it.1.is_listed)
        }
        Some(ids) => ids.contains(&trace.spans[0].origin.trace_id),
        None => is_within(trace),
    };
    let mut traces = assemble(spans, lines);
    let seconds = watched_seconds(&traces, read);
    traces.retain(|trace| {
        let mut visited = trace.spans.iter().map(|it| it.origin.service);
        services.is_empty() || visited.any(|it| services.contains(it))
    });
    if 2 * traces.iter().filter(|it| is_within(it)).count() <= traces.len() {
        traces.retain(|it| is_selected(it) || !is_within(it));
    }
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
        lags: lags(&traces, read),
        ..Observer::default()
    };
    let seen = &mut observer.seen;
    let are_sides_chosen = focus.trusts_baseline && !is_long(selection);
    seen.may_narrow = focus.selected.is_none() && !are_sides_chosen;
    seen.trusts_baseline = focus.trusts_baseline;
    seen.seconds = Vec::from_iter(seconds.into_iter().map(|it| (it, selection.contains(it))));
    (seen.selected, seen.baseline, seen.callees) =
        (selected, traces.len() - selected, callees(&traces));
    let (mut ranks, counts) = ([0, 0], [seen.baseline, seen.selected]);
    (seen.spans).reserve_exact(traces.iter().map(|it| it.spans.len()).sum());
    // Each is freed as its measures are added, which takes about as much.
    for (index, trace) in traces.into_iter().enumerate() {
        stratum_memory::checkpoint();
        let side = usize::from(is_selected(&trace));
        observer.add(
            &trace,
            index,
            Period::of(side == 1, ranks[side], counts[side]),
        );
        ranks[side] += 1;
    }
    add_broader_errors(&mut observer.seen);
    observer.seen
}

/// Those that were read, from each trace to the next.
fn watched_seconds(traces: &[Trace], read: &[TimeRange]) -> Vec<Nanos> {
    let starts = traces.iter().map(|it| it.spans[0].origin.time / SECOND);
    let pairs = starts.dedup().tuple_windows();
    let near = pairs.filter(|(first, next)| next - first <= GAP_MAX / SECOND);
    let seconds = near.flat_map(|(first, next)| first..=next).dedup();
    let times = seconds.map(|it| it * SECOND);
    Vec::from_iter(times.filter(|&time| read.iter().any(|it| it.contains(time))))
}

/// Errors that each have a word of their own are each too rare to stand out.
fn add_broader_errors(seen: &mut Observations) {
    let message_of = |event: &(Event, usize)| match event.0 {
        Event::Error(message) => Some(message),
        _ => None,
    };
    let events = seen.runs.values().flatten().flat_map(|run| &run.events);
    let errors = events.filter_map(message_of).sorted().dedup().collect_vec();
    let some = errors
        .iter()
        .step_by(errors.len() / GROUPED_MESSAGES_MAX + 1);
    let groups = stratum_patterns::group(&some.map(|&it| seen.messages[it]).collect_vec());
    let merged = groups.into_iter().filter(|it| it.members.len() > 1);
    seen.patterns = Vec::from_iter(merged.map(|it| Message::Like {
        pattern: it.pattern,
        exceptions: it.exceptions,
    }));
    let list = PatternList::new(seen.patterns.iter().map(Message::text));
    let places: HashMap<_, _> = seen.patterns.iter().map(Message::text).zip(0..).collect();
    for run in seen.runs.values_mut().flatten() {
        for (pattern, span) in std::mem::take(&mut run.errors) {
            let like = list
                .first_match(pattern)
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

/// Traces, and the rows of each, are in order of time and then of content, however the rows came.
///
/// A line whose span is not there gets a stand-in with no name, one for each service of its trace.
fn assemble<'a>(spans: &[Span<'a>], lines: &[Line<'a>]) -> Vec<Trace<'a>> {
    let mut by_id = HashMap::<&str, (Vec<&Span>, Vec<&Line>)>::default();
    let mut traces = Vec::new();
    for span in spans {
        stratum_memory::checkpoint();
        by_id
            .entry(span.origin.trace_id.unwrap_or_default())
            .or_default()
            .0
            .push(span);
    }
    for line in lines {
        stratum_memory::checkpoint();
        match line.origin.trace_id {
            Some(id) => by_id.entry(id).or_default().1.push(line),
            None => traces.push(Trace::new(&[], &mut [line])),
        }
    }
    traces.extend(
        by_id
            .into_values()
            .map(|(spans, mut lines)| Trace::new(&spans, &mut lines)),
    );
    traces.sort_unstable_by(|a, b| {
        let [a, b] = [a, b].map(|it| {
            let first = &it.spans[0].origin;
            (first.time, first.trace_id, &it.lines, &it.spans)
        });
        a.cmp(&b)
    });
    traces
}

impl<'a> Trace<'a> {
    /// A server span that has its client's id is that one's child, and the parent of those that name the id.
    fn new(spans: &[&Span<'a>], lines: &mut [&Line<'a>]) -> Self {
        stratum_memory::checkpoint();
        lines.sort_unstable();
        let mut spans = Vec::from_iter(spans.iter().map(|&&span| span));
        spans.sort_by_key(|it| (it.origin.time, it.origin.span_id, it.is_server, *it));
        spans.dedup_by_key(|it| (it.origin.span_id, it.is_server));
        let ids = |is_server: bool| {
            let spans = spans.iter().enumerate();
            let spans = spans.filter(move |it| it.1.is_server == is_server);
            spans.filter_map(|(at, it)| Some((it.origin.span_id?, at)))
        };
        let clients: HashMap<_, _> = ids(false).collect();
        let places: HashMap<_, _> = ids(false).chain(ids(true)).collect();
        let client_of = |origin: Origin| clients.get(origin.span_id?).copied();
        let mut stand_ins = HashMap::default();
        let mut place_of = |origin: Origin<'a>| match origin.span_id.and_then(|id| places.get(id)) {
            Some(&place) => (client_of(origin))
                .filter(|_| spans[place].origin.service != origin.service)
                .unwrap_or(place),
            None => *stand_ins.entry(origin.service).or_insert_with(|| {
                // Each line outside a trace has one, and room for four would triple their memory.
                spans.reserve_exact(usize::from(spans.is_empty()));
                spans.push(Span {
                    origin,
                    ..Span::default()
                });
                spans.len() - 1
            }),
        };
        let lines = lines.iter().map(|&&line| (place_of(line.origin), line));
        let lines = lines.collect();
        let mut children = vec![Vec::new(); spans.len()];
        for (place, span) in spans.iter().enumerate() {
            let client = client_of(span.origin).filter(|_| span.is_server);
            if let Some(parent) = client.or_else(|| places.get(span.parent_span_id?).copied()) {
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

/// For each operation, how long to allow for a call that goes on after the span that made it, as one
/// through a queue does. A call is a child, and its server span if it has one.
fn lags<'a>(traces: &[Trace<'a>], read: &[TimeRange]) -> HashMap<Operation<'a>, Nanos> {
    let mut lags = HashMap::<Operation, Lags>::default();
    for trace in traces {
        let spans = trace.spans.iter().zip(&trace.children);
        for (span, children) in spans.filter(|it| it.0.origin.trace_id.is_some()) {
            let servers = children.iter().filter_map(|&it| trace.server_of(it));
            let calls = children.iter().map(|&it| &trace.spans[it]).chain(servers);
            let window = read.iter().find(|it| it.contains(end(span)));
            let room = window.map_or(0, |it| it.max.saturating_sub(end(span)));
            let calls = calls.map(|it| end(it).saturating_sub(end(span)));
            lags.entry(operation(span)).or_default().add(room, calls);
        }
    }
    let allowed = lags.into_iter().map(|(it, lags)| (it, lags.allowed()));
    allowed.filter(|it| it.1 > 0).collect()
}

#[derive(Default)]
struct Observer<'a, 'r> {
    seen: Observations<'a>,
    read: &'r [TimeRange],
    /// The operations of which some span has a child.
    parents: HashSet<Operation<'a>>,
    message_places: HashMap<&'a str, usize>,
    lags: HashMap<Operation<'a>, Nanos>,
}

impl<'a> Observer<'a, '_> {
    fn add(&mut self, trace: &Trace<'a>, index: usize, period: Period) {
        let time = trace.spans[0].origin.time;
        let mut logged = vec![Vec::new(); trace.spans.len()];
        for (place, line) in &trace.lines {
            let event = self.event_of(line);
            logged[*place].push((event, line.pattern));
            if let (Event::Error(_), Period::Selection(_)) = (event, period) {
                for event in [event, Event::AnyError] {
                    let key = (trace.spans[*place].origin.service, event);
                    let latest = self.seen.kept_from.entry(key).or_insert(Nanos::MIN);
                    *latest = line.kept_from.max(*latest);
                }
            }
        }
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
                time,
                span: at,
                period,
                value: 0.0,
            };
            let run = runs.entry(operation(span)).or_insert(Run {
                point,
                events: Vec::new(),
                has_all_calls: true,
                errors: Vec::new(),
            });
            let mut events = self.events_of(trace, place);
            let lag = self.lags.get(&operation(span)).copied().unwrap_or(0);
            if !self.was_read(span, lag) {
                run.has_all_calls = false;
                // No answer is on its way to a call that failed.
                events.retain(|&it| span.failed && !is_of_calls(it));
            }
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
            run.events
                .extend(events.into_iter().dedup().map(|event| (event, at)));
            for &(event, first) in &logged[place] {
                run.events.push((event, at));
                run.errors
                    .extend(matches!(event, Event::Error(_)).then_some((first, at)));
                let wording = self.seen.wordings.entry((operation(span), event));
                let varies = false;
                let wording = wording.or_insert(Wording { first, varies });
                wording.varies |= wording.first != first;
            }
        }
        for (size, values) in sizes {
            let value = values.iter().map(|it| it.0).sum::<f64>() / values.len() as f64;
            let span = values
                .iter()
                .max_by(|a, b| a.0.total_cmp(&b.0))
                .map_or(0, |it| it.1);
            let point = Point {
                trace: index,
                time,
                span,
                period,
                value,
            };
            self.seen.sizes.entry(size).or_default().push(point);
        }
        for (operation, mut run) in runs {
            run.events
                .retain(|it| run.has_all_calls || !is_of_calls(it.0));
            run.events.sort();
            run.events.dedup_by_key(|it| it.0);
            run.events.shrink_to_fit();
            run.errors.shrink_to_fit();
            self.seen.runs.entry(operation).or_default().push(run);
        }
    }

    /// A span that outlasts the times that were read may have children that were not. That cannot
    /// be so if it has its server span, or if its operation never has children. Those are the spans
    /// that a slow network or a slow database makes long.
    fn has_all_children(&self, trace: &Trace, place: usize) -> bool {
        let span = &trace.spans[place];
        self.was_read(span, 0)
            || !self.parents.contains(&operation(span))
            || trace.server_of(place).is_some() && self.seen.callees.contains_key(&operation(span))
    }

    /// Whether the times of the span were read, and as much after it.
    fn was_read(&self, span: &Span, after: Nanos) -> bool {
        let times = [span.origin.time, end(span).saturating_add(after)];
        let covers = |read: &TimeRange| times.iter().all(|&it| read.contains(it));
        self.read.iter().any(covers)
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

    fn event_of(&mut self, line: &Line<'a>) -> Event<'a> {
        let key = start_of(line.pattern);
        let message = *self.message_places.entry(key).or_insert_with(|| {
            self.seen.messages.push(line.pattern);
            self.seen.messages.len() - 1
        });
        if line.is_error.unwrap_or_else(|| has_error_word(key)) {
            Event::Error(message)
        } else {
            Event::Logged(message)
        }
    }
}

fn is_of_calls(event: Event) -> bool {
    matches!(event, Event::Called(_) | Event::EndedAfter(_))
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
