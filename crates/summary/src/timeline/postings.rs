//! For each key, the codes that have it, in blocks by hash.
//!
//! A template has a key for each of its tokens: the token in lower case, after what separates it from the
//! one before. Those come with their positions, so any phrase can be found. An attribute set or a stream has
//! a key for each field, as [`Field::write`](crate::Field::write) gives it. All the keys of one token, or
//! of one field's name, are in one block.

use bytes::Bytes;
use stratum_format::{
    derived::{Blocks, Damage, compress, decode, decompress},
    template::SLOT,
    tokens::for_each_window,
};
use stratum_model::{Extent, Threshold, token::is_token_byte};
use xxhash_rust::xxh3::xxh3_64;

use super::CONTENTS;
use crate::Interner;

/// Before it is compressed. A query reads one of each section for each word, and the footer lists all.
const BLOCK_BYTES: Threshold = Threshold::new(48 << 10);
/// Far above what is written, so that damaged bytes cannot ask for all the memory.
const PLAIN_BYTES_MAX: u64 = 1 << 30;
/// In its interner and its list, beside its text.
const BYTES_PER_KEY: usize = 112;

/// Each is compressed by itself.
struct StoredBlock {
    /// For each key, as varints: the lengths of its text, of its codes and of its positions. Then its text.
    keys: Bytes,
    /// Varints: the step from the key's last code.
    codes: Bytes,
    positions: Bytes,
}
stratum_wire::message!(StoredBlock { 1 keys, 2 codes, 3 positions });

/// Visits the key of each token of a template, or of a phrase, that is in lower case.
#[inline]
pub(crate) fn for_each_word<'a>(text: &'a [u8], mut visit: impl FnMut(&'a [u8])) {
    let mut last_end = 0;
    for_each_window(text, |window| {
        window.for_each(window.at_least(1), |_, token| {
            // No phrase spans a slot, so what comes before one does not matter.
            let slot = text[last_end..token.start]
                .iter()
                .rposition(|&it| it == SLOT);
            visit(&text[last_end + slot.unwrap_or(0)..token.end]);
            last_end = token.end;
        })
    });
}

/// The token of a template's key, or the name of a field's with its length.
pub(super) fn name_of(dimension: usize, key: &[u8]) -> &[u8] {
    match dimension {
        CONTENTS => &key[key.iter().take_while(|&&it| !is_token_byte(it)).count()..],
        _ => (key.first().and_then(|&it| key.get(..=usize::from(it)))).unwrap_or(key),
    }
}

/// The number of the block that has the keys of a `name`, among one or more.
pub(super) fn block_of(name: &[u8], blocks: usize) -> usize {
    (xxh3_64(name) % blocks as u64) as usize
}

/// Those of one dimension, while they are built.
#[derive(Default)]
pub(super) struct Postings {
    keys: Interner<u8>,
    /// By key.
    lists: Vec<List>,
    /// Of the keys and the lists.
    bytes: usize,
}

#[derive(Default)]
struct List {
    last: u32,
    codes: Vec<u8>,
    positions: Vec<u8>,
}

/// Takes the keys of one code, in their order.
pub(crate) struct Poster<'a> {
    postings: &'a mut Postings,
    code: u32,
    /// That of the next key, if positions are kept.
    position: Option<u32>,
}

impl Poster<'_> {
    #[inline]
    pub fn post(&mut self, key: &[u8]) {
        let Postings { keys, lists, bytes } = self.postings;
        let number = keys.intern(key) as usize;
        if number == lists.len() {
            lists.push(List::default());
            *bytes += key.len();
        }
        let list = &mut lists[number];
        let step = self.code - std::mem::replace(&mut list.last, self.code);
        *bytes += put_varint(step, &mut list.codes);
        if let Some(position) = &mut self.position {
            *bytes += put_varint(*position, &mut list.positions);
            *position += 1;
        }
    }
}

impl Postings {
    /// Codes must come in rising order.
    pub fn of_code(&mut self, dimension: usize, code: u32) -> Poster<'_> {
        Poster {
            postings: self,
            code,
            position: (dimension == CONTENTS).then_some(0),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes / 2 * 3 + self.lists.len() * BYTES_PER_KEY
    }

