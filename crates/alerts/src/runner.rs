//! Evaluates one group of rules for as long as it is this node's.

use std::{collections::HashSet, sync::Arc, time::Duration};

use object_store::{Error::NotFound, ObjectStore, ObjectStoreExt, path::Path};
use stratum_model::{MINUTE, Nanos, SECOND, Tenant};
use stratum_saved::Library;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    group::{Rule, evaluate},
    node::{Node, SearchError},
    notifier::Notifier,
    quota::{Quota, Reservation},
    reading::Readings,
    state::{Alert, GroupState},
};

/// A change of leader takes a few seconds, and is no reason to wake anybody.
const FAILURE_GRACE: Nanos = 20 * SECOND;
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const BUCKET_TIMEOUT: Duration = Duration::from_secs(10);
/// An unchanged state is written after so many evaluations, which a new owner then repeats.
const UNWRITTEN_MAX: i64 = 20;
/// After an outage only the last so many windows are judged.
const CATCH_UP_MAX: i64 = 1_000;
/// A search also runs out of time if its node is paused or overloaded. So a window is given up only after so
/// many failures in a row, over so long.
const ATTEMPTS_MIN: u32 = 3;
const ATTEMPTS_PERIOD_MIN: Nanos = 5 * MINUTE;
/// A rule that falls so much further behind will never catch up.
const LAG_GROWTH_MAX: Nanos = 2 * MINUTE;
const RENEWAL_PERIOD: Nanos = 30 * SECOND;
const REDELIVERY_PAUSE: Nanos = 5 * SECOND;
/// Alertmanager resolves an alert that has not been renewed for so long.
pub const ALERT_LIFETIME: Nanos = 10 * MINUTE;

/// What all of a node's groups share.
pub struct Context {
    pub node: Arc<dyn Node>,
    pub library: Arc<Library>,
    pub notifier: Notifier,
}

pub struct Runner {
    context: Arc<Context>,
    memory: Reservation,
    tenant: Tenant,
    path: Path,
    state: GroupState,
    /// The last evaluation that the bucket has. `None` until its state has been read.
    written: Option<Nanos>,
    /// Something has changed that a new owner, or the API, should know of.
    is_dirty: bool,
    failing_since: Option<Nanos>,
    /// How many in a row, not counting those that met an outage, and when the first began.
    failed_attempts: Option<(u32, Nanos)>,
    lag: Lag,
    next_delivery: Nanos,
    next_write: Nanos,
}

/// By how much evaluations are late.
#[derive(Default)]
struct Lag {
    last: Nanos,
    /// How many evaluations in a row have each been later than the last, and by how much in all.
    growth: (u32, Nanos),
}

impl Lag {
    /// A leap, as after a pause, and a few slow searches on cold caches are no sign of that.
    fn keeps_growing(&mut self, lag: Nanos) -> bool {
        self.growth = match lag - std::mem::replace(&mut self.last, lag) {
            more @ 1.. => (self.growth.0 + 1, self.growth.1 + more),
            _ => (0, 0),
        };
        self.growth.0 >= 10 && self.growth.1 > LAG_GROWTH_MAX
    }
}

impl Runner {
    pub fn new(context: Arc<Context>, quota: Arc<Quota>, of_group: &Rule) -> Self {
        Self {
            context,
            memory: Reservation::new(quota),
            tenant: of_group.tenant.clone(),
            path: of_group.group.clone(),
            state: GroupState::default(),
            written: None,
            is_dirty: false,
            failing_since: None,
            failed_attempts: None,
            lag: Lag::default(),
            next_delivery: Nanos::MIN,
            next_write: Nanos::MIN,
        }
    }

    /// Ends once the group has no rules, and their alerts have been resolved.
    pub async fn run(mut self, mut group: watch::Receiver<Vec<Arc<Rule>>>) {
        loop {
            let rules = group.borrow_and_update().clone();
            let Some(now) = self.context.node.now() else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let pause = self.step(&rules, now).await.unwrap_or_else(|error| {
                self.fail(&rules, &error, now);
                RETRY_PAUSE
            });
            self.state.trim_history(self.memory.history_bytes_max());
            self.deliver(now).await;
            self.memory.resize(self.state.bytes());
            if rules.is_empty() && self.written.is_some() && self.state.unsent.is_empty() {
                let deleting = self.context.library.objects().delete(&self.path);
                return drop(timeout(BUCKET_TIMEOUT, deleting).await);
            }
            self.write(rules.first().map_or(0, |it| it.definition.every.0), now)
                .await;
            let pause = pause.min(Duration::from_nanos(REDELIVERY_PAUSE.unsigned_abs()));
            timeout(pause, group.changed()).await.ok();
        }
    }

