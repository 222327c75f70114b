//! Turns a followed file into requests, from a given line on.
//!
//! A uid covers all the text before its line, so the lines that were sent earlier are hashed again. The
//! last of them are parsed again too, and dropped: a line without a time still gets that of one
//! which was sent before a restart, and lines of one time go on in their order.

use std::{io, time::Duration};

use stratum_logparse::Sequel;
use stratum_model::{Nanos, SECOND};

use crate::{
    batches,
    file_identity::FingerprintBuilder,
    noise::Sieve,
    request::Encoder,
    source::{Pieces, Source},
};

/// One call hashes no more, so that a large file does not hold up the others.
const SKIPPED_BYTES_MAX: u64 = 16 << 20;
/// A program's buffer may cut a stack trace within a line until its next write. But a killed program makes none, and
/// its crash must not stay hidden for as long as the half line waits.
const CUT_TRACE_WAIT: Duration = Duration::from_secs(30);

pub struct Reader {
    encoder: Encoder,
    sieve: Sieve,
    /// `None` once they have ended or failed.
    pieces: Option<Pieces>,
    /// How many bytes of the text have been taken from them.
    offset: u64,
    /// How many of those are in the sieve.
    held_bytes: u64,
    /// What follows those, and has no line break yet.
    unfinished: Option<Vec<u8>>,
    /// So many lines are in requests, with no record partly so. A later reader may begin there.
    pub position: u64,
    pub has_failed: bool,
    /// [`Self::end_idle_logs`] has made a log that is yet to be taken.
    pub has_ended_log: bool,
    replayed_lines: u64,
    /// The first and the last of those lines' times.
    replayed_times: Option<(Nanos, Nanos)>,
    /// Earlier lines may have the time of the next, or show that the clock has gone back. So this reader
    /// cannot date that line, and reads no further.
    pub needs_longer_replay: bool,
}

/// Requests of OTLP, which make one when they are joined.
#[derive(Default)]
pub struct Batch {
    pub request: Vec<u8>,
    pub records: u64,
}

impl Batch {
    pub fn is_full(&self) -> bool {
        batches::is_full(self.records, self.request.len())
    }

    fn is_full_with(&self, open: &Encoder) -> bool {
        batches::is_full(
            self.records + open.records(),
            self.request.len() + open.bytes(),
        )
    }
}

impl Reader {
    pub fn new(
        source: &Source,
        mut encoder: Encoder,
        position: u64,
        replayed_lines: u64,
    ) -> io::Result<Self> {
        source.check_packing()?;
        encoder.look_ahead_in(source);
        Ok(Self {
            encoder,
            sieve: Sieve::default(),
            pieces: Some(source.pieces()?),
            offset: 0,
            held_bytes: 0,
            unfinished: None,
            position,
            has_failed: false,
            has_ended_log: false,
            replayed_lines,
            replayed_times: None,
            needs_longer_replay: false,
        })
    }

    /// `source` is the same plain file, as it is now.
    pub fn go_on_in(&mut self, source: &Source) {
        (self.pieces, self.has_failed) = (Some(source.pieces_from(self.offset)), false);
    }

    pub fn share_memory_among(&mut self, files: usize) {
        self.encoder.share_memory_among(files);
    }

    pub fn has_more(&self) -> bool {
        self.pieces.is_some()
    }

    /// Whether the last line that it has read lacks its line break or its last part.
    pub fn ends_within_line(&self) -> bool {
        self.unfinished.is_some() || self.encoder.holds_cut_line()
    }

    pub fn encoder(&self) -> &Encoder {
        &self.encoder
    }

    fn is_replaying(&self) -> bool {
        self.encoder.lines() < self.position
    }

    /// If the next line may join a log: how long its file should stand still before that is ended.
    /// A stack trace that ends within one of its own lines waits with that line instead.
    pub fn wait_for_next_line(&self) -> Option<Duration> {
        let wait = self.encoder.wait_for_next_line()?;
        let is_due = self.encoder.holds_uncut_log(self.unfinished.as_deref());
        (is_due && !self.is_replaying()).then_some(wait)
    }

