//! Every window is evaluated with all its rows, or the rule says that it was not.

use super::*;

#[tokio::test(start_paused = true)]
async fn late_records_fire_once_however_late_and_in_however_many_parts() {
    for (hold, stored) in ["0s", "40s"]
        .into_iter()
        .cartesian_product([150, 175, 190, 400, 3000])
    {
        let world = World::new(&[]);
        let parts = [
            (130..160, stored),
            (100..130, stored + 12),
            (120..121, stored + 90),
        ];
        let parts = parts.map(|(seconds, stored)| Lines {
            service: "cart",
            seconds,
            stored,
        });
        world.lines.lock().extend(parts);
        world.save("busy", json!({ "above": 5, "for": hold })).await;
        let _node = world.start("a");
        world.until(stored as u64 + 300).await;
        let mut heard = world.heard();
        // Parts that were stored by the time that it was raised have it sent again at once, with an earlier start.
        if let [first, again, _] = &world.notices()[..] {
            let received = world.received.lock();
            let sent = |notice: &Value| received.iter().find(|it| it.2["alerts"][0] == *notice);
            let pause = sent(again).unwrap().1 - sent(first).unwrap().1;
            assert!(time_of(&again["startsAt"]) < time_of(&first["startsAt"]));
            assert!(pause < 6 * stratum_model::SECOND, "for {hold}, at {stored}");
            heard.dedup();
        }
        let expected = ["firing busy cart", "resolved busy cart"];
        assert_eq!(heard, expected, "for {hold}, at {stored}");
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_come_late_while_no_node_runs_fire() {
    // After ten minutes, the catalog no longer says what has arrived.
    for restart in [400, 2000] {
        let world = World::new(&[]);
        world.lines.lock().push(Lines {
            service: "cart",
            seconds: 100..130,
            stored: 350,
        });
        world.save("busy", json!({ "above": 5 })).await;
        let node = world.start("a");
        world.until(300).await;
        node.stop().await;
        world.until(restart).await;
        let _node = world.start("b");
        world.until(restart + 30).await;
        assert_eq!(world.heard(), ["firing busy cart"]);
        // Its end is held for a period and 30 s.
        world.until(restart + 30 + 40).await;
        assert_eq!(world.heard(), ["firing busy cart", "resolved busy cart"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_whose_records_all_come_late_is_watched_for_silence() {
    let world = World::new(&[("cart", -999..9000)]);
    world.lines.lock().push(Lines {
        service: "job",
        seconds: 100..130,
        stored: 700,
    });
    world
        .save(
            "quiet",
            json!({ "no_data": true, "window": "10m", "every": "10m" }),
        )
        .await;
    let _node = world.start("a");
    world.until(1300).await;
    assert_eq!(world.heard(), ["firing quiet job"]);
}

#[tokio::test(start_paused = true)]
async fn no_window_is_lost_however_long_searches_time_out() {
    for overloaded_until in [330, 900, 5000] {
        let world = World::new(&[("cart", 100..130)]);
        world.save("busy", json!({ "above": 5 })).await;
        let _node = world.start("a");
        world.at(50, |it| it.search_seconds = 30).await;
        world.at(overloaded_until, |it| it.search_seconds = 0).await;
        world.until(overloaded_until + 100).await;
        let expected = "firing StratumRuleFailed, resolved StratumRuleFailed, firing busy cart, resolved busy cart";
        assert_eq!(world.heard().join(", "), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn an_overload_does_not_end_a_late_alert_that_is_being_replayed() {
    for overloaded in (410..480).step_by(3) {
        let world = World::new(&[("cart", 140..200)]);
        world.lines.lock().push(Lines {
            service: "cart",
            seconds: 100..140,
            stored: 400,
        });
        world
            .save("busy", json!({ "above": 5, "for": "40s" }))
            .await;
        let _node = world.start("a");
        world.at(390, |it| it.search_seconds = 3).await;
        world.at(overloaded, |it| it.search_seconds = 30).await;
        world.at(700, |it| it.search_seconds = 0).await;
        world.until(900).await;
        let mut notices = world.notices();
        notices.retain(|it| it["labels"]["service"] == "cart" && it["status"] == "resolved");
        let ends = notices
            .iter()
            .map(|it| (time_of(&it["endsAt"]) - ORIGIN) / stratum_model::SECOND);
        assert_eq!(ends.collect_vec(), [230], "{overloaded}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_service_with_too_many_groups_fails_its_own_rule_and_its_own_windows() {
    let world = World::new(&[("web", 100..200), ("cart", 120..150)]);
    world.at(0, |it| it.too_large = Some("web")).await;
    for name in ["cart", "pay", "web"] {
        let query = format!("service:{name} | stats count()");
        world
            .save(name, json!({ "query": query, "above": 5 }))
            .await;
    }
    let _node = world.start("a");
    world.until(150).await;
    assert_eq!(world.managed_by("rule"), ["-", "web"]);
    world.until(300).await;
    assert!(world.managed().is_empty());
    world.until(21_000).await;
    let last = world.statuses().await[2]["history"][0]["summary"].take();
    assert!(last.as_str().unwrap().contains("were skipped"), "{last}");
}

#[tokio::test(start_paused = true)]
async fn windows_that_are_too_old_after_an_outage_are_named() {
    let world = World::new(&[]);
    world.save("busy", json!({ "above": 5 })).await;
    let node = world.start("a");
    world.until(55).await;
    node.stop().await;
    world.until(10_205).await;
    let _node = world.start("a");
    world.until(10_300).await;
    let summary = world.notices()[0]["annotations"]["summary"].to_string();
    assert!(
        summary.contains("T00:00:50") && summary.contains("T00:03:00"),
        "{summary}"
    );
}

#[tokio::test(start_paused = true)]
async fn rows_that_have_expired_are_not_taken_for_silence() {
    for (is_killed, stopped, expected) in [
        (false, 180, ""),
        (true, 180, ""),
        (
            true,
            20,
            "firing StratumRuleFailed, resolved StratumRuleFailed",
        ),
    ] {
        let world = World::new(&[("cart", -99..900)]);
        world.at(0, |it| it.retention_seconds = Some(70)).await;
        world
            .save("quiet", json!({ "no_data": true, "below": 25 }))
            .await;
        let node = world.start("a");
        world.until(stopped).await;
        match is_killed {
            true => drop(node),
            false => node.stop().await,
        }
        world.until(180).await;
        let _node = world.start("a");
        world.until(300).await;
        assert_eq!(world.heard().join(", "), expected);
    }
}

/// A healthy service loses most of its past lines, and then a late line of another has those windows evaluated again.
async fn heard_after_a_removal(
    is_purged: bool,
    is_ratio: bool,
    late: std::ops::Range<i64>,
) -> Vec<String> {
    let world = World::new(&[
        ("cart", -99..900),
        ("cart", 300..900),
        ("cart", -99..300),
        ("pay", -99..900),
        ("pay", -99..900),
    ]);
    world.conditions.lock().is_ratio = is_ratio;
    world.save("odd", json!({ "below": 40, "above": 70 })).await;
    let _node = world.start("a");
    world.until(400).await;
    match is_purged {
        true => world.conditions.lock().purged = Some((world.lines.lock().remove(2).seconds, 400)),
        false => world.conditions.lock().retention_seconds = Some(212),
    }
    world.lines.lock().push(Lines {
        service: "pay",
        seconds: late,
        stored: 410,
    });
    world.until(600).await;
    world.heard()
}

#[tokio::test(start_paused = true)]
async fn windows_that_have_lost_rows_fire_only_for_what_their_late_rows_show() {
    for is_purged in [true, false] {
        assert_eq!(
            heard_after_a_removal(is_purged, false, 205..206).await,
            [""; 0]
        );
        let heard = heard_after_a_removal(is_purged, false, 205..260).await;
        assert_eq!(heard, ["firing odd pay", "resolved odd pay"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_ratio_that_has_lost_rows_is_evaluated_on_what_is_left() {
    let heard = heard_after_a_removal(true, true, 205..206).await;
    assert_eq!(heard, ["firing odd cart", "resolved odd cart"]);
    let heard = heard_after_a_removal(true, true, 205..260).await;
    assert!(heard.contains(&"firing odd pay".into()), "{heard:?}");
}

/// One alert has begun and ended, and has said that its window had lost rows.
#[track_caller]
fn check_caveat(world: &World) {
    let (start, _end) = world.notices().into_iter().collect_tuple().unwrap();
    let summary = start["annotations"]["summary"].as_str().unwrap();
    assert!(
        summary.ends_with(super::edit_simulation::CAVEAT),
        "{summary}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_purge_fails_only_the_rules_that_read_its_rows_in_a_window_that_was_due() {
    for (services, asked_at, fails) in [
        (json!(null), 190, true),
        (json!(["cart"]), 190, true),
        (json!(["pay", "ca*"]), 190, true),
        (json!(["*rt"]), 190, true),
        (json!(["car", "pay*"]), 190, false),
        (json!(null), 60, false),
    ] {
        let world = World::new(&[("pay", -99..900)]);
        let rule = json!({ "window": "1h", "above": 9000, "services": services });
        world.save("busy", rule).await;
        let node = world.start("a");
        world.until(100).await;
        node.stop().await;
        world
            .at(200, |it| it.purged = Some((50..51, asked_at)))
            .await;
        let _node = world.start("a");
        world.until(300).await;
        let has_failed = world
            .heard()
            .iter()
            .any(|it| it.contains("StratumRuleFailed"));
        assert_eq!(has_failed, fails, "{services} {asked_at}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_ratio_that_a_purge_has_tripped_says_so() {
    let world = World::new(&[("cart", -99..900), ("cart", 300..900), ("cart", -99..300)]);
    world.conditions.lock().is_ratio = true;
    world.save("odd", json!({ "below": 40 })).await;
    let _node = world.start("a");
    world.until(400).await;
    world.conditions.lock().purged = Some((world.lines.lock().remove(2).seconds, 400));
    world.lines.lock().push(Lines {
        service: "cart",
        seconds: 205..206,
        stored: 410,
    });
    world.until(600).await;
    check_caveat(&world);
}

#[tokio::test(start_paused = true)]
async fn a_retention_rule_concerns_only_the_rules_that_read_its_rows() {
    use stratum_model::Selector::{Level, Service};

    let service = |pattern: &str| Service(pattern.split('*').map(String::from).collect());
    for (selector, filter, is_concerned) in [
        (service("chatty"), "service:pay", false),
        (service("chat*"), "service:pay", false),
        (service("chatty"), "service:pa*", false),
        (service("chat*"), "service:pa*", false),
        (service("*-eu"), "service:*ay", false),
        (service("p*"), "service:pa*", true),
        (service("pa*"), "service:*y", true),
        (Level("debug".into()), "service:pay level:error", false),
        (Level("debug".into()), "service:pay", true),
        (service("p*"), "service:pay", true),
        (service("chatty"), "", true),
    ] {
        let world = World::new(&[("pay", -99..150), ("pay", 200..900)]);
        world.conditions.lock().retention_rule = Some((selector, 60));
        let query = format!("{filter} | stats count() by service");
        world
            .save("quiet", json!({ "query": query, "below": 1 }))
            .await;
        let node = world.start("a");
        world.until(100).await;
        node.stop().await;
        world.until(300).await;
        let _node = world.start("a");
        world.until(400).await;
        let expected = match is_concerned {
            true => ["firing StratumRuleFailed", "resolved StratumRuleFailed"],
            false => ["firing quiet pay", "resolved quiet pay"],
        };
        assert_eq!(world.heard(), expected, "{filter}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_span_has_the_windows_evaluated_again_whose_rows_it_can_make_match() {
    for (signal, term) in [("logs", "in_trace"), ("spans", "under")] {
        let world = World::new(&[]);
        world.conditions.lock().waits_for_spans = true;
        world.lines.lock().push(Lines {
            service: "pay",
            seconds: 200..201,
            stored: 300,
        });
        let query = format!("{term}:(status:error) | stats count() by service");
        let rule = json!({ "query": query, "signal": signal, "above": 0 });
        world.save("failed", rule).await;
        let _node = world.start("a");
        world.until(400).await;
        assert_eq!(world.heard(), ["firing failed pay", "resolved failed pay"]);
    }
}

/// Of a rule on the logs of failed traces, after a purge of spans that began a minute before some of them.
async fn check_a_purge_of_spans(limit: Value, change: fn(&mut Vec<Lines>)) {
    let world = World::new(&[("pay", -99..200), ("pay", 230..900), ("pay", 200..230)]);
    world.conditions.lock().waits_for_spans = true;
    let mut rule = limit;
    rule["query"] = "in_trace:(status:error) | stats count() by service".into();
    world.save("failed", rule).await;
    let _node = world.start("a");
    world.at(400, |it| it.purged = Some((140..170, 400))).await;
    change(&mut world.lines.lock());
    world.lines.lock().push(Lines {
        service: "web",
        seconds: 410..410,
        stored: 410,
    });
    world.until(600).await;
    check_caveat(&world);
}

#[tokio::test(start_paused = true)]
async fn a_relation_that_a_purge_of_spans_takes_below_its_limit_says_so() {
    check_a_purge_of_spans(json!({ "below": 20 }), |it| _ = it.pop()).await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_of_other_spans_hides_no_dip_from_a_relation() {
    let world = World::new(&[("pay", -99..200), ("pay", 230..900)]);
    world.conditions.lock().waits_for_spans = true;
    let query = "in_trace:(status:error) | stats count() by service";
    let rule = json!({ "query": query, "services": ["pay"], "below": 20 });
    world.save("failed", rule).await;
    let node = world.start("a");
    world.until(150).await;
    node.stop().await;
    world.at(400, |it| it.purged = Some((10..11, 400))).await;
    let _node = world.start("a");
    world.until(500).await;
    assert_eq!(world.heard(), ["firing failed pay", "resolved failed pay"]);
}

#[tokio::test(start_paused = true)]
async fn a_negated_relation_that_a_purge_of_spans_trips_says_so() {
    // Under a negation, it is the loss of a span that makes rows match.
    check_a_purge_of_spans(json!({ "above": 40 }), |it| it.push(it[2].clone())).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_burst_fires_and_ends_though_all_later_windows_have_lost_rows() {
    let world = World::new(&[]);
    world.lines.lock().push(Lines {
        service: "pay",
        seconds: 100..110,
        stored: 410,
    });
    world.save("busy", json!({ "above": 5 })).await;
    let _node = world.start("a");
    world.at(400, |it| it.purged = Some((50..900, 400))).await;
    world.until(500).await;
    assert_eq!(world.heard(), ["firing busy pay", "resolved busy pay"]);
    assert_eq!(
        time_of(&world.notices()[1]["endsAt"]),
        ORIGIN + 140 * stratum_model::SECOND
    );
}

#[tokio::test(start_paused = true)]
async fn late_records_from_before_a_rules_last_20_000_alerts_fail_it() {
    for (late, name) in [(100, "StratumRuleFailed"), (220, "busy late")] {
        let burst = |it: i64| {
            (
                &*(it % 4000).to_string().leak(),
                100 + it / 4000 * 20..101 + it / 4000 * 20,
            )
        };
        let world = World::new(&(0..28_000).map(burst).collect_vec());
        for service in ["late", "0"] {
            world.lines.lock().push(Lines {
                service,
                seconds: late..late + 1,
                stored: 300,
            });
        }
        world
            .save("busy", json!({ "above": 0, "window": "10s" }))
            .await;
        let _node = world.start_with("a", 256 << 20, &[WEBHOOK]);
        world.until(290).await;
        world.received.lock().clear();
        world.until(400).await;
        assert_eq!(
            world.heard(),
            ["firing", "resolved"].map(|it| format!("{it} {name}"))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_before_a_kill_fails_no_rule_that_had_evaluated_its_windows() {
    let world = World::new(&[("cart", -99..900)]);
    world.save("quiet", json!({ "below": 1 })).await;
    let node = world.start("a");
    world.at(150, |it| it.purged = Some((100..101, 150))).await;
    world.until(155).await;
    drop(node);
    world.until(170).await;
    let _node = world.start("b");
    world.until(300).await;
    assert_eq!(world.heard(), [""; 0]);
}
