//! Schedulers on a paused clock, with a bucket in memory, made-up counts and receivers that record.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use itertools::Itertools;
use parking_lot::Mutex;
use serde_json::{Value, json, value::to_raw_value};
use stratum_model::{MINUTE, Nanos, SECOND, Tenant, nanos};
use stratum_saved::{AlertRule, Document, Expected, Kind, Library};
use stratum_search::parse_time;
use stratum_store::faulty::FaultyStore;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::*;

struct World {
    bucket: Arc<FaultyStore>,
    started: Instant,
    /// The time at second 0: a whole minute, so far ahead that every rule was saved before it.
    origin: Nanos,
    /// A service logs a line a second in these seconds.
    lines: Vec<(&'static str, Range<i64>)>,
    live: Mutex<BTreeSet<String>>,
    is_stale: Mutex<bool>,
    /// The measure meets only values that are no numbers.
    has_texts: Mutex<bool>,
    /// A search takes so much longer. From 30 on it runs out of time.
    search_seconds: Mutex<u64>,
    receivers_are_down: Mutex<bool>,
    questions: Mutex<Vec<Question>>,
    /// With the path, and the time.
    received: Mutex<Vec<(String, Nanos, Value)>>,
}

struct TestNode(Arc<World>, String);

#[async_trait]
impl Node for TestNode {
    fn now(&self) -> Option<Nanos> {
        Some(self.0.now())
    }

    fn address(&self) -> &str {
        &self.1
    }

    async fn evaluators(&self) -> Vec<String> {
        self.0.live.lock().iter().cloned().collect()
    }

