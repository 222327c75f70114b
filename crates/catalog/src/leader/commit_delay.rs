//! Holds the next version back for a moment, for the senders that cannot wait and are about to return.
//!
//! An SDK sends its next batch some 40 ms after an ack. On a busy cluster the next version has left by
//! then, so the SDK would get into every second one. As with PostgreSQL's `commit_delay`, it is
//! quicker to wait. The wait ends when as many such senders are back as were just acknowledged, or after the
//! time of a write, which is what missing one would cost them. The others lose nothing on the whole, since
//! these versions are hedged.
//!
//! Versions are also fewer while the bucket throttles, since each takes about seven requests.

use std::time::Duration;

use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use super::{context::Context, intake::Prepared, sequencer::GROUP_OPERATIONS_MAX};

const DELAY_MAX: Duration = Duration::from_millis(80);
const PERIOD_WHEN_THROTTLED: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct CommitDelay {
    /// How many such senders the last version had, and until when they are awaited.
    awaited: Option<(usize, Instant)>,
    /// A moving average.
    write_time: Duration,
    last_began: Option<Instant>,
}

impl CommitDelay {
    /// Adds to a `group` that is about to be written what arrives while it waits.
    pub async fn fill(
        &self,
        Context { host, bucket, .. }: &Context,
        group: &mut Vec<Prepared>,
        queue: &mut mpsc::Receiver<Prepared>,
    ) {
        if let Some(last) = self.last_began.filter(|_| bucket.is_throttled()) {
            sleep(PERIOD_WHEN_THROTTLED.saturating_sub(host.since(last))).await;
            let room = GROUP_OPERATIONS_MAX.saturating_sub(group.len());
            group.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(room));
        }
        while let Some((senders, deadline)) = self.awaited
            && hedged_files(group) < senders
            && let Ok(Some(operation)) = timeout(deadline - host.now(), queue.recv()).await
        {
            group.push(operation);
        }
    }

    /// Whether such a sender is in this `group`, or may be about to queue behind it.
    pub fn should_hedge(&self, group: &[Prepared], now: Instant) -> bool {
        hedged_files(group) > 0 || self.awaited.is_some_and(|it| now < it.1 + DELAY_MAX)
    }

    /// A group with so many such `senders` was written between these times.
    pub fn note_write(&mut self, senders: usize, began: Instant, ended: Instant) {
        self.last_began = Some(began);
        self.write_time = (self.write_time * 7 + (ended - began).min(2 * DELAY_MAX)) / 8;
        self.awaited = (senders > 0).then(|| (senders, ended + self.write_time.min(DELAY_MAX)));
    }
}

pub fn hedged_files(group: &[Prepared]) -> usize {
    let files = group.iter().filter_map(|it| it.operation.carried_file());
    files.filter(|(_, file)| file.is_hedged).count()
}
