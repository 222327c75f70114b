//! A tenant that purges some of its records, has others expire by a rule, and keeps sending them again.

use std::sync::Arc;

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value::Value::StringValue};
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs, ScopeLogs};
use opentelemetry_proto::tonic::resource::v1::Resource;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqwest::RequestBuilder;
use serde_json::{Value, json};

use super::{Load, sleep};
use crate::check::caller::Caller;
use crate::check::history::Event;
use crate::check::trial::{Count, LEVELS, RULE_S, Removal, Trial};
use crate::client::{Client, Export, Query};

const PURGES: &str = "/api/v1/purges";
/// For the purges to be erased once the load has stopped.
const ERASURE_S_MAX: f64 = 120.0;
/// What is counted, and of which rows. Rollups answer the first, summaries the second, and rows the others.
const WAYS_TO_COUNT: [(&str, &str); 4] = [
    ("*", "true"),
    ("*", "has_token(body, 'order')"),
    ("*", "length(body) > 1"),
    ("DISTINCT body", "true"),
];

impl Trial {
    fn secret(&self) -> String {
        format!("secret{}x", self.id)
    }

    fn export(&self) -> Export {
        let text = |text: String| {
            Some(AnyValue {
                value: Some(StringValue(text)),
            })
        };
        let log = |number: u64| {
            let level = LEVELS[number as usize % 3];
            let payer = if level == "WARN" {
                self.secret()
            } else {
                "cash".into()
            };
            LogRecord {
                time_unix_nano: self.time_ns as u64 + number * 7919,
                severity_text: level.into(),
                body: text(format!("order {number} paid by {payer}")),
                ..LogRecord::default()
            }
        };
        let service = KeyValue {
            key: "service.name".into(),
            value: text(format!("trial-{}", self.id)),
            ..KeyValue::default()
        };
        let log_records = (0..3 * self.records_each).map(log).collect();
        let export = Export::logs(&ExportLogsServiceRequest {
            resource_logs: vec![ResourceLogs {
                resource: Some(Resource {
                    attributes: vec![service],
                    ..Resource::default()
                }),
                scope_logs: vec![ScopeLogs {
                    log_records,
                    ..ScopeLogs::default()
                }],
                ..ResourceLogs::default()
            }],
        });
        // The others are known by their times.
        if self.id.is_multiple_of(2) {
            export.with_key(self.secret())
        } else {
            export
        }
    }
}

async fn call(request: RequestBuilder) -> Option<Value> {
    request
        .send()
        .await
        .ok()?
        .error_for_status()
        .ok()?
        .json()
        .await
        .ok()
}

impl Load {
    pub fn start_removals(self: &Arc<Self>) {
        self.repeat(0.5, 20, Self::store_and_purge);
        self.repeat(1.0, 21, Self::resend_trial);
        self.repeat(2.0, 22, Self::count_some_trial);
    }

    fn remover(&self, node: usize) -> Client {
        self.targets[node].as_caller(Caller::Remover).client
    }

    /// On any nodes, until it gives something or the load stops.
    async fn keep_trying<T, F: Future<Output = Option<T>>>(
        &self,
        caller: Caller,
        rng: &mut SmallRng,
        work: impl Fn(Client) -> F,
    ) -> Option<T> {
        while !self.stop.is_cancelled() {
            match work(self.targets[self.any_node(rng)].as_caller(caller).client).await {
                None => sleep(0.2).await,
                done => return done,
            }
        }
        None
    }

    /// Files from before it mix the levels. No fault may be changing the retention meanwhile.
    pub async fn set_rule(&self) {
        let rule =
            json!({ "tenant": "hobby", "query": "level:debug", "retention": format!("{RULE_S}s") });
        let policy =
            json!({ "retention": format!("{}s", self.retention().as_secs()), "rules": [rule] });
        let (purge_of, rng) = (None, &mut SmallRng::seed_from_u64(self.settings.seed));
        self.note(Removal::Asked {
            at: self.recorder.now(),
            purge_of,
        });
        self.keep_trying(Caller::Remover, rng, |it| {
            call(it.put("/api/v1/retention").json(&policy))
        })
        .await;
        self.note(Removal::Done {
            at: self.recorder.now(),
            purge_of,
        });
    }

    fn note(&self, removal: Removal) {
        self.recorder.record(Event::Removal(removal));
    }

    async fn store_and_purge(self: Arc<Self>, mut rng: SmallRng) {
        let life_s = if rng.random() {
            rng.random_range(5.0..60.0)
        } else {
            rng.random_range(60.0..600.0)
        };
        let trial = Trial {
            id: rng.random(),
            time_ns: self.recorder.now_ns() - ((RULE_S - life_s) * 1e9) as i64,
            records_each: rng.random_range(20..2000),
        };
        self.run_trial(trial, &mut rng).await;
    }

