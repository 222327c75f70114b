//! Readies an operation for the sequencer: looks for an earlier outcome and for its ids, alongside
//! all the others.
//!
//! A refusal is written to the metadata DB so that no delayed attempt can succeed after its sender has
//! moved on. A sender that hears the answer to its first attempt has no other on its way. So if that
//! repeats a stored id it is refused here, and costs no write. If the answer is lost, the next attempt
//! is decided as though it were the only one.

use std::{pin::pin, sync::Arc};

use futures::future::{Either, maybe_done, select};
use stratum_dedup::{Lookup, NextPack};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::{
    carried_files::CarriedFiles,
    collector::Garbage,
    id_room::Admitted,
    ids::StoredIds,
    operation_locks::{OperationLock, OperationLocks},
    rows,
};
use crate::{
    env::MetadataDb,
    error::Result,
    protocol::{Change, Operation, Outcome, Reply},
};

/// Four seconds of the busiest cluster that we design for. More are told to come back.
const OPERATIONS_IN_FLIGHT_MAX: usize = 4096;

/// An operation with all that is needed to decide it. It carries its lock, so that outlasts a
/// caller that gives up.
pub struct Prepared {
    pub operation: Arc<Operation>,
    /// `None` unless it is a commit whose ids must be checked.
    lookup: Option<Lookup>,
    pub outcome: oneshot::Sender<Outcome>,
    _held: Option<(OperationLock, OwnedSemaphorePermit, Option<Admitted>)>,
    /// For the file that the operation carries.
    log_room: Option<OwnedSemaphorePermit>,
}

impl Prepared {
    /// One that an earlier leader applied to the same state, for this leader's first version. Any file
    /// that it carries must have been uploaded.
    pub fn again(mut operation: Arc<Operation>) -> Self {
        Arc::make_mut(&mut operation).file = None;
        Self {
            operation,
            lookup: None,
            outcome: oneshot::channel().0,
            _held: None,
            log_room: None,
        }
    }

    /// Whether it has an id that is stored, or is to be with the `next` version.
    pub fn has_stored_id(&self, next: &NextPack) -> bool {
        match (&self.operation.change, &self.lookup) {
            (Change::Commit { ids, .. }, Some(lookup)) => lookup.has_stored(ids, next),
            _ => false,
        }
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
        if let Change::Commit { entry, ids, .. } = &operation.change {
            admitted = (self.ids).admit(entry.as_ref().map(|it| &it.object.tenant), ids);
            if admitted.is_none() || !self.ids.wait_for_room().await {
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
        let lookup = match &operation.change {
            Change::Commit { ids, .. } => match self.ids.look_up(ids).await {
                None => return Ok(Reply::Overloaded),
                Some(lookup) => Some(lookup.asked_after(operation.id.began)),
            },
            _ => None,
        };

        let (outcome, decided) = oneshot::channel();
        let mut prepared = Prepared {
            operation,
            lookup,
            outcome,
            _held: Some((locked, permit, admitted)),
            log_room: None,
        };
        // A look-up never loses an id that it has found, so the sequencer is sure to refuse this.
        let is_repeat = prepared.has_stored_id(&NextPack::default());
        if let Change::Commit { entry, .. } = &prepared.operation.change
            && is_repeat
            && prepared.operation.is_first_attempt
        {
            let upload = entry.iter().map(|it| it.object.clone());
            self.garbage.add_refused(upload.collect());
            return Ok(Reply::Outcome(Outcome::AlreadyStored, None));
        }
        if !is_repeat {
            objection.as_mut().await;
            if let Some(reply) = objection.take_output().flatten() {
                return Ok(reply);
            }
            if self.take_file(&mut prepared).await.is_err() {
                return Ok(Reply::Overloaded);
            }
        }
        // If the sequencer has stopped, the sender is dropped unused, which says so.
        self.queue.send(prepared).await.ok();
        Ok((decided.await).map_or(Reply::NotLeader, |it| Reply::Outcome(it, None)))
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
