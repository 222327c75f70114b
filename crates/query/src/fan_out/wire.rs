//! What nodes say to each other about a scan: postcard, around Arrow's IPC format.

use std::{ops::Range, sync::Arc, time::Duration};

use arrow::{
    array::RecordBatch,
    buffer::Buffer,
    ipc::{reader::StreamDecoder, writer::StreamWriter},
};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use stratum_model::{Entry, Nanos, ObjectName, Tenant, TimeRange};

use crate::error::Result;

/// Releases may differ in what a morsel yields, so only nodes of one release help each other.
pub(crate) const PATH: &str = concat!("/peer/scan/", env!("CARGO_PKG_VERSION"));
/// A task that yields more than this is read sooner than its yield is sent.
pub(crate) const REPLY_BYTES_MAX: usize = 8 << 20;

/// All that a plan depends on.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub sql: Arc<str>,
    pub now: DateTime<Utc>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Task {
    pub tenant: Tenant,
    pub statement: Statement,
    /// Which of the plan's scans. A peer that planned otherwise has none by this name.
    pub scan: u128,
    /// Of the whole scan, as far as it is known. The more there is, the lower its priority.
    pub scan_weight: usize,
    pub runtime_filter: Option<RuntimeFilter>,
    pub time_left: Duration,
    pub splits: Vec<Split>,
}

/// The traces that a join has use for. They may be megabytes, so a peer gets them once, in a task
/// with no splits.
#[derive(Serialize, Deserialize)]
pub(crate) enum RuntimeFilter {
    Whole(Bytes),
    Named(u128),
}

/// A morsel, with all that pruning found out about it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Split {
    pub file: Arc<Entry>,
    pub groups: Vec<GroupRows>,
    pub filters_first: bool,
    pub bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GroupRows {
    pub group: usize,
    pub rows: Vec<Range<u32>>,
    pub times: TimeRange,
    pub windows: Vec<TimeRange>,
    pub has_other_severities: bool,
}

/// It tells what was spent even if that was in vain.
#[derive(Serialize, Deserialize)]
pub(crate) struct TaskReply {
    pub outcome: Result<Done, Refusal>,
    pub requests: u64,
    pub bytes_read: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Done {
    /// One for each split.
    pub yields: Vec<Yield>,
    /// If only the first rows by time are wanted, the times of the task's own.
    pub top_k: Vec<Nanos>,
    pub files_read: Vec<ObjectName>,
    pub steps: Vec<(String, usize)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// It has no core or no memory to spare.
    Busy,
    /// The yield is over `REPLY_BYTES_MAX`.
    Bulky,
    Failed(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Yield(Bytes);

impl Yield {
    pub fn of(batches: &[RecordBatch]) -> Result<Self> {
        let Some(first) = batches.first() else {
            return Ok(Self(Bytes::new()));
        };
        let mut writer = StreamWriter::try_new(Vec::new(), first.schema_ref())?;
        batches.iter().try_for_each(|batch| writer.write(batch))?;
        Ok(Self(writer.into_inner()?.into()))
    }

    pub fn batches(&self) -> Result<Vec<RecordBatch>> {
        // Unlike Arrow's reader, its decoder does not allocate whatever length the bytes claim.
        let (mut decoder, mut rest, mut batches) =
            (StreamDecoder::new(), Buffer::from(&self.0[..]), Vec::new());
        while !rest.is_empty() {
            batches.extend(decoder.decode(&mut rest)?);
        }
        decoder.finish()?;
        Ok(batches)
    }
}

impl TaskReply {
    pub fn refusing(refusal: Refusal) -> Self {
        Self {
            outcome: Err(refusal),
            requests: 0,
            bytes_read: 0,
        }
    }
}
