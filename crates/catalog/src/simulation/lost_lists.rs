//! The random story again, with so little memory for ids that their segments lie beneath lists, and
//! with some of those lists lost.

use std::{sync::Arc, time::Duration};

use futures::future::select;
use tokio::time::sleep;

use super::{faults, rebuilding_ids, universe::Universe};

pub async fn story(universe: Arc<Universe>) {
    let (cluster, quiet) = faults::begin_with(universe.clone(), Duration::from_secs(2), &[6 << 10]);
    let faults = faults::strike_all(&cluster, &quiet);
    select(Box::pin(faults), Box::pin(lose_lists(&universe))).await;
    faults::end(&cluster, &quiet, Duration::ZERO).await;
    rebuilding_ids::check_metadata_db(&universe);
}

async fn lose_lists(universe: &Universe) {
    loop {
        sleep(universe.millis(500..3000)).await;
        let is_whole = rebuilding_ids::check_metadata_db(universe);
        let stored = &mut *universe.stored.lock();
        if is_whole && stored.has_lost_id_lists {
            universe.note("list of ids made again");
        }
        let list = universe.pick(&rebuilding_ids::lists(stored));
        if let Some(list) = list.filter(|_| universe.chance(0.2)) {
            stored.id_segments.remove(&list);
            stored.has_lost_id_lists = true;
        }
    }
}
