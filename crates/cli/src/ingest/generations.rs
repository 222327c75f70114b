//! Tells a new generation of a file from a copy of an old one, where both begin alike.
//!
//! A line's uid is a hash of the text up to it, so the lines with which two generations begin, such
//! as a banner or a nightly `backup failed`, would be stored once. A time in those lines shows that
//! they are the same events. Without one, the files beside this one decide: the lines that it shares
//! with an earlier generation are marked with the generation just before it.
//!
//! That one is no longer written to, so the mark holds while this file grows, is rotated or is
//! compressed. For when the earlier generations are deleted or touched, `notes` keeps it.
//! Lines that are not shared are never marked, so a wrong guess doubles none of them.

use std::{
    collections::HashMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};

use super::{request, rotation, source, text_line::Calendar};

/// The first lines of a file, which an earlier generation has too.
#[derive(Clone, Serialize, Deserialize)]
pub struct SharedOpening {
    pub lines: Range<u64>,
    /// Tells this generation from those.
    pub mark: String,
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
    first_goes_on: bool,
    second_goes_on: bool,
}

impl Folders {
    pub fn shared_opening(&mut self, path: &Path, calendar: Calendar) -> Option<SharedOpening> {
        let (this, original) = (Generation::of(path)?, rotation::original_name(path));
        let folder = Path::new(".").join(path.parent()?);
        let live = folder.join(&original);
        let live = Generation::of(&live);
        let files = self.0.entry(folder).or_insert_with_key(|it| list(it));
        let earlier = (files.get(&original)?.iter())
            .filter_map(|path| Generation::of(path))
            .filter(|it| it.is_rotated && it.name != this.name && it.order() < this.order())
            .filter(|it| {
                !live
                    .as_ref()
                    .is_some_and(|live| it.is_copy_of(live, calendar))
            })
            .collect_vec();
        let shared = earlier
            .iter()
            .filter_map(|it| it.agreement(&this, calendar));
        Some(SharedOpening {
            lines: 0..shared.map(|it| it.lines).max()?,
            mark: earlier.iter().max_by_key(|it| it.order())?.mark(),
        })
    }
}

/// The name of a file that its program names by the date, so that it was rotated from no other.
pub fn dated_name(path: &Path) -> Option<String> {
    let name = rotation::generation_name(path);
    let (original, is_final) = (rotation::original_name(path), rotation::is_final(&name));
    (is_final && name != original && !path.with_file_name(original).exists()).then_some(name)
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
        let written = self.written.duration_since(UNIX_EPOCH).unwrap_or_default();
        match rotation::is_final(&self.name) {
            true => self.name.clone(),
            false => written.as_nanos().to_string(),
        }
    }

    /// Whether this was copied from `live`, which has at most grown since.
    fn is_copy_of(&self, live: &Self, calendar: Calendar) -> bool {
        live.born.is_none_or(|born| born <= self.written)
            && self.agreement(live, calendar).is_some_and(|it| {
                !it.first_goes_on && (it.second_goes_on || live.written <= self.written)
            })
    }

    /// `None` if they share a line with a time, or if one cannot be read.
    fn agreement(&self, other: &Self, calendar: Calendar) -> Option<Agreement> {
        let [first, second] = [self, other].map(|it| source::pieces_of(it.path).ok());
        let mut lines = 0;
        for pair in first?.zip_longest(second?) {
            let (first_goes_on, second_goes_on) = (pair.has_left(), pair.has_right());
            if let EitherOrBoth::Both(first, second) = pair {
                let (first, second) = (first.ok()?, second.ok()?);
                let line = request::without_break(&first);
                if line == request::without_break(&second) {
                    if request::states_time(line, calendar) {
                        return None;
                    }
                    lines += 1;
                    continue;
                }
            }
            return Some(Agreement {
                lines,
                first_goes_on,
                second_goes_on,
            });
        }
        Some(Agreement {
            lines,
            first_goes_on: false,
            second_goes_on: false,
        })
    }
}
