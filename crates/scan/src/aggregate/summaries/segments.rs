//! Reads the segments of some services: their headers, then their templates if the query searches
//! bodies, and then the cells that it needs.
//!
//! A *task* is one large segment, or the neighbouring small ones of an object, whose reads are then
//! joined. Tasks run side by side. A small segment is fetched whole beside its header, which makes one round
//! trip of three. The sums of each segment are cached, so a range that has moved on reads only its ends.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, UInt8Array},
    datatypes::UInt8Type,
};
use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use stratum_format::derived::Damage;
use stratum_memory::checkpoint;
use stratum_model::{DAY, Digest, Entry, Extent, Nanos, Signal, TimeRange};
use stratum_plan::summaries::{Periods, Tile};
use stratum_summary::{
    Classes, Reading, Segment, SegmentEntry, SegmentName, SummaryFooter, TICKS_PER_HOUR, UNWANTED,
};
use tokio::{sync::OwnedSemaphorePermit, task::JoinSet};

use super::{SummaryScan, classes::Classified, patterns::Content, sums::Sums};
use crate::{Lease, QueryError, ReadAhead, Result};

const TASK_BYTES_MAX: usize = 2 << 20;
/// So much takes 3 ms to transfer. Few smaller segments have projections, so most of one is needed anyway.
const SMALL_SEGMENT_BYTES_MAX: usize = 256 << 10;
/// More take nearly as long to add as to work out.
const CACHED_ROWS_MAX: usize = 32_768;
/// The segments of more would crowd the cache.
const CACHED_SERVICES_MAX: usize = 16;
const TASKS_AT_ONCE_MAX: usize = 48;
/// About two milliseconds' work.
const BLOCKS_PER_PERMIT: usize = 16;
/// While it is added up, and then as a row of [`Sums`].
const BYTES_PER_SUM: usize = 96;

/// A decoded header, with the classes of its labels, for each of its stored bytes.
const BYTES_PER_HEADER_BYTE: usize = 32;
/// For the classes of a segment's ticks, and the steps by which its cells are added up.
const BYTES_PER_SEGMENT: usize = 8 << 10;
const BYTES_PER_CONTENT: usize = 16;
/// Its text, once in a batch and once in the example of its class.
const BYTES_PER_PATTERN: usize = 512;

/// A task's memory, and its turn to go without if the pool had too little.
#[derive(Default)]
struct Room {
    leases: Vec<Lease>,
    turn: Option<OwnedSemaphorePermit>,
}

/// What one step wants of segments.
pub(super) struct Asked {
    pub tile: Tile,
    /// The runs of periods to add together. They make up the tile.
    pub buckets: Vec<Range<usize>>,
    /// In the order of their positions.
    pub names: Vec<(SegmentName, Periods)>,
}

/// With the start of each of its classes of ticks.
type TimedSums = (Arc<Sums>, Vec<Nanos>);

/// A segment that is wanted.
struct Unread {
    name: SegmentName,
    entry: SegmentEntry,
    ticks: Classified<Nanos>,
    /// Where its sums are cached, if they may be.
    key: Option<Digest>,
}

/// An object, and the bodies of some of its segments, each with its offset. They are in order.
pub(super) struct Source<'a> {
    pub object: &'a Object,
    bodies: Vec<(u64, Bytes)>,
}

impl Source<'_> {
    fn held(&self, extent: &Extent) -> Option<Bytes> {
        let after = self.bodies.partition_point(|it| it.0 <= extent.offset);
        let (offset, body) = self.bodies[..after].last()?;
        let start = (extent.offset - offset) as usize;
        let end = start + extent.length as usize;
        (end <= body.len()).then(|| body.slice(start..end))
    }
}

fn is_small(segment: &SegmentEntry) -> bool {
    segment.bytes() <= SMALL_SEGMENT_BYTES_MAX
}

pub(super) type Object = (Arc<Entry>, Arc<SummaryFooter>);

struct Task {
    object: Object,
    segments: Vec<Unread>,
}

fn day_of(tile: Tile) -> Nanos {
    TimeRange::window(tile.times.min, DAY).min
}

