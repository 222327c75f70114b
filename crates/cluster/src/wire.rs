//! What nodes say to each other about a scan: protobuf, around Arrow's IPC format.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::RecordBatch,
    buffer::Buffer,
    ipc::{reader::StreamDecoder, writer::StreamWriter},
};
use bytes::Bytes;
use stratum_catalog::Revision;
use stratum_model::{ObjectName, Tenant, Version};
use stratum_scan::{
    Account, Class, Execution, FoundRow, GroupRows, Hits, Opening, Probe, QueryError, Result,
    SegmentSums, SegmentTask, Split, WindowFile,
};
use stratum_store::Spent;
use stratum_wire::{message, oneof};
use tokio::time::Instant;

/// Releases may differ in what a morsel yields, so only nodes of one release help each other.
pub(crate) const PATH: &str = concat!("/peer/scan/", env!("CARGO_PKG_VERSION"), "-7.1");
const _: () = assert!(stratum_scan::STATES_VERSION == 7, "the path must name it");
/// A task that yields more than this is read sooner than its yield is sent.
pub(crate) const REPLY_BYTES_MAX: usize = 8 << 20;

/// Some splits of one scan, for a peer to read.
pub struct Task {
    pub tenant: Tenant,
    /// The encoded `ScanRequest`. It is the same bytes in every task of the scan.
    pub request: Bytes,
    /// What the whole query will read, and has used. The more that is, the lower its priority.
    pub query_bytes: u64,
    pub query_cpu: Duration,
    /// The more that is, the higher its priority.
    pub query_age: Duration,
    /// How much more CPU time it may spend before it is large.
    pub allowance: Duration,
    pub is_background: bool,
    pub runtime_filter: Option<RuntimeFilter>,
    pub time_left: Duration,
    pub splits: Vec<Split>,
    /// In place of splits: files that the peer is to answer for from its window.
    pub window_files: Vec<WindowFile>,
    /// Or else segments of a summary, which it is to add up.
    pub segments: Option<Arc<SegmentTask>>,
    /// Or else files, which it is to open.
    pub openings: Vec<Opening>,
    /// Or else probes of the index, which it is to make.
    pub probes: Vec<Probe>,
    /// Whether the splits or openings are of a scan that yields whole spans.
    pub whole_spans: bool,
    /// Or else the snapshot in which it is to run the whole request.
    pub snapshot: Option<PeerSnapshot>,
}
// Number 21 is retired.
message!(Task { 1 tenant, 2 request, 3 query_bytes, 4 runtime_filter, 5 time_left, 6 splits, 7 query_cpu, 20 query_age, 71 allowance, 72 is_background, 8 window_files, 30 segments, 40 openings, 41 whole_spans, 50 probes, 70 snapshot });

/// See [`stratum_catalog::Catalog::snapshot_of_peer`].
#[derive(Clone, Copy)]
pub struct PeerSnapshot {
    pub head: Revision,
    pub version: Version,
    pub is_stale: bool,
}
message!(PeerSnapshot { 1 head, 2 version, 3 is_stale });

impl Task {
    /// With no work yet. As it is, it only asks whether the peer is alive.
    pub fn empty(query: &Execution, request: Bytes) -> Self {
        Self {
            tenant: query.tenant.clone(),
            request,
            query_bytes: 0,
            query_cpu: query.account.size(),
            query_age: query.account.age(),
            allowance: query.account.allowance(),
            is_background: query.account.class() == Class::Background,
            runtime_filter: None,
            time_left: query.deadline - Instant::now(),
            splits: Vec::new(),
            window_files: Vec::new(),
            segments: None,
            openings: Vec::new(),
            probes: Vec::new(),
            whole_spans: false,
            snapshot: None,
        }
    }

    pub fn class(&self) -> Class {
        match self.is_background {
            true => Class::Background,
            false => Class::Person,
        }
    }

    /// Ranks the work that is charged to `account` as its query is ranked where it was asked.
    pub fn pass_priority_to(&self, account: &Account) {
        account.rank_as(self.query_cpu);
        account.raise_to(self.class(), self.query_age);
        account.allow_only(self.allowance);
    }
}

