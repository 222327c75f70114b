//! Random edits of every field of two rules, between outages in which nothing is stored.
//!
//! Whatever the edits, a dead service goes on firing and each burst pages. Whatever the outages, no healthy service
//! pages as silent.

use std::{sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::time::sleep;

use super::{
    simulation::{fails, second, seeds},
    *,
};

const NODES: [&str; 2] = ["x", "y"];
const END: i64 = 3000;
/// Of each burst, and from the start of one to that of the next.
const BURST_SECONDS: i64 = 25;
const BURST_PERIOD: i64 = 250;

#[test]
fn no_edit_loses_a_page_and_no_outage_of_writes_raises_one() {
    let failed = seeds(&[]).filter(|&it| fails(simulate(it))).collect_vec();
    assert!(failed.is_empty(), "seeds {failed:?}");
}

async fn simulate(seed: u64) {
    let dice = &mut SmallRng::seed_from_u64(seed);
    let world = World::new(&[("dead", -99..40), ("pay", -99..9999), ("web", -99..9999)]);
    let bursts = (200..END).step_by(BURST_PERIOD as usize);
    world.lines.lock().extend(bursts.clone().map(|it| Lines {
        service: "burst",
        seconds: it..it + BURST_SECONDS,
        stored: -1,
    }));
    edit(&world, dice).await;
    let mut nodes = NODES.map(|it| Some(world.start(it)));
    world.until(200).await;
    while world.second() < END {
        if dice.random_ratio(3, 4) {
            edit(&world, dice).await;
        } else {
            let (start, length) = (world.second(), dice.random_range(40..200));
            hold_back_lines(&world, start, start + length + dice.random_range(1..25));
            world.conditions.lock().bucket_is_down = true;
            if dice.random() {
                nodes = Default::default();
            }
            sleep(Duration::from_secs(length as u64)).await;
            world.conditions.lock().bucket_is_down = false;
            for (node, address) in nodes.iter_mut().zip(NODES) {
                node.get_or_insert_with(|| world.start(address));
            }
            // An edit would close the windows that have yet to gain their lines.
            sleep(Duration::from_secs(40)).await;
        }
        sleep(Duration::from_millis(dice.random_range(25_000..90_000))).await;
        let firing = world.statuses().await[1]["firing"].take();
        let firing = firing.as_array().unwrap().iter();
        let groups = firing.map(|it| it["labels"].to_string().contains("dead"));
        assert_eq!(
            groups.collect_vec(),
            [true],
            "seed {seed}, at {}",
            world.second()
        );
    }
    sleep(Duration::from_secs(300)).await;
    let starts = (world.notices().into_iter()).filter(|it| it["status"] == "firing");
    let starts = starts.into_group_map_by(|it| it["labels"]["alertname"].to_string());
    for notice in &starts["\"quiet\""] {
        assert!(
            notice["labels"].to_string().contains("dead"),
            "seed {seed}: {notice}"
        );
    }
    for burst in bursts {
        let mut times = starts["\"busy\""].iter().map(|it| second(&it["startsAt"]));
        let is_heard = times.any(|it| (burst..burst + BURST_SECONDS + 60).contains(&it));
        assert!(is_heard, "seed {seed}: the burst at {burst} is missed");
    }
}

/// The lines from the second `start` on are not stored before the second `stored`.
fn hold_back_lines(world: &World, start: i64, stored: i64) {
    let mut lines = world.lines.lock();
    for it in std::mem::take(&mut *lines) {
        let [from, to] = [start, stored].map(|at| at.clamp(it.seconds.start, it.seconds.end));
        let parts = [
            (it.seconds.start..from, it.stored),
            (from..to, stored),
            (to..it.seconds.end, it.stored),
        ];
        let parts = parts.into_iter().filter(|it| !it.0.is_empty());
        lines.extend(parts.map(|(seconds, stored)| Lines {
            seconds,
            stored,
            ..it
        }));
    }
}

/// Draws each field anew, from values with which the rules would page alike.
async fn edit(world: &Arc<World>, dice: &mut SmallRng) {
    let mut any = |values: Value| values.as_array().unwrap().choose(dice).unwrap().clone();
    let by = any(json!(["service", "service, host", "host, service", "host"]));
    let mut quiet = any(json!([{ "below": 1 }, { "no_data": true }, { "below": 1, "above": 500 }]));
    quiet["query"] = format!("-service:burst | stats count() by {}", by.as_str().unwrap()).into();
    quiet["window"] = any(json!(["20s", "30s", "1m"]));
    quiet["every"] = any(json!(["5s", "7s", "10s"]));
    quiet["delay"] = any(json!(["2s", "5s", "10s"]));
    quiet["for"] = any(json!(["0s", "20s", "1m"]));
    let mut busy = any(json!([
        { "window": "20s", "every": "5s" },
        { "window": "30s", "every": "10s" },
        { "window": "1m", "every": "1m" },
    ]));
    busy["query"] = "service:burst | stats count()".into();
    busy["delay"] = any(json!(["1s", "10s", "2m"]));
    busy["above"] = any(json!([3, 5]));
    for (name, mut rule) in [("busy", busy), ("quiet", quiet)] {
        rule["labels"] = any(json!([{}, {}, { "team": "pay" }]));
        rule["description"] = any(json!([null, "Look"]));
        rule["services"] = any(json!([null, ["*"]]));
        rule["filters"] = any(json!([[], ["-service:old"]]));
        world.save(name, rule).await;
    }
}
