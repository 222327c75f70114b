//! Compacts on a query node while the cluster has no compactor.
//!
//! Every query opens every flushed file in its range, and hundreds of ingesters make tens of
//! thousands in ten minutes. Merging each once costs a query node far less than that. So when they
//! pile up and no node has the `compact` role, the query nodes do its work until one has.

use std::time::Duration;

use stratum_catalog::Catalog;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::Compactor;

/// Queries begin to slow down at about this many. A rolling restart of the compactors leaves fewer.
const FLUSHED_FILES_MAX: u64 = if cfg!(test) { 20 } else { 1000 };
const LOOK_PERIOD: Duration = Duration::from_secs(2);

/// Runs until cancelled, and calls `compactor` each time that one is needed.
pub async fn stand_in(
    catalog: Catalog,
    compactor: impl Fn() -> Compactor,
    cancel: CancellationToken,
) {
    let needed = async || {
        while catalog.flushed_files() <= FLUSHED_FILES_MAX
            || has_compactor(&catalog).await != Some(false)
        {
            sleep(LOOK_PERIOD).await;
        }
    };
    while cancel.run_until_cancelled(needed()).await.is_some() {
        tracing::warn!(
            "files are piling up and no node has the compact role: this node is standing in"
        );
        let relieved = cancel.child_token();
        let relief = async {
            while has_compactor(&catalog).await != Some(true) {
                sleep(LOOK_PERIOD).await;
            }
            tracing::info!("a compactor is back");
            relieved.cancel();
        };
        tokio::join!(
            compactor().holding_no_writer_back().run(relieved.clone()),
            relieved.run_until_cancelled(relief)
        );
    }
}

/// `None` if the leader cannot be asked.
async fn has_compactor(catalog: &Catalog) -> Option<bool> {
    let nodes = catalog.nodes().await.ok()?;
    Some(nodes.iter().any(|node| node.merge_memory_bytes.is_some()))
}
