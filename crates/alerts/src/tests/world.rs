//! Real schedulers on a paused clock, with a bucket in memory, made-up logs and receivers that record.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use itertools::Itertools;
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde_json::{Value, json, value::to_raw_value};
use stratum_model::{
    DAY, Expiry, Nanos, SECOND, Selector, ServiceRange, Signal, Tenant, TimeRange, nanos,
};
use stratum_saved::{Expected, Kind, Library, id_of};
use stratum_search::{Trend, format_time, parse_time};
use stratum_store::faulty::FaultyStore;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::link::Link;
use crate::{
    eval::{rule::Rule, state::State},
    store::objects,
    *,
};

/// The time at second 0.
pub const ORIGIN: Nanos = 20_000 * DAY;
pub const WEBHOOK: &str = "http://chat.test/hook";
pub const ALERTMANAGER: &str = "http://manager.test/";

pub struct World {
    pub bucket: FaultyStore,
    /// When each object was written.
    pub modified: Mutex<HashMap<String, Nanos>>,
    started: Instant,
    pub lines: Mutex<Vec<Lines>>,
    /// The places in `lines` of those that a purge has taken, each with its second.
    pub purges: Mutex<Vec<(usize, i64)>>,
    pub conditions: Mutex<Conditions>,
    /// Nothing leaves or reaches these nodes, and they cannot tell the time.
    pub paused: Mutex<BTreeSet<String>>,
    /// For each search that ran out of time, the seconds from its window's end until then.
    pub overdue: Mutex<Vec<Range<i64>>>,
    live: Mutex<BTreeMap<String, (Arc<Control>, bool)>>,
    disks: Mutex<BTreeMap<(String, String), StateCopy>>,
    pub questions: Mutex<Vec<Question>>,
    /// The second at which each of those was answered, and the node that had asked.
    pub answered: Mutex<Vec<(i64, String)>>,
    /// With the path, and the time.
    pub received: Mutex<Vec<(String, Nanos, Value)>>,
}

/// A service logs a line a second in these `seconds`. None is stored before the second `stored`.
#[derive(Clone, Debug)]
pub struct Lines {
    pub service: &'static str,
    pub seconds: Range<i64>,
    pub stored: i64,
}

#[derive(Clone, Default)]
pub struct Conditions {
    pub is_stale: bool,
    /// Late lines were stored on time, and match only once a span comes that began a minute before them.
    pub waits_for_spans: bool,
    /// The measure meets only values that are no numbers.
    pub has_texts: bool,
    /// A search that reads lines of this service leaves out the values of all others.
    pub has_durations: Option<&'static str>,
    /// Every answer names a mute of this service.
    pub muted: Option<&'static str>,
    /// It has no value for a group without rows.
    pub is_ratio: bool,
    /// A search takes so much longer. From 30 on it runs out of time.
    pub search_seconds: u64,
    /// A search that reads lines of this service is refused.
    pub too_large: Option<&'static str>,
    /// Of a search by groups and time.
    pub step_rows_max: Option<usize>,
    pub retention_seconds: Option<i64>,
    /// With its seconds. No line is taken away by it.
    pub retention_rule: Option<(Selector, i64)>,
    /// The seconds of the lines of `cart` that a test has taken away, and when it did.
    pub purged: Option<(Range<i64>, i64)>,
    pub bucket_is_down: bool,
    pub bucket_is_full: bool,
    /// What happens to the next write of a backlog.
    pub backlog_fault: Option<BacklogFault>,
    /// These nodes reach the receivers, and nothing else.
    pub cut_off: BTreeSet<String>,
    /// These reach the bucket too.
    pub cut_from_peers: BTreeSet<String>,
    /// These reach all but the bucket.
    pub cut_from_bucket: BTreeSet<String>,
    pub receivers_are_down: bool,
    pub webhook_is_down: bool,
    pub replies_are_lost: bool,
    pub reply_seconds: u64,
    pub request_bytes_max: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BacklogFault {
    Refused,
    /// And so is each later one.
    AllAreRefused,
    /// The client's next try then meets the object.
    ReplyIsLost,
    /// By three seconds.
    Delayed,
}

pub struct TestNode(pub Arc<World>, pub String);

/// Dropping it kills the node.
pub struct Process {
    node: TestNode,
    stop: CancellationToken,
    task: AbortOnDropHandle<()>,
}

impl Process {
    pub async fn stop(mut self) {
        self.stop.cancel();
        _ = tokio::time::timeout(Duration::from_secs(3), &mut self.task).await;
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.node.0.live.lock().remove(&self.node.1);
    }
}

impl Conditions {
    pub fn lacks_bucket(&self, address: &str) -> bool {
        self.bucket_is_down
            || self.cut_off.contains(address)
            || self.cut_from_bucket.contains(address)
    }

