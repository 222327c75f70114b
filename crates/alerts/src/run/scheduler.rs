//! Follows the saved rules and the other nodes, and runs the shards that are this node's.
//!
//! Rendezvous hashing ranks the nodes for each shard. The first owns it. The second keeps a copy, so that it can
//! renew the shard's alerts if the owner dies while the bucket is down.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use futures::future::join_all;
use itertools::Itertools;
use object_store::path::Path;
use parking_lot::Mutex;
use stratum_model::{Nanos, Tenant};
use stratum_saved::Library;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    arrivals::note_arrivals,
    deposits::Deposits,
    runner,
    searcher::Searcher,
    sharing::{SharedSearches, Sharing},
};
use crate::{
    eval::table::Question,
    node::{Deposit, Node, SharedAnswer, Stamps, StateCopy},
    notify::{delivery::keep_delivering, notifier::Notifier},
    quota::Quota,
    store::{
        level_1::migrate,
        listing::Listing,
        objects::{backlog_of, is_of_level_1, level_1_path, node_path, shard_path, tenant_of},
        shard::{Assignment, Context, Member, Shard},
        spill::keep_erasing,
        writer::keep_written,
    },
};

/// Between two looks at the rules and the nodes. A look lists a page of the bucket for every 1,000 revisions.
const PERIOD: Duration = Duration::from_secs(10);
/// While rules are being saved, each of which asks for a look.
const PERIOD_MIN: Duration = Duration::from_secs(1);
/// Rows that are stored within this time before their window is due may have it evaluated twice.
const ARRIVALS_PERIOD: Duration = Duration::from_secs(1);
const HANDOVER_PAUSE: Duration = Duration::from_millis(20);

/// How the rest of a node reaches its scheduler.
#[derive(Default)]
pub struct Control {
    look_again: Arc<Notify>,
    shards: Mutex<BTreeMap<Path, Arc<Shard>>>,
    shared: OnceLock<Weak<SharedSearches>>,
    deposits: Deposits,
}

impl Control {
    /// A rule has been saved or deleted.
    pub fn rules_changed(&self) {
        self.look_again.notify_one();
    }

    /// Answers for all the nodes whose rules share this search.
    pub async fn share(&self, question: Question) -> SharedAnswer {
        let is_own = |it: &&Arc<Shard>| it.tenant == question.tenant;
        let shard = self.shards.lock().values().find(is_own).cloned();
        match self.shared.get().and_then(Weak::upgrade).zip(shard) {
            Some((shared, shard)) => shared.answer(question, shard.quota.clone()).await,
            None => SharedAnswer::Unavailable,
        }
    }

    /// Keeps a state that another node cannot write, or drops it.
    pub fn deposit(&self, deposit: Deposit) {
        self.deposits.take(deposit);
    }

    /// Those of the `wanted` states that this node holds with other stamps.
    pub fn copies(&self, wanted: &Stamps) -> Vec<StateCopy> {
        let copies = wanted.iter().filter_map(|(path, known)| {
            let shard = self.shards.lock().get(&path.as_str().into())?.clone();
            let mut held = shard.held.lock();
            (Some(held.stamp) != *known).then(|| held.copy(&shard.path))
        });
        copies.collect()
    }
}

struct Running {
    members: watch::Sender<Arc<[Member]>>,
    sharing: watch::Sender<Option<Arc<Sharing>>>,
    _task: AbortOnDropHandle<()>,
}

struct Scheduler<'r> {
    context: Arc<Context>,
    notifier: Arc<Notifier>,
    shared: Arc<SharedSearches>,
    control: &'r Control,
    listing: Listing,
    /// The writer and the deliveries of each shard.
    tasks: HashMap<Path, AbortOnDropHandle<()>>,
    /// By tenant and shared search.
    runners: &'r Mutex<BTreeMap<(Tenant, String), Running>>,
    /// Of the shards for which this node is second.
    standby: HashMap<Path, StateCopy>,
    /// Of the last copy that a peer gave of each shard.
    stamps: Stamps,
    migrations: HashMap<Tenant, AbortOnDropHandle<()>>,
    quotas: HashMap<Tenant, Arc<Quota>>,
    /// Of all those together.
    bytes_max: usize,
}

