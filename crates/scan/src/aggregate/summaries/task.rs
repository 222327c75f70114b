//! Reads some segments of one summary: their headers, their templates if the query searches bodies, and
//! then the cells that it needs.
//!
//! That is two round trips, or one for a small segment, which is fetched whole beside its header.

use std::sync::Arc;

use bytes::Bytes;
use stratum_format::derived::Damage;
use stratum_memory::checkpoint;
use stratum_model::{Digest, Entry, Extent, Signal};
use stratum_summary::{
    Classes, LARGE_SEGMENT_BYTES_MIN, Reading, Segment, SegmentEntry, TemplateJudge,
};
use tokio::sync::OwnedSemaphorePermit;

use super::{SummaryScan, classes::Classified, patterns::Content, sums::Sums};
use crate::{Lease, QueryError, ReadAhead, Result, Threshold, aggregate::Cached};

/// So much takes 3 ms to transfer. Few smaller segments have projections, so most of one is needed anyway.
const SMALL_SEGMENT_BYTES_MAX: Threshold = Threshold::new(256 << 10);
/// While it is added up, and then as a row of [`Sums`].
const BYTES_PER_SUM: usize = 96;
/// A decoded header, with the classes of its labels, for each of its stored bytes.
const BYTES_PER_HEADER_BYTE: usize = 32;
/// For the classes of a segment's ticks, and the steps by which its cells are added up.
const BYTES_PER_SEGMENT: usize = 8 << 10;
const BYTES_PER_CONTENT: usize = 16;
/// Its text, once in a batch and once in the example of its class.
const BYTES_PER_PATTERN: usize = 512;

/// One large segment, or the neighbouring small ones of a summary, whose reads are then joined.
pub struct SegmentTask {
    pub(super) summary: Arc<Entry>,
    pub(super) segments: Vec<WantedSegment>,
    /// Whether their sums are to be cached.
    pub(super) are_kept: bool,
}
stratum_wire::message!(SegmentTask { 1 summary, 2 segments, 3 are_kept });

impl SegmentTask {
    /// By which its home is chosen.
    pub fn key(&self) -> u64 {
        let first = self
            .segments
            .first()
            .map_or(0, |it| it.entry.header().offset);
        self.summary.object.unique ^ first
    }
}

/// What a task yields: some for each of its segments.
pub struct SegmentSums {
    pub(super) each: Vec<Arc<Sums>>,
}
stratum_wire::message!(SegmentSums { 1 each });

pub(super) struct WantedSegment {
    pub entry: SegmentEntry,
    /// The class of each tick of its hour.
    pub ticks: Vec<u32>,
}
stratum_wire::message!(WantedSegment { 1 entry, 2 ticks });

/// A task's memory, and its turn to go without if the pool had too little.
#[derive(Default)]
pub(super) struct Room {
    leases: Vec<Lease>,
    turn: Option<OwnedSemaphorePermit>,
}

/// A summary, and what has been fetched of it with the headers, each with its offset. They are in order.
pub(super) struct Source<'a> {
    pub summary: &'a Entry,
    held: Vec<(u64, Bytes)>,
}

impl Source<'_> {
    fn held(&self, extent: &Extent) -> Option<Bytes> {
        let after = self.held.partition_point(|it| it.0 <= extent.offset);
        let (offset, bytes) = self.held[..after].last()?;
        let start = (extent.offset - offset) as usize;
        let end = start + extent.length as usize;
        (end <= bytes.len()).then(|| bytes.slice(start..end))
    }

    fn damaged(&self, damage: Damage) -> QueryError {
        damage.of(&self.summary.object).into()
    }
}

fn length_of(extents: &[Extent]) -> usize {
    extents.iter().map(|it| it.length as usize).sum()
}

/// For each template, the truth of each search.
impl Cached for Arc<[u8]> {
    fn memory_bytes(&self) -> usize {
        self.len()
    }
}

impl SummaryScan {
    /// Where a segment's sums are cached.
    pub(super) fn key_of_sums(&self, summary: &Entry, segment: &WantedSegment) -> Digest {
        let segment = (&summary.object, segment.entry.header(), &segment.ticks);
        Digest::of(("segment", self.aggregation.fingerprint, segment))
    }

    /// The sums of each of its segments. Queries that want them at once share the work.
    pub(super) async fn read_task(
        &self,
        task: &SegmentTask,
        room: &mut Room,
    ) -> Result<Vec<Arc<Sums>>> {
        let (query, summary) = (&self.scan.query, &*task.summary);
        let cache = query.resources.aggregate_cache.as_ref();
        let Some(cache) = cache.filter(|_| task.are_kept) else {
            return (self.sum_segments(summary, &Vec::from_iter(&task.segments), room)).await;
        };
        let keys = Vec::from_iter(task.segments.iter().map(|it| self.key_of_sums(summary, it)));
        let _turn = cache.turn(keys[0], &query.account).await;
        let cached = Vec::from_iter(keys.iter().map(|&key| cache.get::<Arc<Sums>>(key)));
        let unread = task
            .segments
            .iter()
            .zip(&cached)
            .filter(|it| it.1.is_none());
        let unread = Vec::from_iter(unread.map(|it| it.0));
        (self.scan.counters.summary_segments_from_cache).add(keys.len() - unread.len());
        let mut read = self.sum_segments(summary, &unread, room).await?.into_iter();
        let mut next = |key| read.next().expect("each was read").remember(cache, key);
        let each = cached.into_iter().zip(keys);
        each.map(|(sums, key)| sums.map_or_else(|| next(key), Ok))
            .collect()
    }

