//! Cuts batches into pieces that are cheap to send, and whose size on the wire is their true one.
//!
//! Arrow's arrays share memory, and a few rows of text can hold on to whole pages, which would all
//! be sent. So each piece is a copy that shares nothing, made only when it is asked for.

use arrow::array::RecordBatch;
use stratum_scan::{Result, slices, unshared};

const PIECE_BYTES_MAX: usize = 1 << 20;

/// The rows in their order. A piece is larger than a megabyte only if it is a single row.
pub(crate) fn pieces(batch: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    slices(batch, PIECE_BYTES_MAX).map(|slice| unshared(&slice))
}
