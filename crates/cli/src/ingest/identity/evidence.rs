//! What shows that a file is the one of a note, or a copy of it. Without any of this, it is new.
//!
//! 1. An inode that was not emptied has the same file.
//! 2. Text that could not recur is the same events, wherever it lies. A date cannot recur with one
//!    writer, so it is the same events unless the files could be two workers' or two machines'.
//! 3. A time of last write that a copy has kept is that file's.
//! 4. A file that has left its place has one successor.
//! 5. Long text is presumed to be a copy, unless the files show another generation or machine.
//!
//! Every function here is asked only about a note whose hashed lines the file does not contradict.

use std::{os::unix::fs::MetadataExt, path::Path};

use super::{
    File, Owner, names,
    notes::{self, Note, Sighting},
};

/// From the strongest to the weakest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Evidence {
    /// It has that inode, and is unchanged, or was renamed and has grown.
    Inode,
    /// They share text that could not recur.
    Text,
    /// It has that text and that time of last write.
    LastWrite,
    /// It is the oldest later file that begins with the text, where growth or rotation would put it.
    Succession,
    /// They share long text, and nothing shows that they are two files. This is only a presumption.
    Length,
}

impl Evidence {
    pub const ALL: [Self; 5] = [
        Self::Inode,
        Self::Text,
        Self::LastWrite,
        Self::Succession,
        Self::Length,
    ];

    /// `files` are all those of the run.
    pub fn holds(self, file: &File, note: &Note, files: &[File], owner: &Owner) -> bool {
        match self {
            Self::Inode => by_inode(file, note),
            Self::Text => by_text(file, note, owner) || by_date(file, note, files),
            Self::LastWrite => by_last_write(file, note),
            Self::Succession => by_succession(file, note, files),
            Self::Length => by_length(file, note, files),
        }
    }
}

impl Note {
    /// No other file has taken it, and none has been seen at its path since.
    fn is_free(&self) -> bool {
        !self.is_taken && self.until.is_none()
    }

    /// Of two files that are first seen side by side, `worker.2.log` need be no copy of `worker.log`.
    fn may_be_a_peer_of(&self, file: &Sighting) -> bool {
        self.is_new && !file.is_named_as_copy_of(&self.file) && !self.file.is_named_as_copy_of(file)
    }

    /// Whether it is an earlier loader's, and covers only the start of what `file` may have been.
    fn is_cut(&self, file: &File) -> bool {
        let (former, noted) = (self.label.former.as_ref(), &self.file.opening);
        former.is_some_and(|it| it.lines == noted.lines && it.is_cut(&file.seen.opening))
    }
}

impl File {
    pub fn begins_with(&self, other: &Sighting) -> bool {
        let (this, other) = (&self.seen.opening, &other.opening);
        let digest = match other.bytes == this.bytes {
            true => Some(&this.digest),
            false => self.digests.get(&other.bytes),
        };
        digest == Some(&other.digest) && this.is_compatible(other)
    }

    /// Whether `other` has all its whole lines and more, as far as is known.
    fn is_start_of(&self, other: &Sighting) -> bool {
        let (this, other) = (&self.seen.opening, &other.opening);
        let is_hashed =
            this.lines <= 1 + this.hashes.len() as u64 && this.hashes.len() <= other.hashes.len();
        this.bytes < other.bytes
            && ((is_hashed && !this.hashes.is_empty()) || self.longer.contains(&other.digest))
    }

    /// Whether one is the start of the other.
    pub fn agrees_with(&self, other: &Sighting) -> bool {
        self.begins_with(other) || self.is_start_of(other)
    }

    /// Whether rotation could have put it into its folder, as logrotate's `olddir` does, which has no
    /// live file of its own.
    fn may_have_been_put_away(&self, old: &Sighting) -> bool {
        let new = &self.seen;
        let (folder, home) = (Path::new(&new.folder), Path::new(&old.folder));
        // Rotation renames a file, or gives its copy a time, or leaves the original in its place.
        let may_have_moved = || old.has_left() && (new.is_handled || old.current().is_some());
        let is_near =
            || folder.starts_with(home.parent().filter(|_| may_have_moved()).unwrap_or(home));
        folder == home || (is_near() && !new.lies_beside(&old.name))
    }

