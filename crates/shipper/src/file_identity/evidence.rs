//! What shows that a file has the lines of a known one. Without any of this, it is new.
//!
//! | the file is | if it begins with all the known text, and |
//! |---|---|
//! | the same file | has that inode, and is unchanged, or longer and not shown to have been emptied |
//! | its successor | the known one has left, it lies where rotation would put it, and it has the same events |
//! | its copy | has that name but for `.gz` or `.bak`, and has the same events |
//!
//! A follower knows two more, since it has watched the log being written:
//!
//! | the file is | if it shares the known file's timed lines, and |
//! |---|---|
//! | the same log | has that inode, and is not shown to have been emptied |
//! | a later copy | has that name and a counter or a date, and was born after those lines were seen |
//!
//! Equal text is the same events if one writer could not have written it twice: the file has kept the
//! other's last write to the nanosecond, or the text is timed, or a follower saw the rotation. Unique
//! text is the same events wherever it lies.
//!
//! Invariant: a known file has one successor. So a wrong one leaves the true one to be stored as new,
//! and no line is left out as long as both are loaded.

use std::{cell::RefCell, collections::HashMap, fs, io, path::Path};

use stratum_model::{Nanos, SECOND};

use super::{
    fingerprint::{Fingerprint, Overlap, Prefix},
    known_file::KnownFile,
    names,
    observation::{self, FileObservation, name_of},
};
use crate::{race, source::Source, writers};

/// Rotation makes its copy before the original leaves. But a copy may be packed and gone so soon after
/// that only its archive is found.
const PACKING: Nanos = 2 * SECOND;
/// Files with the same unique text are still two if they part within so many lines. A later difference
/// is taken for an edit.
const TWIN_LINES: u64 = 256;

/// A file that is to be identified.
pub struct Candidate {
    pub source: Source,
    /// The name by which it was given, before rotation.
    pub original_name: String,
    pub seen: FileObservation,
    pub text: Fingerprint,
    /// It is an archive that lacks its end.
    pub is_cut_short: bool,
    /// No known file has had its inode, so nothing shows that it was ever written over.
    has_new_inode: bool,
    /// By the digest of the other text.
    overlaps: RefCell<HashMap<String, Overlap>>,
    /// Reading it has failed, so no verdict on it counts.
    pub error: RefCell<Option<io::Error>>,
}