impl Asked {
    /// Each class is a bucket. There are none if nothing of the segment is wanted.
    fn classify_ticks(&self, wanted: Periods, segment: &SegmentEntry) -> Classified<Nanos> {
        let periods = self.tile.numbers_in(segment.times(day_of(self.tile)));
        let (mut all, own, mut bucket) = (Classified::default(), segment.ticks(), 0..0);
        for period in periods.filter(|&it| wanted.contains(it)) {
            if period >= bucket.end {
                bucket = self.buckets[self.buckets.partition_point(|it| it.end <= period)].clone();
                all.examples.push(self.tile.start_of(bucket.start));
                all.classes.resize(TICKS_PER_HOUR, UNWANTED);
            }
            let ticks = self.tile.ticks_of(period);
            for tick in ticks.start.max(own.start)..ticks.end.min(own.end) {
                all.classes[tick % TICKS_PER_HOUR] = all.examples.len() as u32 - 1;
            }
        }
        all
    }
}

impl SummaryScan {
    /// All that these services have in a tile.
    async fn segments_of(
        &self,
        tile: Tile,
        services: &[String],
    ) -> Result<Vec<(Object, Vec<SegmentEntry>)>> {
        let names = Vec::from_iter(services.iter().map(|it| SegmentName::of_service(it)));
        let parts = self.parts(tile, names.iter().map(SegmentName::position));
        let with_segments = |object: Object| {
            let segments = names.iter().map(|name| object.1.segments(name));
            let mut segments: Vec<_> = segments.flatten_ok().try_collect()?;
            segments.retain(|it: &SegmentEntry| it.times(day_of(tile)).overlaps(tile.times));
            Ok((object, segments))
        };
        let objects = self.open_objects(&parts).await?;
        objects.into_iter().map(with_segments).collect()
    }

    /// Whether all that these services have in a tile is no more than one task.
    pub(super) async fn has_small_segments(&self, tile: Tile, services: &[String]) -> Result<bool> {
        let objects = self.segments_of(tile, services).await?;
        let segments = objects.iter().flat_map(|it| &it.1);
        Ok(segments.map(SegmentEntry::bytes).sum::<usize>() <= TASK_BYTES_MAX)
    }

    /// Has the headers of the services' large segments ready for a later step.
    pub(super) async fn open_headers(&self, tile: Tile, services: &[String]) -> Result<()> {
        let (query, objects) = (&self.scan.query, self.segments_of(tile, services).await?);
        let open = async |((entry, footer), segments): &(Object, Vec<SegmentEntry>)| {
            let large = Vec::from_iter(segments.iter().filter(|it| !is_small(it)));
            let footers = &query.resources.footers;
            footers.segments(entry, footer, &large, &query.reads).await
        };
        try_join_all(objects.iter().map(open)).await.map(drop)
    }

    /// Gives `add` the sums of each segment, under a CPU permit.
    pub(super) async fn read_segments(
        self: &Arc<Self>,
        asked: &Asked,
        objects: &[Object],
        mut add: impl FnMut(&Sums, &[Nanos]) -> Result<()>,
    ) -> Result<()> {
        let (mut ready, tasks) = self.recall(asked, objects)?;
        let (mut tasks, mut running) = (tasks.into_iter(), JoinSet::new());
        let mut room = Room::default();
        loop {
            for task in tasks.by_ref().take(TASKS_AT_ONCE_MAX - running.len()) {
                let this = self.clone();
                let read = async move {
                    let sums = this.read_task(&task.object, task.segments).await;
                    sums.inspect_err(|error| this.report(&task.object.0, error))
                };
                self.scan.query.account.spawn(&mut running, read);
            }
            let mut permit = self.scan.query.cpu_permit().await;
            for (sums, times) in ready {
                add(&sums, &times)?;
                permit.pause().await;
            }
            drop((permit, room));
            let Some(ended) = running.join_next().await else {
                return Ok(());
            };
            (ready, room) = ended??;
        }
    }

    /// The sums that are cached, and tasks for the other segments.
    fn recall(&self, asked: &Asked, objects: &[Object]) -> Result<(Vec<TimedSums>, Vec<Task>)> {
        let cache = self.scan.query.resources.aggregate_cache.as_ref();
        let cache = cache.filter(|_| asked.names.len() <= CACHED_SERVICES_MAX);
        let (mut cached, mut tasks) = (Vec::new(), Vec::<Task>::new());
        for object @ (summary, footer) in objects {
            let (names, mut bytes) = (&asked.names, TASK_BYTES_MAX);
            let names = &names[names.partition_point(|it| it.0.position() < summary.part.min)..];
            let names = &names[..names.partition_point(|it| it.0.position() <= summary.part.max)];
            for (name, periods) in names {
                let segments = footer.segments(name).map_err(QueryError::from);
                for entry in segments.inspect_err(|error| self.report(summary, error))? {
                    let ticks = asked.classify_ticks(*periods, &entry);
                    if ticks.examples.is_empty() {
                        continue;
                    }
                    let segment = (&summary.object, entry.header(), &ticks.classes);
                    let key = cache
                        .map(|_| Digest::of(("segment", self.aggregation.fingerprint, segment)));
                    if let Some(sums) = key.and_then(|key| cache?.get(key)) {
                        cached.push((sums, ticks.examples));
                        continue;
                    }
                    if bytes + entry.bytes() >= TASK_BYTES_MAX {
                        let (object, segments) = (object.clone(), Vec::new());
                        tasks.push(Task { object, segments });
                        bytes = 0;
                    }
                    bytes += entry.bytes();
                    let task = tasks.last_mut().expect("one was begun");
                    task.segments.push(Unread {
                        name: name.clone(),
                        entry,
                        ticks,
                        key,
                    });
                }
            }
        }
        (self.scan.counters.summary_segments_from_cache).add(cached.len());
        Ok((cached, tasks))
    }

