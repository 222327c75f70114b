//! Cuts lines into requests. Where it cuts has no bearing on what is stored.

use std::{
    io,
    time::{Duration, Instant},
};

use super::{request::Encoder, source::Lines};

const RECORDS_MAX: u64 = 20_000;
/// Of the records as they are sent, which can be much more than their lines.
const BYTES_MAX: usize = 4 << 20;
/// The longest that a line from a slow pipe waits for others to share its request.
const LINGER: Duration = Duration::from_secs(1);

/// Calls `send` with each request and the number of its records. If reading fails, the lines before
/// that are sent.
pub fn cut(
    lines: Lines,
    encoder: &mut Encoder,
    is_pipe: bool,
    mut send: impl FnMut(Vec<u8>, u64) -> io::Result<()>,
) -> io::Result<()> {
    for first in &lines.pieces {
        encoder.push(&first);
        let due = Instant::now() + LINGER;
        let next = || match is_pipe {
            true => (lines.pieces)
                .recv_timeout(due.saturating_duration_since(Instant::now()))
                .ok(),
            false => lines.pieces.recv().ok(),
        };
        while encoder.records() < RECORDS_MAX
            && encoder.bytes() < BYTES_MAX
            && let Some(line) = next()
        {
            encoder.push(&line);
        }
        let records = encoder.records();
        send(encoder.take_request(), records)?;
    }
    lines.finish()
}