/// The traces that a join has use for. They may be megabytes, so a peer gets them once, in a task
/// with no splits, and from then on by their name.
pub enum RuntimeFilter {
    Whole { name: [u8; 16], bytes: Bytes },
    Named([u8; 16]),
}
// Number 1 was a filter that its reader named.
oneof!(RuntimeFilter { 2 Named(name), 3 Whole { 1 name, 2 bytes } });

/// It tells what was spent even if that was in vain.
pub struct TaskReply {
    pub requests: u64,
    pub bytes_read: u64,
    /// By all the tasks of its scan on that node, since the last of them was answered.
    pub spent: Option<Spent>,
    pub outcome: Result<Done, Refusal>,
}
message!(TaskReply { 1 requests, 2 bytes_read, 4 spent, 3 outcome });

/// All that a task yields.
#[derive(Default)]
pub struct Done {
    /// One for each split, or one for all the window's files.
    pub yields: Vec<Yield>,
    /// If only the first rows are wanted, the scores of the task's own.
    pub scores: Vec<i64>,
    pub files_read: Vec<ObjectName>,
    pub counters: Vec<(String, usize)>,
    /// This and the next are those of a [`stratum_scan::WindowRead`].
    pub found: Vec<FoundRow>,
    pub left: Vec<usize>,
    pub sums: Option<SegmentSums>,
    /// For each opening, the row groups that may match.
    pub opened: Vec<(Vec<GroupRows>,)>,
    /// For each probe, what it found.
    pub probed: Vec<(Option<Hits>,)>,
    /// Its one yield is that of the whole request. Otherwise the node keeps no results of it.
    pub is_whole: bool,
}
message!(Done { 1 yields, 2 scores, 3 files_read, 4 counters, 5 found, 6 left, 30 sums, 40 opened, 50 probed, 70 is_whole });

/// Why a peer did not read a task.
#[derive(Debug)]
pub enum Refusal {
    /// It has no core or no memory to spare.
    Busy,
    /// The yield is over `REPLY_BYTES_MAX`.
    Bulky,
    Failed(String),
}
oneof!(Refusal { 1 Busy, 2 Bulky, 3 Failed(reason) });

impl Refusal {
    /// Of a task that has failed.
    pub fn of(error: QueryError) -> Self {
        match error {
            QueryError::Overloaded(_) => Self::Busy,
            QueryError::TooLarge(_) | QueryError::NoRoomToSpill => Self::Bulky,
            error => Self::Failed(error.to_string()),
        }
    }
}

/// Batches of one schema, as an Arrow IPC stream.
pub struct Yield(Bytes);
stratum_wire::newtype!(Yield(Bytes));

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
    /// To a task with a snapshot. A node that does not know such tasks finds nothing to do, and says the same.
    pub fn declining() -> Self {
        Self {
            outcome: Ok(Done::default()),
            ..Self::refusing(Refusal::Busy)
        }
    }

    pub fn refusing(refusal: Refusal) -> Self {
        Self {
            outcome: Err(refusal),
            requests: 0,
            bytes_read: 0,
            spent: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, AsArray, StringViewArray};
    use stratum_plan::{Extraction, Extractor, RegexBudget};

    /// A peer that reads a line in another way would put its reading into this node's answer.
    #[test]
    fn other_readings_of_lines_take_another_version() {
        let lines = [
            "\x1b[3mk\x1b[0m=1",
            "db/k=1 k=2",
            r#"k="D:\x86\bin""#,
            "a=( (k=3]4)",
        ];
        let lines: ArrayRef = Arc::new(StringViewArray::from(lines.to_vec()));
        let logfmt = Extractor::new(&Extraction::Logfmt("k".into()), &RegexBudget::default());
        let found = logfmt.unwrap().apply(&lines);
        let found = Vec::from_iter(found.as_string_view().iter().flatten());
        assert_eq!(
            (stratum_scan::STATES_VERSION, found),
            (7, vec!["1", "2", r"D:\x86\bin", "3]4"])
        );
    }
}
