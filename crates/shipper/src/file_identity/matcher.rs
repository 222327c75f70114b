//! Finds the known file for which the evidence holds, or makes a new label, and records either.

use std::{
    collections::{HashMap, HashSet},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    time::Duration,
};

use itertools::Itertools;
use stratum_model::{Nanos, SECOND};

use super::{
    evidence::Candidate,
    fingerprint::Fingerprint,
    known_file::{FileId, KnownFile},
    names,
    observation::{FileObservation, machine_name, now},
    state::Transaction,
    uid::Label,
};
use crate::source::Source;

/// No rotation takes so long to copy or pack a file that it is worth waiting for.
const COPYING_MAX: Nanos = 60 * SECOND;

/// What the caller knows beside the files.
#[derive(Default)]
pub struct Context {
    /// A file that rotation may be making is judged once it has stood still for so long.
    pub settling: Duration,
    /// The files that the caller has open, and will see leave.
    pub watched: HashSet<FileId>,
    /// The files are those that their programs write to, and not ones that were fetched.
    pub is_following: bool,
}

pub enum Decision {
    Known(Box<KnownFile>, Option<u64>),
    Empty,
    Unsettled,
}

pub struct Matcher<'a, 's> {
    state: &'a mut Transaction<'s>,
    context: &'a Context,
    /// Both may list a file that has since changed. A text without a whole line has an empty key.
    by_inode: HashMap<u64, Vec<FileId>>,
    by_first_line: HashMap<String, Vec<FileId>>,
    /// These were just found in their places.
    present: HashSet<FileId>,
}

fn first_line_of(text: &Fingerprint) -> &str {
    text.checkpoints.first().map_or("", |it| &it.digest)
}

impl<'a, 's> Matcher<'a, 's> {
    pub fn new(state: &'a mut Transaction<'s>, context: &'a Context) -> Self {
        let files = || state.files().values();
        let first_line = |it: &KnownFile| (first_line_of(&it.text).to_owned(), it.id);
        Self {
            by_inode: files().map(|it| (it.seen.inode, it.id)).into_group_map(),
            by_first_line: files().map(first_line).into_group_map(),
            present: HashSet::new(),
            state,
            context,
        }
    }

    pub fn candidate(&self, source: Source, given: &Path) -> io::Result<Candidate> {
        let known = self.with_inode(source.metadata.ino());
        Candidate::of(source, given, known)
    }

    fn with_inode(&self, inode: u64) -> impl Iterator<Item = &KnownFile> {
        let ids = self.by_inode.get(&inode).into_iter().flatten();
        ids.map(|it| &self.state.files()[it])
    }

    /// Of the known files that `file` may have lines of and for which `holds`, the one with most text.
    fn best(&self, file: &Candidate, holds: impl Fn(&KnownFile) -> bool) -> Option<KnownFile> {
        let keys = [first_line_of(&file.text), ""].into_iter().dedup();
        let ids = keys.filter_map(|it| self.by_first_line.get(it)).flatten();
        let known = ids.map(|it| &self.state.files()[it]).filter(|it| holds(it));
        // Of equal ones, rotation has more likely made this of the latest.
        (known.max_by_key(|it| (it.text.whole.bytes, it.seen.written))).cloned()
    }

    /// A follower watches a file from when it is identified.
    fn is_watched(&self, known: &KnownFile) -> bool {
        self.context.watched.contains(&known.id)
            || (self.context.is_following && self.present.contains(&known.id))
    }

    /// Also notes which known files this inode no longer has.
    pub fn by_inode(&mut self, file: &Candidate) -> Option<Decision> {
        let known = self.with_inode(file.seen.inode).cloned();
        let known = known.filter(|it| !it.is_emptied && file.seen.has_inode_of(&it.seen));
        let (same, others): (Vec<_>, Vec<_>) = known.partition(|it| {
            file.is_same_file(it) || (self.context.is_following && file.is_same_log(it))
        });
        if file.error.borrow().is_some() {
            return Some(Decision::Unsettled);
        }
        for other in others {
            self.state.put(KnownFile {
                is_emptied: true,
                ..other
            });
        }
        match same.into_iter().max_by_key(|it| it.text.whole.bytes) {
            Some(same) => Some(self.keep(file, same, None)),
            None if file.source.length == 0 => Some(Decision::Empty),
            None if file.is_cut_short && self.is_fresh(file) => Some(Decision::Unsettled),
            None => None,
        }
    }

    pub fn by_succession(&mut self, file: &Candidate) -> Option<Decision> {
        let known = self.predecessor(file, |it| !self.present.contains(&it.id))?;
        Some(self.keep(file, known, None))
    }

    /// Among the known files for which `holds`.
    fn predecessor(
        &self,
        file: &Candidate,
        holds: impl Fn(&KnownFile) -> bool,
    ) -> Option<KnownFile> {
        self.best(file, |it| {
            file.text.may_overlap(&it.text)
                && holds(it)
                && file.is_successor_of(it, self.is_watched(it), || self.has_rival(file, it))
        })
    }

