//! What a purge erases of alerts and documents, and what it reports.

use std::{collections::BTreeMap, sync::Arc};

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_model::{Nanos, Signal, Tenant};
use stratum_saved::{Expected, Kind, Library};
use stratum_search::{
    Search,
    purge_answers::{Place, Sweep},
};

use super::{delivery::with_a_dead_webhook, *};
use crate::store::objects;

/// Of documents and of alerts, as a purge's route does.
async fn sweep(library: &Library, query: &str, service: Option<&str>, now: Nanos) -> Sweep {
    let (search, tenant) = (
        Search::compile(Signal::Logs, query).unwrap(),
        Tenant::default(),
    );
    let mut sweep = library.sweep(&tenant, &search, false).await.unwrap();
    let of_alerts = crate::sweep(library, &tenant, &search, service, now, false);
    sweep.add(of_alerts.await.unwrap());
    sweep
}

async fn purge(world: &Arc<World>, query: &str) -> Sweep {
    sweep(&world.library(), query, None, world.now()).await
}

#[tokio::test(start_paused = true)]
async fn a_purged_value_leaves_the_history_and_its_owner_does_not_write_it_back() {
    let world = World::new(&[("card-a", 20..30), ("card-b", 20..300), ("card-c", 20..30)]);
    world
        .save(
            "busy",
            json!({ "query": "| stats count() by card", "above": 0 }),
        )
        .await;
    let _nodes = ["a", "b"].map(|it| world.start(it));
    world.until(200).await;
    purge(&world, "card-a OR card-b").await;
    world.until(900).await;
    assert_eq!(world.heard().len(), 6);
    let states = objects::list(&world.bucket).await.unwrap();
    let stored = objects::read(&world.bucket, states.keys().exactly_one().unwrap()).await;
    let json = String::from_utf8(stored.unwrap().unwrap().1).unwrap();
    assert_eq!(
        ["card-a", "card-b", "card-c"].map(|it| json.contains(it)),
        [false, false, true]
    );
}