    fn is_alone(&self, address: &str) -> bool {
        self.cut_off.contains(address) || self.cut_from_peers.contains(address)
    }
}

impl TestNode {
    /// With itself.
    fn reachable(&self) -> BTreeMap<String, (Arc<Control>, bool)> {
        let (mut all, conditions) = (self.0.live.lock().clone(), self.0.conditions.lock());
        all.retain(|it, _| {
            *it == self.1
                || !(self.0.is_paused(it)
                    || conditions.is_alone(it)
                    || conditions.is_alone(&self.1))
        });
        all
    }
}

#[async_trait]
impl Node for TestNode {
    fn now(&self) -> Option<Nanos> {
        (!self.0.is_paused(&self.1)).then(|| self.0.now())
    }

    fn address(&self) -> &str {
        &self.1
    }

    async fn evaluators(&self) -> Vec<String> {
        self.0.resumed(&self.1).await;
        let notifying = self.reachable().into_iter().max_set_by_key(|it| it.1.1);
        notifying.into_iter().map(|it| it.0).collect()
    }

    /// It counts by service, under the last word of each field after `by`. A service has one `host`, unless
    /// its lines are named `SERVICE on HOST`. It knows no filter but `-service:NAME`, and those for some groups.
    async fn search(&self, question: Question) -> Result<Table, SearchError> {
        self.0.resumed(&self.1).await;
        let (conditions, second) = (self.0.conditions.lock().clone(), self.0.second());
        let [from, to] = [question.from, question.to].map(|it| (it - ORIGIN) / SECOND);
        if let Some((_, step)) = question.query.split_once(", time(") {
            let (step, mut all) = (
                step.trim_end_matches("s)").parse().unwrap(),
                Table::default(),
            );
            for start in (from..to).step_by(step) {
                for (service, count) in self.0.counts(start..start + step as i64, second) {
                    let time = (ORIGIN + start * SECOND).to_string();
                    all.rows.push(Row {
                        keys: [service, &time].map(|it| Some(it.into())).into(),
                        value: Some(count as f64),
                        is_kept: true,
                        is_kept_without_rows: true,
                        ..Row::default()
                    });
                }
            }
            if conditions
                .step_rows_max
                .is_some_and(|it| all.rows.len() > it)
            {
                return Err(SearchError::Refused("too many groups".into()));
            }
            all.value_without_rows = question.query.contains("count(").then_some(0.0);
            return Ok(all);
        }
        let from = conditions
            .retention_seconds
            .map_or(from, |it| from.max(second - it));
        let mut counts = self.0.counts(from..to, second);
        let value_of = |key: &str, lines: &str| match (key, lines.split_once(" on ")) {
            ("host", Some((_, it))) | (_, Some((it, _))) => label_value(it),
            ("host", None) => label_value(&format!("{lines}-1")),
            (_, None) => label_value(lines),
        };
        for groups in question.filters.iter().filter(|it| it.starts_with('(')) {
            counts.retain(|lines, _| {
                let is_met = |term: &str| {
                    let (key, value) = term.split_once(':').unwrap();
                    *value_of(key, lines) == *value.trim_matches('"')
                };
                (groups.split(" OR ")).any(|it| it.trim_matches(['(', ')']).split(' ').all(is_met))
            });
        }
        counts.retain(|service, _| {
            !question.query.contains(&format!("-service:{service} "))
                && (question.services.as_ref()).is_none_or(|it| it.iter().any(|it| it == service))
        });
        sleep(Duration::from_millis(10 + 1000 * conditions.search_seconds)).await;
        self.0.resumed(&self.1).await;
        if conditions.is_stale || conditions.lacks_bucket(&self.1) || conditions.is_alone(&self.1) {
            return Err(SearchError::Unavailable("stale".into()));
        } else if conditions.search_seconds >= 30 {
            self.0.overdue.lock().push(to..self.0.second());
            return Err(SearchError::TimedOut("too late".into()));
        } else if conditions
            .too_large
            .is_some_and(|it| counts.contains_key(it))
        {
            return Err(SearchError::Refused("too many groups".into()));
        }
        let fields = question.query.rsplit(" by ").next().unwrap().split(", ");
        let keys = Vec::from_iter(fields.map(|it| it.rsplit(' ').next().unwrap().to_owned()));
        self.0.questions.lock().push(question);
        self.0
            .answered
            .lock()
            .push((self.0.second(), self.1.clone()));
        let is_skipped = |service: &str| {
            conditions
                .has_durations
                .is_some_and(|it| it != service && counts.contains_key(it))
        };
        let row = |(&service, &count)| Row {
            keys: keys.iter().map(|it| Some(value_of(it, service))).collect(),
            value: (!conditions.has_texts && !is_skipped(service)).then_some(count as f64),
            skipped: if is_skipped(service) { count as u64 } else { 0 },
            is_kept: true,
            is_kept_without_rows: true,
        };
        Ok(Table {
            snapshot: second as u64,
            keys: keys.clone(),
            measure: "count".into(),
            is_duration: false,
            finds_no_number: conditions.has_texts,
            value_without_rows: (!conditions.is_ratio).then_some(0.0),
            trend: match conditions.is_ratio {
                true => Trend::Any,
                false => Trend::Rises,
            },
            rows: counts.iter().map(row).collect(),
            muted: Vec::from_iter(conditions.muted.map(|it| Mute {
                service: it.into(),
                level: Some("info".into()),
                from: format_time(ORIGIN),
                until: format_time(ORIGIN + DAY),
            })),
        })
    }

