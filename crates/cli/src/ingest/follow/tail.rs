//! One open file, from when it is identified until it has gone and all its lines are acknowledged.
//!
//! Invariant: its saved position never passes a line that the node has not acknowledged, nor lies
//! within a record. Whatever comes after is sent again by the next follower, under the same uids.

use std::{
    cell::Cell,
    fs::Metadata,
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    rc::Rc,
    time::{Duration, Instant},
};

use stratum_model::Nanos;

use super::reader::{Batch, Reader};
use crate::ingest::{
    file_identity::{
        FileObservation, Identified, KnownFile, Transaction, is_touched_since, now, written_at,
    },
    request::Encoder,
    source::Source,
};

/// A file that has left is read for so long after its last write: its program may not have noticed.
pub const LINGER: Duration = Duration::from_secs(60);
/// A last line waits so long for its line break. Then the file's reader is dropped until it changes.
const UNFINISHED_LINE_WAIT: Duration = Duration::from_secs(3600);
/// With a new time and its old length after so long, a file was written over. It is a poll's worth of
/// caution for file systems that show a write before its end.
const WRITING_MAX: Duration = Duration::from_millis(100);
/// A new reader parses so many lines again, and then so many times more until they span a second.
const REPLAYED_LINES_MIN: u64 = 512;
const REPLAY_GROWTH: u64 = 32;

pub struct Tail {
    pub known: KnownFile,
    /// As it was at the last look.
    pub source: Source,
    /// By which it was last listed. `None` once it has left.
    given: Option<PathBuf>,
    reader: Option<Reader>,
    replayed_lines: u64,
    /// So many lines are in requests, and so many are acknowledged.
    pub position: u64,
    pub acknowledged: Rc<Cell<u64>>,
    saved_position: Option<u64>,
    /// All of `source` that can be read is in requests.
    is_finished: bool,
    /// When it last grew or left.
    active_at: Instant,
    looked_at: Nanos,
    new_time_since: Option<Instant>,
    is_deleted: bool,
    /// When it was emptied.
    had_unread_lines: bool,
    /// Another file has its text now, and its place in the load state.
    pub is_succeeded: bool,
}

impl Tail {
    pub fn new(file: Identified, given: PathBuf, destination: &str) -> Self {
        let position = file.known.sent_lines.get(destination).copied();
        let acknowledged = position.unwrap_or(0);
        Self {
            is_finished: acknowledged >= file.known.text.whole.lines,
            known: file.known,
            source: file.source,
            given: Some(given),
            reader: None,
            replayed_lines: REPLAYED_LINES_MIN,
            position: acknowledged,
            acknowledged: Rc::new(Cell::new(acknowledged)),
            saved_position: position,
            active_at: Instant::now(),
            looked_at: now(),
            new_time_since: None,
            is_deleted: false,
            had_unread_lines: false,
            is_succeeded: false,
        }
    }

    /// Notes where the file is `listed`, if it is, and whether it has grown or was emptied. Returns
    /// whether it has just left, or been emptied.
    pub fn look(&mut self, listed: Option<&Path>) -> io::Result<bool> {
        let last_look = std::mem::replace(&mut self.looked_at, now());
        let metadata = self.source.file.metadata()?;
        let was_deleted = std::mem::replace(&mut self.is_deleted, metadata.nlink() == 0);
        let has_moved = listed != self.given.as_deref();
        if has_moved {
            self.move_to(listed);
        }
        let has_left = listed.is_none() && (has_moved || self.is_deleted != was_deleted);
        let is_emptied = match self.look_at_text(&metadata, last_look) {
            Err(error) if Source::is_change(&error) => true,
            outcome => outcome?,
        };
        if has_left || is_emptied {
            self.had_unread_lines = !self.is_finished && self.has_lines();
            (self.known.left_at, self.known.is_emptied) = (Some(now()), is_emptied);
            (self.active_at, self.saved_position) = (Instant::now(), None);
        }
        Ok(has_left || is_emptied)
    }

    fn move_to(&mut self, listed: Option<&Path>) {
        let Some(listed) = listed else {
            self.given = None;
            return;
        };
        // If it has moved on, the next look finds it.
        if let Ok(path) = listed.canonicalize() {
            self.known.seen.move_to(&path);
            (self.source.path, self.given) = (path, Some(listed.to_owned()));
            (self.known.left_at, self.saved_position) = (None, None);
        }
    }

