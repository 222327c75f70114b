//! Makes records of the lines of one source, such as a file, a pipe or a request.
//!
//! Each line comes with a *tag*, which its record carries out again. A loader's identities travel
//! there, so that they depend on nothing that happens here.

use std::{mem, time::Duration};

use chrono::{DateTime, Utc};
use stratum_model::Nanos;

use crate::{
    containers::{self, Joiner},
    json::Content,
    layout::{Layouts, Offer, Sequel},
    limits::{LINE_BYTES_MAX, RECORD_BYTES_MAX},
    line::LineReader,
    order::Order,
    record::{FurtherLine, Record},
    repeated_hour,
    stack_traces::{StackTraces, Verdict},
    stamp::Calendar,
    text,
};

/// At least what OTLP spends on an attribute, beside its key and the text of its value.
const ATTRIBUTE_BYTES: usize = 18;
/// So many lines are seen before the first of them is given its time and its level.
const AHEAD_LINES: usize = 512;
const AHEAD_BYTES: usize = 1 << 20;

/// A stack trace is written at once, so a log need not wait long for one. But a program that has begun one may
/// be slow, or have its output relayed a line at a time.
const WAIT: Duration = Duration::from_millis(100);
const WAIT_FOR_EXPECTED_LINES: Duration = Duration::from_secs(1);

/// The last log, which the next line may join.
struct OpenLog<T> {
    offer: Offer,
    record: Record<T>,
    /// It is not the rest of a stack trace that was divided.
    is_whole: bool,
}

/// Reads the lines of one source, each in the light of those around it.
pub struct Parser<T> {
    calendar: Calendar,
    /// The clock by which the node judges the age of a log, as near as this machine has it.
    pub now: fn() -> DateTime<Utc>,
    /// Without it, each part of a line that a container's runtime cut makes a record.
    pub joins_cut_lines: bool,
    /// Without it, each line of a stack trace makes a record.
    pub joins_stack_traces: bool,
    /// Lines of one time are put a nanosecond apart. That keeps their order within this source, but mixes
    /// them with those of the next.
    pub spreads_equal_times: bool,
    joiner: Joiner<T>,
    reader: LineReader,
    stack_traces: StackTraces,
    open: Option<OpenLog<T>>,
    first_lines: u64,
    layouts: Layouts,
    order: Order,
    /// The last piece did not end its line.
    is_within_line: bool,
    /// The start of a line that a hole has pushed to the end of its piece. It waits for the next.
    after_hole: Option<(Vec<u8>, T)>,
    /// The last of the `records` wait for their times and levels, one for each of these.
    offers: Vec<Offer>,
    records: Vec<Record<T>>,
    /// Of the `records`.
    lines: usize,
    waiting_bytes: usize,
    settled_bytes: usize,
    line_bytes: usize,
}

impl<T> Parser<T> {
    /// The node accepts logs up to `age_max` old.
    pub fn new(calendar: Calendar, age_max: Duration) -> Self {
        Self {
            calendar,
            now: Utc::now,
            joins_cut_lines: true,
            joins_stack_traces: true,
            spreads_equal_times: true,
            joiner: Joiner::default(),
            reader: LineReader::default(),
            stack_traces: StackTraces::default(),
            open: None,
            first_lines: 0,
            layouts: Layouts::new(age_max, calendar.written),
            order: Order::default(),
            is_within_line: false,
            after_hole: None,
            offers: Vec::new(),
            records: Vec::new(),
            lines: 0,
            waiting_bytes: 0,
            settled_bytes: 0,
            line_bytes: 0,
        }
    }

    /// How many are in records that have not been taken, without one that the next line may join.
    pub fn lines(&self) -> usize {
        self.lines
    }

    /// Of those records, roughly.
    pub fn bytes(&self) -> usize {
        self.settled_bytes + self.waiting_bytes
    }

    /// Of the [lines](Record::line) that they keep besides.
    pub fn line_bytes(&self) -> usize {
        self.line_bytes
    }

    /// Whether a line that a container's runtime or a hole cut waits for its last part. Only [`Sequel::End`]
    /// makes a record of it before that.
    pub fn holds_cut_line(&self) -> bool {
        self.joiner.is_holding() || self.after_hole.is_some()
    }

    /// For a caller who will read the parts again, once the last has been written.
    pub fn forget_cut_line(&mut self) {
        (self.joiner, self.after_hole) = (Joiner::default(), None);
    }

    /// If the next line may join the last log: how long a live source should be given to write it. Until
    /// [`Self::end_log`] or [`Sequel::End`], that log makes no record.
    pub fn wait_for_next_line(&self) -> Option<Duration> {
        self.open
            .as_ref()
            .map(|_| match self.stack_traces.expects_more() {
                true => WAIT_FOR_EXPECTED_LINES,
                false => WAIT,
            })
    }