    async fn ask_peer(&self, address: &str, question: &Question) -> Option<SharedAnswer> {
        self.0.resumed(&self.1).await;
        let Some((peer, _)) = self.reachable().remove(address) else {
            sleep(Duration::from_secs(3)).await;
            return None;
        };
        Some(peer.share(question.clone()).await)
    }

    /// There is a snapshot for each second, which can be read for ten minutes.
    fn arrivals(&self, after: Option<u64>) -> Option<Arrivals> {
        let second = self.0.second();
        let since = after.map_or(second, |it| it as i64) + 1;
        let lines = self.0.lines.lock();
        let late = lines
            .iter()
            .filter(|it| (since..=second).contains(&it.stored));
        let (signal, lead) = match self.0.conditions.lock().waits_for_spans {
            true => (Signal::Spans, 60),
            false => (Signal::Logs, 0),
        };
        let times = late.map(|it| TimeRange {
            min: ORIGIN + (it.seconds.start - lead) * SECOND,
            max: ORIGIN + (it.seconds.end - 1 - lead) * SECOND,
        });
        let times = [((Tenant::default(), signal), times.collect())];
        let arrivals = Arrivals {
            snapshot: second as u64,
            times: (second - since < 600).then(|| times.into()),
        };
        (!self.0.conditions.lock().is_alone(&self.1)).then_some(arrivals)
    }

    fn expired(&self, _: &Tenant, _: Signal) -> Vec<Expiry> {
        let conditions = self.0.conditions.lock();
        let all = conditions.retention_seconds.map(|it| (Selector::ALL, it));
        let expiry = |(selector, seconds): (_, i64)| Expiry {
            selector,
            before: self.0.now() - seconds * SECOND,
        };
        let retentions = all.into_iter().chain(conditions.retention_rule.clone());
        retentions.map(expiry).collect()
    }

