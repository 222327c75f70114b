//! `stratum retention`.

use std::{env, time::Duration};

use anyhow::{Context, bail};
use serde_json::json;

use crate::{flags::STORE_DEFAULT, visit};

/// Nodes hear of the change with their next heartbeat. Whoever goes on to load old records should find them accepted.
const SPREAD_TIME: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub struct Args {
    /// Such as 30d or 12h
    duration: humantime::Duration,
    /// The store, whether or not any node is running on it [default: STRATUM_STORE, or ./stratum-data]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Asks a running node instead, such as http://127.0.0.1:4318 [default, without --store: STRATUM_URL]
    #[arg(long, conflicts_with = "store")]
    url: Option<String>,
    /// For --url, if the node has keys: one with the scope admin
    #[arg(long, env = "STRATUM_KEY", hide_env_values = true)]
    key: Option<String>,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    // The change cannot be undone, so a STRATUM_URL left in the shell must not turn it away from the store that was typed.
    let url = args.url.or_else(|| env::var("STRATUM_URL").ok().filter(|_| args.store.is_none()));
    let store = args.store.or_else(|| env::var("STRATUM_STORE").ok());
    let change = async {
        match &url {
            Some(url) => through_node(url, args.key.as_deref(), args.duration).await,
            None => through_store(store.as_deref().unwrap_or(STORE_DEFAULT), *args.duration).await,
        }
    };
    tokio::time::timeout(visit::PATIENCE, change)
        .await
        .context("no answer; the retention may or may not have changed")??;
    tokio::time::sleep(SPREAD_TIME).await;
    println!("The retention is now {}. Records that were too old before are still refused.", args.duration);
    Ok(())
}

async fn through_node(url: &str, key: Option<&str>, retention: humantime::Duration) -> anyhow::Result<()> {
    let request = reqwest::Client::new().put(format!("{}/api/v1/retention", url.trim_end_matches('/')));
    let request = key.into_iter().fold(request, reqwest::RequestBuilder::bearer_auth);
    let response = request.json(&json!({ "retention": retention.to_string() })).send().await;
    let response = response.with_context(|| format!("cannot reach a node at {url}"))?;
    if !response.status().is_success() {
        bail!("{url} answered {}: {}", response.status(), response.text().await?);
    }
    Ok(())
}

async fn through_store(url: &str, retention: Duration) -> anyhow::Result<()> {
    let store = visit::open_existing(url).await?;
    visit::with_catalog(&store, async |catalog| catalog.set_retention(retention).await).await
}
