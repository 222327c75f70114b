//! Nodes, the bucket and searches fail.

use std::time::Duration;

use stratum_model::Tenant;
use stratum_saved::{Expected, Kind};
use stratum_search::parse_time;
use tokio::time::sleep;

use super::*;
use crate::store::objects;

#[tokio::test(start_paused = true)]
async fn a_rule_that_cannot_be_evaluated_says_so_and_resolves_nothing() {
    let world = World::new(&[("cart", 0..120), ("pay", 150..180)]);
    world.save("busy", json!({ "above": 15 })).await;
    let _node = world.start("a");
    for (second, is_stale) in [(50, true), (60, false), (100, true), (300, false)] {
        world.until(second).await;
        world.conditions.lock().is_stale = is_stale;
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
            world.conditions.lock().receivers_are_down = dice[3] < 80;
        }
        world.conditions.lock().receivers_are_down = false;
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
async fn one_search_that_runs_out_of_time_loses_no_window() {
    let world = World::new(&[("cart", 100..130)]);
    world.save("busy", json!({ "above": 5 })).await;
    let node = world.start("a");
    world.until(50).await;
    drop(node);
    world.until(600).await;
    world.conditions.lock().search_seconds = 30;
    let _node = world.start("a");
    world.until(610).await;
    world.conditions.lock().search_seconds = 0;
    world.until(700).await;
    assert!(
        world.heard().contains(&"firing busy cart".into()),
        "{:?}",
        world.heard()
    );
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_cannot_keep_up_says_so_and_evaluates_the_present() {
    let world = World::new(&[("cart", 3000..3600)]);
    world
        .save("busy", json!({ "above": 5, "every": "10s" }))
        .await;
    let _node = world.start("a");
    world.until(50).await;
    world.conditions.lock().search_seconds = 25;
    world.until(3400).await;
    for heard in ["firing StratumRuleFailed", "firing busy cart"] {
        assert!(world.heard().contains(&heard.into()), "{:?}", world.heard());
    }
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

/// So many that each of two nodes owns some.
async fn save_twelve(world: &std::sync::Arc<World>, prefix: &str, rule: Value) {
    for number in 0..12 {
        world.save(&format!("{prefix}{number}"), rule.clone()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_list_the_rules_says_so() {
    let world = World::new(&[]);
    world.at(0, |it| it.bucket_is_down = true).await;
    let _node = world.start("a");
    world.at(60, |it| it.bucket_is_down = false).await;
    assert_eq!(world.managed_by("rule"), ["saved/alerts"]);
    world.until(100).await;
    assert!(world.managed().is_empty());
    let end = time_of(&world.notices().pop().unwrap()["endsAt"]);
    assert!(
        end >= ORIGIN + 60 * stratum_model::SECOND,
        "it ends too early"
    );
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_cut_off_ends_no_alert_by_its_old_rules() {
    for healed in 150..160 {
        let world = World::new(&[("cart", -99..900)]);
        save_twelve(&world, "lowered", json!({ "above": 1000 })).await;
        let _nodes = ["a", "b"].map(|it| world.start(it));
        world.at(50, |it| it.cut_off = ["b".into()].into()).await;
        world.until(80).await;
        for prefix in ["lowered", "added"] {
            save_twelve(&world, prefix, json!({ "above": 1 })).await;
        }
        world.at(healed, |it| it.cut_off.clear()).await;
        world.until(300).await;
        assert_eq!(world.managed(), ["cart"; 24]);
        assert!(
            !world
                .heard()
                .iter()
                .any(|it| it.starts_with("resolved") && it.ends_with("cart"))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_owner_ends_the_failures_that_a_lost_rival_raised() {
    let world = World::new(&[("cart", 70..900)]);
    save_twelve(&world, "r", json!({ "above": 1 })).await;
    let [_owner, rival] = ["a", "b"].map(|it| world.start(it));
    world
        .at(50, |it| it.cut_from_peers = ["b".into()].into())
        .await;
    world.until(95).await;
    drop(rival);
    world.until(200).await;
    assert_eq!(world.managed(), ["cart"; 12]);
    let last_words = world
        .notices()
        .into_iter()
        .rev()
        .unique_by(|it| it["labels"].clone());
    assert_eq!(last_words.filter(|it| it["status"] == "firing").count(), 12);
    assert!(
        world
            .statuses()
            .await
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["state"] == "firing")
    );
}

#[tokio::test(start_paused = true)]
async fn alerts_go_on_if_their_node_dies_while_the_bucket_is_down() {
    let world = World::new(&[("cart", -99..9000)]);
    save_twelve(&world, "r", json!({ "above": 1 })).await;
    let [_survivor, lost] = ["a", "b"].map(|it| world.start(it));
    world.at(50, |it| it.bucket_is_down = true).await;
    drop(lost);
    world.until(1000).await;
    assert_eq!(world.managed().into_iter().counts()["cart"], 12);
}

#[tokio::test(start_paused = true)]
async fn a_failure_that_the_bucket_never_took_is_ended_after_a_restart() {
    let world = World::new(&[]);
    world.save("busy", json!({ "above": 1 })).await;
    let node = world.start("a");
    world.at(50, |it| it.bucket_is_down = true).await;
    // The rule's failure, and that of the listing.
    while world.managed().len() < 2 {
        sleep(Duration::from_millis(1)).await;
    }
    drop(node);
    world.conditions.lock().bucket_is_down = false;
    let _node = world.start("a");
    sleep(Duration::from_secs(15)).await;
    let own = world
        .notices()
        .into_iter()
        .filter(|it| it["labels"]["rule"] == "busy");
    assert_eq!(
        own.map(|mut it| it["status"].take()).dedup().collect_vec(),
        ["firing", "resolved"]
    );
    assert!(world.managed().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_state_that_the_bucket_refuses_is_shown() {
    let world = World::new(&[("cart", 60..900)]);
    world.save("busy", json!({ "above": 1 })).await;
    let _node = world.start("a");
    world.at(50, |it| it.bucket_is_full = true).await;
    world.until(100).await;
    assert_eq!(world.heard(), ["firing busy cart"]);
    assert_eq!(world.status().await["state"], "firing");
}

#[tokio::test(start_paused = true)]
async fn a_failure_that_a_lone_node_loses_with_its_disk_ends_only_in_alertmanager() {
    let world = World::new(&[]);
    world.save("busy", json!({ "above": 1 })).await;
    let node = world.start("a");
    world.at(50, |it| it.bucket_is_down = true).await;
    world.until(150).await;
    drop(node);
    world.at(160, |it| it.bucket_is_down = false).await;
    let _node = world.start("b");
    world.until(900).await;
    assert_eq!(world.heard(), ["firing StratumRuleFailed"; 2]);
    assert!(world.managed().is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_resumes_repeats_nothing_to_a_webhook() {
    for resumed in 400..410 {
        let world = World::new(&[("cart", 50..150), ("pay", 200..230)]);
        save_twelve(&world, "r", json!({ "above": 5 })).await;
        let _nodes = ["a", "b"].map(|it| world.start(it));
        world.until(75).await;
        world.paused.lock().insert("b".into());
        world.until(resumed).await;
        world.paused.lock().clear();
        world.until(800).await;
        let each = ["firing cart", "resolved cart", "firing pay", "resolved pay"];
        let heard = world.heard();
        assert!(heard.iter().all_unique(), "{resumed}: {heard:?}");
        assert_eq!((heard.len(), world.managed().len()), (12 * each.len(), 0));
        let received = world.received.lock();
        let managed = received.iter().filter_map(|it| it.2.as_array()).flatten();
        let ends = managed.map(|it| (time_of(&it["endsAt"]) - ORIGIN) / stratum_model::SECOND);
        assert_eq!(
            ends.filter(|it| *it < 600).unique().collect_vec(),
            [180, 260]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn rules_are_evaluated_while_the_bucket_does_not_give_their_state() {
    for is_migrated in [false, true] {
        let lines = [
            ("dead", -99..50),
            ("cart", -99..200),
            ("cart", 260..900),
            ("pay", -99..350),
        ];
        let world = World::new(&lines);
        world.save("quiet", json!({ "below": 1 })).await;
        let node = world.start("a");
        world.until(100).await;
        node.stop().await;
        if is_migrated {
            world.move_states_to_level_1().await;
        }
        let states = objects::list(&world.bucket).await.unwrap();
        (world.bucket).fail_only(states.keys().exactly_one().unwrap().as_ref());
        let _node = world.start("a");
        world.until(500).await;
        assert_eq!(world.status().await["state"], "failing");
        let mut story = vec![
            "firing quiet dead",
            "firing quiet cart",
            "resolved quiet cart",
            "firing quiet pay",
        ];
        let conditions = || {
            world
                .heard()
                .into_iter()
                .filter(|it| it.contains("quiet"))
                .collect_vec()
        };
        assert_eq!(conditions(), story, "{is_migrated}");

        world.bucket.fail_only("nothing");
        world.until(1000).await;
        story.push("firing quiet cart");
        assert_eq!(conditions(), story, "{is_migrated}");
        assert_eq!(world.managed(), ["cart", "dead", "pay"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_state_that_is_readable_again_repeats_nothing_and_ends_nothing_that_holds() {
    let edits: [&[u64]; 5] = [&[], &[110], &[200], &[390], &[200, 300]];
    for (edits, hold) in edits.into_iter().cartesian_product(["0s", "20s"]) {
        let world = World::new(&[
            ("ends", 20..250),
            ("holds", 20..900),
            ("returns", 20..200),
            ("returns", 300..900),
            ("begins", 300..900),
            ("brief", 200..230),
        ]);
        let rule = |team: usize| json!({ "above": 0, "for": hold, "labels": { "team": team.to_string() } });
        world.save("busy", rule(0)).await;
        let node = world.start("a");
        world.until(100).await;
        node.stop().await;
        let states = objects::list(&world.bucket).await.unwrap();
        (world.bucket).fail_only(states.keys().exactly_one().unwrap().as_ref());
        let _node = world.start("a");
        for (number, second) in edits.iter().enumerate() {
            world.until(*second).await;
            world.save("busy", rule((number + 1) % 2)).await;
        }
        world.until(420).await;
        let (before, context) = (world.notices().len(), format!("{edits:?}, for {hold}"));
        world.bucket.fail_only("nothing");
        world.until(800).await;

        // Only labels that were changed before the rule was evaluated again are still to be ended.
        let notices = world.notices();
        for notice in (notices[before..].iter()).filter(|it| it["labels"]["alertname"] == "busy") {
            assert!(
                edits == [110] && notice["status"] == "resolved" && notice["labels"]["team"] == "0",
                "{context}: {notice}"
            );
        }
        let last_words = notices.iter().rev().unique_by(|it| &it["labels"]);
        let firing = last_words.filter(|it| it["status"] == "firing");
        let firing = firing.map(|it| it["labels"]["service"].as_str().unwrap_or("-"));
        let lasting = ["begins", "holds", "returns"];
        assert_eq!(firing.sorted().collect_vec(), lasting, "{context}");
        assert_eq!(world.managed(), lasting, "{context}");
        let failures = world.heard().into_iter().filter(|it| it.contains("Failed"));
        assert!(failures.count() <= 2 + 2 * edits.len(), "{context}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_failures_of_a_node_that_loses_the_bucket_end_though_it_is_replaced() {
    let cases = ["r", "saved/alerts"].into_iter();
    for (last_raised, successor) in cases.cartesian_product(["a", "c"]) {
        let world = World::new(&[]);
        for number in 0..12 {
            let rule = json!({ "above": 1, "window": format!("{}s", 10 + number) });
            world.save(&format!("r{number}"), rule).await;
        }
        let [lost, _peer] = ["a", "b"].map(|it| world.start(it));
        (world.at(55, |it| it.cut_from_bucket = ["a".into()].into())).await;
        let is_raised = |it: &Value| {
            (it["labels"]["rule"].as_str())
                .unwrap()
                .starts_with(last_raised)
        };
        while !world.notices().iter().any(is_raised) {
            sleep(Duration::from_millis(1)).await;
        }
        drop(lost);
        world.lose_disks();
        world.conditions.lock().cut_from_bucket.clear();
        let _node = world.start(successor);
        world.until(200).await;
        let notices = world.notices();
        let last_words = notices.iter().rev().unique_by(|it| &it["labels"]);
        let firing = last_words.filter(|it| it["status"] == "firing");
        assert_eq!(firing.count(), 0, "{last_raised} {successor}");
        assert!(world.managed().is_empty(), "{last_raised} {successor}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_has_kept_a_nodes_failures_repeats_none_of_them() {
    let world = World::new(&[]);
    save_twelve(&world, "r", json!({ "above": 1 })).await;
    let [first, _second] = ["a", "b"].map(|it| world.start(it));
    world.at(55, |it| it.bucket_is_down = true).await;
    world.at(200, |it| it.bucket_is_down = false).await;
    world.until(300).await;
    let heard = world.heard();
    assert_eq!(heard.len(), 2 * (12 + 2));
    first.stop().await;
    world.until(400).await;
    assert_eq!(world.heard(), heard);
}
