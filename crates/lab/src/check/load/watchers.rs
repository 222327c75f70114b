//! A tenant who saves searches, and logs *pulses*, each of which trips an alert rule once.

use std::ops::Range;
use std::sync::Arc;

use axum::{Json, Router, routing::post};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use super::{Load, sleep};
use crate::check::caller::Caller;
use crate::check::history::{Event, Saving};
use crate::client::Client;

/// For rules to be taken over, and the windows that were missed to be judged.
const CATCH_UP_S_MAX: f64 = 120.0;

/// Takes the nodes' notifications. It refuses one in four.
pub struct Webhook {
    pub url: String,
    fired: Arc<Mutex<Vec<String>>>,
    _server: AbortOnDropHandle<std::io::Result<()>>,
}

impl Webhook {
    pub async fn start() -> std::io::Result<Self> {
        let (listener, fired) = (
            TcpListener::bind("127.0.0.1:0").await?,
            Arc::<Mutex<Vec<_>>>::default(),
        );
        let heard = fired.clone();
        let hear = async move |Json(body): Json<Value>| {
            if rand::random_ratio(1, 4) {
                return reqwest::StatusCode::SERVICE_UNAVAILABLE;
            }
            let alerts = body["alerts"].as_array().into_iter().flatten();
            let firing = alerts.filter(|it| it["status"] == "firing");
            heard
                .lock()
                .extend(firing.filter_map(|it| it["labels"]["body"].as_str().map(str::to_owned)));
            reqwest::StatusCode::OK
        };
        Ok(Self {
            url: format!("http://{}/", listener.local_addr()?),
            fired,
            _server: AbortOnDropHandle::new(tokio::spawn(
                axum::serve(listener, Router::new().route("/", post(hear))).into_future(),
            )),
        })
    }
}

impl Load {
    pub async fn start_watching(self: &Arc<Self>) -> anyhow::Result<()> {
        let rule = json!({ "query": "| stats count() by body", "window": "8s", "every": "2s", "delay": "2s", "above": 0 });
        let put = self
            .watcher(0)
            .put("/api/v1/saved/alerts/pulses")
            .json(&rule);
        put.send().await?.error_for_status()?;
        self.repeat(2.0, 20, Self::send_pulse);
        self.repeat(1.0, 21, Self::save_something);
        Ok(())
    }

    /// Once the load has stopped: records what has fired, and what is still saved.
    pub async fn end_watching(&self, webhook: &Webhook) {
        let (pulses, savings) = {
            let ledger = self.ledger.lock();
            (ledger.pulses.clone(), ledger.savings.clone())
        };
        let deadline = self.recorder.now() + CATCH_UP_S_MAX;
        while !pulses.iter().all(|it| webhook.fired.lock().contains(it))
            && self.recorder.now() < deadline
        {
            sleep(1.0).await;
        }
        self.recorder
            .record(Event::Fired(webhook.fired.lock().clone()));
        for (name, versions) in savings {
            self.read_saved(0, name, versions).await;
        }
    }

    async fn send_pulse(self: Arc<Self>, mut rng: SmallRng) {
        let (name, start) = (format!("pulse{}", rng.random::<u64>()), self.recorder.now());
        let time = self.settings.epoch_ns + (start * 1e9) as i64;
        let log = json!({ "timeUnixNano": time.to_string(), "body": { "stringValue": name } });
        let export = json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": [log] }] }] });
        let post = self
            .watcher(self.any_node(&mut rng))
            .post("/v1/logs")
            .json(&export);
        let reply = async { post.send().await?.error_for_status()?.text().await };
        if reply.await.is_ok_and(|it| !it.contains("rejected")) {
            self.ledger.lock().pulses.push(name.clone());
            self.recorder.record(Event::Pulsed { at: start, name });
        }
    }

    /// Three versions of a new search, through any nodes, until one is not confirmed.
    async fn save_something(self: Arc<Self>, mut rng: SmallRng) {
        let (name, mut versions) = (format!("search{}", rng.random::<u64>()), 0..1);
        while versions.len() == 1 && versions.end <= 3 {
            let put = self
                .watcher(self.any_node(&mut rng))
                .put(&format!("/api/v1/saved/searches/{name}"));
            let reply = put
                .json(&json!({ "query": versions.end.to_string() }))
                .send()
                .await;
            versions.start += u32::from(reply.is_ok_and(|it| it.status() == 200));
            versions.end += 1;
            self.read_saved(self.any_node(&mut rng), name.clone(), versions.clone())
                .await;
        }
        self.ledger.lock().savings.push((name, versions));
    }

    async fn read_saved(&self, node: usize, name: String, versions: Range<u32>) -> Option<()> {
        let reply = self
            .watcher(node)
            .get(&format!("/api/v1/saved/searches/{name}"))
            .send()
            .await
            .ok()?;
        let found = match reply.status().as_u16() {
            404 => 0,
            _ => reply.json::<Value>().await.ok()?["query"]
                .as_str()?
                .parse()
                .unwrap_or(u32::MAX),
        };
        self.recorder.record(Event::Saved(Saving {
            at: self.recorder.now(),
            name,
            versions,
            found,
        }));
        Some(())
    }

    fn watcher(&self, node: usize) -> Client {
        self.targets[node].as_caller(Caller::Watcher).client
    }
}
