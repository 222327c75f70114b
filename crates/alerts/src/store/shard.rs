//! One stored state while this node holds it. Runners, deliveries and its `writer` share it.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use object_store::path::Path;
use parking_lot::Mutex;
use serde_json::{json, value::to_raw_value};
use stratum_model::{DAY, HOUR, Nanos, Tenant, nanos};
use stratum_saved::{Labels, Library, id_of};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use super::listing::Unreadable;
use crate::{
    eval::{
        alert::Alert,
        labels::fingerprint,
        memory::Reservation,
        rule::Rule,
        state::{FAILURE_GRACE, RuleState, Stamp, State},
    },
    node::{Node, StateCopy},
    quota::Quota,
};

/// For so long, alerts that have ended are kept for a receiver that an earlier owner had and this one lacks.
const ABSENCE_MAX: Nanos = HOUR;
/// The same, if this owner has none at all.
const ABSENCE_OF_ALL_MAX: Nanos = DAY;

/// What all of a node's shards and runners share.
pub struct Context {
    pub node: Arc<dyn Node>,
    pub library: Arc<Library>,
    /// The keys of this node's.
    pub receivers: Vec<String>,
    /// Asks the scheduler to list the rules soon.
    pub look_again: Arc<Notify>,
    /// When this node began to evaluate rules.
    pub started: Instant,
}

pub struct Shard {
    pub path: Path,
    pub tenant: Tenant,
    /// Its tenant's.
    pub quota: Arc<Quota>,
    pub held: Mutex<Held>,
    /// Wakes the writer.
    pub changed: Notify,
    /// Wakes the deliveries.
    pub written: watch::Sender<()>,
}

/// All of a [`Shard`] that changes.
pub struct Held {
    pub state: State,
    pub stamp: Stamp,
    memory: Reservation,
    /// `None` if the shard is another node's. It is then held only until it has been written.
    pub assignment: Option<Arc<Assignment>>,
    /// The bucket's copy has been merged into it, if there is one.
    pub is_loaded: bool,
    /// Since when the bucket has not given its copy, or an object of level 1 has not been migrated.
    pub waiting_since: Option<Instant>,
    /// The bucket's copy may have changed since.
    pub must_read: bool,
    /// It has something that the bucket lacks.
    pub must_write: bool,
    pub is_being_written: bool,
    /// When another copy last brought other rules or revisions. No earlier listing may overrule those.
    revised_at: Option<Instant>,
    /// The objects into which refused alerts have been moved, and that have yet to be sent.
    pub backlogs: BTreeSet<Path>,
    /// Since the writer last looked, the refused alerts have taken over half of their memory.
    pub is_overflowing: bool,
}

/// What one look at the saved rules found for one shard.
#[derive(Default)]
pub struct Assignment {
    pub rules: Vec<Arc<Rule>>,
    /// One that has no state here may yet be given its old one.
    pub awaits_migration: bool,
    /// Those that cannot be read, and whose failures this shard raises.
    pub unreadable: Vec<Unreadable>,
    /// The ids of all that cannot be read. They are not deleted.
    pub spared: Arc<HashSet<(Tenant, String)>>,
    /// When the listing began. `None` if it failed, so that the rules are an earlier one's.
    pub listed_at: Option<Instant>,
    /// Its [`Held::backlogs`].
    pub backlogs: BTreeSet<Path>,
    /// The address of the node that would own it without this one.
    pub next_in_rank: Option<String>,
}

/// A rule, and the shard that has its state.
#[derive(Clone)]
pub struct Member {
    pub rule: Arc<Rule>,
    pub shard: Arc<Shard>,
}

impl Shard {
    pub fn new(path: Path, tenant: Tenant, quota: Arc<Quota>, node: &dyn Node) -> Self {
        let writer = fingerprint(&json!([node.address(), node.now()]));
        let held = Held {
            state: State::default(),
            stamp: Stamp { writer, changes: 0 },
            memory: Reservation::new(quota.memory.clone()),
            assignment: None,
            is_loaded: false,
            waiting_since: None,
            must_read: true,
            must_write: false,
            is_being_written: false,
            revised_at: None,
            backlogs: BTreeSet::new(),
            is_overflowing: false,
        };
        Self {
            path,
            tenant,
            quota,
            held: held.into(),
            changed: Notify::new(),
            written: watch::Sender::default(),
        }
    }

