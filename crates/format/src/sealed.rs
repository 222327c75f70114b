//! How our own structures become bytes: footers, and the columns of numbers in blocks.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use stratum_model::Entry;

use crate::{FormatError, compression, error::Damage};

/// The first byte of every footer. Raised when old nodes could no longer read what new ones write.
const VERSION: u8 = 2;

/// Above what we ever write, so that damaged bytes cannot ask for all the memory.
const OPENED_BYTES_MAX: u64 = 64 << 20;
/// A footer names the services, and every row may have its own.
const OPENED_BYTES_PER_ROW_MAX: u64 = 300;

pub(crate) fn seal(footer: &impl Serialize) -> Vec<u8> {
    [&[VERSION][..], &compress(footer)].concat()
}

pub(crate) fn open<T: DeserializeOwned>(entry: &Entry, sealed: &[u8]) -> Result<T, FormatError> {
    match sealed.split_first() {
        Some((&VERSION, compressed)) => {
            decompress(compressed, entry.rows).map_err(|damage| damage.of(&entry.object))
        }
        Some((&version, _)) if version > VERSION => Err(FormatError::TooNew {
            object: entry.object.clone(),
            version,
        }),
        _ => Err(Damage::new("no known format version").of(&entry.object)),
    }
}

pub(crate) fn compress(value: &impl Serialize) -> Vec<u8> {
    compression::compress(&postcard::to_stdvec(value).expect("it is plain data"))
}

pub(crate) fn decompress<T: DeserializeOwned>(compressed: &[u8], rows: u64) -> Result<T, Damage> {
    let bytes_max = OPENED_BYTES_MAX.saturating_add(rows.saturating_mul(OPENED_BYTES_PER_ROW_MAX));
    Ok(postcard::from_bytes(&compression::decompress(
        compressed, bytes_max,
    )?)?)
}

/// Numbers, as all their lowest bytes, then all their next bytes, and so on, each compressed by
/// itself.
///
/// The low bytes are often random and the high ones nearly constant. Apart, each costs about its
/// entropy.
#[derive(Serialize, Deserialize)]
pub(crate) struct Packed(Vec<Bytes>);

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
        Self(
            (0..width)
                .map(|byte| compression::compress(&plane(byte)).into())
                .collect(),
        )
    }

    pub fn unpack(&self) -> Result<Vec<u64>, Damage> {
        Damage::check(
            (1..=8).contains(&self.0.len()),
            "numbers of an absurd width",
        )?;
        let mut numbers = Vec::new();
        for (byte, plane) in self.0.iter().enumerate() {
            let plane = compression::decompress(plane, Self::NUMBERS_MAX)?;
            Damage::check(
                byte == 0 || plane.len() == numbers.len(),
                "the bytes of some numbers are missing",
            )?;
            numbers.resize(plane.len(), 0);
            numbers
                .iter_mut()
                .zip(plane)
                .for_each(|(number, part)| *number |= u64::from(part) << (8 * byte));
        }
        Ok(numbers)
    }
}