    async fn sum_segments(
        &self,
        summary: &Entry,
        wanted: &[&WantedSegment],
        room: &mut Room,
    ) -> Result<Vec<Arc<Sums>>> {
        let (query, resources) = (&self.scan.query, &self.scan.query.resources);
        let entries = Vec::from_iter(wanted.iter().map(|it| &it.entry));
        let (segments, source) = self.open_segments(summary, &entries, room).await?;
        let mut readings = Vec::new();
        for (wanted, segment) in wanted.iter().zip(&segments) {
            readings.push(self.plan_reading(&source, wanted, segment, room).await?);
        }

        let planned = || readings.iter().flatten().map(|it| &it.0);
        let extents = Vec::from_iter(planned().flat_map(Reading::extents));
        let sums: usize = planned().map(Reading::sums_max).sum();
        let bytes = length_of(&extents) + sums * BYTES_PER_SUM;
        self.make_room(room, &resources.read_ahead, bytes).await;
        let mut blocks = self.fetch_from(&source, &extents).await?.into_iter();
        let (mut all, mut permit) = (Vec::new(), query.cpu_permit().await);
        for planned in readings {
            let Some((mut reading, mut sums)) = planned else {
                all.push(Arc::default());
                continue;
            };
            let count = reading.extents().len();
            for (number, bytes) in blocks.by_ref().take(count).enumerate() {
                (reading.add(number, &bytes)).map_err(|it| source.damaged(it))?;
                permit.pause().await;
            }
            let buckets = self.buckets.get().map(|it| &it.examples[..]);
            reading.finish(|series| sums.push(&series, buckets, self.plan.has_percentiles()));
            sums.shrink_to_fit();
            all.push(sums.into());
        }
        Ok(all)
    }

