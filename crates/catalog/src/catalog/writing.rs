//! Changing the catalog. Each operation is sent until some leader gives its outcome, or the
//! deadline passes.
//!
//! An outcome is final for the objects that it names: to try again, upload under new names. An
//! error means that the outcome is unknown, and the operation may yet be applied.

use std::{collections::HashSet, hash::Hash, sync::Arc, time::Duration};

use stratum_dedup::Ids;
use stratum_model::{Entry, Kind, ObjectName, Rederiving, Tenant, Version};

use super::handle::{ATTEMPT_TIMEOUT, Catalog, DEADLINE};
use crate::{
    error::{CatalogError, Result},
    node::{Contact, Link},
    protocol::{CarriedFile, Change, Operation, OperationId, Outcome, Reply, Request, is_busy},
    provenance::file_unique,
    registrar::client::Asking,
    state::Revision,
};

/// About 2,000 records.
const CARRIED_BYTES_MAX: usize = 128 << 10;
/// In a cluster that commits more files a second, so many bytes would be a burden to the leader. Logged files
/// have a bound of their own.
const CARRYING_RATE_MAX: f64 = 64.0;

/// Proof that a commit is durable. Only this module makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committed(Version);

impl Committed {
    pub fn version(self) -> Version {
        self.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommitOutcome {
    Committed(Committed),
    /// Some of the ids are stored already, so nothing was added. [`Catalog::hold`] tells which.
    AlreadyStored,
    /// The object was named so long ago that it may have been collected. Or see [`JudgedBy`].
    BelowFloor,
    /// Too many files await compaction.
    Backlogged,
    /// See [`Catalog::commit_unless`]. A registrar also withdraws a commit that stalls while it claims ids.
    Withdrawn,
}

/// What an ingester knew of the store as it decided on a batch. Its commit is refused as [`CommitOutcome::BelowFloor`]
/// if that is out of date.
#[derive(Clone, Debug, Default)]
pub struct JudgedBy {
    /// Its rows were compared with the purges of this version. A later purge may have equal ones.
    pub purges: Option<Version>,
    /// Its tenant, and the [`masking_since`](crate::TenantRules::masking_since) by which it was decoded.
    pub masking: Option<(Tenant, Version)>,
}

impl CommitOutcome {
    fn of(outcome: Outcome) -> Result<Self> {
        match outcome {
            Outcome::Applied(version) => Ok(Self::Committed(Committed(version))),
            Outcome::AlreadyStored => Ok(Self::AlreadyStored),
            Outcome::BelowFloor => Ok(Self::BelowFloor),
            Outcome::Backlogged => Ok(Self::Backlogged),
            Outcome::Withdrawn => Ok(Self::Withdrawn),
            Outcome::InputsGone | Outcome::Forgotten => Err(Link::misunderstood()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SwapOutcome {
    Swapped,
    /// Another swap, or expiry, took one of the entries to remove.
    InputsGone,
    /// An object to add was named so long ago that it may have been collected.
    BelowFloor,
}

impl Catalog {
    /// Name an object just before its upload. It must be committed within the collection delay, or
    /// ten seconds if that is longer.
    pub fn new_object(&self, tenant: &Tenant, kind: Kind) -> Result<ObjectName> {
        let OperationId { began, unique } = self.new_id()?;
        Ok(ObjectName {
            tenant: tenant.clone(),
            kind,
            began,
            unique,
        })
    }

    /// Whether commits were being refused a moment ago, so that an upload would be wasted.
    pub fn is_backlogged(&self) -> bool {
        self.latest()
            .is_ok_and(|heard| heard.heartbeat.is_backlogged)
    }

    /// How many files the whole cluster has lately been committing, as of the last heartbeat.
    pub fn commits_per_second(&self) -> f64 {
        self.latest()
            .map_or(0.0, |heard| heard.heartbeat.commits_per_second)
    }

    /// How many records were in those files.
    pub fn records_per_second(&self) -> f64 {
        self.latest()
            .map_or(0.0, |heard| heard.heartbeat.records_per_second)
    }

    /// Whether those are so many that quicker acks are worth more requests and threads.
    pub fn is_busy(&self) -> bool {
        is_busy(self.records_per_second())
    }

    /// Whether this `file` would be committed sooner if it went to the leader, and not to the bucket.
    pub fn should_carry(&self, file: &CarriedFile) -> bool {
        // A leader does not look for its own uploads.
        (file.may_be_logged || !self.link.leads() && self.commits_per_second() < CARRYING_RATE_MAX)
            && file.content.len() <= CARRIED_BYTES_MAX
            && self.link.context.bucket.folder().is_none()
    }

    /// Adds an uploaded file and the ids of its rows, unless any of those is stored already. It must be
    /// one that a new leader would adopt: see [`Self::undecided_uploads`].
    pub async fn commit(&self, entry: Entry, ids: Arc<Ids>) -> Result<CommitOutcome> {
        let (id, change) = (commit_id(&entry)?, Change::commit(Some(entry), ids));
        CommitOutcome::of(self.apply(id, change).await?)
    }

    /// As [`Self::commit`], for any flushed file whose lineage tells these `ids`. No attempt is repeated once the
    /// commit `is_unwanted`. The leader is then asked to withdraw it, and tells whether an earlier attempt was applied.
    ///
    /// A `file` that has not been uploaded goes with the first attempt. If that fails, it is uploaded from here.
    pub async fn commit_unless(
        &self,
        entry: Entry,
        file: Option<CarriedFile>,
        ids: Arc<Ids>,
        is_adoptable: bool,
        is_unwanted: impl Fn() -> bool,
    ) -> Result<CommitOutcome> {
        self.commit_judged(
            (entry, JudgedBy::default()),
            file,
            ids,
            is_adoptable,
            is_unwanted,
        )
        .await
    }

    /// The same, unless what the file was judged by is out of date.
    pub async fn commit_judged(
        &self,
        (entry, judged_by): (Entry, JudgedBy),
        file: Option<CarriedFile>,
        ids: Arc<Ids>,
        is_adoptable: bool,
        is_unwanted: impl Fn() -> bool,
    ) -> Result<CommitOutcome> {
        let id = commit_id(&entry)?;
        let object = entry.object.clone();
        let withdrawal = || is_unwanted().then(|| Change::Withdraw(object.clone()));
        let entry = Some(Arc::new(entry));
        let commit = Change::Commit {
            entry,
            ids,
            is_adoptable,
            has_ids_in_file: true,
            logged_too: Arc::default(),
            id_times: None,
            grants: Vec::new(),
        };
        let operation = Operation {
            file,
            purges_as_of: judged_by.purges,
            masked_as_of: judged_by.masking,
            ..Operation::new(id, commit)
        };
        CommitOutcome::of(self.apply_or(operation, withdrawal).await?)
    }

    /// Adds new ids for rows that are all stored under others, as when a retry has been regrouped.
    pub async fn commit_ids(&self, ids: Arc<Ids>) -> Result<CommitOutcome> {
        let name = self.new_object(&Tenant::default(), Kind::Data)?;
        self.commit_ids_as(&name, ids, JudgedBy::default()).await
    }

    /// The same, in place of a `file` that was named before those others were found stored, and is not needed. A
    /// catalog that has been recovered since may lack their rows, and refuses it as it would that file.
    pub async fn commit_ids_as(
        &self,
        file: &ObjectName,
        ids: Arc<Ids>,
        judged_by: JudgedBy,
    ) -> Result<CommitOutcome> {
        let operation = Operation {
            masked_as_of: judged_by.masking,
            ..Operation::new(OperationId::of(file), Change::commit(None, ids))
        };
        CommitOutcome::of(self.apply_or(operation, || None).await?)
    }

    /// Notes in the data files among the `outputs` of a merge how old the rows of its `inputs` are. A late
    /// record is sought in any that does not say.
    pub fn hand_on_age(&self, inputs: &[Arc<Entry>], outputs: &mut [Entry]) {
        let is_data = |entry: &Entry| entry.object.kind == Kind::Data;
        let inputs = inputs.iter().filter(|it| is_data(it));
        if let Some(oldest) = inputs.map(|it| it.oldest_version()).min() {
            (outputs.iter_mut().filter(|it| is_data(it))).for_each(|it| it.oldest_input = oldest);
        }
    }

    /// Replaces entries in one step, if each of `remove` equals a live one. Either list may be
    /// empty. An added entry names a new object, or that of a removed entry to describe it anew.
    pub async fn swap(&self, remove: Vec<Arc<Entry>>, add: Vec<Entry>) -> Result<SwapOutcome> {
        require(
            add.iter().all(|entry| !entry.times.ranges().is_empty()),
            "an entry has no times",
        )?;
        require(
            are_distinct(remove.iter().map(|entry| &entry.object)),
            "a swap removes an object twice",
        )?;
        require(
            are_distinct(add.iter().map(|entry| &entry.object)),
            "a swap adds an object twice",
        )?;
        let add = add.into_iter().map(Arc::new).collect();
        self.replace(Change::Swap { remove, add }).await
    }

    pub(super) async fn replace(&self, change: Change) -> Result<SwapOutcome> {
        match self.apply(self.new_id()?, change).await? {
            Outcome::Applied(_) => Ok(SwapOutcome::Swapped),
            Outcome::InputsGone => Ok(SwapOutcome::InputsGone),
            Outcome::BelowFloor => Ok(SwapOutcome::BelowFloor),
            Outcome::AlreadyStored
            | Outcome::Backlogged
            | Outcome::Forgotten
            | Outcome::Withdrawn => Err(Link::misunderstood()),
        }
    }

    /// Has compactors replace a derived object, by reading the data files behind it. It stays in
    /// use until they have. Does nothing if it is gone, or is being replaced already. A timeline is dropped.
    pub async fn rederive(&self, object: &Arc<Entry>) -> Result<()> {
        require(
            object.object.kind != Kind::Data,
            "a data file cannot be derived",
        )?;
        if object.rederiving == Some(Rederiving::Outgoing) {
            return Ok(());
        }
        let change = Change::Rederive(object.clone());
        match self.apply(self.new_id()?, change).await? {
            Outcome::Applied(_) => {
                let (object, times) = (&object.object, object.times.hull());
                match object.kind {
                    Kind::Timeline => tracing::warn!(%object, ?times, "it was dropped"),
                    _ => {
                        tracing::warn!(%object, ?times, "it will be derived again from the data files")
                    }
                }
                metrics::counter!("stratum_catalog_rederivations_total").increment(1);
                Ok(())
            }
            Outcome::InputsGone => Ok(()),
            _ => Err(CatalogError::unavailable(
                "this node has been out of touch with the leader",
            )),
        }
    }

    /// A shorter retention expires rows at once. A longer one brings back those that expired within
    /// the grace period. Any rules stay as they are.
    pub async fn set_retention(&self, retention: Duration) -> Result<()> {
        require(
            !retention.is_zero(),
            "a retention of zero would keep nothing",
        )?;
        self.change_setting(Change::SetRetention(retention))
            .await
            .map(drop)
    }

    /// Returns false if what it was to replace is gone.
    pub(super) async fn change_setting(&self, change: Change) -> Result<bool> {
        let mut outcome = self.apply(self.new_id()?, change.clone()).await?;
        // It may have been named before this node heard of another change.
        if outcome == Outcome::BelowFloor {
            self.link.heartbeat(ATTEMPT_TIMEOUT).await?;
            outcome = self.apply(self.new_id()?, change).await?;
        }
        match outcome {
            Outcome::Applied(_) => Ok(()),
            Outcome::InputsGone => return Ok(false),
            Outcome::Backlogged => Err(
                "the retention rules have changed too often: for now they can only be lengthened",
            ),
            _ => Err("this node has been out of touch with the leader"),
        }
        .map_err(CatalogError::unavailable)?;
        // So that this node's settings show it at once; the others follow within a heartbeat.
        self.link.heartbeat(ATTEMPT_TIMEOUT).await.ok();
        Ok(true)
    }

    pub(super) fn new_id(&self) -> Result<OperationId> {
        self.link.check_unobstructed()?;
        if self.link.is_on_backup() {
            return Err(CatalogError::on_a_backup());
        }
        // Heartbeats may be seconds apart. A file's name is the last trace of the commits before it,
        // should all else be put back from a backup.
        let (revision, ticket) = (self.link.contact.read(Contact::revision_and_ticket))
            .ok_or_else(|| CatalogError::unavailable("no leader found yet"))?;
        let own = self
            .link
            .names
            .next(ticket, self.link.context.host.random());
        Ok(OperationId {
            began: revision.version,
            unique: file_unique(revision.epoch, own),
        })
    }

    pub(super) async fn apply(&self, id: OperationId, change: Change) -> Result<Outcome> {
        self.apply_or(Operation::new(id, change), || None).await
    }

    /// The leader claims a commit's ids, unless this node can.
    async fn attempt(&self, mut operation: Operation) -> Result<Reply> {
        if let Change::Commit { ids, .. } = &operation.change
            && operation.file.is_none()
            && operation.id.began <= self.link.contact.read(Contact::newest_version)
            && let Some(assignment) = &self.link.direct_registrars()
        {
            let (context, tenant) = (&self.link.context, &operation.change.tenant());
            let asking = Asking {
                context,
                assignment,
                tenant,
                ids,
            };
            match asking.claim(operation.id).await {
                Ok(Some(grants)) => operation
                    .change
                    .grant(grants, context.config.logged_ids_max),
                // An earlier attempt may have stored them, which only the leader can tell.
                Ok(None) => {}
                Err(failure) => self.link.note_failure(assignment, failure)?,
            }
        }
        let request = Request::Apply(Arc::new(operation));
        self.link.call(&request, ATTEMPT_TIMEOUT).await
    }

    /// After each attempt that fails, `replacement` may give another change to send under its id.
    async fn apply_or(
        &self,
        Operation {
            id,
            mut change,
            mut file,
            purges_as_of,
            masked_as_of,
            ..
        }: Operation,
        replacement: impl Fn() -> Option<Change>,
    ) -> Result<Outcome> {
        let host = &self.link.context.host;
        let (mut is_first_attempt, began) = (true, host.now());
        loop {
            let operation = Operation {
                is_first_attempt,
                file: file.take(),
                purges_as_of,
                masked_as_of: masked_as_of.clone(),
                ..Operation::new(id, change.clone())
            };
            let term = self.latest().map(|it| it.heartbeat.term);
            let attempt = Box::pin(self.attempt(operation.clone()));
            let reply = match &change {
                Change::Commit { ids, .. } => {
                    self.link.send_ids(&change.tenant(), ids, attempt).await
                }
                _ => attempt.await,
            };
            match reply {
                Ok(Reply::Outcome(Outcome::Forgotten, _)) if is_first_attempt => {
                    return Ok(Outcome::BelowFloor);
                }
                Ok(Reply::Outcome(Outcome::Forgotten, _)) => {
                    return Err(CatalogError::unavailable(
                        "the outcome of an earlier attempt is no longer known",
                    ));
                }
                Ok(Reply::Unreadable) => {
                    return Err(CatalogError::Invalid("this change could not be read back, so it was not made. If it has a rule, nest fewer brackets in that".into()));
                }
                Ok(Reply::Outcome(outcome, epoch)) => {
                    if let (&Outcome::Applied(version), Ok(term)) = (&outcome, term) {
                        let epoch = epoch.unwrap_or(term);
                        let ticket = self.link.contact.read(|it| it.ticket);
                        if epoch == term && ticket.is_some_and(|it| it.epoch == epoch) {
                            let applied = Revision { version, epoch };
                            self.link.contact.update(|it| it.note_applied(applied));
                        } else {
                            // To name that version, this node needs a ticket of the new leader.
                            self.link.heartbeat(ATTEMPT_TIMEOUT).await.ok();
                        }
                    }
                    return Ok(outcome);
                }
                Ok(_) => return Err(Link::misunderstood()),
                Err(error) if host.since(began) >= DEADLINE || self.stop.is_cancelled() => {
                    return Err(error);
                }
                Err(_) => match operation.carried_file() {
                    Some((object, file)) => {
                        self.check_name(object).await?;
                        let bucket = &self.link.context.bucket;
                        bucket.put(object, file.content.clone()).await?;
                    }
                    None => self.link.pause().await,
                },
            }
            change = replacement().unwrap_or(change);
            is_first_attempt = false;
        }
    }
}

fn commit_id(entry: &Entry) -> Result<OperationId> {
    require(!entry.times.ranges().is_empty(), "an entry has no times")?;
    Ok(OperationId::of(&entry.object))
}

fn require(condition: bool, otherwise: &str) -> Result<()> {
    if condition {
        Ok(())
    } else {
        Err(CatalogError::Invalid(otherwise.into()))
    }
}

fn are_distinct<T: Eq + Hash>(items: impl IntoIterator<Item = T>) -> bool {
    let mut seen = HashSet::new();
    items.into_iter().all(|item| seen.insert(item))
}
