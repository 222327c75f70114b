//! Random changes of a limit, purges, late records and long outages, against a log of the searches.
//!
//! Each revision of the rule has a limit and a query of its own, so the log shows which condition evaluated a window
//! first. An alert must be true of that condition, and say so if its window had lost rows. A breach in a window that is
//! open, and has lost no rows, must be sent.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_model::SECOND;
use tokio::time::sleep;

use super::{
    simulation::{fails, second, seeds},
    *,
};

const SERVICES: [&str; 3] = ["a", "b", "c"];
const NODES: [&str; 2] = ["x", "y"];
const EVERY: i64 = 10;
const WINDOW: i64 = 30;
const LINES_END: i64 = 4000;
/// A result is written within a second, and is lost if its node is killed first.
const UNWRITTEN: i64 = 2;
/// Nor is that of a window which was this old at the kill excused.
const LOST_AGE_MAX: i64 = 22 * EVERY;
pub const CAVEAT: &str = "without the records that have expired or been purged";
/// The first two found deferred windows closed. The others have a kill in a catch-up, or two owners.
const SEEDS_OF_BUGS: [u64; 5] = [134, 178, 677, 1535, 1837];

#[test]
fn a_window_pages_only_by_the_condition_that_first_evaluated_it() {
    let seeds = seeds(&SEEDS_OF_BUGS);
    let failed = seeds.filter(|&it| fails(simulate(it))).collect_vec();
    assert!(failed.is_empty(), "seeds {failed:?}");
}

struct Model {
    seed: u64,
    world: Arc<World>,
    /// The rule's `for`.
    hold: i64,
    /// Of each revision.
    limits: Vec<i64>,
    /// The second at which each was saved.
    saved: Vec<i64>,
    /// The seconds at which a node was killed.
    kills: Vec<i64>,
}

async fn simulate(seed: u64) {
    let dice = &mut SmallRng::seed_from_u64(seed);
    let world = world_with_lines(dice);
    let healthy = Conditions {
        is_ratio: dice.random(),
        ..Conditions::default()
    };
    *world.conditions.lock() = healthy.clone();
    let mut model = Model {
        seed,
        world: world.clone(),
        hold: *[0, 0, 20].choose(dice).unwrap(),
        limits: Vec::new(),
        saved: Vec::new(),
        kills: Vec::new(),
    };
    model.edit(dice).await;
    let low = json!({ "query": "service:steady | stats count() by service", "below": 45 });
    world.save("low", low).await;
    let mut nodes = NODES.map(|it| Some(world.start(it)));
    world.until(30).await;
    while world.second() < LINES_END {
        for _ in 0..dice.random_range(1..20) {
            sleep(Duration::from_millis(dice.random_range(1..60_000))).await;
            let node = dice.random_range(0..NODES.len());
            match dice.random_range(0..20) {
                0 => model
                    .kills
                    .extend(nodes[node].take().map(|_| world.second())),
                1 | 2 if let Some(running) = nodes[node].take() => running.stop().await,
                1..=4 => _ = nodes[node].get_or_insert_with(|| world.start(NODES[node])),
                // For longer than a snapshot lasts.
                5 => {
                    for running in nodes.iter_mut().filter_map(Option::take) {
                        running.stop().await;
                    }
                    sleep(Duration::from_secs(700)).await;
                }
                6..=9 => model.edit(dice).await,
                10 | 11 => purge(&world, dice),
                12 => world.conditions.lock().is_stale = true,
                13 => world.conditions.lock().receivers_are_down = true,
                14 | 15 => world.conditions.lock().search_seconds = *[3, 30].choose(dice).unwrap(),
                _ => *world.conditions.lock() = healthy.clone(),
            }
        }
        *world.conditions.lock() = healthy.clone();
        for (node, address) in nodes.iter_mut().zip(NODES) {
            node.get_or_insert_with(|| world.start(address));
        }
        sleep(Duration::from_secs(200)).await;
        model.check_breaches();
    }
    model.check_alerts();
    for notice in (world.notices().iter()).filter(|it| it["labels"]["alertname"] == "low") {
        let summary = notice["annotations"]["summary"].as_str().unwrap();
        let may_fire = healthy.is_ratio && summary.contains(CAVEAT);
        assert!(may_fire, "seed {seed}: a purge has tripped {notice}");
    }
}