    /// Judges the next window, if it is due. Returns how long there is nothing to do.
    async fn step(&mut self, rules: &[Arc<Rule>], now: Nanos) -> Result<Duration, SearchError> {
        if self.written.is_none() {
            self.load().await?;
        }
        let names = HashSet::<_>::from_iter(rules.iter().map(|it| it.name.as_str()));
        let ended = self.state.keep_only(|name| names.contains(name), now);
        self.announce(&ended);
        let Some(oldest) = rules.iter().min_by_key(|it| it.saved_at) else {
            return Ok(RETRY_PAUSE);
        };
        let (every, delay) = (oldest.definition.every.0, oldest.definition.delay());
        let last_due = |time: Nanos| (time - delay).div_euclid(every) * every;
        // A clock that was ahead must not keep the rule waiting until that time comes.
        if self.state.evaluated > now + MINUTE {
            self.state.evaluated = last_due(now) - every;
        }
        // A new rule is judged at once, on the last window that was due as it was saved.
        let first = |rule: &Rule| last_due(rule.saved_at.min(now));
        let end = (self.state.evaluated + every)
            .max(first(oldest))
            .max(last_due(now) - every.saturating_mul(CATCH_UP_MAX).min(now));
        if let Ok(early @ 1..) = u64::try_from(end + delay - now) {
            return Ok(Duration::from_nanos(early));
        }

        if self.lag.keeps_growing(now - (end + delay)) {
            self.state.evaluated = last_due(now);
            return Err(SearchError {
                message: "its searches, with its tenant's other rules', take longer than `every`"
                    .into(),
                is_passing: false,
            });
        }
        let quota = self.memory.quota.clone();
        let _place = quota.searches.acquire().await;
        let table = match evaluate(&*self.context.node, rules, end).await {
            Ok(table) => table,
            Err(error) if error.is_passing => return Err(error),
            Err(error) => {
                let (attempts, since) = self.failed_attempts.get_or_insert((0, now));
                *attempts += 1;
                if *attempts >= ATTEMPTS_MIN && now - *since >= ATTEMPTS_PERIOD_MIN {
                    self.state.evaluated = last_due(now);
                }
                return Err(error);
            }
        };
        (
            self.state.evaluated,
            self.failing_since,
            self.failed_attempts,
        ) = (end, None, None);
        let pending_before = self.state.pending_count();
        let readings = Readings::new(&table, oldest);
        for rule in rules.iter().filter(|it| first(it) <= end) {
            let reading = readings.of(rule);
            let changes = self.state.judge(rule, &reading, end, &mut self.memory);
            self.announce(&changes);
        }
        self.is_dirty |= self.state.pending_count() != pending_before;
        metrics::counter!("stratum_alert_evaluations_total", "outcome" => "done")
            .increment(rules.len() as u64);
        Ok(Duration::ZERO)
    }

    /// Failures that were raised meanwhile are kept, so that they are resolved in their turn.
    async fn load(&mut self) -> Result<(), SearchError> {
        let stored = read_state(self.context.library.objects(), &self.path).await;
        let stored = stored.map_err(|message| SearchError {
            message,
            is_passing: true,
        })?;
        let meanwhile = std::mem::replace(&mut self.state, stored);
        for (name, state) in meanwhile.rules {
            self.state.rules.entry(name).or_default().failure = state.failure;
        }
        for (receiver, unsent) in meanwhile.unsent {
            self.state
                .unsent
                .entry(receiver)
                .or_default()
                .extend(unsent);
        }
        self.written = Some(self.state.evaluated);
        Ok(())
    }

    fn fail(&mut self, rules: &[Arc<Rule>], error: &SearchError, now: Nanos) {
        metrics::counter!("stratum_alert_evaluations_total", "outcome" => "failed")
            .increment(rules.len() as u64);
        self.lag = Lag::default();
        if now - *self.failing_since.get_or_insert(now) >= FAILURE_GRACE || !error.is_passing {
            let raised = rules
                .iter()
                .filter_map(|it| self.state.fail(it, &error.message, now));
            let raised = Vec::from_iter(raised);
            self.announce(&raised);
        }
    }

    fn announce(&mut self, changes: &[Alert]) {
        if changes.is_empty() {
            return;
        }
        if self.state.unsent.is_empty() {
            self.next_delivery = Nanos::MIN;
        }
        self.is_dirty = true;
        self.state.remember(changes);
        self.context.notifier.enqueue(&mut self.state, changes);
    }

    async fn deliver(&mut self, now: Nanos) {
        let has_unsent = !self.state.unsent.is_empty();
        let is_due = !(now + 1..=now + RENEWAL_PERIOD).contains(&self.next_delivery);
        if is_due && (has_unsent || self.state.firing().next().is_some()) {
            let Context { notifier, node, .. } = &*self.context;
            let is_done = notifier
                .deliver(&self.tenant, &mut self.state, now, now + ALERT_LIFETIME)
                .await;
            let pause = if is_done {
                RENEWAL_PERIOD
            } else {
                REDELIVERY_PAUSE
            };
            // From its end, so that a receiver that hangs leaves time for evaluations.
            self.next_delivery = node.now().unwrap_or(now) + pause;
            self.is_dirty |= has_unsent && is_done;
        }
    }

    /// If it fails, the next owner repeats more.
    async fn write(&mut self, every: Nanos, now: Nanos) {
        let Some(written) = self.written else { return };
        let is_behind = self.state.evaluated - written > UNWRITTEN_MAX * every;
        // Google Cloud Storage takes one write a second to a name.
        let may_write = !(now + 1..=now + 2 * SECOND).contains(&self.next_write);
        if (self.is_dirty || is_behind) && may_write {
            let json = serde_json::to_vec(&self.state).expect("its keys are texts");
            let writing = self.context.library.objects().put(&self.path, json.into());
            if let Ok(Ok(_)) = timeout(BUCKET_TIMEOUT, writing).await {
                (self.written, self.is_dirty) = (Some(self.state.evaluated), false);
            }
            self.next_write = self.context.node.now().unwrap_or(now) + SECOND;
        }
    }
}

/// One that is missing or damaged is empty, so what holds now fires again.
pub async fn read_state(objects: &dyn ObjectStore, path: &Path) -> Result<GroupState, String> {
    let read = timeout(BUCKET_TIMEOUT, async {
        objects.get(path).await?.bytes().await
    });
    match read.await {
        Ok(Ok(json)) => Ok(serde_json::from_slice(&json).unwrap_or_default()),
        Ok(Err(NotFound { .. })) => Ok(GroupState::default()),
        Ok(Err(_)) | Err(_) => Err("the bucket does not give the rule's state".into()),
    }
}
