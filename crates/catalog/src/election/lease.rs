//! A lease: one object, replaced by conditional PUTs, that names the leader.
//!
//! No time in it decides who leads. The holder keeps asking the bucket whether it still has it (`renewal`), and
//! counts on each yes for `validity` from *before* it asked. So a rival may take it at any moment,
//! in two steps. It writes itself in as the successor, which ends the holder's yeses, and opens the
//! metadata DB. A little more than that *after* its write, it writes itself in as the leader, and only then answers.
//! Hence leaderships never overlap while monotonic clocks run within 8% of each other, and a
//! suspension shows on the wall clock. Even if they do overlap, no answer is wrong: an ack, a fresh
//! snapshot and a deletion each wait for a yes of their own.
//!
//! When to replace it is only a matter of not disturbing a working leader: at once if its
//! followers agree that they have lost it, and otherwise when it has not changed for
//! `TAKEOVER_WAIT`.
//!
//! All of that needs the bucket to honour conditions. So a write that begins a leadership, or lands
//! while one has lapsed, counts only if a probe passes after it; and one is sent before, too.
//!
//! A lease that is absent may have been deleted under its holder. Absence has no tag, so nobody can
//! tell for how long it has lasted. A rival therefore writes a placeholder, and waits for that to
//! stay unchanged; a holder whose leadership is still valid replaces it. Only the node that has just
//! created the store takes an absent lease at once, before any rival can have waited.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_model::{Nanos, Version};
use tokio::time::Instant;

use super::{
    conditions,
    elector::{Claim, Found},
    last_word::LastWord,
};
use crate::{
    env::{Condition, Tag, within},
    error::{CatalogError, Result},
    leader::{Confirmation, Context, Leadership},
    running_time::RunningTime,
};

pub const PATH: &str = "cluster/lease.json";
/// Two renewals.
const TAKEOVER_WAIT: Duration = Duration::from_millis(2500);
/// The node that created the store is ahead of any rival's wait for this long.
const HEAD_START: Duration = Duration::from_millis(2300);
/// A node that takes longer to read the lease would lead no better than its holder.
const QUICK_READ: Duration = Duration::from_millis(500);
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a probe's result stands. A rival probes this long before its wait is over, which keeps
/// the probe from lengthening a takeover.
const PROBE_VALIDITY: Duration = Duration::from_secs(1);
const PROBE_LEAD: Duration = Duration::from_millis(600);

/// How long the holder counts on a yes is also how long a takeover lasts. So it is this short, unless
/// the lease says that the bucket is too slow for that.
pub(super) const VALIDITY_MIN: Duration = Duration::from_millis(1200);
/// Of a lease that says only that the bucket is slow, as earlier releases wrote it.
const VALIDITY_IF_SLOW: Duration = Duration::from_secs(3);
const READ_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub(super) struct Content {
    /// The only node that may be answering. `None` once it has left.
    pub address: Option<String>,
    /// The node that is waiting that one out, if it is not the holder any more.
    #[serde(default)]
    pub successor: Option<String>,
    /// Whoever wrote this. Drawn once for each process, and again when it disowns what it wrote.
    pub holder: u64,
    /// Makes every content, and so every tag, different.
    pub serial: u64,
    /// The catalog has durably reached it.
    version: u64,
    /// See [`LastWord`].
    #[serde(default)]
    is_final: bool,
    /// The version of the last recovery that has begun to write. No earlier catalog may be led again.
    #[serde(default)]
    pub recovery: u64,
    /// Whether it replaced no other, and so says nothing of who led before.
    #[serde(default)]
    pub was_absent: bool,
    /// These two are [`Content::validity`].
    #[serde(default)]
    is_slow: bool,
    #[serde(default)]
    validity_ms: Option<u64>,
    /// See [`RunningTime`]. Earlier releases wrote none.
    #[serde(default)]
    running_ms: u64,
}

impl Content {
    /// The longest that the node at `address` counts on a yes.
    fn validity(&self) -> Duration {
        let stated = self.validity_ms.map(Duration::from_millis);
        match stated {
            _ if !self.is_slow => VALIDITY_MIN,
            Some(stated) => stated.clamp(VALIDITY_MIN, VALIDITY_IF_SLOW),
            None => VALIDITY_IF_SLOW,
        }
    }

    pub fn set_validity(&mut self, validity: Duration) {
        self.is_slow = validity > VALIDITY_MIN;
        self.validity_ms = Some(validity.as_millis() as u64);
    }

    pub async fn read(context: Context) -> Result<Option<(Self, Tag)>> {
        let found = within(READ_TIMEOUT, "reading the lease", context.bucket.read(PATH)).await?;
        let Some((bytes, tag)) = found else {
            return Ok(None);
        };
        note_date(&context);
        let damaged =
            |error| CatalogError::Unusable(format!("{PATH} is damaged ({error}): delete it"));
        Ok(Some((
            serde_json::from_slice(&bytes).map_err(damaged)?,
            tag,
        )))
    }