    fn purged(&self, _: &Tenant, signal: Signal) -> Vec<Purged> {
        let conditions = self.0.conditions.lock().clone();
        let purged =
            (conditions.purged).filter(|_| conditions.waits_for_spans == (signal == Signal::Spans));
        let (lines, purges) = (self.0.lines.lock(), self.0.purges.lock());
        let taken = (purges.iter().filter(|_| signal == Signal::Logs))
            .map(|&(place, second)| (lines[place].service, (lines[place].seconds.clone(), second)));
        let all = taken.chain(purged.map(|it| ("cart", it)));
        Vec::from_iter(all.map(|(service, (it, second))| Purged {
            asked_at: ORIGIN + second * SECOND,
            times: TimeRange {
                min: ORIGIN + it.start * SECOND,
                max: ORIGIN + (it.end - 1) * SECOND,
            },
            services: Some(ServiceRange::new(service, service)),
        }))
    }

    async fn copies(&self, wanted: &Stamps) -> Vec<StateCopy> {
        self.0.resumed(&self.1).await;
        let others = self.reachable().into_iter().filter(|it| it.0 != self.1);
        others.flat_map(|it| it.1.0.copies(wanted)).collect()
    }

    async fn keep_on_disk(&self, path: &str, copy: Option<StateCopy>) {
        let (mut disks, key) = (self.0.disks.lock(), (self.1.clone(), path.to_owned()));
        disks.remove(&key);
        disks.extend(copy.map(|it| (key, it)));
    }

    async fn deposit_at(&self, address: &str, deposit: &Deposit) {
        self.0.resumed(&self.1).await;
        match self.reachable().remove(address) {
            Some((peer, _)) => peer.deposit(deposit.clone()),
            None => sleep(Duration::from_secs(3)).await,
        }
    }

    async fn kept_on_disk(&self) -> Vec<StateCopy> {
        let disks = self.0.disks.lock();
        let own = disks.iter().filter(|it| it.0.0 == self.1);
        own.map(|it| it.1.clone()).collect()
    }
}

impl World {
    /// With lines that are stored on time.
    pub fn new(lines: &[(&'static str, Range<i64>)]) -> Arc<Self> {
        let lines = lines.iter().cloned().map(|(service, seconds)| Lines {
            service,
            seconds,
            stored: -1,
        });
        let (bucket, modified, conditions, live, disks, questions, received) = Default::default();
        let (started, lines) = (Instant::now(), Mutex::new(lines.collect()));
        Arc::new(Self {
            bucket,
            modified,
            started,
            lines,
            purges: Mutex::default(),
            conditions,
            paused: Mutex::default(),
            overdue: Mutex::default(),
            live,
            disks,
            questions,
            answered: Mutex::default(),
            received,
        })
    }

    pub fn now(&self) -> Nanos {
        ORIGIN + nanos(self.started.elapsed())
    }

    pub fn second(&self) -> i64 {
        self.started.elapsed().as_secs() as i64
    }

    fn is_paused(&self, address: &str) -> bool {
        self.paused.lock().contains(address)
    }

    pub async fn resumed(&self, address: &str) {
        while self.is_paused(address) {
            sleep(Duration::from_millis(500)).await;
        }
    }

    /// Of the lines in these `seconds` that are stored by the second `at`.
    pub fn counts(&self, seconds: Range<i64>, at: i64) -> BTreeMap<&'static str, i64> {
        self.counts_after_purges(seconds, at, at)
    }

    /// The same, without the lines that were purged by the second `purged`.
    pub fn counts_after_purges(
        &self,
        seconds: Range<i64>,
        at: i64,
        purged: i64,
    ) -> BTreeMap<&'static str, i64> {
        let (mut counts, purges) = (BTreeMap::new(), self.purges.lock().clone());
        for (place, it) in self.lines.lock().iter().enumerate() {
            if let count @ 1.. =
                it.seconds.end.min(seconds.end) - it.seconds.start.max(seconds.start)
                && it.stored <= at
                && !purges.iter().any(|it| it.0 == place && it.1 <= purged)
            {
                *counts.entry(it.service).or_default() += count;
            }
        }
        counts
    }

    /// That of a node which no fault strikes.
    pub fn library(self: &Arc<Self>) -> Library {
        Library::new(Arc::new(Link(self.clone(), None)))
    }

    pub async fn until(&self, second: u64) {
        sleep_until(self.started + Duration::from_secs(second)).await;
    }

