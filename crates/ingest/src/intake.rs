//! Turns one request's records into rows: decides which can be stored, and charges their memory as they come.

use stratum_catalog::Clock;
use stratum_format::{Rows, RowsBuilder};
use stratum_model::{DAY, Log, Nanos, Origin, RequestId, Signal, Span};

use crate::{Rejection, Rejections, Reservation, WriteError, identity::Identity};

/// Rows are charged this far ahead, so that most records cost no atomic operation.
const CHARGE_STEP_BYTES: usize = 256 << 10;
/// Rows stay in memory while their file is sorted, built and uploaded, which takes about as much again.
const FLUSH_FACTOR: usize = 2;

/// Where a decoder puts what it finds. It is used on a thread that may block.
pub struct Intake {
    clock: Clock,
    identity: Identity,
    rows: RowsBuilder,
    rejections: Rejections,
    memory: Reservation,
    buffer_bytes: usize,
    row_bytes_charged: usize,
}

/// A decoded request.
pub(crate) struct Request {
    pub id: Option<RequestId>,
    pub rows: Rows,
    pub rejections: Rejections,
    _memory: Reservation,
}

impl Intake {
    pub(crate) fn new(signal: Signal, clock: Clock, identity: Identity, memory: Reservation) -> Self {
        let (rows, rejections) = (RowsBuilder::new(signal), Rejections::default());
        Self { clock, identity, rows, rejections, memory, buffer_bytes: 0, row_bytes_charged: 0 }
    }

    /// States how much the decoder's own buffers will hold in all, before they do.
    pub fn hold_buffers(&mut self, bytes: usize) -> Result<(), WriteError> {
        self.buffer_bytes = bytes;
        resize_blocking(&mut self.memory, self.buffer_bytes + self.row_bytes_charged)
    }

    /// Takes the request's bytes, decompressed, by which a retry is known.
    pub fn identify(&mut self, bytes: &[u8]) {
        self.identity.add_bytes(bytes);
    }

    pub fn set_origin(&mut self, origin: &Origin) -> Result<(), WriteError> {
        self.rows.set_origin(origin);
        self.charge_rows()
    }

    /// A `time` of 0, which says that the log states none, is replaced with the time of arrival.
    pub fn push_log(&mut self, log: &mut Log) -> Result<(), WriteError> {
        let stated = stated(log.time);
        log.time = stated.unwrap_or(self.clock.now);
        if self.accepts(stated, log.time) {
            self.rows.push_log(log);
        }
        self.charge_rows()
    }

    pub fn push_span(&mut self, span: &Span) -> Result<(), WriteError> {
        let stated = stated(span.start);
        if self.accepts(stated, stated.unwrap_or(0)) {
            self.rows.push_span(span);
        }
        self.charge_rows()
    }

    pub fn reject(&mut self, rejection: Rejection) {
        self.rejections.add(rejection);
    }

    /// The decoder's buffers must be gone by now.
    pub(crate) fn finish(self) -> Result<Request, WriteError> {
        let Self { identity, rows, rejections, mut memory, .. } = self;
        let rows = rows.finish();
        // A request that fits at all is let through, if need be with the whole budget to itself.
        let bytes = (rows.memory_bytes() * FLUSH_FACTOR).min(memory.bytes_max());
        memory.expect(0);
        resize_blocking(&mut memory, bytes)?;
        Ok(Request { id: identity.finish(), rows, rejections, _memory: memory })
    }

    fn accepts(&mut self, stated: Option<Nanos>, time: Nanos) -> bool {
        self.identity.add_record(stated);
        judge(time, &self.clock).map_err(|rejection| self.reject(rejection)).is_ok()
    }

    fn charge_rows(&mut self) -> Result<(), WriteError> {
        let bytes = self.rows.memory_bytes();
        if bytes <= self.row_bytes_charged {
            return Ok(());
        }
        self.row_bytes_charged = bytes + CHARGE_STEP_BYTES;
        self.hold_buffers(self.buffer_bytes)
    }
}

fn resize_blocking(memory: &mut Reservation, bytes: usize) -> Result<(), WriteError> {
    if memory.try_resize(bytes) { Ok(()) } else { tokio::runtime::Handle::current().block_on(memory.resize(bytes)) }
}

/// OTLP's times are unsigned, so one that reads as negative lies beyond the year 2262.
fn stated(time: Nanos) -> Option<Nanos> {
    match time {
        0 => None,
        ..0 => Some(Nanos::MAX),
        _ => Some(time),
    }
}

fn judge(time: Nanos, clock: &Clock) -> Result<(), Rejection> {
    if time < clock.oldest_accepted {
        Err(Rejection::TooOld)
    } else if time > clock.now + DAY {
        Err(Rejection::TooNew)
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_accepted_from_the_retention_to_a_day_ahead() {
        let clock = Clock { now: 100 * DAY, oldest_accepted: 70 * DAY };
        let check = |time, expected| assert_eq!(judge(stated(time).unwrap(), &clock), expected);
        check(70 * DAY - 1, Err(Rejection::TooOld));
        check(70 * DAY, Ok(()));
        check(101 * DAY, Ok(()));
        check(101 * DAY + 1, Err(Rejection::TooNew));
        check(u64::MAX as Nanos, Err(Rejection::TooNew));
    }
}
