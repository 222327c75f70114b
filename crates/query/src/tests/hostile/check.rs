//! What every attack is held to.

use std::time::{Duration, Instant};

use super::{
    target::{BYTES_MAX, NODE_BYTES_MAX, Target},
    workers::Workers,
};
use crate::{QueryError, tests::fixture::lines};

/// Enough for any statement that ends by itself, even on a busy machine.
pub const AMPLE: Duration = Duration::from_secs(300);
/// Long enough for a statement to reach a dedicated worker.
const BRIEF: Duration = Duration::from_millis(700);
/// How long after its deadline a statement may end. It takes milliseconds on an idle machine.
const LATENESS_MAX: Duration = Duration::from_secs(10);
/// What a worker may still use once its statement has ended, as it does to be killed.
const CPU_AFTERWARDS_MAX: Duration = Duration::from_millis(200);

/// How a statement must end. None of these is a crash, which is [`QueryError::Internal`].
#[derive(Clone, Copy, Debug)]
pub enum Outcome {
    Answered,
    /// As invalid, in these words.
    Refused(&'static str),
    /// It, one of its values or its answer meets a limit on memory. It is given the time to get there.
    TooLarge,
    /// It overflows its worker's stack.
    TooDeep,
    /// It would take many seconds, or for ever.
    OutOfTime,
}

pub fn check(target: &Target, sql: &str, expected: Outcome) {
    let is_endless = matches!(expected, Outcome::OutOfTime);
    check_within(
        if is_endless { BRIEF } else { AMPLE },
        target,
        sql,
        expected,
    );
}

/// The statement ends as expected, on time and within the memory. Then no worker goes on with it,
/// and the node answers the next.
pub fn check_within(timeout: Duration, target: &Target, sql: &str, expected: Outcome) {
    let (workers, started) = (Workers::of_this_thread(), Instant::now());
    let ask = || stratum_fuzz::peak_bytes(0, || target.ask(sql, timeout).map(drop));
    let ((outcome, in_node), in_workers) = workers.peak_bytes(ask);
    let took = started.elapsed();
    let is_expected = match (expected, &outcome) {
        (Outcome::Answered, Ok(())) | (Outcome::OutOfTime, Err(QueryError::Deadline)) => true,
        (Outcome::Refused(words), Err(QueryError::Invalid(why))) => why.contains(words),
        (Outcome::TooLarge, Err(QueryError::TooLarge(why))) => !why.contains("too deeply"),
        (Outcome::TooDeep, Err(QueryError::TooLarge(why))) => why.contains("too deeply"),
        _ => false,
    };
    assert!(is_expected, "{sql:.300}: {outcome:?}, not {expected:?}");
    assert!(took < timeout + LATENESS_MAX, "{sql:.300}: took {took:?}");
    assert!(
        in_node < NODE_BYTES_MAX && in_node + in_workers < BYTES_MAX,
        "{sql:.300}: {in_node} bytes in the node, and {in_workers} in its workers"
    );
    assert!(
        workers.stop_within(CPU_AFTERWARDS_MAX),
        "{sql:.300}: a worker goes on"
    );
    let next = target.ask("SELECT count(*) FROM logs", AMPLE);
    assert_eq!(
        next.map(|it| lines(&it)),
        Ok(vec!["1000".to_owned()]),
        "after {sql:.300}"
    );
}

/// Or [`check`] could not fail for them.
#[test]
fn the_workers_are_seen() {
    Target::with(|target| {
        let (workers, sql) = (
            Workers::of_this_thread(),
            "SELECT count(DISTINCT md5(v::text)) FROM range(1000000) g(v)",
        );
        let (answer, bytes) = workers.peak_bytes(|| target.ask(sql, AMPLE));
        assert!(answer.is_ok() && bytes > 32_000_000, "{bytes} bytes");
    });
}