    /// With `None`, this node gives the shard up.
    pub fn assign(&self, assignment: Option<Assignment>, now: Nanos) {
        let mut held = self.held.lock();
        for it in assignment.iter().flat_map(|it| &it.unreadable) {
            let failure = Alert::of_failure(&it.name, Labels::new(), &it.why, now);
            held.change(&it.name, |state, _| {
                state.is_deleted = false;
                state.raise(Alert {
                    is_of_outage: true,
                    ..failure
                });
            });
        }
        // Writing also merges what another owner has done meanwhile, so the next one can put that right.
        if assignment.is_none() && held.assignment.is_some() && !held.state.rules.is_empty() {
            held.touch();
        }
        held.must_read |= held.assignment.is_none() && assignment.is_some();
        if let Some(listed) = assignment.as_ref().filter(|it| it.listed_at.is_some()) {
            held.backlogs.clone_from(&listed.backlogs);
        }
        held.assignment = assignment.map(Arc::new);
        self.changed.notify_one();
    }

    /// It is another node's, and the bucket has all of it.
    pub fn is_handed_over(&self) -> bool {
        let held = self.held.lock();
        held.assignment.is_none() && !held.must_write && !held.is_being_written
    }

    /// Takes in a copy from a peer or from this node's disk.
    pub fn absorb(&self, copy: &StateCopy, now: Nanos) {
        if let Ok(state) = serde_json::from_str(copy.state.get()) {
            let mut held = self.held.lock();
            if held.merge(state, now).has_learned {
                held.touch();
            }
            self.changed.notify_one();
        }
    }
}

/// How a state compared with a copy that was merged into it.
pub struct Merged {
    pub has_learned: bool,
    pub has_more: bool,
}

impl Held {
    pub fn copy(&mut self, path: &Path) -> StateCopy {
        self.state.stamp = Some(self.stamp);
        StateCopy {
            path: path.to_string(),
            stamp: self.stamp,
            state: to_raw_value(&self.state).expect("its keys are texts"),
        }
    }

    /// Something has changed that a new owner, or the API, should know of.
    pub fn touch(&mut self) {
        self.stamp.changes += 1;
        self.must_write = true;
    }

    /// Notes why the `receiver` did not confirm the last request, or that it did. Returns whether that is news.
    pub fn note_refusal(&mut self, receiver: &str, why: Option<String>) -> bool {
        let is_news = self.state.refusals.remove(receiver).is_some() != why.is_some();
        (self.state.refusals).extend(why.map(|it| (receiver.to_owned(), it)));
        if is_news {
            self.touch();
        }
        is_news
    }

    /// Whether it has all that the bucket holds of its rules.
    pub fn is_whole(&self) -> bool {
        self.is_loaded && self.waiting_since.is_none()
    }

    /// Whether the rules are evaluated without the stored states, which the bucket has long listed and not given.
    pub fn has_given_up_waiting(&self) -> bool {
        let listed_at = self.assignment.as_ref().and_then(|it| it.listed_at);
        (self.waiting_since.zip(listed_at))
            .is_some_and(|(since, listed)| nanos(listed - since) >= FAILURE_GRACE)
    }

    pub fn change<T>(
        &mut self,
        name: &str,
        change: impl FnOnce(&mut RuleState, &mut Reservation) -> T,
    ) -> T {
        let state = self.state.rules.entry(name.to_owned()).or_default();
        state.author = self.stamp.writer;
        let changes = state.changes;
        let outcome = change(state, &mut self.memory);
        if state.changes != changes {
            if cfg!(any(test, debug_assertions)) {
                state.assert_consistent();
            }
            self.touch();
        }
        outcome
    }

    pub fn merge(&mut self, theirs: State, now: Nanos) -> Merged {
        let progress = |state: &State| -> (Vec<_>, Vec<_>) {
            state
                .rules
                .values()
                .map(|it| (it.revision, it.changes))
                .unzip()
        };
        let before = progress(&self.state);
        let has_more = self.state.merge(theirs, now);
        if cfg!(any(test, debug_assertions)) {
            (self.state.rules.values()).for_each(RuleState::assert_consistent);
        }
        let after = progress(&self.state);
        if before.0 != after.0 {
            self.revised_at = Some(Instant::now());
        }
        Merged {
            has_learned: before != after,
            has_more,
        }
    }

