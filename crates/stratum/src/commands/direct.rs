//! For commands that go to a store directly, whether or not any node is running on it.

use std::time::Duration;

use anyhow::{Context, ensure};
use stratum_catalog::{Catalog, CatalogError, Config};
use stratum_store::Store;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// Long enough to wait out the lease of a leader that has died.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than a takeover.
const LEADER_WAIT: Duration = Duration::from_secs(10);
const ADVICE: &str = "If nodes are running, run this where their --peer port can be reached, \
    or give `stratum retention` a node's --url";

/// Asks the leader if there is one, and otherwise leads meanwhile. No node can reach this process,
/// so be brief. Each lead is an epoch, of which a store remembers only so many, so be seldom too.
///
/// Only the search for a leader is timed here. Each request of the `errand` has its own deadline.
pub async fn with_catalog<T>(
    store: &Store,
    errand: impl AsyncFnOnce(&Catalog) -> Result<T, CatalogError>,
) -> anyhow::Result<T> {
    visit(store, false, errand).await
}

/// The same. If it `may_raise_format` it also leads an older store, which shuts that store's release out.
pub async fn visit<T>(
    store: &Store,
    may_raise_format: bool,
    errand: impl AsyncFnOnce(&Catalog) -> Result<T, CatalogError>,
) -> anyhow::Result<T> {
    // A mistyped `--store` must not become a new, empty one.
    let config = Config {
        is_visitor: true,
        may_create_store: false,
        may_raise_format,
        ..Config::default()
    };
    let start = Catalog::start(store.clone(), config, CancellationToken::new());
    let catalog = (timeout(TIMEOUT, start).await).context("the store does not answer")??;
    let outcome = async {
        find_leader(&catalog).await?;
        Ok(errand(&catalog).await?)
    };
    let outcome = outcome.await;
    catalog.shutdown().await;
    outcome
}

async fn find_leader(catalog: &Catalog) -> anyhow::Result<()> {
    if let Ok(found) = timeout(LEADER_WAIT, catalog.ready_or_unusable()).await {
        return Ok(found?);
    }
    ensure!(
        catalog.may_lead(),
        CatalogError::Unusable(
            "it has an older format, and no leader answers: start a node, or use the command of that release".into(),
        )
    );
    eprintln!("No leader has answered yet. {ADVICE}.");
    let found = timeout(TIMEOUT - LEADER_WAIT, catalog.ready_or_unusable()).await;
    Ok(found
        .with_context(|| format!("no leader answered, so nothing was asked of one. {ADVICE}"))??)
}
