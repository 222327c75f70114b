//! The reply to a bulk request, which has an item for each action and may take 60 MB.
//!
//! Invariant: what a reply holds stays charged to the memory for writes until its client has taken it.

use std::{convert::Infallible, fmt::Write, ops::Range, sync::Arc};

use axum::body::Body;
use bytes::Bytes;
use serde_json::json;
use stratum_ingest::{Ack, Intake, Reservation, WriteError};
use stratum_model::Rejection;

use super::bulk::{Fault, Item};

/// So many items are written at once.
const ITEMS_PER_CHUNK: usize = 5000;
/// Of an item's text. Any may have a fault once the request has its ack.
const ITEM_BYTES_MAX: usize = 192;
/// A connection may take a chunk while it has the end of the last.
const CHUNKS_HELD: usize = 2;

pub struct Reply {
    items: Vec<Item>,
    /// Fluent Bit then resends the whole batch, without end. So it gets `errors` only if that could help, and
    /// would store nothing twice.
    resends_on_errors: bool,
    _memory: Reservation,
}

struct Chunk {
    text: String,
    _reply: Arc<Reply>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        self.text.as_bytes()
    }
}

impl Reply {
    /// Fails, before anything is stored, if there is no room for it.
    pub fn new(
        mut items: Vec<Item>,
        resends_on_errors: bool,
        intake: &mut Intake,
    ) -> Result<Self, WriteError> {
        items.shrink_to_fit();
        let chunk_bytes = (items.len().min(ITEMS_PER_CHUNK) + 1) * ITEM_BYTES_MAX;
        let bytes = size_of_val(&items[..]) + CHUNKS_HELD * chunk_bytes;
        let _memory = intake.reserve_for_reply(bytes)?;
        Ok(Self {
            items,
            resends_on_errors,
            _memory,
        })
    }

    fn has_errors(&self) -> bool {
        let may_pass = |it| {
            matches!(
                it,
                Fault::Rejected(Rejection::TooNew | Rejection::Forbidden)
            )
        };
        let mut faults = self.items.iter().filter_map(|it| it.outcome.err());
        match self.resends_on_errors {
            true => self.items.iter().all(|it| it.outcome.is_err()) && faults.any(may_pass),
            false => faults.next().is_some(),
        }
    }

    /// The `ack` tells which documents a purge or a rule has kept out. A long body is written as it is sent.
    pub fn into_body(mut self, ack: &Ack) -> Body {
        for Item { outcome, .. } in &mut self.items {
            if let Some(rejection) = outcome.ok().and_then(|row| ack.rejection_of(row)) {
                *outcome = Err(Fault::Rejected(rejection));
            }
        }
        let (count, reply) = (self.items.len(), Arc::new(self));
        let chunk_from = move |start| {
            Bytes::from_owner(Chunk {
                text: chunk(&reply, start..count.min(start + ITEMS_PER_CHUNK)),
                _reply: reply.clone(),
            })
        };
        if count <= ITEMS_PER_CHUNK {
            return chunk_from(0).into();
        }
        let chunks = (0..count).step_by(ITEMS_PER_CHUNK).map(chunk_from);
        Body::from_stream(futures::stream::iter(chunks.map(Ok::<_, Infallible>)))
    }
}

/// The part of the reply's text that has those items.
fn chunk(whole: &Reply, numbers: Range<usize>) -> String {
    let (items, mut reply) = (&whole.items, String::new());
    if numbers.start == 0 {
        let errors = whole.has_errors();
        reply = format!(r#"{{"took":0,"errors":{errors},"items":["#);
    }
    let is_last = numbers.end == items.len();
    for (number, item) in numbers.clone().zip(&items[numbers]) {
        let (comma, action) = (if number > 0 { "," } else { "" }, item.action.name());
        let written = match item.outcome {
            Ok(_) => write!(
                reply,
                r#"{comma}{{"{action}":{{"status":201,"result":"created"}}}}"#
            ),
            Err(fault) => {
                let (status, kind) = match fault {
                    Fault::Rejected(Rejection::Forbidden) => (403, "security_exception"),
                    _ => (400, "illegal_argument_exception"),
                };
                let error = json!({ "type": kind, "reason": fault.reason() });
                write!(
                    reply,
                    r#"{comma}{{"{action}":{{"status":{status},"error":{error}}}}}"#
                )
            }
        };
        written.expect("a string takes any text");
    }
    reply += if is_last { "]}" } else { "" };
    reply.shrink_to_fit();
    reply
}
