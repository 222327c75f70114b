//! Follows the saved rules and the other nodes, and runs the groups that are this node's.

use std::{collections::HashMap, sync::Arc, time::Duration};

use itertools::Itertools;
use object_store::path::Path;
use stratum_model::Tenant;
use stratum_saved::{Error, Kind, Library, Saved};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    group::{Rule, groups_of},
    node::Node,
    notifier::Notifier,
    quota::Quota,
    reading::Labels,
    runner::{ALERT_LIFETIME, Context, Runner},
    state::{Alert, GroupState, RuleState},
};

/// Between two looks at the rules and the nodes. A look lists a page of the bucket for every 1,000 revisions.
const PERIOD: Duration = Duration::from_secs(10);
/// While rules are being saved, each of which asks for a look.
const PERIOD_MIN: Duration = Duration::from_secs(1);

struct Running {
    rules: watch::Sender<Vec<Arc<Rule>>>,
    task: AbortOnDropHandle<()>,
}

struct Scheduler {
    context: Arc<Context>,
    /// As last read. They go on being evaluated while the bucket cannot be listed.
    rules: HashMap<(Tenant, String), (Arc<Saved>, Arc<Rule>)>,
    running: HashMap<Path, Running>,
    quotas: HashMap<Tenant, Arc<Quota>>,
    /// Of all those together.
    bytes_max: usize,
    /// The alerts about rules that are damaged, or of a later release. They are kept in memory alone.
    unreadable: HashMap<Tenant, GroupState>,
}

/// Runs until it is dropped. `changed` tells of a rule that has been saved or deleted. The tenants share
/// `bytes_max` equally, for the states of their rules.
pub async fn run(
    node: Arc<dyn Node>,
    library: Arc<Library>,
    notifier: Notifier,
    changed: Arc<Notify>,
    bytes_max: usize,
) {
    let context = Arc::new(Context {
        node,
        library,
        notifier,
    });
    let (rules, running, quotas, unreadable) = Default::default();
    let mut scheduler = Scheduler {
        context,
        rules,
        running,
        quotas,
        bytes_max,
        unreadable,
    };
    loop {
        scheduler.look().await;
        sleep(PERIOD_MIN).await;
        timeout(PERIOD - PERIOD_MIN, changed.notified()).await.ok();
    }
}

impl Scheduler {
    async fn look(&mut self) {
        let unreadable = self.read_rules().await;
        self.running.retain(|_, it| !it.task.is_finished());
        let has_failures =
            !self.unreadable.is_empty() || unreadable.iter().any(|it| !it.is_empty());
        if self.rules.is_empty() && self.running.is_empty() && !has_failures {
            return;
        }
        let node = self.context.node.clone();
        let evaluators = node.evaluators().await;
        let is_own = |key: &str| {
            let owner = evaluators
                .iter()
                .max_by_key(|it| *blake3::hash(format!("{it} {key}").as_bytes()).as_bytes());
            owner.is_none_or(|it| it == node.address())
        };
        self.run_groups(is_own);
        if let Some(mut unreadable) = unreadable {
            unreadable.retain(|it| is_own(&it.name));
            self.raise(&unreadable).await;
        }
    }

    /// `None` if the bucket fails.
    async fn read_rules(&mut self) -> Option<Vec<Unreadable>> {
        let listed = self.context.library.list(Kind::Alerts, None).await.ok()?;
        let (mut known, mut unreadable) = (std::mem::take(&mut self.rules), Vec::new());
        for (tenant, saved) in listed {
            let rule = saved
                .map_err(|it| match &it {
                    Error::Damaged(path) | Error::Unreadable(path, _) => {
                        (path.to_string(), it.to_string())
                    }
                    _ => (it.to_string(), it.to_string()),
                })
                .and_then(|saved| {
                    let key = (tenant.clone(), saved.name.clone());
                    let rule = match known.remove(&key).filter(|it| Arc::ptr_eq(&it.0, &saved)) {
                        Some((_, rule)) => rule,
                        None => Rule::parse(&saved)
                            .map_err(|it| (saved.name.clone(), it.to_string()))?
                            .into(),
                    };
                    Ok((key, (saved, rule)))
                });
            match rule {
                Ok(entry) => self.rules.extend([entry]),
                Err((name, why)) => unreadable.push(Unreadable { tenant, name, why }),
            }
        }
        Some(unreadable)
    }

    fn run_groups(&mut self, is_own: impl Fn(&str) -> bool) {
        let mut groups = groups_of(self.rules.values().map(|it| it.1.clone()));
        groups.retain(|path, _| is_own(path.as_ref()));
        metrics::gauge!("stratum_alert_rules")
            .set(groups.values().map(Vec::len).sum::<usize>() as f64);
        let tenants = groups.values().map(|it| &it[0].tenant).unique().count();
        let share = self.bytes_max / tenants.max(1);
        (self.quotas.values()).for_each(|it| it.set_bytes_max(share));
        self.running.retain(|path, _| is_own(path.as_ref()));
        for (path, running) in &self.running {
            running
                .rules
                .send_replace(groups.remove(path).unwrap_or_default());
        }
        for (path, rules) in groups {
            let quota = self.quotas.entry(rules[0].tenant.clone());
            let quota = quota.or_insert_with(|| Quota::new(share));
            let runner = Runner::new(self.context.clone(), quota.clone(), &rules[0]);
            let (rules, receiver) = watch::channel(rules);
            let task = AbortOnDropHandle::new(tokio::spawn(runner.run(receiver)));
            self.running.insert(path, Running { rules, task });
        }
    }

    async fn raise(&mut self, unreadable: &[Unreadable]) {
        let Context { node, notifier, .. } = &*self.context;
        let Some(now) = node.now() else { return };
        for Unreadable { tenant, name, why } in unreadable {
            let state = self.unreadable.entry(tenant.clone()).or_default();
            if !state.rules.contains_key(name) {
                let failure = Some(Alert::of_failure(name, Labels::new(), why, now));
                notifier.enqueue(state, failure.as_slice());
                state.rules.insert(
                    name.clone(),
                    RuleState {
                        failure,
                        ..RuleState::default()
                    },
                );
            }
        }
        for (tenant, state) in &mut self.unreadable {
            let is_still = |name: &str| {
                unreadable
                    .iter()
                    .any(|it| it.tenant == *tenant && it.name == name)
            };
            let ended = state.keep_only(is_still, now);
            notifier.enqueue(state, &ended);
            notifier
                .deliver(tenant, state, now, now + ALERT_LIFETIME)
                .await;
        }
        self.unreadable
            .retain(|_, it| !(it.rules.is_empty() && it.unsent.is_empty()));
    }
}

struct Unreadable {
    tenant: Tenant,
    name: String,
    why: String,
}
