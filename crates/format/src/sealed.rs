//! How our own structures become bytes: footers, and the columns of numbers in blocks.
//!
//! A footer is a byte for its version, and then a compressed Protocol Buffers message.

use std::{
    cmp::Ordering,
    ops::{BitOrAssign, Shl},
};

use bytes::Bytes;
use stratum_model::{Entry, Kind, ObjectName};
use stratum_wire::{Message, message};

use crate::{FormatError, compression, error::Damage};

/// Raised when an older release would misread such an object. A field or a column that it can do
/// without needs no new version.
fn version_of(kind: Kind) -> u8 {
    match kind {
        Kind::Data => 3,
        Kind::Index => 3,
        Kind::Rollup => 3,
        Kind::Summary => 2,
        Kind::Timeline | Kind::Tombstones => 1,
    }
}

/// Above what we ever write, so that damaged bytes cannot ask for all the memory.
const OPENED_BYTES_MAX: u64 = 64 << 20;
/// A footer names the services, and every row may have its own.
const OPENED_BYTES_PER_ROW_MAX: u64 = 300;

pub(crate) fn seal(kind: Kind, footer: &impl Message) -> Vec<u8> {
    [&[version_of(kind)][..], &compress(footer)].concat()
}

/// Whether a footer is within the size that readers accept of an object with so many `rows`.
pub(crate) fn can_be_opened(sealed: &[u8], rows: u64) -> bool {
    can_be_decompressed(&sealed[1..], rows)
}

pub(crate) fn can_be_decompressed(compressed: &[u8], rows: u64) -> bool {
    compression::plain_length(compressed, opened_bytes_max(rows)).is_ok()
}

fn opened_bytes_max(rows: u64) -> u64 {
    OPENED_BYTES_MAX.saturating_add(rows.saturating_mul(OPENED_BYTES_PER_ROW_MAX))
}

pub fn open<T: Message>(entry: &Entry, sealed: &[u8]) -> Result<T, FormatError> {
    open_unlisted(&entry.object, entry.rows, sealed)
}

/// For an object that has no entry, and about so many `rows` at most.
pub(crate) fn open_unlisted<T: Message>(
    object: &ObjectName,
    rows: u64,
    sealed: &[u8],
) -> Result<T, FormatError> {
    decode(&unseal(object, rows, sealed)?).map_err(|damage| damage.of(object))
}

/// As [`open`], but its fields of `Bytes` share one buffer, whose size comes with it.
pub(crate) fn open_sharing<T: Message>(
    entry: &Entry,
    sealed: &[u8],
) -> Result<(T, usize), FormatError> {
    let plain = Bytes::from(unseal(&entry.object, entry.rows, sealed)?);
    let opened = stratum_wire::decode_sharing(&plain).map_err(|it| damage(it).of(&entry.object))?;
    Ok((opened, plain.len()))
}

fn unseal(object: &ObjectName, rows: u64, sealed: &[u8]) -> Result<Vec<u8>, FormatError> {
    let Some((&version, compressed)) = sealed.split_first() else {
        return Err(Damage::new("its footer is empty").of(object));
    };
    match version.cmp(&version_of(object.kind)) {
        Ordering::Equal => compression::decompress(compressed, opened_bytes_max(rows))
            .map_err(|damage| damage.of(object)),
        Ordering::Greater => Err(Damage::TooNew(format!("its format, {version},")).of(object)),
        Ordering::Less => Err(FormatError::TooOld {
            object: object.clone(),
            version,
        }),
    }
}

pub(crate) fn compress(value: &impl Message) -> Vec<u8> {
    compression::compress(&stratum_wire::encode(value))
}

pub(crate) fn decompress<T: Message>(compressed: &[u8], rows: u64) -> Result<T, Damage> {
    decode(&compression::decompress(
        compressed,
        opened_bytes_max(rows),
    )?)
}

pub fn decode<T: Message>(bytes: &[u8]) -> Result<T, Damage> {
    stratum_wire::decode(bytes).map_err(damage)
}

fn damage(error: stratum_wire::Error) -> Damage {
    match error {
        stratum_wire::Error::Malformed(reason) => Damage::new(reason),
        stratum_wire::Error::TooNew(what) => Damage::TooNew(format!("its {what}")),
    }
}

/// Numbers, as all their lowest bytes, then all their next bytes, and so on, each compressed by
/// itself.
///
/// The low bytes are often random and the high ones nearly constant. Apart, each costs about its
/// entropy.
pub struct Packed {
    planes: Vec<Bytes>,
}
message!(Packed { 1 planes });

impl Packed {
    const NUMBERS_MAX: u64 = 8 << 20;

    pub fn new(numbers: impl Iterator<Item = u64>) -> Self {
        let numbers: Vec<_> = numbers.collect();
        let width = numbers.iter().fold(1, |all, number| all | number).ilog2() / 8 + 1;
        let plane = |byte| {
            numbers
                .iter()
                .map(|number| (number >> (8 * byte)) as u8)
                .collect::<Vec<_>>()
        };
        let planes = (0..width).map(|byte| compression::compress(&plane(byte)).into());
        Self {
            planes: planes.collect(),
        }
    }

    pub fn unpack(&self) -> Result<Vec<u64>, Damage> {
        self.unpack_as(Self::NUMBERS_MAX)
    }

    /// For numbers that had at most 32 bits.
    pub fn unpack_narrow(&self) -> Result<Vec<u32>, Damage> {
        self.unpack_as(Self::NUMBERS_MAX)
    }

    /// For a number for each of so many `rows`, however many those are.
    pub(crate) fn unpack_by_row(&self, rows: u64) -> Result<Vec<u64>, Damage> {
        self.unpack_as(rows)
    }

    fn unpack_as<T>(&self, numbers_max: u64) -> Result<Vec<T>, Damage>
    where
        T: Copy + From<u8> + Shl<usize, Output = T> + BitOrAssign,
    {
        Damage::check(
            (1..=size_of::<T>()).contains(&self.planes.len()),
            "numbers of an absurd width",
        )?;
        let mut numbers = Vec::new();
        for (byte, plane) in self.planes.iter().enumerate() {
            let plane = compression::decompress(plane, numbers_max)?;
            Damage::check(
                byte == 0 || plane.len() == numbers.len(),
                "the bytes of some numbers are missing",
            )?;
            numbers.resize(plane.len(), T::from(0));
            numbers
                .iter_mut()
                .zip(plane)
                .for_each(|(number, part)| *number |= T::from(part) << (8 * byte));
        }
        Ok(numbers)
    }
}
