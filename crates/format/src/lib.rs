//! What is in the bucket's objects: bytes in, bytes out, and no I/O.
//!
//! Records become [`Rows`]; rows are sorted into Parquet data files; data files merge into larger ones. A reader opens a
//! file's [`Directory`], fetches the extents that it names, and decodes them with a [`GroupReader`].
//!
//! A row's first merge also puts it into an id index and a rollup, which have directories and merges of their own.

mod bloom;
mod column;
mod compression;
mod data;
mod encoded;
mod error;
mod index;
mod keys;
mod names;
mod outcome;
mod rollup;
mod rows;
mod sealed;
mod tokens;
mod verify;

pub use bloom::Bloom;
pub use column::{Bag, Column, Fixed, Storage};
pub use data::{
    Directory, Group, GroupReader, MergeOptions, Stretch, encode_file, encode_file_in_haste, merge_files, sample_times,
};
pub use encoded::EncodedFile;
pub use error::FormatError;
pub use index::{IndexDirectory, Sighting, merge_indexes};
pub use keys::{Key, KeyClass};
pub use outcome::{Outcome, Outcomes};
pub use rollup::{Counts, Grain, RollupBlock, RollupDirectory, merge_rollups};
pub use rows::{Rows, RowsBuilder};
pub use verify::verify;
