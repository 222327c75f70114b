//! The logs that later lines may still join: one for each *writer* of a source.
//!
//! A plain file has one writer. A container's has one for each stream, and a shipper's archive one for each stream of
//! each container. A writer's log is closed by its next log, by a pause, or by any line that is dated over a second
//! after its last. Only a line of its own also closes it by being so much older.
//!
//! Invariants: a line joins only a log of its own writer, and logs leave in the order of their first lines. So a closed
//! log waits behind an open one, unless that waits for the rest of a line.

use std::{collections::VecDeque, time::Duration};

use stratum_model::{Nanos, SECOND};

use crate::{
    layout::Offer,
    record::{FurtherLine, Record},
    stack_traces::{self, StackTraces, Verdict},
};

/// A stack trace is written at once, so a log need not wait long for one. But a program that has begun one may
/// be slow, or have its output relayed a line at a time.
const WAIT: Duration = Duration::from_millis(100);
const WAIT_FOR_EXPECTED_LINES: Duration = Duration::from_secs(1);
/// After so long a silence, by a runtime's times, no line is the rest of a stack trace.
const REST_DELAY_MAX: u64 = 30 * SECOND as u64;
/// Each line looks at them all. With more, the one that has been silent longest is forgotten.
const WRITERS_MAX: usize = 32;
/// Of the logs that wait behind an open one, which is closed beyond either.
const HELD_LOGS_MAX: usize = 4096;
const HELD_BYTES_MAX: usize = 1 << 20;

/// What tells the writers of a source apart.
#[derive(Default, PartialEq)]
pub struct WriterName {
    pub stream: Option<&'static str>,
    /// See [`Content::wrapper`](crate::Content).
    pub wrapper: String,
}

/// The start of a line whose end has not been written.
pub struct HalfLine {
    pub stream: Option<&'static str>,
    pub text: String,
}

struct Writer {
    name: WriterName,
    stack_traces: StackTraces,
    /// Of its last line, by a container's runtime.
    time: Option<Nanos>,
    /// The number of its open log.
    open: Option<u64>,
}

pub struct HeldLog<T> {
    pub offer: Offer,
    pub record: Record<T>,
    /// See [`Parser::bookmark`](crate::Parser).
    bookmark: u64,
    number: u64,
    /// Of its first line.
    bytes: usize,
    is_open: bool,
    /// It is the rest of a stack trace that was divided, and so no further error.
    is_rest: bool,
}

/// What [`OpenLogs::judge`] has found of a line.
pub struct Judgement {
    /// It is to be given to [`OpenLogs::join`], and not to [`OpenLogs::begin`].
    pub joins: bool,
    /// See [`Record::may_continue`].
    pub may_continue: bool,
    is_rest: bool,
}

pub struct OpenLogs<T> {
    /// That of the latest line comes last.
    writers: Vec<Writer>,
    /// By their numbers.
    held: VecDeque<HeldLog<T>>,
    held_bytes: usize,
    begun: u64,
    /// The latest line looked like part of a stack trace.
    was_within_trace: bool,
}

impl<T> Default for OpenLogs<T> {
    fn default() -> Self {
        Self {
            writers: Vec::new(),
            held: VecDeque::new(),
            held_bytes: 0,
            begun: 0,
            was_within_trace: false,
        }
    }
}

impl<T> OpenLogs<T> {
    /// Closes the logs that a line ends, which that writer has `written` and which has this `offer`.
    pub fn judge(&mut self, name: WriterName, written: &str, offer: &Offer) -> Judgement {
        let time = name.stream.and(offer.time).map(|it| it.time);
        for at in 0..self.writers.len() {
            let writer = &self.writers[at];
            let is_near = match writer.time.zip(time) {
                // A shipper interleaves its containers in chunks.
                Some((last, time)) if time < last && writer.name != name => true,
                Some((last, time)) => last.abs_diff(time) <= SECOND as u64,
                None => writer.name == name,
            };
            if !is_near {
                self.close(at);
            }
        }
        let at = self.bring_forward(name);
        let writer = &mut self.writers[at];
        if (writer.time.zip(time)).is_some_and(|it| it.0.abs_diff(it.1) > REST_DELAY_MAX) {
            writer.stack_traces = StackTraces::default();
        }
        writer.time = time;
        let has_trace = writer.stack_traces.has_trace();
        let verdict = writer.stack_traces.judge(written, offer.likely_level());
        let joins = verdict == Verdict::Joins && writer.open.is_some();
        let is_within = writer.stack_traces.is_within_trace() || written.starts_with([' ', '\t']);
        let may_continue =
            is_within || (self.was_within_trace && stack_traces::may_follow_frames(written));
        self.was_within_trace = may_continue;
        if !joins {
            self.close(at);
        }
        Judgement {
            joins,
            may_continue,
            is_rest: verdict != Verdict::Begins && has_trace,
        }
    }

    /// Makes it the latest writer, and returns its place.
    fn bring_forward(&mut self, name: WriterName) -> usize {
        if let Some(at) = self.writers.iter().rposition(|it| it.name == name) {
            self.writers[at..].rotate_left(1);
            return self.writers.len() - 1;
        }
        if self.writers.len() == WRITERS_MAX {
            self.close(0);
            self.writers.remove(0);
        }
        self.writers.push(Writer {
            name,
            stack_traces: StackTraces::default(),
            time: None,
            open: None,
        });
        self.writers.len() - 1
    }

