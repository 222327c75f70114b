//! A tenant who sends through every input, sends again at any time, and purges a little.

use std::sync::Arc;

use itertools::Itertools;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use reqwest::RequestBuilder;
use reqwest::header::CONTENT_TYPE;
use serde_json::{Value, json};

use super::{Load, sleep};
use crate::check::batch::SECOND_NS;
use crate::check::caller::Caller;
use crate::check::history::{Event, Outcome};
use crate::check::shipment::{Input, Record, SERVICES, Shipment, Shipping};
use crate::check::sql::rfc3339;
use crate::client::Client;

/// An older one might be too old for a mistaken retention of an hour.
const RESENT_AGE_NS_MAX: i64 = 2700 * SECOND_NS;

const FORBIDDEN: &str = "of a service that the key may not write";

fn attribute(key: &str, value: impl ToString) -> Value {
    json!({ "key": key, "value": { "stringValue": value.to_string() } })
}

impl Record<'_> {
    fn encode(self) -> Value {
        let (time, text, uid) = (self.time_ns(), self.text(), self.uid());
        match self.of.input {
            Input::Lines | Input::Bulk => json!({
                "@timestamp": rfc3339(time), "level": self.level(), "message": text,
                "service.name": self.service(), "host.name": self.of.host(), "shard": self.shard(),
            }),
            Input::Loki => json!([time.to_string(), text]),
            Input::Unparsed => json!({
                "timeUnixNano": time.to_string(), "body": { "stringValue": text },
                "attributes": [attribute("log.record.uid", uid)],
            }),
            Input::Spans => json!({
                "traceId": format!("{:032x}", uid / 8), "spanId": format!("{uid:016x}"),
                "startTimeUnixNano": time.to_string(),
                "endTimeUnixNano": (time + self.duration_ns()).to_string(),
                "name": text, "status": { "code": if self.is_error() { 2 } else { 1 } },
                "attributes": [attribute("shard", self.shard())],
            }),
        }
    }
}

impl Shipment {
    /// Records that name themselves come in another order at each try.
    fn request(&self, client: &Client, rng: &mut SmallRng) -> RequestBuilder {
        let mut records = self.records().collect_vec();
        if !matches!(self.input, Input::Lines | Input::Loki) {
            records.shuffle(rng);
        }
        let of = |service| {
            let own = records.iter().filter(|it| it.service() == service);
            own.map(|it| it.encode()).collect_vec()
        };
        let otlp = |path, [blocks, scopes, items]: [&str; 3]| {
            let block = |service| {
                let names = [
                    attribute("service.name", service),
                    attribute("host.name", self.host()),
                ];
                json!({ "resource": { "attributes": names }, scopes: [{ items: of(service) }] })
            };
            client
                .post(path)
                .json(&json!({ blocks: SERVICES.map(block) }))
        };
        match self.input {
            Input::Unparsed => otlp("/v1/logs", ["resourceLogs", "scopeLogs", "logRecords"]),
            Input::Spans => otlp("/v1/traces", ["resourceSpans", "scopeSpans", "spans"]),
            Input::Lines => (client.post("/api/v1/lines"))
                .header("Idempotency-Key", self.host())
                .body(records.iter().map(|it| it.encode()).join("\n")),
            Input::Bulk => {
                let action = |it: &Record| json!({ "create": { "_id": it.uid().to_string() } });
                let mut lines = records.iter().flat_map(|it| [action(it), it.encode()]);
                (client.post("/shipments/_bulk"))
                    .header(CONTENT_TYPE, "application/x-ndjson")
                    .body(lines.join("\n") + "\n")
            }
            Input::Loki => {
                let stream = |service| {
                    let labels = json!({ "service_name": service, "host": self.host() });
                    json!({ "stream": labels, "values": of(service) })
                };
                (client.post("/loki/api/v1/push")).json(&json!({ "streams": SERVICES.map(stream) }))
            }
        }
    }

    pub(super) async fn send(&self, client: &Client, rng: &mut SmallRng) -> Outcome {
        let request = self.request(client, rng);
        let reply = async {
            let response = request.send().await?;
            reqwest::Result::Ok((response.status().as_u16(), response.text().await?))
        };
        match (reply.await, self.input) {
            (Err(error), _) => Outcome::Silence(error.to_string()),
            (Ok((200 | 204, text)), _) => outcome_of(&text),
            (Ok((400, text)), Input::Loki) if text.contains(FORBIDDEN) => outcome_of(&text),
            (Ok((429, text)), Input::Bulk) => Outcome::Refused(text),
            (Ok((503, text)), input) if input != Input::Bulk => Outcome::Refused(text),
            (Ok((status, text)), _) => Outcome::Dropped(format!("{status} {text:.500}")),
        }
    }
}

