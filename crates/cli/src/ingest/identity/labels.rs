//! Gives each file of a run a label, which tells its opening from those of other files.
//!
//! 1. For each kind of [`Evidence`] in turn, each file without a label, oldest first, takes that of
//!    the nearest note for which the evidence holds.
//! 2. Each other file gets a new one, unless it is a copy of one that just did. A mark that is made
//!    of the text is the same on every machine. Only text that could not recur, and the first file
//!    with some long text, get such a mark. Any other's is made of its inode and its times.
//!
//! Invariant: two files have one label only if some evidence joins them. In doubt, lines are kept.

use std::{cmp::Reverse, os::unix::fs::MetadataExt};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{
    File, Owner,
    evidence::Evidence,
    import::Former,
    names,
    notes::{self, Note, Notes, Sighting},
    opening::HASHED_LINES_MIN,
};

/// A file keeps its label for good, and its copies share it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Label {
    /// Of the first file that had it, before rotation.
    pub name: String,
    pub mark: String,
    /// So many lines have the mark, however short the opening is.
    pub lines: u64,
    pub former: Option<Former>,
}

impl PartialEq for Label {
    fn eq(&self, other: &Self) -> bool {
        self.mark == other.mark && self.name == other.name
    }
}

pub struct Verdict {
    pub label: Label,
    /// Its lines have no mark from where its text is long.
    pub has_claim: bool,
    pub doubt: Option<Doubt>,
}

/// What the user is told, since the decision may be wrong.
#[derive(Clone, Copy)]
pub enum Doubt {
    /// Another file began with the same lines, and so many are stored again.
    TakenForNew(u64),
    /// It shares so many lines with a file that was seen before.
    TakenForCopy(u64),
    /// The notes have only so many lines of its text, which might recur. If the node has more, it is taken for a copy.
    Unnoted(u64),
}

/// What a file has from the note whose label it takes.
struct Heritage {
    is_taken: bool,
    is_new: bool,
    lines: u64,
}

struct Labelling<'a> {
    files: &'a mut [File],
    notes: &'a mut Notes,
    owner: &'a Owner,
    /// For each file, the notes that it does not contradict, among so many first ones.
    candidates: Vec<(Vec<usize>, usize)>,
}

/// Gives each file its verdict, and notes it.
pub fn assign(files: &mut [File], notes: &mut Notes, owner: &Owner) {
    let mut order = (0..files.len()).collect_vec();
    let mut this = Labelling {
        candidates: vec![Default::default(); files.len()],
        files,
        notes,
        owner,
    };
    for at in 0..this.files.len() {
        let (candidates, seen) = (this.candidates(at), &mut this.files[at].seen);
        let earlier = candidates.iter().map(|it| &this.notes.all[*it].file);
        let same_inode = earlier.filter(|it| it.has_inode_of(seen)).collect_vec();
        if !same_inode.is_empty() {
            let stages = same_inode.iter().filter(|it| !seen.is_rewrite_of(it));
            seen.existed = stages.map(|it| it.existed).fold(seen.written, u64::min);
        }
        let at_path = this.notes.positions_at(&seen.path());
        let newest = (at_path.iter().map(|it| &this.notes.all[*it])).find(|it| it.until.is_none());
        this.files[at].before = newest.map(|it| it.file.clone());
    }
    order.sort_by_key(|at| {
        (
            this.files[*at].seen.written,
            Reverse(this.files[*at].seen.name.len()),
        )
    });
    for evidence in Evidence::ALL {
        for (is_local, at) in [true, false].into_iter().cartesian_product(&order) {
            this.offer(*at, evidence, is_local);
        }
    }
    // The shortest name is the one that copies add to. But of generations, the oldest must claim the text.
    order.sort_by_key(|at| {
        let Sighting {
            opening,
            written,
            name,
            ..
        } = &this.files[*at].seen;
        let is_dated =
            opening.is_distinctive || (opening.dated_lines.is_some() && opening.long.is_none());
        ((!is_dated).then_some(*written), name.len())
    });
    for at in order {
        for evidence in Evidence::ALL {
            this.offer(at, evidence, false);
        }
        if this.files[at].verdict.is_none() {
            this.label_anew(at);
        }
    }
}

