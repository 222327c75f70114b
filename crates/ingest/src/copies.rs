//! The requests that this node is storing, so that a copy shares the first one's answer.
//!
//! Invariant: no two requests with one id and the same rows are on their way to a commit from this node at once.
//!
//! A request is forgotten as it is answered. Only the leader can say that it is still stored: the
//! store may have been restored or recovered since, without this node's knowledge.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{Arc, Weak},
};

use futures::{FutureExt, channel::oneshot, future::Shared};
use parking_lot::Mutex;
use stratum_dedup::Id;
use stratum_model::Rejections;

use crate::{Ack, WriteError, intake::Request};

type Answer = Result<Ack, WriteError>;

/// Two tries of a request have the same rows only if the same records were rejected, and the same answer only if for
/// the same reasons.
type Key = (Id, Rejections, Arc<[u32]>);

#[derive(Default)]
pub(crate) struct Copies(Mutex<HashMap<Key, (Reply, Weak<Waiters>)>>);

type Reply = Shared<oneshot::Receiver<Answer>>;

/// The promise has a reference to this, and so has each client that still waits for the answer.
#[derive(Default)]
struct Waiters;

impl Copies {
    /// Only the first of its id gets a promise, and has to be stored.
    pub fn enter(self: &Arc<Self>, request: &Request) -> (PendingAnswer, Option<Promise>) {
        let key = request.identity.request.map(|id| {
            (
                id,
                request.rejections,
                request.identity.rejected_records().into(),
            )
        });
        let (sender, receiver) = oneshot::channel();
        let (reply, waiters) = (receiver.shared(), Arc::new(Waiters));
        let first = key.clone().and_then(|key| match self.0.lock().entry(key) {
            Entry::Occupied(first) => Some(first.get().clone()),
            Entry::Vacant(place) => {
                place.insert((reply.clone(), Arc::downgrade(&waiters)));
                None
            }
        });
        if let Some((reply, waiters)) = first {
            let answer = PendingAnswer {
                reply,
                equal_rows: request.identity.equal_rows_of_retry(0),
                _waiters: waiters.upgrade().unwrap_or_default(),
            };
            return (answer, None);
        }
        let answer = PendingAnswer {
            reply,
            equal_rows: 0,
            _waiters: waiters.clone(),
        };
        let promise = Promise {
            copies: self.clone(),
            key,
            sender: Some(sender),
            waiters,
        };
        (answer, Some(promise))
    }

    fn forget(&self, key: Key) {
        self.0.lock().remove(&key);
    }
}

/// Dropping it says that its client has gone.
pub(crate) struct PendingAnswer {
    reply: Reply,
    /// Of a copy, the rows that only chance may have made equal to the first one's.
    equal_rows: u32,
    _waiters: Arc<Waiters>,
}

impl PendingAnswer {
    pub async fn wait(self) -> Answer {
        let interrupted = |_| Err(WriteError::unavailable("the flush was interrupted"));
        let ack = self.reply.await.unwrap_or_else(interrupted)?;
        Ok(ack.for_copy(self.equal_rows))
    }
}

/// The duty to answer a request and its copies. Dropped, it refuses them retryably.
pub(crate) struct Promise {
    copies: Arc<Copies>,
    key: Option<Key>,
    sender: Option<oneshot::Sender<Answer>>,
    waiters: Arc<Waiters>,
}

impl Promise {
    /// Whether every client has hung up, or has been refused already.
    pub fn is_abandoned(&self) -> bool {
        Arc::strong_count(&self.waiters) == 1
    }

    pub fn answer(mut self, answer: Answer) {
        // First, so that a retry which follows the answer finds the id free.
        if let Some(key) = self.key.take() {
            self.copies.forget(key);
        }
        if let Some(sender) = self.sender.take() {
            // The client may have gone.
            let _ = sender.send(answer);
        }
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        if let Some(key) = self.key.take() {
            self.copies.forget(key);
        }
    }
}
