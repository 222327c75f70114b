//! How a data file holds its [`Lineage`]: in an extent of its own, which no query reads.

use bytes::Bytes;
use stratum_model::{Entry, Extent, Lineage, ObjectName};

use super::{container, footer::Contents};
use crate::{
    FormatError,
    encoded::verified,
    error::Damage,
    sealed::{self, Packed},
};

/// A data file, as it describes itself.
#[derive(Clone, Debug)]
pub struct Described {
    /// As an ingester would commit it.
    pub entry: Entry,
    pub lineage: Lineage,
    /// From which [`lineage_in`] reads it again.
    pub lineage_at: Extent,
    /// For each row of a file that has ids: its position among the rows that were given.
    pub positions: Vec<u32>,
}

/// Neighbouring rows were mostly given together, so positions are stored as the steps between them.
/// The file has at least so many `rows`. Its ids also tell of the records that were refused or left
/// out, so those rows do not bound them.
pub(super) fn seal(
    lineage: &Lineage,
    rows: u64,
    positions: impl Iterator<Item = u32>,
) -> Result<Vec<u8>, FormatError> {
    let mut before = 0;
    let steps = positions.map(|position| {
        let step = i64::from(position) - i64::from(std::mem::replace(&mut before, position));
        (step << 1 ^ step >> 63) as u64
    });
    let lineage = Bytes::from(sealed::compress(lineage));
    if !sealed::can_be_decompressed(&lineage, rows) {
        return Err(FormatError::Encode(
            "no reader would accept a lineage so large".into(),
        ));
    }
    Ok(stratum_wire::encode(&(lineage, Packed::new(steps))))
}

/// Reads a `whole` data file without its entry in the catalog.
pub fn describe(object: &ObjectName, whole: &Bytes) -> Result<Described, FormatError> {
    let damaged = |damage: Damage| damage.of(object);
    let part = |extent: Extent| verified(object, whole, extent);
    let footer = container::find_footer(whole).map_err(damaged)?;
    let contents: Contents = sealed::open_unlisted(object, whole.len() as u64, &part(footer)?)?;
    let file = contents.describe(whole.clone(), footer);
    let entry = Entry {
        token_version: contents.token_version,
        ..file.entry(object.clone())
    };
    let (lineage, positions) = open(&part(contents.lineage)?, entry.rows).map_err(damaged)?;
    Ok(Described {
        entry,
        lineage,
        lineage_at: contents.lineage,
        positions,
    })
}

/// As [`Described::lineage_at`], from the verified bytes of the file's `footer`.
pub fn lineage_at(entry: &Entry, footer: &[u8]) -> Result<Extent, FormatError> {
    sealed::open(entry, footer).map(|it: Contents| it.lineage)
}

/// `bytes` are those at [`Described::lineage_at`], and have been verified.
pub fn lineage_in(entry: &Entry, bytes: &[u8]) -> Result<Lineage, FormatError> {
    let opened = open(bytes, entry.rows);
    opened.map(|it| it.0).map_err(|it| it.of(&entry.object))
}

fn open(sealed: &[u8], rows: u64) -> Result<(Lineage, Vec<u32>), Damage> {
    let (lineage, steps): (Bytes, Packed) = sealed::decode(sealed)?;
    let mut position = 0u32;
    let positions = steps.unpack_by_row(rows)?.into_iter().map(|step| {
        position = position.wrapping_add((step >> 1 ^ (step & 1).wrapping_neg()) as u32);
        position
    });
    Ok((sealed::decompress(&lineage, rows)?, positions.collect()))
}

#[cfg(test)]
mod tests {
    use stratum_model::{Kind, Log, Origin, Signal, Version};

    use super::*;

    #[test]
    fn a_file_describes_itself_though_parquets_footer_is_damaged() {
        let mut rows = crate::RowsBuilder::new(Signal::Logs);
        rows.set_origin(&Origin::default());
        rows.push_log(&Log::default());
        let file = crate::encode_file(&[rows.finish()]).unwrap();
        let entry = file.entry(ObjectName {
            tenant: Default::default(),
            kind: Kind::Data,
            began: Version(1),
            unique: 1,
        });
        let is_lost = |at: &usize| {
            let mut bytes = file.bytes.to_vec();
            bytes[*at] ^= 4;
            let is_lost = describe(&entry.object, &bytes.clone().into()).is_err();
            assert_eq!(crate::check_file(&entry, &bytes.into()).is_err(), is_lost);
            is_lost
        };
        let after_ours = entry.footer.range().end as usize..file.bytes.len();
        // The place of our footer, with its key.
        assert!(after_ours.filter(is_lost).count() < 50);
    }

    #[test]
    fn a_flush_of_any_number_of_rows_can_be_described() {
        let rows = (8 << 20) + 1;
        let sealed = seal(&Lineage::default(), rows.into(), 0..rows).unwrap();
        let (_, positions) = open(&sealed, rows.into()).unwrap();
        assert!(positions.into_iter().eq(0..rows));
        assert!(open(&sealed, 100).is_err());
    }
}
