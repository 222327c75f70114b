//! Deletes the objects that nobody can reach: replaced, expired and never committed ones alike.
//!
//! Invariant: an object goes only when no readable snapshot lists it and no operation can still add
//! it. Age alone proves neither: an ingester may pause for hours before its upload, or between
//! upload and commit.
//!
//! Both facts stay true once they are, so any durable state will do as proof, and a deposed leader
//! does no harm. It lists the bucket and keeps no notes, so there is nothing that a crash or a late
//! upload could slip past.

use std::collections::HashSet;

use futures::{TryStreamExt, future::ready};
use stratum_model::ObjectName;

use crate::{
    error::Result,
    state::{Position, State},
    world::Bucket,
};

/// As many as S3 deletes in one request.
const DELETE_OBJECTS_MAX: usize = 1000;

pub async fn sweep(bucket: &dyn Bucket, state: State) -> Result<()> {
    let commit_floor = state.head().timeline.commit_floor;
    let key = |object: &ObjectName| (object.began, object.unique);
    let mut retained = HashSet::new();
    for record in state.records_from(Position::FIRST) {
        retained.insert(key(&record.entry.object));
        tokio::task::consume_budget().await;
    }
    drop(state);

    let is_garbage = |object: &ObjectName| {
        ready(object.began < commit_floor && !retained.contains(&key(object)))
    };
    let mut garbage = bucket
        .objects()
        .try_filter(is_garbage)
        .try_chunks(DELETE_OBJECTS_MAX);
    while let Some(objects) = garbage.try_next().await.map_err(|failed| failed.1)? {
        bucket.delete(&objects).await?;
        metrics::counter!("stratum_catalog_objects_deleted_total").increment(objects.len() as u64);
    }
    Ok(())
}
