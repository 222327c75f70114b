//! Random edits, late records and faults, against a plain model of the rules.
//!
//! At rest, each receiver has heard every firing that the model has, and no other. Each start, value and end
//! is one that the model's lines bear out, and its last word is the model's.
//!
//! Each seed also runs with edits of every rule's query. Those close the past, so a firing may then go unheard if
//! it needs late lines. Further runs add incidents whose lines steadily come late.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_model::{Nanos, SECOND};
use tokio::time::sleep;

use super::{lateness::lagging, *};

const SERVICES: [&str; 5] = ["a", "b", "c", "d", "e"];
const NODES: [&str; 3] = ["x", "y", "z"];
/// A name, and its `every` and `for` in seconds. Each fires above [`LIMIT`] lines in 30 s.
const RULES: [(&str, i64, i64); 4] = [
    ("busy", 10, 0),
    ("twin", 10, 0),
    ("held", 10, 25),
    ("once", 30, 0),
];
const LIMIT: i64 = 12;
const FAULTS_END: i64 = 1500;
const END: i64 = 2700;
/// Each has failed without one of the fixes, mostly to merges. A change of timing deals a seed other faults, so `merges` has
/// most of those cases too.
const SEEDS_OF_BUGS: [u64; 35] = [
    67, 104, 124, 138, 157, 174, 281, 425, 438, 463, 500, 619, 927, 930, 940, 989, 1074, 1348,
    1364, 1566, 1578, 1649, 1825, 1907, 1919, 1924, 1995, 1996, 2224, 2345, 2474, 2594, 2872, 2873,
    3156,
];

#[test]
fn receivers_hear_what_a_plain_model_has() {
    let failed = seeds(&SEEDS_OF_BUGS)
        .cartesian_product([false, true])
        .filter(|&(seed, has_pauses)| fails(simulate(seed, has_pauses, Extra::Nothing)))
        .collect_vec();
    assert!(failed.is_empty(), "seeds {failed:?}");
}

#[test]
fn so_they_do_while_every_rules_query_is_edited() {
    let failed = seeds(&SEEDS_OF_BUGS)
        .cartesian_product([false, true])
        .filter(|&(seed, has_pauses)| fails(simulate(seed, has_pauses, Extra::QueryEdits)))
        .collect_vec();
    assert!(failed.is_empty(), "seeds {failed:?}");
}

#[test]
fn so_they_do_while_lines_steadily_come_late() {
    let failed = seeds(&[])
        .filter(|&seed| fails(simulate(seed, seed % 2 == 1, Extra::SteadyLateness)))
        .collect_vec();
    assert!(failed.is_empty(), "seeds {failed:?}");
}

#[derive(Clone, Copy, PartialEq)]
enum Extra {
    Nothing,
    QueryEdits,
    SteadyLateness,
}

/// The first sixty and those `of_bugs`. `STRATUM_SEEDS=100..900` asks for others instead.
pub fn seeds(of_bugs: &[u64]) -> impl Iterator<Item = u64> {
    let Ok(seeds) = std::env::var("STRATUM_SEEDS") else {
        return (0..60).chain(of_bugs.to_vec());
    };
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).chain(Vec::new())
}

/// Runs it on a paused clock of its own.
pub fn fails(simulation: impl Future<Output = ()>) -> bool {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    let run = std::panic::AssertUnwindSafe(|| runtime.block_on(simulation));
    std::panic::catch_unwind(run).is_err()
}

