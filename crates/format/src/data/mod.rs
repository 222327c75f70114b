//! Data files: plain Parquet, sorted by service and time with errors apart, in row groups small enough to be fetched whole.
//!
//! Between the last row group and Parquet's footer lies our own [`Directory`]. Other readers never see it, and we never
//! read their footer: the directory is a tenth of the size, and carries a checksum for every column chunk.

mod chunk;
mod chunk_writer;
mod cover;
mod directory;
mod encoding;
mod filter;
mod flush;
#[cfg(test)]
mod fuzz;
mod gather;
mod layout;
mod merge;
mod page;
mod reader;
#[cfg(test)]
mod stock_tests;
#[cfg(test)]
mod tests;
mod texts;
mod writer;

pub use directory::{Directory, Group, Stretch};
pub use flush::{encode_file, encode_file_in_haste};
pub use merge::{MergeOptions, merge_files, sample_times};
pub use reader::GroupReader;