/// Runs until `stop`, and then until the states are written. The tenants share `bytes_max` equally, for the
/// states of their rules. The answers that are kept for other nodes take up to a quarter as much again.
pub async fn run(
    node: Arc<dyn Node>,
    library: Arc<Library>,
    notifier: Notifier,
    control: Arc<Control>,
    bytes_max: usize,
    stop: CancellationToken,
) {
    metrics::counter!("stratum_alert_deliveries_total", "outcome" => "failed").increment(0);
    let look_again = control.look_again.clone();
    let context = Arc::new(Context {
        node: node.clone(),
        library,
        receivers: notifier.keys(),
        look_again,
        started: Instant::now(),
    });
    let shared = Arc::new(SharedSearches::new(node.clone(), bytes_max / 4));
    control.shared.get_or_init(|| Arc::downgrade(&shared));
    let runners = &Mutex::default();
    let (listing, tasks, standby, stamps, migrations, quotas) = Default::default();
    let mut scheduler = Scheduler {
        context,
        notifier: notifier.into(),
        shared: shared.clone(),
        control: &control,
        listing,
        tasks,
        runners,
        standby,
        stamps,
        migrations,
        quotas,
        bytes_max,
    };
    let looking = async {
        let mut on_disk = node.kept_on_disk().await;
        loop {
            scheduler.look(&mut on_disk).await;
            sleep(PERIOD_MIN).await;
            _ = timeout(PERIOD - PERIOD_MIN, control.look_again.notified()).await;
        }
    };
    let noting = async {
        loop {
            sleep(ARRIVALS_PERIOD).await;
            let members = Vec::from_iter(
                runners
                    .lock()
                    .values()
                    .map(|it| it.members.borrow().clone()),
            );
            note_arrivals(&*node, members.iter().flat_map(|it| it.iter()));
            shared.forget_old();
        }
    };
    stop.run_until_cancelled(async { tokio::join!(looking, noting) })
        .await;

    runners.lock().clear();
    let shards = Vec::from_iter(control.shards.lock().values().cloned());
    shards.iter().for_each(|it| it.assign(None, 0));
    while !shards.iter().all(|it| it.is_handed_over()) {
        sleep(HANDOVER_PAUSE).await;
    }
}

/// The `nodes` in their order for this `key`. A node is first for its own shard.
fn ranked<'n>(nodes: impl IntoIterator<Item = &'n String>, key: &str) -> Vec<&'n String> {
    let weight = |it: &&String| {
        let hash = blake3::hash(format!("{it} {key}").as_bytes());
        Reverse((node_path(it).as_ref() == key, *hash.as_bytes()))
    };
    nodes
        .into_iter()
        .sorted_by_cached_key(weight)
        .dedup()
        .collect()
}

/// By tenant and shared search, those whose rules have several owners.
fn sharings(
    assignments: &BTreeMap<Path, Assignment>,
    evaluators: &[String],
) -> HashMap<(Tenant, String), Sharing> {
    let mut all = HashMap::<_, (HashSet<_>, Vec<_>)>::new();
    for (path, assignment) in assignments {
        let owner = ranked(evaluators, path.as_ref()).first().copied();
        for rule in &assignment.rules {
            let (owners, rules) = all.entry((&rule.tenant, &rule.shared_search)).or_default();
            owners.extend(owner);
            rules.push(rule.clone());
        }
    }
    all.retain(|_, (owners, _)| owners.len() > 1);
    let sharings = all.into_iter().map(|((tenant, search), (owners, rules))| {
        let coordinator = ranked(owners, search)[0].clone();
        (
            (tenant.clone(), search.clone()),
            Sharing { coordinator, rules },
        )
    });
    sharings.collect()
}

