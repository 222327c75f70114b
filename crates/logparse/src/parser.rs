//! Makes records of the lines of one source, such as a file, a pipe or a request.
//!
//! Each line comes with a *tag*, which its record carries out again. A loader's identities travel
//! there, so that they depend on nothing that happens here.

use std::{mem, time::Duration};

use chrono::{DateTime, Utc};
use stratum_model::Nanos;

use crate::{
    containers::{self, Joined, Joiner, LastParts},
    json::Content,
    layout::{Layouts, Offer, Sequel},
    limits::{LINE_BYTES_MAX, RECORD_BYTES_MAX},
    line::{LineReader, begins_an_object},
    open_logs::{HalfLine, HeldLog, OpenLogs, WriterName},
    order::Order,
    record::{FurtherLine, Record},
    repeated_hour,
    stamp::Calendar,
    text,
};

/// At least what OTLP spends on an attribute, beside its key and the text of its value.
const ATTRIBUTE_BYTES: usize = 18;
/// So many lines are seen before the first of them is given its time and its level.
const AHEAD_LINES: usize = 512;
const AHEAD_BYTES: usize = 1 << 20;

/// So many pieces of a long line of JSON are searched for its service, time and level.
const OBJECT_PIECES_MAX: usize = 16;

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
    /// Where the caller would begin in order to read the next line again. It must not fall.
    pub bookmark: u64,
    joiner: Joiner<T>,
    reader: LineReader,
    open_logs: OpenLogs<T>,
    /// The first pieces of a long line of JSON, which wait for its last.
    object_pieces: Vec<(Vec<u8>, T)>,
    /// Of the long line whose pieces are being read.
    origin: Content,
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
            open_logs: OpenLogs::default(),
            object_pieces: Vec::new(),
            origin: Content::default(),
            bookmark: 0,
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

    /// Whether a line that a container's runtime, a hole or its length cut waits for its last part. Only [`Sequel::End`]
    /// makes a record of it before that.
    pub fn holds_cut_line(&self) -> bool {
        self.joiner.is_holding() || self.after_hole.is_some() || !self.object_pieces.is_empty()
    }

    /// For the parser of the file that follows this one.
    pub fn last_parts(&self) -> LastParts<T>
    where
        T: Clone,
    {
        self.joiner.last_parts()
    }

    /// Before the first line of a file, which may be the rest of one of these.
    pub fn inherit(&mut self, parts: LastParts<T>) {
        self.joiner.inherited = parts;
    }

    /// For a caller who will read the parts again, once the last has been written.
    pub fn forget_cut_line(&mut self) {
        (self.joiner, self.after_hole) = (Joiner::default(), None);
        self.object_pieces.clear();
    }

    /// If the next line may join a log: how long a live source should be given to write it. Until
    /// [`Self::end_log`] or [`Sequel::End`], that log makes no record, and nor do those after it.
    pub fn wait_for_next_line(&self) -> Option<Duration> {
        self.open_logs.wait()
    }

    /// The [`Self::bookmark`] of the first of those logs.
    pub fn bookmark_of_open_log(&self) -> Option<u64> {
        self.open_logs.bookmark()
    }

    /// No line joins the logs so far. If the next would have, it begins one that the others join.
    pub fn end_log(&mut self) {
        self.end_logs_but(&[]);
    }

    /// As [`Self::end_log`], but a stack trace stays open if it is *cut*: a half line of its own writer's would
    /// continue it. That is a part that a runtime has written, or else the piece that is `unfinished`.
    pub fn end_uncut_logs(&mut self, unfinished: Option<&[u8]>) {
        self.end_logs_but(&self.half_lines(unfinished));
    }

    /// Whether [`Self::end_uncut_logs`] would end any.
    pub fn holds_uncut_log(&self, unfinished: Option<&[u8]>) -> bool {
        self.open_logs.has_any_but(&self.half_lines(unfinished))
    }

    fn half_lines(&self, unfinished: Option<&[u8]>) -> Vec<HalfLine> {
        let unfinished = unfinished.map(containers::half_line_of);
        self.joiner.half_lines().chain(unfinished).collect()
    }

    fn end_logs_but(&mut self, halves: &[HalfLine]) {
        for HeldLog { offer, record, .. } in self.open_logs.end_but(halves) {
            self.add(offer, record);
        }
    }

    /// For a caller who will read the open logs again, once all of them have been written.
    pub fn forget_log(&mut self) {
        self.open_logs = OpenLogs::default();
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
        let is_long = self.is_within_line && line.len() > LINE_BYTES_MAX / 2;
        if !self.object_pieces.is_empty() || (is_long && !goes_on && begins_an_object(line)) {
            self.object_pieces.push((line.to_vec(), tag));
            if !self.is_within_line || self.object_pieces.len() == OBJECT_PIECES_MAX {
                self.read_object_pieces();
            }
            return;
        }
        if goes_on {
            return self.read_piece(line, tag, Offer::of_continuation());
        }
        self.push_line(line, tag);
    }

    /// A whole line, or the first piece of a long one that is no object.
    fn push_line(&mut self, line: &[u8], tag: T) {
        self.origin = Content::default();
        if !self.joins_cut_lines {
            let (line, seam) = (line.into(), None);
            return self.read(Joined { line, tag, seam });
        }
        for line in self.joiner.push(line, tag).into_iter().flatten() {
            self.read(line);
        }
    }

    /// The records so far, in their order. If lines follow, the last may wait for a later call.
    pub fn take(&mut self, sequel: Sequel) -> Vec<Record<T>> {
        if sequel == Sequel::End {
            if let Some((start, tag)) = self.after_hole.take() {
                self.push_text(&start, tag);
            }
            self.read_object_pieces();
            for line in self.joiner.give_up().into_iter().flatten() {
                self.read(line);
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

    /// Of a whole line, or of the first piece of a long one.
    fn read(&mut self, Joined { line, tag, seam }: Joined<T>) {
        if line.trim_ascii().is_empty() {
            // It has no tag, since no record ends with it.
            self.open_logs.join_blank();
            return self.add_closed_logs();
        }
        let text = text::of_bytes(&line);
        let (offer, mut content) = self.reader.read(&text, self.calendar);
        let record_of = |text, content, tag| with_seam(record_of(text, content, tag), &line, seam);
        if !self.joins_stack_traces {
            return self.add_alone(offer, record_of(text, content, tag));
        }
        let wrapper = mem::take(&mut content.wrapper);
        let (stream, written) = containers::unwrapped(&text, &content);
        let wrapper = stream.map(|_| wrapper).unwrap_or_default();
        let judgement = (self.open_logs).judge(WriterName { stream, wrapper }, written, &offer);
        if judgement.joins {
            self.open_logs.join(written, Some(tag));
        } else {
            let record = Record {
                may_continue: judgement.may_continue,
                ..record_of(text, content, tag)
            };
            (self.open_logs).begin(judgement, (offer, record), line.len(), self.bookmark);
        }
        self.add_closed_logs();
    }

    /// Each is a record of text, and has the origin that the object names in any of them.
    fn read_object_pieces(&mut self) {
        let mut pieces = mem::take(&mut self.object_pieces);
        pieces.retain(|it| !it.0.is_empty());
        if pieces.len() <= 1 {
            // It only lacked its line break.
            if let Some((line, tag)) = pieces.pop() {
                self.push_line(&line, tag);
            }
            return;
        }
        let line = Vec::from_iter(pieces.iter().flat_map(|it| &it.0).copied());
        let (offer, content) = self.reader.read(&text::of_bytes(&line), self.calendar);
        self.origin = content.origin();
        let mut first = Some(offer);
        for (piece, tag) in pieces {
            let offer = first.take().unwrap_or_else(Offer::of_continuation);
            self.read_piece(&piece, tag, offer);
        }
    }

    fn read_piece(&mut self, piece: &[u8], tag: T, offer: Offer) {
        if !piece.is_empty() {
            self.add_alone(
                offer,
                record_of(text::of_bytes(piece), self.origin.origin(), tag),
            );
        }
    }

    /// Nothing joins it, or any log before it.
    fn add_alone(&mut self, offer: Offer, record: Record<T>) {
        self.end_log();
        self.forget_log();
        self.add(offer, record);
    }

    fn add_closed_logs(&mut self) {
        while let Some(HeldLog { offer, record, .. }) = self.open_logs.pop() {
            self.add(offer, record);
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

fn record_of<T>(text: String, mut content: Content, tag: T) -> Record<T> {
    if bytes_of(content.message.as_ref().unwrap_or(&text), &content) > RECORD_BYTES_MAX {
        content = content.origin();
    }
    let (body, line) = match content.take_message() {
        Some(message) => (message, Some(text)),
        None => (text, None),
    };
    Record {
        time: None,
        body,
        line,
        content,
        tag,
        further_lines: Vec::new(),
        may_continue: false,
    }
}

/// Each file's part of a `line` keeps its own tag, as the lines of a stack trace do. No line feed lies between them.
fn with_seam<T>(mut record: Record<T>, line: &[u8], seam: Option<(usize, T)>) -> Record<T> {
    if let Some((bytes, tag)) = seam {
        let first = text::of_bytes(containers::whole_characters(&line[..bytes.min(line.len())]));
        record.further_lines.push(FurtherLine {
            start: record.body.floor_char_boundary(first.len()),
            time: None,
            own_time: None,
            tag: mem::replace(&mut record.tag, tag),
        });
    }
    record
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
