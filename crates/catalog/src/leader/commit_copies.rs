//! Writes one leader's copies of its commits, and removes those that are needed no longer. See
//! `commit_copy` for what they prove.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::future::{Either, join_all, select_ok};
use parking_lot::Mutex;
use stratum_model::{Entry, Kind, Nanos, Version};
use tokio::time::timeout;

use super::{
    commit_copy::{CommitCopy, CopyName, REQUEST_TIMEOUT, with_retries},
    context::Context,
    epochs::Epochs,
};
use crate::{
    env::within,
    error::{CatalogError, Result},
    protocol::{Change, Operation},
    state::{Head, Level, Position, Record, State},
    superseded,
    watched::Watched,
};

/// Half a minute of flushes, or 16 kB of a copy. Compaction takes them within ten seconds.
const FILES_MAX: usize = if cfg!(test) { 8 } else { 512 };
/// Of a copy. A checkpoint comes every few minutes, and has all.
const EPOCHS_MAX: usize = 64;
/// Superseded copies that wait for their removal. Any others are left to the next sweep.
const SUPERSEDED_MAX: usize = 32;
/// Each is read once. Any others hold up every purge.
const UNDELETED_MAX: usize = 256;

/// Those that the last sweep could not remove, each with the files that lie in it, unless it is damaged.
pub type UndeletedCopies = BTreeMap<CopyName, Option<Vec<Arc<Entry>>>>;

/// Like [`with_retries`], but a first request that is slow may still answer. Giving up on one after
/// another would use up a commit's time on a bucket whose every read takes some seconds.
async fn with_hedging<T, F>(what: &str, request: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let (mut first, others) = (pin!(request()), pin!(with_retries(what, 0, &request)));
    match timeout(REQUEST_TIMEOUT, &mut first).await {
        Ok(Ok(reply)) => Ok(reply),
        Ok(Err(_)) => others.await,
        Err(_) => select_ok([Either::Left(first), Either::Right(others)])
            .await
            .map(|(reply, _)| reply),
    }
}

/// One leader's copies.
pub struct CommitCopies {
    context: Context,
    epochs: Epochs,
    opened: Nanos,
    /// Lowest first. All but the last are superseded.
    stored: Watched<Vec<CopyName>>,
    /// Whether the bucket may hold others, which only a listing will find.
    has_leftovers: AtomicBool,
    undeleted: Mutex<UndeletedCopies>,
    named: Mutex<Named>,
    /// The highest copy in `data/commits/` that this leader knows of, while that must stay.
    kept_with_data: Mutex<Option<CopyName>>,
    /// Whether the next copy must go there, whatever its version adds.
    owes_one_with_data: AtomicBool,
}

/// What names the data files that are live at a version. See [`CommitCopy::files`].
#[derive(Default)]
struct Named {
    through: Option<Version>,
    /// Each with the version that added it.
    files: Vec<(Version, Arc<Entry>)>,
    earlier: Vec<CopyName>,
    checkpoint: Option<Version>,
}

impl CommitCopies {
    /// `found` are the highest in the bucket, lowest first, and `checkpoint` is its newest.
    pub fn new(
        context: Context,
        epochs: Epochs,
        opened: Nanos,
        found: &[CopyName],
        checkpoint: Option<Version>,
    ) -> Self {
        let stored = Watched::<Vec<_>>::default();
        stored.update(|it| it.extend(found.rchunks(SUPERSEDED_MAX).next().unwrap_or_default()));
        let with_data = found.iter().rfind(|it| it.is_with_data);
        Self {
            kept_with_data: Mutex::new(with_data.copied()),
            owes_one_with_data: false.into(),
            has_leftovers: (!context.is_new_store || !found.is_empty()).into(),
            context,
            epochs,
            opened,
            stored,
            undeleted: Mutex::default(),
            named: Mutex::new(Named {
                checkpoint,
                ..Named::default()
            }),
        }
    }

    /// Whether the copy that tidying spares is that of the metadata DB's last version, by the leader that
    /// wrote it. A deposed leader's copy of the same version tells of another retention and other files.
    pub fn end_at(&self, head: &Head) -> bool {
        self.of_last_version(head).is_some()
    }

    fn of_last_version(&self, head: &Head) -> Option<CopyName> {
        let last = self.stored.read(|it| it.last().copied());
        last.filter(|it| it.revision() == head.revision())
    }

