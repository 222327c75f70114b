//! The reply to a bulk request, which has an item for each action and may take 60 MB.
//!
//! Invariant: what a reply holds stays charged to the memory for writes until its client has taken it.

use std::{convert::Infallible, fmt::Write, ops::Range, sync::Arc};

use axum::body::Body;
use bytes::Bytes;
use serde_json::json;
use stratum_ingest::{Intake, Reservation, WriteError};
use stratum_model::Rejection;

use super::bulk::{Fault, Item};

/// So many items are written at once.
const ITEMS_PER_CHUNK: usize = 5000;
/// The most that an item's text takes, without a fault and with one.
const ITEM_BYTES: [usize; 2] = [48, 192];
/// A connection may take a chunk while it has the end of the last.
const CHUNKS_HELD: usize = 2;

pub struct Reply {
    items: Vec<Item>,
    errors: bool,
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
    ///
    /// Fluent Bit `resends_on_errors` the whole batch, without end. So it gets `errors` only if that could help.
    pub fn new(
        mut items: Vec<Item>,
        resends_on_errors: bool,
        intake: &mut Intake,
    ) -> Result<Self, WriteError> {
        let may_pass = |it| {
            matches!(
                it,
                Fault::Rejected(Rejection::TooNew | Rejection::Forbidden)
            )
        };
        let mut faults = items.iter().filter_map(|it| it.fault);
        let errors = faults.any(|it| !resends_on_errors || may_pass(it));
        items.shrink_to_fit();
        let bytes = size_of_val(&items[..]) + CHUNKS_HELD * chunk_bytes_max(&items);
        let _memory = intake.reserve_for_reply(bytes)?;
        Ok(Self {
            items,
            errors,
            _memory,
        })
    }

    /// A long one is written as it is sent.
    pub fn into_body(self) -> Body {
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

fn has_errors(items: &[Item]) -> bool {
    items.iter().any(|it| it.fault.is_some())
}

fn chunk_bytes_max(items: &[Item]) -> usize {
    (items.len().min(ITEMS_PER_CHUNK) + 1) * ITEM_BYTES[usize::from(has_errors(items))]
}

/// The part of the reply's text that has those items.
fn chunk(Reply { items, errors, .. }: &Reply, numbers: Range<usize>) -> String {
    let mut reply = String::new();
    if numbers.start == 0 {
        reply = format!(r#"{{"took":0,"errors":{errors},"items":["#);
    }
    let is_last = numbers.end == items.len();
    for (number, item) in numbers.clone().zip(&items[numbers]) {
        let (comma, action) = (if number > 0 { "," } else { "" }, item.action.name());
        let written = match item.fault {
            None => write!(
                reply,
                r#"{comma}{{"{action}":{{"status":201,"result":"created"}}}}"#
            ),
            Some(fault) => {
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
