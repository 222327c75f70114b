//! For a command that needs a store to itself. It takes the lead as a node would, and serves nobody.
//!
//! A command can be paused like any process. Its work stands still whenever its lease has lapsed, so on
//! waking it sends nothing more. That cannot stop a request that is on its way. So each write must also be
//! harmless to whoever leads next: `backup` and `recover` say why theirs are.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::elector::{Claim, Elector, Found};
use crate::{
    error::{CatalogError, Result},
    leader::{Context, Leadership},
};

/// For a holder to leave, or for the bucket to answer.
const LEASE_WAIT: Duration = Duration::from_secs(8);
/// The last renewal of a holder that has been killed may arrive late. A second cannot.
const RENEWALS_OF_A_LIVE_HOLDER: u32 = 2;
const LOOK_PERIOD: Duration = Duration::from_millis(200);

/// Does the `work` as the leader. Fails if another process leads, or takes over meanwhile.
pub async fn exclusively<T, F: Future<Output = Result<T>>>(
    context: &Context,
    mut elector: Box<dyn Elector>,
    work: impl FnOnce(Arc<Leadership>) -> F,
) -> Result<T> {
    let leadership = Arc::new(take_the_lead(context, &mut *elector).await?);
    let deposed = || {
        CatalogError::unavailable("a node has taken the lead: stop every node, and run this again")
    };
    let work = leadership.while_valid(Box::pin(work(leadership.clone())));
    let outcome = tokio::select! {
        biased;
        kept = elector.keep(&leadership) => kept.and(Err(deposed())),
        outcome = work => outcome.unwrap_or_else(|| Err(deposed())),
    };
    leadership.ended.cancel();
    elector.leave().await.ok();
    outcome
}

async fn take_the_lead(context: &Context, elector: &mut dyn Elector) -> Result<Leadership> {
    let (began, mut renewals) = (context.host.now(), 0);
    loop {
        let is_last = context.host.since(began) > LEASE_WAIT;
        match elector.look(Claim::Free).await {
            Ok(Found::Won(leadership)) => return Ok(*leadership),
            Ok(Found::Holder {
                address,
                has_changed,
                ..
            }) => {
                renewals += u32::from(has_changed);
                let is_alive = is_last && renewals >= RENEWALS_OF_A_LIVE_HOLDER;
                if is_alive || context.bucket.folder().is_some() {
                    return Err(held_by(&address, context));
                }
            }
            Err(error) if is_last || !error.is_retryable() => return Err(error),
            _ => {}
        }
        sleep(LOOK_PERIOD).await;
    }
}

/// Commands all have the same address, at which nothing listens.
fn held_by(address: &str, context: &Context) -> CatalogError {
    CatalogError::Unusable(match address == context.config.advertise {
        true => "another command is writing to it: wait until that has ended".into(),
        false => format!("the node at {address} is running on it: stop every node first"),
    })
}
