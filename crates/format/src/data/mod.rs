//! Data files: plain Parquet, sorted by service and time with errors apart, in row groups small
//! enough to be fetched whole. The row groups of one service may overlap in time, because merges copy
//! full ones as they are (`copy`). In a flushed file the order may start again, for its late rows (`flush`).
//!
//! Between the last row group and Parquet's footer lies our own [`Footer`]. Other readers never see
//! it, and we never read theirs: ours is a tenth of the size, and carries a checksum for every
//! column chunk.

mod chunk;
mod chunk_list;
mod chunk_writer;
mod container;
mod copy;
#[cfg(test)]
mod copy_tests;
mod cover;
mod encoding;
#[cfg(test)]
mod evolution_tests;
mod few_texts;
mod filter;
mod flush;
mod footer;
mod footer_encoding;
#[cfg(test)]
mod fuzz;
mod gather;
mod group_chunks;
mod key_counts;
mod layout;
mod lineage;
mod merge;
mod merge_order;
mod page;
mod reader;
mod records;
mod removal;
mod repeats;
#[cfg(test)]
mod retry_column_tests;
mod schema;
#[cfg(test)]
mod stock_tests;
mod templates;
#[cfg(test)]
mod tests;
mod texts;
mod times;
mod variant;
mod variant_reader;
mod variant_writer;
mod whole_file;
mod writer;

pub use cover::index_and_roll_up;
pub use flush::{FlushOptions, encode_file, encode_flush, encode_flush_with};
pub use footer::{Footer, Group, Segment};
pub use lineage::{Described, describe, lineage_at, lineage_in};
pub use merge::{
    MergeOptions, merge_files, rows_by_service, sample_times, visit_by_service, visit_file,
};
pub use reader::GroupReader;
pub use removal::{Remainder, Removal, without_rows};
pub use repeats::{
    EqualRows, RowHashes, flush_without_repeats, given_rows, visit_rows, without_repeats,
};
pub use whole_file::{check_file, damaged_extent, verify_checksums};