    /// Returns whether it was emptied, or fails with a change if so.
    fn look_at_text(&mut self, metadata: &Metadata, last_look: Nanos) -> io::Result<bool> {
        let old = &self.source;
        let has_new_time = written_at(metadata) != written_at(&old.metadata);
        let has_new_length = metadata.len() != old.metadata.len();
        // A program that has allocated ahead writes through memory, and changes neither.
        let has_room = old.has_room();
        let has_failed = self.reader.as_ref().is_some_and(|it| it.has_failed);
        if !(has_new_time || has_new_length || has_room || has_failed) {
            return Ok(false);
        }
        let new = old.again()?;
        let seen = FileObservation::of(&new);
        if seen.has_moved_from(&self.known.seen) {
            return Ok(true);
        }
        let is_touched =
            is_touched_since(&new.metadata, last_look) && self.known.text.timed_lines.is_some();
        let is_harmless = has_room || new.has_room() || is_touched;
        if new.length > old.length {
            (self.active_at, self.is_finished) = (Instant::now(), false);
        } else if seen.written != written_at(&old.metadata) && !is_harmless {
            let since = self.new_time_since.get_or_insert_with(Instant::now);
            return Ok(since.elapsed() >= WRITING_MAX);
        }
        // Also while nothing is read, since its archive is known by its last write.
        let known = &mut self.known.seen;
        if seen.written != known.written {
            self.saved_position = None;
        }
        (known.written, known.changed) = (seen.written, seen.changed);
        known.block = seen.block.or(known.block);
        (self.source, self.new_time_since) = (new, None);
        match &mut self.reader {
            Some(reader) if !self.source.is_packed() => reader.go_on_in(&self.source),
            _ => self.reader = None,
        }
        Ok(false)
    }

    /// Whether [`Self::read`] has work to do.
    pub fn is_due(&self, is_stopping: bool) -> bool {
        let waits = |it: &Reader| !it.has_failed || self.known.is_emptied;
        let may_finish = self.reader.as_ref().is_some_and(waits) && self.is_over(is_stopping);
        !self.is_finished && (self.has_lines() || may_finish)
    }

    fn has_lines(&self) -> bool {
        !self.known.is_emptied && self.reader.as_ref().is_none_or(Reader::has_more)
    }

    pub fn is_old(&self) -> bool {
        self.source.age() >= UNFINISHED_LINE_WAIT
    }

    /// Whether no more text is to be waited for.
    fn is_over(&self, is_stopping: bool) -> bool {
        let is_idle = self.active_at.elapsed() >= LINGER;
        match self.given {
            _ if self.known.is_emptied => is_idle || is_stopping,
            _ if self.source.is_packed() => true,
            None => is_idle || (is_stopping && self.is_deleted),
            Some(_) => self.is_old(),
        }
    }

    /// Adds its next lines to `batch`, as many as that has room for.
    pub fn read(
        &mut self,
        batch: &mut Batch,
        is_stopping: bool,
        encoder: impl FnOnce(&Self) -> Encoder,
    ) -> io::Result<()> {
        let has_lines = self.has_lines();
        let mut reader = match self.reader.take() {
            Some(reader) => reader,
            None => Reader::new(
                &self.source,
                encoder(self),
                self.position,
                self.replayed_lines,
            )
            .inspect_err(|_| self.is_finished = true)?,
        };
        let outcome = if has_lines {
            reader.read(batch)
        } else {
            Ok(())
        };
        if reader.needs_longer_replay {
            self.replayed_lines *= REPLAY_GROWTH;
            return outcome;
        }
        // The next look tries a plain file again.
        let is_read = !reader.has_more() && (!reader.has_failed || self.source.is_packed());
        self.is_finished = (is_read || self.known.is_emptied) && self.is_over(is_stopping);
        // Its copy has the whole of a line that was cut off here.
        if self.is_finished && !(self.known.is_emptied && self.is_succeeded) {
            reader.finish(batch);
        }
        self.position = reader.position;
        if reader.text().bytes() > self.known.text.whole.bytes {
            self.known.text = reader.text().build();
            // An archive that has grown is read once more when it is next identified.
            self.known.seen.length = if self.source.is_packed() {
                0
            } else {
                reader.text_length()
            };
        }
        self.reader = (!self.is_finished).then_some(reader);
        outcome
    }

    /// Whether it has gone, and nothing of it is left to do.
    pub fn is_done(&self) -> bool {
        let has_gone = self.given.is_none() || self.known.is_emptied;
        let is_read = self.is_finished || (self.known.is_emptied && self.reader.is_none());
        has_gone
            && is_read
            && self.active_at.elapsed() >= LINGER
            && self.acknowledged.get() == self.position
            && !self.needs_saving()
    }

    /// Whether it was emptied with lines that it had not read, and no copy of it was found.
    pub fn has_lost_lines(&self) -> bool {
        self.known.is_emptied && !self.is_succeeded && self.had_unread_lines
    }

    pub fn needs_saving(&self) -> bool {
        !self.is_succeeded && self.saved_position != Some(self.acknowledged.get())
    }

    /// [`Self::note_saved`] must follow the commit.
    pub fn save(&mut self, state: &mut Transaction, destination: &str) {
        let mut known = self.known.clone();
        // Other processes may have the file too.
        if let Some(other) = state.files().get(&known.id) {
            if (other.seen.inode, other.seen.born) != (known.seen.inode, known.seen.born) {
                self.is_succeeded = true;
                return;
            }
            if other.text.whole.bytes > known.text.whole.bytes {
                (known.text, known.seen) = (other.text.clone(), other.seen.clone());
                known.seen.move_to(&self.source.path);
            }
            known.is_emptied |= other.is_emptied;
            known.sent_lines = other.sent_lines.clone();
        }
        (known.sent_lines).insert(destination.to_owned(), self.acknowledged.get());
        state.put(known);
    }

    pub fn note_saved(&mut self) {
        self.saved_position = Some(self.acknowledged.get());
    }
}
