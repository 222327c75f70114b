//! Puts a layout into a running cluster's bucket and catalog, as a compactor would.

use std::time::Instant;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_lab::s3;

use super::layout::Layout;
use crate::visitor;

const ENTRIES_IN_SWAP: usize = 2_048;
const SWAPS_IN_FLIGHT: usize = 16;

/// The bucket has no latency meanwhile.
pub async fn install(Layout(files): Layout, bucket: &s3::Server) -> Result<()> {
    let (control, started) = (bucket.control(), Instant::now());
    let conditions = control.conditions().await?;
    control.set_conditions(&s3::Conditions::default()).await?;
    let catalog = visitor::join(bucket, visitor::writer()).await?;
    // Names are given just before their swap, since they lapse.
    let named = files.iter().flat_map(|(file, entries)| {
        entries.chunks(ENTRIES_IN_SWAP).map(|entries| {
            let mut entries = entries.to_vec();
            visitor::serve(&catalog, bucket, file, &mut entries).map(|()| entries)
        })
    });
    let swaps = named.flatten_ok().batching(|entries| {
        let swap: Result<Vec<_>> = entries.take(ENTRIES_IN_SWAP).collect();
        (!swap.as_ref().is_ok_and(Vec::is_empty)).then_some(swap)
    });
    stream::iter(swaps)
        .map(async |entries| visitor::swap(&catalog, Vec::new(), entries?).await)
        .buffer_unordered(SWAPS_IN_FLIGHT)
        .try_collect::<()>()
        .await?;
    catalog.shutdown().await;
    eprintln!("committed the past in {:.0?}", started.elapsed());
    control.set_conditions(&conditions).await
}
