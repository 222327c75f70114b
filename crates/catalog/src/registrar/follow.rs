//! A registrar's own work: it polls the leader for the id log, applies that, archives its index, and has
//! the commits withdrawn whose claims are overdue.
//!
//! Polling waits for none of the others, since the leader takes silence for death.

use std::{pin::pin, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{FutureExt, StreamExt, future::join_all, stream};
use stratum_dedup::{Archiver, Ids, Manifest, NextPack, Now, Pack, Update};
use stratum_model::{Kind, ObjectName, Tenant, Version};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use super::{
    log::{LogEntry, LoggedFile},
    messages::{Feed, Poll},
    service::Registrar,
};
use crate::{
    env::poll_while,
    protocol::{Change, Operation, OperationId, Outcome, Reply, Request},
    provenance::first_segment_unique,
    watched::Watched,
};

/// Few records are later than this.
const WARMED_AGE_MAX: stratum_model::Nanos = stratum_model::HOUR;
/// How often the archiver looks for work, unless the memtable fills up. Looking costs no request.
const ARCHIVER_PAUSE: Duration = Duration::from_millis(500);
const OVERDUE_LOOK_PERIOD: Duration = Duration::from_millis(500);
const WITHDRAWALS_AT_ONCE_MAX: usize = 256;
/// A successor reads the files whose ids are in no segment, so many at once. More are archived without delay.
const UNARCHIVED_FILES_MAX: usize = 256;
/// Until then, the file is the only durable copy of its ids.
const UNARCHIVED_FILE_AGE_MAX: Duration = Duration::from_secs(30);
/// A registrar that is in touch is fed many times in that, and a recovery seldom fits in it.
const FEED_LIFETIME: Duration = Duration::from_secs(8);

/// Only a hint of what to read ahead. It may be missing, or older than the manifest in the metadata DB.
pub(super) const MANIFEST_COPY_PATH: &str = "ids/manifest";
const COPY_TIMEOUT: Duration = Duration::from_secs(2);

/// A node's way to its leader.
#[async_trait]
pub trait LeaderLink: Send + Sync {
    /// Makes one attempt. If that fails it pauses, and returns `None`.
    async fn try_to_ask(&self, request: Request) -> Option<Reply>;
}

/// When the last feed was asked for, and the times that it told.
type LastFeed = Watched<(Instant, Now)>;

impl Registrar {
    /// It runs until the leader has deposed it, or it has `ended`.
    pub fn start(self: &Arc<Self>, leader: Arc<dyn LeaderLink>) {
        self.spawn(|this| async move {
            let _end = this.ended.clone().drop_guard();
            this.keep_polling(leader).await;
        });
    }

    fn spawn<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        task: impl FnOnce(Arc<Self>) -> F,
    ) {
        let task = (self.ended.clone()).run_until_cancelled_owned(task(self.clone()));
        self.host.spawn(task.map(drop).boxed());
    }

    async fn keep_polling(self: &Arc<Self>, leader: Arc<dyn LeaderLink>) {
        let mut poll = Poll {
            grant: self.grant,
            process: self.host.random(),
            received: None,
            proposal: None,
            is_urgent: false,
            is_failing: false,
        };
        // While one feed is being applied no claim is freed, so few commits can follow it.
        let (feeds, to_apply) = mpsc::unbounded_channel();
        let (mut to_apply, last_feed) = (
            Some(to_apply),
            Arc::new(LastFeed::new((self.host.now(), Now::default()))),
        );
        let (mut proposed, mut proposals) = (Update::default(), 0);
        loop {
            if poll.proposal.is_none() {
                proposed = self.index.take_proposal();
                proposals += u64::from(proposed.manifest().is_some());
                poll.proposal = (proposed.manifest()).map(|it| (proposals, Arc::new(it.clone())));
            }
            (poll.is_urgent, poll.is_failing) = (self.index.is_awaited(), self.is_failing());
            let asked = self.host.now();
            let reply = tokio::select! {
                biased;
                reply = leader.try_to_ask(Request::FollowIds(Arc::new(poll.clone()))) => reply,
                () = self.index.needs_write(), if poll.proposal.is_none() || !poll.is_urgent => None,
            };
            let feed = match reply {
                Some(Reply::IdFeed(feed)) => feed,
                Some(_) => return,
                None => continue,
            };
            let now = Now {
                uptime: feed.uptime,
                dropped_before: feed.head.timeline.dropped_before(),
                expiry: Some(feed.head.id_expiry(&self.settings)),
            };
            last_feed.update(|it| *it = (asked, now));
            let saved = poll.proposal.take_if(|it| it.0 <= feed.saved);
            let update = saved.map(|_| std::mem::take(&mut proposed));
            (self.index).publish(update.unwrap_or_default(), feed.head.version, feed.uptime);
            self.index.hurry(feed.hurry_through);
            if let Some(to_apply) = to_apply.take() {
                let Some(manifest) = feed.manifest.clone() else {
                    return;
                };
                self.index.restore(Manifest::clone(&manifest));
                let since = feed
                    .head
                    .clock
                    .time(feed.uptime)
                    .saturating_sub(WARMED_AGE_MAX);
                self.spawn(|this| async move {
                    this.index.warm(&manifest).await;
                    this.index.warm_filters(&manifest, since).await;
                });
                let earlier = self.own_files(&feed.entries);
                (self.unread).update(|unread| unread.extend(earlier.iter().map(|it| it.1.clone())));
                self.spawn(|this| this.read_earlier_files(earlier));
                self.spawn(|this| this.keep_applying(to_apply));
                self.spawn(|this| {
                    this.archive_while_fed(leader.clone(), feed.term, last_feed.clone())
                });
                self.spawn(|this| this.keep_withdrawing(leader.clone()));
            }
            poll.received = Some(feed.head.version);
            feeds.send(feed).ok();
        }
    }

    /// The files with ids of this shard, each with its version.
    fn own_files(&self, entries: &[Arc<LogEntry>]) -> Vec<(Version, LoggedFile)> {
        let files = (entries.iter()).flat_map(|it| it.files.iter().map(|file| (it.version, file)));
        let own = files.filter(|(_, file)| file.shards.contains(self.shard.number));
        own.map(|(version, file)| (version, file.clone())).collect()
    }

    /// Those of the first feed, in any order, so that one which gives errors holds up nothing else.
    async fn read_earlier_files(self: Arc<Self>, files: Vec<(Version, LoggedFile)>) {
        let reads = Vec::from_iter(files.iter().map(|(version, file)| {
            let read = self.ids_of(*version, file);
            read.map(move |ids| (file, ids)).boxed()
        }));
        let mut reads = stream::iter(reads).buffer_unordered(UNARCHIVED_FILES_MAX);
        while let Some((file, ids)) = reads.next().await {
            self.index.complete(Arc::unwrap_or_clone(ids));
            (self.unread).update(|all| all.retain(|it| it.entry.object != file.entry.object));
            // The lease is renewed on these threads.
            tokio::task::yield_now().await;
        }
    }

    async fn keep_applying(self: Arc<Self>, mut feeds: mpsc::UnboundedReceiver<Box<Feed>>) {
        let (mut files, mut since, mut is_first) = (0, None::<Instant>, true);
        while let Some(feed) = feeds.recv().await {
            for entry in &feed.entries {
                let own = self.own_files(std::slice::from_ref(entry));
                files += own.len();
                self.apply(entry, if is_first { &[] } else { &own }).await;
            }
            is_first = false;
            since = since.or((files > 0).then(|| self.host.now()));
            let is_old = since.is_some_and(|it| self.host.since(it) >= UNARCHIVED_FILE_AGE_MAX);
            if is_old || files >= UNARCHIVED_FILES_MAX {
                self.index.hurry(feed.head.version);
                (files, since) = (0, None);
            }
            (self.claims.lock()).release_below(feed.head.timeline.commit_floor);
            self.applied.update(|it| *it = Some(feed.head));
        }
    }

    async fn apply(&self, entry: &LogEntry, files: &[(Version, LoggedFile)]) {
        let (version, mut pack) = (entry.version, NextPack::default());
        for (_, file) in files {
            pack.add(&*self.ids_of(version, file).await);
        }
        if !entry.untouched.contains(self.shard.number) {
            pack.add(&self.shard.part_of(&entry.ids));
            // Even if it is empty, since the log keeps an entry until it has been archived.
            let ids = pack.into_ids();
            self.index.add(Pack { version, ids });
        }
        for &commit in &entry.decided {
            self.claims.lock().release(commit);
        }
        // The lease is renewed on these threads.
        tokio::task::yield_now().await;
    }

    /// Only the file of an earlier epoch has to be read. If it is lost, so are its ids.
    async fn ids_of(&self, version: Version, file: &LoggedFile) -> Arc<Ids> {
        let claimed = (self.claims.lock()).granted_ids(OperationId::of(&file.entry.object));
        if let Some(ids) = claimed {
            return ids;
        }
        let read = self
            .file_reads
            .part_of(self.shard, &file.entry, &*self.bucket);
        read.await.unwrap_or_else(|| {
            self.index.note_lost(file.cutoff(version));
            Arc::default()
        })
    }

    /// One that was paused may have slept through a recovery. It must not then upload ids whose rows that has
    /// given up, nor delete segments that it has listed.
    async fn archive_while_fed(
        self: Arc<Self>,
        leader: Arc<dyn LeaderLink>,
        term: u64,
        last_feed: Arc<LastFeed>,
    ) {
        // A manifest says that it has all ids up to some version.
        self.applied.wait_until(Option::is_some).await;
        self.unread.wait_until(Vec::is_empty).await;
        let is_recent = |it: &(Instant, Now)| self.host.age(it.0) < FEED_LIFETIME;
        let mut work = pin!(self.keep_archiving(leader, term, &last_feed));
        loop {
            last_feed.wait_until(is_recent).await;
            poll_while(|| last_feed.read(is_recent), work.as_mut()).await;
        }
    }

    async fn keep_archiving(
        self: &Arc<Self>,
        leader: Arc<dyn LeaderLink>,
        term: u64,
        last_feed: &LastFeed,
    ) {
        let first = (self.shard).mark(first_segment_unique(term, self.host.random()));
        let (mut archiver, grant) = (Archiver::new(self.index.clone(), first), self.grant);
        archiver.before_deleting = Box::new(move || {
            let leader = leader.clone();
            Box::pin(async move {
                let confirm = || leader.try_to_ask(Request::ConfirmGrant(grant));
                while !matches!(confirm().await, Some(Reply::Done(true))) {
                    sleep(ARCHIVER_PAUSE).await;
                }
            })
        });
        loop {
            match archiver.step(last_feed.read(|it| it.1)).await {
                Ok(true) if self.shard.count == 1 => self.spawn(Self::copy_manifest),
                Ok(true) => {}
                Ok(false) => _ = timeout(ARCHIVER_PAUSE, self.index.until_due()).await,
                Err(error) => {
                    tracing::warn!(%error, "could not archive ids; the catalog keeps them meanwhile");
                    sleep(ARCHIVER_PAUSE).await;
                }
            }
        }
    }

    async fn copy_manifest(self: Arc<Self>) {
        let copy = stratum_wire::encode(&*self.index.manifest()).into();
        let write = self.bucket.write(MANIFEST_COPY_PATH, copy);
        timeout(COPY_TIMEOUT, write).await.ok();
    }

    async fn keep_withdrawing(self: Arc<Self>, leader: Arc<dyn LeaderLink>) {
        loop {
            sleep(OVERDUE_LOOK_PERIOD).await;
            let now = self.host.now();
            let overdue = Vec::from_iter(
                self.claims
                    .lock()
                    .overdue(now)
                    .take(WITHDRAWALS_AT_ONCE_MAX),
            );
            let withdraw = |(commit, tenant)| self.withdraw(&*leader, commit, tenant);
            join_all(overdue.into_iter().map(withdraw)).await;
        }
    }

    /// Whichever the leader decides first, the `commit` or its withdrawal, gives the outcome of both.
    async fn withdraw(&self, leader: &dyn LeaderLink, commit: OperationId, tenant: Tenant) {
        let file = ObjectName {
            tenant,
            kind: Kind::Data,
            began: commit.began,
            unique: commit.unique,
        };
        let operation = Arc::new(Operation::new(commit, Change::Withdraw(file)));
        match leader.try_to_ask(Request::Apply(operation)).await {
            // It is below the floor, which frees it, or above the leader's version.
            Some(Reply::Outcome(Outcome::Forgotten, _)) => return,
            Some(Reply::Outcome(Outcome::Applied(version), _)) => {
                _ = self.until_applied(version).await
            }
            Some(Reply::Outcome(..)) => {}
            _ => return,
        }
        self.claims.lock().release(commit);
    }
}
