//! The first half of a `GROUP BY`, done inside the scan, where it need not always read the rows.
//!
//! It yields partial states, which DataFusion's second half adds up. They come from three places:
//!
//! - `rollups`, for covered files and whole periods, if the query needs only what they count by;
//! - `crate::aggregate_cache`, for a morsel of row groups that some query with the same plan has
//!   aggregated before;
//! - `partial`, which aggregates a morsel's rows, by their dictionary codes where it can
//!   (`weighted`).
//!
//! Invariant: each row goes into exactly one state.

mod partial;
mod rollups;
mod shape;
mod weighted;

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};

pub(crate) use self::{partial::Partial, shape::Shape};
use crate::{
    error::Result,
    scan::{Scan, Share},
};

pub(crate) fn states(
    scan: &Scan,
    partial: &Arc<Partial>,
) -> BoxStream<'static, Result<RecordBatch>> {
    let Some(plan) = rollups::Plan::new(scan, partial) else {
        return scan.run(partial.clone());
    };
    let rest = scan
        .with_share(Share::Besides(plan.counted))
        .run(partial.clone());
    stream::select(plan.run(), rest).boxed()
}