    /// Whether another known file shows that `file` may only look like the successor of `known`, which left as it
    /// came: that one has the label and text of `known`, or `file` was made of that one.
    fn has_rival(&self, file: &Candidate, known: &KnownFile) -> bool {
        let is_rival = |it: &KnownFile| {
            (it.label == known.label && it.text == known.text) || file.has_kept_time_of(it)
        };
        (self.best(file, |it| it.id != known.id && is_rival(it))).is_some()
    }

    pub fn by_any_rule(&mut self, file: &Candidate) -> Decision {
        let overlapping = |holds: &dyn Fn(&KnownFile) -> bool| {
            self.best(file, |it| file.text.may_overlap(&it.text) && holds(it))
        };
        // Half an archive has no time yet by which it could be known.
        if (self.is_fresh(file) || file.is_cut_short)
            && let Some(original) = overlapping(&|it| file.may_be_made_of(it, self.is_watched(it)))
        {
            if !self.is_fresh(file) {
                let name = &original.seen.name;
                let why = format!("it is an unfinished archive of {name}, so it is left out");
                file.error.replace(Some(io::Error::other(why)));
            }
            return Decision::Unsettled;
        }
        let is_being_copied = |it: &KnownFile| {
            self.is_watched(it) && file.may_be_made_of(it, true) && file.is_being_copied_from(it)
        };
        if overlapping(&is_being_copied).is_some() {
            return Decision::Unsettled;
        }
        // Its original may have been found in this very call, and have been deleted since.
        if let Some(predecessor) = self.predecessor(file, |_| true) {
            return self.keep(file, predecessor, None);
        }
        let original = overlapping(&|it| {
            file.is_copy_of(it) || (self.context.is_following && file.is_later_copy_of(it))
        })
        .or_else(|| {
            self.best(file, |it| {
                file.has_unique_text_of(it) && !file.is_twin_of(it)
            })
        });
        if let Some(mut original) = original {
            if !original.seen.has_path_of(&file.seen) {
                original.id = rand::random();
            }
            return self.keep(file, original, None);
        }
        let is_related = |it: &KnownFile| {
            (it.seen.folder == file.seen.folder
                || it.text.whole == file.text.whole
                || names::extends(&file.seen.name, &it.seen.name))
                && names::program(&it.label.name) == names::program(&file.original_name)
        };
        let alike = overlapping(&|it| is_related(it) && file.agrees_with(it));
        let repeated_lines = alike.map(|it| it.text.whole.lines.min(file.text.whole.lines));
        let is_twin = self.best(file, |it| file.is_twin_of(it)).is_some();
        let known = KnownFile::new(
            new_label(file, is_twin),
            file.seen.clone(),
            file.text.clone(),
        );
        self.keep(file, known, repeated_lines)
    }

    /// Whether it was changed a moment ago, and is young enough to be a copy in the making.
    fn is_fresh(&self, file: &Candidate) -> bool {
        let (settling, seen) = (self.context.settling.as_nanos() as Nanos, &file.seen);
        (now() - seen.changed).abs() < settling
            && seen.born.is_none_or(|it| now() - it < COPYING_MAX)
    }

    /// Records that `known` now has this file's inode and text.
    fn keep(&mut self, file: &Candidate, mut known: KnownFile, repeated: Option<u64>) -> Decision {
        let shared = file.overlap(&known).lines();
        if file.error.borrow().is_some() {
            return Decision::Unsettled;
        }
        (known.sent_lines.values_mut()).for_each(|it| *it = shared.min(*it));
        // A load records a text before it sends it. A follower sends further than it has recorded.
        let is_recorded =
            !known.was_followed() && known.followed_by.is_none() && known.label.imported.is_none();
        let sent = if is_recorded { &known.text } else { &file.text };
        known.earlier_lines.get_or_insert(sent.whole.lines);
        if let Some(imported) = &mut known.label.imported {
            imported.lines.get_or_insert(file.text.whole.lines);
            imported.earlier_lines.get_or_insert(file.text.whole.lines);
        }
        let mut known = KnownFile {
            seen: file.seen.clone(),
            text: file.text.clone(),
            is_emptied: false,
            has_unread_text: false,
            // A follower may have opened it just before it was deleted.
            left_at: (file.source.metadata.nlink() == 0).then(now),
            ..known
        };
        known.note_if_timed();
        let ids = self.by_first_line.entry(first_line_of(&known.text).into());
        let ids = ids.or_default();
        if !ids.contains(&known.id) {
            ids.push(known.id);
        }
        self.present.insert(known.id);
        self.state.put(known.clone());
        Decision::Known(Box::new(known), repeated)
    }
}

fn new_label(file: &Candidate, is_twin: bool) -> Label {
    let FileObservation {
        inode,
        born,
        changed,
        ..
    } = file.seen;
    let mark = match file.text.unique.as_ref().filter(|_| !is_twin) {
        Some(unique) => format!("{} {}", unique.digest, names::program(&file.original_name)),
        None => {
            // Without a birth, two machines' inodes and times could be equal. But the name of a
            // container changes, so it is not used otherwise.
            let machine = born.is_none().then(machine_name).flatten();
            let machine = machine.unwrap_or_default();
            let digest = &file.text.whole.digest;
            format!("{digest} {inode} {born:?} {changed} {machine}")
        }
    };
    Label {
        name: file.original_name.clone(),
        mark,
        is_twin,
        imported: None,
    }
}
