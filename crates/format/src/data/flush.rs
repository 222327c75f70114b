//! Makes a data file from the rows of requests.

use super::{
    key_counts::KeyCounts,
    lineage::{self, Lineage},
    schema::Schema,
    writer::{FileWriter, Purpose},
};
use crate::{
    EncodedFile, Fixed, FormatError, Rows,
    rows::{Source, sorted},
};

/// One sorted file of all of `batches`, which must be of one signal and hold at least one row.
pub fn encode_file(batches: &[Rows]) -> Result<EncodedFile, FormatError> {
    encode(batches, Fixed::of(batches[0].signal()), Purpose::Flush)
}

/// The same rows for less work, in a file without bloom filters. Its first merge makes up for that.
pub fn encode_degraded_file(batches: &[Rows]) -> Result<EncodedFile, FormatError> {
    encode(
        batches,
        Fixed::of(batches[0].signal()),
        Purpose::DegradedFlush,
    )
}

pub(super) fn encode(
    batches: &[Rows],
    columns: &[Fixed],
    purpose: Purpose,
) -> Result<EncodedFile, FormatError> {
    let mut counts = KeyCounts::default();
    batches
        .iter()
        .for_each(|rows| counts.add_attributes_of(rows.table()));
    let schema = Schema::new(batches[0].signal(), columns, &counts)?;
    let sources: Vec<_> = batches
        .iter()
        .map(|rows| {
            Source::new(rows.clone(), |attribute_map, key| {
                schema.layout.slot(attribute_map, key)
            })
        })
        .collect();
    let sources: Vec<_> = sources.iter().collect();
    let places = sorted(
        &batches
            .iter()
            .map(|rows| (rows.table(), 0..rows.len()))
            .collect::<Vec<_>>(),
    );

    let mut writer = FileWriter::new(schema, purpose);
    let mut rest = &places[..];
    while !rest.is_empty() {
        rest = writer.append(&sources, rest)?;
    }
    writer.finish(&lineage::seal(Lineage::default(), std::iter::empty()))
}
