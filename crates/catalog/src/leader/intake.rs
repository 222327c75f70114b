//! Readies an operation for the sequencer: locks its keys and looks them up, alongside all the
//! others.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::{
    key_locks::{KeyLocks, LockedKeys},
    rows::{self, StoredRequest},
};
use crate::{
    error::Result,
    protocol::{Change, Operation, Outcome, Reply},
    world::Ledger,
};

/// Four seconds of the busiest cluster that we design for. More are told to come back.
const OPERATIONS_IN_FLIGHT_MAX: usize = 4096;
const LOOKUPS_IN_FLIGHT_PER_OPERATION: usize = 64;

/// An operation with all that is needed to decide it. It carries its locks, so they outlast a
/// caller that gives up.
pub struct Prepared {
    pub operation: Arc<Operation>,
    pub stored: Vec<StoredRequest>,
    pub outcome: oneshot::Sender<Outcome>,
    _held: (LockedKeys, OwnedSemaphorePermit),
}

pub struct Intake {
    ledger: Arc<dyn Ledger>,
    locks: KeyLocks,
    room: Arc<Semaphore>,
    queue: mpsc::Sender<Prepared>,
}

impl Intake {
    pub fn new(ledger: Arc<dyn Ledger>) -> (Self, mpsc::Receiver<Prepared>) {
        let (queue, prepared) = mpsc::channel(OPERATIONS_IN_FLIGHT_MAX);
        let room = Arc::new(Semaphore::new(OPERATIONS_IN_FLIGHT_MAX));
        (
            Self {
                ledger,
                locks: KeyLocks::default(),
                room,
                queue,
            },
            prepared,
        )
    }

    /// An error is the ledger's.
    pub async fn apply(&self, operation: Arc<Operation>) -> Result<Reply> {
        let Ok(permit) = self.room.clone().try_acquire_owned() else {
            return Ok(Reply::Overloaded);
        };
        let (requests, mut keys): (&[_], Vec<_>) = match &operation.change {
            Change::Commit { entry, requests } => (
                requests,
                requests
                    .iter()
                    .map(|request| rows::request_key(&entry.object.tenant, &request.id))
                    .collect(),
            ),
            Change::Swap { .. } | Change::SetRetention(_) => Default::default(),
        };
        keys.push(rows::outcome_key(operation.id));
        let locked = self.locks.lock(keys.clone()).await;

        let get = |key: Bytes| async move { self.ledger.get(&key).await };
        let mut found: Vec<_> = stream::iter(keys)
            .map(get)
            .buffered(LOOKUPS_IN_FLIGHT_PER_OPERATION)
            .try_collect()
            .await?;
        if let Some(earlier) = found.pop().flatten() {
            return Ok(Reply::Outcome(rows::decode(&earlier)?));
        }
        let stored = requests
            .iter()
            .zip(found)
            .filter_map(|(request, value)| Some(StoredRequest::decode(request.id, &value?)));
        let stored = stored.collect::<Result<_>>()?;

        let (outcome, decided) = oneshot::channel();
        // If the sequencer has stopped, the sender is dropped unused, which says so.
        self.queue
            .send(Prepared {
                operation,
                stored,
                outcome,
                _held: (locked, permit),
            })
            .await
            .ok();
        Ok(decided.await.map_or(Reply::NotLeader, Reply::Outcome))
    }
}
