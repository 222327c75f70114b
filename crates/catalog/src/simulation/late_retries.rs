//! Stories in which ids expire or are lost, so that stored rows must answer the retries.

use std::{sync::Arc, time::Duration};

use futures::future::select;
use tokio::time::sleep;

use super::{backups, faults, salvage, universe::Universe};

/// Each must happen in some run.
pub const EVENTS: [&str; 2] = ["read of stored rows", "retry known only by rows"];

/// The random story, without its rebuilds and its cleaning up, which take most of its time. With so little
/// memory, ids are archived at once.
pub async fn story(universe: Arc<Universe>) {
    shorten_window(&universe);
    universe.oracle.lock().skips_rebuilds = true;
    let (cluster, quiet) = faults::begin_with(
        universe.clone(),
        Duration::from_secs(2),
        &[16 << 10, 32 << 10],
    );
    faults::strike_all(&cluster, &quiet).await;
    cluster.expect_service(0, faults::RECOVERY).await;
}

/// The same, while segments are lost.
pub async fn with_losses(universe: Arc<Universe>) {
    select(
        Box::pin(story(universe.clone())),
        Box::pin(lose_segments(&universe)),
    )
    .await;
}

pub async fn with_recoveries(universe: Arc<Universe>) {
    shorten_window(&universe);
    salvage::story(universe).await;
}

pub async fn with_backups(universe: Arc<Universe>) {
    shorten_window(&universe);
    backups::story(universe).await;
}

pub fn shorten_window(universe: &Universe) {
    let seconds = universe.pick(&[0, 0, 5, 15]).unwrap_or_default();
    (universe.id_window).get_or_init(|| Duration::from_secs(seconds));
}

async fn lose_segments(universe: &Universe) {
    universe.oracle.lock().loses_ids = true;
    loop {
        sleep(universe.millis(500..6000)).await;
        let stored = &mut *universe.stored.lock();
        if let Some(name) = universe.pick(&Vec::from_iter(stored.id_segments.keys().copied())) {
            stored.id_segments.remove(&name);
            stored.has_lost_id_lists = true;
        }
    }
}
