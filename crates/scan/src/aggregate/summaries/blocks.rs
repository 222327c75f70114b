//! Finds the summaries that a step needs, opens them, and adds up the blocks of its terms.
//!
//! A *piece* is what one object has of one tile, for the terms at one position. Small pieces are cached,
//! under their terms and not their request. So a new summary costs only its own pieces, and all the
//! searches for a negated word share the totals.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use stratum_model::{Digest, Entry, Extent, Kind};
use stratum_summary::{Gap, Grouping, SummaryFooter, Term, TermCounts, TermReader, Tile};

use super::{SummaryScan, segments::Object};
use crate::{QueryError, Result, Threshold, aggregate::Cached};

/// One read has about 1 MB at most, and takes 2 ms to add up.
const BLOCKS_PER_READ_MAX: Threshold = Threshold::new(32);
/// Of one object.
const READS_AT_ONCE_MAX: usize = 8;
const OBJECTS_AT_ONCE_MAX: usize = 64;
/// With more, pieces take nearly as long to add as to work out.
const SERVICES_IN_PIECES_MAX: Threshold = Threshold::new(16);

/// The counts of some terms, and what they lack.
pub(super) struct Counted {
    pub counts: TermCounts,
    pub gaps: Vec<Gap>,
}

impl Cached for Arc<Counted> {
    fn memory_bytes(&self) -> usize {
        self.counts.memory_bytes() + self.gaps.len() * 128
    }
}

/// What is wanted of some objects' blocks, and the sums so far.
struct Counting<'a> {
    tile: Tile,
    terms: &'a [&'a Term],
    grouping: Grouping<'a>,
    counted: Mutex<Counted>,
    memory: &'a MemoryReservation,
}

