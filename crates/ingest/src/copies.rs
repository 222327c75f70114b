//! The requests that this node holds or has lately stored, so that a copy shares the first one's
//! answer.
//!
//! Invariant: no two requests with one id and the same rows are on their way to a commit from this node at once.
//!
//! Remembering stored ones only saves work: the copy would wait for a batch, and the leader would
//! then say that it is stored.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    sync::{Arc, Weak},
};

use futures::{FutureExt, channel::oneshot, future::Shared};
use parking_lot::Mutex;
use stratum_dedup::Id;
use stratum_model::Rejections;

use crate::{Ack, WriteError, intake::Request};

/// Half a minute of 1,000 requests a second, in which most retries come, for a few megabytes.
const STORED_MAX: usize = 32 << 10;

type Answer = Result<Ack, WriteError>;

/// Two tries of a request have the same rows only if as many were too old, and as many too new.
type Key = (Id, Rejections);

#[derive(Default)]
pub(crate) struct Copies(Mutex<Known>);

#[derive(Default)]
struct Known {
    replies: HashMap<Key, (Reply, Weak<Waiters>)>,
    /// Oldest first.
    stored: VecDeque<Key>,
}

type Reply = Shared<oneshot::Receiver<Answer>>;

/// The promise has a reference to this, and so has each client that still waits for the answer.
#[derive(Default)]
struct Waiters;

impl Copies {
    /// Only the first of its id gets a promise, and has to be stored.
    pub fn enter(self: &Arc<Self>, request: &Request) -> (PendingAnswer, Option<Promise>) {
        let key = request.identity.request.map(|id| (id, request.rejections));
        let (sender, receiver) = oneshot::channel();
        let (reply, waiters) = (receiver.shared(), Arc::new(Waiters));
        let first = key.and_then(|key| match self.0.lock().replies.entry(key) {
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

    fn settle(&self, key: Key, stored: bool) {
        let mut known = self.0.lock();
        let forgotten = if stored {
            known.stored.push_back(key);
            if known.stored.len() > STORED_MAX {
                known.stored.pop_front()
            } else {
                None
            }
        } else {
            Some(key)
        };
        if let Some(key) = forgotten {
            known.replies.remove(&key);
        }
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
        // First, so that a retry which follows a refusal finds the id free.
        if let Some(key) = self.key.take() {
            self.copies.settle(key, answer.is_ok());
        }
        if let Some(sender) = self.sender.take() {
            // The client may have gone.
            let _ = sender.send(answer);
        }
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        if let Some(key) = self.key {
            self.copies.settle(key, false);
        }
    }
}
