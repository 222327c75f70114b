//! A rule's state belongs to its name.

use std::sync::Arc;

use super::*;
use crate::store::objects;

#[tokio::test(start_paused = true)]
async fn a_dead_service_fires_on_through_an_edit_unless_that_excludes_it() {
    let query = |filter| format!("{filter} | stats count() by service");
    for (field, value, goes_on) in [
        ("window", "1m".into(), true),
        ("every", "7s".into(), true),
        ("every", "1h".into(), true),
        ("delay", "3s".into(), true),
        ("query", query("-service:batch"), true),
        ("query", query("service:pay"), true),
        ("query", query("-service:pay"), false),
        ("query", query("service:cart"), false),
    ] {
        // With a short retention, no search can find the service's last rows.
        for retention in [None, Some(100)] {
            let world = World::new(&[("cart", -99..900), ("pay", -99..50)]);
            world.at(0, |it| it.retention_seconds = retention).await;
            world.save("quiet", json!({ "below": 1 })).await;
            let _nodes = ["a", "b", "c"].map(|it| world.start(it));
            world.until(200).await;
            world
                .save("quiet", json!({ "below": 1, field: value }))
                .await;
            world.until(400).await;
            let story = ["firing quiet pay", "resolved quiet pay"];
            assert_eq!(world.heard(), story[..2 - usize::from(goes_on)], "{value}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_moved_to_another_service_forgets_the_first() {
    let world = World::new(&[("cart", -99..900), ("pay", -99..900)]);
    let _node = world.start("a");
    for (service, until) in [("cart", 100), ("pay", 200)] {
        let query = format!("service:{service} | stats count() by service");
        world
            .save("quiet", json!({ "query": query, "below": 1 }))
            .await;
        world.until(until).await;
    }
    assert_eq!(
        (world.heard(), &world.status().await["state"]),
        (vec![], &json!("ok"))
    );
}

#[tokio::test(start_paused = true)]
async fn new_labels_and_descriptions_reach_the_receivers() {
    let world = World::new(&[("cart", -99..900)]);
    let _node = world.start("a");
    for (word, until) in [("ticket", 50), ("page", 70)] {
        let rule = json!({ "above": 1, "labels": { "severity": word }, "description": word });
        world.save("busy", rule).await;
        world.until(until).await;
        assert_eq!(world.managed_by("severity"), [word]);
        assert_eq!(
            world.notices().pop().unwrap()["annotations"]["description"],
            word
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_deleted_while_no_node_runs_is_wound_up() {
    for is_at_level_1 in [false, true] {
        let world = World::new(&[("cart", 0..900)]);
        world.at(0, |it| it.receivers_are_down = true).await;
        world.save("busy", json!({ "above": 1 })).await;
        let node = world.start("a");
        world.until(100).await;
        drop(node);
        if is_at_level_1 {
            world.move_states_to_level_1().await;
        }
        world.delete("busy").await;
        world.at(110, |it| it.receivers_are_down = false).await;
        let _node = world.start("b");
        world.until(600).await;
        assert_eq!(world.heard(), ["firing busy cart", "resolved busy cart"]);
        assert!(objects::list(&world.bucket).await.unwrap().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_skips_no_window_that_was_missed() {
    let world = World::new(&[("cart", 100..130)]);
    world.save("busy", json!({ "above": 5 })).await;
    let node = world.start("a");
    world.until(50).await;
    drop(node);
    world.until(300).await;
    world
        .save("busy", json!({ "above": 5, "description": "new" }))
        .await;
    let _node = world.start("a");
    world.until(330).await;
    assert_eq!(world.heard(), ["firing busy cart", "resolved busy cart"]);
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_joins_a_shared_search_is_new_and_then_evaluated_at_once() {
    let world = World::new(&[]);
    let _node = world.start("a");
    for (place, name) in ["backup", "billing"].into_iter().enumerate() {
        world.until(100 * place as u64 + 55).await;
        let query = format!("service:{name} | stats count()");
        world
            .save(name, json!({ "query": query, "every": "1h", "below": 1 }))
            .await;
        assert_eq!(world.statuses().await[place]["state"], "new");
        world.until(100 * place as u64 + 75).await;
        assert_eq!(world.statuses().await[place]["state"], "firing");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_made_more_frequent_evaluates_the_time_since_its_last_window() {
    for before in [json!({ "every": "1d" }), json!({ "delay": "4m" })] {
        let world = World::new(&[("cart", 100..150), ("pay", 400..900)]);
        let _node = world.start("a");
        for (mut rule, until) in [(before, 300), (json!({ "every": "5s" }), 500)] {
            rule["above"] = 1.into();
            world.save("busy", rule).await;
            world.until(until).await;
        }
        let expected = ["firing busy cart", "resolved busy cart", "firing busy pay"];
        assert_eq!(world.heard(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_service_fires_at_once_under_its_new_labels_when_its_rule_is_regrouped() {
    let by = |fields| format!("| stats count() by {fields}");
    let edits = [
        (by("service"), by("service, host")),
        (by("service, host"), by("service")),
        (by("service"), by("host")),
        ("service:pay | stats count()".into(), by("service")),
    ];
    for ((before, after), has_expired) in edits.into_iter().cartesian_product([false, true]) {
        // Without the rows, only a label that both revisions have can tell.
        if has_expired && !(before.contains("by service") && after.contains("by service")) {
            continue;
        }
        let lines = [("cart", -99..9000), ("pay", -99..50), ("pay", 700..9000)];
        let world = World::new(&lines);
        world.conditions.lock().retention_seconds = has_expired.then_some(100);
        let _node = world.start("a");
        for (query, until) in [(&before, 500), (&after, 530)] {
            let rule = json!({ "query": query, "below": 1, "for": "5m" });
            world.save("quiet", rule).await;
            world.until(until).await;
            let firing = world.status().await["firing"].take();
            assert_eq!(firing.as_array().unwrap().len(), 1, "{before} to {after}");
        }
        let last = world.notices().pop().unwrap();
        assert!(last["status"] == "firing" && last["labels"].to_string().contains("pay"));
        world.until(800).await;
        assert_eq!(world.status().await["state"], "ok", "{before} to {after}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_regrouping_pages_for_no_replaced_host_of_a_healthy_service() {
    for before in ["service", "service as app", "k8s.app"] {
        let web = [("web on first", -99..150), ("web on second", 150..900)];
        let world = World::new(&[&web[..], &[("pay", -99..50)]].concat());
        for (by, until) in [(before, 300), ("host", 400)] {
            let query = format!("| stats count() by {by}");
            (world.save("quiet", json!({ "query": query, "below": 1 }))).await;
            // The node that reviews the edit has never seen the revision before.
            let node = world.start("a");
            world.until(until).await;
            node.stop().await;
        }
        assert_eq!(world.managed_by("host"), ["pay-1"], "{before}");
    }
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_regrouping_from_a_parsed_field_pages_for_replaced_hosts() {
    let world = World::new(&[
        ("web on first", -99..150),
        ("web on second", 150..900),
        ("pay", -99..50),
    ]);
    let _node = world.start("a");
    for (by, until) in [("app", 300), ("host", 400)] {
        let query = format!("| parse json | stats count() by {by}");
        (world.save("quiet", json!({ "query": query, "below": 1 }))).await;
        world.until(until).await;
    }
    assert_eq!(world.managed_by("host"), ["first", "pay-1"]);
}

#[tokio::test(start_paused = true)]
async fn a_regrouping_searches_no_further_back_than_the_wait() {
    for (hold, windows) in [("0s", 0), ("5m", 30)] {
        let world = World::new(&[("cart", -99..9000), ("pay", -99..50)]);
        let _node = world.start("a");
        for (by, until) in [("service", 3000), ("service, host", 3030)] {
            world.questions.lock().clear();
            let query = format!("| stats count() by {by}");
            let rule = json!({ "query": query, "below": 1, "for": hold });
            world.save("quiet", rule).await;
            world.until(until).await;
        }
        assert_eq!(world.managed_by("host"), ["pay-1"], "{hold}");
        let searches = world.questions.lock().len();
        // The wait is reviewed before each try of the first evaluation, which takes two here.
        assert!(
            searches <= 2 * windows + 10,
            "{searches} searches for {hold}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_service_whose_rows_have_expired_is_excluded_however_that_is_spelled() {
    let query = |filter| json!(format!("{filter} | stats count() by service"));
    for (field, value, is_excluded) in [
        ("query", query("-service:pa*"), true),
        ("query", query("service:(cart OR web)"), true),
        ("query", query("-service:pay in_trace:(status:error)"), true),
        ("services", json!(["c*"]), true),
        ("filters", json!(["-service:pay"]), true),
        ("query", query("service:pa* level:error"), false),
        ("query", query("-service:pay OR timeout"), false),
        ("query", query("in_trace:(service:cart)"), false),
    ] {
        let world = World::new(&[("cart", -99..900), ("pay", -99..50)]);
        world.conditions.lock().retention_seconds = Some(100);
        world.save("quiet", json!({ "below": 1 })).await;
        let _node = world.start("a");
        world.until(200).await;
        let edited = json!({ "below": 1, field: value });
        world.save("quiet", edited).await;
        world.until(300).await;
        let story = ["firing quiet pay", "resolved quiet pay"];
        assert_eq!(
            world.heard(),
            story[..1 + usize::from(is_excluded)],
            "{value}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_made_less_frequent_is_evaluated_at_once() {
    let world = World::new(&[("cart", 100..900)]);
    let _node = world.start("a");
    for (every, above, until, state) in [
        ("10s", 5, 200, "firing"),
        ("1d", 50, 230, "ok"),
        ("1d", 5, 260, "firing"),
    ] {
        world
            .save("busy", json!({ "above": above, "every": every }))
            .await;
        world.until(until).await;
        assert_eq!(world.status().await["state"], state);
        assert_eq!(
            world.heard().pop().unwrap().starts_with("firing"),
            state == "firing"
        );
    }
}

/// Each lets a burst of ten lines pass, which [`STRICT`] does not.
fn lenient_rules() -> [Value; 4] {
    [
        json!({ "above": 100 }),
        json!({ "above": 5, "for": "1m" }),
        json!({ "above": 5, "window": "3s" }),
        json!({ "above": 5, "query": "-service:cart -service:pay | stats count() by service" }),
    ]
}

const STRICT: &str = r#"{ "above": 5 }"#;

#[tokio::test(start_paused = true)]
async fn an_edit_closes_the_past_whatever_outage_and_late_rows_follow() {
    let stories = [(false, 300), (true, 300), (false, 5000)];
    for (before, (is_killed, edited)) in lenient_rules().into_iter().cartesian_product(stories) {
        let world = World::new(&[("cart", edited - 100..edited - 90)]);
        let late = [("closed", edited - 100), ("open", edited)].map(|(service, start)| Lines {
            service,
            seconds: start..start + 10,
            stored: edited + 500,
        });
        world.lines.lock().extend(late);
        world.save("busy", before.clone()).await;
        let node = world.start("a");
        world.until(edited as u64).await;
        world.save("busy", STRICT.parse().unwrap()).await;
        world.until(edited as u64 + 25).await;
        match is_killed {
            true => drop(node),
            false => node.stop().await,
        }
        world.until(edited as u64 + 2000).await;
        let _node = world.start("a");
        world.until(edited as u64 + 2100).await;
        let expected = ["firing busy open", "resolved busy open"];
        assert_eq!(world.heard(), expected, "{before} {is_killed} {edited}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_edit_of_the_condition_closes_the_past() {
    for (field, value, closes) in [
        ("description", json!("new"), false),
        ("labels", json!({ "team": "pay" }), false),
        ("delay", json!("3s"), false),
        ("above", json!(6), true),
        ("for", json!("10s"), true),
    ] {
        let world = World::new(&[]);
        world.lines.lock().push(Lines {
            service: "pay",
            seconds: 100..130,
            stored: 400,
        });
        let mut rule = json!({ "above": 5 });
        world.save("busy", rule.clone()).await;
        assert_eq!(world.status().await["judged_from"], Value::Null);
        let _node = world.start("a");
        world.until(305).await;
        rule[field] = value;
        world.save("busy", rule).await;
        world.until(500).await;
        assert_eq!(world.heard().len(), if closes { 0 } else { 2 }, "{field}");
        let from = super::simulation::second(&world.status().await["judged_from"]);
        assert_eq!(from, if closes { 300 } else { -10 }, "{field}");
    }
}

#[tokio::test(start_paused = true)]
async fn deferred_windows_get_their_first_result_from_an_edit_and_stay_open() {
    for every in ["10s", "7s", "20s"] {
        let world = World::new(&[("cart", 20..30), ("pay", 150..160)]);
        world.lines.lock().push(Lines {
            service: "late",
            seconds: 250..260,
            stored: 750,
        });
        world.save("busy", json!({ "above": 100 })).await;
        let _node = world.start("a");
        world.at(100, |it| it.search_seconds = 30).await;
        world.until(500).await;
        let strict = json!({ "above": 5, "every": every });
        world.save("busy", strict).await;
        world.at(600, |it| it.search_seconds = 0).await;
        // The last end is held for a period and 30 s.
        world.until(800 + 50).await;
        let mut heard = world.heard();
        heard.retain(|it| it.contains("busy"));
        let expected = "firing busy pay, resolved busy pay, firing busy late, resolved busy late";
        assert_eq!(heard.join(", "), expected, "{every}");
    }
}

/// Its node is restarted at second 100, and cannot read the state until second 400. The rule is edited at 300.
async fn heard_of_an_edit_without_the_state(world: &Arc<World>, rules: [Value; 2]) -> Vec<String> {
    let [before, after] = rules;
    world.save("busy", before).await;
    let node = world.start("a");
    world.until(100).await;
    node.stop().await;
    let states = objects::list(&world.bucket).await.unwrap();
    (world.bucket).fail_only(states.keys().next().unwrap().as_ref());
    let _node = world.start("a");
    world.until(300).await;
    world.save("busy", after).await;
    world.until(400).await;
    world.bucket.fail_only("nothing");
    world.until(800).await;
    let heard = world.heard().into_iter();
    heard.filter(|it| !it.contains("Failed")).collect()
}

#[tokio::test(start_paused = true)]
async fn an_edit_closes_the_windows_of_a_provisional_state() {
    for (before, stored) in lenient_rules()
        .into_iter()
        .cartesian_product([398, 400, 401, 402, 403, 410, 9999])
    {
        let world = World::new(&[("cart", 150..160)]);
        world.lines.lock().push(Lines {
            service: "pay",
            seconds: 230..240,
            stored,
        });
        let rules = [before.clone(), STRICT.parse().unwrap()];
        let heard = heard_of_an_edit_without_the_state(&world, rules).await;
        assert_eq!(heard, [""; 0], "{before} {stored}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_only_the_unreadable_state_could_see_fires_despite_an_edit() {
    for (lines, rule) in [
        (
            vec![("cart", -99..80), ("cart", 200..900)],
            json!({ "below": 1 }),
        ),
        (vec![("cart", 20..150)], json!({ "above": 1, "for": "2m" })),
    ] {
        let world = World::new(&[lines, vec![("other", -99..0)]].concat());
        let mut edited = rule.clone();
        edited["query"] = "-service:batch | stats count() by service".into();
        let mut heard = heard_of_an_edit_without_the_state(&world, [rule.clone(), edited]).await;
        heard.retain(|it| it.ends_with("cart"));
        assert_eq!(heard, ["firing busy cart", "resolved busy cart"], "{rule}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_within_a_long_outage_pages_for_no_old_burst() {
    let world = World::new(&[("cart", 100..110)]);
    world.save("busy", json!({ "above": 100 })).await;
    let node = world.start("a");
    world.until(200).await;
    node.stop().await;
    world.save("busy", STRICT.parse().unwrap()).await;
    world.until(2000).await;
    let _node = world.start("a");
    world.until(2100).await;
    assert!(world.heard().is_empty(), "the old burst pages");
}

#[tokio::test(start_paused = true)]
async fn late_rows_and_spans_reopen_no_window_that_an_edit_has_closed() {
    for (has_relation, is_restarted) in [false, true].into_iter().cartesian_product([false, true]) {
        let world = World::new(&[("cart", 100..110)]);
        let late = |service, seconds, stored| Lines {
            service,
            seconds,
            stored,
        };
        world.lines.lock().push(late("pay", 100..110, 1100));
        // With a relation, each of these has all windows evaluated again, for longer than a snapshot lasts.
        let trickle = (200..1200).map(|it| late("web", it / 10 * 10..it / 10 * 10, it));
        world.lines.lock().extend(trickle.filter(|_| has_relation));
        world.conditions.lock().waits_for_spans = has_relation;
        let filter = if has_relation {
            "in_trace:(status:error)"
        } else {
            ""
        };
        let query = format!("{filter} | stats count() by service");
        world
            .save("busy", json!({ "query": query, "above": 100 }))
            .await;
        let mut node = world.start("a");
        world
            .at(150, |it| it.search_seconds = has_relation.into())
            .await;
        world.until(900).await;
        world
            .save("busy", json!({ "query": query, "above": 5 }))
            .await;
        world.until(1102).await;
        if is_restarted {
            node.stop().await;
            node = world.start("b");
        }
        world.until(1600).await;
        assert_eq!(world.heard(), [""; 0], "{has_relation} {is_restarted}");
        drop(node);
    }
}

#[tokio::test(start_paused = true)]
async fn groups_that_fire_steadily_take_no_room_from_late_ones() {
    let name = |kind: &str, number: i64| &*format!("{kind}{number}").leak();
    let world = World::new(&Vec::from_iter(
        (0..100).map(|it| (name("busy", it), -99..2000)),
    ));
    let late = |it| Lines {
        service: name("late", it),
        seconds: 100 + 20 * it..101 + 20 * it,
        stored: 1100,
    };
    world.lines.lock().extend((0..40).map(late));
    world.save("busy", json!({ "above": 0 })).await;
    let _node = world.start_with("a", 1 << 20, &[WEBHOOK]);
    world.until(1090).await;
    world.received.lock().clear();
    world.until(1200).await;
    let heard = world.heard();
    assert!(
        heard.len() == 80 && heard.iter().all(|it| it.contains("late")),
        "{heard:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn another_services_late_log_pages_for_no_old_burst_after_an_edit() {
    let world = World::new(&[("cart", 100..110)]);
    world.lines.lock().push(Lines {
        service: "other",
        seconds: 105..106,
        stored: 5500,
    });
    world.save("busy", json!({ "above": 100 })).await;
    let node = world.start("a");
    world.until(5000).await;
    world.save("busy", STRICT.parse().unwrap()).await;
    world.until(5050).await;
    node.stop().await;
    world.until(7000).await;
    let _node = world.start("a");
    world.until(7100).await;
    assert!(world.heard().is_empty(), "the old burst pages");
}

#[tokio::test(start_paused = true)]
async fn late_rows_that_follow_a_long_outage_do_not_hide_those_of_the_outage() {
    for stale_until in 2001..2010 {
        let world = World::new(&[]);
        let late = |service, stored| Lines {
            service,
            seconds: 100..110,
            stored,
        };
        world.lines.lock().push(late("pay", 500));
        (world.lines.lock()).extend((1990..2020).map(|it| late("web", it)));
        let rule =
            |above| json!({ "query": "-service:web | stats count() by service", "above": above });
        world.save("busy", rule(5)).await;
        let node = world.start("a");
        world.until(50).await;
        world.save("busy", rule(6)).await;
        world.until(350).await;
        node.stop().await;
        world.at(2000, |it| it.is_stale = true).await;
        let _node = world.start("a");
        world.at(stale_until, |it| it.is_stale = false).await;
        world.until(2100).await;
        let expected = ["firing busy pay", "resolved busy pay"];
        assert_eq!(world.heard(), expected, "{stale_until}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_that_gains_rows_in_one_closed_window_pages_in_no_other() {
    let world = World::new(&[("cart", 100..110), ("cart", 200..210)]);
    let late = [("cart", 100..101), ("pay", 200..210)].map(|(service, seconds)| Lines {
        service,
        seconds,
        stored: 400,
    });
    world.lines.lock().extend(late);
    world.save("busy", json!({ "above": 100 })).await;
    let _node = world.start("a");
    world.until(300).await;
    world.save("busy", STRICT.parse().unwrap()).await;
    world.until(500).await;
    assert_eq!(world.heard(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_edit_between_a_kill_and_the_takeover_pages_for_no_old_burst() {
    for (before, killed) in lenient_rules()
        .into_iter()
        .cartesian_product([141, 190, 255])
    {
        // Where the bucket takes no result, the node's disk or the next node in line has it.
        for (is_full, nodes, next) in [
            (false, &["a"][..], "b"),
            (true, &["a"], "a"),
            (true, &["a", "b"], "a"),
            (true, &["a", "b"], "b"),
        ] {
            let world = World::new(&[("cart", 80..90)]);
            world.save("busy", before.clone()).await;
            let mut nodes = Vec::from_iter(nodes.iter().map(|it| (*it, world.start(it))));
            world.at(50, |it| it.bucket_is_full = is_full).await;
            world.until(killed).await;
            let has_survivor = nodes.len() > 1;
            nodes.retain(|it| has_survivor && it.0 == next);
            world.conditions.lock().bucket_is_full = false;
            world.save("busy", STRICT.parse().unwrap()).await;
            let _node = (!has_survivor).then(|| world.start(next));
            world.until(400).await;
            assert_eq!(world.heard(), [""; 0], "{before} {killed} {is_full} {next}");
            assert_eq!(world.status().await["state"], "ok");
        }
    }
}

/// The next owner finds the same bucket in both histories. The burst of the first must page, since nobody has looked
/// at it.
#[tokio::test(start_paused = true)]
async fn a_window_whose_result_nothing_has_kept_counts_as_missed() {
    let mut states = Vec::new();
    for killed in [55, 200] {
        let world = World::new(&[("cart", 80..90)]);
        world.save("busy", json!({ "above": 100 })).await;
        let node = world.start("a");
        world.at(55, |it| it.bucket_is_full = true).await;
        world.until(killed).await;
        drop(node);
        world.at(200, |it| it.bucket_is_full = false).await;
        let paths = objects::list(&world.bucket).await.unwrap().into_keys();
        let state = objects::read(&world.bucket, &paths.exactly_one().unwrap()).await;
        states.push(state.unwrap().unwrap().1);
        world.save("busy", STRICT.parse().unwrap()).await;
        let _node = world.start("b");
        world.until(300).await;
        assert_eq!(world.heard(), ["firing busy cart", "resolved busy cart"]);
    }
    assert_eq!(states[0], states[1]);
}

#[tokio::test(start_paused = true)]
async fn a_wait_that_an_overload_has_interrupted_fires_despite_an_edit() {
    // `cart` waits from window 70 to 90, and would fire in 100. `pay` meets only the new limit, up to 90.
    let cart = ("cart", 55..100);
    let world = World::new(&[cart.clone(), cart, ("pay", 10..90)]);
    let rule = |above| json!({ "above": above, "for": "30s", "window": "20s" });
    world.save("busy", rule(25)).await;
    let _node = world.start("a");
    world.at(105, |it| it.search_seconds = 30).await;
    world.until(300).await;
    world.save("busy", rule(15)).await;
    world.at(400, |it| it.search_seconds = 0).await;
    world.until(600).await;
    let mut heard = world.heard();
    heard.retain(|it| it.contains("busy"));
    assert_eq!(heard, ["firing busy cart", "resolved busy cart"]);
}

#[tokio::test(start_paused = true)]
async fn a_wait_goes_on_through_an_edit_only_as_far_as_the_new_condition_has_held() {
    let rule = |service, above| {
        let query = format!("service:{service} | stats count()");
        json!({ "query": query, "above": above, "for": "3m", "window": "10s" })
    };
    for (service, above, began) in [("cart", 6, 290), ("pay", 5, 420), ("cart", 15, 400)] {
        let world = World::new(&[("cart", 100..900), ("cart", 210..900), ("pay", 230..900)]);
        world.save("busy", rule("cart", 5)).await;
        let _node = world.start("a");
        world.until(265).await;
        world.save("busy", rule(service, above)).await;
        world.until(500).await;
        let start = super::simulation::second(&world.notices()[0]["startsAt"]);
        assert_eq!(start, began, "{service} above {above}");
    }
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_regrouping_forgets_a_group_that_has_neither_rows_nor_a_label_left() {
    let world = World::new(&[("cart", -99..900), ("pay", -99..50)]);
    world.conditions.lock().retention_seconds = Some(100);
    let _node = world.start("a");
    for (field, until) in [("service", 200), ("host", 300)] {
        let query = format!("| stats count() by {field}");
        (world.save("quiet", json!({ "query": query, "below": 1 }))).await;
        world.until(until).await;
    }
    assert_eq!(world.heard(), ["firing quiet pay", "resolved quiet pay"]);
    let summary = world.notices()[1]["annotations"]["summary"].take();
    assert_eq!(summary, "no longer watched, though it has not come back");
}