    /// Whether that log has begun a stack trace.
    pub fn holds_stack_trace(&self) -> bool {
        self.open.is_some() && self.stack_traces.is_within_trace()
    }

    /// No line joins the last log. If the next would have, it begins one that the others join.
    pub fn end_log(&mut self) {
        if let Some(OpenLog {
            offer, mut record, ..
        }) = self.open.take()
        {
            record
                .body
                .truncate(record.body.trim_end_matches('\n').len());
            self.add(offer, record);
        }
    }

    /// For a caller who will read the last log again, once all of it has been written.
    pub fn forget_log(&mut self) {
        self.open = None;
    }

    /// How many lines have begun a log, and not merely the rest of one.
    pub fn first_lines(&self) -> u64 {
        self.first_lines
    }

    /// For a source that can be read twice, before its first line is pushed. It was last `written` then.
    pub fn look_ahead(&mut self, lines: impl Iterator<Item = impl AsRef<[u8]>>, written: Nanos) {
        self.layouts.begins_in_second_pass =
            repeated_hour::begins_in_second_pass(lines, self.calendar, written);
    }

    /// The next lines were written later than those that were taken. So they do not borrow a time for
    /// which the node would refuse them.
    pub fn forget_refused_time(&mut self) {
        self.layouts.forget_refused_time();
    }

    /// How many of the lines that were taken seem to state a time that they were not given.
    pub fn unread_times(&self) -> u64 {
        self.layouts.unread_times
    }

    /// Whether the first time that was read is in the hour that the end of summer time repeats.
    pub fn began_in_repeated_hour(&self) -> bool {
        self.layouts.began_in_repeated_hour == Some(true)
    }

    /// Keeps this parser to its share of the memory that so many `sources` have together.
    pub fn share_memory_among(&mut self, sources: usize) {
        self.order.share_among(sources);
    }

    /// The latest time that was read in the calendar's zone, since its line states none.
    pub fn last_local_time(&self) -> Option<Nanos> {
        self.layouts.last_local_time
    }

    /// Adds a line with its line break, or a piece of a long one, of up to [`LINE_BYTES_MAX`].
    /// A blank line makes no record. The parts of a cut line make one, with the last one's tag, and so do a line and
    /// its stack trace.
    pub fn push(&mut self, piece: &[u8], tag: T) {
        // The hole that `copytruncate` or a crash leaves is no part of a line.
        let text = &piece[piece.iter().take_while(|it| **it == 0).count()..];
        if text.is_empty() {
            return;
        }
        match self.after_hole.take() {
            Some((start, _)) if start.len() + text.len() <= LINE_BYTES_MAX => {
                self.push_text(&[&start, text].concat(), tag);
            }
            Some((start, its_tag)) => {
                self.push_text(&start, its_tag);
                self.push_text(text, tag);
            }
            None if text.len() < piece.len() && !text.ends_with(b"\n") => {
                self.after_hole = Some((text.to_vec(), tag));
            }
            None => self.push_text(text, tag),
        }
    }

    fn push_text(&mut self, piece: &[u8], tag: T) {
        let line = piece.strip_suffix(b"\n").unwrap_or(piece);
        let goes_on = mem::replace(&mut self.is_within_line, line.len() == piece.len());
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        if goes_on || !self.joins_cut_lines {
            return self.read(line, tag, goes_on);
        }
        for (line, tag) in self.joiner.push(line, tag).into_iter().flatten() {
            self.read(&line, tag, false);
        }
    }

    /// The records so far, in their order. If lines follow, the last may wait for a later call.
    pub fn take(&mut self, sequel: Sequel) -> Vec<Record<T>> {
        if sequel == Sequel::End {
            if let Some((start, tag)) = self.after_hole.take() {
                self.push_text(&start, tag);
            }
            for (line, tag) in self.joiner.give_up().into_iter().flatten() {
                self.read(&line, tag, false);
            }
            self.end_log();
        }
        self.settle(sequel);
        self.settled_bytes = 0;
        let waiting = self
            .records
            .split_off(self.records.len() - self.offers.len());
        self.lines = waiting.iter().map(|it| 1 + it.further_lines.len()).sum();
        self.line_bytes = waiting
            .iter()
            .flat_map(|it| &it.line)
            .map(String::len)
            .sum();
        mem::replace(&mut self.records, waiting)
    }

