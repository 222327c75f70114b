//! How many cores a query node can really get.
//!
//! Every query waits for its slowest home, so a node that gets a fraction of its cores holds up all. One
//! that is merely full is as good as its peers, and they would be the worse for its leaving.
//!
//! A full node knows its cores from what it uses. Any other must make a trial, since being idle shows
//! nothing: its machine may be as crowded as that of the node which asks.

use std::time::Duration;

use stratum_cpu::Supply;
use tokio::{sync::Mutex, time::Instant};

use super::Health;
use crate::node::link::Link;

/// A node is *starved* if it can get under this share of its cores, and of those that most peers can.
const STARVED_SHARE: f64 = 0.5;
/// It then stays so until it can get this share.
const RECOVERED_SHARE: f64 = 0.7;
const FULL_SHARE: f64 = 0.8;
/// A trial slows the node's queries, so its result is kept: for the node itself, and for its peers.
const TRIAL_LIFETIMES: [Duration; 2] = [Duration::from_secs(4), Duration::from_mins(1)];

/// When the last trial ended, and the cores that it got.
#[derive(Default)]
pub struct LastTrial(Mutex<Option<(Instant, f64)>>);

/// If this node lacks its cores: how many a peer must be able to get, to be better off.
pub(super) async fn cores_to_beat(link: &Link) -> Option<f64> {
    let supply = link.context.host.cpu_supply()?;
    let is_short = supply.wanted >= STARVED_SHARE * supply.cores
        && supply.used < STARVED_SHARE * supply.wanted;
    let share = match link.health.read(Health::was_starved) {
        true => RECOVERED_SHARE,
        false => is_short.then_some(STARVED_SHARE)?,
    };
    let available = available_cores(link, supply, TRIAL_LIFETIMES[0]).await?;
    Some(available / share).filter(|it| *it < supply.cores)
}

/// For a peer that lacks its own. 0 if this node is in doubt itself, and `None` unless it answers queries.
pub async fn cores_to_offer(link: &Link) -> Option<f64> {
    let supply = link.context.host.cpu_supply()?;
    match link.health.read(Health::is_well) {
        true => available_cores(link, supply, TRIAL_LIFETIMES[1]).await,
        false => Some(0.0),
    }
}

pub(super) fn is_full(supply: Supply) -> bool {
    supply.wanted >= FULL_SHARE * supply.cores
}

async fn available_cores(link: &Link, supply: Supply, lifetime: Duration) -> Option<f64> {
    let (host, mut last) = (&link.context.host, link.last_cpu_trial.0.lock().await);
    if is_full(supply) {
        *last = Some((host.now(), supply.used * supply.cores / supply.wanted));
    } else if last.is_none_or(|(ended, _)| host.since(ended) > lifetime) {
        let cores = host.try_cpu().await?;
        *last = Some((host.now(), cores));
    }
    last.map(|(_, cores)| cores.min(supply.cores))
}
