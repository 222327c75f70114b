//! Remembers how files began, to tell apart those of one name that begin alike.
//!
//! `generations` compares a file with those beside it. For those that are overwritten, gone or in
//! other folders, this machine keeps a note of each generation: its `opening`, where it was last
//! sighted, and the marks of its lines. Loading a file takes two steps:
//!
//! 1. Find its note. A file that parts from a note is not that one. If one is the start of the
//!    other, a time in their shared lines decides, and otherwise `sighting` does. Where that is in
//!    doubt, a short opening counts as new, since a double does less harm than a loss. A long one
//!    counts as a copy, if it is known to be the other's start. The user is told of both.
//! 2. Choose marks for the lines that the note lacks. A line keeps its mark for good, whatever
//!    becomes of the files beside it.
//!
//! Invariant: a line has the mark that it would have without notes, unless another generation has
//! that uid. So once the notes are lost, it is known as that one's line, and is not doubled.

use std::{
    collections::BTreeSet,
    env,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use stratum_model::Nanos;

use super::{
    generations::{self, Neighbours, SharedOpening},
    opening::{self, Opening, Reading},
    sighting::{self, Likeness, Sighting},
    text_line::Calendar,
};

/// The notes of a name are spread over so many files, by their first lines.
const FILES: u32 = 256;
/// In each file. Those that were used longest ago are forgotten.
const NOTES_MAX: usize = 1_000;
/// Of each note: one for each folder and each backup in which the generation was found.
const SIGHTINGS_MAX: usize = 16;
/// A run may still have been reading a file so long after it looked up its note.
const READING_MAX: Duration = Duration::from_secs(600);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Note {
    #[serde(flatten)]
    opening: Opening,
    /// Its name, if nothing but the date in that can tell it from another generation.
    dated_name: Option<String>,
    /// The marks as 646a48f and older wrote them: for the lines that it shared with the earlier
    /// generations beside it, and with other notes.
    beside: Option<SharedOpening>,
    shared: Option<SharedOpening>,
    marks: Vec<SharedOpening>,
    sightings: Vec<Sighting>,
    /// The digests of shorter files that were taken for copies, and stay so when this one is gone.
    starts: Vec<String>,
    /// The digest that it had before it last grew. `copytruncate` may have copied just that much.
    previous: Option<String>,
    /// If 646a48f made this note: the end of its last run. See [`Calendar::misread_until`].
    misread_until: Option<Nanos>,
}

/// What the notes say of a file.
#[derive(Default)]
pub struct Verdict {
    pub marks: Vec<SharedOpening>,
    /// So many first lines are taken for a copy of stored ones, though they might be new.
    pub presumed_lines: u64,
    /// So many are taken for new ones, though they might be a copy of stored ones.
    pub repeated_lines: u64,
    pub misread_until: Option<Nanos>,
    /// When this build first loaded a file of this name with these notes. `None` is now.
    pub first_load: Option<Nanos>,
}

/// The file that is being loaded.
struct Loaded<'a> {
    path: &'a Path,
    reading: Reading,
    sighting: Sighting,
    dated_name: Option<String>,
    neighbours: &'a Neighbours,
    live_written: Option<u64>,
    /// At the latest, the end of the last run of 646a48f for a file of this name.
    old_runs_end: SystemTime,
}

/// A note that may be that of the file.
struct Match {
    likeness: Likeness,
    /// How many they share.
    lines: u64,
    /// When the file of the note had last been written.
    written: u64,
}

pub fn default_folder() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
    let state = (state.map(PathBuf::from)).or_else(|| Some(env::home_dir()?.join(".local/state")));
    Some(state?.join("stratum"))
}

/// Finds or makes the note of `path` among those in `folder`.
pub fn consult(
    folder: &Path,
    path: &Path,
    neighbours: &Neighbours,
    calendar: Calendar,
) -> io::Result<Verdict> {
    fs::create_dir_all(folder)?;
    // Runs side by side must give a file the same marks, and must see it grow in order.
    // 646a48f truncated the lock in each run. This leaves its time alone, so that it dates the last.
    let lock = (File::options().create(true).append(true)).open(folder.join("lock"))?;
    lock.lock()?;
    // Whoever loads a file says if it cannot be read.
    let Ok(Some(first_hash)) = opening::first_hash(path) else {
        return Ok(Verdict::default());
    };
    let notes_path = folder.join((first_hash % FILES).to_string());
    let mut notes: Vec<Note> = read(&notes_path);
    let place = blake3::hash(sighting::folder_of(path)?.as_os_str().as_encoded_bytes());
    let live_path = folder.join(format!("live-{}", &place.to_hex()[..16]));

    let reading = Reading::of(path, calendar, notes.iter().map(|it| &it.opening))?;
    let file = Loaded {
        path,
        sighting: Sighting::of(path, reading.opening.bytes)?,
        dated_name: generations::dated_name(path).filter(|_| reading.untimed_lines.is_none()),
        reading,
        neighbours,
        live_written: read(&live_path),
        old_runs_end: SystemTime::now().min(lock.metadata()?.modified()? + READING_MAX),
    };
    let mut verdict = file.add_to(&mut notes);
    let first_load_path = folder.join("first-load");
    verdict.first_load = read(&first_load_path);
    if verdict.first_load.is_none() {
        write(&first_load_path, &sighting::nanos(SystemTime::now()))?;
    }
    write(&notes_path, &notes)?;
    if file.sighting.is_live() {
        write(&live_path, &file.sighting.written)?;
    }
    Ok(verdict)
}

