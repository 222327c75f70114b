//! Cuts what comes through a pipe into batches, each of which is new.
//!
//! A job that reports `backup failed` every night means it every night. So a batch's key is random:
//! the server knows this run's own retries by it, and takes nothing else for one.

use std::{
    io,
    time::{Duration, Instant},
};

use super::{
    batches::{Batch, FULL},
    source::Lines,
};

/// The longest that a line from a slow pipe waits for others to share its request.
const LINGER: Duration = Duration::from_secs(1);

pub fn cut(lines: &Lines, mut send: impl FnMut(Batch) -> io::Result<()>) -> io::Result<()> {
    for first in lines {
        let (first, due) = (first?, Instant::now() + LINGER);
        let (mut bytes, mut batch) = (first.len() as u64, vec![first]);
        while (batch.len() as u64) < FULL.lines
            && bytes < FULL.bytes
            && let Ok(line) = lines.recv_timeout(due.saturating_duration_since(Instant::now()))
        {
            let line = line?;
            bytes += line.len() as u64;
            batch.push(line);
        }
        send(Batch {
            lines: batch,
            idempotency_key: format!("{:032x}", rand::random::<u128>()),
        })?;
    }
    Ok(())
}