impl Candidate {
    /// It is read, unless it is one of the `known` files as that was last seen.
    pub fn of<'k>(
        source: Source,
        given: &Path,
        known: impl Iterator<Item = &'k KnownFile>,
    ) -> io::Result<Self> {
        let seen = FileObservation::of(&source);
        let mut known = known.filter(|it| seen.has_inode_of(&it.seen)).peekable();
        let has_new_inode = known.peek().is_none();
        let unchanged = known.find(|it| {
            !it.is_emptied && seen.is_unchanged_from(&it.seen) && seen.length == it.seen.length
        });
        let (text, is_cut_short) = match unchanged {
            Some(known) => (known.text.clone(), false),
            None => Fingerprint::of(&source)?,
        };
        Ok(Self {
            source,
            original_name: names::original_name(&name_of(given)),
            seen,
            text,
            is_cut_short,
            has_new_inode,
            overlaps: RefCell::default(),
            error: RefCell::default(),
        })
    }

    pub fn overlap(&self, known: &KnownFile) -> Overlap {
        let Prefix { digest, .. } = &known.text.whole;
        let compare = || {
            (self.text.overlap(&self.source, &known.text)).unwrap_or_else(|error| {
                self.error.replace(Some(error));
                Overlap::Differs(0)
            })
        };
        *(self.overlaps.borrow_mut().entry(digest.clone())).or_insert_with(compare)
    }

    fn contains(&self, known: &KnownFile) -> bool {
        matches!(self.overlap(known), Overlap::Contains(_))
    }

    /// Whether one text is the start of the other, as far as can be told.
    pub fn agrees_with(&self, known: &KnownFile) -> bool {
        !matches!(self.overlap(known), Overlap::Differs(_))
    }

    fn is_longer_than(&self, known: &KnownFile) -> bool {
        self.text.whole.bytes > known.text.whole.bytes
    }

    fn shares_times_with(&self, known: &KnownFile) -> bool {
        self.text.timed_lines.is_some_and(|timed| {
            matches!(self.overlap(known), Overlap::Contains(lines) | Overlap::Within(lines) if lines >= timed)
        })
    }

    pub fn has_kept_time_of(&self, known: &KnownFile) -> bool {
        self.seen.has_kept_time_of(&known.seen) && self.contains(known)
    }

    pub fn is_same_file(&self, known: &KnownFile) -> bool {
        let (new, old) = (&self.seen, &known.seen);
        let has_grown = || self.is_longer_than(known) && !new.has_moved_from(old);
        let is_touched =
            || observation::is_touched(&self.source.metadata) && self.shares_times_with(known);
        let could_not_grow = || !new.has_moved_from(old) && self.source.cannot_grow();
        !known.is_emptied
            && new.has_inode_of(old)
            && (new.is_unchanged_from(old) || has_grown() || is_touched() || could_not_grow())
            && self.contains(known)
    }

    /// Whatever its time, which a failed write sets too. A power cut may have taken its end, and with
    /// that the last checkpoint. The lines that came in their place have uids of their own.
    pub fn is_same_log(&self, known: &KnownFile) -> bool {
        let shared = self.overlap(known).lines();
        let unshared = known.text.checkpoints.iter().filter(|it| it.lines > shared);
        !known.is_emptied
            && self.seen.has_inode_of(&known.seen)
            && !self.seen.has_moved_from(&known.seen)
            && self.text.timed_lines.is_some_and(|it| shared >= it)
            && unshared.count() <= 1
    }

    /// A file that `is_watched` by a follower has left only once that has seen it leave. That it left just
    /// then is the weakest evidence, and does not count if `known` `has_rival`.
    pub fn is_successor_of(
        &self,
        known: &KnownFile,
        is_watched: bool,
        has_rival: impl Fn() -> bool,
    ) -> bool {
        let (new, old) = (&self.seen, &known.seen);
        let was_seen_to_succeed = || self.was_seen_to_succeed(known) && !has_rival();
        let is_rotated = || names::extends(&new.name, &old.name);
        let has_same_events = if new.has_path_of(old) {
            // Fetched anew. An equal file may be another machine's, so times count only if it has grown.
            self.has_kept_time_of(known)
                || (self.is_longer_than(known) && self.shares_times_with(known))
        } else if new.folder == old.folder {
            let is_renumbered = || names::program(&new.name) == names::program(&old.name);
            let is_later = || is_rotated() || names::are_generations(&new.name, &old.name);
            (new.written == old.written
                && (is_rotated() || is_renumbered())
                && self.has_kept_time_of(known))
                || (is_later() && self.shares_times_with(known) && !self.was_beside(known))
                || (is_rotated() && was_seen_to_succeed())
        } else {
            // Unless a follower saw the rotation, the log must go on at its path.
            let goes_on = || old.path().exists();
            is_rotated()
                && ((self.has_kept_time_of(known) && (known.left_at.is_some() || goes_on()))
                    || (self.shares_times_with(known) && goes_on())
                    || was_seen_to_succeed())
                && self.is_in_archive_folder_of(old)
        };
        has_same_events && has_left(known, is_watched)
    }

    /// As a replica's `app.2.log` was already there when the times in `app.log` were first seen.
    fn was_beside(&self, known: &KnownFile) -> bool {
        self.has_new_inode
            && names::has_inner_counter(&self.seen.name)
            && known.timed_at.is_some_and(|it| self.seen.born_by() < it)
    }

    /// `copytruncate`'s copy lacks what was written before the truncation, so it may be the shorter.
    fn was_seen_to_succeed(&self, known: &KnownFile) -> bool {
        let made = self.seen.born_by();
        let old_name = names::without_tmp(&known.seen.name);
        known.left_at.is_some_and(|it| made <= it + PACKING)
            && (known.is_emptied || self.source.is_packed() || self.seen.name.starts_with(old_name))
            && self.agrees_with(known)
    }

    /// As logrotate's `olddir` is: the log's own folder has no rotated files, and this one has no log of
    /// that name.
    fn is_in_archive_folder_of(&self, old: &FileObservation) -> bool {
        !Path::new(&self.seen.folder).join(&old.name).exists()
            && !entries_of(&old.folder).any(|(name, _)| names::extends(&name, &old.name))
    }

    /// Both may still be there. One name has one writer.
    pub fn is_copy_of(&self, known: &KnownFile) -> bool {
        self.seen.folder == known.seen.folder
            && names::is_copy_of(&self.seen.name, &known.seen.name)
            && (self.has_kept_time_of(known) || self.shares_times_with(known))
    }

    /// As `copytruncate`'s is, before the truncation. A replica's file would have been there when the
    /// lines' times were.
    pub fn is_later_copy_of(&self, known: &KnownFile) -> bool {
        (self.seen.born.zip(known.timed_at)).is_some_and(|(born, timed_at)| born > timed_at)
            && (self.seen.name).starts_with(names::without_tmp(&known.seen.name))
            && self.lies_as_rotation_of(&known.seen)
            && self.shares_times_with(known)
    }

    fn lies_as_rotation_of(&self, old: &FileObservation) -> bool {
        names::extends(&self.seen.name, &old.name)
            && (self.seen.folder == old.folder || self.is_in_archive_folder_of(old))
    }

    pub fn is_being_copied_from(&self, known: &KnownFile) -> bool {
        writers::is_copying(&known.seen.path(), &self.source.path)
    }

    pub fn has_unique_text_of(&self, known: &KnownFile) -> bool {
        let agree = |this: &Option<Prefix>, other: &Option<Prefix>| this.is_some() && this == other;
        (agree(&self.text.unique, &known.text.unique)
            || agree(&self.text.unique_array, &known.text.unique_array))
            && names::program(&self.original_name) == names::program(&known.label.name)
    }

    pub fn is_twin_of(&self, known: &KnownFile) -> bool {
        self.has_unique_text_of(known)
            && matches!(self.overlap(known), Overlap::Differs(shared) if shared < TWIN_LINES)
    }

    /// Whether rotation could be making it of a file that has not left yet.
    pub fn may_be_made_of(&self, known: &KnownFile, is_watched: bool) -> bool {
        (is_watched || self.seen.folder == known.seen.folder)
            && self.lies_as_rotation_of(&known.seen)
            && self.agrees_with(known)
            && !has_left(known, is_watched)
    }
}

/// Whether its folder no longer has its inode with its text.
fn has_left(known: &KnownFile, is_watched: bool) -> bool {
    if known.is_emptied || (is_watched && known.left_at.is_none()) {
        return known.is_emptied;
    }
    let old = &known.seen;
    let mut entries = entries_of(&old.folder);
    let is_inode = |(name, entry): &(String, fs::DirEntry)| {
        race::point("search");
        entry.metadata().is_ok_and(|it| old.is_inode_of(name, &it))
    };
    let Some((_, entry)) = entries.find(is_inode) else {
        return true;
    };
    let path = entry.path();
    race::point("compare");
    let file = Source::open(&path).and_then(|it| Candidate::of(it, &path, [known].into_iter()));
    file.is_ok_and(|it| !it.contains(known) && it.error.borrow().is_none())
}

fn entries_of(folder: &str) -> impl Iterator<Item = (String, fs::DirEntry)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.map(|it| (name_of(&it.path()), it))
}