async fn simulate(seed: u64, has_pauses: bool, extra: Extra) {
    let edits_queries = extra == Extra::QueryEdits;
    let dice = &mut SmallRng::seed_from_u64(seed);
    let world = World::new(&[
        ("steady", -99..9999),
        ("dead", -99..60),
        ("last", FAULTS_END - 200..9999),
    ]);
    for _ in 0..25 {
        let (start, lateness) = (
            dice.random_range(100..FAULTS_END),
            [-9999, 20, 70, 400].choose(dice).unwrap(),
        );
        let (service, seconds) = (
            SERVICES.choose(dice).unwrap(),
            start..start + dice.random_range(8..70),
        );
        world.lines.lock().push(Lines {
            service,
            seconds,
            stored: start + lateness,
        });
    }
    for service in SERVICES[..2]
        .iter()
        .filter(|_| extra == Extra::SteadyLateness)
    {
        let (start, length) = (dice.random_range(100..1200), dice.random_range(60..300));
        let lag = *[25, 32, 50, 200].choose(dice).unwrap();
        (world.lines.lock()).extend(lagging(service, start..start + length, lag));
    }
    let is_upgraded = dice.random();
    for rule in 0..=RULES.len() {
        save(&world, rule, edits_queries, dice).await;
    }
    let mut nodes = NODES.map(|it| Some(world.start(it)));
    world.until(30).await;
    // The faults then strike the migration too.
    if is_upgraded {
        nodes = Default::default();
        world.move_states_to_level_1().await;
    }
    if has_pauses {
        tokio::spawn(pause_nodes(world.clone(), SmallRng::seed_from_u64(!seed)));
    }
    while world.second() < FAULTS_END {
        sleep(Duration::from_millis(dice.random_range(1..25_000))).await;
        let node = dice.random_range(0..NODES.len());
        match dice.random_range(0..10) {
            0 => nodes[node] = None,
            1 if let Some(running) = nodes[node].take() => running.stop().await,
            1..=3 => _ = nodes[node].get_or_insert_with(|| world.start(NODES[node])),
            4 | 5 => {
                let rule = dice.random_range(0..=RULES.len());
                save(&world, rule, edits_queries, dice).await;
            }
            _ => change_conditions(&mut world.conditions.lock(), NODES[node], dice),
        }
    }
    *world.conditions.lock() = Conditions::default();
    for (node, address) in nodes.iter_mut().zip(NODES) {
        node.get_or_insert_with(|| world.start(address));
    }
    world.until(END as u64).await;
    check_firings(&world, seed, edits_queries);
    check_last_words(&world, seed).await;
}

/// A node that resumes is the rival of whichever has taken its shards.
async fn pause_nodes(world: Arc<World>, mut dice: SmallRng) {
    while world.second() < FAULTS_END - 150 {
        let node = *NODES.choose(&mut dice).unwrap();
        world.paused.lock().insert(node.into());
        sleep(Duration::from_millis(dice.random_range(1..120_000))).await;
        world.paused.lock().clear();
        sleep(Duration::from_millis(dice.random_range(1..60_000))).await;
    }
}

/// Saves one of [`RULES`], or after those a rule for silence, with changes that leave its firings as they are.
async fn save(world: &Arc<World>, rule: usize, edits_queries: bool, dice: &mut SmallRng) {
    let (name, mut rule) = match RULES.get(rule) {
        Some((name, every, hold)) => (
            *name,
            json!({ "above": LIMIT, "every": format!("{every}s"), "for": format!("{hold}s") }),
        ),
        None => ("quiet", json!({ "below": 1 })),
    };
    rule["description"] = dice.random_range(0..9).to_string().into();
    rule["labels"] =
        json!({ "team": if name == "twin" { dice.random_range(0..2) } else { 0 }.to_string() });
    let variant = dice.random_range(0..3);
    let filter = if name == "quiet" { "service:dead " } else { "" };
    let other = if edits_queries || name == "quiet" {
        variant
    } else {
        0
    };
    rule["query"] = format!("{filter}-service:other{other} | stats count() by service").into();
    rule["delay"] = format!("{}s", 10 - 3 * variant).into();
    world.save(name, rule).await;
}

fn change_conditions(it: &mut Conditions, node: &str, dice: &mut SmallRng) {
    match dice.random_range(0..12) {
        0 => it.bucket_is_down = true,
        1 => it.bucket_is_full = true,
        2 => it.receivers_are_down = true,
        3 => it.replies_are_lost = true,
        4 => it.search_seconds = *[3, 30].choose(dice).unwrap(),
        5 => _ = it.cut_off.insert(node.into()),
        6 => _ = it.cut_from_peers.insert(node.into()),
        7 => {}
        _ => *it = Conditions::default(),
    }
}

