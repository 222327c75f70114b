//! Tells a new generation of a file from a copy of an old one, where both begin alike.
//!
//! A line's uid is a hash of the text up to it, so the lines with which two generations begin, such
//! as a banner or a nightly `backup failed`, would be stored once. A time in those lines shows that
//! they are the same events. Without one, the files beside this one decide: the lines that it shares
//! with an earlier generation are marked with the generation just before it.
//!
//! That one is no longer written to, so the mark holds while this file grows, is rotated or is
//! compressed. For when the earlier generations are deleted or touched, `notes` keeps it.
//! Lines that are not shared get no mark here, so a wrong guess doubles none of them.

use std::{
    collections::{HashMap, HashSet},
    fs,
    ops::Range,
    path::{Path, PathBuf},
    time::SystemTime,
};

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};

use super::{request, rotation, sighting::nanos, source, text_line::Calendar};

/// Where nothing else tells, files that share so many different lines are taken for copies. Fewer
/// may well recur, and do little harm if they are doubled.
pub const COPY_LINES_MIN: usize = 16;

/// The first lines of a file, which an earlier generation has too.
#[derive(Clone, Serialize, Deserialize)]
pub struct SharedOpening {
    pub lines: Range<u64>,
    /// Tells this generation from those.
    pub mark: String,
}

/// What the files beside one tell of it.
#[derive(Default)]
pub struct Neighbours {
    pub shared: Option<SharedOpening>,
    pub earlier: Vec<Earlier>,
    /// The names of those that were copied from the live file, which may include this one.
    pub copies: Vec<String>,
}

/// A generation before this one.
pub struct Earlier {
    pub written: u64,
    pub shared_lines: u64,
}

/// The files of each folder by their names before rotation. A folder is listed once in a run.
#[derive(Default)]
pub struct Folders(HashMap<PathBuf, HashMap<String, Vec<PathBuf>>>);

struct Generation<'a> {
    path: &'a Path,
    name: String,
    is_rotated: bool,
    born: Option<SystemTime>,
    written: SystemTime,
}

/// How far two files agree.
struct Agreement {
    lines: u64,
    is_long: bool,
    first_goes_on: bool,
    second_goes_on: bool,
}

impl Folders {
    pub fn neighbours(&mut self, path: &Path, calendar: Calendar) -> Option<Neighbours> {
        let (this, original) = (Generation::of(path)?, rotation::original_name(path));
        let folder = Path::new(".").join(path.parent()?);
        let live = folder.join(&original);
        let live = Generation::of(&live);
        let files = self.0.entry(folder).or_insert_with_key(|it| list(it));
        let (copies, others): (Vec<_>, Vec<_>) = (files.get(&original)?.iter())
            .filter_map(|path| Generation::of(path))
            .partition(|it| {
                live.as_ref()
                    .is_some_and(|live| it.is_copy_of(live, calendar))
            });
        let earlier = (others.iter())
            .filter(|it| it.is_rotated && it.name != this.name && it.order() < this.order())
            .map(|it| (it, it.agreement(&this, calendar).map(|it| it.lines)))
            .collect_vec();
        let lines = earlier.iter().filter_map(|it| it.1).max();
        let last = earlier.iter().map(|it| it.0).max_by_key(|it| it.order());
        let earlier = earlier.iter().map(|(it, lines)| Earlier {
            written: nanos(it.written),
            shared_lines: lines.unwrap_or(0),
        });
        let copies = copies.iter().filter_map(|it| it.path.file_name());
        Some(Neighbours {
            shared: lines.zip(last).map(|(lines, last)| SharedOpening {
                lines: 0..lines,
                mark: last.mark(),
            }),
            earlier: earlier.collect(),
            copies: copies.map(|it| it.to_string_lossy().into()).collect(),
        })
    }
}

/// The name of a file that its program names by the date, so that it was rotated from no other.
pub fn dated_name(path: &Path) -> Option<String> {
    let live = path.with_file_name(rotation::original_name(path));
    rotation::dated_name(path).filter(|_| !live.exists())
}

fn list(folder: &Path) -> HashMap<String, Vec<PathBuf>> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries
        .map(|entry| entry.path())
        .into_group_map_by(|path| rotation::original_name(path))
}

impl<'a> Generation<'a> {
    fn of(path: &'a Path) -> Option<Self> {
        let metadata = path.metadata().ok().filter(|it| it.is_file())?;
        let name = rotation::generation_name(path);
        Some(Self {
            path,
            is_rotated: name != rotation::original_name(path),
            name,
            born: metadata.created().ok(),
            written: metadata.modified().ok()?,
        })
    }

    fn order(&self) -> (SystemTime, bool, &str) {
        (self.written, !self.is_rotated, &self.name)
    }

    /// A counter changes at each rotation, but compression keeps the time of the last write.
    fn mark(&self) -> String {
        match rotation::is_final(&self.name) {
            true => self.name.clone(),
            false => nanos(self.written).to_string(),
        }
    }

    /// Whether this was copied from `live`, which has at most grown since. It may instead have been
    /// truncated, and begun again with the same few lines.
    fn is_copy_of(&self, live: &Self, calendar: Calendar) -> bool {
        self.path.file_name() != live.path.file_name()
            && live.born.is_none_or(|born| born <= self.written)
            && self.agreement(live, calendar).is_some_and(|it| {
                let has_grown = it.second_goes_on && (it.is_long || !self.is_rotated);
                !it.first_goes_on && (has_grown || live.written <= self.written)
            })
    }

    /// `None` if they share a line with a time, or if one cannot be read.
    fn agreement(&self, other: &Self, calendar: Calendar) -> Option<Agreement> {
        let [first, second] = [self, other].map(|it| source::pieces_of(it.path).ok());
        let (mut lines, mut different) = (0, HashSet::new());
        for pair in first?.zip_longest(second?) {
            let (first_goes_on, second_goes_on) = (pair.has_left(), pair.has_right());
            if let EitherOrBoth::Both(first, second) = pair {
                let (first, second) = (first.ok()?, second.ok()?);
                let line = request::without_break(&first);
                if line == request::without_break(&second) {
                    if request::states_time(line, calendar) {
                        return None;
                    }
                    if different.len() < COPY_LINES_MIN {
                        different.insert(blake3::hash(line));
                    }
                    lines += 1;
                    continue;
                }
            }
            return Some(Agreement {
                lines,
                is_long: different.len() == COPY_LINES_MIN,
                first_goes_on,
                second_goes_on,
            });
        }
        Some(Agreement {
            lines,
            is_long: different.len() == COPY_LINES_MIN,
            first_goes_on: false,
            second_goes_on: false,
        })
    }
}
