//! `/metrics`. Each part records its own; here is what the alerts in `deploy/alerts.yaml` need
//! besides.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant, UNIX_EPOCH},
};

use metrics_exporter_prometheus::{Matcher, PrometheusBuilder};
use stratum_catalog::Catalog;
use tokio::time::sleep;

const SECONDS_BUCKETS: &[f64] = &[
    0.001, 0.005, 0.025, 0.1, 0.25, 0.5, 0.75, 1.0, 1.5, 2.0, 5.0, 10.0, 30.0, 300.0,
];
/// Prometheus sees no increase in a counter that first appears at 1, so these start at 0.
const RARE_EVENTS: [&str; 3] = [
    "stratum_store_lost_reads_total",
    "stratum_catalog_terms_total",
    "stratum_store_checksum_mismatches_total",
];

/// Returns what renders `/metrics`.
pub fn install() -> anyhow::Result<impl Fn() -> String + use<>> {
    let builder = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), SECONDS_BUCKETS)?;
    let metrics = builder.install_recorder()?;
    for name in RARE_EVENTS {
        metrics::counter!(name).increment(0);
    }
    stratum_http::outcome::start_counters();
    // A restart between two scrapes may leave every counter as it was.
    metrics::gauge!("stratum_start_time_seconds").set(UNIX_EPOCH.elapsed().unwrap_or_default());
    let upkeep = metrics.clone();
    // Samples pile up until they are folded into their buckets, even if nobody scrapes.
    tokio::spawn(async move {
        loop {
            sleep(Duration::from_secs(5)).await;
            upkeep.run_upkeep();
        }
    });
    Ok(move || metrics.render())
}

/// Never ends. The `catalog` is set once the node has joined.
pub async fn watch(catalog: Arc<OnceLock<Catalog>>) {
    let started = Instant::now();
    loop {
        // A node that has never heard a leader has been cut off since its start.
        let age = catalog.get().and_then(Catalog::snapshot_age);
        metrics::gauge!("stratum_snapshot_age_seconds").set(age.unwrap_or(started.elapsed()));
        if let Some(debt) = catalog.get().map(Catalog::compaction_debt) {
            metrics::gauge!("stratum_compaction_debt_seconds", "rows" => "all").set(debt.total);
            metrics::gauge!("stratum_compaction_debt_seconds", "rows" => "live").set(debt.live);
        }
        sleep(Duration::from_secs(1)).await;
    }
}