    /// Returns whether this leader must write a version before it tells any outcome. Its predecessor may
    /// have made a commit of this `state` durable, and died before the copy was in `data/commits/`. In an
    /// older store, a copy in `commits/` does not rule that out.
    pub fn take_over(&self, state: &State) -> bool {
        let is_covered = self.end_at(state.head()) && state.head().level >= Level::OLDEST_WRITTEN;
        let owes = !is_covered && state.file_index().uncompacted > 0;
        self.owes_one_with_data.store(owes, Relaxed);
        owes
    }

    /// Fails unless the bucket still has the copy of the metadata DB's `last` version. Otherwise this node's
    /// endpoint may now lead to a replica that lags, where no later version could ever be read.
    pub async fn check_last_is_there(&self, last: &Head) -> Result<()> {
        let Some(path) = self.of_last_version(last).map(CopyName::path) else {
            return Ok(());
        };
        let look = || self.context.bucket.has_path(&path);
        if with_hedging("looking for the last commit", look).await? {
            return Ok(());
        }
        Err(CatalogError::Unavailable(format!(
            "{path} is gone: it was deleted, or the store was restored, or is now another copy"
        )))
    }

    /// Fails if this node's endpoint now leads to a copy that lags in nothing. What it acknowledged there
    /// would be missing from the original.
    pub async fn check_bucket_is_no_copy(&self) -> Result<()> {
        let look = || async {
            match self.context.bucket.check_is_no_copy().await {
                Err(error) if error.is_retryable() => Err(error),
                verdict => Ok(verdict),
            }
        };
        with_hedging("reading the anchor", look).await?
    }

    /// The operations of the version after the metadata DB's `last`, if that has a copy. They were decided
    /// on the same state, so they need no second look.
    pub async fn to_apply_again(&self, last: Version) -> Result<Vec<Arc<Operation>>> {
        let mut names = self.stored.read(Clone::clone);
        names.retain(|it| it.version > last);
        CopyName::latest_operations(&*self.context.bucket, names).await
    }

    /// Where to copy the version of `head`, which applies these `operations`.
    pub fn name_for(&self, head: &Head, operations: &[Arc<Operation>]) -> CopyName {
        let needs_proof = |it: &Arc<Operation>| {
            matches!(
                it.change,
                Change::Commit {
                    entry: Some(_),
                    is_adoptable: false,
                    ..
                }
            )
        };
        CopyName {
            is_with_data: self.owes_one_with_data.swap(false, Relaxed)
                || operations.iter().any(needs_proof),
            ..CopyName::new(head.version, self.epochs.own_id)
        }
    }

    /// `state` is what the `operations` lead to.
    pub async fn write(
        &self,
        name: CopyName,
        state: &State,
        operations: Vec<Arc<Operation>>,
    ) -> Result<()> {
        let head = state.head();
        let mut copy = CommitCopy {
            operations,
            names_all_files: true,
            purges: state.unerased_purges(),
            ..CommitCopy::of(head, self.context.settings, self.opened)
        };
        self.name_files(state, name, &mut copy);
        copy.epochs = (self.epochs).since(copy.checkpoint.unwrap_or_default(), head.version);
        (copy.epochs).drain(..copy.epochs.len().saturating_sub(EPOCHS_MAX));
        name.write(&*self.context.bucket, &copy).await
    }

    fn name_files(&self, state: &State, name: CopyName, copy: &mut CommitCopy) {
        let named = &mut *self.named.lock();
        let since = named.through.replace(state.version()).max(named.checkpoint);
        let added = state.records_from(since.map_or(Position::FIRST, Position::after));
        let added = added.filter(|it| it.removed.is_none() && it.entry.object.kind == Kind::Data);
        let files = &mut named.files;
        files.retain(|(_, entry)| state.file_index().find(entry).is_some());
        files.extend(added.map(|it| (it.added, it.entry.clone())));
        copy.files = files.iter().map(|it| it.1.object.clone()).collect();
        (copy.earlier, copy.checkpoint) = (named.earlier.clone(), named.checkpoint);
        if files.len() >= FILES_MAX {
            files.clear();
            named.earlier.push(name);
        }
    }

    /// For when a listing has shown old copies. The next version's copy takes the place of any that is kept in
    /// `data/commits/`, and the next sweep looks for others: a PUT that timed out may arrive after its removal.
    pub fn release_old_ones(&self) {
        self.has_leftovers.store(true, Relaxed);
        let is_kept = self.kept_with_data.lock().is_some();
        self.owes_one_with_data.fetch_or(is_kept, Relaxed);
    }