    /// Whether it may be another replica's file than the noted one, though both have one program's
    /// name and their text is distinctive. Replicas that start together do share whole seconds.
    pub fn is_replica_of(&self, note: &Note) -> bool {
        let (new, old) = (&self.seen, &note.file);
        if new.opening.is_unique() || names::program(&new.seed) != names::program(&old.seed) {
            return false;
        }
        // Replicas seldom share such text, so it takes more.
        let is_uneven = new.opening.is_distinctive && !new.opening.is_steady;
        let may_be_renumbered =
            do_numbers_differ(new, old) && names::is_renumbered(&new.name, &old.name);
        if are_numbered_apart(new, old) && !(is_uneven && may_be_renumbered) {
            return true;
        }
        if new.has_fine_time() && new.written == old.written && (new.is_handled || old.is_handled) {
            // Replicas on one machine do write in one tick of its clock, and are then rotated alike.
            let [this, other] = [new, old].map(|it| (it.is_handled, it.is_copy_with_time()));
            let are_numbered = do_numbers_differ(new, old)
                || names::are_folders_of_replicas(&new.folder, &old.folder)
                || (new.folder == old.folder && self.may_be_replica_of(note));
            if (this != other && !is_rotated_replica(new, old)) || !are_numbered {
                return false;
            }
        }
        if new.grew_beside(old) {
            return true;
        }
        if new.folder != old.folder {
            return new.opening.is_steady && is_on_another_machine(new, note);
        }
        if is_uneven && new.was_made_apart_from(old) && new.lies_beside(&new.seed) {
            return false;
        }
        // `worker.2.log`. Rotation moves its text on, or else leaves it in `worker.log` too.
        let [this, other] = [new, old].map(|it| names::inner_counter(&it.name));
        (this != other && this.is_some() && other.is_some() && old.keeps_its_text())
            || (note.is_new && self.may_be_replica_of(note))
    }

    /// Whether it lies where a replica's file could, though that does not show it to be one.
    pub fn may_be_replica_of(&self, note: &Note) -> bool {
        let (new, old) = (&self.seen, &note.file);
        if new.folder != old.folder {
            return new.opening.is_steady
                || (!new.opening.is_unique() && is_on_another_machine(new, note));
        }
        let [this, other] = [new, old].map(|it| names::inner_counter(&it.name));
        let is_one_live = [new, old].iter().any(|it| it.name == it.seed);
        this != other && is_one_live && !new.opening.is_unique() && old.keeps_its_text()
    }

    /// Whether its first block has stayed, and it has the two equal times that `touch` gives. Neither
    /// would do alone: `scp` writes over the blocks, and `tail -f` reads in the tick of a write.
    fn was_touched_since(&self, old: &Sighting) -> bool {
        let (new, read) = (&self.seen, self.source.metadata.accessed());
        (new.born.is_some() && new.block.is_some() && new.block == old.block)
            && new.has_fine_time()
            && read.is_ok_and(|it| notes::nanos(it) == new.written)
    }

    /// Whether a program may write to it, since it does not lie beside the file that its name is of.
    fn may_be_live(&self) -> bool {
        let Sighting {
            folder,
            name,
            seed,
            inode,
            ..
        } = &self.seen;
        let live = || Path::new(folder).join(seed).metadata().ok();
        !self.source.is_packed() && (name == seed || live().is_none_or(|it| it.ino() == *inode))
    }

    /// Whether the names allow it, and the noted file has left its place.
    fn may_be_rotated_from(&self, old: &Sighting) -> bool {
        let new = &self.seen;
        if old.name == old.seed && old.seed == new.seed {
            return names::adds_to(&new.name, &old.name);
        }
        // Only counter 0 is written to, and only packing changes the time of another.
        let may_differ = new.is_unchanged_from(old)
            || names::has_counter_0(&old.name)
            || (self.source.is_packed() && !names::is_packed(&old.name));
        let is_renumbered = may_differ && names::is_renumbered(&new.name, &old.name);
        let has_suffix = (new.name.strip_prefix(&old.name)).is_some_and(|it| it.starts_with('.'));
        let has_date = new.seed != old.seed && names::adds_date(&new.name, &old.name);
        let has_counter = names::without_counter(&new.name).is_some_and(|it| it == old.name);
        if has_counter {
            return true;
        }
        let is_longer = (has_suffix || has_date) && names::adds_to(&new.name, &old.name);
        (is_longer || (is_renumbered && old.current().is_some())) && old.has_left()
    }
}

/// Whether the noted text has so many `lines` of a file that agrees with it.
fn reaches(old: &Sighting, lines: Option<u64>) -> bool {
    lines.is_some_and(|it| it <= old.opening.lines)
}

