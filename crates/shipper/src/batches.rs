//! Cuts lines into requests. Where it cuts a file has no bearing on what is stored.

use std::{
    io,
    sync::mpsc::RecvTimeoutError,
    time::{Duration, Instant},
};

use stratum_cli::output::counted;
use stratum_logparse::Sequel;

use super::{
    noise::Sieve,
    request::{Encoder, Request},
    source::Lines,
    stop,
};

const RECORDS_MAX: u64 = 20_000;
/// Of the records as they are sent, which can be much more than their lines.
const BYTES_MAX: usize = 4 << 20;
/// The longest that a line from a slow pipe waits for others to share its request.
const LINGER: Duration = Duration::from_secs(1);

pub fn is_full(records: u64, bytes: usize) -> bool {
    records >= RECORDS_MAX || bytes >= BYTES_MAX
}

/// Calls `send` with each request. If reading fails, the lines before
/// that are sent. If some bytes are no text, all others are, and then it fails.
pub fn cut(
    lines: Lines,
    encoder: &mut Encoder,
    is_pipe: bool,
    mut send: impl FnMut(Request) -> io::Result<()>,
) -> io::Result<()> {
    let (mut sieve, mut noise_bytes) = (Sieve::default(), 0);
    // While anything waits to be sent.
    let mut due: Option<Instant> = None;
    let mut is_stopped;
    let mut last_run_at = Instant::now();
    let mut run = Vec::new().into_iter();
    loop {
        let wait = || due.map_or(LINGER, |it| it.saturating_duration_since(Instant::now()));
        is_stopped = is_pipe && run.len() == 0 && stop::is_reading_over();
        let next = match is_pipe {
            _ if is_stopped => Err(RecvTimeoutError::Disconnected),
            _ if let Some(piece) = run.next() => Ok(piece),
            _ => match lines
                .runs
                .recv_timeout(if is_pipe { wait() } else { Duration::MAX })
            {
                Ok(next) => {
                    (run, last_run_at) = (next.into_iter(), Instant::now());
                    continue;
                }
                Err(pause) => Err(pause),
            },
        };
        let mut sink = |piece: &[u8], noise: usize| {
            encoder.push_from(piece, noise);
            noise_bytes += noise as u64;
        };
        let pause = next.map(|piece| sieve.push(piece, &mut sink)).err();
        let has_ended = pause == Some(RecvTimeoutError::Disconnected);
        if has_ended {
            sieve.flush(&mut sink);
            if let Some(piece) = lines.left_line.get() {
                encoder.push_unfinished(piece);
            }
            let is_unfinished = lines.left_line.get().is_some() || encoder.holds_cut_line();
            if is_unfinished && (lines.leaves_last_line)() {
                encoder.leave_what_is_cut(lines.left_line.get().map(Vec::as_slice));
            }
        }
        let mut log_due = encoder.wait_for_next_line().map(|it| last_run_at + it);
        if pause.is_some() && log_due.take_if(|it| *it <= Instant::now()).is_some() {
            encoder.end_log();
        }
        let is_full = is_full(encoder.records(), encoder.bytes());
        if has_ended || (encoder.records() > 0 && (is_full || pause.is_some())) {
            let request = encoder.take_request(match pause {
                None => Sequel::Lines,
                Some(RecvTimeoutError::Timeout) => Sequel::Pause,
                Some(RecvTimeoutError::Disconnected) => Sequel::End,
            });
            if request.records() > 0 {
                send(request)?;
            }
            due = None;
        }
        match pause {
            None => due = due.or_else(|| Some(Instant::now() + LINGER)),
            Some(RecvTimeoutError::Timeout) => due = log_due,
            Some(RecvTimeoutError::Disconnected) => break,
        }
    }
    if is_stopped {
        return Err(io::Error::other("stopped before the pipe ended"));
    }
    lines.finish()?;
    match noise_bytes {
        0 if sieve.has_kept_other_bytes => Err(io::Error::other(
            "some of it is no text, and is stored with its bytes escaped",
        )),
        0 => Ok(()),
        bytes => Err(io::Error::other(format!(
            "its text is stored, but not {} of gzip or zstd within it. Name each file \
             rather than joining them",
            counted(bytes, "byte")
        ))),
    }
}
