//! Parquet's Variant encoding, for objects whose values are all texts.
//!
//! A Variant is two byte strings. The *metadata* lists keys, and the *value* refers to them by
//! their position in that list:
//!
//! ```text
//! metadata:  header | count | offsets, count + 1 | the keys' bytes
//! value:     header | count | key numbers        | offsets, count + 1 | the texts, each with a header
//! ```
//!
//! Each header gives the width of the numbers that follow it, from 1 to 4 bytes.

use crate::error::Damage;

const VERSION: u8 = 1;
/// The two lowest bits of a value's header.
const SHORT_TEXT: u8 = 1;
const OBJECT: u8 = 2;
/// The whole header of a text of 64 bytes or more, whose length follows.
const LONG_TEXT: u8 = 16 << 2;
const SHORT_TEXT_BYTES_MAX: usize = 63;

pub(super) fn write_metadata<'a>(keys: impl Iterator<Item = &'a [u8]> + Clone, out: &mut Vec<u8>) {
    let (count, bytes) = keys
        .clone()
        .fold((0, 0), |(count, sum), key| (count + 1, sum + key.len()));
    let width = width_of(bytes.max(count));
    out.push(VERSION | (width as u8 - 1) << 6);
    write_number(count, width, out);
    write_offsets(keys.clone().map(<[u8]>::len), width, out);
    keys.for_each(|key| out.extend_from_slice(key));
}

/// `fields` are key numbers and texts, in the byte order of the keys themselves.
pub(super) fn write_object<'a>(
    fields: impl ExactSizeIterator<Item = (u32, &'a [u8])> + Clone,
    out: &mut Vec<u8>,
) {
    let size = |text: &[u8]| {
        text.len()
            + if text.len() > SHORT_TEXT_BYTES_MAX {
                5
            } else {
                1
            }
    };
    let sizes = fields.clone().map(|(_, text)| size(text));
    let key_width = width_of(
        fields
            .clone()
            .map(|(key, _)| key as usize)
            .max()
            .unwrap_or(0),
    );
    let (offset_width, is_large) = (width_of(sizes.clone().sum()), fields.len() > 255);
    let widths = (offset_width - 1) | (key_width - 1) << 2 | usize::from(is_large) << 4;
    out.push(OBJECT | (widths as u8) << 2);
    write_number(fields.len(), if is_large { 4 } else { 1 }, out);
    fields
        .clone()
        .for_each(|(key, _)| write_number(key as usize, key_width, out));
    write_offsets(sizes, offset_width, out);
    for (_, text) in fields {
        if text.len() > SHORT_TEXT_BYTES_MAX {
            out.push(LONG_TEXT);
            write_number(text.len(), 4, out);
        } else {
            out.push(SHORT_TEXT | (text.len() as u8) << 2);
        }
        out.extend_from_slice(text);
    }
}

/// The keys, in the order of their numbers.
pub(super) fn read_metadata(mut bytes: &[u8]) -> Result<Vec<&str>, Damage> {
    let mut read = || {
        let header = *bytes
            .split_off_first()
            .filter(|&header| header & 0xf == VERSION)?;
        let width = usize::from(header >> 6) + 1;
        let count = Numbers::take(&mut bytes, 1, width)?.get(0);
        let offsets = Numbers::take(&mut bytes, count + 1, width)?;
        let key = |at| str::from_utf8(bytes.get(offsets.get(at)..offsets.get(at + 1))?).ok();
        (0..count).map(key).collect::<Option<_>>()
    };
    read().ok_or_else(malformed)
}

/// The value of a Variant that is an object.
#[derive(Clone, Copy)]
pub(super) struct Object<'a> {
    count: usize,
    keys: Numbers<'a>,
    offsets: Numbers<'a>,
    texts: &'a [u8],
}

impl<'a> Object<'a> {
    pub fn read(mut bytes: &'a [u8]) -> Result<Self, Damage> {
        let mut read = || {
            let header = *bytes
                .split_off_first()
                .filter(|&header| header & 3 == OBJECT)?;
            let width = |shift: u8| usize::from(header >> shift & 3) + 1;
            let count =
                Numbers::take(&mut bytes, 1, if header & 0x40 == 0 { 1 } else { 4 })?.get(0);
            let keys = Numbers::take(&mut bytes, count, width(4))?;
            let offsets = Numbers::take(&mut bytes, count + 1, width(2))?;
            Some(Self {
                count,
                keys,
                offsets,
                texts: bytes,
            })
        };
        read().ok_or_else(malformed)
    }

    /// The number of each field's key.
    pub fn keys(&self) -> impl Iterator<Item = usize> {
        (0..self.count).map(|field| self.keys.get(field))
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn bytes(&self, field: usize) -> Option<&'a [u8]> {
        let stored = self
            .texts
            .get(self.offsets.get(field)..self.offsets.get(field + 1))?;
        stored.get(if *stored.first()? == LONG_TEXT { 5 } else { 1 }..)
    }

    pub fn text(&self, field: usize) -> Result<&'a str, Damage> {
        Ok(str::from_utf8(self.bytes(field).ok_or_else(malformed)?)?)
    }
}

pub(super) fn malformed() -> Damage {
    Damage::new("some attributes are malformed")
}

/// Little-endian, and all of one width.
#[derive(Clone, Copy)]
struct Numbers<'a> {
    bytes: &'a [u8],
    width: usize,
}

impl<'a> Numbers<'a> {
    fn take(bytes: &mut &'a [u8], count: usize, width: usize) -> Option<Self> {
        Some(Self {
            bytes: bytes.split_off(..count.checked_mul(width)?)?,
            width,
        })
    }

    #[inline]
    fn get(&self, position: usize) -> usize {
        match self.bytes[position * self.width..][..self.width] {
            [only] => only.into(),
            ref bytes => bytes
                .iter()
                .rfold(0, |number, &byte| number << 8 | usize::from(byte)),
        }
    }
}

fn width_of(number: usize) -> usize {
    (number | 1).ilog2() as usize / 8 + 1
}

#[inline]
fn write_number(number: usize, width: usize, out: &mut Vec<u8>) {
    out.extend_from_slice(&(number as u32).to_le_bytes());
    out.truncate(out.len() - 4 + width);
}

fn write_offsets(lengths: impl Iterator<Item = usize>, width: usize, out: &mut Vec<u8>) {
    let mut end = 0;
    for length in std::iter::once(0).chain(lengths) {
        end += length;
        write_number(end, width, out);
    }
}
