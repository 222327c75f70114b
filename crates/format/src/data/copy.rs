//! Takes a row group into a merge's output as it is, without decoding it.
//!
//! Rewriting a log costs about 1.5 µs, and a busy service's row groups are full from its first or
//! second merge on. Sorting them again would only move the few late rows among them. So a merge
//! copies a group if:
//!
//! 1. it is at least half full, of one service, and all errors or none;
//! 2. the output shreds its keys as its own file does;
//! 3. no instant lies in more than two copied groups of its kind, since a query for that instant
//!    reads them all.
//!
//! What other engines need to know of its chunks is only in Parquet's footer, which has no checksum.
//! So our footer has a *fingerprint* of such a group's chunks, and one that differs is rewritten.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData, ParquetMetaDataReader};
use stratum_model::{Nanos, TimeRange};
use xxhash_rust::xxh3::Xxh3;

use super::{Footer, chunk_writer::EncodedChunk, layout::Leaf, schema::Schema};
use crate::AttributeMap;

/// A row group on its way from one file to another.
pub(super) struct CopiedGroup<'a> {
    pub footer: &'a Footer,
    pub number: usize,
    /// By the output's leaves.
    pub chunks: Vec<EncodedChunk>,
    pub filter: Option<Vec<u8>>,
}

/// Never 0, which stands for none.
pub(super) fn fingerprint(chunks: &[EncodedChunk]) -> u64 {
    let mut hasher = Xxh3::new();
    chunks.iter().for_each(|chunk| chunk.hash(&mut hasher));
    hasher.digest().max(1)
}

/// Which of the groups of one service and kind to copy, given their times. It takes as many as it
/// can.
pub(super) fn choose(times: &[TimeRange]) -> Vec<bool> {
    let mut order = Vec::from_iter(0..times.len());
    order.sort_by_key(|&group| times[group].max);
    // The chosen groups form two rows, each without overlaps. These are their ends, earliest first.
    let (mut chosen, mut ends) = (vec![false; times.len()], [Nanos::MIN; 2]);
    for group in order {
        if let Some(row) = ends.iter().rposition(|&end| end <= times[group].min) {
            (chosen[group], ends) = (true, [ends[1 - row], times[group].max]);
        }
    }
    chosen
}

/// Whether a group's attributes are where a reader of `output` looks for them.
pub(super) fn fits(footer: &Footer, group: usize, output: &Schema) -> bool {
    AttributeMap::ALL.into_iter().all(|map| {
        let (own, new) = (&footer.layout, &output.layout);
        let keeps_column = |(key, leaf): &(_, Leaf)| {
            new.shredded(map, AsRef::as_ref(key)).is_some()
                || footer.groups()[group].chunk(Some(*leaf)).is_none()
        };
        let is_in_no_residual =
            |key: &str| own.shredded(map, key).is_some() || !footer.residuals_may_have(map, key);
        let (own, new) = (&own.map(map).shredded, &new.map(map).shredded);
        // Residuals are nullable only beside shredded keys.
        own.is_empty() == new.is_empty()
            && own.iter().all(keeps_column)
            && new.iter().all(|(key, _)| is_in_no_residual(key))
    })
}

/// `None` if it is damaged.
pub(super) fn parquet_footer(whole: &Bytes) -> Option<ParquetMetaData> {
    let reader = ParquetMetaDataReader::new().with_page_index_policy(PageIndexPolicy::Required);
    let parse = AssertUnwindSafe(|| reader.parse_and_finish(whole).ok());
    catch_unwind(parse).ok()?
}

/// `None` if anything is amiss. Decoding the group then tells whether its rows are damaged.
pub(super) fn take<'a>(
    (footer, parquet, whole): (&'a Footer, &ParquetMetaData, &Bytes),
    number: usize,
    output: &Schema,
) -> Option<CopiedGroup<'a>> {
    let group = &footer.groups()[number];
    let chunk = |leaf: usize| {
        let is_read = group.chunk(Some(leaf as Leaf)).is_some();
        EncodedChunk::read(parquet, whole, number, leaf, is_read)
    };
    let paths = &footer.contents.columns;
    let read = AssertUnwindSafe(|| (0..paths.len()).map(chunk).collect::<Option<Vec<_>>>());
    let chunks = catch_unwind(read).ok()??;
    if fingerprint(&chunks) != group.fingerprint {
        return None;
    }
    let mut by_path = ahash::AHashMap::from_iter(paths.iter().zip(chunks));
    let leaves = output.paths.iter().zip(output.parquet.columns());
    let chunks = leaves.map(|(path, column)| match by_path.remove(path) {
        Some(chunk) => Some(chunk.moved_to(column.clone())),
        None => EncodedChunk::of_nulls(column.clone(), group.rows as usize).ok(),
    });
    let filter = match group.filter {
        Some(extent) => Some(crate::encoded::verified(footer.object(), whole, extent).ok()?),
        None => None,
    };
    Some(CopiedGroup {
        footer,
        number,
        chunks: chunks.collect::<Option<_>>()?,
        filter: filter.map(Vec::from),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_instant_is_in_three_copied_groups() {
        let check = |times: &[(Nanos, Nanos)], expected: &str| {
            let times = Vec::from_iter(times.iter().map(|&(min, max)| TimeRange { min, max }));
            let chosen = choose(&times)
                .into_iter()
                .map(|it| if it { 'y' } else { 'n' });
            assert_eq!(String::from_iter(chosen), expected);
        };
        check(&[(0, 10), (8, 20), (18, 30), (30, 40)], "yyyy");
        check(&[(0, 10), (1, 11), (2, 12)], "yyn");
        // One that starts with late rows, and then two.
        check(&[(0, 30), (0, 10), (10, 20), (30, 40)], "yyyy");
        check(&[(0, 30), (0, 10), (10, 20), (5, 40)], "yyyn");
    }
}
