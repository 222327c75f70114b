//! A data file that is wholly in memory.

use std::{cell::OnceCell, sync::Arc};

use bytes::Bytes;
use parquet::file::metadata::ParquetMetaData;
use stratum_model::{Entry, Extent};

use super::{
    Footer, GroupReader,
    copy::{self, CopiedGroup},
    schema::Schema,
};
use crate::{AttributeMap, Column, Fixed, FormatError, Rows, encoded::verified};

pub(super) struct WholeFile<'a> {
    pub footer: Arc<Footer>,
    bytes: &'a Bytes,
    parquet_footer: OnceCell<Option<ParquetMetaData>>,
}

impl<'a> WholeFile<'a> {
    pub fn open(entry: &Entry, bytes: &'a Bytes) -> Result<Self, FormatError> {
        let footer = verified(&entry.object, bytes, entry.footer)?;
        Ok(Self {
            footer: Footer::decode_for_merging(entry, &footer)?.into(),
            bytes,
            parquet_footer: OnceCell::new(),
        })
    }

    /// With both attribute maps.
    pub fn rows(&self, group: usize, columns: &[Fixed]) -> Result<Rows, FormatError> {
        let fixed = columns.iter().copied().map(Column::Fixed);
        let all = Vec::from_iter(fixed.chain(AttributeMap::ALL.map(Column::Whole)));
        self.reader(group, &all)?.read_rows(columns)
    }

    pub fn whole_rows(&self, group: usize) -> Result<Rows, FormatError> {
        let mut columns = Fixed::of(self.footer.signal()).to_vec();
        columns.retain(|&it| it != Fixed::Template || self.footer.has_current_tokens());
        self.rows(group, &columns)
    }

    pub fn reader(&self, group: usize, columns: &[Column]) -> Result<GroupReader, FormatError> {
        let fetch = |extent| Ok((extent, verified(self.footer.object(), self.bytes, extent)?));
        let fetched: Result<Vec<_>, FormatError> = self
            .footer
            .extents(group, columns)
            .into_iter()
            .map(fetch)
            .collect();
        let mut reader = GroupReader::new(self.footer.clone(), group);
        reader.supply(fetched?);
        Ok(reader)
    }

    /// `None` if it has to be decoded after all.
    pub fn copy(&self, group: usize, output: &Schema) -> Option<CopiedGroup<'_>> {
        let parquet = self
            .parquet_footer
            .get_or_init(|| copy::parquet_footer(self.bytes));
        copy::take((&self.footer, parquet.as_ref()?, self.bytes), group, output)
    }
}

/// Verifies every checksum of a `whole` data file.
pub fn verify_checksums(entry: &Entry, whole: &Bytes) -> Result<Footer, FormatError> {
    let footer = Footer::decode(entry, &verified(&entry.object, whole, entry.footer)?)?;
    for extent in footer.all_extents() {
        verified(&entry.object, whole, extent)?;
    }
    Ok(footer)
}

/// The first extent of a `whole` data file that does not match its checksum.
pub fn damaged_extent(entry: &Entry, whole: &Bytes) -> Option<Extent> {
    let Ok(footer) = verified(&entry.object, whole, entry.footer) else {
        return Some(entry.footer);
    };
    let footer = Footer::decode(entry, &footer).ok()?;
    (footer.all_extents().into_iter()).find(|it| verified(&entry.object, whole, *it).is_err())
}

/// As [`verify_checksums`], and decodes every row, and all that a recovery would read.
pub fn check_file(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
    let file = WholeFile {
        footer: verify_checksums(entry, whole)?.into(),
        bytes: whole,
        parquet_footer: OnceCell::new(),
    };
    (0..file.footer.groups().len()).try_for_each(|group| file.whole_rows(group).map(drop))?;
    super::describe(&entry.object, whole).map(drop)
}
