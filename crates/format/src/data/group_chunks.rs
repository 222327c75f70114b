//! The column chunks of one row group, and which rows each has a value for.

use parquet::errors::Result;

use super::{
    chunk_writer::{ChunkWriter, EncodedChunk, Paging},
    layout::Leaf,
    schema::Schema,
};

/// Which rows have a value. A column is padded with NULLs only when it gets its next value, so a
/// key that few rows have costs the others nothing.
#[derive(Default)]
pub(super) struct Presence(pub Vec<u8>);

/// The chunks of one row group, as they are encoded.
pub(super) struct GroupChunks<'a> {
    pub schema: &'a Schema,
    pub paging: Paging,
    pub rows: usize,
    pub by_leaf: Vec<Option<EncodedChunk>>,
}

impl GroupChunks<'_> {
    /// A leaf that is not written is all NULL.
    pub fn write(
        &mut self,
        leaf: Option<Leaf>,
        presence: &mut Presence,
        write: impl FnOnce(&mut ChunkWriter) -> Result<()>,
    ) -> Result<&mut EncodedChunk> {
        let leaf = usize::from(leaf.expect("only the schema's columns are collected"));
        presence.0.resize(self.rows, 0);
        let mut chunk =
            ChunkWriter::new(self.schema.parquet.column(leaf), &presence.0, self.paging);
        write(&mut chunk)?;
        Ok(self.by_leaf[leaf].insert(chunk.finish()))
    }
}

impl Presence {
    pub fn of_all(rows: usize) -> Self {
        Self(vec![1; rows])
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// False if the row has a value already.
    #[inline(always)]
    pub fn mark(&mut self, row: usize) -> bool {
        if row >= self.0.len() {
            self.0.resize((row + 1).next_multiple_of(1024), 0);
        }
        std::mem::replace(&mut self.0[row], 1) == 0
    }
}