    /// Adds the line that was just judged to its writer's log. A blank one is in no log's tags.
    pub fn join(&mut self, written: &str, tag: Option<T>) {
        let writer = self.writers.last().expect("a line was judged");
        let at = self.place_of(writer.open.expect("it joins"));
        let (log, own_time) = (&mut self.held[at], writer.time);
        log.record.body.push('\n');
        if let Some(tag) = tag.filter(|_| !written.is_empty()) {
            log.record.further_lines.push(FurtherLine {
                start: log.record.body.len(),
                time: None,
                own_time,
                tag,
            });
            log.record.body.push_str(written);
            log.offer.has_stack_trace |= !log.is_rest && writer.stack_traces.shows_a_failure();
        }
    }

    /// A blank line that no runtime has wrapped. It counts only where more is expected.
    pub fn join_blank(&mut self) {
        let is_expected = |it: &Writer| it.name.stream.is_none() && it.stack_traces.expects_more();
        if self.writers.last().is_some_and(is_expected)
            && (self.judge(WriterName::default(), "", &Offer::default())).joins
        {
            self.join("", None);
        }
    }

    /// Holds the `record` of the line that was just judged, which has so many `bytes`.
    pub fn begin(
        &mut self,
        judgement: Judgement,
        (mut offer, record): (Offer, Record<T>),
        bytes: usize,
        bookmark: u64,
    ) {
        let writer = self.writers.last_mut().expect("a line was judged");
        let is_open = writer.stack_traces.is_open();
        offer.has_stack_trace = !judgement.is_rest && writer.stack_traces.shows_a_failure();
        self.begun += 1;
        writer.open = is_open.then_some(self.begun);
        self.held_bytes += bytes;
        self.held.push_back(HeldLog {
            offer,
            record,
            bookmark,
            number: self.begun,
            bytes,
            is_open,
            is_rest: judgement.is_rest,
        });
        if self.held.len() > HELD_LOGS_MAX || self.held_bytes > HELD_BYTES_MAX {
            let oldest = Some(self.held[0].number);
            if let Some(at) = self.writers.iter().position(|it| it.open == oldest) {
                self.close(at);
            }
        }
    }

    fn place_of(&self, number: u64) -> usize {
        (self.held.binary_search_by_key(&number, |it| it.number)).expect("an open log is held")
    }

    fn close(&mut self, writer: usize) {
        if let Some(number) = self.writers[writer].open.take() {
            let at = self.place_of(number);
            let log = &mut self.held[at];
            log.is_open = false;
            (log.record.body).truncate(log.record.body.trim_end_matches('\n').len());
        }
    }

    /// The oldest log, if it is closed.
    pub fn pop(&mut self) -> Option<HeldLog<T>> {
        let log = self.held.pop_front_if(|it| !it.is_open)?;
        self.held_bytes -= log.bytes;
        Some(log)
    }

    /// Closes and returns all logs but the stack traces that one of these `halves` would continue.
    pub fn end_but(&mut self, halves: &[HalfLine]) -> VecDeque<HeldLog<T>> {
        for at in 0..self.writers.len() {
            if !self.writers[at].is_cut_by(halves) {
                self.close(at);
            }
        }
        let (open, closed): (VecDeque<_>, _) = self.held.drain(..).partition(|it| it.is_open);
        self.held_bytes = open.iter().map(|it| it.bytes).sum();
        self.held = open;
        closed
    }

    /// Whether [`Self::end_but`] would return any.
    pub fn has_any_but(&self, halves: &[HalfLine]) -> bool {
        let cut = self.writers.iter().filter(|it| it.is_cut_by(halves));
        self.held.len() > cut.count()
    }

    /// The least of the bookmarks.
    pub fn bookmark(&self) -> Option<u64> {
        self.held.front().map(|it| it.bookmark)
    }

    /// How long the source should be given for its next line, if any log is held.
    pub fn wait(&self) -> Option<Duration> {
        let latest = self.writers.last()?.time;
        let is_expecting = |it: &&Writer| it.open.is_some() && it.stack_traces.expects_more();
        let waits = self.writers.iter().filter(is_expecting).map(|writer| {
            let silence = (latest.zip(writer.time)).map_or(0, |it| it.0.max(it.1).abs_diff(it.1));
            WAIT_FOR_EXPECTED_LINES.saturating_sub(Duration::from_nanos(silence))
        });
        (!self.held.is_empty()).then(|| waits.fold(WAIT, Duration::max))
    }
}

impl Writer {
    fn is_cut_by(&self, halves: &[HalfLine]) -> bool {
        let continues = |half: &HalfLine| match (self.name.stream, half.stream) {
            (own, its) if own == its => self.stack_traces.would_continue(&half.text),
            // The runtime itself is within a write, which may be of either stream.
            (_, its) => its.is_none(),
        };
        self.open.is_some() && self.stack_traces.is_within_trace() && halves.iter().any(continues)
    }
}
