//! A lease: one object, replaced by conditional PUTs, that names the leader.
//!
//! It holds no times. The holder counts on it for `VALIDITY` from *before* each renewal was sent; a
//! rival takes it only on seeing it unchanged for `TAKEOVER_WAIT` from *after* it first saw it so.
//! Hence leaderships never overlap while monotonic clocks run within 8% of each other. If they do
//! overlap, a read may be stale, but the ledger's fencing still keeps every commit.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::elector::{Elector, Found};
use crate::{
    error::{CatalogError, Result},
    leader::Leadership,
    world::{Bucket, Condition, Host, Tag, within},
};

const PATH: &str = "cluster/lease.json";
const RENEWAL_PERIOD: Duration = Duration::from_millis(600);
const VALIDITY: Duration = Duration::from_millis(2300);
const TAKEOVER_WAIT: Duration = Duration::from_millis(2500);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Serialize, Deserialize)]
struct Content {
    /// `None` once the holder has left.
    address: Option<String>,
    /// Drawn once for each process.
    holder: u64,
    /// Makes every content, and so every tag, different.
    serial: u64,
}

pub struct Lease {
    host: Arc<dyn Host>,
    bucket: Arc<dyn Bucket>,
    address: String,
    holder: u64,
    serial: u64,
    /// The latest tag that this node knows, and since when.
    seen: Option<(Tag, Instant)>,
}

impl Lease {
    pub fn new(host: Arc<dyn Host>, bucket: Arc<dyn Bucket>, address: String) -> Self {
        Self {
            holder: host.random(),
            host,
            bucket,
            address,
            serial: 0,
            seen: None,
        }
    }

    async fn read(&mut self) -> Result<Option<Content>> {
        let Some((bytes, tag)) =
            within(REQUEST_TIMEOUT, "reading the lease", self.bucket.read(PATH)).await?
        else {
            self.seen = None;
            return Ok(None);
        };
        if self.seen.as_ref().is_none_or(|(seen, _)| *seen != tag) {
            self.seen = Some((tag, self.host.now()));
        }
        let damaged =
            |error| CatalogError::Unusable(format!("{PATH} is damaged ({error}): delete it"));
        serde_json::from_slice(&bytes).map_err(damaged)
    }

    /// Replaces what this node last saw. If that was still there, returns until when the new lease
    /// is valid.
    async fn write(&mut self, address: Option<String>) -> Result<Option<Instant>> {
        self.serial += 1;
        let content = Content {
            address,
            holder: self.holder,
            serial: self.serial,
        };
        let bytes = serde_json::to_vec(&content).expect("plain data always encodes");
        let condition = self.seen.as_ref().map_or(Condition::Absent, |(tag, _)| {
            Condition::Unchanged(tag.clone())
        });
        let sent = self.host.now();
        let tag = within(
            REQUEST_TIMEOUT,
            "writing the lease",
            self.bucket.write(PATH, bytes.into(), condition),
        )
        .await?;
        Ok(tag.map(|tag| {
            self.seen = Some((tag, self.host.now()));
            sent + VALIDITY
        }))
    }

    /// After a write that seemed to fail, since it may have been applied. Also learns the tag for
    /// the next one.
    async fn is_still_ours(&mut self) -> Result<bool> {
        Ok(self
            .read()
            .await?
            .is_some_and(|content| content.holder == self.holder))
    }
}

#[async_trait]
impl Elector for Lease {
    async fn look(&mut self, wanted: bool) -> Result<Found> {
        let rival = self
            .read()
            .await?
            .filter(|content| content.holder != self.holder)
            .and_then(|content| content.address);
        let unchanged_for = self
            .seen
            .as_ref()
            .map(|(_, since)| self.host.since(*since))
            .unwrap_or_default();
        if wanted
            && (rival.is_none() || unchanged_for >= TAKEOVER_WAIT)
            && let Some(valid_until) = self.write(Some(self.address.clone())).await?
        {
            return Ok(Found::Won(Leadership::new(
                self.host.clone(),
                Some(valid_until),
            )));
        }
        Ok(rival.map_or(Found::Nobody, Found::Holder))
    }

    async fn keep(&mut self, leadership: &Leadership) {
        let mut pause = RENEWAL_PERIOD;
        loop {
            sleep(pause).await;
            let began = self.host.now();
            if let Ok(Some(valid_until)) = self.write(Some(self.address.clone())).await {
                leadership.extend(valid_until);
                pause = RENEWAL_PERIOD.saturating_sub(self.host.since(began));
                continue;
            }
            match self.is_still_ours().await {
                Ok(false) => return,
                Ok(true) => {}
                Err(error) => tracing::debug!(%error, "could not renew the lease"),
            }
            pause = (RENEWAL_PERIOD / 3).saturating_sub(self.host.since(began));
        }
    }

    async fn leave(&mut self) -> Result<()> {
        // A renewal that was cut short may land between the read and the write, but only once.
        for _ in 0..2 {
            if !self.is_still_ours().await? || self.write(None).await?.is_some() {
                break;
            }
        }
        Ok(())
    }
}