    fn read(&mut self, line: &[u8], tag: T, goes_on: bool) {
        if line.is_empty() || (line.trim_ascii().is_empty() && !goes_on) {
            return self.read_blank();
        }
        let text = text::of_bytes(line);
        let (offer, mut content) = match goes_on {
            true => (Offer::of_continuation(), Content::default()),
            false => self.reader.read(&text, self.calendar),
        };
        if goes_on || !self.joins_stack_traces {
            self.stack_traces = StackTraces::default();
        }
        let (mut verdict, mut may_continue) = (Verdict::Begins, false);
        if self.joins_stack_traces && !goes_on {
            let (stream, written) = containers::unwrapped(&text, &content);
            verdict = self.stack_traces.judge(stream, written);
            may_continue = self.stack_traces.is_within_trace() || written.starts_with([' ', '\t']);
            if let (Verdict::Joins, Some(open)) = (verdict, &mut self.open) {
                open.record.body.push('\n');
                if !written.is_empty() {
                    let (start, time) = (open.record.body.len(), None);
                    let own_time = stream.and(offer.time).map(|it| it.time);
                    (open.record.further_lines).push(FurtherLine {
                        start,
                        time,
                        own_time,
                        tag,
                    });
                    open.record.body.push_str(written);
                    open.offer.has_stack_trace |= open.is_whole;
                }
                return;
            }
        }
        self.end_log();
        self.first_lines += u64::from(verdict == Verdict::Begins);
        if bytes_of(content.message.as_ref().unwrap_or(&text), &content) > RECORD_BYTES_MAX {
            content = Content::default();
        }
        let (body, line) = match content.take_message() {
            Some(message) => (message, Some(text)),
            None => (text, None),
        };
        let record = Record {
            time: None,
            body,
            line,
            content,
            tag,
            further_lines: Vec::new(),
            may_continue,
        };
        match self.stack_traces.is_open() {
            true => {
                let is_whole = verdict == Verdict::Begins;
                self.open = Some(OpenLog {
                    offer,
                    record,
                    is_whole,
                });
            }
            false => self.add(offer, record),
        }
    }

    /// It has no tag, since no record ends with it.
    fn read_blank(&mut self) {
        if self.stack_traces.expects_more() {
            match (self.stack_traces.judge(None, ""), &mut self.open) {
                (Verdict::Joins, Some(open)) => open.record.body.push('\n'),
                _ => self.end_log(),
            }
        }
    }

    fn add(&mut self, offer: Offer, record: Record<T>) {
        self.waiting_bytes += bytes_of(&record.body, &record.content);
        self.lines += 1 + record.further_lines.len();
        self.line_bytes += record.line.as_ref().map_or(0, String::len);
        self.offers.push(offer);
        self.records.push(record);
        if self.waiting_bytes >= AHEAD_BYTES {
            // Long lines may fill the room before a listing has ended.
            self.settle(Sequel::Lines);
            if self.waiting_bytes >= AHEAD_BYTES {
                self.settle(Sequel::End);
            }
        } else if self.offers.len() >= self.layouts.waiting_lines + AHEAD_LINES {
            self.settle(Sequel::Lines);
        }
    }

    fn settle(&mut self, sequel: Sequel) {
        let first = self.records.len() - self.offers.len();
        let readings = self.layouts.settle(&self.offers, sequel, (self.now)());
        self.offers.drain(..readings.len());
        for (record, reading) in self.records[first..].iter_mut().zip(readings) {
            let (content, bytes) = (&mut record.content, &mut self.waiting_bytes);
            *bytes -= bytes_of(&record.body, content);
            let mut next_time = || match self.spreads_equal_times {
                true => reading.time.map(|it| self.order.next(it)),
                false => reading.time,
            };
            record.time = next_time();
            (record.further_lines.iter_mut()).for_each(|it| it.time = next_time());
            content.settle_time(record.time);
            content.settle_level(reading.level);
            self.settled_bytes += bytes_of(&record.body, content);
        }
    }
}

/// Of a record as OTLP, roughly.
fn bytes_of(body: &str, content: &Content) -> usize {
    let attributes = (content.attributes.iter())
        .map(|(key, value)| ATTRIBUTE_BYTES + key.len() + value.as_str().map_or(0, str::len));
    let names = content.service.iter().chain(&content.host).map(String::len);
    ATTRIBUTE_BYTES + body.len() + attributes.chain(names).sum::<usize>()
}

/// The lines of a whole text as [`Parser::push`] takes them.
pub fn pieces(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let most = &text[..text.len().min(LINE_BYTES_MAX)];
        let length = match memchr::memchr(b'\n', most) {
            Some(at) => at + 1,
            None if most.len() == text.len() => most.len(),
            None => most.len() - most.utf8_chunks().last().map_or(0, |it| it.invalid().len()),
        };
        text.split_off(..length).filter(|it| !it.is_empty())
    })
}