/// The seconds in which a rule fires for a service, if each window has the lines that are stored up to `wait` seconds
/// after its end.
fn model(world: &World, service: &str, every: i64, hold: i64, wait: i64) -> Vec<Range<i64>> {
    let is_above = |end: &i64| world.counts(end - 30..*end, end + wait).get(service) > Some(&LIMIT);
    let runs = (-every..END - 60)
        .step_by(every as usize)
        .chunk_by(is_above);
    let runs = runs
        .into_iter()
        .filter(|it| it.0)
        .map(|it| it.1.collect_vec());
    let firing =
        |run: Vec<i64>| Some(*run.iter().find(|it| **it - run[0] >= hold)?..run.last()? + every);
    runs.filter_map(firing).collect()
}

pub fn second(time: &Value) -> i64 {
    (time_of(time) - ORIGIN) / SECOND
}

/// The counts that the window which ends at `end` has had since then, as late lines came.
fn counts_of(world: &World, service: &str, end: i64) -> Vec<i64> {
    let times = Vec::from_iter(world.lines.lock().iter().map(|it| it.stored.max(end)));
    let count = |at| world.counts(end - 30..end, at).get(service).copied();
    Vec::from_iter(times.into_iter().unique().map(|at| count(at).unwrap_or(0)))
}

/// Compares the times and the value of one notification to the webhook with the `expected` firings.
fn check_notice(world: &World, notice: &Value, every: i64, expected: &[Range<i64>], context: &str) {
    let service = notice["labels"]["service"].as_str().unwrap();
    let fires = |window: &i64| expected.iter().any(|it| it.contains(window));
    let start = second(&notice["startsAt"]);
    assert!(fires(&start), "false start {start}: {context}");
    if notice["status"] == "firing" {
        let value = notice["annotations"]["value"].as_str().unwrap();
        assert!(
            counts_of(world, service, start).contains(&value.parse().unwrap()),
            "false value {value} at {start}: {context}"
        );
        return;
    }
    let end = second(&notice["endsAt"]);
    // New labels end the alerts of that rule while they fire.
    let may_be_relabelled = notice["labels"]["alertname"] == "twin";
    let was_healthy = counts_of(world, service, end).iter().any(|it| *it <= LIMIT);
    assert!(
        may_be_relabelled || start < end && end % every == 0 && was_healthy,
        "early end {start}..{end}: {context}"
    );
    // An alert goes on firing through the windows that are deferred, and so may span two of the model's.
    let was_deferred = |window: &i64| world.overdue.lock().iter().any(|it| it.contains(window));
    assert!(
        (start..end)
            .step_by(every as usize)
            .all(|it| fires(&it) || was_deferred(&it)),
        "late end {start}..{end}: {context}"
    );
}

/// Whether Alertmanager was told of this very start, and then held it for a second.
fn is_managed(world: &World, periods: &[Range<Nanos>], start: &Value) -> bool {
    world.received.lock().iter().any(|(_, at, body)| {
        let is_start = |it: &Value| {
            (&it["startsAt"], &it["labels"]) == (&start["startsAt"], &start["labels"])
                && time_of(&it["endsAt"]) > *at
        };
        periods
            .iter()
            .any(|it| it.contains(at) && it.end - at >= SECOND)
            && body.as_array().into_iter().flatten().any(is_start)
    })
}

