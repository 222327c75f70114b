//! What receivers hear.

use stratum_model::SECOND;

use super::*;

#[tokio::test(start_paused = true)]
async fn alertmanager_holds_a_late_alert_for_its_length_and_then_hears_its_end() {
    let faults: [fn(&mut Conditions); 3] = [
        |it| it.is_stale = true,
        |it| it.receivers_are_down = true,
        |it| it.replies_are_lost = true,
    ];
    for (fault, (seconds, held)) in
        faults
            .into_iter()
            .cartesian_product([(5, 60), (100, 120), (700, 360)])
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
    // No backlog is then moved into the bucket.
    world.conditions.lock().is_at_level_1 = true;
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
#[should_panic(expected = "the alert has lapsed")]
async fn known_issue_alertmanager_ends_an_alert_while_no_query_node_runs() {
    let world = World::new(&[("cart", 0..9000)]);
    world.save("busy", json!({ "above": 5 })).await;
    let node = world.start("a");
    world.until(100).await;
    assert_eq!(world.managed(), ["cart"]);
    drop(node);
    world.until(900).await;
    assert_eq!(world.managed(), ["cart"], "the alert has lapsed");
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
        let (library, values) = (world.library(), ["secret".to_owned()]);
        let tenant = stratum_model::Tenant::default();
        (crate::erase(&library, &tenant, &values, None, world.now()).await).unwrap();
        for second in [4300, 4400] {
            world.until(second).await;
            for path in crate::stored::list(&world.bucket).await.unwrap().keys() {
                let found = crate::stored::read(&world.bucket, path).await.unwrap();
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
        assert_eq!(crate::stored::list(&world.bucket).await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "its hold is cut short")]
async fn known_issue_a_cut_off_nodes_old_end_hides_a_brief_alert_from_alertmanager() {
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
}
