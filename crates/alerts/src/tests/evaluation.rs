//! When rules fire, and the bounds on what they hold.

use stratum_model::Tenant;
use stratum_saved::{AlertRule, Document};

use super::*;
use crate::preview;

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
    let would = preview(&node, Tenant::default(), rule.unwrap(), ORIGIN, world.now())
        .await
        .unwrap();
    assert_eq!(json!(would)["alerts"], world.status().await["history"]);
}

#[tokio::test(start_paused = true)]
async fn a_service_that_falls_silent_fires_until_it_is_back() {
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
        assert_eq!(world.managed(), ["old"]);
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
    let services = questions
        .iter()
        .map(|it| (it.to, it.services.as_ref().unwrap().len()));
    for asked in services.into_group_map().values() {
        assert_eq!(asked, &[101]);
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
    world.conditions.lock().has_texts = true;
    world.save("odd", json!({ "above": 100 })).await;
    let _node = world.start("a");
    world.until(60).await;
    assert_eq!(world.heard(), ["firing StratumRuleFailed"]);
    assert_eq!(world.status().await["state"], "failing");
    world.conditions.lock().has_texts = false;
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
    let _node = world.start_with("a", 18_000, &[WEBHOOK, ALERTMANAGER]);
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

#[global_allocator]
static ALLOCATOR: stratum_memory::Metered<std::alloc::System> =
    stratum_memory::Metered(std::alloc::System);

#[test]
fn rules_that_share_a_search_share_its_answer() {
    let evaluate = async {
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
    meter.run(|| runtime.block_on(evaluate)).unwrap();
}

#[tokio::test(start_paused = true)]
async fn any_other_group_that_stays_silent_is_forgotten_after_a_day_and_says_so() {
    let world = World::new(&[("new", -9000..99_000), ("old", -9000..150)]);
    world
        .save(
            "quiet",
            json!({ "query": "| stats count() by pod", "below": 5, "every": "1m" }),
        )
        .await;
    let _node = world.start("a");
    world.until(86_000).await;
    assert_eq!(world.managed_by("pod"), ["old"]);
    world.until(87_000).await;
    assert!(world.managed().is_empty());
    assert_eq!(
        world.notices()[1]["annotations"]["summary"],
        "no longer watched, though it has not come back"
    );
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_has_no_value_to_evaluate_shows_that() {
    let world = World::new(&[("cart", 100..900)]);
    world.save("busy", json!({ "above": 100 })).await;
    let _node = world.start("a");
    for (second, has_no_data) in [(50, true), (500, false)] {
        world.until(second).await;
        assert_eq!(world.status().await["no_data"], has_no_data);
    }
}

#[tokio::test(start_paused = true)]
async fn a_preview_evaluates_the_windows_between_its_samples_before_it_shows_an_alert() {
    let blips = (1..=120).map(|it| ("blip", it * 300 - 5..it * 300));
    let world = World::new(&blips.chain([("cart", 30_000..31_000)]).collect_vec());
    let rule = with_defaults(json!({ "window": "1m", "every": "1m", "for": "5m", "above": 0 }));
    let (node, rule) = (
        TestNode(world, String::new()),
        AlertRule::parse(&rule.to_string()).unwrap(),
    );
    let would = preview(
        &node,
        Tenant::default(),
        rule,
        ORIGIN,
        ORIGIN + 10 * stratum_model::HOUR,
    )
    .await;
    let would = json!(would.unwrap());
    let services = would["alerts"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| &it["labels"]["service"]);
    assert_eq!(services.collect_vec(), ["cart"]);
}

#[tokio::test(start_paused = true)]
async fn a_preview_holds_no_more_for_a_label_with_a_long_name() {
    let name = |number: u32| &*number.to_string().leak();
    let world = World::new(&Vec::from_iter((0..10_000).map(|it| (name(it), -99..99))));
    let query = format!("| stats count() by client as {}", "c".repeat(8000));
    let rule = AlertRule::parse(&with_defaults(json!({ "query": query, "below": 1 })).to_string());
    let node = TestNode(world, String::new());
    let would = preview(&node, Tenant::default(), rule.unwrap(), ORIGIN, ORIGIN + 1).await;
    assert!(
        json!(would.unwrap())["alerts"][0]["summary"]
            .to_string()
            .contains("no memory")
    );
}

#[tokio::test(start_paused = true)]
async fn a_misspelt_field_is_no_data_and_pages_only_a_rule_that_asks_for_that() {
    let world = World::new(&[]);
    let mut rule = json!({ "query": "levle:error | stats count() by service", "above": 0 });
    world.save("errors", rule.clone()).await;
    rule["no_data"] = true.into();
    world.save("expected", rule).await;
    let _node = world.start("a");
    world.until(900).await;
    assert_eq!(world.heard(), ["firing expected"]);
    assert_eq!(world.status().await["no_data"], true);
}

#[tokio::test(start_paused = true)]
async fn a_rules_services_do_not_lessen_the_groups_that_may_fire() {
    let name = |number: u32| &*format!("service-{number}").leak();
    let world = World::new(&Vec::from_iter((0..5000).map(|it| (name(it), -99..99))));
    let services = Vec::from_iter((0..40).map(|it| format!("service-{it}*")));
    world
        .save("busy", json!({ "above": 0, "services": services }))
        .await;
    let _node = world.start_with("a", 64 << 20, &[WEBHOOK]);
    world.until(9).await;
    assert_eq!(world.heard().len(), 5000);
}

#[tokio::test(start_paused = true)]
async fn rules_that_share_a_search_run_it_once_among_all_nodes() {
    let world = World::new(&[("cart", -99..900)]);
    for number in 0..20 {
        world
            .save(&format!("r{number}"), json!({ "above": 100 + number }))
            .await;
    }
    let _nodes = ["a", "b"].map(|it| world.start(it));
    world.until(100).await;
    assert!(
        world.questions.lock().iter().map(|it| it.to).all_unique(),
        "a window is searched twice"
    );
}

#[tokio::test(start_paused = true)]
async fn a_long_preview_finds_a_brief_firing_of_an_average() {
    let would = preview_a_brief_firing("| stats avg(took) by service").await;
    assert_ne!(would["alerts"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_long_preview_of_a_rule_with_a_step_only_samples_and_says_how_far_apart() {
    let would = preview_a_brief_firing("| stats count() by service | sort service").await;
    assert_eq!(would["alerts"], json!([]));
    assert_eq!(would["step_ms"], 720_000);
}

#[tokio::test(start_paused = true)]
async fn a_long_preview_reads_many_groups_in_smaller_parts_or_says_that_it_could_not() {
    for (rows_max, alerts, more) in [(50, 1, false), (0, 0, true)] {
        let world = World::new(&[("cart", 100..130), ("cart", -99..9000), ("pay", -99..9000)]);
        world.conditions.lock().step_rows_max = Some(rows_max);
        let rule = AlertRule::parse(&with_defaults(json!({ "above": 40 })).to_string()).unwrap();
        let (node, to) = (TestNode(world, String::new()), ORIGIN + stratum_model::DAY);
        let would = json!(
            preview(&node, Tenant::default(), rule, ORIGIN, to)
                .await
                .unwrap()
        );
        let found = would["alerts"].as_array().unwrap().len();
        assert_eq!((found, &would["more"]), (alerts, &json!(more)));
    }
}

async fn preview_a_brief_firing(query: &str) -> Value {
    let node = TestNode(World::new(&[("cart", 100..130)]), String::new());
    let rule = with_defaults(json!({ "query": query, "above": 0 }));
    let rule = AlertRule::parse(&rule.to_string()).unwrap();
    let would = preview(
        &node,
        Tenant::default(),
        rule,
        ORIGIN,
        ORIGIN + stratum_model::DAY,
    )
    .await;
    json!(would.unwrap())
}

#[test]
fn the_groups_of_a_service_that_stays_dead_are_never_forgotten() {
    use crate::eval::{memory::*, reading::Readings, rule::Rule, state::RuleState, table::*};

    for label in ["service", "app"] {
        let query = format!("| stats count() by service as {label}, pod");
        let rule = with_defaults(json!({ "query": query, "below": 1 }));
        let rule = Rule::unsaved(Tenant::default(), serde_json::from_value(rule).unwrap());
        let (mut state, mut memory) =
            (RuleState::default(), Reservation::new(Budget::new(1 << 20)));
        for day in 0..5 {
            let groups: &[_] = match day {
                0 => &[["dead", "dead-1"], ["cart", "cart-1"]],
                _ => &[["cart", "cart-2"]],
            };
            let row = |keys: &[&str; 2]| Row {
                keys: keys.map(|it| Some(it.into())).into(),
                value: Some(5.0),
                is_kept: true,
                is_kept_without_rows: true,
                ..Row::default()
            };
            let table = Table {
                keys: vec![label.into(), "pod".into()],
                value_without_rows: Some(0.0),
                rows: groups.iter().map(row).collect(),
                ..Table::default()
            };
            let (readings, at) = (
                Readings::new(&table, &rule),
                ORIGIN + day * stratum_model::DAY,
            );
            state.evaluate(&rule, &readings.of(&rule), at, &mut memory);
        }
        let firing = state.firing().map(|it| &it.labels["pod"]);
        assert_eq!(firing.collect_vec(), ["dead-1"], "{label}");
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_a_shared_answer_lacks_are_evaluated_as_late_ones() {
    for (resumed, paused) in (121..126).cartesian_product(["a", "b"]) {
        let world = World::new(&[]);
        world.lines.lock().push(Lines {
            service: "cart",
            seconds: 105..106,
            stored: 121,
        });
        for number in 0..12 {
            let rule = json!({ "window": "10s", "above": 0 });
            world.save(&format!("r{number}"), rule).await;
        }
        let _nodes = ["a", "b"].map(|it| world.start(it));
        world.until(119).await;
        world.paused.lock().insert(paused.into());
        world.until(resumed).await;
        world.paused.lock().clear();
        world.until(200).await;
        let starts = world
            .heard()
            .into_iter()
            .filter(|it| it.starts_with("firing r"));
        assert_eq!(starts.unique().count(), 12, "{paused} until {resumed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_preview_of_a_count_has_what_evaluating_every_window_gives() {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    const LENGTH: i64 = 12_000;
    for seed in 0..40 {
        let mut dice = SmallRng::seed_from_u64(seed);
        let lines = (0..12).map(|_| {
            let start = dice.random_range(-50..LENGTH);
            (
                ["a", "b"][dice.random_range(0..2)],
                start..start + dice.random_range(1..200),
            )
        });
        let world = World::new(&lines.collect_vec());
        let mut rule = json!({ "window": format!("{}s", [5, 10, 45][dice.random_range(0..3)]), "delay": "0s" });
        rule["for"] = ["0s", "25s"][dice.random_range(0..2)].into();
        let (name, limit) = [
            ("above", json!(4)),
            ("below", json!(4)),
            ("no_data", json!(true)),
        ][seed as usize % 3]
            .clone();
        rule[name] = limit;
        world.save("rule", rule.clone()).await;
        let node = world.start_with("a", 1 << 20, &[WEBHOOK]);
        world.until(LENGTH as u64 + 5).await;
        drop(node);
        // Until it has seen a group, a rule for silence has an alert without one.
        let has_group = |it: &&Value| it["labels"]["service"].is_string();
        let times = |it: &Value, [start, end]: [&str; 2]| {
            json!([it["labels"]["service"], it[start], it[end]]).to_string()
        };
        let notices = world.notices();
        let last_words = notices
            .iter()
            .filter(has_group)
            .rev()
            .unique_by(|it| (&it["labels"], &it["startsAt"]));
        let expected = last_words
            .map(|it| times(it, ["startsAt", "endsAt"]))
            .sorted();

        let rule = AlertRule::parse(&with_defaults(rule).to_string()).unwrap();
        let (node, to) = (
            TestNode(world, String::new()),
            ORIGIN + LENGTH * stratum_model::SECOND,
        );
        let would = json!(
            preview(&node, Tenant::default(), rule, ORIGIN, to)
                .await
                .unwrap()
        );
        let alerts = would["alerts"].as_array().unwrap().iter().filter(has_group);
        let found = alerts.map(|it| times(it, ["began", "ended"])).sorted();
        assert_eq!(found.collect_vec(), expected.collect_vec(), "seed {seed}");
    }
}

/// The lines of the `text` that webhooks have heard, without their links.
fn chat(world: &World) -> Vec<String> {
    let received = world.received.lock();
    let lines = (received.iter().filter_map(|it| it.2["text"].as_str())).flat_map(str::lines);
    Vec::from_iter(lines.map(|it| it.split(" http://").next().unwrap().to_owned()))
}

#[tokio::test(start_paused = true)]
async fn a_chat_is_told_the_description_and_that_a_group_has_not_come_back() {
    let world = World::new(&[("web", -99..900), ("old", -99..50)]);
    let _node = world.start("a");
    for (filter, until) in [("", 100), ("-service:old ", 150)] {
        let query = format!("{filter}| stats count() by service");
        let description = "Restart {{ $labels.service }}\n<!here>";
        let rule = json!({ "query": query, "below": 1, "description": description });
        world.save("quiet", rule).await;
        world.until(until).await;
    }
    let expected = [
        "[FIRING] `quiet service=old: 0 is below 1, over 30s` `Restart old &lt;!here&gt;`",
        "[RESOLVED] `quiet service=old: no longer watched, though it has not come back`",
    ];
    assert_eq!(chat(&world), expected);
}

#[tokio::test(start_paused = true)]
async fn an_alert_for_total_silence_ends_plainly_when_rows_come() {
    let world = World::new(&[("web", 100..900)]);
    world.save("quiet", json!({ "below": 1 })).await;
    let _node = world.start("a");
    world.until(150).await;
    let summary = world.notices()[1]["annotations"]["summary"].take();
    assert_eq!(summary, "0 is below 1, over 30s");
}

#[tokio::test(start_paused = true)]
async fn a_measure_that_is_too_low_fires_on_while_it_has_no_value() {
    let mut lines = vec![("shop", -99..100), ("web", -99..100)];
    lines.extend([("shop", 300..900), ("shop", 300..900)]);
    lines.extend([("web", -99..100), ("web", -99..100)]);
    let world = World::new(&lines);
    world.conditions.lock().is_ratio = true;
    let rule = json!({ "below": 15, "above": 25, "window": "10s" });
    world.save("odd", rule).await;
    let _node = world.start("a");
    world.until(290).await;
    assert_eq!(world.managed(), ["shop"]);
    world.until(330).await;
    assert!(world.managed().is_empty());
}

#[tokio::test(start_paused = true)]
async fn another_services_durations_silence_no_rule_that_shares_its_search() {
    let names = ["a", "b", "c", "d", "e", "f", "g", "search"];
    let world = World::new(&names.map(|it| (it, -99..900)));
    for name in names {
        let query = format!("service:{name} | stats max(duration)");
        let rule = json!({ "query": query, "above": 5 });
        world.save(name, rule).await;
    }
    let _nodes = ["x", "y"].map(|it| world.start(it));
    world.at(50, |it| it.has_durations = Some("search")).await;
    world.until(105).await;
    let expected = names.map(|it| format!("firing {it}"));
    assert_eq!(world.heard().into_iter().sorted().collect_vec(), expected);
    let questions = world.questions.lock();
    let last = questions
        .iter()
        .filter(|it| it.to == ORIGIN + 90 * stratum_model::SECOND);
    assert!(last.count() <= 3, "the others no longer share a search");
}

#[tokio::test(start_paused = true)]
async fn a_group_whose_values_are_all_left_out_fails_its_rule_and_fires_on() {
    let world = World::new(&[("billing", -99..900), ("search", 100..103)]);
    world.conditions.lock().has_durations = Some("search");
    world.save("slow", json!({ "above": 5 })).await;
    let _node = world.start("a");
    world.until(200).await;
    let expected = "firing slow billing, firing StratumRuleFailed, resolved StratumRuleFailed";
    assert_eq!(world.heard().join(", "), expected);
}

#[tokio::test(start_paused = true)]
async fn a_mute_is_named_in_the_starts_ends_and_states_that_it_concerns() {
    let world = World::new(&[("cart", 50..100), ("pay", 150..200)]);
    world.conditions.lock().muted = Some("cart");
    world.save("all", json!({ "above": 5 })).await;
    let of_pay = json!({ "query": "service:pay | stats count()", "above": 50 });
    world.save("pay", of_pay).await;
    let _node = world.start("a");
    world.until(300).await;
    let muted = "while the logs of cart up to info were muted";
    let expected = [
        &format!("[FIRING] `all service=cart: 10 is above 5, over 30s, {muted}`"),
        &format!("[RESOLVED] `all service=cart: ended {muted}`"),
        "[FIRING] `all service=pay: 10 is above 5, over 30s`",
        "[RESOLVED] `all service=pay`",
    ];
    assert_eq!(chat(&world), expected);
    let states = world.statuses().await;
    assert_eq!(states[0]["muted"][0]["service"], "cart");
    assert_eq!(states[1]["muted"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_long_preview_evaluates_its_first_window() {
    let node = TestNode(World::new(&[]), String::new());
    let rule = AlertRule::parse(&with_defaults(json!({ "below": 1 })).to_string()).unwrap();
    let (from, to) = (ORIGIN + 1, ORIGIN + stratum_model::DAY);
    let would = json!(
        preview(&node, Tenant::default(), rule, from, to)
            .await
            .unwrap()
    );
    assert_eq!(super::simulation::second(&would["alerts"][0]["began"]), 10);
}
