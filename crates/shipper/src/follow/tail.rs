//! One open file, from when it is identified until it has gone and all its lines are acknowledged.
//!
//! Invariant: its saved position never passes a line that the node has not acknowledged, nor lies
//! within a record. Whatever comes after is sent again by the next follower, under the same uids.

use std::{
    cell::Cell,
    fs::Metadata,
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    rc::Rc,
    time::{Duration, Instant},
};

use stratum_logparse::{LastParts, Sequel};

use super::{
    listing::Listed,
    outbox::Answered,
    progress::Progress,
    reader::{Batch, Reader},
};
use crate::{
    file_identity::{FileObservation, KnownFile, Uid, now, written_at},
    kubelet::{self, Container},
    race,
    request::Encoder,
    source::Source,
    writers,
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

/// A listing that races with rotation can miss a file, and logrotate's `renamecopy` hides one for a moment.
const UNLISTED_LOOKS_MAX: u32 = 5;

pub struct Tail {
    pub known: KnownFile,
    /// As it was at the last look.
    pub source: Source,
    /// By which it was last listed. `None` once it has left.
    given: Option<PathBuf>,
    /// The path of its log, for a warning. `None` after that, and for a copy in the spool.
    log: Option<PathBuf>,
    unlisted_looks: u32,
    pub container: Option<Container>,
    reader: Option<Reader>,
    replayed_lines: u64,
    /// So many lines are in requests.
    pub position: u64,
    pub answered: Rc<Cell<Answered>>,
    /// `None` if anything else has changed since it was saved.
    saved_position: Option<u64>,
    /// All of `source` that can be read is in requests.
    is_finished: bool,
    /// When it last grew or left.
    active_at: Instant,
    new_time_since: Option<Instant>,
    /// If it has been rotated: when it is next asked whether its last line can still grow.
    ask_for_writer_at: Option<Instant>,
    /// It was rotated, ends within a line, and has no writer.
    is_abandoned: bool,
    is_deleted: bool,
    /// It lies in the spool.
    is_copy: bool,
    /// Another file has its text now, and its place in the load state.
    pub is_succeeded: bool,
}

impl Tail {
    pub fn new(mut known: KnownFile, source: Source, listed: Listed, destination: &str) -> Self {
        let acknowledged = known.sent_lines.get(destination).copied().unwrap_or(0);
        let is_finished = acknowledged >= known.text.whole.lines;
        known.has_unread_text = acknowledged < known.text.whole_lines();
        let folder = Path::new(".").join(&listed.log).with_file_name("");
        let name = known.log_name.as_ref().unwrap_or(&known.label.name);
        Self {
            log: Some(folder.canonicalize().unwrap_or(folder).join(name)),
            unlisted_looks: 0,
            is_finished,
            known,
            source,
            ask_for_writer_at: (listed.path != listed.log).then(Instant::now),
            is_abandoned: false,
            container: Container::of_log(&listed.log),
            given: Some(listed.path),
            reader: None,
            replayed_lines: REPLAYED_LINES_MIN,
            position: acknowledged,
            answered: Rc::new(Cell::new(Answered::up_to(acknowledged))),
            saved_position: None,
            active_at: Instant::now(),
            new_time_since: None,
            is_deleted: false,
            is_copy: false,
            is_succeeded: false,
        }
    }

    /// Of a deleted file, whose `copy` an earlier follower has kept.
    pub fn of_copy(known: KnownFile, copy: Source, destination: &str) -> Self {
        let listed = Listed::at(known.seen.path());
        Self {
            given: None,
            log: None,
            is_copy: true,
            is_finished: false,
            ..Self::new(known, copy, listed, destination)
        }
    }

    fn acknowledged(&self) -> u64 {
        self.answered.get().acknowledged()
    }

    pub fn has_forbidden_lines(&self) -> bool {
        self.answered.get().forbidden_from.is_some()
    }

    /// Goes back to before its forbidden lines. None of its lines may be on their way.
    pub fn rewind(&mut self) {
        if self.has_forbidden_lines() && !self.known.is_emptied {
            (self.position, self.reader, self.is_finished) = (self.acknowledged(), None, false);
            self.answered.set(Answered::up_to(self.position));
        }
    }

    /// Whether it has lines that only this process can still send.
    pub fn is_last_copy(&self) -> bool {
        let is_behind = self.known.unsent_lines(self.acknowledged()) > 0
            || (self.reader.iter()).any(Reader::ends_within_line);
        self.is_deleted && !self.is_succeeded && !self.known.is_emptied && is_behind
    }

    /// Notes where the file is `listed`, if it is, and whether it has grown or was emptied. Returns
    /// whether it has just left, or been emptied.
    pub fn look(&mut self, listed: Option<&Path>) -> io::Result<bool> {
        let has_moved = listed != self.given.as_deref();
        if has_moved {
            self.move_to(listed);
        }
        self.unlisted_looks = listed.map_or(self.unlisted_looks.saturating_add(1), |_| 0);
        // After the move, which fails for a file that was deleted since the listing.
        let metadata = self.source.file.metadata()?;
        let was_deleted = std::mem::replace(&mut self.is_deleted, metadata.nlink() == 0);
        let has_left = (listed.is_none() && has_moved) || self.is_deleted != was_deleted;
        let is_emptied = match self.look_at_text(&metadata) {
            Err(error) if Source::is_change(&error) => true,
            outcome => outcome?,
        };
        if has_left || is_emptied {
            (self.known.left_at, self.known.is_emptied) = (Some(now()), is_emptied);
            (self.active_at, self.saved_position) = (Instant::now(), None);
        }
        self.look_for_writer();
        Ok(has_left || is_emptied)
    }

    /// Its log's path, the first time that the file is known to lie where no pattern reaches.
    pub fn take_log_if_moved_out(&mut self) -> Option<PathBuf> {
        let is_outside = self.unlisted_looks > UNLISTED_LOOKS_MAX && !self.is_deleted;
        self.log.take_if(|_| is_outside)
    }

    fn look_for_writer(&mut self) {
        if self.is_finished || self.active_at.elapsed() < LINGER {
            self.is_abandoned = false;
        } else if self
            .ask_for_writer_at
            .is_some_and(|it| it <= Instant::now())
        {
            self.ask_for_writer_at = Some(Instant::now() + LINGER);
            let (source, mut last) = (&self.source, [0]);
            let end = source.length.saturating_sub(1);
            let lacks_break = source.file.read_exact_at(&mut last, end).is_ok() && last != *b"\n";
            self.is_abandoned = (lacks_break || self.reader.iter().any(Reader::ends_within_line))
                && !writers::may_have_writer(&source.path, &source.metadata);
        }
    }

    fn move_to(&mut self, listed: Option<&Path>) {
        let Some(listed) = listed else {
            self.given = None;
            return;
        };
        race::point("move");
        // If it has moved on, the next look finds it.
        if let Ok(path) = listed.canonicalize() {
            self.known.seen.move_to(&path);
            self.ask_for_writer_at = Some(Instant::now());
            (self.source.path, self.given) = (path, Some(listed.to_owned()));
            (self.known.left_at, self.saved_position) = (None, None);
        }
    }

    /// Returns whether it was emptied, or fails with a change if so.
    fn look_at_text(&mut self, metadata: &Metadata) -> io::Result<bool> {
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
        let has_grown = new.length > old.length;
        if has_grown {
            (self.active_at, self.is_finished) = (Instant::now(), false);
            (self.known.has_unread_text, self.saved_position) = (true, None);
        } else if seen.written != written_at(&old.metadata)
            && !has_room
            && self.may_be_rewritten(&new)?
        {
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
            _ if self.source.is_packed() => self.reader = None,
            Some(reader) if has_grown || has_failed => reader.go_on_in(&self.source),
            _ => {}
        }
        Ok(false)
    }

    /// Of a file with a new time and its old length, as `touch` and a failed write leave it too.
    fn may_be_rewritten(&self, new: &Source) -> io::Result<bool> {
        let text = &self.known.text;
        Ok(match text.timed_lines {
            _ if new.has_room() => false,
            // Writes to a full disk may fail at every poll, which is too often to read the file.
            Some(_) => !new.is_on_full_disk() && !text.is_start_of(new)?,
            None => !new.cannot_grow(),
        })
    }

    /// If this is a container's file whose first line is yet to be read: the generation before it, among `others`.
    pub fn predecessor<'t>(&self, others: impl Iterator<Item = &'t Self>) -> Option<&'t Self> {
        (self.container.as_ref()).filter(|_| self.reader.is_none() && self.position == 0)?;
        let is_earlier = |it: &&Self| {
            (&it.known.seen.folder, &it.known.log_name)
                == (&self.known.seen.folder, &self.known.log_name)
                && !it.is_succeeded
                && it.generation() < self.generation()
        };
        others.filter(is_earlier).max_by_key(|it| it.generation())
    }

    /// Greater for a later file of one log. The kubelet's names count, since its archive is dated when it was packed.
    fn generation(&self) -> impl Ord {
        let seen = &self.known.seen;
        let rotated = kubelet::time_of_rotation(&seen.name);
        let written = rotated.is_none().then_some((seen.written, self.known.id));
        (self.ask_for_writer_at.is_none(), rotated, written)
    }

    /// Of the lines with whose starts it ends.
    pub fn last_parts(&self) -> Option<LastParts<Option<Uid>>> {
        Some(self.reader.as_ref()?.encoder().last_parts())
    }

    /// So many `files` are open.
    pub fn share_memory_among(&mut self, files: usize) {
        (self.reader.iter_mut()).for_each(|it| it.share_memory_among(files));
    }

    /// Ends its last log, once no stack trace is to be waited for.
    pub fn end_idle_log(&mut self, is_stopping: bool) {
        let is_last = is_stopping || self.known.is_emptied || self.is_over(is_stopping);
        if !self.has_lines()
            && let Some(reader) = &mut self.reader
        {
            reader.end_idle_logs(self.active_at.elapsed(), is_last);
        }
    }

    /// Whether [`Self::read`] has work to do.
    pub fn is_due(&self, is_stopping: bool) -> bool {
        let may_finish = |it: &Reader| {
            (!it.has_failed || self.known.is_emptied)
                && it.wait_for_next_line().is_none()
                && self.is_over(is_stopping)
        };
        let has_last_log = (self.reader.iter()).any(|it| it.has_ended_log || may_finish(it));
        !self.is_finished && (self.has_lines() || has_last_log)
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
            _ if self.is_copy => true,
            None => is_idle || (is_stopping && self.is_deleted),
            Some(_) => self.is_old() || self.is_abandoned,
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
            if reader.has_ended_log {
                reader.take(batch, Sequel::Pause);
            }
            Ok(())
        };
        if reader.needs_longer_replay {
            self.replayed_lines *= REPLAY_GROWTH;
            return outcome;
        }
        // The next look tries a plain file again.
        let is_read = !reader.has_more() && (!reader.has_failed || self.source.is_packed());
        self.is_finished = (is_read || self.known.is_emptied)
            && self.is_over(is_stopping)
            && reader.wait_for_next_line().is_none();
        // Its copy has the whole of a line that was cut off here.
        if self.is_finished && !(self.known.is_emptied && self.is_succeeded) {
            reader.finish(batch);
        }
        self.position = reader.position;
        if is_read && has_lines {
            (self.known.has_unread_text, self.saved_position) = (false, None);
        }
        if reader.text().bytes() > self.known.text.whole.bytes {
            self.known.text = reader.text().build();
            self.known.note_if_timed();
            self.saved_position = None;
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

    /// Whether it has gone, and all of it is answered. It need not be saved, which may take the
    /// room that only closing it frees.
    pub fn is_done(&self) -> bool {
        let has_gone = self.given.is_none() || self.known.is_emptied;
        let is_read = self.is_finished || (self.known.is_emptied && self.reader.is_none());
        // Forbidden lines that had no room elsewhere are worth a descriptor, but not a deleted file's space.
        let has_text = !(self.is_deleted || self.known.is_emptied || self.is_succeeded);
        has_gone
            && !(has_text && self.has_forbidden_lines())
            && is_read
            && self.active_at.elapsed() >= LINGER
            && self.answered.get().lines == self.position
    }

    /// Whether it was emptied with lines that it had not read, and no copy of it was found.
    pub fn has_lost_lines(&self) -> bool {
        self.known.is_emptied && !self.is_succeeded && self.known.has_unread_text
    }

    pub fn needs_saving(&self) -> bool {
        !self.is_succeeded && self.saved_position != Some(self.acknowledged())
    }

    /// What is to be saved of it. [`Self::note_saved`] must follow the commit.
    pub fn progress(&self) -> Progress {
        Progress {
            known: self.known.clone(),
            acknowledged: self.acknowledged(),
        }
    }

    #[cfg(test)]
    pub fn pretend_sent_and_idle(&mut self) {
        (self.position, self.is_finished) = (self.known.text.whole.lines, true);
        self.answered.set(Answered::up_to(self.position));
        self.active_at -= LINGER;
    }

    #[cfg(test)]
    pub fn pretend_writing_has_ended(&mut self) {
        self.new_time_since = self.new_time_since.map(|it| it - WRITING_MAX);
    }

    /// Whether its last line would be sent, a minute from now.
    #[cfg(test)]
    pub fn is_over_once_idle(&mut self) -> bool {
        self.active_at -= LINGER;
        self.ask_for_writer_at = self.ask_for_writer_at.map(|it| it - LINGER);
        self.look_for_writer();
        self.is_over(false)
    }

    pub fn note_saved(&mut self) {
        self.saved_position = Some(self.acknowledged());
    }
}