    pub async fn at(&self, second: u64, change: impl FnOnce(&mut Conditions)) {
        self.until(second).await;
        change(&mut self.conditions.lock());
    }

    pub async fn save(self: &Arc<Self>, name: &str, rule: Value) {
        let (rule, tenant) = (
            to_raw_value(&with_defaults(rule)).unwrap(),
            Tenant::default(),
        );
        self.library()
            .put(Kind::Alerts, &tenant, name, &rule, Expected::Anything)
            .await
            .unwrap();
    }

    pub async fn delete(self: &Arc<Self>, name: &str) {
        self.library()
            .delete(Kind::Alerts, &Tenant::default(), name, Expected::Anything)
            .await
            .unwrap();
    }

    /// Puts each rule's stored state where feature level 1 had it. No node may be running.
    pub async fn move_states_to_level_1(self: &Arc<Self>) {
        let (library, mut moved) = (self.library(), BTreeMap::<_, State>::new());
        let (objects, rules) = (library.objects(), library.list(Kind::Alerts, None).await);
        for (tenant, saved) in rules.unwrap() {
            let rule = Rule::parse(&saved.unwrap()).unwrap();
            let path = objects::shard_path(&tenant, &id_of(&rule.name));
            let (_, json) = objects::read(objects, &path).await.unwrap().unwrap();
            let mut state: State = serde_json::from_slice(&json).unwrap();
            state.rules.retain(|name, _| *name == rule.name);
            let old = moved.entry(objects::level_1_path(&tenant, &rule.shared_search));
            let old = old.or_default();
            old.stamp = state.stamp;
            old.merge(state, self.now());
        }
        for path in objects::list(objects).await.unwrap().keys() {
            objects::delete(objects, path).await.unwrap();
        }
        for (path, state) in moved {
            let written = objects::write(objects, &path, state.encode(), None).await;
            written.unwrap().unwrap();
        }
    }

    pub fn lose_disks(&self) {
        self.disks.lock().clear();
    }

    pub fn start(self: &Arc<Self>, address: &str) -> Process {
        self.start_with(address, 16 << 20, &[WEBHOOK, ALERTMANAGER])
    }

    pub fn start_with(self: &Arc<Self>, address: &str, bytes_max: usize, urls: &[&str]) -> Process {
        let (control, stop) = (Arc::<Control>::default(), CancellationToken::new());
        (self.live.lock()).insert(address.into(), (control.clone(), !urls.is_empty()));
        let receiver = |url: &&str| Receiver {
            kind: match *url {
                ALERTMANAGER => ReceiverKind::Alertmanager,
                _ => ReceiverKind::Webhook,
            },
            url: url.parse().unwrap(),
        };
        let (world, sender) = (self.clone(), address.to_owned());
        let (asked, asker) = (self.clone(), address.to_owned());
        let notifier = Notifier {
            get: Arc::new(move |_| {
                let (world, asker) = (asked.clone(), asker.clone());
                Box::pin(async move {
                    world.resumed(&asker).await;
                    let list = world.list_alerts().await;
                    world.resumed(&asker).await;
                    list
                })
            }),
            receivers: urls.iter().map(receiver).collect(),
            site: "http://stratum.test".into(),
            post: Arc::new(move |url, body| {
                let (world, sender) = (world.clone(), sender.clone());
                Box::pin(async move {
                    world.resumed(&sender).await;
                    let reply = world.receive(url.path().into(), body).await;
                    world.resumed(&sender).await;
                    reply
                })
            }),
        };
        let node = || TestNode(self.clone(), address.into());
        let library = Library::new(Arc::new(Link(self.clone(), Some(address.into()))));
        let running = run(
            Arc::new(node()),
            library.into(),
            notifier,
            control,
            bytes_max,
            stop.clone(),
        );
        Process {
            node: node(),
            stop,
            task: AbortOnDropHandle::new(tokio::spawn(running)),
        }
    }

