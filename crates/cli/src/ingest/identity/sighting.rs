//! What the file system shows of a file, or of two. `evidence` draws the conclusions.

use std::{
    cmp::Ordering,
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::Path,
};

use super::{
    names,
    notes::{self, Sighting},
    opening::Opening,
};
use crate::ingest::source::Source;

const SECOND: u64 = 1_000_000_000;
/// Programs in lockstep make their files, and last write to them, no further apart.
const LOCKSTEP: u64 = 5 * SECOND;
/// No copy of a log's opening takes so long to make.
const COPYING: u64 = 30 * SECOND;
/// Zones differ by multiples of this.
const ZONE_STEP: u64 = 900 * SECOND;

impl Sighting {
    /// Inodes are used again, so their births must agree too.
    pub fn has_inode_of(&self, other: &Self) -> bool {
        (self.inode, self.born) == (other.inode, other.born)
            && (self.born.is_some() || self.folder == other.folder)
    }

    /// Whether a program has emptied that inode since. A copy with its time may be written into it too,
    /// but shows by that time what it is.
    pub fn is_rewrite_of(&self, other: &Self) -> bool {
        let has_moved = matches!((self.block, other.block), (Some(new), Some(old)) if new != old);
        let was_given_its_time =
            self.is_copy_with_time() || (self.is_handled && self.has_path_of(other));
        self.has_inode_of(other) && has_moved && !was_given_its_time
    }

    /// Whether it has that inode, and nothing shows that this was emptied.
    pub fn continues(&self, other: &Self) -> bool {
        self.has_inode_of(other) && !self.is_rewrite_of(other)
    }

    /// Whether both were made together and written to for long, so that neither is a copy of the other.
    pub fn grew_beside(&self, other: &Self) -> bool {
        let (Some(this), Some(that)) = (self.born, other.born) else {
            return false;
        };
        this.abs_diff(that) <= LOCKSTEP
            && self.written.min(other.written) >= this.max(that) + COPYING
            && !self.has_inode_of(other)
    }

    /// Whether their births are too far apart for programs in lockstep.
    pub fn was_made_apart_from(&self, other: &Self) -> bool {
        (self.born.zip(other.born)).is_some_and(|(this, that)| this.abs_diff(that) > COPYING)
    }

    /// Whether two machines could have written the same last line then, each by its own zone.
    pub fn may_have_ended_with(&self, other: &Self) -> bool {
        (self.written.abs_diff(other.written) + LOCKSTEP) % ZONE_STEP <= 2 * LOCKSTEP
    }

    pub fn has_path_of(&self, other: &Self) -> bool {
        self.name == other.name && self.folder == other.folder
    }

    pub fn is_unchanged_from(&self, other: &Self) -> bool {
        self.compare_writes(other).is_eq() && self.opening.digest == other.opening.digest
    }

    pub fn is_named_as_copy_of(&self, other: &Self) -> bool {
        names::is_copy_of(&self.name, &other.name)
    }

    pub fn lies_beside(&self, name: &str) -> bool {
        Path::new(&self.folder).join(name).exists()
    }

    /// Whether its path still has its text. Then no rotation has moved that to another name.
    pub fn keeps_its_text(&self) -> bool {
        let opening = || Opening::of(&Source::open(&self.path())?);
        // The note of an earlier loader goes on past the opening.
        let has_text = |it: Opening| {
            (it.is_distinctive || it.bytes >= self.opening.bytes) && it.is_compatible(&self.opening)
        };
        self.current().is_some_and(|it| it.is_file()) && opening().is_ok_and(has_text)
    }

    /// Whether its path still has its inode, as after a rotation that copies.
    pub fn is_in_place(&self) -> bool {
        self.current().is_some_and(|it| self.is_of(&it))
    }

    /// Whether its path has no file, and rotation has not just given it another name there.
    pub fn has_left_its_folder(&self) -> bool {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let mut files = entries.filter_map(|it| it.metadata().ok());
        self.current().is_none() && !files.any(|it| self.is_of(&it))
    }

    fn is_of(&self, file: &Metadata) -> bool {
        // An earlier loader forgot the number once that file was emptied, but not its birth.
        let is_forgotten = self.inode == 0 && self.born.is_some();
        (file.ino() == self.inode || is_forgotten)
            && file.created().ok().map(notes::nanos) == self.born
    }

    /// Whether it was renamed or deleted. In a mirror each fetch may do that, so it shows nothing.
    pub fn is_gone(&self) -> bool {
        (!self.is_copy_with_time() || names::is_packed(&self.name)) && !self.is_in_place()
    }

    /// Whether a program made it after the last write to `other`.
    pub fn is_begun_after(&self, other: &Self) -> bool {
        let written = other.written + if other.has_fine_time() { 0 } else { SECOND };
        self.born.is_some_and(|it| it > written) && !self.is_copy_with_time()
    }

    pub fn has_fine_time(&self) -> bool {
        !self.written.is_multiple_of(SECOND)
    }

    /// In whole seconds, if a copy has kept no more.
    pub fn compare_writes(&self, other: &Self) -> Ordering {
        match self.has_fine_time() && other.has_fine_time() {
            true => self.written.cmp(&other.written),
            false => (self.written / SECOND).cmp(&(other.written / SECOND)),
        }
    }

    /// A file that is younger than its last write was given that time by whatever copied it.
    pub fn is_copy_with_time(&self) -> bool {
        self.born.is_some_and(|born| born > self.written)
    }
}
