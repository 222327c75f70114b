//! Where a data file's rows came from. Each file holds this, so that a lost catalog can be rebuilt.

use std::sync::Arc;

use bytes::Bytes;
use stratum_wire::message;

use crate::{Entry, ObjectName};

/// What a data file says of its own making. It is written before the commit, and so cannot say
/// whether that succeeded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    /// For a merged file: all the inputs of its merge, whose other outputs have some of their rows.
    pub inputs: Vec<ObjectName>,
    /// For a flushed file: the earlier files of its batch, whose commits were refused.
    pub replaces: Vec<ObjectName>,
    /// For a flushed file: the ids of its requests and blocks, and the rows under each. It is an
    /// encoded `stratum_dedup::FileIds`.
    pub ids: Bytes,
    /// For a merged file: how many rows the inputs had. Early files say 0.
    pub input_rows: u64,
}
message!(Lineage { 1 inputs, 2 replaces, 3 ids, 20 input_rows });

impl Lineage {
    pub fn of_merge<'a>(inputs: impl IntoIterator<Item = &'a Arc<Entry>>) -> Self {
        let mut lineage = Self::default();
        for input in inputs {
            lineage.inputs.push(input.object.clone());
            lineage.input_rows += input.rows;
        }
        lineage
    }
}
