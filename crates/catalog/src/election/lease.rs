//! A lease: one object, replaced by conditional PUTs, that names the leader.
//!
//! It holds no times. The holder counts on it for `VALIDITY` from *before* each renewal was sent; a
//! rival takes it only on seeing it unchanged for `TAKEOVER_WAIT` from *after* it first saw it so.
//! Hence leaderships never overlap while monotonic clocks run within 8% of each other. If they do
//! overlap, a read may be stale, but the ledger's fencing still keeps every commit.
//!
//! A lease that is absent may have been deleted under its holder, so it is waited for in the same
//! way, and a holder whose leadership is still valid writes it again.

use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stratum_model::Version;
use tokio::time::{Instant, sleep};

use super::{
    conditions,
    elector::{Elector, Found},
};
use crate::{
    error::{CatalogError, Result},
    leader::{Leadership, Surroundings},
    world::{Condition, Tag, within},
};

const PATH: &str = "cluster/lease.json";
const RENEWAL_PERIOD: Duration = Duration::from_millis(600);
const VALIDITY: Duration = Duration::from_millis(2300);
const TAKEOVER_WAIT: Duration = Duration::from_millis(2500);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a probe's result stands. A rival probes this long before its wait is over, which keeps
/// the probe from lengthening a takeover.
const PROBE_VALIDITY: Duration = Duration::from_secs(1);
const PROBE_LEAD: Duration = Duration::from_millis(600);

#[derive(Serialize, Deserialize)]
struct Content {
    /// `None` once the holder has left.
    address: Option<String>,
    /// Drawn once for each process.
    holder: u64,
    /// Makes every content, and so every tag, different.
    serial: u64,
    /// The catalog has durably reached it.
    version: u64,
}

pub struct Lease {
    around: Surroundings,
    holder: u64,
    serial: u64,
    /// The latest tag that this node knows, and since when. No tag if the lease was absent.
    seen: Option<(Option<Tag>, Instant)>,
    /// Whether this node has just created the store, so that an absent lease was never anyone's.
    is_first: bool,
    version: Version,
    probed: Option<(Result<()>, Instant)>,
}

impl Lease {
    pub fn new(around: Surroundings) -> Self {
        Self {
            holder: around.host.random(),
            is_first: around.is_new_store,
            around,
            serial: 0,
            seen: None,
            version: Version::default(),
            probed: None,
        }
    }

    async fn read(&mut self) -> Result<Option<Content>> {
        let read = self.around.bucket.read(PATH);
        let (bytes, tag) = within(REQUEST_TIMEOUT, "reading the lease", read)
            .await?
            .unzip();
        if self.seen.as_ref().is_none_or(|(seen, _)| *seen != tag) {
            self.seen = Some((tag, self.around.host.now()));
        }
        let Some(bytes) = bytes else { return Ok(None) };
        let damaged =
            |error| CatalogError::Unusable(format!("{PATH} is damaged ({error}): delete it"));
        let content: Content = serde_json::from_slice(&bytes).map_err(damaged)?;
        self.is_first = false;
        self.version = self.version.max(Version(content.version));
        Ok(Some(content))
    }

    /// Replaces what this node last saw. Returns whether that was still there.
    async fn write(&mut self, is_held: bool) -> Result<bool> {
        self.is_first = false;
        self.serial += 1;
        self.version = self
            .version
            .max(self.around.replica.version().unwrap_or_default());
        let content = Content {
            address: is_held.then(|| self.around.config.advertise.clone()),
            holder: self.holder,
            serial: self.serial,
            version: self.version.0,
        };
        let bytes = serde_json::to_vec(&content).expect("plain data always encodes");
        let tag = self.seen.as_ref().and_then(|(tag, _)| tag.clone());
        let condition = tag.map_or(Condition::Absent, Condition::Unchanged);
        let write = self.around.bucket.write(PATH, bytes.into(), condition);
        let Some(tag) = within(REQUEST_TIMEOUT, "writing the lease", write).await? else {
            return Ok(false);
        };
        self.seen = Some((Some(tag), self.around.host.now()));
        Ok(true)
    }

