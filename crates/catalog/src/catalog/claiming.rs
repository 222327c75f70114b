//! Keeps compactors from doing the same work. Safety never depends on it.

use std::{collections::HashSet, sync::Arc, time::Duration};

use stratum_model::{Entry, ObjectName};
use tokio::time::sleep;
use tokio_util::sync::DropGuard;

use super::handle::Catalog;
use crate::protocol::{CLAIM_LIFETIME, Reply, Request};

const TIMEOUT: Duration = Duration::from_secs(2);

/// Renewed while it is held, with the next leader too, and released soon after it is dropped.
#[derive(Debug)]
#[must_use]
pub struct Claim {
    _release_on_drop: DropGuard,
}

impl Catalog {
    /// `None` if any of the entries is gone or in another claim, or the leader cannot be asked.
    pub async fn claim(&self, entries: Vec<Arc<Entry>>) -> Option<Claim> {
        let (link, released) = (self.link.clone(), self.stop.child_token());
        let id = link.context.host.random();
        let request = Request::Claim { id, entries };
        let Ok(Reply::Done(true)) = link.call(&request, TIMEOUT).await else {
            return None;
        };

        let claim = Claim {
            _release_on_drop: released.clone().drop_guard(),
        };
        self.link.context.host.spawn(Box::pin(async move {
            while released
                .run_until_cancelled(sleep(CLAIM_LIFETIME / 4))
                .await
                .is_some()
            {
                link.call(&request, TIMEOUT).await.ok();
            }
            link.call(&Request::Release { id }, TIMEOUT).await.ok();
        }));
        Some(claim)
    }

    /// Empty if the leader cannot be asked.
    pub async fn claimed(&self) -> HashSet<ObjectName> {
        match self.link.call(&Request::Claimed, TIMEOUT).await {
            Ok(Reply::Claimed(objects)) => objects.into_iter().collect(),
            _ => HashSet::new(),
        }
    }
}
