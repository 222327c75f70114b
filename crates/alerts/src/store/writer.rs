//! Keeps a shard in step with its object in the bucket, and with the saved rules.

use std::{collections::BTreeSet, time::Duration};

use object_store::UpdateVersion;
use stratum_model::Nanos;
use tokio::time::{Instant, sleep, timeout};

use super::{
    level_1::decode,
    objects::{self, Unavailable},
    shard::{Context, Held, Shard},
    spill::spill,
};
use crate::{
    eval::alert::{
        Alert, Cause,
        Durability::{self, BeingWritten, Unwritten, Written},
    },
    node::{Deposit, StateCopy},
};

/// Google Cloud Storage takes one write a second to a name.
const WRITE_PAUSE: Duration = Duration::from_secs(1);
/// Each that fails has lost to another writer.
const ATTEMPTS_MAX: usize = 3;
/// A failure waits so long for a peer to take the state that has it.
const DEPOSIT_TIMEOUT: Duration = Duration::from_secs(1);

struct Writer<'s> {
    context: &'s Context,
    shard: &'s Shard,
    /// Of the object, as it was last read or written.
    version: Option<UpdateVersion>,
    /// The peers that may have a deposit of the state.
    depositaries: BTreeSet<String>,
}

/// Runs until it is dropped. `is_on_disk` says whether this node's disk has a copy of the state.
pub async fn keep_written(context: &Context, shard: &Shard, mut is_on_disk: bool) {
    let (node, receivers) = (&context.node, &context.receivers);
    let mut writer = Writer {
        context,
        shard,
        version: None,
        depositaries: BTreeSet::new(),
    };
    let mut changes_on_disk = 0;
    loop {
        let Some(now) = node.now() else {
            sleep(WRITE_PAUSE).await;
            continue;
        };
        let outcome = writer.synchronize(now).await;
        let unwritten = {
            let mut held = shard.held.lock();
            if std::mem::take(&mut held.is_being_written) && outcome.is_err() {
                held.must_write = true;
            }
            held.must_read |= outcome.is_err();
            held.tidy(receivers, now);
            if outcome.is_err() {
                advance(&mut held, Unwritten, BeingWritten);
            }
            (outcome.is_err() && held.stamp.changes != changes_on_disk)
                .then(|| held.copy(&shard.path))
        };
        // Alerts go out even if nothing takes the state: an outage is when they matter.
        if let Some(copy) = unwritten {
            (is_on_disk, changes_on_disk) = (true, copy.stamp.changes);
            (node.keep_on_disk(shard.path.as_ref(), Some(copy.clone()))).await;
            writer.deposit(copy).await;
        } else if outcome.is_ok() && std::mem::take(&mut is_on_disk) {
            node.keep_on_disk(shard.path.as_ref(), None).await;
        }
        advance(&mut shard.held.lock(), BeingWritten, Written);
        shard.written.send_replace(());
        if outcome.is_ok() {
            writer.withdraw_deposits().await;
        }
        // Only after a write, which has taken in the marks of any purge.
        if !matches!(outcome, Ok(false)) && std::mem::take(&mut shard.held.lock().is_overflowing) {
            let has_failed = outcome.is_err() || spill(context, shard, now).await.is_err();
            let mut held = shard.held.lock();
            held.tidy(receivers, now);
            if has_failed {
                held.give_up_oldest(receivers);
            }
        }

        match outcome {
            Ok(false) => shard.changed.notified().await,
            _ => sleep(WRITE_PAUSE).await,
        }
    }
}