fn one_adds_to_other(this: &Sighting, other: &Sighting) -> bool {
    names::adds_to(&this.name, &other.name) || names::adds_to(&other.name, &this.name)
}

/// Of a name that adds to another: whether it could not be a peer's, as `worker-2.log` could.
fn is_rotation(longer: &Sighting, shorter: &Sighting) -> bool {
    longer.name.starts_with(&shorter.name)
        || (longer.seed == shorter.seed && names::adds_date(&longer.name, &shorter.name))
}

/// The 2 of `worker.2.log.1` or `worker.2.1.log` is the file's own, since rotation added the 1.
fn has_own_number(file: &Sighting) -> bool {
    names::inner_counter(&file.seed).is_some()
}

/// The one that has a replica's number, if the file has any.
fn numbered_name(file: &Sighting) -> &str {
    match has_own_number(file) {
        true => &file.seed,
        false => &file.name,
    }
}

fn do_numbers_differ(this: &Sighting, other: &Sighting) -> bool {
    let [these, others] = [this, other].map(|it| names::inner_counters(numbered_name(it)));
    std::iter::zip(these, others).any(|(this, other)| this != other)
}

/// Whether their names differ by a number that rotation did not give.
fn are_numbered_apart(this: &Sighting, other: &Sighting) -> bool {
    ((has_own_number(this) || has_own_number(other)) && do_numbers_differ(this, other))
        || lacks_number_of(this, other)
        || lacks_number_of(other, this)
}

/// As `worker.log.1` lacks that of `worker.2.log` or `worker.2.log.1`: no one rotation gives both
/// names. It does give `worker.log` and `worker.2.log`.
fn lacks_number_of(file: &Sighting, numbered: &Sighting) -> bool {
    let (name, other) = (
        names::without_copy_suffixes(&file.name),
        numbered_name(numbered),
    );
    names::inner_counter(name).is_none()
        && names::inner_counter(other).is_some()
        && names::without_counter(other).is_some_and(|it| it == file.seed)
        && (has_own_number(numbered) || name != file.seed)
}

/// As `web-1/job.log` and `web-2/job.log` are, or any that are first seen side by side.
fn is_on_another_machine(file: &Sighting, note: &Note) -> bool {
    names::are_folders_of_replicas(&file.folder, &note.file.folder)
        || (note.is_new && file.name == note.file.name)
}

/// Replicas that write in one tick need not be rotated in one, while a copy of a folder keeps the names.
fn is_rotated_replica(this: &Sighting, other: &Sighting) -> bool {
    this.name != other.name && names::are_folders_of_replicas(&this.folder, &other.folder)
}

fn by_inode(file: &File, note: &Note) -> bool {
    let (new, old) = (&file.seen, &note.file);
    let has_grown = new.opening.bytes > old.opening.bytes || old.opening.is_distinctive;
    // Unless a later file has had that inode.
    let is_before_next = note.until.is_none_or(|it| new.written < it);
    let is_its_last = || match new.born {
        Some(_) => is_before_next || note.has_made_way,
        // Nothing else shows that the number was used again, once the noted file was deleted.
        None => {
            let is_from_0 =
                names::has_counter_0(&old.name) && names::is_renumbered(&new.name, &old.name);
            is_before_next && (is_from_0 || file.may_be_rotated_from(old))
        }
    };
    let is_renamed = || !new.has_path_of(old) && !note.is_taken && has_grown && is_its_last();
    (new.has_inode_of(old) && new.is_unchanged_from(old))
        || (new.continues(old) && is_renamed() && file.begins_with(old))
}

fn by_text(file: &File, note: &Note, owner: &Owner) -> bool {
    let (new, old) = (&file.seen, &note.file);
    let is_distinctive = new.opening.is_distinctive && new.opening.bytes <= old.opening.bytes;
    let could_recur = !is_distinctive && !reaches(old, new.opening.unique_lines);
    if could_recur || !file.agrees_with(old) || file.is_replica_of(note) {
        return false;
    }
    let [program, seen, labelled] =
        [&new.seed, &old.seed, &note.label.name].map(|it| names::program(it));
    let is_one_service = owner.service_of(&program) == owner.service_of(&labelled);
    // Workers that start together do write the same lines in the same seconds.
    let may_be_peers =
        || !new.opening.is_unique() && new.folder == old.folder && old.keeps_its_text();
    program == seen
        || (!names::differ_in_numbers(&program, &labelled)
            && (is_one_service || one_adds_to_other(new, old))
            && !may_be_peers())
}

