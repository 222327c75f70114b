//! A lease: one object, replaced by conditional PUTs, that names the leader.
//!
//! It holds no times. The holder counts on it for `VALIDITY` from *before* each renewal was sent; a
//! rival takes it only on seeing it unchanged for `TAKEOVER_WAIT` from *after* it first saw it so.
//! Hence leaderships never overlap while monotonic clocks run within 8% of each other. If they do
//! overlap, a read may be stale, but the ledger's fencing still keeps every commit.
//!
//! All of that needs the bucket to honour conditions. So a write that begins a leadership, or revives
//! one that has lapsed, counts only if a probe passes both before and after it.
//!
//! A lease that is absent may have been deleted under its holder. Absence has no tag, so nobody can
//! tell for how long it has lasted. A rival therefore writes a placeholder, and waits for that to
//! stay unchanged; a holder whose leadership is still valid replaces it. Only the node that has just
//! created the store takes an absent lease at once, before any rival can have waited.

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
    /// Drawn once for each process, and again when it disowns what it wrote.
    holder: u64,
    /// Makes every content, and so every tag, different.
    serial: u64,
    /// The catalog has durably reached it.
    version: u64,
    /// Whether it replaced no other, and so says nothing of who led before.
    #[serde(default)]
    was_absent: bool,
}

pub struct Lease {
    around: Surroundings,
    holder: u64,
    serial: u64,
    /// The latest tag that this node knows, and since when.
    seen: Option<(Tag, Instant)>,
    /// When this node created the store, if it did.
    created_store: Option<Instant>,
    version: Version,
    probed: Option<(Result<()>, Instant)>,
}

impl Lease {
    pub fn new(around: Surroundings) -> Self {
        Self {
            holder: around.host.random(),
            created_store: around.is_new_store.then(|| around.host.now()),
            around,
            serial: 0,
            seen: None,
            version: Version::default(),
            probed: None,
        }
    }

    async fn read(&mut self) -> Result<Option<Content>> {
        let read = self.around.bucket.read(PATH);
        let Some((bytes, tag)) = within(REQUEST_TIMEOUT, "reading the lease", read).await? else {
            self.seen = None;
            return Ok(None);
        };
        if self.seen.as_ref().is_none_or(|(seen, _)| *seen != tag) {
            self.seen = Some((tag, self.around.host.now()));
        }
        let damaged =
            |error| CatalogError::Unusable(format!("{PATH} is damaged ({error}): delete it"));
        let content: Content = serde_json::from_slice(&bytes).map_err(damaged)?;

        self.version = self.version.max(Version(content.version));
        Ok(Some(content))
    }

    /// Replaces what this node last saw. Returns whether that was still there.
    async fn write(&mut self, is_held: bool) -> Result<bool> {
        self.serial += 1;
        self.version = self
            .version
            .max(self.around.replica.version().unwrap_or_default());
        let content = Content {
            address: is_held.then(|| self.around.config.advertise.clone()),
            holder: self.holder,
            serial: self.serial,
            version: self.version.0,
            was_absent: self.seen.is_none(),
        };
        let bytes = serde_json::to_vec(&content).expect("plain data always encodes");
        let tag = self.seen.as_ref().map(|(tag, _)| tag.clone());
        let condition = tag.map_or(Condition::Absent, Condition::Unchanged);
        let write = self.around.bucket.write(PATH, bytes.into(), condition);
        let Some(tag) = within(REQUEST_TIMEOUT, "writing the lease", write).await? else {
            return Ok(false);
        };
        self.seen = Some((tag, self.around.host.now()));
        Ok(true)
    }

    /// Writes a lease where there is none: a placeholder, unless the store is new.
    async fn create(&mut self) -> Result<Found> {
        let probed = self.probe().await?;
        self.check_recent(probed)?;
        let (host, created) = (self.around.host.clone(), self.created_store);
        let is_first = || created.is_some_and(|created| host.since(created) < VALIDITY);
        let (sent, was_first) = (host.now(), is_first());
        let is_won = self.write(was_first).await? && is_first();
        Ok(if is_won {
            self.won(sent).await?
        } else {
            Found::Nobody
        })
    }

    async fn won(&mut self, sent: Instant) -> Result<Found> {
        self.confirm().await?;
        let host = self.around.host.clone();
        Ok(Found::Won(Leadership::new(
            host,
            Some(sent + VALIDITY),
            self.version,
        )))
    }

    /// After a write that a rival may have raced. If the conditions stopped just before it, the
    /// rival's succeeded too, and the rival may be leading. This node then disowns the lease, and
    /// will wait for it as for any other's.
    async fn confirm(&mut self) -> Result<()> {
        self.probed = None;
        let probed = self.probe().await;
        if probed.as_ref().is_err_and(|error| !error.is_retryable()) {
            self.holder = self.around.host.random();
        }
        probed.map(drop)
    }

    /// After a write that seemed to fail, since it may have been applied. Also learns the tag for
    /// the next one. `None` if the lease has been absent since its last renewal.
    async fn is_ours(&mut self) -> Result<Option<bool>> {
        let content = self.read().await?.filter(|content| !content.was_absent);
        Ok(content.map(|content| content.holder == self.holder))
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
            if !leadership.is_valid() {
                self.confirm().await?;
            }
            leadership.extend(sent + VALIDITY);
            return Ok(Some(true));
        }
        Ok((self.is_ours().await? != Some(false)).then_some(false))
    }
}

#[async_trait]
impl Elector for Lease {
    async fn look(&mut self, wanted: bool) -> Result<Found> {
        let host = self.around.host.clone();
        let Some(content) = self.read().await? else {
            return if wanted {
                self.create().await
            } else {
                Ok(Found::Nobody)
            };
        };
        let rival = content.address.filter(|_| content.holder != self.holder);
        let wait = match &self.seen {
            Some((_, since)) if rival.is_some() || content.was_absent => {
                TAKEOVER_WAIT.saturating_sub(host.since(*since))
            }
            _ => Duration::ZERO,
        };
        if wanted && wait <= PROBE_LEAD {
            let probed = self.probe().await?;
            self.check_recent(probed)?;
            let sent = host.now();
            if wait.is_zero() && self.write(true).await? {
                return self.won(sent).await;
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
            let is_ours = self
                .read()
                .await?
                .is_some_and(|it| it.holder == self.holder);
            if !is_ours || self.write(false).await? {
                break;
            }
        }
        Ok(())
    }
}
