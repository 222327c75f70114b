//! Seeded histories of writes, retries, rules, purges, recoveries and restores, against a list of records.
//!
//! After each step, every record that some reply did not reject is there once, unless a rule in force hides it
//! or a purge has found it. No other record is there. Merges go on all the while.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde_json::json;
use stratum_lab::client::{Export, equal_records_in};

use super::{call, until_purge_is};
use crate::bed::{Bed, node};
use crate::records::{DAY, logs_of, now, span, spans_of};
use crate::search::line;

const STEPS: usize = 80;
/// Each keeps its records for two days.
const RULES: [&str; 3] = ["level:debug", "level:info", "service:b"];

#[derive(Clone)]
struct Record {
    name: String,
    /// Those that would hide it.
    rules: Vec<&'static str>,
    is_known_by_its_time: bool,
}

#[derive(Clone, Default)]
struct Model {
    rules: Vec<&'static str>,
    stored: BTreeSet<String>,
    purged: BTreeSet<String>,
}

impl Model {
    fn hides(&self, record: &Record) -> bool {
        record.rules.iter().any(|it| self.rules.contains(it))
    }
}

/// Of logs that are known by their times, their uids or a key, or of spans.
fn new_request(rng: &mut SmallRng, number: usize, start: u64) -> (Export, Vec<Record>) {
    let way = *["times", "uids", "key", "spans"].choose(rng).unwrap();
    let service = *["a", "a", "b"].choose(rng).unwrap();
    let (mut records, mut logs, mut spans) = (Vec::new(), Vec::new(), Vec::new());
    for at in 0..rng.random_range(4..12) {
        let (name, level) = (
            format!("r{number}x{at}"),
            *["debug", "info", "warn"].choose(rng).unwrap(),
        );
        // The first two lie close together, which shows a fine clock.
        let days = if at < 2 {
            3
        } else {
            *[1, 3, 3, 4].choose(rng).unwrap()
        };
        let time = start - days * DAY + if way == "key" { 0 } else { 2003 * (at + 1) };
        let terms = [format!("service:{service}"), format!("level:{level}")];
        let terms = &terms[..if way == "spans" { 1 } else { 2 }];
        let rules = RULES
            .into_iter()
            .filter(|it| days > 2 && terms.iter().any(|term| term == it));
        let key = if way == "uids" {
            "log.record.uid"
        } else {
            "name"
        };
        logs.push(line(time, level, &name, &[(key, &name)]));
        spans.push(span(number as u128 + 1, at + 1, &name, time));
        records.push(Record {
            name,
            rules: rules.collect(),
            is_known_by_its_time: way == "times",
        });
    }
    let export = match way {
        "spans" => spans_of(service, spans),
        "key" => logs_of(service, logs).with_key(number.to_string()),
        _ => logs_of(service, logs),
    };
    (export, records)
}

/// Runs a command on the store of the only node.
fn operate(bed: &Bed, command: &str, flags: &[&str]) {
    let output = bed.cluster.nodes[0]
        .command(command)
        .args(flags)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

async fn play(seed: u64) {
    let (rng, mut bed) = (&mut SmallRng::seed_from_u64(seed), Bed::single().await);
    let start = now() / 1_000_000 * 1_000_000;
    let (mut model, mut backed_up, mut requests) = (Model::default(), Model::default(), Vec::new());
    let folder = tempfile::tempdir().unwrap();
    let backup = folder.path().join("backup").display().to_string();
    let [recovery_at, backup_at] = [STEPS, STEPS - 20].map(|end| rng.random_range(10..end));
    let mut uncertain = BTreeSet::new();
    for step in 0..STEPS {
        if step == recovery_at {
            bed.cluster.kill_all();
            operate(&bed, "recover", &[]);
            bed.cluster.start_stopped().await.unwrap();
        }
        if step == backup_at {
            operate(&bed, "backup", &["--to", &backup]);
            backed_up = model.clone();
        } else if step == backup_at + 8 {
            bed.cluster.kill_all();
            let store = stratum_lab::cluster::Store::folder(&backup);
            let mut restored =
                stratum_lab::cluster::Cluster::new(crate::bed::BINARY, store).unwrap();
            restored.add(node("all")).unwrap();
            restored.start_stopped().await.unwrap();
            (bed.cluster, model) = (restored, backed_up.clone());
        }
        match rng.random_range(0..12) {
            0..3 => {
                model.rules = RULES.into_iter().filter(|_| rng.random_bool(0.4)).collect();
                let rules = model
                    .rules
                    .iter()
                    .map(|it| json!({ "query": it, "retention": "2d" }));
                let change = json!({ "retention": "30d", "rules": Vec::from_iter(rules) });
                assert_eq!(
                    call(bed.client(0).put("/api/v1/retention").json(&change))
                        .await
                        .0,
                    200
                );
            }
            3 => {
                let names = model.stored.iter().filter(|_| rng.random_bool(0.1));
                let names = Vec::from_iter(names.cloned().chain(["none".into()]));
                for signal in ["logs", "spans"] {
                    let request =
                        json!({ "query": names.join(" OR "), "signal": signal, "from": "now-9d" });
                    let purge = call(bed.client(0).post("/api/v1/purges").json(&request))
                        .await
                        .1;
                    until_purge_is(&bed, &purge, "removed").await;
                }
                model.purged.extend(names);
            }
            choice => {
                let number = if choice < 6 {
                    requests.len()
                } else {
                    rng.random_range(0..=requests.len())
                };
                if number == requests.len() {
                    requests.push(new_request(rng, number, start));
                }
                let (export, records) = &requests[number];
                let ack = bed.cluster.fleet("ingest").send(export).await.unwrap();
                let (rejected, taken): (Vec<_>, Vec<_>) =
                    records.iter().partition(|it| model.hides(it));
                // A retry of which rules leave only a log or two is not certain, and is told so.
                let equal = equal_records_in(&ack.reason) as usize;
                if !rejected.is_empty() && records[0].is_known_by_its_time {
                    uncertain.insert(number);
                }
                assert!(
                    equal == 0 || uncertain.contains(&number),
                    "seed {seed}, step {step}: {ack:?}"
                );
                assert!(
                    equal
                        <= taken
                            .iter()
                            .filter(|it| model.stored.contains(&it.name))
                            .count()
                );
                assert_eq!(
                    ack.rejected as usize - equal,
                    rejected.len(),
                    "seed {seed}, step {step}: {ack:?}"
                );
                model.stored.extend(taken.iter().map(|it| it.name.clone()));
            }
        }
        let shown = requests
            .iter()
            .flat_map(|it| &it.1)
            .filter(|it| !model.hides(it));
        let names = shown
            .map(|it| &it.name)
            .filter(|it| model.stored.contains(*it) && !model.purged.contains(*it));
        let found = bed
            .rows("SELECT body FROM logs UNION ALL SELECT name FROM spans ORDER BY 1")
            .await;
        assert_eq!(
            found,
            json!(BTreeSet::from_iter(names.map(|it| [it]))),
            "seed {seed}, step {step}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_no_reply_rejected_is_there_once_unless_a_rule_or_a_purge_covers_it() {
    for seed in 0..3 {
        play(seed).await;
    }
}