    /// Their headers, with whatever else is known to be needed.
    async fn open_segments<'a>(
        &self,
        summary: &'a Entry,
        entries: &[&SegmentEntry],
        room: &mut Room,
    ) -> Result<(Vec<Arc<Segment>>, Source<'a>)> {
        let (resources, reads) = (&self.scan.query.resources, &self.scan.query.reads);
        let needs_templates = |entry| {
            let cache = resources.aggregate_cache.as_ref();
            self.plan.search_count() > 0
                && !cache.is_some_and(|it| it.has(self.key_of_truths(summary, entry)))
        };
        let reads_templates = self.plan.search_count() > 0 || self.plan.reads_patterns();
        let mut extents = Vec::from_iter(entries.iter().filter_map(|&entry| match entry.bytes() {
            bytes if bytes <= SMALL_SEGMENT_BYTES_MAX.get() => Some(entry.body()),
            ..LARGE_SEGMENT_BYTES_MIN if reads_templates || entry.name().service().is_none() => {
                Some(entry.body())
            }
            _ => entry.templates().filter(|_| needs_templates(entry)),
        }));
        extents.sort_unstable_by_key(|it| it.offset);
        let of_header = |it: &&SegmentEntry| {
            BYTES_PER_SEGMENT + it.header().length as usize * BYTES_PER_HEADER_BYTE
        };
        let bytes = entries.iter().map(of_header).sum::<usize>() + length_of(&extents);
        self.make_room(room, &resources.decoded_ahead, bytes).await;
        let (segments, held) = tokio::join!(
            resources.footers.segments(summary, entries, reads),
            resources.store.read(&summary.object, &extents, reads)
        );
        let held = extents.iter().map(|it| it.offset).zip(held?).collect();
        Ok((segments?, Source { summary, held }))
    }

    /// Classifies all that a segment numbers. `None` if its labels rule out every row.
    async fn plan_reading<'s>(
        &self,
        source: &Source<'_>,
        WantedSegment { entry, ticks }: &WantedSegment,
        segment: &'s Segment,
        room: &mut Room,
    ) -> Result<Option<(Reading<'s>, Sums)>> {
        let (query, permit) = (&self.scan.query, self.scan.query.cpu_permit().await);
        let (attributes, streams) = self.classify_segment(entry.name(), segment)?;
        if attributes.examples.is_empty() || streams.examples.is_empty() {
            return Ok(None);
        }
        drop(permit);

        let (searches, reads_patterns) = (self.plan.search_count(), self.plan.reads_patterns());
        let templates = segment.template_extents();
        let templates = Vec::from_iter(templates.filter(|_| searches > 0 || reads_patterns));
        let each = BYTES_PER_CONTENT + usize::from(reads_patterns) * BYTES_PER_PATTERN;
        let bytes = segment.contents() * each + length_of(&templates);
        (self.make_room(room, &query.resources.decoded_ahead, bytes)).await;
        let truths = self.judge_templates(source, entry, &templates).await?;
        let patterns = match reads_patterns {
            true => Some(self.read_patterns(source, &templates).await?),
            false => None,
        };

        let _permit = query.cpu_permit().await;
        checkpoint();
        let is_whole = truths.len() == segment.contents() * searches
            && (patterns.as_ref()).is_none_or(|it| it.num_rows() == segment.contents());
        let lacking = || source.damaged(Damage::new("a segment lacks some of its contents"));
        let contents = is_whole.then(|| self.classify_contents(segment, &truths));
        let mut contents = contents.flatten().ok_or_else(lacking)?;
        if let Some(patterns) = patterns {
            contents = self.classify_patterns(contents, &patterns)?;
        }
        let classes = Classes {
            streams: streams.classes,
            contents: contents.classes,
            attributes: attributes.classes,
            ticks: ticks.clone(),
        };
        let reading = Reading::new(segment, &classes).ok_or_else(|| {
            QueryError::TooLarge("the query has too many groups: group by fewer fields".to_owned())
        })?;
        let sums = Sums {
            streams: streams.examples,
            bodies: contents.examples,
            attributes: attributes.examples,
            ..Sums::default()
        };
        Ok(Some((reading, sums)))
    }

    /// The classes of its contents. `None` if it has too many.
    fn classify_contents(&self, segment: &Segment, truths: &[u8]) -> Option<Classified<Content>> {
        let classes = if self.plan.search_count() > 0 {
            return Some(self.classify_templates(truths));
        } else if self.scan.filter.signal == Signal::Spans && self.plan.reads_durations() {
            let buckets = self.buckets.get_or_init(|| self.classify_buckets());
            buckets.classes.get(..segment.contents())?.to_vec()
        } else {
            vec![0; segment.contents()]
        };
        let examples = vec![Content::default()];
        Some(Classified { classes, examples })
    }

    fn key_of_truths(&self, summary: &Entry, segment: &SegmentEntry) -> Digest {
        let phrases = Vec::from_iter(self.plan.phrases.iter().map(|it| it.text()));
        let searches = (phrases, &self.plan.regexes);
        Digest::of(("truths", &summary.object, segment.header(), searches))
    }

    /// The truth of each search for each of the templates at the `extents`. Those of a large segment are
    /// cached, since a search is asked again for each of its views.
    async fn judge_templates(
        &self,
        source: &Source<'_>,
        segment: &SegmentEntry,
        extents: &[Extent],
    ) -> Result<Arc<[u8]>> {
        let judge = async {
            let (blocks, mut truths) = (self.fetch_from(source, extents).await?, Vec::new());
            let mut permit = self.scan.query.cpu_permit().await;
            let mut judge = TemplateJudge::new(&self.plan.phrases, &self.regexes);
            for block in blocks {
                (judge.judge(&block, &mut truths)).map_err(|it| source.damaged(it))?;
                permit.pause().await;
            }
            Ok(truths.into())
        };
        if self.plan.search_count() == 0 {
            Ok(Arc::default())
        } else if segment.bytes() <= SMALL_SEGMENT_BYTES_MAX.get() {
            judge.await
        } else {
            let key = self.key_of_truths(source.summary, segment);
            Ok(self.scan.cached(key, judge).await?.0)
        }
    }

    /// Sets memory aside for a task's next step. If there is none, the scan's tasks go a few at a time.
    /// Whoever has such a turn keeps it to the end, and so never waits for memory again.
    async fn make_room(&self, room: &mut Room, pool: &ReadAhead, bytes: usize) {
        let try_lease = || pool.try_lease(&self.scan.query.account, bytes);
        let mut lease = try_lease();
        if lease.is_none() && room.turn.is_none() {
            let turn = self.unreserved.clone().acquire_owned().await;
            // Memory may have come free meanwhile.
            lease = try_lease();
            room.turn = turn.ok().filter(|_| lease.is_none());
        }
        room.leases.extend(lease);
    }

    /// Fetches those that the source does not hold.
    pub(super) async fn fetch_from(
        &self,
        source: &Source<'_>,
        extents: &[Extent],
    ) -> Result<Vec<Bytes>> {
        let held = Vec::from_iter(extents.iter().map(|it| source.held(it)));
        let lacking = extents.iter().zip(&held).filter(|it| it.1.is_none());
        let lacking = Vec::from_iter(lacking.map(|it| *it.0));
        (self.scan.counters.summary_blocks_read).add(extents.len() - lacking.len());
        let mut fetched = (self.fetch_extents(source.summary, &lacking).await?).into_iter();
        let each = held.into_iter().map(|it| it.or_else(|| fetched.next()));
        Ok(each.map(|it| it.expect("one was read for each")).collect())
    }
}
