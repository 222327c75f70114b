//! What a node and its worker say to each other: protobuf, each message after its length.
//!
//! Both are the same binary, so nothing here needs to stay compatible.

use arrow::{
    array::RecordBatch,
    buffer::Buffer,
    datatypes::SchemaRef,
    ipc::{reader::StreamDecoder, writer::StreamWriter},
};
use bytes::Bytes;
use stratum_scan::{QueryError, Result};
use stratum_wire::{Message, message, oneof};

/// How many batches of one scan a dedicated worker is sent before it has asked for more.
pub(crate) const BATCHES_IN_FLIGHT: usize = 4;
/// The most that a shared worker is sent, or answers with.
pub(crate) const SHARED_BYTES_MAX: usize = 4 << 20;

/// In a dedicated worker's folder, where its node and it listen during a shuffle.
pub(crate) const NODE_SOCKET: &str = "node";
pub(crate) const WORKER_SOCKET: &str = "task";

/// From the node.
pub(crate) enum Order {
    /// The first message. The worker limits itself before it reads another.
    Limit {
        memory_bytes: usize,
        /// The one folder that it may use.
        dir: Option<String>,
    },
    /// To a shared worker: go as far as these results allow.
    Step {
        statement: Text,
        results: Vec<Scanned>,
    },
    /// To a dedicated worker: run it to the end.
    Run {
        statement: Text,
        how: Settings,
        /// `None` if it is to run on this node alone.
        shuffle_above_rows: Option<u64>,
    },
    /// To a dedicated worker: run the tasks that another node's worker sends.
    TakePart(Settings),
    /// The answer to a report that waits for one.
    Numbers(Vec<i64>),
    Rows {
        scan: u64,
        rows: Ipc,
    },
    /// The scan has yielded all its rows.
    End {
        scan: u64,
        counters: Vec<(String, usize)>,
    },
}
oneof!(Order {
    1 Limit { 1 memory_bytes, 2 dir },
    2 Step { 1 statement, 2 results },
    3 Run { 1 statement, 2 how, 3 shuffle_above_rows },
    4 Numbers(numbers),
    5 Rows { 1 scan, 2 rows },
    6 End { 1 scan, 2 counters },
    7 TakePart(how),
});

/// From a worker. Each `request` is an encoded `ScanRequest`.
pub(crate) enum Report {
    /// How many rows pass this request? The worker waits for the answer.
    Estimate(Bytes),
    /// Where are this request's times to be cut? The worker waits for the answer.
    Cut(Bytes),
    /// It can be sent tasks. If the statement is its own, it waits to hear which nodes take part.
    Listening,
    /// A step ends: the statement cannot go on without the results of these requests.
    Needs {
        heading: Ipc,
        requests: Vec<Bytes>,
    },
    /// A step ends with the whole answer.
    Answer(Ipc),
    /// A step ends, or a run: it needs more memory than the worker has.
    OutOfMemory,
    Scan {
        scan: u64,
        request: Bytes,
    },
    /// It has room for one more batch of the scan.
    More(u64),
    /// It wants no more of the scan.
    Stop(u64),
    /// The columns of a run's answer.
    Heading(Ipc),
    /// Part of a run's answer.
    Rows(Ipc),
    /// A run's answer is whole.
    Done,
    Failed(Failure),
    /// Some of its own spans, in OTLP.
    Spans(Bytes),
    /// No scan of the statement may leave rows out.
    NeedsEveryRow,
    /// Its first report. From here on its node's death wakes it, so it may be paused.
    Started,
}
oneof!(Report {
    1 Estimate(request),
    2 Needs { 1 heading, 2 requests },
    3 Answer(rows),
    4 OutOfMemory,
    5 Scan { 1 scan, 2 request },
    6 More(scan),
    7 Stop(scan),
    8 Rows(rows),
    9 Done,
    10 Failed(failure),
    11 Cut(request),
    12 Listening,
    13 Heading(columns),
    14 Spans(spans),
    15 NeedsEveryRow,
    16 Started,
});

/// All that a statement's plan depends on.
#[derive(Clone)]
pub(crate) struct Text {
    /// Different for each statement that the node runs.
    pub id: u64,
    pub sql: String,
    /// In nanoseconds since 1970.
    pub now: i64,
    /// The answers to earlier [`Report::Estimate`]s, in their order.
    pub estimates: Vec<u64>,
    /// If the statement is traced.
    pub traceparent: Option<String>,
}
message!(Text { 1 id, 2 sql, 3 now, 4 estimates, 5 traceparent });

