//! The first lines of a file, as hashes: 256 of them, or as far as the first that states a time.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io,
    path::Path,
};

use blake3::Hasher;
use serde::{Deserialize, Serialize};

use super::{request, source, text_line::Calendar};

/// So many lines are hashed one by one, and all of them together.
const LINES_MAX: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Opening {
    pub hashes: Vec<u32>,
    lines: u64,
    /// With one for each line break.
    pub bytes: u64,
    /// Of those bytes. Empty in a note of 646a48f or older, which has only `hashes`.
    digest: String,
    /// The last line has no line break, and so may grow.
    is_open: bool,
}

/// The opening of the file that is being loaded.
pub struct Reading {
    pub opening: Opening,
    /// How many lines come before the first that states a time.
    pub untimed_lines: Option<u64>,
    /// By the lengths that were asked for.
    digests: HashMap<u64, String>,
}

fn hash_of(line: &[u8]) -> u32 {
    let [a, b, c, d, ..] = *blake3::hash(line).as_bytes();
    u32::from_le_bytes([a, b, c, d])
}

/// `None` if the file is empty.
pub fn first_hash(path: &Path) -> io::Result<Option<u32>> {
    let first = source::pieces_of(path)?.next().transpose()?;
    Ok(first.map(|piece| hash_of(request::without_break(&piece))))
}

impl Opening {
    pub fn lines(&self) -> u64 {
        self.lines.max(self.hashes.len() as u64)
    }

    /// At most. Beyond `hashes` it is not known where two files part.
    pub fn lines_shared_with(&self, other: &Self) -> u64 {
        let pairs = self.hashes.iter().zip(&other.hashes);
        match pairs.take_while(|(this, other)| this == other).count() {
            LINES_MAX => self.lines().min(other.lines()),
            shared => shared as u64,
        }
    }

    /// Among its first `lines`.
    pub fn different_lines(&self, lines: u64) -> usize {
        HashSet::<_>::from_iter(self.hashes.iter().take(lines as usize)).len()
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
        let digest = |hasher: &Hasher| hasher.finalize().to_hex()[..32].to_owned();
        for piece in source::pieces_of(path)?.map_while(Result::ok) {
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
        }
        opening.digest = digest(&hasher);
        Ok(Self {
            opening,
            untimed_lines,
            digests,
        })
    }

    /// Whether this is `other`'s text and perhaps more, or could be the start of it.
    pub fn may_be(&self, other: &Opening) -> bool {
        let this = &self.opening;
        match self.digests.get(&other.bytes) {
            Some(digest) if !other.digest.is_empty() => *digest == other.digest,
            _ => {
                let whole_lines = this.lines() - u64::from(this.is_open);
                this.lines_shared_with(other) >= whole_lines.min(other.lines()).max(1)
            }
        }
    }

    /// Whether it has more than `other`, which it may be.
    pub fn extends(&self, other: &Opening) -> bool {
        self.opening.bytes > other.bytes && self.opening.lines() >= other.lines()
    }
}
