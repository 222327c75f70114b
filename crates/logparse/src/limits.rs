//! How large a line and its record may be.

/// A longer line becomes several. Even if every byte must be mended to make UTF-8, a record stays
/// under 1 MiB.
pub const LINE_BYTES_MAX: usize = 256 << 10;
/// A line whose fields would make a larger record is stored as text. A node's limit is 1 MiB.
pub const RECORD_BYTES_MAX: usize = 1000 << 10;