    /// `None` if the condition did not hold.
    pub async fn write(
        self,
        context: Context,
        condition: Condition,
    ) -> Result<Option<(Self, Tag)>> {
        let bytes = serde_json::to_vec(&self).expect("plain data always encodes");
        let write = context.bucket.write_if(PATH, bytes.into(), condition);
        let tag = within(REQUEST_TIMEOUT, "writing the lease", write).await?;
        note_date(&context);
        Ok(tag.map(|tag| (self, tag)))
    }
}

/// For every reply that can confirm the lease, so that a leader which is confirmed has the time.
fn note_date(Context { host, bucket, .. }: &Context) {
    if let Some(date) = bucket.last_date() {
        (host.freezes()).notice(date, host.now(), |then| host.slept_since(then));
    }
}

/// Reads the lease for the date of the reply, which shows whether this machine has been frozen.
/// Returns its [`RunningTime`], which is zero if it states none, or `None` if there was no reply.
pub async fn look_for_freeze(context: &Context) -> Option<Duration> {
    let found = context.bucket.read(PATH).await.ok()?;
    note_date(context);
    let content = found.and_then(|(bytes, _)| serde_json::from_slice::<Content>(&bytes).ok());
    Some(Duration::from_millis(content.map_or(0, |it| it.running_ms)))
}

/// The same read, from which nothing is concluded.
pub async fn read_date(context: &Context) -> Option<Nanos> {
    context.bucket.read(PATH).await.ok()?;
    context.bucket.last_date()
}

/// Of three readings of the lease or the lock: whether the second is the first, the last, or a
/// renewal between the two.
pub fn was_written_between(readings: [&[u8]; 3]) -> bool {
    match readings.map(serde_json::from_slice::<Content>) {
        [Ok(first), Ok(it), Ok(last)] if [first.holder, last.holder] == [it.holder; 2] => {
            (first.serial..=last.serial).contains(&it.serial)
        }
        _ => readings[1] == readings[0] || readings[1] == readings[2],
    }
}

pub struct Lease {
    pub(super) context: Context,
    pub(super) holder: u64,
    pub(super) serial: u64,
    /// The latest tag that this node knows, and since when.
    pub(super) seen: Option<(Tag, Instant)>,
    /// Until this node has written itself in as the leader: when it may.
    pub(super) begins: Option<Instant>,
    /// When this node created the store, if it did.
    created_store: Option<Instant>,
    version: Version,
    found: LastWord,
    pub(super) recovery: Version,
    /// Carried on from the last that this node saw another write.
    running: RunningTime,
    probed: Option<(Result<()>, Instant)>,
}

impl Lease {
    pub fn new(context: Context) -> Self {
        Self {
            holder: context.host.random(),
            running: RunningTime {
                reading: Duration::ZERO,
                at: context.host.now(),
            },
            created_store: context.is_new_store.then(|| context.host.now()),
            context,
            serial: 0,
            seen: None,
            begins: None,
            version: Version::default(),
            found: LastWord::default(),
            recovery: Version::default(),
            probed: None,
        }
    }

    pub(super) async fn read(&mut self) -> Result<Option<Content>> {
        let Some((content, tag)) = Content::read(self.context.clone()).await? else {
            self.seen = None;
            return Ok(None);
        };
        if self.seen.as_ref().is_none_or(|(seen, _)| *seen != tag) {
            let (reading, at) = (
                Duration::from_millis(content.running_ms),
                self.context.host.now(),
            );
            self.seen = Some((tag, at));
            if content.holder != self.holder {
                self.running = RunningTime { reading, at };
            }
        }
        self.version = self.version.max(Version(content.version));
        self.recovery = self.recovery.max(Version(content.recovery));
        Ok(Some(content))
    }

    /// The content with which to replace what this node last saw.
    pub(super) fn next(&mut self, is_held: bool) -> (Content, Condition) {
        self.serial += 1;
        self.version = self
            .version
            .max(self.context.replica.version().unwrap_or_default());
        let content = Content {
            address: is_held.then(|| self.context.config.advertise.clone()),
            holder: self.holder,
            serial: self.serial,
            version: self.version.0,
            is_final: !is_held && self.seen.is_some() && self.found.is_final_after(&self.context),
            recovery: self.recovery.0,
            was_absent: self.seen.is_none(),
            successor: None,
            is_slow: false,
            validity_ms: None,
            running_ms: self.running.read(self.context.host.now()).as_millis() as u64,
        };
        let tag = self.seen.as_ref().map(|(tag, _)| tag.clone());
        (content, tag.map_or(Condition::Absent, Condition::Unchanged))
    }

    /// Replaces what this node last saw. Returns whether that was still there.
    pub(super) async fn write(&mut self, is_held: bool) -> Result<bool> {
        let next = self.next(is_held);
        self.replace(next).await
    }

    async fn replace(&mut self, (content, condition): (Content, Condition)) -> Result<bool> {
        let Some((_, tag)) = content.write(self.context.clone(), condition).await? else {
            return Ok(false);
        };
        self.seen = Some((tag, self.context.host.now()));
        Ok(true)
    }

