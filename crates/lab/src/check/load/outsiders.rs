//! Callers who must not get at the owner's data: other tenants, and those without the right key.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::export::export;
use super::readers::draw_question;
use super::state::Load;
use crate::check::batch::Batch;
use crate::check::caller::Caller;
use crate::check::history::{Event, Knock};
use crate::check::question::Call;

/// No run makes so many batches, so a write with this id that was stored would be taken for an
/// invented one.
const UNKNOWN_BATCH: u32 = 1 << 30;

impl Load {
    /// One node is asked the same by one caller after another, while its caches still hold the
    /// owner's answer.
    pub(super) async fn ask_as_others(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let Some((batch, neighbour)) = self.batch_of_interest(rng).zip(self.neighbour.as_ref())
        else {
            return;
        };
        let (question, node) = (
            draw_question(&batch, self.recorder.now_ns(), rng),
            self.any_node(rng),
        );
        self.ask(&question, node, None, false).await;
        neighbour.ask(&question, node, None, false).await;

        let lists = [
            Call::Jaeger("/api/services".into()),
            Call::Jaeger("/api/services/api/operations".into()),
            Call::Jaeger("/api/v1/status".into()),
            Call::Search("/api/v1/search/fields", json!({})),
            Call::Search("/api/v1/search/values", json!({ "field": "host" })),
            Call::Search("/api/v1/search/histogram", json!({ "buckets": 2 })),
        ];
        let barred = *[Caller::Writer, Caller::Forger, Caller::Nobody]
            .choose(rng)
            .expect("not empty");
        for call in [&question.call(), lists.choose(rng).expect("not empty")] {
            for caller in [Caller::Newcomer, barred] {
                let reply = self.targets[node].as_caller(caller).knock(call).await;
                self.record_knock(caller, node, call.to_string(), reply);
            }
        }
    }

    /// The owner's own request is cut short, after records that are sound.
    pub(super) async fn write_wrongly(self: Arc<Self>, mut rng: SmallRng) {
        let callers = [
            Caller::Owner,
            Caller::Reader,
            Caller::Forger,
            Caller::Nobody,
        ];
        let (caller, node) = (
            *callers.choose(&mut rng).expect("not empty"),
            self.any_node(&mut rng),
        );
        let mut export = export(&Batch {
            id: UNKNOWN_BATCH,
            ..self.plain(rng.random_range(20..200))
        });
        export
            .body
            .truncate(export.body.len() - usize::from(caller == Caller::Owner));
        let status = self.targets[node]
            .as_caller(caller)
            .client
            .send(&export)
            .await;
        let reply = status
            .map_or_else(|failure| failure.status(), |_| Some(200))
            .map(|status| (status, Value::Null));
        self.record_knock(caller, node, "/v1/logs".into(), reply);
    }

    /// The neighbour sends the very bytes that the owner once did, and both must be kept.
    pub(super) async fn copy_to_neighbour(self: Arc<Self>, mut rng: SmallRng) {
        let Some(neighbour) = &self.neighbour else {
            return;
        };
        let copy = {
            let mut ledger = neighbour.ledger.lock();
            let Some((batch, _)) = self
                .ledger
                .lock()
                .batches
                .get(ledger.batches.len())
                .copied()
            else {
                return;
            };
            neighbour.enter(&mut ledger, batch)
        };
        neighbour.deliver(&copy, &mut rng).await;
    }

    fn record_knock(&self, caller: Caller, node: usize, call: String, reply: Option<(u16, Value)>) {
        if let Some((status, body)) = reply {
            self.recorder.record(Event::Knocked(Knock {
                at: self.recorder.now(),
                caller,
                node,
                call,
                status,
                body,
            }));
        }
    }
}
