//! Finds the summaries that a step needs, opens them, and fetches the blocks of its terms.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_model::{Entry, Kind};
use stratum_plan::summaries::Tile;
use stratum_summary::{Gap, Lookup, TermCounts};

use super::{SummaryScan, segments::Object};
use crate::{QueryError, Result};

/// One read has about 1 MB at most, and takes 2 ms to add up. A tile has about 32 MB in flight.
const BLOCKS_PER_READ_MAX: usize = 32;
const READS_AT_ONCE_MAX: usize = 32;

/// Some blocks of one object, each with the look-ups that want it and the numbers of their terms.
struct Read<'a> {
    object: &'a Object,
    blocks: Vec<(usize, Vec<(usize, &'a Lookup)>)>,
}

impl SummaryScan {
    /// The summaries that have rows of a tile, and whose parts have any of the positions.
    pub(super) fn parts(
        &self,
        tile: Tile,
        positions: impl Iterator<Item = u32>,
    ) -> Vec<Arc<Entry>> {
        let (query, signal) = (&self.scan.query, self.scan.filter.signal);
        let positions = positions.sorted_unstable().collect_vec();
        let mut parts = (query.snapshot).parts_at(&query.tenant, signal, Kind::Summary, &positions);
        parts.retain(|entry| entry.times.overlaps(tile.times));
        parts
    }

    /// With their gaps in the tile's resolution.
    pub(super) async fn open_objects(
        &self,
        tile: Tile,
        parts: &[Arc<Entry>],
    ) -> Result<(Vec<Object>, Vec<Gap>)> {
        let query = &self.scan.query;
        query.expect_opens(parts.len());
        let open = |entry: Arc<Entry>| async move {
            let footer = query.resources.footers.summary(&entry, &query.reads).await;
            let footer = footer.inspect_err(|error| self.report(&entry, error))?;
            Ok::<_, QueryError>((entry, footer))
        };
        let opening = stream::iter(parts.to_vec())
            .map(open)
            .buffer_unordered(READS_AT_ONCE_MAX);
        let objects: Vec<Object> = opening.boxed().try_collect().await?;
        let gaps = objects.iter().flat_map(|it| it.1.gaps());
        let gaps = gaps
            .filter(|gap| gap.resolution == tile.resolution && gap.times.overlaps(tile.times))
            .cloned()
            .collect();
        Ok((objects, gaps))
    }

    /// Adds to `counts` all that the objects have for the look-ups.
    pub(super) async fn add_blocks(
        &self,
        objects: &[Object],
        lookups: &[(usize, Lookup)],
        counts: &mut TermCounts<'_>,
        memory: &MemoryReservation,
    ) -> Result<()> {
        let mut fetches = Vec::new();
        for object @ (entry, footer) in objects {
            let mut wanted = BTreeMap::<usize, Vec<_>>::new();
            for (term, lookup) in lookups {
                if entry.part.contains(lookup.position()) {
                    let blocks = footer.blocks_for(lookup);
                    blocks.for_each(|it| wanted.entry(it).or_default().push((*term, lookup)));
                }
            }
            for blocks in Vec::from_iter(wanted).chunks(BLOCKS_PER_READ_MAX) {
                let blocks = blocks.to_vec();
                fetches.push(self.fetch(Read { object, blocks }));
            }
        }
        let fetched = stream::iter(fetches).buffer_unordered(READS_AT_ONCE_MAX);
        let mut fetched = fetched.boxed();
        while let Some((read, bytes)) = fetched.try_next().await? {
            let ((entry, footer), _permit) = (read.object, self.scan.query.cpu_permit().await);
            for ((_, lookups), bytes) in read.blocks.iter().zip(bytes) {
                let add = |block| counts.add(lookups, &block).map_err(|it| footer.damaged(it));
                let added = footer.block(&bytes).and_then(add).map_err(QueryError::from);
                added.inspect_err(|error| self.report(entry, error))?;
                memory.try_resize(counts.memory_bytes())?;
            }
        }
        Ok(())
    }

    async fn fetch<'a>(&self, read: Read<'a>) -> Result<(Read<'a>, Vec<Bytes>)> {
        let (entry, footer) = read.object;
        let extents = Vec::from_iter(read.blocks.iter().map(|it| footer.extent(it.0)));
        let bytes = self.fetch_extents(entry, &extents).await;
        Ok((read, bytes.inspect_err(|error| self.report(entry, error))?))
    }

    pub(super) fn report(&self, entry: &Arc<Entry>, error: &QueryError) {
        if matches!(error, QueryError::Damaged(_)) {
            self.scan.query.resources.repairs.report(entry.clone());
        }
    }
}
