//! Makes a data file from the rows of requests.

use super::{
    gather::count_keys,
    layout::{KeyCounts, Layout},
    writer::{FileWriter, Purpose},
};
use crate::{
    EncodedFile, FormatError, Rows,
    rows::{Source, sorted},
};

/// One sorted file of all of `batches`, which must be of one signal and hold at least one row.
pub fn encode_file(batches: &[Rows]) -> Result<EncodedFile, FormatError> {
    encode(batches, Purpose::Flush)
}

/// The same rows for less work, in a file without bloom filters. Its first merge makes up for that.
pub fn encode_degraded_file(batches: &[Rows]) -> Result<EncodedFile, FormatError> {
    encode(batches, Purpose::DegradedFlush)
}

fn encode(batches: &[Rows], purpose: Purpose) -> Result<EncodedFile, FormatError> {
    let mut counts = KeyCounts::default();
    batches
        .iter()
        .for_each(|rows| count_keys(rows.table(), &mut counts));
    let layout = Layout::choose(batches[0].signal(), &counts);
    let sources: Vec<_> = batches
        .iter()
        .map(|rows| {
            Source::new(rows.clone(), |attribute_map, key| {
                layout.slot(attribute_map, key)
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

    let mut writer = FileWriter::new(layout, purpose)?;
    let mut rest = &places[..];
    while !rest.is_empty() {
        rest = writer.append(&sources, rest)?;
    }
    writer.finish()
}
