//! The lists of a summary, and where a count stands among the others.
//!
//! A key is a *head* and a *tail*:
//!
//! | part | bytes | |
//! |---|--:|---|
//! | position, list | 2 | 12 bits of hash, by which a large summary is cut into parts, and the list |
//! | name | n | a word, a phrase's first two tokens, or a field's value. None is the start of another |
//! | level, window | 2 | the [`Level`], and the window's number in the day |
//! | tail | the rest | the rest of a phrase, or nothing |
//!
//! A query wants the keys of one name and level in consecutive windows, and so one range of keys.
//! All the levels of a name lie together, and those of most names in one block.

use std::ops::RangeInclusive;

use stratum_model::TimeRange;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Tile, resolution::Level, text::END};

const POSITION_BITS: u32 = 12;
/// Terms have the lower half of the positions, and segments the upper.
pub(crate) const POSITIONS: usize = 1 << (POSITION_BITS - 1);
const WINDOW_BITS: u32 = 13;
/// Of the level and the window.
pub(crate) const WINDOW_BYTES: usize = 2;

/// One way of counting a summary's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum List {
    /// All rows, by service and severity. It has one name, which is empty.
    Totals,
    /// The rows that have a token, likewise.
    Words,
    /// The rows that have a run of two to four tokens, likewise.
    Phrases,
    /// The rows that have a value in a field, likewise.
    Values,
}

impl List {
    /// Names that one query wants together have one position: a field's values, and the phrases
    /// that start with one word.
    pub(crate) fn position(self, name: &[u8]) -> usize {
        let group = match self {
            Self::Phrases => name.split(|&byte| byte == END).next().unwrap_or(name),
            Self::Values => &name[..=usize::from(name[0])],
            _ => name,
        };
        xxh3_64_with_seed(group, self as u64) as usize % POSITIONS
    }

    /// The first two bytes of its keys at a position.
    pub(crate) fn prefix(self, position: usize) -> [u8; 2] {
        ((position as u16) << (16 - POSITION_BITS) | self as u16).to_be_bytes()
    }

    /// The length of the name that `bytes` start with.
    pub(crate) fn name_length(self, bytes: &[u8]) -> Option<usize> {
        let after_token =
            |from: usize| Some(from + bytes[from..].iter().position(|&it| it == END)? + 1);
        match self {
            Self::Totals => Some(0),
            Self::Words => after_token(0),
            Self::Phrases => after_token(after_token(0)?),
            Self::Values => crate::Field::written_length(bytes),
        }
    }
}

/// What follows the name in a key.
pub(crate) fn window_bytes(level: Level, period: u16) -> [u8; WINDOW_BYTES] {
    (u16::from(level.number()) << WINDOW_BITS | level.window_of(period)).to_be_bytes()
}

/// Whether what follows a name is of the sparse level.
pub(crate) fn is_sparse(after_name: &[u8]) -> bool {
    after_name[0] >> (WINDOW_BITS - 8) == Level::Sparse.number()
}

/// The length of a key up to the end of its name. `None` if it is no key.
pub(crate) fn name_end(key: &[u8]) -> Option<usize> {
    let ([_, list], rest) = key.split_first_chunk()?;
    let lists = [List::Totals, List::Words, List::Phrases, List::Values];
    let end = 2 + lists.get(usize::from(list & 0xf))?.name_length(rest)?;
    (end + WINDOW_BYTES <= key.len()).then_some(end)
}

/// As a catalog entry's part counts positions.
pub(crate) fn position_of(head: &[u8]) -> u32 {
    u32::from_be_bytes([head[0], head[1] & 0xf0, 0, 0])
}

/// The counts under one name and at one level, for some whole periods of one day.
#[derive(Clone, Debug)]
pub struct Lookup {
    /// Both ends have the same length.
    pub(crate) heads: RangeInclusive<Vec<u8>>,
    /// As they are stored, and the ticks in each.
    periods: RangeInclusive<u16>,
    ticks: u16,
}

impl Lookup {
    /// Together these have all that a list has of a name: the sparse counts, and those of each run.
    pub(crate) fn all(list: List, name: &[u8], tile: Tile) -> impl Iterator<Item = Self> {
        let runs = tile.runs().map(|(it, times)| (Level::At(it), times));
        let levels = [(Level::Sparse, tile.times)].into_iter().chain(runs);
        levels.map(move |(level, times)| Self::new(list, name, level, times))
    }

    /// For the periods that overlap `times`, which are of one day.
    pub(crate) fn new(list: List, name: &[u8], level: Level, times: TimeRange) -> Self {
        let prefix = list.prefix(list.position(name));
        let [first, last] = [times.min, times.max].map(|it| level.resolution().period_of(it));
        let head = |period| [&prefix, name, &window_bytes(level, period)].concat();
        Self {
            heads: head(first)..=head(last),
            periods: first..=last,
            ticks: level.resolution().ticks(),
        }
    }

    /// Where in the day a stored period starts, if it is wanted.
    #[inline]
    pub(crate) fn first_tick(&self, stored: u16) -> Option<usize> {
        let is_wanted = *self.periods.start() <= stored && stored <= *self.periods.end();
        is_wanted.then(|| usize::from(stored) * usize::from(self.ticks))
    }

    pub(crate) fn name(&self) -> &[u8] {
        let head = self.heads.start();
        &head[2..head.len() - WINDOW_BYTES]
    }
}
