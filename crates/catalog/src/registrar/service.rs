//! One shard's registrar, for one epoch: how it answers.

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_dedup::{Holds, IdIndex, Ids, Known, Shard, Unavailable};
use stratum_model::{Nanos, TimeRanges, Version};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    claims::{Claim, Claims, Taken},
    file_reads::FileReads,
    log::{LoggedFile, times_of_unlogged},
    messages::{Grant, Inquiry, Question},
    room::Admitted,
};
use crate::{
    env::{Bucket, Host},
    leader::Context,
    protocol::{OperationId, Reply},
    settings::Settings,
    state::Head,
    watched::Watched,
};

/// For the log, the archiver or another claim. With the commit itself, it is within the time that a sender
/// allows for one attempt. One that is refused comes again with all its ids, several times a second.
const WAIT_MAX: Duration = Duration::from_secs(3);
const ROOM_LOOK_PERIOD: Duration = Duration::from_millis(100);
/// Half of what an ingester waits.
const SLOW_LOOK_UP: Duration = Duration::from_secs(2);
const CARRY_ON_TIMEOUT: Duration = Duration::from_mins(5);
/// Longer than it takes to catch up with the log.
const FAILING_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Registrar {
    pub grant: Grant,
    pub ended: CancellationToken,
    pub(super) shard: Shard,
    pub(super) host: Arc<dyn Host>,
    pub(super) bucket: Arc<dyn Bucket>,
    pub(super) file_reads: Arc<FileReads>,
    pub(super) settings: Settings,
    pub(super) index: Arc<IdIndex>,
    pub(super) claims: Mutex<Claims>,
    /// The index has the ids of every commit up to this one, but for the `unread`. `None` until that covers
    /// all earlier epochs.
    pub(super) applied: Watched<Option<Arc<Head>>>,
    /// The files of earlier epochs whose ids are not in the index yet. Meanwhile it answers only about other
    /// ids, and archives none.
    pub(super) unread: Watched<Vec<LoggedFile>>,
    holds: Mutex<Holds>,
    carrying_on: Arc<Semaphore>,
    began: Instant,
    /// When the first and the last inquiry came, of those since one was answered.
    unanswered: Mutex<Option<(Instant, Instant)>>,
}

/// Gives its claim up, unless that has been granted.
struct Unchecked<'a>(&'a Mutex<Claims>, Arc<Claim>);

impl Drop for Unchecked<'_> {
    fn drop(&mut self) {
        self.0.lock().give_up(&self.1);
    }
}

impl Registrar {
    pub fn new(grant: Grant, context: &Context, index: Option<Arc<IdIndex>>) -> Self {
        let Context {
            host,
            bucket,
            settings,
            ..
        } = context.clone();
        let shard = Shard {
            number: grant.shard,
            count: settings.id_shards(),
        };
        Self {
            grant,
            ended: CancellationToken::new(),
            shard,
            began: host.now(),
            host,
            bucket,
            settings,
            index: index.unwrap_or_else(|| new_index(shard, context)),
            file_reads: context.registrars.file_reads.clone(),
            claims: Mutex::default(),
            applied: Watched::default(),
            unread: Watched::default(),
            holds: Mutex::default(),
            carrying_on: Arc::new(Semaphore::new(1)),
            unanswered: Mutex::default(),
        }
    }

    /// `None` if it cannot tell just now.
    pub async fn answer(&self, inquiry: &Inquiry, room: Option<Arc<Admitted>>) -> Option<Reply> {
        let now = self.host.now();
        self.unanswered.lock().get_or_insert((now, now)).1 = now;
        let reply = match inquiry.question {
            Question::Hold { holder, version } => {
                Reply::Known(Box::new(self.hold(holder, version, &inquiry.ids).await?))
            }
            Question::Claim(commit) => Reply::Done(self.claim(commit, inquiry, room).await?),
        };
        *self.unanswered.lock() = None;
        Some(reply)
    }

    pub(super) fn is_failing(&self) -> bool {
        (self.unanswered.lock()).is_some_and(|(first, last)| last - first > FAILING_TIME_MAX)
    }

