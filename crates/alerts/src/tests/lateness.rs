//! Records that come late correct a result: its end, its start, and a wait for `for`.

use std::{ops::Range, sync::Arc};

use super::{simulation::second, *};

/// A line for each of the `seconds`, stored so much later.
pub fn lagging(service: &'static str, seconds: Range<i64>, lag: i64) -> Vec<Lines> {
    let line = |it| Lines {
        service,
        seconds: it..it + 1,
        stored: it + lag,
    };
    seconds.map(line).collect()
}

fn world_with(lines: impl IntoIterator<Item = Lines>) -> Arc<World> {
    let world = World::new(&[]);
    world.lines.lock().extend(lines);
    world
}

/// What the webhook has heard of conditions, as `10..` for a start and `10..40` for an end.
fn story(world: &World) -> String {
    let notices = world.notices().into_iter();
    let own = notices.filter(|it| it["labels"]["alertname"] != "StratumRuleFailed");
    own.map(|it| match it["status"] == "firing" {
        true => format!("{}..", second(&it["startsAt"])),
        false => format!("{}..{}", second(&it["startsAt"]), second(&it["endsAt"])),
    })
    .join(" ")
}

#[tokio::test(start_paused = true)]
async fn an_incident_whose_records_steadily_come_late_fires_for_as_long_as_it_lasts() {
    let lags = [0, 14, 17, 22, 28, 45, 130, 700];
    for (lag, hold) in lags.into_iter().cartesian_product([0, 40]) {
        let world = world_with(lagging("pay", 100..1100, lag));
        let rule = json!({ "above": 26, "for": format!("{hold}s") });
        world.save("busy", rule).await;
        let _nodes = ["a", "b"].map(|it| world.start(it));
        let (start, context) = (130 + hold, format!("{lag} s late, for {hold}"));
        for second in (200 + lag..1100 + lag).step_by(7) {
            world.until(second as u64).await;
            assert_eq!(story(&world), format!("{start}.."), "{context}");
            assert_eq!(world.managed(), ["pay"], "{context}");
        }
        let status = world.status().await;
        assert_eq!(status["state"], "firing", "{context}");
        assert_eq!(status["history"], json!([]), "{context}");
        world.until(1200 + lag as u64).await;
        let expected = format!("{start}.. {start}..1110");
        assert_eq!(story(&world), expected, "{context}");
        assert!(world.managed().is_empty(), "{context}");
        let history = world.status().await["history"].take();
        assert_eq!(history.as_array().unwrap().len(), 1, "{context}");
        assert_eq!(second(&history[0]["ended"]), 1110, "{context}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_incident_fires_on_through_a_takeover_and_without_receivers() {
    for receivers in [&[WEBHOOK][..], &[]] {
        let world = world_with(lagging("pay", 100..600, 60));
        world.save("busy", json!({ "above": 5 })).await;
        let node = world.start_with("a", 1 << 20, receivers);
        world.until(300).await;
        drop(node);
        world.until(400).await;
        let _node = world.start_with("b", 1 << 20, receivers);
        world.until(500).await;
        assert_eq!(second(&world.status().await["firing"][0]["began"]), 110);
        world.until(800).await;
        assert_eq!(world.status().await["state"], "ok");
        // The catch-up raises it again, before the windows that had gained rows are replayed.
        let expected = ["", "110.. 290.. 110..630"][receivers.len()];
        assert_eq!(story(&world), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn an_incident_fires_anew_if_its_shipper_falls_behind() {
    let world = world_with([lagging("pay", 100..200, 0), lagging("pay", 200..600, 90)].concat());
    world.save("busy", json!({ "above": 5 })).await;
    let _node = world.start("a");
    world.until(600).await;
    assert_eq!(story(&world), "110.. 110..230 250..");
    world.until(800).await;
    assert_eq!(story(&world), "110.. 110..230 250.. 250..630");
}

#[tokio::test(start_paused = true)]
async fn a_late_incident_stays_one_alert_if_its_shipper_catches_up() {
    for caught_up in 400..410 {
        let mut lines = lagging("pay", 100..600, 90);
        (lines.iter_mut()).for_each(|it| it.stored = it.stored.min(caught_up));
        let world = world_with(lines);
        world.save("busy", json!({ "above": 5 })).await;
        let _node = world.start("a");
        world.until(700).await;
        let ends = story(&world);
        let ends = ends.split(' ').filter(|it| !it.ends_with('.'));
        assert_eq!(ends.collect_vec(), ["110..630"], "{caught_up}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_or_a_deletion_ends_a_late_alert_with_its_true_date() {
    let relabelled = json!({ "above": 5, "labels": { "team": "pay" } });
    for edit in [Some(json!({ "above": 500 })), Some(relabelled), None] {
        let world = world_with([Lines {
            service: "pay",
            seconds: 100..130,
            stored: 4000,
        }]);
        let hourly = |mut rule: Value| {
            (rule["every"], rule["window"]) = ("10m".into(), "10m".into());
            rule
        };
        world.save("busy", hourly(json!({ "above": 5 }))).await;
        let _node = world.start("a");
        world.until(4050).await;
        assert_eq!(story(&world), "600..");
        match edit {
            Some(rule) => world.save("busy", hourly(rule)).await,
            None => world.delete("busy").await,
        }
        world.until(4070).await;
        assert_eq!(story(&world), "600.. 600..1200");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_gives_an_alert_that_still_fires_its_true_start() {
    for (stored, hold) in (400..410).cartesian_product([0, 40]) {
        let world = world_with([Lines {
            service: "pay",
            seconds: 100..600,
            stored,
        }]);
        let rule = json!({ "above": 5, "for": format!("{hold}s") });
        world.save("busy", rule).await;
        let _node = world.start("a");
        world.until(700).await;
        let (heard, start) = (story(&world), 110 + hold);
        let expected = format!("{start}.. {start}..630");
        assert!(heard.ends_with(&expected), "{stored}: {heard}");
        assert!(heard.split(' ').count() <= 3, "{stored}: {heard}");
        let first = world.received.lock()[0].1;
        assert!(first < ORIGIN + (stored + 8) * stratum_model::SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn windows_that_late_records_make_healthy_do_not_count_for_a_wait() {
    for rule in [json!({ "below": 1 }), json!({ "no_data": true })] {
        let world = world_with([lagging("pay", -99..50, 0), lagging("pay", 50..600, 70)].concat());
        let mut rule = rule;
        rule["for"] = "2m".into();
        world.save("quiet", rule).await;
        let _node = world.start("a");
        world.until(800).await;
        assert_eq!(story(&world), "750..");
    }
}

/// Nothing is stored from second 100 to 200. The senders retry so many seconds after that, but `dead` never does.
fn world_with_an_outage_of_writes(retry: i64) -> Arc<World> {
    let world = World::new(&[("pay", -99..100), ("pay", 230..900), ("dead", -99..100)]);
    world.lines.lock().push(Lines {
        service: "pay",
        seconds: 100..230,
        stored: 200 + retry,
    });
    world
}

#[tokio::test(start_paused = true)]
async fn after_an_outage_a_rule_for_silence_waits_for_retries_and_no_longer() {
    for (retry, is_restarted) in [1, 12, 27].into_iter().cartesian_product([false, true]) {
        let world = world_with_an_outage_of_writes(retry);
        world.save("quiet", json!({ "below": 1 })).await;
        let mut node = Some(world.start("a"));
        world.at(100, |it| it.bucket_is_down = true).await;
        node.take_if(|_| is_restarted);
        world.at(200, |it| it.bucket_is_down = false).await;
        node.get_or_insert_with(|| world.start("a"));
        world.until(235).await;
        let mut heard = world.heard();
        heard.retain(|it| it.contains("quiet"));
        assert_eq!(heard, ["firing quiet dead"], "{retry} {is_restarted}");
        assert_eq!(story(&world), "130..");
    }
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_retries_delays_no_page_for_too_much() {
    let world = world_with_an_outage_of_writes(20);
    let flood = lagging("flood", 170..900, 0);
    (world.lines.lock()).extend([flood.clone(), flood.clone(), flood].concat());
    world.save("odd", json!({ "below": 1, "above": 50 })).await;
    let _node = world.start("a");
    world.at(100, |it| it.bucket_is_down = true).await;
    world.at(200, |it| it.bucket_is_down = false).await;
    world.until(205).await;
    assert!(world.heard().contains(&"firing odd flood".into()));
}

#[tokio::test(start_paused = true)]
async fn searches_that_fail_now_and_then_do_not_put_a_page_for_silence_off() {
    let world = World::new(&[("pay", -99..900), ("dead", -99..100)]);
    world.save("quiet", json!({ "below": 1 })).await;
    let _node = world.start("a");
    for second in 135..170 {
        world.at(second, |it| it.is_stale = second % 6 < 4).await;
    }
    assert_eq!(world.heard(), ["firing quiet dead"]);
}

#[tokio::test(start_paused = true)]
async fn known_issue_an_outage_of_writes_that_fails_no_search_pages_a_healthy_service() {
    let world = world_with_an_outage_of_writes(5);
    world.save("quiet", json!({ "below": 1 })).await;
    let _node = world.start("a");
    world.until(300).await;
    assert!(world.heard().contains(&"firing quiet pay".into()));
}

#[tokio::test(start_paused = true)]
async fn known_issue_an_edit_of_the_condition_cuts_a_late_alert_in_two() {
    let world = world_with(lagging("pay", 100..900, 60));
    let _node = world.start("a");
    for (above, until) in [(5, 400), (6, 600)] {
        world.save("busy", json!({ "above": above })).await;
        world.until(until).await;
    }
    let expected = ["firing busy pay", "resolved busy pay", "firing busy pay"];
    assert_eq!(world.heard(), expected);
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_late_alert_for_a_low_value_ends_while_its_group_has_none() {
    let world = World::new(&[("prompt", 100..105), ("web", -99..900)]);
    world.conditions.lock().is_ratio = true;
    world.lines.lock().extend(lagging("late", 100..105, 100));
    world.save("low", json!({ "below": 10 })).await;
    let _node = world.start("a");
    world.until(400).await;
    let expected = ["firing low prompt", "firing low late", "resolved low late"];
    assert_eq!(world.heard(), expected);
}