    /// After a write that seemed to fail, since it may have been applied. Also learns the tag for
    /// the next one. `None` if the lease is absent.
    async fn is_ours(&mut self) -> Result<Option<bool>> {
        Ok(self
            .read()
            .await?
            .map(|content| content.holder == self.holder))
    }

    /// Returns when the probe was sent.
    async fn probe(&mut self) -> Result<Instant> {
        let host = &self.around.host;
        if let Some((result, sent)) = &self.probed
            && host.since(*sent) < PROBE_VALIDITY
        {
            return result.clone().map(|()| *sent);
        }
        let sent = host.now();
        let result = conditions::probe(&*self.around.bucket).await;
        if !result.as_ref().is_err_and(CatalogError::is_retryable) {
            self.probed = Some((result.clone(), sent));
        }
        result.map(|()| sent)
    }

    /// This node may have been paused while it waited for the probe's answer.
    fn check_recent(&self, probed: Instant) -> Result<()> {
        if self.around.host.since(probed) > conditions::TIMEOUT {
            return Err(CatalogError::unavailable(
                "the probe of the bucket is out of date",
            ));
        }
        Ok(())
    }

    /// `None` if the lease is lost, and otherwise whether it was renewed.
    async fn renew(&mut self, leadership: &Leadership) -> Result<Option<bool>> {
        let mut sent = self.around.host.now();
        if !leadership.is_valid() {
            // A rival may have it by now, and only the condition would keep this write out.
            let bucket = self.around.bucket.clone();
            let both = futures::future::try_join(conditions::probe(&*bucket), self.is_ours());
            if both.await?.1 != Some(true) {
                return Ok(None);
            }
            self.check_recent(sent)?;
            sent = self.around.host.now();
        }
        if let Ok(true) = self.write(true).await {
            leadership.extend(sent + VALIDITY);
            return Ok(Some(true));
        }
        Ok((self.is_ours().await? != Some(false)).then_some(false))
    }
}

#[async_trait]
impl Elector for Lease {
    async fn look(&mut self, wanted: bool) -> Result<Found> {
        let (is_free, rival) = match self.read().await? {
            None => (self.is_first, None),
            Some(content) if content.holder == self.holder => (true, None),
            Some(content) => (content.address.is_none(), content.address),
        };
        let host = self.around.host.clone();
        let unchanged_for = self.seen.as_ref().map(|(_, since)| host.since(*since));
        let wait = match unchanged_for {
            Some(unchanged_for) if !is_free => TAKEOVER_WAIT.saturating_sub(unchanged_for),
            _ => Duration::ZERO,
        };
        if wanted && wait <= PROBE_LEAD {
            let probed = self.probe().await?;
            self.check_recent(probed)?;
            let sent = host.now();
            if wait.is_zero() && self.write(true).await? {
                let leadership = Leadership::new(host, Some(sent + VALIDITY), self.version);
                return Ok(Found::Won(leadership));
            }
        }
        Ok(rival.map_or(Found::Nobody, Found::Holder))
    }

    async fn keep(&mut self, leadership: &Leadership) -> Result<()> {
        let mut pause = RENEWAL_PERIOD;
        loop {
            sleep(pause).await;
            let began = self.around.host.now();
            let period = match self.renew(leadership).await {
                Ok(None) => return Ok(()),
                Ok(Some(true)) => RENEWAL_PERIOD,
                Ok(Some(false)) => RENEWAL_PERIOD / 3,
                Err(error) if error.is_retryable() => {
                    tracing::debug!(%error, "could not renew the lease");
                    RENEWAL_PERIOD / 3
                }
                Err(error) => return Err(error),
            };
            pause = period.saturating_sub(self.around.host.since(began));
        }
    }

    async fn leave(&mut self) -> Result<()> {
        // A renewal that was cut short may land between the read and the write, but only once.
        for _ in 0..2 {
            if self.is_ours().await? != Some(true) || self.write(false).await? {
                break;
            }
        }
        Ok(())
    }
}
