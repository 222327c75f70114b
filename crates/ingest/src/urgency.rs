//! What a request's sender loses while it waits for the ack, as far as the request's shape tells.
//!
//! A sender has a fixed number of requests in flight, so the wait for an ack caps its rate. One that
//! is at that cap sends full batches.

/// The OpenTelemetry specification's default for an SDK's batch processor.
const SDK_BATCH_RECORDS: usize = 512;
/// What a Collector's file receiver sends at once, when nothing batches behind it.
const SMALLEST_FULL_BATCH_RECORDS: usize = 100;

/// In rising order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// It has sent all that it had.
    Idle,
    /// It may have more to send, which it mostly keeps meanwhile.
    Busy,
    /// An SDK whose batch was full. It has one in flight, queues four, and drops the rest.
    Dropping,
}

impl Urgency {
    /// An SDK speaks for one resource, so its request is one block.
    pub fn of(records: usize, blocks: usize) -> Self {
        match (records, blocks) {
            (SDK_BATCH_RECORDS, 1) => Self::Dropping,
            (SMALLEST_FULL_BATCH_RECORDS.., _) => Self::Busy,
            _ => Self::Idle,
        }
    }
}