    /// Returns the time before which rows are gone for good.
    pub(super) async fn until_applied(&self, version: Version) -> Nanos {
        let reached = |head: &mut Option<Arc<Head>>| {
            let head = head.as_ref().filter(|it| it.version >= version)?;
            Some(head.timeline.dropped_before())
        };
        self.applied.wait(reached).await
    }

    /// The same, once the index also has any of the `ids` that those versions stored.
    async fn until_it_knows(&self, ids: &Ids, version: Version) -> Nanos {
        let dropped_before = self.until_applied(version).await;
        if !self.unread.read(Vec::is_empty) {
            let times = TimeRanges::of_times(times_of_unlogged(ids));
            let knows = |all: &Vec<LoggedFile>| !all.iter().any(|it| it.may_have_any(&times));
            self.unread.wait_until(knows).await;
        }
        dropped_before
    }

    /// An id that another batch commits after the look-up is still held by that batch.
    async fn hold(&self, holder: u64, version: Version, ids: &Arc<Ids>) -> Option<Known> {
        let dropped_before = timeout(WAIT_MAX, self.until_it_knows(ids, version))
            .await
            .ok()?;
        let mut find = pin!(self.index.answer(ids, dropped_before));
        let known = logged(match timeout(SLOW_LOOK_UP, &mut find).await {
            Ok(found) => found,
            Err(_) => {
                self.carry_on(ids.clone(), dropped_before);
                find.await
            }
        })?;
        let age = self.host.since(self.began);
        let held = self.holds.lock().take(holder, ids, &known.stored, age);
        Some(Known { held, ..known })
    }

    /// Repeats a slow look-up for the cache's sake, one at a time. On a narrow link a single read may
    /// take longer than any caller waits, and would otherwise be begun again for ever.
    fn carry_on(&self, ids: Arc<Ids>, dropped_before: Nanos) {
        let Ok(turn) = self.carrying_on.clone().try_acquire_owned() else {
            return;
        };
        let index = self.index.clone();
        self.host.spawn(Box::pin(async move {
            let find = index.find(&ids, dropped_before);
            timeout(CARRY_ON_TIMEOUT, find).await.ok();
            drop(turn);
        }));
    }

    /// False if an id is stored. The claim comes before the look-up, so any other commit of one of its ids is
    /// either in the index by then, or waits.
    async fn claim(
        &self,
        commit: OperationId,
        Inquiry { tenant, ids, .. }: &Inquiry,
        room: Option<Arc<Admitted>>,
    ) -> Option<bool> {
        let take = async {
            // The leader could decide no commit that is named by a later version, so nothing would free its claim.
            self.until_it_knows(ids, commit.began).await;
            while self.index.is_backlogged_among(self.shard.count) {
                sleep(ROOM_LOOK_PERIOD).await;
            }
            loop {
                let taken = self.claims.lock().take(commit, tenant, ids);
                match taken {
                    Taken::New(claim, earlier) => {
                        let claim = Unchecked(&self.claims, claim);
                        earlier.until_clear_of(ids).await;
                        return Some(claim);
                    }
                    Taken::Granted => return None,
                    Taken::Blocked(other) => other.cancelled().await,
                }
            }
        };
        let Some(claim) = timeout(WAIT_MAX, take).await.ok()? else {
            return Some(true);
        };
        let dropped_before = self.until_applied(commit.began).await;
        if logged(
            self.index
                .conflicts_with(ids, commit.began, dropped_before)
                .await,
        )? {
            return Some(false);
        }
        let is_granted = self.claims.lock().grant(&claim.1, room, self.host.now());
        is_granted.then_some(true)
    }
}

/// One node may come to have all shards, so each gets an equal part of its memory.
pub(super) fn new_index(shard: Shard, context: &Context) -> Arc<IdIndex> {
    let segments = shard.view_of(context.bucket.id_segments());
    Arc::new(IdIndex::new(
        segments,
        context.config.id_memory_bytes / shard.count,
    ))
}

fn logged<T>(found: Result<T, Unavailable>) -> Option<T> {
    found
        .inspect_err(|error| tracing::warn!(%error, "could not look up ids"))
        .ok()
}