fn check_firings(world: &World, seed: u64, edits_queries: bool) {
    let (notices, managed) = (world.notices(), world.managed_periods());
    for ((name, every, hold), service) in RULES.into_iter().cartesian_product(SERVICES) {
        let is_own = |labels: &Value| labels["alertname"] == name && labels["service"] == service;
        let own = || notices.iter().filter(|it| is_own(&it["labels"]));
        let starts = own().filter(|it| it["status"] == "firing");
        let starts = starts.into_group_map_by(|it| second(&it["startsAt"]));
        let expected = model(world, service, every, hold, END);
        let context = format!(
            "seed {seed}, {name} {service}: {:?} for {expected:?}",
            starts.keys()
        );
        own().for_each(|it| check_notice(world, it, every, &expected, &context));
        let wait = if edits_queries { 0 } else { END };
        let due = model(world, service, every, hold, wait);
        let is_due = |firing: &&Range<i64>| due.iter().any(|it| firing.contains(&it.start));
        for firing in expected.iter().filter(is_due) {
            let spans_it = |it: &Value| {
                let start = second(&it["startsAt"]);
                starts.contains_key(&start)
                    && start < firing.end
                    && firing.start < second(&it["endsAt"])
            };
            assert!(
                starts.keys().any(|it| firing.contains(it))
                    || own().filter(|it| it["status"] == "resolved").any(spans_it),
                "missed {firing:?}: {context}"
            );
            // Late lines may prolong an alert unheard, but not by a whole window.
            let ends = own().filter(|it| it["status"] == "resolved");
            let mut spans = ends.map(|it| second(&it["startsAt"])..second(&it["endsAt"]));
            assert!(
                edits_queries || spans.any(|it| it.start < firing.end && firing.end <= it.end + 30),
                "fell quiet during {firing:?}: {context}"
            );
        }
        let is_held = |it: &&Value| {
            (managed.get(&it["labels"])).is_some_and(|periods| is_managed(world, periods, it))
        };
        // Two owners may give one alert two starts. Their merge keeps the earlier, as Alertmanager would if it got both.
        // The later then never gets an end of its own.
        let is_merged = |later: &&Value| {
            let start = second(&later["startsAt"]);
            let firing = expected.iter().find(|it| it.contains(&start)).unwrap();
            let ends =
                own().filter(|it| it["status"] == "resolved" && it["labels"] == later["labels"]);
            let mut spans = ends.map(|it| second(&it["startsAt"])..second(&it["endsAt"]));
            let is_earlier_held = |earlier: i64| {
                let mut all = starts.get(&earlier).into_iter().flatten();
                firing.contains(&earlier)
                    && all.any(|it| it["labels"] == later["labels"] && is_held(it))
            };
            spans.clone().all(|it| it.start != start)
                && spans.any(|it| it.contains(&start) && is_earlier_held(it.start))
        };
        for (second, starts) in &starts {
            assert!(
                starts.iter().any(|it| is_held(it) || is_merged(it)),
                "not managed {second}: {context}"
            );
        }
    }
    let false_ends = [
        "resolved busy steady",
        "resolved held steady",
        "resolved quiet dead",
    ];
    let false_end = world
        .heard()
        .into_iter()
        .find(|it| false_ends.contains(&&**it));
    assert_eq!(false_end, None, "seed {seed}");
}

async fn check_last_words(world: &Arc<World>, seed: u64) {
    let lasting = RULES
        .iter()
        .cartesian_product(["last", "steady"])
        .map(|it| (it.0.0, it.1));
    let expected = lasting
        .chain([("quiet", "dead")])
        .map(|it| json!(it).to_string())
        .sorted()
        .collect_vec();
    let name = |labels: &Value| json!([labels["alertname"], labels["service"]]).to_string();

    let last_words = world
        .notices()
        .into_iter()
        .rev()
        .unique_by(|it| it["labels"].clone());
    let firing = last_words.filter(|it| it["status"] == "firing");
    assert_eq!(
        firing.map(|it| name(&it["labels"])).sorted().collect_vec(),
        expected,
        "seed {seed}, the webhook"
    );

    let managed = world.managed_periods().into_iter();
    let firing = managed.filter(|it| it.1.iter().any(|it| it.contains(&world.now())));
    assert_eq!(
        firing.map(|it| name(&it.0)).sorted().collect_vec(),
        expected,
        "seed {seed}, Alertmanager"
    );

    let mut shown = BTreeSet::new();
    for rule in world.statuses().await.as_array().unwrap() {
        let firing = rule["firing"].as_array().unwrap().iter();
        shown.extend(firing.map(|it| json!([rule["name"], it["labels"]["service"]]).to_string()));
    }
    assert_eq!(Vec::from_iter(shown), expected, "seed {seed}, the API");
}