/// Of a reply that has stored all but what it counts. To leave a record out for anything but its service is to drop it.
fn outcome_of(reply: &str) -> Outcome {
    let body: Value = serde_json::from_str(reply).unwrap_or_default();
    let items = body["items"].as_array().into_iter().flatten();
    let failed = (items.map(|it| &it["create"]["status"])).filter(|it| **it != 201);
    let failed = failed.collect_vec();
    let said = [
        &body["partialSuccess"]["errorMessage"],
        &body["reason"],
        &body["error"],
    ];
    let rejected = match said.into_iter().find_map(Value::as_str) {
        Some(said) => (said.strip_prefix("records not stored:"))
            .and_then(|it| it.strip_suffix(FORBIDDEN))
            .and_then(|it| it.trim().parse().ok()),
        None if body["rejected"].as_u64() > Some(0) => None,
        None => (failed.iter().all(|it| **it == 403)
            && failed.is_empty() != (body["errors"] == true))
            .then_some(failed.len() as u64),
    };
    match rejected {
        Some(rejected) => Outcome::Acked {
            rejected,
            reason: String::new(),
        },
        None => Outcome::Dropped(format!("{reply:.500}")),
    }
}

impl Load {
    pub fn start_shipping(self: &Arc<Self>) {
        self.repeat(2.0, 23, Self::ship);
        self.repeat(1.0, 24, Self::ship_again);
        self.repeat(1.0, 25, Self::refresh_panel);
    }

    pub fn note_shipping(&self, shipping: Shipping) {
        self.recorder.record(Event::Shipping(shipping));
    }

    async fn ship(self: Arc<Self>, mut rng: SmallRng) {
        // The late ones change periods whose counts a node may have kept.
        let age_s = *[3, 3, 3, 70, 1200].choose(&mut rng).expect("not empty");
        let shipment = {
            let shipments = &mut self.ledger.lock().shipments;
            shipments.push(Shipment {
                id: shipments.len() as u32,
                input: *Input::ALL.choose(&mut rng).expect("not empty"),
                start_ns: self.recorder.now_ns() - rng.random_range(0..age_s * SECOND_NS),
                step_ns: rng.random_range(100_000..20_000_000),
                records: rng.random_range(80..240),
                is_forbidden: rng.random_ratio(1, 15),
            });
            shipments[shipments.len() - 1]
        };
        let (at, id) = (self.recorder.now(), shipment.id);
        self.note_shipping(Shipping::Made { at, shipment });
        while !self.try_shipment(shipment, &mut rng).await {
            if shipment.is_forbidden || self.stop.run_until_cancelled(sleep(1.0)).await.is_none() {
                return;
            }
        }
        // Seldom, since each erasure empties the caches that the panels are there to try.
        let pause = sleep(rng.random_range(0.0..30.0));
        if id % 40 == 5 && self.stop.run_until_cancelled(pause).await.is_some() {
            let signal = if shipment.input == Input::Spans {
                "spans"
            } else {
                "logs"
            };
            let query = format!("host:{}", shipment.host());
            let request = json!({ "query": query, "signal": signal, "from": "now-6h" });
            self.note_shipping(Shipping::Purging {
                at: self.recorder.now(),
                id,
            });
            if self
                .purge(Caller::Shipper, &request, &mut rng)
                .await
                .is_some()
            {
                self.note_shipping(Shipping::Purged {
                    at: self.recorder.now(),
                    id,
                });
                self.try_shipment(shipment, &mut rng).await;
            }
        }
    }

    /// One of any age, or one whose first try may still be under way.
    async fn ship_again(self: Arc<Self>, mut rng: SmallRng) {
        let among = if rng.random() { usize::MAX } else { 3 };
        if let Some(shipment) = self.last_shipments(among).choose(&mut rng) {
            self.try_shipment(*shipment, &mut rng).await;
        }
    }

    pub(super) fn last_shipments(&self, count: usize) -> Vec<Shipment> {
        let (ledger, oldest) = (
            self.ledger.lock(),
            self.recorder.now_ns() - RESENT_AGE_NS_MAX,
        );
        let young = ledger.shipments.iter().filter(|it| it.start_ns > oldest);
        young.rev().take(count).copied().collect()
    }

    /// Returns whether it was acked.
    async fn try_shipment(&self, shipment: Shipment, rng: &mut SmallRng) -> bool {
        let client = self.shipper(self.any_node(rng), shipment.is_forbidden);
        let outcome = shipment.send(&client, rng).await;
        let is_acked = matches!(outcome, Outcome::Acked { .. });
        let (at, id) = (self.recorder.now(), shipment.id);
        self.note_shipping(Shipping::Tried { at, id, outcome });
        is_acked
    }

    pub(super) fn shipper(&self, node: usize, is_limited: bool) -> Client {
        let caller = if is_limited {
            Caller::Teammate
        } else {
            Caller::Shipper
        };
        self.targets[node].as_caller(caller).client
    }
}