/// One writer does not state the same date and second again in its next file.
fn by_date(file: &File, note: &Note, files: &[File]) -> bool {
    let opening = &file.seen.opening;
    (reaches(&note.file, opening.dated_lines) || reaches(&note.file, opening.stated_lines))
        && file.agrees_with(&note.file)
        && !may_repeat_its_date(file, note)
        && has_one_writer(file, note, files)
        && !file.is_replica_of(note)
}

/// The date may be in a banner, or of a clock that starts anew with its machine. Or one path may have
/// had the files of two machines.
fn may_repeat_its_date(file: &File, note: &Note) -> bool {
    let (new, old) = (&file.seen, &note.file);
    let has_history = reaches(old, new.opening.history_lines);
    let is_before = |rotated: &Sighting, live: &Sighting| {
        // As after `sed -i.bak`, or `zcat`.
        let is_made_from_it = rotated.is_named_as_copy_of(live) && has_history;
        names::adds_to(&rotated.name, &live.name)
            && live.is_begun_after(rotated)
            && !(live.is_handled || is_made_from_it)
    };
    let is_unchanged = new.is_unchanged_from(old);
    let is_other_generation = is_before(old, new)
        || (is_before(new, old) && old.name == old.seed)
        || (note.is_taken && !is_unchanged && old.is_gone());
    // Fetched with its time, one file would have the same, unless it was touched much later.
    let is_other_fetch = [new, old]
        .iter()
        .all(|it| it.is_copy_with_time() && it.name == it.seed)
        && new.opening.digest == old.opening.digest
        && !is_unchanged
        && (!has_history || new.may_have_ended_with(old));
    is_other_generation || is_other_fetch
}

/// The names of two workers may differ only as those of two generations do. But a worker's name stays
/// with its text.
fn has_one_writer(file: &File, note: &Note, files: &[File]) -> bool {
    let (new, old) = (&file.seen, &note.file);
    if new.folder != old.folder {
        return new.name != old.name
            && !names::are_folders_of_replicas(&new.folder, &old.folder)
            && file.may_be_rotated_from(old)
            && file.may_have_been_put_away(old)
            && (names::adds_date(&new.name, &old.name) || !old.keeps_its_text());
    }
    if new.name == old.name || one_adds_to_other(new, old) {
        let is_program = |name: &String| names::program(name) == names::program(&new.seed);
        let has_moved = || !(note.may_be_a_peer_of(new) || old.keeps_its_text());
        return (is_rotation(new, old) || is_rotation(old, new) || has_moved())
            && (is_program(&old.seed) || is_program(&note.label.name));
    }
    let [this, other] = [new, old].map(|it| names::without_copy_suffixes(&it.name));
    let are_two_rotations = [this, other].iter().all(|it| it.starts_with(&new.seed))
        && !names::differ_in_numbers(this, other);
    let has_other_text = |name: &str| {
        let is_there = |it: &&File| it.seen.name == name && it.seen.folder == new.folder;
        new.lies_beside(name)
            && !files.iter().find(is_there).is_some_and(|it| {
                it.seen.opening.is_compatible(&old.opening) && it.agrees_with(old)
            })
    };
    let originals = [new, old].map(|it| names::without_backup_suffix(&it.name));
    new.seed == old.seed
        && (are_two_rotations || note.is_cut(file) || originals.into_iter().any(has_other_text))
}

fn by_last_write(file: &File, note: &Note) -> bool {
    let (new, old) = (&file.seen, &note.file);
    if !new.is_handled || !new.is_unchanged_from(old) || (note.is_taken && !new.has_path_of(old)) {
        return false;
    }
    let is_live_replicas = is_rotated_replica(new, old) && old.name == old.seed;
    if (is_live_replicas || are_numbered_apart(new, old)) && !old.has_left() {
        return false;
    }
    // Two machines' jobs write the same in the same second, but hardly in the same nanosecond.
    let are_fine = new.has_fine_time() && old.has_fine_time();
    let is_exact = are_fine && new.seed == old.seed;
    let is_beside = || new.folder == old.folder && one_adds_to_other(new, old);
    let is_related = || {
        is_exact
            || new.name == old.name
            || old.opening.is_distinctive
            || file.may_be_rotated_from(old)
    };
    let may_have_moved = || {
        let is_set_aside = names::adds_to(&new.name, &old.name) && !new.lies_beside(&old.name);
        let is_same =
            old.opening.is_distinctive || (is_exact && new.born.is_none_or(|it| it > new.written));
        new.folder == old.folder || is_set_aside || (is_same && old.current().is_none())
    };
    (new.is_named_as_copy_of(old) && (are_fine || new.folder == old.folder))
        || (is_exact && new.is_copy_with_time() && (!old.is_copy_with_time() || is_beside()))
        || (is_related() && may_have_moved() && old.has_left())
}