impl Labelling<'_> {
    fn candidates(&mut self, at: usize) -> Vec<usize> {
        let ((found, checked), all) = (&mut self.candidates[at], &self.notes.all);
        let opening = &self.files[at].seen.opening;
        found.extend(
            (*checked..all.len()).filter(|it| all[*it].file.opening.is_compatible(opening)),
        );
        *checked = all.len();
        found.retain(|it| !all[*it].is_dropped);
        found.clone()
    }

    /// If `is_local`, only the notes of the file's own folder count.
    fn offer(&mut self, at: usize, evidence: Evidence, is_local: bool) {
        if self.files[at].verdict.is_some() {
            return;
        }
        let (candidates, file) = (self.candidates(at), &self.files[at]);
        let new = &file.seen;
        let fits = |it: &usize| {
            let note = &self.notes.all[*it];
            (!is_local || note.file.folder == new.folder)
                && evidence.holds(file, note, self.files, self.owner)
        };
        let nearness = |it: &usize| {
            let old = &self.notes.all[*it].file;
            let place = (
                new.has_path_of(old),
                new.folder == old.folder,
                new.is_named_as_copy_of(old),
                new.opening.is_distinctive && new.name.starts_with(&old.name),
            );
            (
                place,
                new.seed == old.seed,
                old.opening.bytes,
                Reverse(old.written),
            )
        };
        let Some(best) = candidates.iter().copied().filter(fits).max_by_key(nearness) else {
            return;
        };
        let own = &self.notes.all[best];
        let mut label = own.label.clone();
        // Files that were told apart while they were short stay so, if they go on in lockstep.
        let is_in_lockstep = |other: &Note| {
            let were_told_apart = own.label.former.is_none()
                && (new.opening.is_steady || file.may_be_replica_of(other));
            other.label != own.label
                && other.file.opening.digest == new.opening.digest
                && (file.is_replica_of(other) || (were_told_apart && other.file.seed == new.seed))
        };
        let has_become_distinctive = new.opening.is_distinctive && !own.file.opening.is_distinctive;
        if has_become_distinctive
            && candidates
                .iter()
                .any(|it| is_in_lockstep(&self.notes.all[*it]))
        {
            label.lines = u64::MAX;
        }
        // An earlier loader left out this replica's lines, so they are stored now.
        let could_recur =
            !new.opening.is_unique() && (new.opening.is_steady || !new.opening.is_distinctive);
        let was_left_out = (label.former.take_if(|it| it.is_replicas && could_recur)).is_some();
        if was_left_out && new.opening.is_distinctive {
            label.lines = u64::MAX;
        }
        let is_presumed = evidence == Evidence::Length
            || (evidence == Evidence::Text && file.may_be_replica_of(own));
        let note = &mut self.notes.all[best];
        let old = &note.file;
        let heritage = Heritage {
            is_taken: note.is_taken && new.has_path_of(old) && new.is_unchanged_from(old),
            is_new: note.is_new,
            lines: old.opening.lines,
        };
        // A copy that is no rotation leaves the note to its file.
        let is_spare =
            evidence == Evidence::Length || new.name == old.name || new.is_named_as_copy_of(old);
        let is_still_there = || old.current().is_some_and(|it| it.ino() == old.inode);
        note.is_taken |= !(new.has_path_of(old) || (is_spare && is_still_there()));
        let shared = new.opening.lines.min(old.opening.lines);
        let doubt = (was_left_out.then_some(Doubt::TakenForNew(shared)))
            .or(is_presumed.then_some(Doubt::TakenForCopy(shared)));
        self.give(at, label, heritage, doubt);
    }

    fn label_anew(&mut self, at: usize) {
        let (candidates, file) = (self.candidates(at), &self.files[at]);
        let Sighting {
            seed,
            inode,
            born,
            written,
            opening,
            ..
        } = &file.seen;
        let mut label = Label {
            name: seed.clone(),
            mark: format!("{} {written} {inode} {born:?}", opening.digest),
            lines: 0,
            former: None,
        };
        let others = candidates.iter().map(|it| &self.notes.all[*it].file);
        let is_related = |it: &Sighting| {
            names::program(&it.seed) == names::program(seed) || it.has_inode_of(&file.seen)
        };
        let alike = others.filter(|it| file.agrees_with(it) && is_related(it));
        let mut doubt = alike
            .map(|it| it.opening.lines.min(opening.lines))
            .max()
            .map(Doubt::TakenForNew);
        let mut notes = candidates.iter().map(|it| &self.notes.all[*it]);
        if opening.is_distinctive
            && notes.any(|it| file.agrees_with(&it.file) && file.is_replica_of(it))
        {
            label.mark = format!("{} {}", opening.digest, file.seen.path().display());
            label.lines = u64::MAX;
        } else if opening.is_distinctive {
            let program = names::program(seed);
            label.mark = format!("{} {program}", opening.digest);
            doubt = opening.is_steady.then_some(Doubt::Unnoted(0));
            // Against the odds, another file has this opening, and parts from this one soon after.
            let start = opening.hashes.get(..opening.lines as usize);
            let is_twin = |it: &Note| {
                start.is_some_and(|start| it.file.opening.hashes.starts_with(start))
                    && !it.file.opening.is_compatible(opening)
                    && names::program(&it.label.name) == program
            };
            if self.notes.all.iter().any(is_twin) {
                let hashes = opening.hashes.iter().flat_map(|it| it.to_le_bytes());
                label.mark += &blake3::hash(&hashes.collect_vec()).to_hex()[..32];
                label.lines = HASHED_LINES_MIN as u64;
            }
        } else if let Some(key) = claim_key(&file.seen, &label)
            && !self.is_contested(at, &label)
            && !self
                .notes
                .claims(&self.files[at].seen.opening)
                .contains_key(&key)
        {
            label.mark = key;
        }
        let heritage = Heritage {
            is_taken: false,
            is_new: true,
            lines: 0,
        };
        self.give(at, label, heritage, doubt);
    }

    /// Whether an earlier loader may have stored another file with the same long text.
    fn is_contested(&mut self, at: usize, label: &Label) -> bool {
        let others = self
            .candidates(at)
            .into_iter()
            .map(|it| &self.notes.all[it]);
        let mut others = others.filter(|it| it.label.former.is_some() && it.label != *label);
        let long = self.files[at]
            .seen
            .opening
            .long
            .as_ref()
            .map_or(0, |it| it.0);
        let lines = HASHED_LINES_MIN.min(long as usize);
        others.any(|it| it.label.name == label.name && it.file.opening.hashes.len() >= lines)
    }

    fn give(&mut self, at: usize, label: Label, heritage: Heritage, mut doubt: Option<Doubt>) {
        let mut has_claim = false;
        if let Some(key) = claim_key(&self.files[at].seen, &label) {
            let (is_contested, opening) =
                (self.is_contested(at, &label), &self.files[at].seen.opening);
            let holder = self.notes.claims(opening).entry(key).or_insert_with(|| {
                // A text that goes on to be distinctive may be a banner, so nobody may claim it.
                if opening.is_distinctive || is_contested {
                    return String::new();
                }
                doubt = doubt.or(label
                    .former
                    .is_none()
                    .then_some(Doubt::Unnoted(heritage.lines)));
                label.mark.clone()
            });
            has_claim = *holder == label.mark;
        }
        let file = &mut self.files[at];
        for position in self.notes.positions_at(&file.seen.path()) {
            let old = &mut self.notes.all[position];
            old.is_dropped |= old.label == label
                && (file.begins_with(&old.file) || !old.file.opening.is_distinctive);
        }
        self.notes.add(Note {
            file: file.seen.clone(),
            label: label.clone(),
            until: None,
            has_made_way: false,
            is_taken: heritage.is_taken,
            is_new: heritage.is_new,
            is_dropped: false,
            day: notes::today(),
        });
        file.verdict = Some(Verdict {
            label,
            has_claim,
            doubt,
        });
    }
}

fn claim_key(file: &Sighting, label: &Label) -> Option<String> {
    let (_, digest) = file.opening.long.as_ref()?;
    Some(format!("{digest} long {}", label.name))
}