fn read<T: Default + for<'a> Deserialize<'a>>(path: &Path) -> T {
    serde_json::from_slice(&fs::read(path).unwrap_or_default()).unwrap_or_default()
}

fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let draft = path.with_extension("new");
    fs::write(&draft, serde_json::to_vec(value)?)?;
    fs::rename(draft, path)
}

impl Note {
    fn marks(&self) -> impl Iterator<Item = &SharedOpening> {
        self.beside.iter().chain(&self.shared).chain(&self.marks)
    }

    fn mark_of(&self, line: u64) -> Option<&str> {
        let opening = self.marks().find(|it| it.lines.contains(&line))?;
        Some(&opening.mark)
    }
}

impl Loaded<'_> {
    fn add_to(&self, notes: &mut Vec<Note>) -> Verdict {
        let matches = notes.iter().map(|note| self.match_with(note)).enumerate();
        let (weak, matches): (Vec<_>, Vec<_>) = matches
            .filter_map(|(index, it)| Some((index, it?)))
            .partition(|(index, it)| {
                it.likeness == Likeness::Doubtful
                    && !(self.reading.is_long(it.lines) && self.agrees_to_the_end(&notes[*index]))
            });
        let best = (matches.into_iter())
            // Among guesses, the more text they share the better.
            .max_by_key(|(_, it)| {
                (
                    it.likeness.max(Likeness::Presumed),
                    it.lines,
                    it.likeness,
                    it.written,
                )
            });
        let repeated_lines = (weak.iter().map(|(_, it)| it.lines).max()).filter(|_| best.is_none());
        let mut note = match &best {
            Some((index, _)) => notes.remove(*index),
            None => Note {
                dated_name: self.dated_name.clone(),
                ..Note::default()
            },
        };
        if best.is_some() && note.sightings.is_empty() {
            (note.misread_until).get_or_insert(sighting::nanos(self.old_runs_end) as Nanos);
        }
        let guess = best
            .map(|it| it.1)
            .filter(|it| it.likeness <= Likeness::Presumed);
        if self.reading.extends(&note.opening) {
            self.mark_new_lines(&mut note, notes);
            let shorter = std::mem::replace(&mut note.opening, self.reading.opening.clone());
            note.previous = Some(shorter.digest);
        }
        // A part of the text must not take the note from the file that has all of it.
        let is_part =
            |it: &Match| it.likeness == Likeness::Doubtful && it.lines < note.opening.lines();
        if !guess.as_ref().is_some_and(is_part) {
            self.record_sighting(&mut note, notes);
        } else if !note.starts.contains(&self.reading.opening.digest) {
            note.starts.push(self.reading.opening.digest.clone());
            (note.starts).drain(..note.starts.len().saturating_sub(SIGHTINGS_MAX));
        }
        let mut marks = note.marks().cloned().collect_vec();
        // The file may grow while it is being loaded.
        marks.extend(self.neighbours.shared.clone().map(|it| SharedOpening {
            lines: note.opening.lines()..it.lines.end,
            ..it
        }));
        let misread_until = note.misread_until;
        notes.push(note);
        notes.drain(..notes.len().saturating_sub(NOTES_MAX));
        Verdict {
            marks,
            presumed_lines: guess.map_or(0, |it| it.lines),
            repeated_lines: repeated_lines.unwrap_or(0),
            misread_until,
            first_load: None,
        }
    }

    /// As far as the shorter of the two goes. A note cannot tell that of every length, but its file may
    /// still be there. A copy that is being made is not held to this, or it would be stored again.
    fn agrees_to_the_end(&self, note: &Note) -> bool {
        let mut places = (note.sightings.iter()).map(|it| Path::new(&it.folder).join(&it.name));
        !self.reading.may_part_unseen(&note.opening)
            || self.reading.is_unfinished()
            || (note.starts.iter().chain(&note.previous)).contains(&self.reading.opening.digest)
            || places.any(|it| opening::is_start_of(self.path, &it))
    }

    fn lines_shared_with(&self, note: &Note) -> u64 {
        self.reading.lines_shared_with(&note.opening)
    }

    /// `None` if `note` is another generation's.
    fn match_with(&self, note: &Note) -> Option<Match> {
        let names = self.dated_name.as_ref().zip(note.dated_name.as_ref());
        if !self.reading.may_be(&note.opening) || names.is_some_and(|(this, other)| this != other) {
            return None;
        }
        let lines = self.reading.lines_known_shared_with(&note.opening);
        if self.reading.untimed_lines.is_some_and(|it| it < lines) {
            return Some(Match {
                likeness: Likeness::SameEvents,
                lines,
                written: 0,
            });
        }
        let likenesses = note.sightings.iter().map(|seen| {
            let likeness =
                (self.sighting).likeness(seen, lines, self.neighbours, self.live_written);
            (likeness, seen.written)
        });
        let (likeness, written) = likenesses
            .max()
            .unwrap_or_else(|| (self.likeness_to_old(note, lines), 0));
        (likeness > Likeness::Other).then_some(Match {
            likeness,
            lines,
            written,
        })
    }

    /// 646a48f and older kept no sightings, and might share a note between generations. It goes to
    /// the first that has all its lines, and that they would have given its marks.
    fn likeness_to_old(&self, note: &Note, lines: u64) -> Likeness {
        let besides = [&self.neighbours.shared, &note.beside].map(Option::as_ref);
        let [this, other] = besides.map(|it| it.map(|it| &it.mark));
        let has_marks = this == other || besides.iter().flatten().all(|it| it.lines.end < lines);
        match (has_marks, lines == note.opening.lines()) {
            (true, true) => Likeness::Grown,
            (true, false) => Likeness::Doubtful,
            (false, _) => Likeness::Other,
        }
    }

    fn mark_new_lines(&self, note: &mut Note, others: &[Note]) {
        let lines = self.lines_shared_with(note)..self.reading.opening.lines();
        let shared = others.iter().map(|it| (it, self.lines_shared_with(it)));
        let shared = shared.filter(|it| it.1 > lines.start).collect_vec();
        let beside = self.neighbours.shared.as_ref();
        // Between two of these, every line fares alike.
        let bounds = (shared.iter().flat_map(|(other, _)| other.marks()))
            .chain(beside)
            .flat_map(|it| [it.lines.start, it.lines.end])
            .chain(shared.iter().map(|it| it.1))
            .filter(|it| lines.contains(it))
            .chain([lines.start, lines.end]);
        // A forgotten note may have had any uid.
        let has_forgotten = others.len() + 1 >= NOTES_MAX;
        let own_mark = self.own_mark(others, has_forgotten);
        for (start, end) in BTreeSet::from_iter(bounds).into_iter().tuple_windows() {
            let usual = beside.filter(|it| start < it.lines.end).map(|it| &*it.mark);
            let is_taken = (shared.iter())
                .any(|(it, lines)| start < *lines && (has_forgotten || it.mark_of(start) == usual));
            let Some(mark) = is_taken.then_some(&*own_mark).or(usual) else {
                continue;
            };
            match note.marks.last_mut() {
                Some(last) if last.mark == mark && last.lines.end == start => last.lines.end = end,
                _ => note.marks.push(SharedOpening {
                    lines: start..end,
                    mark: mark.to_owned(),
                }),
            }
        }
    }

    /// One that none of `others` has. It is made of the lines as far as the first that they lack,
    /// if there is one, so that another machine finds the same.
    fn own_mark(&self, others: &[Note], has_forgotten: bool) -> String {
        let shared = others.iter().map(|it| self.lines_shared_with(it)).max();
        let (shared, hashes) = (shared.unwrap_or(0) as usize, &self.reading.opening.hashes);
        let bytes = hashes
            .iter()
            .take(shared + 1)
            .flat_map(|it| it.to_le_bytes());
        let hash = blake3::hash(&bytes.collect_vec());
        let mut mark = format!("{:?} {}", self.dated_name, &hash.to_hex()[..16]);
        if has_forgotten || (shared >= hashes.len() && self.dated_name.is_none()) {
            mark += &format!(" {}", self.sighting.written);
        }
        while (others.iter().flat_map(Note::marks)).any(|it| it.mark == mark) {
            mark.push('+');
        }
        mark
    }

    fn record_sighting(&self, note: &mut Note, others: &mut [Note]) {
        let now = &self.sighting;
        for seen in others.iter_mut().flat_map(|it| &mut it.sightings) {
            if seen.has_inode_of(now) {
                seen.inode = None;
            }
        }
        let is_copy = |it: &Sighting| self.neighbours.copies.contains(&it.name);
        note.sightings.retain(|it| {
            it.folder != now.folder || (it.name != now.name && (is_copy(it) || is_copy(now)))
        });
        note.sightings.push(now.clone());
        (note.sightings).drain(..note.sightings.len().saturating_sub(SIGHTINGS_MAX));
    }
}