    async fn run_trial(&self, trial: Trial, rng: &mut SmallRng) -> Option<()> {
        let export = &trial.export();
        self.keep_trying(Caller::Remover, rng, |it| async move {
            it.send(export).await.ok()
        })
        .await?;
        self.note(Removal::Stored {
            at: self.recorder.now(),
            trial,
        });
        self.ledger.lock().trials.push(trial);

        // Half of the purges meet files that are still being merged.
        let pause_s = if rng.random() {
            0.0
        } else {
            rng.random_range(0.0..40.0)
        };
        self.stop.run_until_cancelled(sleep(pause_s)).await?;
        let (purge_of, request) = (
            Some(trial.id),
            json!({ "query": trial.secret(), "from": "now-6h" }),
        );
        self.note(Removal::Asked {
            at: self.recorder.now(),
            purge_of,
        });
        self.purge(Caller::Remover, &request, rng).await?;
        self.note(Removal::Done {
            at: self.recorder.now(),
            purge_of,
        });
        self.count_trial(trial, rng).await
    }

    /// Returns once the purge is `removed`, or with nothing once the load stops.
    pub(super) async fn purge(
        &self,
        caller: Caller,
        request: &Value,
        rng: &mut SmallRng,
    ) -> Option<Value> {
        let purge = self
            .keep_trying(caller, rng, |it| call(it.post(PURGES).json(request)))
            .await?;
        let path = &format!("{PURGES}/{}", purge["id"].as_str()?);
        self.keep_trying(caller, rng, |it| async move {
            call(it.get(path))
                .await
                .filter(|it| it["state"] != "running")
        })
        .await
    }

    fn some_trial(&self, rng: &mut SmallRng) -> Option<Trial> {
        let trials = &self.ledger.lock().trials;
        let among = if rng.random() {
            trials.len()
        } else {
            trials.len().min(4)
        };
        trials
            .iter()
            .nth_back(rng.random_range(0..among.max(1)))
            .copied()
    }

    async fn resend_trial(self: Arc<Self>, mut rng: SmallRng) {
        if let Some(trial) = self.some_trial(&mut rng) {
            self.remover(self.any_node(&mut rng))
                .send(&trial.export())
                .await
                .ok();
        }
    }

    async fn count_some_trial(self: Arc<Self>, mut rng: SmallRng) {
        if let Some(trial) = self.some_trial(&mut rng) {
            self.count_trial(trial, &mut rng).await;
        }
    }

    /// In every way, on any nodes, at one snapshot.
    async fn count_trial(&self, trial: Trial, rng: &mut SmallRng) -> Option<()> {
        let (began, mut snapshot, mut stale) = (self.recorder.now(), None, false);
        for (what, filter) in WAYS_TO_COUNT {
            let sql = format!(
                "SELECT level, count({what}) FROM logs WHERE service = 'trial-{}' AND {filter} GROUP BY 1",
                trial.id
            );
            let node = self.any_node(rng);
            let answer = self
                .remover(node)
                .query(&Query {
                    snapshot,
                    ..Query::new(&sql)
                })
                .await
                .ok()?;
            (snapshot, stale) = (Some(answer.snapshot), stale || answer.stale);
            let of = |level| {
                answer
                    .rows
                    .iter()
                    .find(|row| row[0] == level)
                    .and_then(|row| row[1].as_u64())
            };
            self.note(Removal::Counted(Count {
                trial: trial.id,
                sql,
                node,
                during: began..self.recorder.now(),
                snapshot: answer.snapshot,
                stale,
                records: LEVELS.map(|level| of(level).unwrap_or(0)),
            }));
        }
        Some(())
    }

    /// Once the load has stopped: waits for the purges to be erased, and counts every trial.
    pub async fn audit_removals(&self) {
        let (deadline, mut states) = (
            self.recorder.now() + ERASURE_S_MAX,
            vec!["unknown".to_owned()],
        );
        while states.iter().any(|it| it != "erased") && self.recorder.now() < deadline {
            sleep(1.0).await;
            if let Some(list) = call(self.remover(0).get(PURGES)).await {
                let purges = list["purges"].as_array().into_iter().flatten();
                states = purges
                    .map(|it| it["state"].as_str().unwrap_or_default().into())
                    .collect();
            }
        }
        self.note(Removal::Ended(states));
        let (trials, rng) = (
            self.ledger.lock().trials.clone(),
            &mut SmallRng::seed_from_u64(self.settings.seed),
        );
        for trial in trials {
            self.count_trial(trial, rng).await;
        }
    }
}