    /// Their number is a power of two, so that sections which are copied together mostly agree in it.
    pub fn write(self, dimension: usize, out: &mut Blocks) -> Vec<Extent> {
        if self.lists.is_empty() {
            return Vec::new();
        }
        let count = self.bytes.div_ceil(BLOCK_BYTES.get()).next_power_of_two();
        let mut blocks = vec![Vec::new(); count];
        for (key, list) in self.keys.iter().zip(&self.lists) {
            let name = name_of(dimension, key);
            blocks[block_of(name, count)].push((name, key, list));
        }
        let write = |mut block: Vec<(&[u8], &[u8], &List)>| {
            block.sort_unstable_by_key(|it| (it.0, it.1));
            let [mut keys, mut codes, mut positions] = [const { Vec::new() }; 3];
            for (_, key, list) in block {
                for length in [key.len(), list.codes.len(), list.positions.len()] {
                    put_varint(length as u32, &mut keys);
                }
                keys.extend_from_slice(key);
                codes.extend_from_slice(&list.codes);
                positions.extend_from_slice(&list.positions);
            }
            let [keys, codes, positions] = [keys, codes, positions].map(|it| compress(&it).into());
            out.push(&stratum_wire::encode(&StoredBlock {
                keys,
                codes,
                positions,
            }))
        };
        blocks.into_iter().map(write).collect()
    }
}

/// One key's part of a block.
pub(super) struct Posted<'a> {
    pub key: &'a [u8],
    codes: &'a [u8],
    positions: &'a [u8],
}

impl Posted<'_> {
    /// In order. One comes as often as it has the key.
    #[inline]
    pub fn codes(&self) -> impl Iterator<Item = u32> {
        varints(self.codes).scan(0u32, |code, step| {
            *code = code.wrapping_add(step);
            Some(*code)
        })
    }

    /// One for each of those, if they were asked for.
    #[inline]
    pub fn positions(&self) -> impl Iterator<Item = u32> {
        varints(self.positions)
    }
}

/// Visits those keys of a block that are `wanted`.
pub(super) fn read_block(
    bytes: &[u8],
    with_positions: bool,
    is_wanted: impl Fn(&[u8]) -> bool,
    mut visit: impl FnMut(Posted) -> Result<(), Damage>,
) -> Result<(), Damage> {
    let stored: StoredBlock = decode(bytes)?;
    let uneven = || Damage::new("the lengths of some postings do not add up");
    let keys = decompress(&stored.keys, PLAIN_BYTES_MAX)?;
    let (mut rest, mut ends, mut wanted) = (&keys[..], [0; 2], Vec::new());
    while !rest.is_empty() {
        let mut length = || take_varint(&mut rest).map(|it| it as usize);
        let lengths = [length(), length(), length()];
        let [Some(key), Some(codes), Some(positions)] = lengths else {
            return Err(uneven());
        };
        let key = rest.split_off(..key).ok_or_else(uneven)?;
        let starts = ends;
        ends = [
            ends[0] + codes,
            ends[1] + positions * usize::from(with_positions),
        ];
        wanted.extend(is_wanted(key).then_some((key, starts, ends)));
    }
    if wanted.is_empty() {
        return Ok(());
    }
    let codes = decompress(&stored.codes, PLAIN_BYTES_MAX)?;
    let positions = match with_positions {
        true => decompress(&stored.positions, PLAIN_BYTES_MAX)?,
        false => Vec::new(),
    };
    if ends != [codes.len(), positions.len()] {
        return Err(uneven());
    }
    wanted.into_iter().try_for_each(|(key, starts, ends)| {
        visit(Posted {
            key,
            codes: &codes[starts[0]..ends[0]],
            positions: &positions[starts[1]..ends[1]],
        })
    })
}

/// Returns its length.
#[inline]
fn put_varint(mut number: u32, out: &mut Vec<u8>) -> usize {
    let before = out.len();
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
    out.len() - before
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u32> {
    let (mut number, mut shift) = (0u32, 0u32);
    loop {
        let byte = *bytes.split_off_first()?;
        number |= u32::from(byte & 0x7f).wrapping_shl(shift);
        if byte < 0x80 {
            return Some(number);
        }
        shift = shift.wrapping_add(7);
    }
}

#[inline]
fn varints(mut bytes: &[u8]) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || take_varint(&mut bytes))
}
