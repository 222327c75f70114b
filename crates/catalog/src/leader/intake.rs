//! Readies an operation for the sequencer: locks its keys and looks them up, alongside all the
//! others.

use std::sync::Arc;

use stratum_dedup::Ids;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::{
    ids::StoredIds,
    key_locks::{Key, KeyLocks, LockedKeys},
    rows,
};
use crate::{
    error::Result,
    protocol::{Change, Operation, Outcome, Reply},
    world::Ledger,
};

/// Four seconds of the busiest cluster that we design for. More are told to come back.
const OPERATIONS_IN_FLIGHT_MAX: usize = 4096;

/// An operation with all that is needed to decide it. It carries its locks, so they outlast a
/// caller that gives up.
pub struct Prepared {
    pub operation: Arc<Operation>,
    pub has_stored_id: bool,
    pub outcome: oneshot::Sender<Outcome>,
    _held: (LockedKeys, OwnedSemaphorePermit),
}

pub struct Intake {
    ledger: Arc<dyn Ledger>,
    ids: Arc<StoredIds>,
    locks: KeyLocks,
    room: Arc<Semaphore>,
    queue: mpsc::Sender<Prepared>,
}

impl Intake {
    pub fn new(ledger: Arc<dyn Ledger>, ids: Arc<StoredIds>) -> (Self, mpsc::Receiver<Prepared>) {
        let (queue, prepared) = mpsc::channel(OPERATIONS_IN_FLIGHT_MAX);
        let room = Arc::new(Semaphore::new(OPERATIONS_IN_FLIGHT_MAX));
        (
            Self {
                ledger,
                ids,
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
        let ids = match &operation.change {
            Change::Commit { .. } if self.ids.is_backlogged() => return Ok(Reply::Overloaded),
            Change::Commit { ids, .. } => &**ids,
            _ => &Ids::default(),
        };
        let keys = ids.iter().map(|(kind, id)| Key::Id(kind, id));
        let locked = self
            .locks
            .lock(
                std::iter::once(Key::Operation(operation.id))
                    .chain(keys)
                    .collect(),
            )
            .await;

        if let Some(earlier) = self.ledger.get(&rows::outcome_key(operation.id)).await? {
            return Ok(Reply::Outcome(rows::decode(&earlier)?));
        }
        let Some(stored) = self.ids.find(ids).await else {
            return Ok(Reply::Overloaded);
        };

        let (outcome, decided) = oneshot::channel();
        // If the sequencer has stopped, the sender is dropped unused, which says so.
        self.queue
            .send(Prepared {
                operation,
                has_stored_id: !stored.is_empty(),
                outcome,
                _held: (locked, permit),
            })
            .await
            .ok();
        Ok(decided.await.map_or(Reply::NotLeader, Reply::Outcome))
    }
}
