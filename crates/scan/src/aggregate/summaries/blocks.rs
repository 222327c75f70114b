//! Fetches the blocks that some look-ups need: the footers of their objects, then the blocks.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use stratum_format::derived::Damage;
use stratum_model::{Entry, Kind};
use stratum_plan::summaries::Tile;
use stratum_summary::{Block, Gap, Lookup, SummaryFooter};

use super::{SummaryScan, segments::Object};
use crate::{QueryError, Result};

/// One read has about 2 MB at most, so a tile has about 64 MB in flight.
const BLOCKS_PER_READ_MAX: usize = 64;
const READS_AT_ONCE_MAX: usize = 32;

/// Some blocks of one object, each with the numbers of the look-ups that want it.
struct Read {
    entry: Arc<Entry>,
    footer: Arc<SummaryFooter>,
    blocks: Vec<(usize, Vec<usize>)>,
}

/// Why a block could not be used.
pub(super) enum Unusable {
    Damaged(Damage),
    Failed(QueryError),
}

impl SummaryScan {
    /// Shows `visit` each block for each look-up that may want it, under a CPU permit. Returns the
    /// gaps in the tile's resolution.
    pub(super) async fn visit_blocks(
        &self,
        tile: Tile,
        lookups: &[Lookup],
        mut visit: impl FnMut(usize, &Block) -> Result<(), Unusable> + Send,
    ) -> Result<Vec<Gap>> {
        let query = &self.scan.query;
        let mut by_position: Vec<_> = lookups.iter().map(Lookup::position).zip(0usize..).collect();
        by_position.sort_unstable();
        let positions: Vec<_> = by_position.iter().map(|it| it.0).collect();
        let ((objects, gaps), mut reads) = (self.open_objects(tile, &positions).await?, Vec::new());
        for (entry, footer) in objects {
            let mut wanted = BTreeMap::<usize, Vec<usize>>::new();
            let within = &by_position[positions.partition_point(|&it| it < entry.part.min)..];
            for &(_, lookup) in within.iter().take_while(|it| it.0 <= entry.part.max) {
                footer
                    .blocks_for(&lookups[lookup])
                    .for_each(|block| wanted.entry(block).or_default().push(lookup));
            }
            let read = |blocks: &[_]| Read {
                entry: entry.clone(),
                footer: footer.clone(),
                blocks: blocks.to_vec(),
            };
            reads.extend(Vec::from_iter(wanted).chunks(BLOCKS_PER_READ_MAX).map(read));
        }
        let mut fetched = stream::iter(reads)
            .map(|read| self.fetch(read))
            .buffer_unordered(READS_AT_ONCE_MAX)
            .boxed();
        while let Some((read, bytes)) = fetched.try_next().await? {
            for ((_, lookups), bytes) in read.blocks.iter().zip(bytes) {
                let _permit = query.cpu_permit().await;
                let outcome = read
                    .footer
                    .block(&bytes)
                    .map_err(QueryError::from)
                    .and_then(|block| {
                        lookups
                            .iter()
                            .try_for_each(|&lookup| visit(lookup, &block))
                            .map_err(|why| match why {
                                Unusable::Damaged(damage) => read.footer.damaged(damage).into(),
                                Unusable::Failed(error) => error,
                            })
                    });
                outcome.inspect_err(|error| self.report(&read.entry, error))?;
            }
        }
        Ok(gaps)
    }

    /// The tile's objects whose parts have any of the positions, which are in order, and their gaps in
    /// its resolution.
    pub(super) async fn open_objects(
        &self,
        tile: Tile,
        positions: &[u32],
    ) -> Result<(Vec<Object>, Vec<Gap>)> {
        let (query, signal) = (&self.scan.query, self.scan.filter.signal);
        let mut entries = query
            .snapshot
            .parts_at(&query.tenant, signal, Kind::Summary, positions);
        entries.retain(|entry| entry.times.overlaps(tile.times));
        let open = |entry: Arc<Entry>| async move {
            let footer = query.resources.footers.summary(&entry, &query.reads).await;
            let footer = footer.inspect_err(|error| self.report(&entry, error))?;
            Ok::<_, QueryError>((entry, footer))
        };
        let opening = stream::iter(entries)
            .map(open)
            .buffer_unordered(READS_AT_ONCE_MAX);
        let objects: Vec<Object> = opening.boxed().try_collect().await?;
        let gaps = objects.iter().flat_map(|it| it.1.gaps());
        let gaps = gaps
            .filter(|gap| gap.resolution == tile.resolution)
            .cloned()
            .collect();
        Ok((objects, gaps))
    }

    async fn fetch(&self, read: Read) -> Result<(Read, Vec<Bytes>)> {
        let query = &self.scan.query;
        let extents: Vec<_> = read
            .blocks
            .iter()
            .map(|(block, _)| read.footer.extent(*block))
            .collect();
        let bytes = query
            .resources
            .store
            .read(&read.entry.object, &extents, &query.reads)
            .await;
        let bytes = bytes
            .map_err(QueryError::from)
            .inspect_err(|error| self.report(&read.entry, error))?;
        self.scan.counters.summary_blocks_read.add(extents.len());
        Ok((read, bytes))
    }

    pub(super) fn report(&self, entry: &Arc<Entry>, error: &QueryError) {
        if matches!(error, QueryError::Damaged(_)) {
            self.scan.query.resources.repairs.report(entry.clone());
        }
    }
}

impl From<Damage> for Unusable {
    fn from(damage: Damage) -> Self {
        Self::Damaged(damage)
    }
}

impl From<QueryError> for Unusable {
    fn from(error: QueryError) -> Self {
        Self::Failed(error)
    }
}
