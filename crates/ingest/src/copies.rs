//! The requests that this node holds or has lately stored, so that a copy shares the first one's
//! answer.
//!
//! Invariant: no two requests with one id are on their way to a commit from this node at once.
//!
//! Remembering stored ones only saves work: the copy would wait for a batch, and the leader would
//! then say that it is stored.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use futures::{FutureExt, channel::oneshot, future::Shared};
use parking_lot::Mutex;
use stratum_dedup::Id;

use crate::{Ack, WriteError};

/// Half a minute of 1,000 requests a second, in which most retries come, for a few megabytes.
const STORED_MAX: usize = 32 << 10;

type Answer = Result<Ack, WriteError>;

#[derive(Default)]
pub(crate) struct Copies(Mutex<Known>);

#[derive(Default)]
struct Known {
    replies: HashMap<Id, PendingAnswer>,
    /// Oldest first.
    stored: VecDeque<Id>,
}

impl Copies {
    /// Only the first of its id gets a promise, and has to be stored.
    pub fn enter(self: &Arc<Self>, id: Option<Id>) -> (PendingAnswer, Option<Promise>) {
        let (sender, receiver) = oneshot::channel();
        let reply = PendingAnswer(receiver.shared());
        if let Some(id) = id {
            let mut known = self.0.lock();
            if let Some(first) = known.replies.get(&id) {
                return (first.clone(), None);
            }
            known.replies.insert(id, reply.clone());
        }
        (
            reply,
            Some(Promise {
                copies: self.clone(),
                id,
                sender: Some(sender),
            }),
        )
    }

    fn settle(&self, id: Id, stored: bool) {
        let mut known = self.0.lock();
        let forgotten = if stored {
            known.stored.push_back(id);
            if known.stored.len() > STORED_MAX {
                known.stored.pop_front()
            } else {
                None
            }
        } else {
            Some(id)
        };
        if let Some(id) = forgotten {
            known.replies.remove(&id);
        }
    }
}

#[derive(Clone)]
pub(crate) struct PendingAnswer(Shared<oneshot::Receiver<Answer>>);

impl PendingAnswer {
    pub async fn wait(self) -> Answer {
        self.0
            .await
            .unwrap_or_else(|_| Err(WriteError::unavailable("the flush was interrupted")))
    }
}

/// The duty to answer a request and its copies. Dropped, it refuses them retryably.
pub(crate) struct Promise {
    copies: Arc<Copies>,
    id: Option<Id>,
    sender: Option<oneshot::Sender<Answer>>,
}

impl Promise {
    pub fn answer(mut self, answer: Answer) {
        // First, so that a retry which follows a refusal finds the id free.
        if let Some(id) = self.id.take() {
            self.copies.settle(id, answer.is_ok());
        }
        if let Some(sender) = self.sender.take() {
            // The client may have gone.
            let _ = sender.send(answer);
        }
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.copies.settle(id, false);
        }
    }
}