    /// Once a checkpoint of `version` is in the bucket.
    pub fn rely_on_checkpoint(&self, version: Version) {
        let named = &mut *self.named.lock();
        named.checkpoint = Some(version);
        named.files.retain(|(added, _)| *added > version);
        let released = named.earlier.extract_if(.., |it| it.version <= version);
        self.has_leftovers.fetch_or(released.count() > 0, Relaxed);
    }

    /// Once the version that has this `name` is durable too.
    pub fn supersede_with(&self, name: CopyName) {
        let with_data = name.is_with_data.then_some(name);
        let released = with_data.and_then(|it| self.kept_with_data.lock().replace(it));
        self.stored.update(|stored| {
            self.has_leftovers
                .fetch_or(stored.len() > SUPERSEDED_MAX, Relaxed);
            stored.truncate(SUPERSEDED_MAX);
            stored.extend(released.filter(|it| !stored.contains(it)));
            stored.push(name);
        });
    }

    /// Removes superseded copies, so that no ack waits for that. To be started once the leader has
    /// published a version.
    pub async fn keep_tidying(&self) {
        let superseded = |stored: &mut Vec<_>| {
            let count = stored.len().saturating_sub(1);
            (count > 0).then(|| Vec::from_iter(stored.drain(..count)))
        };
        loop {
            let mut names = self.stored.wait(superseded).await;
            self.spare_needed(&mut names);
            join_all(names.into_iter().map(|name| self.remove(name))).await;
        }
    }

    /// Removes those that [`Self::keep_tidying`] has missed.
    pub async fn sweep(&self) -> Result<()> {
        let state = self.context.replica.get().expect("a leader has a state");
        let is_needed = needed_with_data(&state).await;
        let released = self.kept_with_data.lock().take_if(|it| !is_needed(it));
        self.has_leftovers.fetch_or(released.is_some(), Relaxed);
        if !self.has_leftovers.load(Relaxed) {
            return Ok(());
        }
        // Its predecessor's last copy may refer to any of them.
        let last = self.stored.read(|it| it.last().copied());
        let Some(last) = last.filter(|it| it.epoch == self.epochs.own_id) else {
            return Ok(());
        };
        // There is no such copy. But while deletes are refused, a listing would only take ever longer.
        self.remove(CopyName::new(Version(0), last.epoch)).await?;
        let mut names = CopyName::list(&*self.context.bucket).await?;
        self.has_leftovers.store(false, Relaxed);
        names.retain(|name| name.version < last.version);
        // An earlier leader may have written it.
        let listed = names.iter().rfind(|it| it.is_with_data && is_needed(it));
        {
            let mut kept = self.kept_with_data.lock();
            *kept = listed.copied().max(*kept);
        }
        self.spare_needed(&mut names);
        let mut left = superseded::remove(&names, |name| self.remove(name)).await;
        left.truncate(UNDELETED_MAX);
        self.undeleted.lock().retain(|name, _| left.contains(name));
        left.retain(|name| !self.undeleted.lock().contains_key(name));
        for name in left {
            let copy = name.read(&*self.context.bucket).await?;
            let files = copy.map(|it| it.carried_entries());
            self.undeleted.lock().insert(name, files);
        }
        Ok(())
    }

    pub fn undeleted(&self) -> UndeletedCopies {
        self.undeleted.lock().clone()
    }

    fn spare_needed(&self, names: &mut Vec<CopyName>) {
        let (named, kept) = (self.named.lock(), *self.kept_with_data.lock());
        // A deposed leader's copy of the same version may sort after the true one.
        let is_kept = |name: &CopyName| {
            name.is_with_data && kept.is_some_and(|it| it.version == name.version)
        };
        names.retain(|name| !named.earlier.contains(name) && !is_kept(name));
    }

    async fn remove(&self, name: CopyName) -> Result<()> {
        let path = name.path();
        let removal = self.context.bucket.remove(&path);
        let removed = within(REQUEST_TIMEOUT, "removing a commit's copy", removal).await;
        removed.inspect_err(|_| self.has_leftovers.store(true, Relaxed))
    }
}

/// Tells whether a copy in `data/commits/` may be the only trace there of some commit: whether a file
/// that was named before it is still as it was flushed.
async fn needed_with_data(state: &State) -> impl Fn(&CopyName) -> bool + use<> {
    let mut oldest = state.version();
    for Record { entry, removed, .. } in state.records_from(Position::FIRST) {
        if removed.is_none() && entry.object.kind == Kind::Data && entry.merges == 0 {
            oldest = oldest.min(entry.object.began);
        }
        tokio::task::consume_budget().await;
    }
    move |copy| copy.version > oldest
}