    pub(super) async fn look_once(&mut self, claim: Claim) -> Result<Found> {
        let (host, is_wanted) = (self.context.host.clone(), claim != Claim::Nothing);
        let (asked, before) = (host.now(), self.seen.clone());
        let Some(content) = self.read().await? else {
            return if is_wanted {
                self.create().await
            } else {
                Ok(Found::Nobody)
            };
        };
        let is_lost = claim == Claim::HeldBy(content.holder) && host.age(asked) < QUICK_READ;
        let is_left =
            content.address.is_none() && content.successor.is_none() && !content.was_absent;
        let validity = content.validity();
        // A successor writes nothing while it waits.
        let time_limit = match content.successor {
            Some(_) => TAKEOVER_WAIT + validity - VALIDITY_MIN,
            None => TAKEOVER_WAIT,
        };
        let rival = content
            .successor
            .or(content.address.clone())
            .filter(|_| content.holder != self.holder);
        let wait = match &self.seen {
            Some((_, since)) if content.was_absent || rival.is_some() && !is_lost => {
                time_limit.saturating_sub(host.since(*since))
            }
            _ => Duration::ZERO,
        };
        if is_wanted && wait <= PROBE_LEAD {
            let probed = self.probe().await?;
            self.check_recent(probed)?;
            let sent = host.now();
            if wait.is_zero() {
                let (mut own, condition) = self.next(true);
                self.found = LastWord {
                    version: self.version,
                    is_final: content.is_final,
                };
                if !is_left {
                    own.successor = std::mem::replace(&mut own.address, content.address);
                    own.set_validity(validity);
                }
                if self.replace((own, condition)).await? {
                    return self.won(sent, (!is_left).then_some(validity)).await;
                }
            }
        }
        Ok(rival.map_or(Found::Nobody, |address| Found::Holder {
            address,
            holder: content.holder,
            has_changed: before.is_some() && before != self.seen,
        }))
    }

    /// Writes a lease where there is none: a placeholder, unless the store is new.
    async fn create(&mut self) -> Result<Found> {
        let probed = self.probe().await?;
        self.check_recent(probed)?;
        let (host, created) = (self.context.host.clone(), self.created_store);
        let is_first = || created.is_some_and(|created| host.age(created) < HEAD_START);
        let (sent, was_first) = (host.now(), is_first());
        let is_won = self.write(was_first).await? && is_first();
        Ok(if is_won {
            self.won(sent, None).await?
        } else {
            Found::Nobody
        })
    }

    /// After a write that was `sent` then. A `predecessor` may go on answering for that long.
    async fn won(&mut self, sent: Instant, predecessor: Option<Duration>) -> Result<Found> {
        let host = self.context.host.clone();
        self.begins = predecessor.map(|validity| host.now() + validity * 13 / 12);
        let confirmation = Confirmation {
            asked: sent,
            round_trip: host.since(sent),
            validity: VALIDITY_MIN,
            has_begun: predecessor.is_none(),
            is_read_only: false,
            renewals_land: true,
            renewals_are_late: false,
            demands: 0,
            recovery: self.recovery,
        };
        let mut leadership = Leadership::new(host, self.holder, self.version);
        leadership.running = Some(self.running);
        leadership.is_version_final = self.found.is_final;
        leadership.opens += predecessor.unwrap_or_default() / 2;
        self.confirm().await?;
        leadership.confirm(confirmation);
        Ok(Found::Won(Box::new(leadership)))
    }

    /// After a write that a rival may have raced. If the conditions stopped just before it, the
    /// rival's succeeded too, and the rival may be leading. This node then disowns the lease, and
    /// will wait for it as for any other's.
    pub(super) async fn confirm(&mut self) -> Result<()> {
        self.probed = None;
        let probed = self.probe().await;
        if probed.as_ref().is_err_and(|error| !error.is_retryable()) {
            self.disown();
        }
        probed.map(drop)
    }

    pub(super) fn disown(&mut self) {
        self.holder = self.context.host.random();
    }

    /// Returns when the probe was sent.
    pub(super) async fn probe(&mut self) -> Result<Instant> {
        let host = &self.context.host;
        if let Some((result, sent)) = &self.probed
            && host.age(*sent) < PROBE_VALIDITY
        {
            return result.clone().map(|()| *sent);
        }
        let sent = host.now();
        let result = conditions::probe(&*self.context.bucket).await;
        if !result.as_ref().is_err_and(CatalogError::is_retryable) {
            self.probed = Some((result.clone(), sent));
        }
        result.map(|()| sent)
    }

    /// This node may have been paused while it waited for the probe's answer.
    fn check_recent(&self, probed: Instant) -> Result<()> {
        if self.context.host.age(probed) > conditions::TIMEOUT {
            return Err(CatalogError::unavailable(
                "the probe of the bucket is out of date",
            ));
        }
        Ok(())
    }
}