/// Whether a rotated file was a later one at the noted path, and not a copy that rotation made.
fn is_written_anew(file: &File, old: &Sighting, files: &[File]) -> bool {
    let new = &file.seen;
    // A rotation that copies does not rename its newest copy.
    let is_fresh_copy = |it: &File| {
        (&it.seen.folder, &it.seen.seed) == (&new.folder, &new.seed)
            && !(it.seen.name == it.seen.seed || it.source.is_packed() || it.seen.is_handled)
    };
    let is_later = match file.source.is_packed() {
        // It has not grown, and the time that packing kept is of another write.
        true => {
            new.is_copy_with_time()
                && new.opening.long.is_none()
                && new.opening.bytes == old.opening.bytes
                && new.compare_writes(old).is_gt()
        }
        false => new.is_begun_after(old) && !files.iter().any(is_fresh_copy),
    };
    is_later && old.is_gone()
}

/// The oldest file is asked first. So a rotated copy has the note before the live file, which was
/// truncated and has begun anew, can seem to have grown.
fn by_succession(file: &File, note: &Note, files: &[File]) -> bool {
    let (new, old) = (&file.seen, &note.file);
    if note.is_taken
        || note.may_be_a_peer_of(new)
        || (new.compare_writes(old).is_lt() && !new.has_inode_of(old))
        || note.until.is_some_and(|until| new.written >= until)
        || !file.begins_with(old)
    {
        return false;
    }
    // Only in a mirror does a file stay behind beside its successor, unless that is its backup.
    let is_backup = (new.is_named_as_copy_of(old) || file.source.is_packed())
        && new.opening.bytes == old.opening.bytes;
    if !is_backup && !new.is_handled && !old.has_left() {
        return false;
    }
    let is_in_place = if new.is_named_as_copy_of(old) {
        return new.folder == old.folder;
    } else if new.has_path_of(old) {
        // No other generation gets a name with a date.
        let is_dated = names::adds_date(&new.name, &new.seed);
        let is_mirror = || new.is_copy_with_time() && (is_dated || file.may_be_live());
        // A copy that was loaded before this file was emptied has stored the noted lines once more.
        let has_stood_in = |it: &File| {
            it.seen.opening.digest == old.opening.digest
                && (it.seen.folder == old.folder && names::adds_to(&it.seen.name, &old.name))
                && it.seen.written >= old.written
        };
        let is_made_up_for = || new.has_inode_of(old) && files.iter().any(has_stood_in);
        note.is_free()
            && new.opening.bytes > old.opening.bytes
            && (new.continues(old) || is_mirror() || is_made_up_for())
    } else if new.has_inode_of(old)
        || new.name == old.name
        || !file.may_be_rotated_from(old)
        || is_written_anew(file, old, files)
    {
        false
    } else {
        file.may_have_been_put_away(old)
    };
    // Renumbering keeps the order of generations, so no later one can have overtaken the noted one.
    let has_overtaken = |name: &str| {
        let counters = [&old.name, &new.name, name].map(names::counter);
        matches!(counters, [Some(a), Some(b), Some(c)] if a != b && a.cmp(&b) == b.cmp(&c))
    };
    let is_between = |it: &File| {
        (old.written + 1..new.written).contains(&it.seen.written)
            && (&it.seen.folder, &it.seen.seed) == (&new.folder, &new.seed)
            && match &it.verdict {
                Some(verdict) if verdict.label == note.label => false,
                Some(_) if it.begins_with(old) => true,
                _ => has_overtaken(&it.seen.name),
            }
    };
    is_in_place && (new.has_inode_of(old) || !files.iter().any(is_between))
}