impl Writer<'_> {
    /// Gives the next node in rank a `copy` that has alerts to send. Only failures wait for that: whoever evaluates the
    /// same windows raises the others too, but nobody else may ever fail.
    async fn deposit(&mut self, copy: StateCopy) {
        let peer = {
            let mut held = self.shard.held.lock();
            let is_new = |it: &&mut Alert| it.durability == BeingWritten;
            let has_news = held.state.alerts_mut().any(|it| is_new(&it));
            let alerts = held.state.alerts_mut().filter(is_new);
            (alerts.filter(|it| it.cause == Cause::Condition)).for_each(|it| set(it, Written));
            let assignment = held.assignment.as_ref().filter(|_| has_news);
            assignment.and_then(|it| it.next_in_rank.clone())
        };
        if let Some(peer) = peer {
            self.shard.written.send_replace(());
            self.send_deposit(&peer, Some(copy)).await;
            self.depositaries.insert(peer);
        }
    }

    /// One that stays can only repeat a notification.
    async fn withdraw_deposits(&mut self) {
        for peer in std::mem::take(&mut self.depositaries) {
            self.send_deposit(&peer, None).await;
        }
    }

    async fn send_deposit(&self, peer: &str, copy: Option<StateCopy>) {
        let deposit = Deposit {
            path: self.shard.path.to_string(),
            writer: self.shard.held.lock().stamp.writer,
            copy,
        };
        let sending = self.context.node.deposit_at(peer, &deposit);
        _ = timeout(DEPOSIT_TIMEOUT, sending).await;
    }

    /// Returns whether there was anything to write.
    async fn synchronize(&mut self, now: Nanos) -> Result<bool, Unavailable> {
        let (
            objects,
            Shard {
                path, tenant, held, ..
            },
        ) = (self.context.library.objects(), self.shard);
        let (assignment, mut must_read) = {
            let mut held = held.lock();
            // A rule that seems new may have been given a state since the last read.
            let assignment = held.assignment.clone();
            let has_changes = assignment
                .as_ref()
                .is_some_and(|it| !held.differences(tenant, it).0.is_empty());
            (
                assignment,
                std::mem::take(&mut held.must_read) || has_changes,
            )
        };
        for _ in 0..ATTEMPTS_MAX {
            let read = match std::mem::replace(&mut must_read, true) {
                true => self.read(now).await,
                false => Ok(()),
            };
            let json = {
                let mut held = held.lock();
                let is_listed = assignment.as_ref().is_some_and(|it| it.listed_at.is_some());
                // Without a listing, it is not known whether an object of level 1 is left.
                let is_waiting = read.is_err()
                    || !is_listed
                    || assignment.as_ref().is_some_and(|it| it.awaits_migration);
                // In an outage of the whole bucket, the wait begins anew.
                let since = held.waiting_since.filter(|_| is_listed);
                held.waiting_since = is_waiting.then(|| since.unwrap_or_else(Instant::now));
                if let Some(assignment) = &assignment
                    && (read.is_ok() || held.has_given_up_waiting())
                {
                    held.reconcile(tenant, assignment, self.context, now);
                }
                read?;
                held.is_being_written |= std::mem::take(&mut held.must_write);
                if !held.is_being_written {
                    return Ok(false);
                }
                held.tidy(&self.context.receivers, now);
                advance(&mut held, Unwritten, BeingWritten);
                held.state.stamp = Some(held.stamp);
                (!held.state.rules.is_empty()).then(|| held.state.encode())
            };
            let Some(json) = json else {
                if self.version.is_some() {
                    objects::delete(objects, path).await?;
                }
                self.version = None;
                return Ok(true);
            };
            if let Some(version) =
                objects::write(objects, path, json, self.version.as_ref()).await?
            {
                self.version = Some(version);
                return Ok(true);
            }
        }
        Err(Unavailable)
    }

    /// Merges what another node has written.
    async fn read(&mut self, now: Nanos) -> Result<(), Unavailable> {
        let found = objects::read(self.context.library.objects(), &self.shard.path).await?;
        let (version, json) = found.unzip();
        let is_known = version == self.version;
        let theirs = json
            .filter(|_| !is_known)
            .map(|it| decode(&it, &self.context.receivers, now));
        let mut held = self.shard.held.lock();
        let must_write = match theirs {
            // The reply to this node's own write was lost.
            Some(state) if state.stamp.is_some_and(|it| it.writer == held.stamp.writer) => {
                state.stamp != Some(held.stamp)
            }
            Some(state) => {
                let is_useless = state.rules.is_empty()
                    && (held.assignment.as_ref()).is_some_and(|it| it.listed_at.is_some());
                held.merge(state, now).has_more || is_useless
            }
            None => !is_known && held.assignment.is_some(),
        };
        if must_write {
            held.touch();
        }
        (held.is_loaded, self.version) = (true, version);
        Ok(())
    }
}

fn advance(held: &mut Held, from: Durability, to: Durability) {
    let alerts = held.state.alerts_mut().filter(|it| it.durability == from);
    alerts.for_each(|it| set(it, to));
}

fn set(alert: &mut Alert, durability: Durability) {
    alert.durability = durability;
    alert.is_unsent &= durability != Written;
}
