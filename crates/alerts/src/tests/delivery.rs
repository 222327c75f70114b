//! What receivers hear.

use std::{ops::Range, sync::Arc};

use stratum_model::SECOND;

use super::*;
use crate::store::objects;

#[tokio::test(start_paused = true)]
async fn alertmanager_holds_a_late_alert_beyond_its_group_interval_and_then_hears_its_end() {
    let faults: [fn(&mut Conditions); 3] = [
        |it| it.is_stale = true,
        |it| it.receivers_are_down = true,
        |it| it.replies_are_lost = true,
    ];
    for (fault, (seconds, held)) in
        faults
            .into_iter()
            .cartesian_product([(5, 360), (100, 360), (700, 360)])
    {
        let world = World::new(&[("cart", 100..100 + seconds)]);
        world.save("busy", json!({ "above": 0 })).await;
        let _node = world.start("a");
        world.at(50, fault).await;
        world.at(1000, |it| *it = Conditions::default()).await;
        world.until(1400).await;
        let periods = world.managed_periods().into_iter();
        let (_, periods) = periods
            .filter(|it| it.0["service"] == "cart")
            .exactly_one()
            .unwrap();
        let end = (periods[0].end - ORIGIN) / SECOND - 1000;
        assert!(
            periods.len() == 1 && (held..held + 10).contains(&end),
            "{seconds} s: {end}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_an_owner_lacked_or_that_was_misspelt_hears_all() {
    let missing: [&[_]; 2] = [&[], &["http://chat.test/misspelt"]];
    for urls in missing {
        let world = World::new(&[
            ("before", 0..20),
            ("brief", 150..170),
            ("lasting", 200..900),
        ]);
        world.at(0, |it| it.receivers_are_down = true).await;
        world.save("busy", json!({ "above": 1 })).await;
        for (urls, until) in [(&[WEBHOOK][..], 100), (urls, 300)] {
            let _node = world.start_with("a", 1 << 20, urls);
            world.until(until).await;
        }
        world.at(301, |it| it.receivers_are_down = false).await;
        let _node = world.start("a");
        world.until(330).await;
        let expected = "firing busy before, resolved busy before, firing busy brief, resolved busy brief, firing busy lasting";
        assert_eq!(world.heard().join(", "), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_too_large_is_made_smaller() {
    for bytes_max in [5000, 1000] {
        let world = World::new(&["a", "b", "c", "d", "e"].map(|it| (it, 0..900)));
        world
            .at(0, |it| it.request_bytes_max = Some(bytes_max))
            .await;
        world
            .save(
                "busy",
                json!({ "above": 1, "description": "d".repeat(2000) }),
            )
            .await;
        let _node = world.start("a");
        world.until(40).await;
        assert_eq!((world.heard().len(), world.managed().len()), (5, 5));
    }
}

#[tokio::test(start_paused = true)]
async fn a_webhook_that_was_down_hears_every_one_of_many_firings() {
    let burst = |number: i64| {
        (
            &*number.to_string().leak(),
            number % 3 * 50..number % 3 * 50 + 1,
        )
    };
    let world = World::new(&(0..10_500).map(burst).collect_vec());
    world.at(0, |it| it.receivers_are_down = true).await;
    world.save("busy", json!({ "above": 0 })).await;
    let _node = world.start_with("a", 64 << 20, &[WEBHOOK]);
    world.at(170, |it| it.receivers_are_down = false).await;
    world.until(190).await;
    assert_eq!(world.heard().iter().unique().count(), 21_000);
}

#[tokio::test(start_paused = true)]
async fn no_label_is_empty_and_a_field_replaces_none_of_the_rules() {
    let world = World::new(&["", "(empty)", "shop"].map(|it| (it, 0..900)));
    world
        .save(
            "busy",
            json!({ "above": 1, "labels": { "service": "shop" } }),
        )
        .await;
    let _node = world.start("a");
    world.until(40).await;
    assert_eq!(world.managed(), ["shop"; 3]);
    assert_eq!(
        world
            .managed_by("field_service")
            .iter()
            .filter(|it| !it.is_empty())
            .unique()
            .count(),
        3
    );
}

#[tokio::test(start_paused = true)]
async fn a_start_that_is_delivered_late_has_its_own_windows_value() {
    let world = World::new(&[("cart", 100..900)]);
    world.save("busy", json!({ "above": 5 })).await;
    let _node = world.start("a");
    world.at(50, |it| it.receivers_are_down = true).await;
    world.at(200, |it| it.receivers_are_down = false).await;
    world.until(210).await;
    let received = world.received.lock();
    let first = received
        .iter()
        .map(|it| &it.2.get("alerts").unwrap_or(&it.2)[0]);
    let said = json!({ "value": "10", "summary": "10 is above 5, over 30s" });
    assert_eq!(first.map(|it| &it["annotations"]).collect_vec(), [&said; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_dead_receiver_keeps_no_alert_from_the_others_and_is_shown() {
    let burst = |it: i64| (&*it.to_string().leak(), 100 + 20 * it..101 + 20 * it);
    let world = World::new(&(0..200).map(burst).chain([("early", 0..80)]).collect_vec());
    world.conditions.lock().backlog_fault = Some(BacklogFault::AllAreRefused);
    world.save("busy", json!({ "above": 0 })).await;
    let _node = world.start_with("a", 50_000, &[WEBHOOK, "http://chat.test/other"]);
    world.at(50, |it| it.webhook_is_down = true).await;
    world.until(4300).await;
    let heard = world.heard();
    assert_eq!(
        heard
            .iter()
            .filter(|it| it.starts_with("resolved busy"))
            .count(),
        201
    );
    assert_eq!(
        heard
            .iter()
            .filter(|it| it.ends_with("Failed"))
            .collect_vec(),
        ["firing StratumRuleFailed"]
    );
    assert_eq!(
        world.status().await["delivery_error"],
        "Webhook: it answered 503 Service Unavailable"
    );

    world.received.lock().clear();
    world.conditions.lock().webhook_is_down = false;
    world.until(4400).await;
    for owed in [
        "resolved busy early",
        "firing busy 199",
        "firing StratumRuleFailed",
    ] {
        assert!(world.heard().contains(&owed.into()), "{owed}");
    }
    let status = world.status().await;
    assert_eq!(
        json!([status["state"], status["delivery_error"]]),
        json!(["ok", null])
    );
}

#[tokio::test(start_paused = true)]
async fn an_alert_lapses_in_alertmanager_after_ten_minutes_without_a_query_node() {
    let world = World::new(&[("cart", 0..9000)]);
    world.save("busy", json!({ "above": 5 })).await;
    let node = world.start("a");
    world.until(100).await;
    assert_eq!(world.managed(), ["cart"]);
    drop(node);
    world.until(660).await;
    assert_eq!(world.managed(), ["cart"]);
    world.until(710).await;
    assert!(world.managed().is_empty());
    let _node = world.start("a");
    world.until(720).await;
    assert_eq!(world.managed(), ["cart"]);
}

#[tokio::test(start_paused = true)]
async fn a_receiver_hears_every_alert_however_large_its_backlog_grew() {
    for is_restarted in [false, true] {
        let burst = |it: i64| (&*it.to_string().leak(), 100 + 20 * it..101 + 20 * it);
        let again = [("0", 4200..9000), ("early", 0..80)];
        let world = World::new(&(0..200).map(burst).chain(again).collect_vec());
        world.save("busy", json!({ "above": 0 })).await;
        let start = |address| world.start_with(address, 50_000, &[WEBHOOK, ALERTMANAGER]);
        let mut _node = start("a");
        world.at(50, |it| it.receivers_are_down = true).await;
        world.until(4300).await;
        assert!(world.status().await["delivery_error"].is_string());
        if is_restarted {
            _node = start("b");
        }
        world.at(4350, |it| it.receivers_are_down = false).await;
        world.until(5000).await;

        let heard = world.heard();
        assert_eq!(
            heard.iter().filter(|it| it.starts_with("firing")).count(),
            202
        );
        let last_words = world
            .notices()
            .into_iter()
            .rev()
            .unique_by(|it| it["labels"].clone());
        let (firing, over): (Vec<_>, Vec<_>) = last_words.partition(|it| it["status"] == "firing");
        assert_eq!(
            (&firing[0]["labels"]["service"], over.len()),
            (&json!("0"), 200)
        );
        let periods = world.managed_periods();
        let is_held =
            |it: &&Vec<std::ops::Range<i64>>| it.iter().any(|it| it.end - it.start >= 60 * SECOND);
        assert_eq!(periods.values().filter(is_held).count(), 201);
        assert_eq!(world.managed(), ["0"]);
        assert_eq!(objects::list(&world.bucket).await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_nodes_old_end_hides_no_brief_alert_from_alertmanager() {
    let world = World::new(&[("cart", 20..60), ("cart", 120..121)]);
    for number in 0..12 {
        let rule = json!({ "window": "10s", "above": 0 });
        world.save(&format!("r{number}"), rule).await;
    }
    let _nodes = ["a", "b"].map(|it| world.start(it));
    world.at(75, |it| it.receivers_are_down = true).await;
    world.until(100).await;
    world.paused.lock().insert("b".into());
    world.at(101, |it| it.receivers_are_down = false).await;
    world.at(141, |it| it.cut_off = ["b".into()].into()).await;
    assert_eq!(world.managed(), ["cart"; 12]);
    world.paused.lock().clear();
    world.until(149).await;
    assert!(world.managed() == ["cart"; 12], "its hold is cut short");
    world.at(150, |it| it.cut_off.clear()).await;
    world.until(560).await;
    assert!(world.managed().is_empty());
}

const OTHER: &str = "http://chat.test/other";

/// From second 100 on, a new group fires briefly every 20 s, and the first of two webhooks refuses all.
pub(super) async fn with_a_dead_webhook(
    more: &[(&'static str, Range<i64>)],
) -> (Arc<World>, Process) {
    let burst = |it: i64| (&*it.to_string().leak(), 100 + 20 * it..101 + 20 * it);
    let world = World::new(&(0..200).map(burst).chain(more.to_vec()).collect_vec());
    let rule = json!({ "query": "| stats count() by user", "above": 0 });
    world.save("busy", rule).await;
    let node = world.start_with("a", 50_000, &[WEBHOOK, OTHER]);
    world.at(50, |it| it.webhook_is_down = true).await;
    (world, node)
}

fn count_heard(world: &World, line: &str) -> usize {
    world.heard().iter().filter(|it| *it == line).count()
}

#[tokio::test(start_paused = true)]
async fn both_a_sound_and_a_dead_receiver_hear_all_whatever_befalls_one_write_of_a_backlog() {
    for fault in [
        None,
        Some(BacklogFault::Refused),
        Some(BacklogFault::ReplyIsLost),
    ] {
        let (world, _node) = with_a_dead_webhook(&[]).await;
        world.conditions.lock().backlog_fault = fault;
        for until in [4300, 4400] {
            world.until(until).await;
            let counts = ["firing busy", "resolved busy"].map(|it| count_heard(&world, it));
            assert_eq!(
                (counts, world.heard().len()),
                ([200; 2], 400),
                "{fault:?} {until}"
            );
            world.received.lock().clear();
            world.conditions.lock().webhook_is_down = false;
        }
        assert_eq!(world.conditions.lock().backlog_fault, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_fails_if_a_full_bucket_refuses_its_backlog_and_the_sound_receiver_hears_all() {
    let (world, _node) = with_a_dead_webhook(&[]).await;
    world.conditions.lock().bucket_is_full = true;
    world.until(4300).await;
    let lines = ["firing busy", "resolved busy", "firing StratumRuleFailed"];
    assert_eq!(lines.map(|it| count_heard(&world, it)), [200, 200, 1]);
    let failure = world.status().await["firing"][0]["summary"].to_string();
    assert!(failure.contains("will never hear"), "{failure}");
}

#[tokio::test(start_paused = true)]
async fn a_backlog_waits_for_the_state_that_says_what_fires_again() {
    let (world, node) = with_a_dead_webhook(&[("0", 4200..9000)]).await;
    world.until(4300).await;
    // The webhook gets the state's alerts, and the node stops before it gets the backlog.
    let paths = objects::list(&world.bucket)
        .await
        .unwrap()
        .into_keys()
        .collect_vec();
    let [backlog, .., shard] = &paths[..] else {
        panic!("{paths:?}")
    };
    world.bucket.fail_only(backlog.as_ref());
    world.at(4300, |it| it.webhook_is_down = false).await;
    world.until(4320).await;
    node.stop().await;
    world.bucket.fail_only(shard.as_ref());
    let _node = world.start_with("a", 50_000, &[WEBHOOK, OTHER]);
    world.until(4335).await;
    world.bucket.fail_only("nothing");
    world.until(4400).await;
    let notices = world.notices();
    let last = notices.iter().rfind(|it| it["labels"]["user"] == "0");
    assert_eq!(last.unwrap()["status"], "firing");
    assert_eq!(objects::list(&world.bucket).await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lacks_a_receiver_keeps_however_many_alerts_for_it() {
    let (world, node) = with_a_dead_webhook(&[]).await;
    world.until(1000).await;
    node.stop().await;
    let node = world.start_with("b", 50_000, &[OTHER]);
    world.until(4300).await;
    node.stop().await;
    world.received.lock().clear();
    world.conditions.lock().webhook_is_down = false;
    let _node = world.start_with("a", 50_000, &[WEBHOOK, OTHER]);
    world.until(4400).await;
    assert_eq!(
        (count_heard(&world, "firing busy"), world.heard().len()),
        (200, 400)
    );
}

#[tokio::test(start_paused = true)]
async fn a_backlog_that_the_bucket_does_not_give_or_delete_holds_up_no_other() {
    for is_readable in [false, true] {
        let (world, _node) = with_a_dead_webhook(&[]).await;
        world.until(4300).await;
        let first = objects::list(&world.bucket)
            .await
            .unwrap()
            .into_keys()
            .next();
        match is_readable {
            true => world.bucket.refuse_deletes(),
            false => world.bucket.fail_only(first.unwrap().as_ref()),
        }
        world.received.lock().clear();
        world.conditions.lock().webhook_is_down = false;
        world.until(4600).await;
        assert!(count_heard(&world, "firing busy") > 150, "{is_readable}");
        let error = world.status().await["delivery_error"].take();
        assert_eq!(error.is_null(), is_readable, "{error}");
        world.bucket.fail_only("nothing");
        world.until(4700).await;
        assert_eq!(count_heard(&world, "firing busy"), 200, "{is_readable}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_receiver_is_told_how_many_alerts_neither_memory_nor_the_bucket_took() {
    let (world, _node) = with_a_dead_webhook(&[]).await;
    world.conditions.lock().bucket_is_full = true;
    world.until(4300).await;
    world.received.lock().clear();
    *world.conditions.lock() = Conditions::default();
    world.until(4500).await;
    let lost = 200 - count_heard(&world, "firing busy");
    let told = format!("will never hear of {lost} alerts");
    assert!(lost > 0 && json!(world.notices()).to_string().contains(&told));
}

#[tokio::test(start_paused = true)]
async fn a_slow_alertmanager_holds_each_of_many_finished_alerts_for_six_minutes() {
    let world = World::new(&Vec::from_iter(
        (0..2000).map(|it| (&*it.to_string().leak(), 100..101)),
    ));
    world
        .save("busy", json!({ "above": 0, "window": "10s" }))
        .await;
    let _node = world.start_with("a", 64 << 20, &[ALERTMANAGER]);
    world.at(50, |it| it.receivers_are_down = true).await;
    world
        .at(200, |it| {
            (it.receivers_are_down, it.reply_seconds) = (false, 1)
        })
        .await;
    world.until(555).await;
    assert_eq!(world.managed().len(), 2000);
    world.until(600).await;
    assert!(world.managed().is_empty());
}

#[tokio::test(start_paused = true)]
async fn alertmanager_hears_an_end_that_a_long_outage_has_delayed() {
    let world = World::new(&[("cart", 0..1000)]);
    world.save("busy", json!({ "above": 5 })).await;
    let _node = world.start("a");
    world.at(1000, |it| it.is_stale = true).await;
    world.until(2000).await;
    assert!(world.managed().contains(&"cart".into()));
    world
        .at(2000, |it| (it.is_stale, it.search_seconds) = (false, 1))
        .await;
    world.until(2300).await;
    assert!(!world.managed().contains(&"cart".into()));
}

#[tokio::test(start_paused = true)]
async fn a_description_is_filled_in_and_a_stored_rule_with_other_templates_still_pages() {
    let world = World::new(&[("cart", -99..900)]);
    let description = "{{ $labels.service }} has {{ $value }}, or {{ $value | humanize }}";
    let rule = json!({ "above": 5, "description": description });
    world.save("busy", rule).await;
    let _node = world.start("a");
    world.until(20).await;
    let received = world.received.lock();
    let first = received
        .iter()
        .map(|it| &it.2.get("alerts").unwrap_or(&it.2)[0]);
    let said = first
        .map(|it| &it["annotations"]["description"])
        .collect_vec();
    assert_eq!(said, ["cart has 30, or {{ $value | humanize }}"; 2]);
}

/// The seconds at which Alertmanager was told that an alert is over.
fn ends_heard_by_alertmanager(world: &World) -> Vec<i64> {
    let received = world.received.lock();
    let ends = received.iter().filter(|(_, at, body)| {
        let mut alerts = body.as_array().into_iter().flatten();
        alerts.any(|it| it["labels"]["service"] == "cart" && time_of(&it["endsAt"]) <= *at)
    });
    ends.map(|it| (it.1 - ORIGIN) / SECOND).collect()
}

#[tokio::test(start_paused = true)]
async fn alertmanager_hears_an_end_for_five_minutes_whichever_of_the_two_restarts() {
    for fault in [
        "none",
        "the node dies",
        "the rule goes",
        "the receiver is down",
    ] {
        let world = World::new(&[("cart", 0..100)]);
        world.save("busy", json!({ "above": 5 })).await;
        let mut node = Some(world.start("a"));
        world.until(200).await;
        match fault {
            "the node dies" => node = node.map(drop).map(|()| world.start("b")),
            "the rule goes" => world.delete("busy").await,
            "the receiver is down" => world.conditions.lock().receivers_are_down = true,
            _ => {}
        }
        world.at(900, |it| it.receivers_are_down = false).await;
        world.until(2000).await;
        let ends = ends_heard_by_alertmanager(&world);
        let (&first, &last) = ends.first().zip(ends.last()).unwrap();
        assert!((first + 300..950).contains(&last), "{fault}: {ends:?}");
        let gaps = ends.iter().tuple_windows().filter(|(a, b)| *b - *a > 45);
        assert_eq!(gaps.count(), usize::from(last >= 900), "{fault}: {ends:?}");
        assert_eq!(world.heard(), ["firing busy cart", "resolved busy cart"]);
        drop(node);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_end_does_not_end_the_next_alert_of_its_group() {
    let world = World::new(&[("cart", 0..100), ("cart", 200..900)]);
    world.save("busy", json!({ "above": 5 })).await;
    let _node = world.start("a");
    world.until(800).await;
    assert!(
        ends_heard_by_alertmanager(&world)
            .iter()
            .all(|it| *it < 222)
    );
    assert_eq!(world.managed(), ["cart"]);
}

#[tokio::test(start_paused = true)]
async fn repeated_ends_take_no_memory_from_new_alerts() {
    let burst = |it: i64| (&*it.to_string().leak(), 100 + 5 * it..101 + 5 * it);
    let world = World::new(&(0..200).map(burst).collect_vec());
    world.save("busy", json!({ "above": 0 })).await;
    let _node = world.start_with("a", 50_000, &[WEBHOOK, ALERTMANAGER]);
    world.until(1200).await;
    let heard = world.heard();
    assert!(heard.len() == 400 && heard.iter().all(|it| it.contains("busy")));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_backlog_raises_a_failure() {
    use object_store::ObjectStoreExt;

    let (world, _node) = with_a_dead_webhook(&[]).await;
    world.until(4300).await;
    let paths = async || objects::list(&world.bucket).await.unwrap();
    let first = paths().await.into_keys().next().unwrap();
    world.bucket.put(&first, "{\"rul".into()).await.unwrap();
    world.conditions.lock().webhook_is_down = false;
    world.until(4500).await;
    let mut failures = world.notices();
    failures.retain(|it| it["labels"]["alertname"] == "StratumRuleFailed");
    assert_eq!(failures.len(), 4, "a start and an end for each webhook");
    let summary = failures[0]["annotations"]["summary"].as_str().unwrap();
    assert!(summary.contains(first.as_ref()), "{summary}");
    assert_eq!(paths().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_kill_that_loses_a_receipt_holds_an_alert_only_if_alertmanager_never_had_it() {
    for (has_it, restarted) in [true, false]
        .into_iter()
        .cartesian_product([125, 169, 170, 300])
    {
        // Its start is due at second 120, and its end at 170.
        let world = World::new(&[("cart", 100..130)]);
        world.save("busy", json!({ "above": 5 })).await;
        let node = world.start("a");
        world.at(50, |it| it.receivers_are_down = !has_it).await;
        while world.managed().is_empty() && world.second() < 121 {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        drop(node);
        world
            .at(restarted, |it| it.receivers_are_down = false)
            .await;
        let _node = world.start("b");
        world.until(900).await;
        let periods = world.managed_periods().into_values().flatten();
        let end = (periods.exactly_one().unwrap().end - ORIGIN) / SECOND;
        let expected = match (has_it, restarted) {
            (true, _) => restarted.max(170),
            (false, 125) => restarted + 50,
            (false, _) => restarted + 360,
        } as i64;
        assert!(
            (expected..expected + 3).contains(&end),
            "{has_it} {restarted}: {end}"
        );
    }
}
