//! What is in the bucket's objects: bytes in, bytes out, and no I/O.
//!
//! Records become [`Rows`]; rows are sorted into Parquet data files; data files merge into larger
//! ones. A reader opens a file's [`Footer`], fetches the extents that it names, and decodes them
//! with a [`GroupReader`].
//!
//! A row's first merge also puts it into an id index and a rollup, which have footers and merges of
//! their own.

mod bloom;
mod column;
mod compression;
mod data;
pub mod derived;
mod encoded;
mod error;
mod index;
pub mod interner;
mod keys;
mod names;
mod rollup;
mod rows;
mod sealed;
pub mod sentences;
mod severity;
pub mod template;
pub mod tokens;
mod tombstones;

pub use bloom::Bloom;
pub use column::{AttributeMap, Column, Fixed, HOST_KEY, Storage};
pub use data::{
    Described, EqualRows, FlushOptions, Footer, Group, GroupReader, MergeOptions, RowHashes,
    Segment, check_file, damaged_extent, describe, encode_file, encode_flush, encode_flush_with,
    flush_without_repeats, given_rows, index_and_roll_up, lineage_at, lineage_in, merge_files,
    rows_by_service, sample_times, verify_checksums, visit_by_service, visit_file, visit_rows,
    without_repeats,
};
pub use data::{Remainder, Removal, without_rows};
pub use encoded::EncodedFile;
pub use error::FormatError;
pub use index::{
    IndexBlock, IndexFooter, IndexHit, IndexServices, Probed, ServicesDigest, merge_indexes,
};
pub use keys::{Key, KeyClass};
pub use rollup::{Counts, Grain, RollupBlock, RollupFooter, RollupTotals, merge_rollups};
pub use rows::{
    Additions, Likeness, Restored, Row, Rows, RowsBuilder, SERVICE_BYTES_MAX, Seal, bytes_as_text,
};
pub use severity::{Severities, Severity};
pub use tombstones::{Identify, Tombstone, TombstoneBlock, TombstoneFooter, TombstoneWriter};