    async fn search(&self, question: Question) -> Result<Table, SearchError> {
        let seconds = *self.0.search_seconds.lock();
        sleep(Duration::from_millis(10 + 1000 * seconds)).await;
        if seconds >= 30 {
            return Err(SearchError {
                message: "too late".into(),
                is_passing: false,
            });
        }
        let [from, to] = [question.from, question.to].map(|it| (it - self.0.origin) / SECOND);
        self.0.questions.lock().push(question);
        let counts = self
            .0
            .lines
            .iter()
            .map(|(service, it)| (*service, it.end.min(to) - it.start.max(from)));
        let counts = counts.filter(|it| it.1 > 0).into_grouping_map().sum();
        let has_texts = *self.0.has_texts.lock();
        if *self.0.is_stale.lock() {
            return Err(SearchError {
                message: "stale".into(),
                is_passing: true,
            });
        }
        let row = |(service, count)| Row {
            keys: [Some(label_value(service))].into(),
            value: (!has_texts).then_some(count as f64),
            is_kept: true,
            is_kept_without_rows: true,
        };
        Ok(Table {
            keys: vec!["service".into()],
            measure: "count".into(),
            is_duration: false,
            finds_no_number: has_texts,
            value_without_rows: Some(0.0),
            rows: counts.into_iter().map(row).collect(),
        })
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.0.live.lock().remove(&self.1);
    }
}

impl World {
    fn new(lines: &[(&'static str, Range<i64>)]) -> Arc<Self> {
        let now = nanos(SystemTime::UNIX_EPOCH.elapsed().unwrap());
        let (bucket, live, is_stale, receivers_are_down, questions, received) = Default::default();
        let (started, origin, lines) =
            (Instant::now(), (now / MINUTE + 10) * MINUTE, lines.to_vec());
        Arc::new(Self {
            bucket,
            started,
            origin,
            lines,
            live,
            is_stale,
            has_texts: Mutex::default(),
            search_seconds: Mutex::default(),
            receivers_are_down,
            questions,
            received,
        })
    }

    fn now(&self) -> Nanos {
        self.origin + nanos(self.started.elapsed())
    }

    fn library(&self) -> Library {
        Library::new(self.bucket.clone())
    }

    async fn until(&self, second: u64) {
        sleep_until(self.started + Duration::from_secs(second)).await;
    }

    async fn save(&self, name: &str, rule: Value) {
        let (rule, tenant) = (
            to_raw_value(&with_defaults(rule)).unwrap(),
            Tenant::default(),
        );
        self.library()
            .put(Kind::Alerts, &tenant, name, &rule, Expected::Anything)
            .await
            .unwrap();
    }

    /// Dropping it kills the node.
    fn start(self: &Arc<Self>, address: &str) -> AbortOnDropHandle<()> {
        self.start_with(address, 16 << 20)
    }

    fn start_with(self: &Arc<Self>, address: &str, bytes_max: usize) -> AbortOnDropHandle<()> {
        self.live.lock().insert(address.into());
        let world = self.clone();
        let receiver = |kind, url: &str| Receiver {
            kind,
            url: url.parse().unwrap(),
        };
        let notifier = Notifier {
            receivers: vec![
                receiver(ReceiverKind::Webhook, "http://chat.test/hook"),
                receiver(ReceiverKind::Alertmanager, "http://manager.test/"),
            ],
            site: "http://stratum.test".into(),
            post: Arc::new(move |url, body| {
                let is_up = !*world.receivers_are_down.lock();
                world
                    .received
                    .lock()
                    .extend(is_up.then(|| (url.path().to_owned(), world.now(), body)));
                Box::pin(async move { is_up.then_some(()).ok_or("down".to_owned()) })
            }),
        };
        let node = Arc::new(TestNode(self.clone(), address.into()));
        AbortOnDropHandle::new(tokio::spawn(run(
            node,
            self.library().into(),
            notifier,
            Arc::default(),
            bytes_max,
        )))
    }

    /// What the webhook has heard, as `status name service`.
    fn heard(&self) -> Vec<String> {
        let received = self.received.lock();
        let alerts = received
            .iter()
            .filter_map(|it| it.2["alerts"].as_array())
            .flatten();
        let line = |it: &Value| {
            let words = [
                &it["status"],
                &it["labels"]["alertname"],
                &it["labels"]["service"],
            ];
            words.into_iter().filter_map(Value::as_str).join(" ")
        };
        alerts.map(line).collect()
    }

    /// The services whose alerts an Alertmanager would hold to be firing.
    fn managed(&self) -> Vec<String> {
        let received = self.received.lock();
        let alerts = received
            .iter()
            .filter(|it| it.0 == "/api/v2/alerts")
            .flat_map(|it| it.2.as_array().unwrap());
        let latest = alerts.rev().unique_by(|it| it["labels"].to_string());
        let firing =
            latest.filter(|it| parse_time(it["endsAt"].as_str().unwrap(), 0).unwrap() > self.now());
        firing
            .map(|it| it["labels"]["service"].as_str().unwrap_or("-").to_owned())
            .sorted()
            .collect()
    }

    async fn status(&self) -> Value {
        json!(
            statuses(&self.library(), &Tenant::default(), |_| true)
                .await
                .unwrap()[0]
        )
    }
}

fn with_defaults(rule: Value) -> Value {
    let mut whole =
        json!({ "query": "| stats count() by service", "window": "30s", "every": "10s" });
    whole
        .as_object_mut()
        .unwrap()
        .extend(rule.as_object().unwrap().clone());
    whole
}

#[tokio::test(start_paused = true)]
async fn a_group_fires_once_its_condition_has_held_and_then_resolves() {
    let world = World::new(&[("cart", 100..1000), ("blip", 100..130), ("calm", 100..110)]);
    let rule = json!({ "above": 15, "for": "1m" });
    world.save("busy", rule.clone()).await;
    let _nodes = ["a", "b", "c"].map(|it| world.start(it));
    world.until(175).await;
    assert_eq!(
        world.status().await["pending"],
        json!([{ "service": "cart" }])
    );
    assert!(world.heard().is_empty());
    world.until(990).await;
    assert_eq!(world.managed(), ["cart"]);
    assert_eq!(world.status().await["state"], "firing");
    world.until(1100).await;
    assert_eq!(world.heard(), ["firing busy cart", "resolved busy cart"]);
    assert!(world.managed().is_empty());

    let (node, rule) = (
        TestNode(world.clone(), "d".into()),
        AlertRule::parse(&with_defaults(rule).to_string()),
    );
    let would = preview(
        &node,
        Tenant::default(),
        rule.unwrap(),
        world.origin,
        world.now(),
    )
    .await
    .unwrap();
    assert_eq!(json!(would)["alerts"], world.status().await["history"]);
}

#[tokio::test(start_paused = true)]
async fn a_group_that_falls_silent_fires_until_it_is_back_or_a_day_has_passed() {
    for rule in [json!({ "below": 5 }), json!({ "no_data": true })] {
        let world = World::new(&[
            ("cart", -9000..100),
            ("cart", 300..99_000),
            ("old", -9000..150),
        ]);
        world.save("quiet", rule).await;
        let _node = world.start("a");
        world.until(250).await;
        assert_eq!(world.managed(), ["cart", "old"]);
        world.until(400).await;
        assert_eq!(world.managed(), ["old"]);
        world.until(87_000).await;
        assert!(world.managed().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn rules_that_differ_in_their_service_share_one_search() {
    let world = World::new(&[("s7", 50..200), ("s8", -9000..200)]);
    for number in 0..100 {
        let (query, limit) = (
            format!("service:s{number} | stats count()"),
            if number == 8 { 50 } else { 15 },
        );
        world
            .save(
                &format!("r{number}"),
                json!({ "query": query, "above": limit }),
            )
            .await;
    }
    world
        .save(
            "gone",
            json!({ "query": "service:gone | stats count()", "below": 1 }),
        )
        .await;
    let _nodes = ["a", "b"].map(|it| world.start(it));
    world.until(150).await;
    assert_eq!(world.heard(), ["firing gone", "firing r7"]);
    let questions = world.questions.lock();
    assert!(questions.iter().map(|it| it.to).all_unique());
    assert_eq!(questions[0].services.as_ref().map(Vec::len), Some(101));
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_cannot_be_evaluated_says_so_and_resolves_nothing() {
    let world = World::new(&[("cart", 0..120), ("pay", 150..180)]);
    world.save("busy", json!({ "above": 15 })).await;
    let _node = world.start("a");
    for (second, is_stale) in [(50, true), (60, false), (100, true), (300, false)] {
        world.until(second).await;
        *world.is_stale.lock() = is_stale;
    }
    assert_eq!(
        world.heard(),
        ["firing busy cart", "firing StratumRuleFailed"]
    );
    world.until(400).await;
    let after = [
        "resolved StratumRuleFailed",
        "resolved busy cart",
        "firing busy pay",
        "resolved busy pay",
    ];
    assert_eq!(world.heard()[2..], after);
}

#[tokio::test(start_paused = true)]
async fn a_rule_of_a_later_release_is_raised_and_a_deleted_one_resolves() {
    let world = World::new(&[("cart", 0..900)]);
    world.save("busy", json!({ "above": 15 })).await;
    world.save("new", json!({ "anomaly": true })).await;
    let _node = world.start("a");
    world.until(100).await;
    assert_eq!(world.managed(), ["-", "cart"]);
    for name in ["busy", "new"] {
        world
            .library()
            .delete(Kind::Alerts, &Tenant::default(), name, Expected::Anything)
            .await
            .unwrap();
    }
    world.until(130).await;
    assert!(world.managed().is_empty());
}

#[tokio::test(start_paused = true)]
async fn no_firing_is_missed_whichever_nodes_and_receivers_are_down() {
    const SERVICES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
    for seed in 0..50_u64 {
        let lines = SERVICES
            .iter()
            .zip(0..)
            .map(|(it, n)| (*it, 100 + 130 * n..125 + 130 * n));
        let world = World::new(&Vec::from_iter(lines));
        world.save("busy", json!({ "above": 15 })).await;
        let mut nodes = [None, None, None];
        for step in 0..60_u64 {
            let dice = *blake3::hash(format!("{seed} {step}").as_bytes()).as_bytes();
            sleep(Duration::from_millis(u64::from(dice[0]) * 157)).await;
            let node = usize::from(dice[1] % 3);
            nodes[node] = (dice[2] < 100).then(|| world.start(&format!("{node}/{step}")));
            *world.receivers_are_down.lock() = dice[3] < 80;
        }
        *world.receivers_are_down.lock() = false;
        let _last = world.start("last");
        world.until(3000).await;
        let (heard, received) = (world.heard(), world.received.lock().clone());
        for service in SERVICES {
            assert!(
                heard.contains(&format!("firing busy {service}")),
                "seed {seed}: {heard:?}"
            );
            let last = heard
                .iter()
                .rfind(|it| it.ends_with(&format!(" {service}")));
            assert_eq!(
                last,
                Some(&format!("resolved busy {service}")),
                "seed {seed}"
            );
            let was_managed = received.iter().any(|(_, at, body)| {
                let mut alerts = body.as_array().into_iter().flatten();
                alerts.any(|it| {
                    it["labels"]["service"] == service
                        && parse_time(it["endsAt"].as_str().unwrap(), 0) > Some(*at)
                })
            });
            assert!(was_managed, "seed {seed}: {service}");
        }
        assert!(world.managed().is_empty(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn text_from_logs_is_inert_in_a_chat() {
    let world = World::new(&[("` <!channel>\n<http://a.test|b>", 0..100)]);
    world.save("busy", json!({ "above": 15 })).await;
    let _node = world.start("a");
    world.until(60).await;
    let received = world.received.lock();
    let text = received
        .iter()
        .find_map(|it| it.2["text"].as_str())
        .unwrap();
    let start = "[FIRING] `busy service=' &lt;!channel&gt; &lt;http://a.test|b&gt;: 20 is above 15, over 30s` http://stratum.test/logs?q=";
    assert!(text.starts_with(start), "{text}");
}

#[tokio::test(start_paused = true)]
async fn one_search_that_runs_out_of_time_loses_no_window() {
    let world = World::new(&[("cart", 100..130)]);
    world.save("busy", json!({ "above": 5 })).await;
    let node = world.start("a");
    world.until(50).await;
    drop(node);
    world.until(600).await;
    *world.search_seconds.lock() = 30;
    let _node = world.start("a");
    world.until(610).await;
    *world.search_seconds.lock() = 0;
    world.until(700).await;
    assert!(
        world.heard().contains(&"firing busy cart".into()),
        "{:?}",
        world.heard()
    );
}

#[tokio::test(start_paused = true)]
async fn windows_are_given_up_only_after_minutes_of_timeouts() {
    for (overloaded_until, fires) in [(330, true), (900, false)] {
        let world = World::new(&[("cart", 100..130)]);
        world.save("busy", json!({ "above": 5 })).await;
        let _node = world.start("a");
        world.until(50).await;
        *world.search_seconds.lock() = 30;
        world.until(overloaded_until).await;
        *world.search_seconds.lock() = 0;
        world.until(overloaded_until + 100).await;
        let heard = world.heard();
        assert!(heard.contains(&"firing StratumRuleFailed".into()));
        assert_eq!(
            heard.contains(&"firing busy cart".into()),
            fires,
            "{heard:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_cannot_keep_up_says_so_and_judges_the_present() {
    let world = World::new(&[("cart", 3000..3600)]);
    world
        .save("busy", json!({ "above": 5, "every": "10s" }))
        .await;
    let _node = world.start("a");
    world.until(50).await;
    *world.search_seconds.lock() = 25;
    world.until(3400).await;
    for heard in ["firing StratumRuleFailed", "firing busy cart"] {
        assert!(world.heard().contains(&heard.into()), "{:?}", world.heard());
    }
}

#[tokio::test(start_paused = true)]
async fn long_values_and_descriptions_make_no_huge_state() {
    let name = |number| &*format!("{}{number}", "x".repeat(50_000)).leak();
    let world = World::new(&Vec::from_iter((0..200).map(|it| (name(it), 0..30))));
    world
        .save(
            "wide",
            json!({ "above": 0, "description": "d".repeat(60_000) }),
        )
        .await;
    let _node = world.start("a");
    world.until(50).await;
    let heard = world.heard();
    assert!(heard.contains(&"firing StratumRuleFailed".into()) && heard.iter().all_unique());
    let received = world.received.lock();
    assert!(received.iter().all(|it| it.2.to_string().len() < 3 << 20));
}

#[tokio::test(start_paused = true)]
async fn a_measure_that_is_never_a_number_says_so() {
    let world = World::new(&[("cart", 0..1000)]);
    *world.has_texts.lock() = true;
    world.save("odd", json!({ "above": 100 })).await;
    let _node = world.start("a");
    world.until(60).await;
    assert_eq!(world.heard(), ["firing StratumRuleFailed"]);
    assert_eq!(world.status().await["state"], "failing");
    *world.has_texts.lock() = false;
    world.until(120).await;
    assert_eq!(world.status().await["state"], "ok");
}

#[tokio::test(start_paused = true)]
async fn rules_that_find_no_memory_say_so_and_fire_once_there_is_some() {
    let world = World::new(&[("cart", 0..100), ("shop", 50..1000)]);
    let names = ["a", "b", "c", "d", "e", "f"];
    for (name, seconds) in names.iter().zip(30..) {
        let rule = json!({ "above": 0, "window": format!("{seconds}s") });
        world.save(name, rule).await;
    }
    // For about nine of the twelve alerts.
    let _node = world.start_with("a", 18_000);
    world.until(100).await;
    let firing = world.managed().into_iter().counts();
    assert_eq!(firing["cart"], 6);
    assert!(
        firing["-"] > 0 && firing["-"] + firing["shop"] == 6,
        "{firing:?}"
    );
    world.until(300).await;
    assert_eq!(world.managed(), ["shop"; 6]);
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_the_bucket_does_not_give_fails_alone() {
    let world = World::new(&[("cart", 0..900)]);
    for name in ["busy", "unlucky"] {
        world.save(name, json!({ "above": 15 })).await;
    }
    let id = &blake3::hash(b"unlucky").to_hex()[..32];
    (world.bucket).fail_only(&format!("saved/alerts/default/{id}/0000000001.json"));
    let _node = world.start("a");
    world.until(100).await;
    assert_eq!(world.managed(), ["-", "cart"]);
}

#[global_allocator]
static ALLOCATOR: stratum_memory::Metered<std::alloc::System> =
    stratum_memory::Metered(std::alloc::System);

#[test]
fn rules_that_share_a_search_share_its_answer() {
    let judge = async {
        let name = |number: u32| &*number.to_string().leak();
        let world = World::new(&Vec::from_iter((0..10_000).map(|it| (name(it), -99..99))));
        for number in 0..20 {
            world
                .save(&format!("r{number}"), json!({ "above": 100 + number }))
                .await;
        }
        let _node = world.start("a");
        world.until(30).await;
        assert_eq!(world.status().await["state"], "ok");
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    let meter = stratum_memory::Meter::with_limit(16 << 20);
    meter.run(|| runtime.block_on(judge)).unwrap();
}
