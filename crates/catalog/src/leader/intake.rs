//! Readies an operation for the sequencer: looks for an earlier outcome and claims its ids, alongside
//! all the others.
//!
//! A refusal is written to the metadata DB so that no delayed attempt can succeed after its sender has
//! moved on. A sender that hears the answer to its first attempt has no other on its way. So if that
//! repeats a stored id it is refused here, and costs no write. If the answer is lost, the next attempt
//! is decided as though it were the only one.

use std::{pin::pin, sync::Arc};

use futures::future::{Either, maybe_done, select};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::{
    carried_files::CarriedFiles,
    collector::Garbage,
    ids::{Claimed, StoredIds},
    operation_locks::{OperationLock, OperationLocks},
    rows,
};
use crate::{
    env::MetadataDb,
    error::Result,
    protocol::{Change, Operation, Outcome, Reply},
    registrar::Admitted,
};

/// Four seconds of the busiest cluster that we design for. More are told to come back.
const OPERATIONS_IN_FLIGHT_MAX: usize = 4096;

/// An operation with all that is needed to decide it. It carries its lock, so that outlasts a
/// caller that gives up.
pub struct Prepared {
    pub operation: Arc<Operation>,
    pub has_stored_id: bool,
    /// Gets `None` if it must be sent again.
    pub outcome: oneshot::Sender<Option<Outcome>>,
    held: Option<(OperationLock, OwnedSemaphorePermit, Option<Admitted>)>,
    /// For the file that the operation carries.
    log_room: Option<OwnedSemaphorePermit>,
}

impl Prepared {
    /// One that an earlier leader applied to the same state, for this leader's first version. Any file
    /// that it carries must have been uploaded.
    pub fn again(mut operation: Arc<Operation>) -> Self {
        let own = Arc::make_mut(&mut operation);
        (own.file, own.purges_as_of) = (None, None);
        Self {
            operation,
            has_stored_id: false,
            outcome: oneshot::channel().0,
            held: None,
            log_room: None,
        }
    }

    pub fn is_applied_again(&self) -> bool {
        self.held.is_none()
    }
}

pub struct Intake {
    metadata_db: Arc<dyn MetadataDb>,
    ids: Arc<StoredIds>,
    garbage: Arc<Garbage>,
    carried_files: Arc<CarriedFiles>,
    locks: OperationLocks,
    room: Arc<Semaphore>,
    queue: mpsc::Sender<Prepared>,
}

impl Intake {
    pub fn new(
        metadata_db: Arc<dyn MetadataDb>,
        ids: Arc<StoredIds>,
        garbage: Arc<Garbage>,
        carried_files: Arc<CarriedFiles>,
    ) -> (Self, mpsc::Receiver<Prepared>) {
        let (queue, prepared) = mpsc::channel(OPERATIONS_IN_FLIGHT_MAX);
        let room = Arc::new(Semaphore::new(OPERATIONS_IN_FLIGHT_MAX));
        (
            Self {
                metadata_db,
                ids,
                garbage,
                carried_files,
                locks: OperationLocks::default(),
                room,
                queue,
            },
            prepared,
        )
    }

    /// An error is the metadata DB's. An `objection` is the reply in place of any outcome. It costs a request
    /// to the bucket, so it is not awaited if an earlier attempt was decided, or this one adds nothing. It
    /// begins sooner only if the metadata DB is slow to tell that.
    pub async fn apply(
        &self,
        operation: Arc<Operation>,
        objection: impl Future<Output = Option<Reply>>,
    ) -> Result<Reply> {
        let Ok(permit) = self.room.clone().try_acquire_owned() else {
            return Ok(Reply::Overloaded);
        };
        let mut admitted = None;
        if let Change::Commit { ids, .. } = &operation.change {
            admitted = self.ids.admit(&operation.change.tenant(), ids);
            if admitted.is_none() {
                return Ok(Reply::Overloaded);
            }
        }
        let locked = self.locks.lock(operation.id).await;
        let (key, mut objection) = (rows::outcome_key(operation.id), pin!(maybe_done(objection)));
        // A read that misses the cache takes a round trip, as the objection does.
        let earlier = match select(self.metadata_db.get(&key), &mut objection).await {
            Either::Left((earlier, _)) => earlier,
            Either::Right(((), read)) => read.await,
        };
        if let Some(earlier) = earlier? {
            return Ok(Reply::Outcome(rows::decode(&earlier)?, None));
        }
        let (outcome, decided) = oneshot::channel();
        let mut prepared = Prepared {
            operation,
            has_stored_id: false,
            outcome,
            held: Some((locked, permit, admitted)),
            log_room: None,
        };
        // Before the claim, which others would wait for while its sender uploads the file after all.
        if self.take_file(&mut prepared).await.is_err() {
            return Ok(Reply::Overloaded);
        }
        match self.ids.claim(&prepared.operation).await {
            Claimed::Unanswered => return Ok(Reply::Overloaded),
            Claimed::Stored {
                is_partly_granted: false,
            } if prepared.operation.is_first_attempt => {
                self.garbage
                    .add_refused(prepared.operation.change.uploads());
                return Ok(Reply::Outcome(Outcome::AlreadyStored, None));
            }
            Claimed::Stored { .. } => prepared.has_stored_id = true,
            Claimed::Granted(granted) => {
                prepared.operation = granted;
                objection.as_mut().await;
                if let Some(reply) = objection.take_output().flatten() {
                    return Ok(reply);
                }
            }
        }
        // After the claim, which leaves most ids to their file.
        if !prepared.operation.change.is_readable() {
            return Ok(Reply::Unreadable);
        }
        // If the sequencer has stopped, the sender is dropped unused, which says so.
        self.queue.send(prepared).await.ok();
        Ok(match decided.await {
            Ok(Some(outcome)) => Reply::Outcome(outcome, None),
            Ok(None) => Reply::Overloaded,
            Err(_) => Reply::NotLeader,
        })
    }

    /// Afterwards an operation carries a file only if that is to be logged.
    async fn take_file(&self, prepared: &mut Prepared) -> Result<()> {
        if let Some((object, file)) = prepared.operation.carried_file() {
            prepared.log_room = self.carried_files.room_to_log(file);
            if prepared.log_room.is_none() {
                self.carried_files.upload_first(object, file).await?;
                Arc::make_mut(&mut prepared.operation).file = None;
            }
        }
        Ok(())
    }
}