impl Scheduler<'_> {
    /// `on_disk` has the states that this node's last run could not write. Those of lost peers join them.
    async fn look(&mut self, on_disk: &mut Vec<StateCopy>) {
        let node = self.context.node.clone();
        on_disk.extend(self.control.deposits.orphans(&*node).await);
        self.listing.refresh(&self.context.library).await;
        let mut assignments = self.assignments();
        if assignments.is_empty()
            && self.tasks.is_empty()
            && on_disk.is_empty()
            && self.listing.states().next().is_none()
        {
            return;
        }
        let evaluators = node.evaluators().await;
        let rank =
            |key: &str| (ranked(&evaluators, key).iter()).position(|it| *it == node.address());
        let sharings = sharings(&assignments, &evaluators);
        assignments.retain(|path, _| matches!(rank(path.as_ref()), Some(0 | 1)));
        self.standby
            .retain(|path, _| assignments.contains_key(path));
        let wanted = assignments.keys().map(Path::to_string);
        self.stamps = wanted
            .map(|it| (it.clone(), self.stamps.remove(&it).flatten()))
            .collect();
        assignments.retain(|path, _| rank(path.as_ref()) == Some(0));
        for (path, assignment) in &mut assignments {
            let second = ranked(&evaluators, path.as_ref()).into_iter().nth(1);
            assignment.next_in_rank = second.cloned();
        }

        let Some(now) = node.now() else { return };
        for copy in on_disk.drain(..) {
            if let Some(shard) = self.hold(&copy.path.as_str().into(), true) {
                shard.absorb(&copy, now);
                // It may have no rules, and so be in none of the `assignments`.
                self.context.look_again.notify_one();
            }
        }
        self.assign(assignments, sharings, now);
        self.start_migrations(|tenant| rank(tenant.as_str()) == Some(0), now);
        for copy in node.copies(&self.stamps).await {
            let path = Path::from(copy.path.as_str());
            self.stamps.insert(copy.path.clone(), Some(copy.stamp));
            let shard = self.control.shards.lock().get(&path).cloned();
            match shard.filter(|it| it.held.lock().assignment.is_some()) {
                Some(own) => own.absorb(&copy, now),
                None => _ = self.standby.insert(path, copy),
            }
        }
    }

    /// For every shard that there is, whoever owns it. One without rules has alerts to end.
    fn assignments(&self) -> BTreeMap<Path, Assignment> {
        let listing = &self.listing;
        let shards = self.control.shards.lock();
        let unfinished = shards
            .iter()
            .filter(|it| !it.1.held.lock().state.rules.is_empty());
        let states = listing.states().filter(|it| backlog_of(it).is_none());
        let existing = states.chain(unfinished.map(|it| it.0));
        let existing = existing.filter(|it| !is_of_level_1(it));
        let mut all = BTreeMap::from_iter(existing.map(|it| (it.clone(), Assignment::default())));
        for path in listing.states() {
            if let Some((shard, _)) = backlog_of(path) {
                all.entry(shard).or_default().backlogs.insert(path.clone());
            }
        }
        let migrating = HashSet::<_>::from_iter(self.unmigrated().filter_map(tenant_of));
        for ((tenant, id), (_, rule)) in &listing.rules {
            let assignment = all.entry(shard_path(tenant, id)).or_default();
            assignment.rules.push(rule.clone());
            assignment.awaits_migration = migrating.contains(tenant);
        }
        let failures = listing
            .unreadable
            .iter()
            .map(|((tenant, id), it)| (shard_path(tenant, id), it));
        let own_path = || node_path(self.context.node.address());
        for (shard, failure) in failures.chain(listing.failure.iter().map(|it| (own_path(), it))) {
            if failure.is_due() {
                all.entry(shard)
                    .or_default()
                    .unreadable
                    .push(failure.clone());
            }
        }
        let spared = Arc::new(HashSet::from_iter(listing.unreadable.keys().cloned()));
        for assignment in all.values_mut() {
            (assignment.spared, assignment.listed_at) = (spared.clone(), listing.listed_at);
        }
        all
    }

    /// Runs these shards and their rules, and gives up the others.
    fn assign(
        &mut self,
        own: BTreeMap<Path, Assignment>,
        mut sharings: HashMap<(Tenant, String), Sharing>,
        now: Nanos,
    ) {
        self.control.shards.lock().retain(|path, shard| {
            let is_done = !own.contains_key(path) && shard.is_handed_over();
            if is_done {
                self.tasks.remove(path);
            } else if !own.contains_key(path) {
                shard.assign(None, now);
            }
            !is_done
        });
        let changed = HashSet::<_>::from_iter(std::mem::take(&mut self.listing.changed_states));
        let (mut members, mut tenants) = (BTreeMap::<_, Vec<_>>::new(), HashSet::new());
        for (path, assignment) in own {
            let Some(shard) = self.hold(&path, false) else {
                continue;
            };
            if let Some(copy) = self.standby.remove(&path) {
                shard.absorb(&copy, now);
            }
            for rule in assignment.rules.iter().cloned() {
                let search = (rule.tenant.clone(), rule.shared_search.clone());
                members.entry(search).or_default().push(Member {
                    rule,
                    shard: shard.clone(),
                });
            }
            tenants.insert(shard.tenant.clone());
            shard.held.lock().must_read |= changed.contains(&path);
            shard.assign(Some(assignment), now);
        }
        let share = self.bytes_max / tenants.len().max(1);
        self.quotas
            .values()
            .for_each(|it| it.memory.set_bytes_max(share));
        metrics::gauge!("stratum_alert_rules")
            .set(members.values().map(Vec::len).sum::<usize>() as f64);

        let mut runners = self.runners.lock();
        if runners.is_empty() && !members.is_empty() && !self.notifier.has_receivers() {
            tracing::warn!(
                "alerts are sent to nobody: no query node has --alertmanager or --alert-webhook"
            );
        }
        runners.retain(|search, _| members.contains_key(search));
        for (search, members) in members {
            let sharing = sharings.remove(&search).map(Arc::new);
            if let Some(running) = runners.get(&search) {
                running.sharing.send_replace(sharing);
                running.members.send_replace(members.into());
                continue;
            }
            let searcher = Searcher {
                context: self.context.clone(),
                shared: self.shared.clone(),
                quota: self.quotas[&search.0].clone(),
            };
            let (members, receiver) = watch::channel(members.into());
            let (sharing, shared) = watch::channel(sharing);
            let _task =
                AbortOnDropHandle::new(tokio::spawn(runner::run(searcher, receiver, shared)));
            runners.insert(
                search,
                Running {
                    members,
                    sharing,
                    _task,
                },
            );
        }
    }

    /// The shard at `path`, which is started if this node does not hold it yet.
    fn hold(&mut self, path: &Path, is_on_disk: bool) -> Option<Arc<Shard>> {
        if let Some(shard) = self.control.shards.lock().get(path) {
            return Some(shard.clone());
        }
        let (tenant, context) = (tenant_of(path)?, self.context.clone());
        let quota = self
            .quotas
            .entry(tenant.clone())
            .or_insert_with(|| Quota::new(self.bytes_max));
        let shard = Arc::new(Shard::new(
            path.clone(),
            tenant,
            quota.clone(),
            &*context.node,
        ));
        let (own, notifier) = (shard.clone(), self.notifier.clone());
        let task = tokio::spawn(async move {
            let receivers = notifier.receivers.iter();
            let deliveries =
                join_all(receivers.map(|it| keep_delivering(&context, &notifier, &own, it)));
            tokio::join!(
                keep_written(&context, &own, is_on_disk),
                deliveries,
                keep_erasing(&context, &own)
            );
        });
        self.tasks
            .insert(path.clone(), AbortOnDropHandle::new(task));
        self.control
            .shards
            .lock()
            .insert(path.clone(), shard.clone());
        Some(shard)
    }

    fn unmigrated(&self) -> impl Iterator<Item = &Path> {
        self.listing.states().filter(|it| is_of_level_1(it))
    }

    fn start_migrations(&mut self, is_own: impl Fn(&Tenant) -> bool, now: Nanos) {
        self.migrations.retain(|_, it| !it.is_finished());
        let mut sources = BTreeMap::from_iter(self.unmigrated().map(|it| (it.clone(), Vec::new())));
        if sources.is_empty() || self.listing.listed_at.is_none() {
            return;
        }
        for ((tenant, _), (_, rule)) in &self.listing.rules {
            let shard = level_1_path(tenant, &rule.shared_search);
            sources
                .entry(shard)
                .and_modify(|it| it.push(rule.name.clone()));
        }
        let by_tenant = sources
            .into_iter()
            .filter_map(|it| Some((tenant_of(&it.0)?, it)));
        for (tenant, sources) in by_tenant.filter(|it| is_own(&it.0)).into_group_map() {
            let context = self.context.clone();
            self.migrations.entry(tenant.clone()).or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(async move {
                    let (objects, receivers) = (context.library.objects(), &context.receivers);
                    if migrate(objects, &tenant, sources, receivers, now)
                        .await
                        .is_ok()
                    {
                        context.look_again.notify_one();
                    }
                }))
            });
        }
    }
}
