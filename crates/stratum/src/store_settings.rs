//! The flags that are written into a store when it is created, and what becomes of them afterwards.
//!
//! A node cannot change them. Where the operator would then be wrong about how long records are kept,
//! it refuses to start. The value that the store was created with is always accepted, so that a unit
//! file need not change when `stratum retention` is run.

use std::time::Duration;

use anyhow::ensure;
use humantime::format_duration;
use stratum_catalog::{Catalog, Settings};
use stratum_store::Store;

use crate::flags::Flags;

/// Of the memory for ids. A leader begins with all shards, and with this much their segments have their full size.
const MEMORY_BYTES_PER_ID_SHARD: u64 = 512 << 20;
/// Enough for four million records a second. See journal/registrars.md.
const USUAL_ID_SHARDS_MAX: u64 = 8;

/// The node that creates a store is taken to be as large as the others.
pub fn for_new_store(flags: &Flags, id_memory_bytes: u64, store: &Store) -> Settings {
    let default = Settings::default();
    let id_shards = match store.folder().is_none() {
        true => id_memory_bytes
            .div_ceil(MEMORY_BYTES_PER_ID_SHARD)
            .min(USUAL_ID_SHARDS_MAX) as u32,
        false => 1,
    };
    Settings {
        retention: flags.retention.unwrap_or(default.retention),
        grace: flags.grace.unwrap_or(default.grace),
        snapshot_lifetime: flags.snapshot_lifetime.unwrap_or(default.snapshot_lifetime),
        query_timeout_max: flags.query_timeout_max.unwrap_or(default.query_timeout_max),
        stale_limit: flags.stale_limit.unwrap_or(default.stale_limit),
        id_shards: flags.id_shards.or(Some(id_shards)).filter(|it| *it > 1),
        id_window: flags.id_window,
    }
}

/// Before the node takes any request. It waits for a leader only if that alone knows the answer.
pub async fn check(flags: &Flags, catalog: &Catalog) -> anyhow::Result<()> {
    let created = catalog.settings_as_created();
    let differs = |given: Option<Duration>, stored| given.filter(|it| *it != stored);
    ensure!(
        differs(flags.grace, created.grace).is_none(),
        "this store's grace is {}, and cannot be changed: --grace applies only to a new store. \
         Drop the flag or STRATUM_GRACE, or give that value",
        format_duration(created.grace)
    );
    if let Some(given) = differs(flags.retention, created.retention) {
        catalog.ready_or_unusable().await?;
        let current = catalog.retention_policy().default;
        ensure!(
            given == current,
            "this store's retention is {}: --retention applies only to a new store. Run `stratum \
             retention {}` to change it, or drop the flag or STRATUM_RETENTION",
            format_duration(current),
            stratum_search::format_retention(given).replace(' ', ""),
        );
    }
    if flags
        .id_shards
        .is_some_and(|it| it as usize != created.id_shards())
    {
        let stored = created.id_shards();
        tracing::warn!("--id-shards applies only to a new store. This one's is {stored}");
    }
    for (flag, given, stored) in [
        (
            "--snapshot-lifetime",
            flags.snapshot_lifetime,
            created.snapshot_lifetime,
        ),
        (
            "--query-timeout-max",
            flags.query_timeout_max,
            created.query_timeout_max,
        ),
        ("--stale-limit", flags.stale_limit, created.stale_limit),
        ("--id-window", flags.id_window, created.id_window()),
    ] {
        if differs(given, stored).is_some() {
            let stored = format_duration(stored);
            tracing::warn!("{flag} applies only to a new store. This one's is {stored}");
        }
    }
    Ok(())
}

/// Once the node is ready. Whoever reads the flag may count on records that are about to expire.
pub fn warn_of_shorter_retention(flags: &Flags, catalog: &Catalog) {
    let current = catalog.retention_policy().default;
    if current < flags.retention.unwrap_or(Settings::default().retention) {
        tracing::warn!(
            "this store's retention is {}, which `stratum retention` changes. --retention applies \
             only to a new store",
            format_duration(current)
        );
    }
}