/// Bursts, some of them late, beside a service with two lines a second, of which a purge can take one.
fn world_with_lines(dice: &mut SmallRng) -> Arc<World> {
    let halves = (-1..99).map(|it| ("steady", it * 100..it * 100 + 100));
    let world = World::new(&halves.chain([("steady", -99..9900)]).collect_vec());
    for _ in 0..60 {
        let start = dice.random_range(100..LINES_END);
        world.lines.lock().push(Lines {
            service: SERVICES.choose(dice).unwrap(),
            seconds: start..start + dice.random_range(1..50),
            stored: start + [-9999, -9999, 70, 400, 900].choose(dice).unwrap(),
        });
    }
    world
}

/// Takes some lines whose windows have all been due.
fn purge(world: &World, dice: &mut SmallRng) {
    let is_past = |it: &Lines| it.seconds.end.max(it.stored) + 60 < world.second();
    let places = world.lines.lock().iter().positions(is_past).collect_vec();
    let taken = places.choose(dice).map(|&it| (it, world.second()));
    world.purges.lock().extend(taken);
}

impl Model {
    async fn edit(&mut self, dice: &mut SmallRng) {
        let (revision, limit) = (self.limits.len(), *[3, 12, 25, 50].choose(dice).unwrap());
        let query = format!("-service:steady -service:r{revision} | stats count() by service");
        let rule = json!({ "query": query, "above": limit, "for": format!("{}s", self.hold) });
        self.limits.push(limit);
        self.saved.push(self.world.second());
        self.world.save("busy", rule).await;
    }

