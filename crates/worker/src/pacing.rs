//! Makes a dedicated worker yield to its node's writes and small queries, and not to other programs.
//!
//! Its operators know nothing of turns. So the node takes them in its place, and pauses the process
//! while it waits for one. If the node is killed meanwhile, the kernel wakes the worker, which then ends.

use std::{pin::pin, sync::Arc, task::Poll, time::Duration};

use futures::poll;
use stratum_cpu::{Size, turn_for_query};
use tokio::time::sleep;

use crate::monitor::Process;

/// Two of the ticks in which a process's time is counted.
const TURN_TIME: Duration = Duration::from_millis(20);

/// Never ends. Whoever drops it must kill the process, which may be paused.
pub(crate) async fn pace(process: Arc<Process>) {
    let cpu_time = || process.cpu_time().unwrap_or_default();
    let mut before = cpu_time();
    loop {
        // One that waits for its scans leaves them the core.
        let now = cpu_time();
        if std::mem::replace(&mut before, now) == now {
            sleep(TURN_TIME).await;
            continue;
        }
        let mut turn = pin!(turn_for_query(Size::Large));
        let turn = match poll!(&mut turn) {
            Poll::Ready(turn) => turn,
            Poll::Pending => {
                process.hold(true);
                let turn = turn.await;
                process.hold(false);
                turn
            }
        };
        turn.spend(cpu_time, sleep(TURN_TIME)).await;
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use tokio::time::timeout;

    use super::*;
    use crate::monitor::Monitor;

    #[tokio::test]
    async fn a_busy_worker_is_paused_while_small_queries_fill_the_cores_and_is_not_starved() {
        stratum_cpu::share(1);
        let _small = turn_for_query(Size::Small).await;
        let monitor = Monitor::start(1 << 40, 1 << 40);
        let busy = Command::new("sh")
            .args(["-c", "while :; do :; done"])
            .spawn();
        let process = monitor.watch(busy.unwrap());
        let watch = async {
            while process.cpu_time() < Some(10 * TURN_TIME) {
                assert!(!process.is_paused(), "nothing would wake it yet");
                sleep(TURN_TIME / 4).await;
            }
            process.allow_holds();
            for _ in 0..3 {
                while !process.is_paused() {
                    sleep(TURN_TIME).await;
                }
                let paused_at = process.cpu_time();
                while process.cpu_time() == paused_at {
                    sleep(TURN_TIME).await;
                }
            }
        };
        let outcome = tokio::select! {
            () = pace(process.clone()) => unreachable!(),
            outcome = timeout(Duration::from_mins(2), watch) => outcome,
        };
        process.kill();
        outcome.expect("it pauses and goes on by turns");
    }
}