    async fn receive(&self, path: String, body: Value) -> Result<StatusCode, String> {
        let conditions = self.conditions.lock().clone();
        if conditions.receivers_are_down || conditions.webhook_is_down && WEBHOOK.ends_with(&path) {
            return Ok(StatusCode::SERVICE_UNAVAILABLE);
        } else if conditions
            .request_bytes_max
            .is_some_and(|it| body.to_string().len() > it)
        {
            return Ok(StatusCode::PAYLOAD_TOO_LARGE);
        }
        self.received.lock().push((path, self.now(), body));
        sleep(Duration::from_millis(20 + 1000 * conditions.reply_seconds)).await;
        (!conditions.replies_are_lost)
            .then_some(StatusCode::OK)
            .ok_or("no reply".into())
    }

    /// As Alertmanager, which keeps the earliest start of an alert that fires on.
    async fn list_alerts(&self) -> Option<Vec<u8>> {
        let (conditions, mut all) = (self.conditions.lock().clone(), HashMap::<_, Value>::new());
        for (_, at, body) in self.received.lock().iter() {
            for mut alert in body.as_array().into_iter().flatten().cloned() {
                let old = (all.get(&alert["labels"])).filter(|it| time_of(&it["endsAt"]) > *at);
                let starts = old
                    .into_iter()
                    .chain([&alert])
                    .map(|it| time_of(&it["startsAt"]));
                alert["startsAt"] = format_time(starts.min()?).into();
                alert["updatedAt"] = format_time(*at).into();
                all.insert(alert["labels"].clone(), alert);
            }
        }
        all.retain(|_, it| time_of(&it["endsAt"]) > self.now());
        sleep(Duration::from_millis(20 + 1000 * conditions.reply_seconds)).await;
        (!conditions.receivers_are_down && !conditions.replies_are_lost)
            .then(|| json!(all.into_values().collect_vec()).to_string().into())
    }

    /// The alerts that webhooks have heard, in order.
    pub fn notices(&self) -> Vec<Value> {
        let received = self.received.lock();
        received
            .iter()
            .filter_map(|it| it.2["alerts"].as_array())
            .flatten()
            .cloned()
            .collect()
    }

    /// The same, as `status name service`.
    pub fn heard(&self) -> Vec<String> {
        let line = |it: &Value| {
            let words = [
                &it["status"],
                &it["labels"]["alertname"],
                &it["labels"]["service"],
            ];
            words.into_iter().filter_map(Value::as_str).join(" ")
        };
        self.notices().iter().map(line).collect()
    }

    /// By their labels, the periods in which an Alertmanager would hold alerts to be firing.
    pub fn managed_periods(&self) -> HashMap<Value, Vec<Range<Nanos>>> {
        let mut all = HashMap::<_, Vec<Range<_>>>::new();
        for (_, at, body) in self.received.lock().iter() {
            for alert in body.as_array().into_iter().flatten() {
                let (periods, ends) = (
                    all.entry(alert["labels"].clone()).or_default(),
                    time_of(&alert["endsAt"]),
                );
                match periods.last_mut().filter(|it| it.end > *at) {
                    Some(period) => period.end = ends.max(*at),
                    None => periods.extend((ends > *at).then_some(*at..ends)),
                }
            }
        }
        all
    }

    /// The values of one label of those that it holds now.
    pub fn managed_by(&self, label: &str) -> Vec<String> {
        let firing = (self.managed_periods().into_iter())
            .filter(|it| it.1.last().is_some_and(|it| it.end > self.now()));
        firing
            .map(|it| it.0[label].as_str().unwrap_or("-").to_owned())
            .sorted()
            .collect()
    }

    pub fn managed(&self) -> Vec<String> {
        self.managed_by("service")
    }

    pub async fn statuses(self: &Arc<Self>) -> Value {
        let node = TestNode(self.clone(), String::new());
        json!(
            statuses(&node, &self.library(), &Tenant::default(), |_| true)
                .await
                .unwrap()
        )
    }

    pub async fn status(self: &Arc<Self>) -> Value {
        self.statuses().await[0].take()
    }
}

pub fn time_of(text: &Value) -> Nanos {
    parse_time(text.as_str().unwrap(), 0).unwrap()
}

pub fn with_defaults(rule: Value) -> Value {
    let mut whole =
        json!({ "query": "| stats count() by service", "window": "30s", "every": "10s" });
    whole
        .as_object_mut()
        .unwrap()
        .extend(rule.as_object().unwrap().clone());
    whole
}