    /// Ends the logs that have waited long enough in a file that has been `idle` for so long, or is read for the last time.
    pub fn end_idle_logs(&mut self, idle: Duration, is_last: bool) {
        let has_log = self.encoder.wait_for_next_line().is_some() && !self.is_replaying();
        if has_log && idle >= CUT_TRACE_WAIT {
            self.encoder.end_log();
        } else if (self.wait_for_next_line()).is_some_and(|wait| is_last || idle >= wait) {
            self.encoder.end_uncut_logs(self.unfinished.as_deref());
        } else {
            return;
        }
        self.has_ended_log = true;
    }

    /// Of the lines that have been read.
    pub fn text(&mut self) -> &FingerprintBuilder {
        &self.encoder.uids().fingerprint
    }

    /// Of those lines, as they are in the file.
    pub fn text_length(&self) -> u64 {
        self.offset - self.held_bytes
    }

    /// Adds lines to `batch` until that is full. After an error it has those before.
    pub fn read(&mut self, batch: &mut Batch) -> io::Result<()> {
        let outcome = self.push_pieces(batch);
        self.has_failed = outcome.is_err();
        self.pieces.take_if(|_| self.has_failed);
        let sequel = match self.has_more() {
            true => Sequel::Lines,
            false => Sequel::Pause,
        };
        self.take(batch, sequel);
        if sequel == Sequel::Pause {
            self.encoder.forget_refused_time();
        }
        outcome
    }

    fn push_pieces(&mut self, batch: &Batch) -> io::Result<()> {
        let skipping_end = self.offset + SKIPPED_BYTES_MAX;
        while let Some(pieces) = &mut self.pieces
            && !batch.is_full_with(&self.encoder)
            && self.offset < skipping_end
            && !self.needs_longer_replay
        {
            let piece = match pieces.next().transpose()? {
                Some(piece) if !pieces.has_ended => piece,
                last => {
                    if let Some(piece) = &last
                        && self.held_bytes == 0
                        && self.text().lines() >= self.position
                    {
                        self.encoder.push_unfinished(piece);
                    }
                    (self.pieces, self.unfinished) = (None, last);
                    break;
                }
            };
            (self.offset, self.unfinished) = (self.offset + piece.len() as u64, None);
            match self.position.saturating_sub(self.text().lines()) {
                0 => self.push(Some(piece)),
                before if before <= self.replayed_lines => {
                    self.encoder.push_from(&piece, 0);
                    if before == 1 || batch.is_full_with(&self.encoder) {
                        self.drop_replayed(before == 1);
                    }
                }
                _ => self.encoder.skip(&piece),
            }
        }
        Ok(())
    }

    fn drop_replayed(&mut self, is_last: bool) {
        if is_last {
            self.encoder.end_log();
        }
        for time in self.encoder.take_request(Sequel::Pause).times() {
            self.replayed_times.get_or_insert((time, time)).1 = time;
        }
        if !is_last {
            return;
        }
        self.encoder.forget_refused_time();
        let is_too_short = |(first, last): (Nanos, Nanos)| {
            (last - first).abs() < SECOND || self.encoder.began_in_repeated_hour()
        };
        self.needs_longer_replay =
            self.replayed_lines < self.position && self.replayed_times.is_some_and(is_too_short);
    }

    /// Or, with `None`, what the sieve still holds.
    fn push(&mut self, piece: Option<Vec<u8>>) {
        self.held_bytes += piece.as_ref().map_or(0, Vec::len) as u64;
        let mut sink = |piece: &[u8], archive_bytes| {
            self.held_bytes -= piece.len() as u64;
            self.encoder.push_from(piece, archive_bytes);
        };
        match piece {
            Some(piece) => self.sieve.push(piece, &mut sink),
            None => self.sieve.flush(&mut sink),
        }
    }

    /// Adds the logs that need not wait for the `sequel`.
    pub fn take(&mut self, batch: &mut Batch, sequel: Sequel) {
        if self.text().lines() < self.position {
            return;
        }
        let request = self.encoder.take_request(sequel);
        self.has_ended_log = false;
        let (records, request) = (request.records(), request.encode());
        batch.request.extend(request);
        batch.records += records;
        self.position = self.position.max(self.encoder.closed_lines());
    }

    /// Adds what has waited for its end. The position stays before that, in case the end does come.
    pub fn finish(&mut self, batch: &mut Batch) {
        let position = self.position;
        if self.text().lines() >= position {
            if let Some(piece) = self.unfinished.take() {
                self.offset += piece.len() as u64;
                self.push(Some(piece));
            }
            self.push(None);
            self.take(batch, Sequel::End);
        }
        self.position = position;
    }
}