pub(crate) struct Settings {
    pub threads: usize,
    /// What its operators may hold before they spill.
    pub pool_bytes: usize,
    /// For its sockets, and for what it spills.
    pub dir: Option<String>,
    /// Whether to plan for little memory and not for speed.
    pub is_frugal: bool,
    /// Whether each operator is made to spill, for a test.
    pub always_spills: bool,
    /// How long its scans' rows were on average in an earlier attempt, or 0.
    pub row_bytes: usize,
}
message!(Settings { 1 threads, 2 pool_bytes, 3 dir, 4 is_frugal, 5 always_spills, 6 row_bytes });

/// All the results of one scan.
#[derive(Clone)]
pub(crate) struct Scanned {
    pub request: Bytes,
    pub rows: Ipc,
    pub counters: Vec<(String, usize)>,
}
message!(Scanned { 1 request, 2 rows, 3 counters });

/// The kinds of [`QueryError`] that can arise in a worker.
pub(crate) enum Failure {
    Invalid(String),
    Unavailable(String),
    Internal(String),
    TooLarge(String),
    NoRoomToSpill,
}
oneof!(Failure {
    1 Invalid(text),
    2 Unavailable(text),
    3 Internal(text),
    4 TooLarge(text),
    5 NoRoomToSpill,
});

impl From<QueryError> for Report {
    fn from(error: QueryError) -> Self {
        Self::Failed(match error {
            QueryError::Overloaded(_) => return Self::OutOfMemory,
            // The panic of one of DataFusion's tasks.
            QueryError::Internal(text) if is_of_a_huge_array(text.trim_end_matches('"')) => {
                return Self::OutOfMemory;
            }
            QueryError::Unavailable(text) => Failure::Unavailable(text),
            QueryError::Internal(text) => Failure::Internal(text),
            QueryError::TooLarge(text) => Failure::TooLarge(text),
            QueryError::NoRoomToSpill => Failure::NoRoomToSpill,
            // It may quote a value of any length.
            other => Failure::Invalid(other.to_string().chars().take(4096).collect()),
        })
    }
}

/// Arrow panics when an array would pass 2 GiB, as `Vec` does at its own limit.
pub(crate) fn is_of_a_huge_array(panic: &str) -> bool {
    // `attempt to subtract with overflow` is a mistake in arithmetic.
    panic.ends_with(" overflow") && !panic.ends_with(" with overflow")
}

impl From<Failure> for QueryError {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Invalid(text) => Self::Invalid(text),
            Failure::Unavailable(text) => Self::Unavailable(text),
            Failure::Internal(text) => Self::Internal(text),
            Failure::TooLarge(text) => Self::TooLarge(text),
            Failure::NoRoomToSpill => Self::NoRoomToSpill,
        }
    }
}

/// The length of the message, in eight bytes, and then the message.
pub(crate) fn frame(message: &impl Message) -> Vec<u8> {
    let mut bytes = vec![0; 8];
    message.put_fields(&mut bytes);
    let length = bytes.len() as u64 - 8;
    bytes[..8].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// Batches of one schema, as an Arrow IPC stream.
#[derive(Clone, Default)]
pub(crate) struct Ipc(pub Bytes);
stratum_wire::newtype!(Ipc(Bytes));

impl Ipc {
    /// With no batches, it is empty.
    pub fn of(batches: &[RecordBatch]) -> Result<Self> {
        let Some(first) = batches.first() else {
            return Ok(Self::default());
        };
        let mut writer = StreamWriter::try_new(Vec::new(), first.schema_ref())?;
        batches.iter().try_for_each(|batch| writer.write(batch))?;
        Ok(Self(writer.into_inner()?.into()))
    }

    /// A batch with no rows.
    pub fn heading(schema: &SchemaRef) -> Result<Self> {
        Self::of(&[RecordBatch::new_empty(schema.clone())])
    }

    pub fn batches(self) -> Result<Vec<RecordBatch>> {
        let (mut decoder, mut rest, mut batches) =
            (StreamDecoder::new(), Buffer::from(self.0), Vec::new());
        while !rest.is_empty() {
            batches.extend(decoder.decode(&mut rest)?);
        }
        decoder.finish()?;
        Ok(batches)
    }
}
