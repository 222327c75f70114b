//! The first lines of a file, as hashes: 256 of them, or as far as the first that states a time.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io,
    path::Path,
};

use blake3::Hasher;
use serde::{Deserialize, Serialize};

use super::{generations::COPY_LINES_MIN, request, source, text_line::Calendar};

/// So many lines are hashed one by one, and all of them together.
const LINES_MAX: usize = 256;
/// Beyond those, the text so far is hashed so many times for each doubling of its lines.
const MILESTONES_PER_DOUBLING: u64 = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Opening {
    pub hashes: Vec<u32>,
    /// A number of lines, and a hash of them.
    milestones: Vec<(u64, u32)>,
    lines: u64,
    /// With one for each line break.
    pub bytes: u64,
    /// Of those bytes. Empty in a note of 646a48f or older, which has only `hashes`.
    pub digest: String,
    /// The last line has no line break, and so may grow.
    is_open: bool,
}

/// The opening of the file that is being loaded.
pub struct Reading {
    pub opening: Opening,
    /// How many lines come before the first that states a time.
    pub untimed_lines: Option<u64>,
    /// It could not be read to its end, as while it is being compressed.
    is_cut_short: bool,
    /// How many first lines it takes to have [`COPY_LINES_MIN`] different ones.
    long_from: Option<u64>,
    /// By the lengths that were asked for.
    digests: HashMap<u64, String>,
}

fn hash_of(line: &[u8]) -> u32 {
    let [a, b, c, d, ..] = *blake3::hash(line).as_bytes();
    u32::from_le_bytes([a, b, c, d])
}

fn is_milestone(lines: u64) -> bool {
    lines > LINES_MAX as u64 && lines.is_multiple_of((1 << lines.ilog2()) / MILESTONES_PER_DOUBLING)
}

/// `None` if the file is empty.
pub fn first_hash(path: &Path) -> io::Result<Option<u32>> {
    let first = source::pieces_of(path)?.next().transpose()?;
    Ok(first.map(|piece| hash_of(request::without_break(&piece))))
}

/// Whether `other` has the lines of `path`, and more.
pub fn is_start_of(path: &Path, other: &Path) -> bool {
    let compare = || {
        let mut others = source::pieces_of(other).ok()?;
        for piece in source::pieces_of(path).ok()? {
            let (piece, other) = (piece.ok()?, others.next()?.ok()?);
            (request::without_break(&piece) == request::without_break(&other)).then_some(())?;
        }
        others.next()?.ok()
    };
    other.is_file() && compare().is_some()
}

impl Opening {
    pub fn lines(&self) -> u64 {
        self.lines.max(self.hashes.len() as u64)
    }

    /// At most. Beyond `hashes` it is known only between which milestones two files part.
    fn lines_shared_with(&self, other: &Self) -> u64 {
        let pairs = self.hashes.iter().zip(&other.hashes);
        match pairs.take_while(|(this, other)| this == other).count() {
            LINES_MAX => (self.milestones.iter().zip(&other.milestones))
                .find(|(this, other)| this != other)
                .map_or(self.lines().min(other.lines()), |(this, other)| {
                    this.0.min(other.0) - 1
                }),
            shared => shared as u64,
        }
    }
}

impl Reading {
    /// It can then be compared with `others`. A damaged file is read as far as it can be.
    pub fn of<'a>(
        path: &Path,
        calendar: Calendar,
        others: impl Iterator<Item = &'a Opening>,
    ) -> io::Result<Self> {
        let mut lengths = BTreeSet::from_iter(others.map(|it| it.bytes));
        let (mut opening, mut hasher) = (Opening::default(), Hasher::new());
        let (mut untimed_lines, mut digests) = (None, HashMap::new());
        let (mut different, mut long_from) = (HashSet::new(), None);
        let digest = |hasher: &Hasher| hasher.finalize().to_hex()[..32].to_owned();
        let mut is_cut_short = false;
        for piece in source::pieces_of(path)? {
            let Ok(piece) = piece else {
                is_cut_short = true;
                break;
            };
            let line = request::without_break(&piece);
            if opening.hashes.len() < LINES_MAX {
                opening.hashes.push(hash_of(line));
            } else if untimed_lines.is_some() {
                break;
            }
            if untimed_lines.is_none() && request::states_time(line, calendar) {
                untimed_lines = Some(opening.lines);
            }
            opening.lines += 1;
            if long_from.is_none() {
                different.insert(hash_of(line));
                long_from = (different.len() == COPY_LINES_MIN).then_some(opening.lines);
            }
            opening.is_open = !piece.ends_with(b"\n");
            let text = [line, if opening.is_open { b"" } else { b"\n" }].concat();
            let end = opening.bytes + text.len() as u64;
            while let Some(length) = lengths.first().copied().filter(|it| *it <= end) {
                let part = &text[..(length - opening.bytes) as usize];
                digests.insert(length, digest(hasher.clone().update(part)));
                lengths.pop_first();
            }
            hasher.update(&text);
            opening.bytes = end;
            if is_milestone(opening.lines) && !opening.is_open {
                let hash = hash_of(hasher.finalize().as_bytes());
                opening.milestones.push((opening.lines, hash));
            }
        }
        opening.digest = digest(&hasher);
        Ok(Self {
            opening,
            untimed_lines,
            is_cut_short,
            long_from,
            digests,
        })
    }

    /// Whether this is `other`'s text and perhaps more, or could be the start of it.
    pub fn may_be(&self, other: &Opening) -> bool {
        let this = &self.opening;
        match self.digests.get(&other.bytes) {
            Some(digest) if !other.digest.is_empty() => *digest == other.digest,
            // The same text would have ended the other's opening at the same byte.
            None if self.is_complete() => false,
            _ => {
                let whole_lines = this.lines() - u64::from(this.is_open);
                this.lines_shared_with(other) >= whole_lines.min(other.lines()).max(1)
            }
        }
    }

    /// Whether no growth of the file would lengthen its opening.
    fn is_complete(&self) -> bool {
        let this = &self.opening;
        self.untimed_lines.is_some() && this.hashes.len() == LINES_MAX && !this.is_open
    }

    /// At most. Beyond `hashes`, a line with a time is left out: only the same file has that.
    pub fn lines_shared_with(&self, other: &Opening) -> u64 {
        let untimed = self.untimed_lines.unwrap_or(u64::MAX);
        (self.opening.lines_shared_with(other)).min(untimed.max(LINES_MAX as u64))
    }

    /// At least, with an `other` that this may be. Its digest says nothing of a shorter text.
    pub fn lines_known_shared_with(&self, other: &Opening) -> u64 {
        let lines = self.opening.lines_shared_with(other);
        match self.opening.bytes >= other.bytes {
            true => lines,
            false => lines.min(LINES_MAX as u64),
        }
    }

    /// Whether it may have parted from `other` after the last milestone that it reaches.
    pub fn may_part_unseen(&self, other: &Opening) -> bool {
        self.opening.bytes < other.bytes && self.opening.lines() > LINES_MAX as u64
    }

    /// Whether it ends as a copy that is still being made nearly always does.
    pub fn is_unfinished(&self) -> bool {
        self.opening.is_open || self.is_cut_short
    }

    /// Whether its first `lines` are too varied to recur by chance.
    pub fn is_long(&self, lines: u64) -> bool {
        self.long_from.is_some_and(|it| it <= lines)
    }

    /// Whether it has more than `other`, which it may be.
    pub fn extends(&self, other: &Opening) -> bool {
        self.opening.bytes > other.bytes && self.opening.lines() >= other.lines()
    }
}
