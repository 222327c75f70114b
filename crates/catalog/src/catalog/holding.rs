//! What an ingester asks about ids before it builds a file.

use std::{sync::Arc, time::Duration};

use stratum_dedup::{Cutoff, Ids, Known};
use stratum_model::{Entry, Tenant};
use stratum_store::Store;

use super::handle::{ATTEMPT_TIMEOUT, Catalog};
use crate::{
    env::within,
    error::Result,
    losses::Candidates,
    node::{Contact, Link},
    protocol::{Heartbeat, Reply, Request, RowRange},
    registrar::client::Asking,
    state::Revision,
};

/// Stands for one batch, so that it does not meet its own holds when it asks again.
#[derive(Clone, Debug)]
pub struct Holder(u64, Option<Tenant>);

impl Holder {
    /// Says whose batch it is, so that the leader can share its room out.
    #[must_use]
    pub fn of(self, tenant: &Tenant) -> Self {
        Self(self.0, Some(tenant.clone()))
    }
}

impl Catalog {
    pub fn new_holder(&self) -> Holder {
        Holder(self.random(), None)
    }

    pub fn random(&self) -> u64 {
        self.link.context.host.random()
    }

    /// Covers the ids that recoveries have forgotten. If a file is named by a recovered catalog, this node
    /// has heard of that catalog's.
    pub fn forgotten_ids(&self) -> Result<Cutoff> {
        let heartbeat = self.latest()?.heartbeat;
        let newest_row = heartbeat.times_of_lost_ids.map(|it| it.max);
        Ok(Cutoff::through(heartbeat.recovered_as, newest_row))
    }

    /// Stands for the history in which [`Self::hold`] answers next, if a leader has been heard.
    pub fn history(&self) -> Option<Revision> {
        let Heartbeat { version, epoch, .. } = self.link.contact.read(|it| it.latest)?.heartbeat;
        Some(Revision { version, epoch })
    }

    /// The live data files that may hold such `rows`, if those were stored in that `history` before this call. It
    /// asks until a leader answers, and fails if that has another.
    pub async fn files_overlapping(
        &self,
        rows: RowRange,
        history: Option<Revision>,
    ) -> Result<Vec<Arc<Entry>>> {
        let all = self.candidates(rows, history, usize::MAX).await?.all;
        all.ok_or_else(Link::misunderstood)
    }

    /// As [`Self::files_overlapping`], unless they are over `files_max`, and with those that are suspected.
    pub async fn candidates(
        &self,
        rows: RowRange,
        history: Option<Revision>,
        files_max: usize,
    ) -> Result<Candidates> {
        let request = Request::FilesOverlapping(Arc::new(rows), Some(files_max));
        loop {
            match self
                .link
                .call_knowing(history.as_slice(), &request, ATTEMPT_TIMEOUT)
                .await
            {
                Ok(Reply::Files(files, are_too_many, suspects)) => {
                    let all = (!are_too_many).then_some(files);
                    return Ok(Candidates { all, suspects });
                }
                Ok(Reply::AnotherHistory) => return Err(Link::another_history()),
                Ok(_) => return Err(Link::misunderstood()),
                Err(error) if self.stop.is_cancelled() => return Err(error),
                Err(_) => self.link.pause().await,
            }
        }
    }

    /// From now on, the leader hears within a heartbeat of each data file that this `store` finds lost or damaged.
    pub fn report_losses_of(&self, store: &Store) {
        let losses = self.link.losses.clone();
        store.on_loss(move |loss| losses.update(|it| it.add(loss)));
    }

    /// Tells which of `ids` are stored or held by others, and holds the rest for a few seconds. It
    /// makes one attempt, which in an overload first waits for its turn. A commit is checked too, but not against the ids within the answer's horizon. So name
    /// its file first.
    pub async fn hold(&self, holder: Holder, ids: Arc<Ids>, timeout: Duration) -> Result<Known> {
        let mut known = match ids.is_empty() {
            true => Known::default(),
            false => self.hold_some(holder, ids, timeout).await?,
        };
        let heard = self.link.contact.read(|it| it.latest);
        known.horizon.purged_before = heard.map_or(0, |it| it.heartbeat.purged_before);
        Ok(known)
    }

    /// Afterwards [`Self::hold`] tells of every purge that began before this call, and [`Self::write_rules`] of every
    /// change. It makes one attempt.
    pub async fn hear_news(&self, timeout: Duration) -> Result<()> {
        self.link.heartbeat(timeout).await.map(drop)
    }

    async fn hold_some(&self, holder: Holder, ids: Arc<Ids>, timeout: Duration) -> Result<Known> {
        // The timeout is not the link's, which would take a slow look-up for a sign that the leader
        // is gone.
        let answer = Box::pin(self.ask_to_hold(holder.clone(), ids.clone(), 2 * timeout));
        let (tenant, answer) = (
            holder.1.unwrap_or_default(),
            within(timeout, "looking up ids", answer),
        );
        let mut known = self.link.send_ids(&tenant, &ids, answer).await?;
        let (lost, mut forgotten) = (known.horizon.lost, self.forgotten_ids()?);
        // The registrars tell of a loss that came after the recovery, so it must not pass for part of that one.
        if lost != Cutoff::default() && forgotten != Cutoff::default() {
            forgotten.version.0 = forgotten.version.0.saturating_add(1);
        }
        known.horizon.lost = lost.join(forgotten);
        Ok(known)
    }

    async fn ask_to_hold(
        &self,
        Holder(holder, tenant): Holder,
        ids: Arc<Ids>,
        timeout: Duration,
    ) -> Result<Known> {
        // No file of this node's has been named by a later one.
        let newest = self.link.contact.read(Contact::newest_version);
        if let Some(assignment) = &self.link.direct_registrars() {
            let asking = Asking {
                context: &self.link.context,
                assignment,
                tenant: &tenant.clone().unwrap_or_default(),
                ids: &ids,
            };
            match asking.hold(holder, newest).await {
                Ok(known) => {
                    // A claim checks the other ids again, but these lead to an ack with no commit.
                    if !known.stored.is_empty() {
                        self.link.confirm_registrars(assignment, timeout).await?;
                    }
                    return Ok(known);
                }
                Err(failure) => self.link.note_failure(assignment, failure)?,
            }
        }
        let request = Request::Hold {
            holder,
            tenant,
            ids,
        };
        match self.link.call(&request, timeout).await? {
            Reply::Known(known) => Ok(*known),
            _ => Err(Link::misunderstood()),
        }
    }
}