    /// Their headers, and the bodies of the small ones.
    async fn open_segments<'a>(
        &self,
        object: &'a Object,
        entries: &[&SegmentEntry],
        room: &mut Room,
    ) -> Result<(Vec<Arc<Segment>>, Source<'a>)> {
        let (query, (entry, footer)) = (&self.scan.query, object);
        let (resources, reads) = (&query.resources, &query.reads);
        let small = entries.iter().filter(|it| is_small(it));
        let mut extents = Vec::from_iter(small.map(|it| it.body()));
        extents.sort_unstable_by_key(|it| it.offset);
        let of_header = |it: &&SegmentEntry| {
            BYTES_PER_SEGMENT + it.header().length as usize * BYTES_PER_HEADER_BYTE
        };
        let of_bodies = extents.iter().map(|it| it.length as usize);
        let bytes = entries.iter().map(of_header).chain(of_bodies).sum();
        self.make_room(room, &resources.decoded_ahead, bytes).await;
        let (segments, bodies) = tokio::join!(
            resources.footers.segments(entry, footer, entries, reads),
            resources.store.read(&entry.object, &extents, reads)
        );
        let bodies = extents.iter().map(|it| it.offset).zip(bodies?).collect();
        Ok((segments?, Source { object, bodies }))
    }

    async fn read_task(
        &self,
        object: &Object,
        unread: Vec<Unread>,
    ) -> Result<(Vec<TimedSums>, Room)> {
        let (query, footer) = (&self.scan.query, &object.1);
        let damaged = |damage: Damage| QueryError::from(footer.damaged(damage));
        let (mut room, decoded_ahead) = (Room::default(), &query.resources.decoded_ahead);
        let (entries, mut all) = (
            Vec::from_iter(unread.iter().map(|it| &it.entry)),
            Vec::new(),
        );
        let (segments, source) = self.open_segments(object, &entries, &mut room).await?;

        let (mut wanted, permit) = (Vec::new(), query.cpu_permit().await);
        for (unread, segment) in unread.into_iter().zip(&segments) {
            let labels = self.classify_segment(&unread.name, segment)?;
            if !labels.0.examples.is_empty() && !labels.1.examples.is_empty() {
                wanted.push((&**segment, labels, unread));
            } else {
                self.remember(unread.key, Sums::default())?;
            }
        }
        drop(permit);
        let of_contents = |segment: &Segment| {
            let each =
                BYTES_PER_CONTENT + usize::from(self.plan.reads_patterns()) * BYTES_PER_PATTERN;
            let reads_templates = self.plan.reads_patterns() || self.plan.search_count() > 0;
            let templates = segment.template_extents().filter(|_| reads_templates);
            segment.contents() * each + templates.map(|it| it.length as usize).sum::<usize>()
        };
        let bytes = wanted.iter().map(|it| of_contents(it.0)).sum();
        self.make_room(&mut room, decoded_ahead, bytes).await;
        let truths = self
            .judge_templates(&source, &Vec::from_iter(wanted.iter().map(|it| it.0)))
            .await?;

        let mut patterns = None;
        if self.plan.reads_patterns() {
            let extents = Vec::from_iter(wanted.iter().flat_map(|it| it.0.template_extents()));
            patterns = Some(self.read_patterns(&source, &extents).await?);
        }

        let (mut truths, mut readings) = (&truths[..], Vec::new());
        let permit = query.cpu_permit().await;
        for (segment, (attributes, streams), Unread { ticks, key, .. }) in wanted {
            checkpoint();
            let own = truths.split_off(..segment.contents() * self.plan.search_count());
            let contents = own.and_then(|own| self.classify_contents(segment, own));
            let lacking = || damaged(Damage::new("a segment lacks some of its contents"));
            let mut contents = contents.ok_or_else(lacking)?;
            if let Some(rest) = &mut patterns {
                let count = segment.contents();
                let left = rest.num_rows().checked_sub(count).ok_or_else(lacking)?;
                contents = self.classify_patterns(contents, &rest.slice(0, count))?;
                *rest = rest.slice(count, left);
            }
            let classes = Classes {
                streams: streams.classes,
                contents: contents.classes,
                attributes: attributes.classes,
                ticks: ticks.classes,
            };
            let reading = Reading::new(segment, &classes).ok_or_else(|| {
                QueryError::TooLarge(
                    "the query has too many groups: group by fewer fields".to_owned(),
                )
            })?;
            let sums = Sums {
                streams: streams.examples,
                bodies: contents.examples,
                attributes: attributes.examples,
                ..Sums::default()
            };
            readings.push((reading, sums, ticks.examples, key));
        }
        drop(permit);

        let extents = Vec::from_iter(readings.iter().flat_map(|it| it.0.extents()));
        let sums: usize = readings.iter().map(|it| it.0.sums_max()).sum();
        let fetched: usize = extents.iter().map(|it| it.length as usize).sum();
        let bytes = fetched + sums * BYTES_PER_SUM;
        self.make_room(&mut room, &query.resources.read_ahead, bytes)
            .await;
        let blocks = self.fetch_from(&source, &extents).await?;
        let (mut blocks, mut permit) = (blocks.into_iter().enumerate(), None);
        for (mut reading, mut sums, times, key) in readings {
            let count = reading.extents().len();
            for (number, (done, bytes)) in blocks.by_ref().take(count).enumerate() {
                if done % BLOCKS_PER_PERMIT == 0 {
                    drop(permit.take());
                    permit = Some(query.cpu_permit().await);
                }
                reading.add(number, &bytes).map_err(damaged)?;
            }
            let buckets = self.buckets.get().map(|it| &it.examples[..]);
            reading.finish(|series| sums.push(&series, buckets, self.plan.has_percentiles()));
            all.push((self.remember(key, sums)?, times));
        }
        Ok((all, room))
    }

    fn remember(&self, key: Option<Digest>, mut sums: Sums) -> Result<Arc<Sums>> {
        match self.scan.query.resources.aggregate_cache.as_ref().zip(key) {
            Some((cache, key)) if sums.rows.len() <= CACHED_ROWS_MAX => {
                sums.shrink_to_fit();
                cache.insert(key, Arc::new(sums))
            }
            _ => Ok(Arc::new(sums)),
        }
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

    /// The truth of each search for each of the segments' templates. It is cached, since a search is
    /// asked again for each of its views, and as it is narrowed.
    async fn judge_templates(&self, source: &Source<'_>, segments: &[&Segment]) -> Result<Vec<u8>> {
        let (query, phrases) = (&self.scan.query, &self.plan.phrases);
        let extents = Vec::from_iter(segments.iter().flat_map(|it| it.template_extents()));
        if self.plan.search_count() == 0 || extents.is_empty() {
            return Ok(Vec::new());
        }
        let judge = async {
            let mut truths = Vec::new();
            let blocks = self.fetch_from(source, &extents).await?;
            for blocks in blocks.chunks(BLOCKS_PER_PERMIT / 2) {
                let _permit = query.cpu_permit().await;
                for block in blocks {
                    let judged =
                        Segment::judge_templates(block, phrases, &self.regexes, &mut truths);
                    judged.map_err(|damage| source.object.1.damaged(damage))?;
                }
            }
            let truths: ArrayRef = Arc::new(UInt8Array::from(truths));
            Ok(RecordBatch::try_from_iter([("truths", truths)])?)
        };
        let texts = Vec::from_iter(phrases.iter().map(|it| it.text()));
        let key = Digest::of((
            "phrases",
            &source.object.0.object,
            &extents,
            texts,
            &self.plan.regexes,
        ));
        let (truths, _) = self.scan.cached(key, judge).await?;
        Ok(truths
            .column(0)
            .as_primitive::<UInt8Type>()
            .values()
            .to_vec())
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
        let mut fetched = (self.fetch_extents(&source.object.0, &lacking).await?).into_iter();
        let each = held.into_iter().map(|it| it.or_else(|| fetched.next()));
        Ok(each.map(|it| it.expect("one was read for each")).collect())
    }
}