    /// The rules that are new or edited, and the names of those that are gone.
    pub fn differences<'a>(
        &self,
        tenant: &Tenant,
        assignment: &'a Assignment,
    ) -> (Vec<&'a Rule>, Vec<String>) {
        let rules = assignment.rules.iter().map(|it| &**it);
        let names = rules.clone().map(|it| &it.name);
        let names =
            HashSet::<_>::from_iter(names.chain(assignment.unreadable.iter().map(|it| &it.name)));
        let changed = rules.filter(|rule| {
            match self
                .state
                .rules
                .get(&rule.name)
                .filter(|it| it.evaluated != 0)
            {
                Some(state) => !state.is_of(rule),
                None => !assignment.awaits_migration || self.has_given_up_waiting(),
            }
        });
        let gone = self.state.rules.iter().filter(|(name, state)| {
            !(state.is_deleted
                || names.contains(name)
                || assignment.spared.contains(&(tenant.clone(), id_of(name))))
        });
        (changed.collect(), gone.map(|it| it.0.clone()).collect())
    }

    /// Has the states follow the rules, if those were listed after the states were read. Whoever wrote the
    /// states then knew of no later revision.
    pub fn reconcile(
        &mut self,
        tenant: &Tenant,
        assignment: &Assignment,
        context: &Context,
        now: Nanos,
    ) {
        let (changed, gone) = self.differences(tenant, assignment);
        if assignment.listed_at.is_none() || (changed.is_empty() && gone.is_empty()) {
            return;
        }
        if assignment.listed_at <= self.revised_at {
            return context.look_again.notify_one();
        }
        let snapshot = context.node.arrivals(None).map(|it| it.snapshot);
        let is_damaged = std::mem::take(&mut self.state.is_damaged);
        let is_whole = self.is_loaded && !assignment.awaits_migration;
        let waited = self.waiting_since.map_or(0, |it| nanos(it.elapsed()));
        for rule in changed {
            self.change(&rule.name, |state, _| {
                if state.evaluated == 0 && !is_whole {
                    state.evaluated =
                        rule.last_due(rule.saved_at.clamp(now - waited, now)) - rule.every();
                    state.provisional_after = Some(state.evaluated);
                }
                if state.evaluated == 0 && is_damaged {
                    state.fail(
                        rule,
                        "its stored state was damaged, so it has forgotten its groups and alerts",
                        now,
                    );
                }
                state.snapshot = state.snapshot.or(snapshot);
                state.follow(rule, now);
            });
        }
        for name in gone {
            self.change(&name, |state, _| state.delete(now));
        }
    }

    /// For when the bucket does not take the refused alerts that are too many.
    pub fn give_up_oldest(&mut self, own: &[String]) {
        self.state.fit(&mut self.memory, own, true);
    }

    /// Drops what has been delivered, and counts what is left. `own` are this node's receivers.
    pub fn tidy(&mut self, own: &[String], now: Nanos) {
        let knows_receivers = self.is_loaded || self.has_given_up_waiting();
        let is_whole = self.is_whole();
        let State {
            rules,
            receivers,
            refusals,
            ..
        } = &mut self.state;
        let absence_max = match own {
            [] => ABSENCE_OF_ALL_MAX,
            _ => ABSENCE_MAX,
        };
        receivers.extend(own.iter().map(|it| (it.clone(), now)));
        receivers.retain(|_, seen| now - *seen <= absence_max);
        refusals.retain(|it, _| own.contains(it));
        if knows_receivers {
            let receivers = Vec::from_iter(receivers.keys().cloned());
            let is_delivered = |alert: &Alert| {
                !(receivers.iter()).any(|it| alert.is_owed_to(it) || alert.is_repeated_to(it))
            };
            rules.retain(|_, rule| {
                rule.provisional_after.take_if(|_| is_whole);
                rule.redact(&receivers);
                rule.ended.retain(|it| it.fires() || !is_delivered(it));
                rule.ended.shrink_to(2 * rule.ended.len());
                !(rule.is_deleted && rule.alerts().next().is_none())
            });
        }
        self.is_overflowing |= self.state.fit(&mut self.memory, own, false);
        self.state.trim_histories(self.memory.history_bytes_max());
    }
}

impl Member {
    /// Reads or changes the rule's state. `None` unless that is this node's, is loaded, and is of this revision.
    pub fn with<T>(&self, change: impl FnOnce(&mut RuleState, &mut Reservation) -> T) -> Option<T> {
        let mut held = self.shard.held.lock();
        let state = held.state.rules.get(&self.rule.name)?;
        let is_ready = held.is_loaded || held.has_given_up_waiting();
        if !(is_ready && held.assignment.is_some() && state.is_of(&self.rule)) {
            return None;
        }
        let progress = |it: &RuleState| (it.evaluated, it.deferred.clone());
        let (before, stamp) = (progress(state), held.stamp);
        let outcome = held.change(&self.rule.name, change);
        // Even a result that changes nothing is written. The next owner would otherwise take its window for a missed
        // one, to which an edit applies.
        if progress(&held.state.rules[&self.rule.name]) != before {
            held.touch();
        }
        if held.stamp != stamp {
            self.shard.changed.notify_one();
        }
        Some(outcome)
    }

    /// As [`Self::with`], whatever the state is. It serves to say that the rule cannot be evaluated.
    pub fn with_any_state(&self, change: impl FnOnce(&mut RuleState)) {
        let mut held = self.shard.held.lock();
        let (state, stamp) = (held.state.rules.get(&self.rule.name), held.stamp);
        if held.assignment.is_some() && state.is_none_or(|it| !it.is_deleted) {
            held.change(&self.rule.name, |state, _| change(state));
        }
        if held.stamp != stamp {
            self.shard.changed.notify_one();
        }
    }
}