    /// By the end of each window, the revisions whose searches of it were answered, in that order.
    fn searches(&self) -> BTreeMap<i64, Vec<usize>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for question in self.world.questions.lock().iter() {
            if let Some((_, rest)) = question.query.split_once("-service:r") {
                let revision = rest.split(' ').next().unwrap().parse().unwrap();
                let end = (question.to - ORIGIN) / SECOND;
                all.entry(end).or_default().push(revision);
            }
        }
        all
    }

    /// Each alert of a service that the webhook has heard, from its start to its end.
    fn alerts(&self, service: &str) -> Vec<Range<i64>> {
        let is_own =
            |it: &Value| it["labels"]["alertname"] == "busy" && it["labels"]["service"] == service;
        let notices = self.world.notices().into_iter().filter(is_own);
        let ends = notices.map(|it| match it["status"] == "resolved" {
            true => (second(&it["startsAt"]), second(&it["endsAt"])),
            false => (second(&it["startsAt"]), i64::MAX),
        });
        let ends = ends.into_grouping_map().min();
        ends.into_iter().map(|(start, end)| start..end).collect()
    }

    fn count(&self, service: &str, end: i64, at: i64, purged: i64) -> i64 {
        let counts = (self.world).counts_after_purges(end - WINDOW..end, at, purged);
        counts.get(service).copied().unwrap_or(0)
    }

    /// The limits by which a window may page.
    fn limits_of(&self, end: i64, searches: &BTreeMap<i64, Vec<usize>>) -> Vec<i64> {
        // An edit may overtake the answer for the newest window, or for one that was deferred.
        let is_newest = |revision: usize| {
            let mut later = searches.range(end + 2 * EVERY..);
            !later.any(|it| it.1.iter().any(|it| *it < revision))
        };
        let was_deferred = (self.world.overdue.lock().iter()).any(|it| it.contains(&end));
        let answered = |revision: usize| {
            let (questions, seconds) = (self.world.questions.lock(), self.world.answered.lock());
            let first = questions.iter().position(|it| {
                it.to == ORIGIN + end * SECOND && it.query.contains(&format!(":r{revision} "))
            });
            seconds[first.unwrap()].clone()
        };
        let is_lost = |revision: usize| {
            let (at, _) = answered(revision);
            (self.kills.iter())
                .any(|it| (at..=at + UNWRITTEN).contains(it) && it - end <= LOST_AGE_MAX)
        };
        // Each revision may page if no earlier one has left a result.
        let revisions = searches[&end].iter().copied();
        let last = revisions.clone().find(|&it| !was_deferred && !is_lost(it));
        // One owner may not know yet of an edit that another has. The other cannot know of a result that is unwritten.
        let is_rival = |first: usize, revision: usize| {
            let ((at, node), (later, rival)) = (answered(first), answered(revision));
            self.saved[revision] <= at && later <= at + 1 && rival != node
        };
        let is_earlier = |first: usize, revision: usize| {
            revision <= first && answered(revision).0 <= answered(first).0 + 1
        };
        revisions
            .filter(|&it| {
                last.is_none_or(|last| is_earlier(last, it) || is_rival(last, it)) || is_newest(it)
            })
            .map(|it| self.limits[it])
            .collect()
    }

    fn check_alerts(&self) {
        let (searches, seed) = (self.searches(), self.seed);
        let starts = self.world.notices().into_iter();
        for notice in starts.filter(|it| it["status"] == "firing") {
            if notice["labels"]["alertname"] != "busy" {
                continue;
            }
            let service = notice["labels"]["service"].as_str().unwrap();
            let summary = notice["annotations"]["summary"].as_str().unwrap();
            let numbers = summary.split([' ', ',']).filter_map(|it| it.parse().ok());
            let (value, limit): (i64, i64) = numbers.collect_tuple().unwrap();
            let end = second(&notice["startsAt"]);
            assert!(
                value > limit && self.limits_of(end, &searches).contains(&limit),
                "seed {seed}: the window had another condition, in {notice}"
            );
            let mut times = Vec::from_iter(self.world.lines.lock().iter().map(|it| it.stored));
            times.extend(self.world.purges.lock().iter().map(|it| it.1));
            let is_true = |&at: &i64| {
                let purged = if summary.contains(CAVEAT) { at } else { 0 };
                self.count(service, end, at, purged) == value
            };
            assert!(times.iter().any(is_true), "seed {seed}: false {notice}");
        }
    }

    /// The cluster has been healthy for a while.
    fn check_breaches(&self) {
        let (searches, seed, now) = (self.searches(), self.seed, self.world.second());
        let (current, settled) = (self.limits.len() - 1, now - 60);
        let ends = (0..settled).step_by(EVERY as usize);
        let skipped = ends.clone().find(|it| !searches.contains_key(it));
        assert_eq!(skipped, None, "seed {seed}: a window was never evaluated");
        let earlier = searches
            .iter()
            .filter(|it| it.1.iter().any(|it| *it < current));
        let closed = earlier.map(|it| *it.0).max().unwrap_or(-EVERY);
        for service in SERVICES {
            let alerts = self.alerts(service);
            let count = |end: i64, at: i64| self.count(service, end, at, 0);
            let is_whole = |end: i64| count(end, now) == self.count(service, end, now, now);
            for end in ends.clone().filter(|it| *it >= self.hold) {
                let mut held = (end - self.hold..=end).step_by(EVERY as usize);
                let limit = searches[&end].iter().map(|it| self.limits[*it]).max();
                let limit = limit.unwrap();
                let is_due = match end - self.hold > closed {
                    true => held.all(|it| is_whole(it) && count(it, settled) > limit),
                    false => self.hold == 0 && is_whole(end) && count(end, end) > limit,
                };
                // An alert that would only prolong another is not sent.
                let edge = |step: i64| {
                    let mut run = (0..).map(|it| end + it * step);
                    run.find(|it| count(*it, now) <= limit).unwrap()
                };
                let is_sent = |it: &Range<i64>| it.start <= edge(EVERY) && edge(-EVERY) < it.end;
                assert!(
                    !is_due || alerts.iter().any(is_sent),
                    "seed {seed}: {service} at {end} is missed by {now}, with {alerts:?}"
                );
            }
        }
    }
}
