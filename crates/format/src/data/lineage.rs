//! Where a data file's rows came from, so that a lost catalog can be rebuilt from the bucket.
//!
//! It is an extent of its own, which no query reads.

use bytes::Bytes;
use stratum_model::{Entry, Extent, ObjectName};
use stratum_wire::message;

use super::{container, footer::Contents};
use crate::{
    FormatError,
    encoded::verified,
    error::Damage,
    sealed::{self, Packed},
};

/// What a data file says of its own making.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    /// For a merged file: all the files of its merge, whose other outputs have some of their rows.
    pub inputs: Vec<ObjectName>,
    /// For a flushed file: the earlier files of its batch, whose commits were refused.
    pub replaces: Vec<ObjectName>,
    /// For a flushed file: the ids of its requests and blocks, in the order in which their rows
    /// were given. Ingest encodes them.
    pub ids: Bytes,
}
message!(Lineage { 1 inputs, 2 replaces, 3 ids });

/// A data file, as it describes itself.
#[derive(Clone, Debug)]
pub struct Described {
    /// As it would be committed, were it not covered.
    pub entry: Entry,
    pub lineage: Lineage,
    /// For each row of a flushed file: its position among the rows that were given.
    pub positions: Vec<u32>,
}

/// Neighbouring rows were mostly given together, so positions are stored as the steps between them.
pub(super) fn seal(lineage: Lineage, positions: impl Iterator<Item = u32>) -> Vec<u8> {
    let mut before = 0;
    let steps = positions.map(|position| {
        let step = i64::from(position) - i64::from(std::mem::replace(&mut before, position));
        (step << 1 ^ step >> 63) as u64
    });
    let lineage = Bytes::from(sealed::compress(&lineage));
    stratum_wire::encode(&(lineage, Packed::new(steps)))
}

/// Reads a `whole` data file without its entry in the catalog.
pub fn describe(object: &ObjectName, whole: &Bytes) -> Result<Described, FormatError> {
    let damaged = |damage: Damage| damage.of(object);
    let part = |extent: Extent| verified(object, whole, extent);
    let footer = container::find_footer(whole).map_err(damaged)?;
    let contents: Contents = sealed::open_unlisted(object, whole.len() as u64, &part(footer)?)?;
    let entry = contents
        .describe(whole.clone(), footer)
        .entry(object.clone());
    let (lineage, positions) = open(&part(contents.lineage)?, entry.rows).map_err(damaged)?;
    Ok(Described {
        entry,
        lineage,
        positions,
    })
}

fn open(sealed: &[u8], rows: u64) -> Result<(Lineage, Vec<u32>), Damage> {
    let (lineage, steps): (Bytes, Packed) = sealed::decode(sealed)?;
    let mut position = 0u32;
    let positions = steps.unpack()?.into_iter().map(|step| {
        position = position.wrapping_add((step >> 1 ^ (step & 1).wrapping_neg()) as u32);
        position
    });
    Ok((sealed::decompress(&lineage, rows)?, positions.collect()))
}