impl<'a> Counting<'a> {
    fn new(
        tile: Tile,
        terms: &'a [&'a Term],
        grouping: Grouping<'a>,
        memory: &'a MemoryReservation,
    ) -> Self {
        let (counts, gaps) = (TermCounts::new(tile, terms.len(), grouping), Vec::new());
        Self {
            tile,
            terms,
            grouping,
            counted: Mutex::new(Counted { counts, gaps }),
            memory,
        }
    }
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
        let mut known = self.last_parts.lock();
        if known.0 != positions {
            let all = (query.snapshot).parts_at(&query.tenant, signal, Kind::Summary, &positions);
            *known = (positions, all);
        }
        let within = known.1.iter().filter(|it| it.times.overlaps(tile.times));
        within.cloned().collect()
    }

    pub(super) async fn open(&self, entry: &Arc<Entry>) -> Result<Arc<SummaryFooter>> {
        let query = &self.scan.query;
        let footer = query.resources.footers.summary(entry, &query.reads).await;
        footer.inspect_err(|error| self.report(entry, error))
    }

    pub(super) async fn open_objects(&self, parts: &[Arc<Entry>]) -> Result<Vec<Object>> {
        let open = async |entry: &Arc<Entry>| Ok((entry.clone(), self.open(entry).await?));
        let opening = stream::iter(parts.iter().map(open).collect_vec());
        (opening.buffer_unordered(OBJECTS_AT_ONCE_MAX).try_collect()).await
    }

    /// All that the `parts` have of the `terms`.
    pub(super) async fn read_terms(
        &self,
        terms: &[Term],
        tile: Tile,
        parts: &[Arc<Entry>],
        grouping: Grouping<'_>,
        memory: &MemoryReservation,
    ) -> Result<Counted> {
        let terms = Vec::from_iter(terms);
        let all = Counting::new(tile, &terms, grouping, memory);
        let are_small = !(grouping.by_service && grouping.by_period)
            || (grouping.services).is_some_and(|it| it.len() <= SERVICES_IN_PIECES_MAX.get());
        let by_position = (0..terms.len()).into_group_map_by(|&it| terms[it].position());
        let mut reads = Vec::new();
        for (entry, (&position, numbers)) in parts.iter().cartesian_product(&by_position) {
            let all = &all;
            reads.extend(entry.part.contains(position).then_some(async move {
                // The tile's own place in the cache serves for its only part.
                let outcome = match are_small && parts.len() > 1 {
                    true => self.add_piece(entry, numbers, all).await,
                    false => self.add_blocks(entry, numbers, all).await,
                };
                outcome.inspect_err(|error| self.report(entry, error))
            }));
        }
        let reads = stream::iter(reads).buffer_unordered(OBJECTS_AT_ONCE_MAX);
        reads.try_collect::<()>().await?;
        Ok(all.counted.into_inner())
    }

    /// As [`Self::add_blocks`], through the cache.
    async fn add_piece(
        &self,
        entry: &Arc<Entry>,
        numbers: &[usize],
        all: &Counting<'_>,
    ) -> Result<()> {
        let (query, tile) = (&self.scan.query, all.tile.around(entry.times.hull()));
        let terms = Vec::from_iter(numbers.iter().map(|&it| all.terms[it]));
        let count = async {
            let memory = query.reserve("the counts of terms");
            let own = Counting::new(tile, &terms, all.grouping, &memory);
            (self.add_blocks(entry, &Vec::from_iter(0..terms.len()), &own)).await?;
            Ok(Arc::new(own.counted.into_inner()))
        };
        let key = Digest::of(("piece", &entry.object, tile, &terms, all.grouping));
        let (piece, _) = self.scan.cached(key, count).await?;
        let counted = &mut *all.counted.lock();
        counted.counts.absorb(&piece.counts, numbers);
        counted.gaps.extend_from_slice(&piece.gaps);
        Ok(all.memory.try_resize(counted.counts.memory_bytes())?)
    }

    /// Adds all that an object has of the terms with these numbers.
    async fn add_blocks(
        &self,
        entry: &Arc<Entry>,
        numbers: &[usize],
        counting: &Counting<'_>,
    ) -> Result<()> {
        let (footer, tile) = (self.open(entry).await?, counting.tile);
        let gaps = footer.gaps().iter();
        let gaps = gaps.filter(|gap| !tile.periods_lacking(gap).is_empty());
        counting.counted.lock().gaps.extend(gaps.cloned());

        let of_term = |&term: &usize| counting.terms[term].lookups(tile).map(move |it| (term, it));
        let lookups = Vec::from_iter(numbers.iter().flat_map(of_term));
        let (labels, mut wanted) = (
            footer.labels_of(counting.grouping.services),
            BTreeMap::new(),
        );
        for (term, lookup) in &lookups {
            for extent in footer.blocks_for(lookup, &labels)? {
                let block = wanted.entry(extent.offset).or_insert((extent, Vec::new()));
                block.1.push((*term, lookup));
            }
        }
        let wanted = Vec::from_iter(wanted.into_values());
        let fetches = wanted
            .chunks(BLOCKS_PER_READ_MAX.get())
            .map(|blocks| async move {
                let extents = Vec::from_iter(blocks.iter().map(|it| it.0));
                Ok::<_, QueryError>((blocks, self.fetch_extents(entry, &extents).await?))
            });
        let mut fetched = stream::iter(fetches.collect_vec()).buffer_unordered(READS_AT_ONCE_MAX);
        let mut reader = TermReader::new(tile, counting.terms, counting.grouping);
        while let Some((blocks, bytes)) = fetched.try_next().await? {
            let _permit = self.scan.query.cpu_permit().await;
            let counts = &mut counting.counted.lock().counts;
            for ((_, lookups), bytes) in blocks.iter().zip(bytes) {
                let added = reader.add(lookups, &footer.block(&bytes)?, counts);
                added.map_err(|damage| footer.damaged(damage))?;
                counting.memory.try_resize(counts.memory_bytes())?;
            }
        }
        Ok(())
    }

    pub(super) async fn fetch_extents(
        &self,
        entry: &Entry,
        extents: &[Extent],
    ) -> Result<Vec<Bytes>> {
        let query = &self.scan.query;
        self.scan.counters.summary_blocks_read.add(extents.len());
        let store = &query.resources.store;
        Ok(store.read(&entry.object, extents, &query.reads).await?)
    }

    pub(super) fn report(&self, entry: &Arc<Entry>, error: &QueryError) {
        if matches!(error, QueryError::Damaged(_)) {
            self.scan.query.resources.repairs.report(entry.clone());
        }
    }
}
