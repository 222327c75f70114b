//! For commands that go to a store directly, whether or not any node is running on it.

use std::time::Duration;

use anyhow::Context;
use stratum_catalog::{Catalog, CatalogError, Config};
use stratum_store::Store;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// Long enough to wait out the lease of a leader that has died.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than a takeover.
const LEADER_WAIT: Duration = Duration::from_secs(10);

/// Asks the leader if there is one, and otherwise leads meanwhile. No node can reach this process,
/// so be brief.
pub async fn with_catalog<T>(
    store: &Store,
    errand: impl AsyncFnOnce(&Catalog) -> Result<T, CatalogError>,
) -> anyhow::Result<T> {
    // A mistyped `--store` must not become a new, empty one.
    let config = Config {
        may_create_store: false,
        may_raise_format: false,
        ..Config::default()
    };
    let catalog = Catalog::start(store.clone(), config, CancellationToken::new()).await?;
    let run = async {
        if !catalog.may_lead() && timeout(LEADER_WAIT, catalog.ready()).await.is_err() {
            return Err(CatalogError::Unusable(
                "it has an older format, and no leader answers: start a node, or use the command of that release".into(),
            ));
        }
        catalog.ready_or_unusable().await?;
        errand(&catalog).await
    };
    let outcome = timeout(TIMEOUT, run).await;
    catalog.shutdown().await;
    Ok(outcome.context(
        "the catalog did not answer: run this where the leader's --peer port can be reached",
    )??)
}
