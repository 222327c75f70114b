//! What is in the bucket's objects: bytes in, bytes out, and no I/O.
//!
//! Records become [`Rows`]; rows are sorted into Parquet data files; data files merge into larger ones. A reader opens a
//! file's [`Directory`], fetches the extents that it names, and decodes them with a [`GroupReader`].

mod column;
mod data;
mod error;
mod rows;
mod sealed;

pub use column::{Bag, Column, Fixed, Storage};
pub use data::{
    Directory, EncodedFile, Group, GroupReader, MergeOptions, TraceFilter, encode_file, merge_files, sample_times,
    string_map_type,
};
pub use error::FormatError;
pub use rows::{Rows, RowsBuilder};