/// Whether the file that is now `longer` has begun anew since `shorter` was written, as a generation
/// between them shows, or the last note of `file`.
fn was_emptied(shorter: &Sighting, longer: &Sighting, file: &File, files: &[File]) -> bool {
    let before = file.before.iter().filter(|it| it.has_path_of(longer));
    let mut others = files.iter().map(|it| &it.seen).chain(before);
    others.any(|it| {
        let is_a_stage = (shorter.opening.bytes..=longer.opening.bytes).contains(&it.opening.bytes)
            && it.opening.is_compatible(&longer.opening);
        (&it.folder, &it.seed) == (&longer.folder, &longer.seed)
            && (shorter.written + 1..=longer.written).contains(&it.written)
            && !is_a_stage
    })
}

/// Whether it has the noted inode under another name, and has grown or was touched. Any other write
/// may have given it the same text anew.
fn may_be_renamed(file: &File, note: &Note) -> bool {
    let (new, old) = (&file.seen, &note.file);
    // Without births only the names show that the inode was not used again.
    let is_onward = || match old.name == old.seed {
        true => new.seed == old.seed,
        false => {
            names::is_renumbered(&new.name, &old.name)
                && names::counter(&new.name) > names::counter(&old.name)
        }
    };
    let was_emptied = new.born.is_some() && note.until.is_some() && !note.has_made_way;
    new.continues(old)
        && (new.opening.bytes > old.opening.bytes || file.was_touched_since(old))
        && !(new.has_path_of(old) || note.is_taken || was_emptied)
        && (new.born.is_some() || is_onward())
}

fn by_length(file: &File, note: &Note, files: &[File]) -> bool {
    let (new, old) = (&file.seen, &note.file);
    // The note of an earlier loader does not say whether it is long.
    let long_lines = new.opening.long.as_ref().map(|it| it.0);
    if !reaches(old, new.opening.clock_lines.or(long_lines)) || !file.agrees_with(old) {
        return false;
    }
    let has_all = file.begins_with(old);
    if has_all && may_be_renamed(file, note) {
        return true;
    }
    if new.folder != old.folder {
        let has_moved =
            || has_all && !note.is_taken && new.name == old.name && old.has_left_its_folder();
        return !names::are_folders_of_replicas(&new.folder, &old.folder)
            && (has_moved() || (new.opening.has_clock && new.seed == old.seed));
    }
    if file.is_replica_of(note) {
        return false;
    }
    let is_named_after = |copy: &Sighting, original: &Sighting| {
        let is_packed = copy.seed == original.seed && names::is_packed(&copy.name);
        names::adds_to(&copy.name, &original.name) && (is_packed || is_rotation(copy, original))
    };
    // The shorter was copied from a file that was there before it, and has gone on growing.
    let is_snapshot = |shorter: &Sighting, longer: &Sighting| {
        // A mirror does not show since when, though its files may be written into.
        let is_written_into =
            longer.is_handled && !longer.is_copy_with_time() && longer.name == longer.seed;
        let since = match longer.is_copy_with_time() || is_written_into {
            true if new.opening.has_clock => 0,
            _ if is_written_into => longer.written,
            _ => longer.existed,
        };
        shorter.opening.bytes < longer.opening.bytes
            && is_named_after(shorter, longer)
            && (since..=longer.written).contains(&shorter.written)
            && !was_emptied(shorter, longer, file, files)
    };
    // An earlier generation would be older than the live file.
    let is_later_copy = new.opening.digest == old.opening.digest
        && old.name == old.seed
        && is_named_after(new, old)
        && new.written >= old.written;
    let is_copy_of_present =
        is_later_copy || is_snapshot(old, new) || (old.is_named_as_copy_of(new) && has_all);
    // It stayed behind in a mirror, and an earlier loader dropped its note for that of its successor.
    let is_left_behind = note.label.former.is_some()
        && new.name == new.seed
        && names::adds_to(&old.name, &new.name)
        && new.written <= old.written;
    // A file hardly grows once it has a counter, so a longer one that is renamed to that is the next.
    let is_next_generation = new.opening.bytes > old.opening.bytes
        && names::counter(&new.name).is_some_and(|it| it > 0)
        && !(file.may_be_live() || new.has_inode_of(old) || new.is_copy_with_time());
    (has_all && new.name == old.name && note.is_free() && !is_next_generation)
        || is_left_behind
        || (new.is_named_as_copy_of(old) && note.is_free())
        || (names::without_backup_suffix(&new.name) == old.name && new.name != old.name)
        || is_snapshot(new, old)
        || (new.opening.has_clock
            && has_all
            && !note.is_taken
            && old.name != old.seed
            && old.has_left())
        || (is_copy_of_present && !old.has_left())
}