#[tokio::test(start_paused = true)]
async fn a_purge_spares_what_a_rule_still_says_and_the_groups_of_other_services() {
    let by_host = "| stats count() by host";
    let cases = [
        (json!({ "above": 0, "labels": { "env": "prod" } }), true),
        (
            json!({ "above": 0, "description": "See /prod/runbook" }),
            true,
        ),
        (
            json!({ "above": 0, "query": "env:prod | stats count() by service" }),
            true,
        ),
        (
            json!({ "above": 0, "query": by_host, "services": ["db*"] }),
            true,
        ),
        (
            json!({ "above": 0, "query": by_host, "services": ["w*"] }),
            false,
        ),
        (
            json!({ "above": 0, "query": by_host, "filters": ["service:db*"] }),
            true,
        ),
        (
            json!({ "above": 0, "query": "service:(db-prod-3 OR shop) | stats count() by host" }),
            true,
        ),
        (json!({ "above": 0, "query": by_host }), false),
    ];
    for ((rule, is_kept), is_edited) in cases.into_iter().cartesian_product([false, true]) {
        let world = World::new(&[("db-prod-3", 20..30)]);
        world.save("busy", rule.clone()).await;
        let _node = world.start("a");
        world.until(200).await;
        if is_edited {
            world
                .save("busy", json!({ "above": 0, "services": ["shop"] }))
                .await;
        }
        world.until(300).await;
        let length = async || world.status().await["history"].as_array().unwrap().len();
        assert_eq!(length().await, 1, "{rule}");
        sweep(&world.library(), "prod", Some("web"), world.now()).await;
        world.until(500).await;
        assert_eq!(
            length().await,
            usize::from(is_kept && !is_edited),
            "{rule} {is_edited}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_of_several_terms_takes_only_the_alerts_that_quote_them_all() {
    for (query, left) in [
        ("user:alice host:prod", 2),
        ("password:* host:prod", 2),
        ("host:prod host:eu", 1),
        ("env:dev host:cus_123", 2),
        ("service:web host:cus_123", 2),
    ] {
        let world = World::new(&[("prod-eu", 20..30), ("cus_123", 20..30)]);
        let rule = json!({ "above": 0, "query": "| stats count() by host" });
        world.save("busy", rule).await;
        let _node = world.start("a");
        world.until(300).await;
        purge(&world, query).await;
        world.until(500).await;
        let status = world.status().await;
        assert_eq!(status["history"].as_array().unwrap().len(), left, "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_takes_no_alert_for_a_term_that_is_no_value() {
    for (query, left) in [
        ("healthcheck -host:info", 1),
        ("healthcheck level:info", 1),
        ("healthcheck host:info", 0),
    ] {
        let world = World::new(&[("info", 20..30)]);
        let rule = json!({ "above": 0, "query": "healthcheck | stats count() by host" });
        world.save("busy", rule).await;
        let _node = world.start("a");
        world.until(300).await;
        purge(&world, query).await;
        world.until(500).await;
        let status = world.status().await;
        assert_eq!(status["history"].as_array().unwrap().len(), left, "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_finished_alert_that_waits_for_a_receiver_loses_a_purged_value() {
    for (bytes_max, others) in [(1 << 20, 0), (50_000, 200)] {
        let burst = |it: i64| (&*it.to_string().leak(), 100 + 20 * it..101 + 20 * it);
        let lines = (0..others).map(burst).chain([("secret", 60..61)]);
        let world = World::new(&lines.collect_vec());
        let rule = json!({ "query": "| stats count() by user", "above": 0 });
        world.save("busy", rule).await;
        let _node = world.start_with("a", bytes_max, &[WEBHOOK, "http://chat.test/other"]);
        world.at(50, |it| it.webhook_is_down = true).await;
        world.until(4300).await;
        purge(&world, "secret").await;
        for second in [4300, 4400] {
            world.until(second).await;
            for path in objects::list(&world.bucket).await.unwrap().keys() {
                let found = objects::read(&world.bucket, path).await.unwrap();
                let json = String::from_utf8(found.unwrap().1).unwrap();
                assert!(!json.contains("secret"), "{path} at {second}");
            }
        }
        world.received.lock().clear();
        world.conditions.lock().webhook_is_down = false;
        world.until(4500).await;
        let notices = world.notices();
        assert!(!json!(notices).to_string().contains("secret"));
        let redacted = notices
            .iter()
            .filter(|it| it["labels"]["user"] == "(purged)");
        let statuses = redacted.map(|it| &it["status"]).collect_vec();
        assert_eq!(statuses, ["firing", "resolved"], "{others}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_a_backlog_that_is_on_its_way() {
    let (world, _node) = with_a_dead_webhook(&[("secret", 60..61)]).await;
    world.conditions.lock().backlog_fault = Some(BacklogFault::Delayed);
    while world.conditions.lock().backlog_fault.is_some() {
        world.until(world.second() as u64 + 1).await;
    }
    purge(&world, "secret").await;
    world.until(world.second() as u64 + 15).await;
    for path in objects::list(&world.bucket).await.unwrap().keys() {
        let found = objects::read(&world.bucket, path).await.unwrap();
        let json = String::from_utf8(found.unwrap().1).unwrap();
        assert!(!json.contains("secret"), "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_reads_many_backlogs_at_once() {
    let world = World::new(&[]);
    for time in 0..1000 {
        let path = format!("alerts/default/backlog-0-a-{time}.json").into();
        let link = super::link::Link(world.clone(), None);
        (objects::write(&link, &path, "{}".into(), None).await).unwrap();
    }
    // Each request takes 30 ms of the paused clock.
    let link = super::link::Link(world.clone(), Some("a".into()));
    sweep(&Library::new(Arc::new(link)), "secret", None, world.now()).await;
    assert_eq!(world.second(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_deleted_keeps_the_marks_of_a_purge() {
    purge_and_delete(&[85]).await;
}

#[tokio::test(start_paused = true)]
async fn the_second_sweep_reaches_an_alert_that_had_yet_to_be_written() {
    purge_and_delete(&[80, 83]).await;
}

/// The alert is raised just after second 80.
async fn purge_and_delete(seconds: &[u64]) {
    let (world, _node) = with_a_dead_webhook(&[("secret", 60..900)]).await;
    let mut left = Vec::new();
    for &second in seconds {
        world.until(second).await;
        left = purge(&world, "secret").await.still_quoted;
    }
    assert_eq!(
        left.iter().map(|it| it.place).collect_vec(),
        [Place::FiringAlert]
    );
    world.until(95).await;
    world.delete("busy").await;
    world.until(150).await;
    world.received.lock().clear();
    world.at(150, |it| it.webhook_is_down = false).await;
    world.until(200).await;
    let notices = world.notices();
    let users = notices.iter().map(|it| &it["labels"]["user"]);
    assert_eq!(users.collect_vec(), ["(purged)"; 2], "the value is sent");
}

/// None is part of another, or of a stored object's own words.
const WORDS: [&str; 5] = [
    "quokka",
    "cus_4711",
    "web-7d9f8c6b5-x2x4z",
    "zebu",
    "4111111111111111",
];

/// What is stored under a document's or a rule's name, read without the code that sweeps it.
#[derive(Debug, PartialEq)]
struct Item {
    kind: String,
    name: String,
    /// Empty for a revision.
    part: String,
    text: String,
}

async fn stored_items(world: &World) -> BTreeMap<String, Item> {
    let (mut items, listed) = (
        BTreeMap::new(),
        world.bucket.list(None).try_collect::<Vec<_>>(),
    );
    for path in listed.await.unwrap().into_iter().map(|it| it.location) {
        let bytes = world
            .bucket
            .get(&path)
            .await
            .unwrap()
            .bytes()
            .await
            .unwrap();
        let json: Value = serde_json::from_slice(&bytes).unwrap_or_default();
        let mut add = |key: String, kind: &str, name: &str, part: &str, json: &Value| {
            let [kind, name, part] = [kind, name, part].map(String::from);
            let text = json.to_string();
            items.insert(
                format!("{path} {key}"),
                Item {
                    kind,
                    name,
                    part,
                    text,
                },
            );
        };
        if let Some(name) = json["name"].as_str() {
            add(
                String::new(),
                path.as_ref().split('/').nth(1).unwrap(),
                name,
                "",
                &json,
            );
        }
        for (name, rule) in json["rules"].as_object().into_iter().flatten() {
            for (part, value) in rule.as_object().unwrap() {
                let members = value
                    .as_array()
                    .map_or(std::slice::from_ref(value), Vec::as_slice);
                for it in members {
                    add(format!("{name} {part} {it}"), "alerts", name, part, it);
                }
            }
        }
    }
    items
}

/// Random saves, deletions, alerts and purges. The clock stands still during a purge, so the bucket is as it left it.
#[tokio::test(start_paused = true)]
async fn each_value_that_stays_is_reported_and_nothing_that_lacks_one_changes() {
    let (mut swept, mut places) = (0, std::collections::BTreeSet::new());
    for seed in 0..40 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let lines = (0..30).map(|_| {
            let start = random.random_range(0..900);
            (
                *WORDS.choose(random).unwrap(),
                start..start + random.random_range(1..90),
            )
        });
        let (world, tenant) = (World::new(&lines.collect_vec()), Tenant::default());
        let (library, _node) = (world.library(), world.start("a"));
        for step in 1..=45 {
            world.until(20 * step + 5).await;
            let count = random.random_range(0..3);
            let words = WORDS.choose_multiple(random, count).copied().collect_vec();
            let (name, text) = (*["a", "b", "zebu"].choose(random).unwrap(), words.join(" "));
            match random.random_range(0..10) {
                0 => world.delete(name).await,
                1 => world.conditions.lock().webhook_is_down ^= true,
                2..=4 => {
                    let mut rule = json!({ "query": "| stats count() by user" });
                    rule[*["above", "below"].choose(random).unwrap()] = json!(1);
                    match random.random_range(0..3) {
                        0 => rule["description"] = json!(text),
                        1 => rule["labels"] = json!({ "team": format!("of {text}") }),
                        _ => rule["query"] = json!(format!("{text} | stats count() by user")),
                    }
                    world.save(name, rule).await;
                }
                5..=6 => {
                    let json = serde_json::value::to_raw_value(&json!({ "query": text })).unwrap();
                    let put = library.put(Kind::Searches, &tenant, name, &json, Expected::Anything);
                    put.await.unwrap();
                }
                _ if words.is_empty() => {}
                _ => {
                    let before = stored_items(&world).await;
                    let sweep = purge(&world, &text).await;
                    let after = stored_items(&world).await;
                    let context = format!("seed {seed}, step {step}, {text}");
                    check_sweep(&words, &before, &after, &sweep, &context);
                    swept += sweep.swept;
                    places.extend(sweep.still_quoted.iter().map(|it| it.place));
                }
            }
        }
    }
    assert!(swept > 100 && places.len() == 5, "{swept} {places:?}");
}

fn check_sweep(
    values: &[&str],
    before: &BTreeMap<String, Item>,
    after: &BTreeMap<String, Item>,
    sweep: &Sweep,
    context: &str,
) {
    let has_any = |item: &Item| values.iter().any(|it| item.text.contains(it));
    let has_all = |item: &Item| values.iter().all(|it| item.text.contains(it));
    for item in after.values().filter(|it| has_any(it)) {
        let is_reported = (sweep.still_quoted.iter())
            .any(|it| it.kind == item.kind && it.name.as_ref() == Some(&item.name));
        assert!(is_reported, "{context}: {item:?} is not in {sweep:?}");
    }
    for (key, item) in before.iter().filter(|it| it.1.part.is_empty()) {
        let folder = key.rsplit_once('/').unwrap().0;
        let later = before.keys().any(|it| it.starts_with(folder) && it > key);
        let is_kept = after.get(key) == Some(item);
        assert!(is_kept || has_all(item), "{context}: {item:?} is gone");
        assert!(
            !(is_kept && later && has_all(item)),
            "{context}: {item:?} stays"
        );
    }
    // Alerts are erased by their group, so one may go with another of its group that has all the values.
    let group_of = |item: &Item| {
        let alert: Value = serde_json::from_str(&item.text).unwrap();
        let group = [&alert["group"], &alert["firing"]["group"]].map(Value::as_u64);
        (item.name.clone(), group[0].or(group[1]))
    };
    for (key, item) in before.iter().filter(|it| it.1.part == "history") {
        let has_cause = || {
            before
                .values()
                .any(|it| group_of(it) == group_of(item) && has_all(it))
        };
        assert!(
            after.contains_key(key) || has_cause(),
            "{context}: {item:?} is gone"
        );
    }
}
