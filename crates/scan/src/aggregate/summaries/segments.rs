//! Reads the segments of some services: their headers, then their templates if the query searches
//! bodies, and then the cells that it needs.
//!
//! A *task* is one large segment, or the neighbouring small ones of an object, whose reads are then
//! joined. Tasks run side by side. A small segment is fetched whole beside its header, which makes one round
//! trip of three. The sums of each segment are cached, so a range that has moved on reads only its ends.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, UInt8Array},
    datatypes::UInt8Type,
};
use bytes::Bytes;
use itertools::iproduct;
use stratum_format::derived::Damage;
use stratum_memory::checkpoint;
use stratum_model::{DAY, Digest, Entry, Extent, Nanos, Signal, TimeRange};
use stratum_plan::summaries::{Periods, Tile};
use stratum_summary::{
    Classes, FieldValue, Label, Reading, Resolution, Segment, SegmentEntry, SegmentName,
    SummaryFooter, UNWANTED,
};
use tokio::{sync::OwnedSemaphorePermit, task::JoinSet};

use super::{
    SummaryScan,
    classes::{BucketClass, Classified, Stream},
    patterns::Content,
};
use crate::{Lease, QueryError, ReadAhead, Result, aggregate::Cached};

const TASK_BYTES_MAX: usize = 2 << 20;
/// So much takes 3 ms to transfer. Few smaller segments have projections, so most of one is needed anyway.
const SMALL_SEGMENT_BYTES_MAX: usize = 256 << 10;
/// Larger sums take nearly as long to add as to work out.
const CACHED_BYTES_MAX: usize = 256 << 10;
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
    pub by_period: bool,
    /// In the order of their positions.
    pub names: Vec<(SegmentName, Periods)>,
}

/// A segment's rows by class, and an example of each class.
#[derive(Default)]
pub(super) struct Sums {
    pub streams: Vec<Stream>,
    /// A content is what is known of a log's body, or a span's bucket.
    pub bodies: Vec<Content>,
    pub buckets: Arc<[BucketClass]>,
    pub attributes: Vec<Label>,
    pub rows: Vec<([u32; 4], i64)>,
}

/// With the start of each of its classes of ticks.
type TimedSums = (Arc<Sums>, Vec<Nanos>);

impl Cached for Arc<Sums> {
    fn memory_bytes(&self) -> usize {
        let of_value = |value: &FieldValue| match value {
            FieldValue::Text(text) => 48 + text.len(),
            _ => size_of::<FieldValue>(),
        };
        let values = (self.streams.iter().flat_map(|it| &it.1))
            .chain(self.attributes.iter().flat_map(|it| &it.values))
            .chain(self.bodies.iter().flat_map(|it| &it.pattern));
        let examples = self.streams.len() + self.attributes.len() + self.bodies.len();
        let rows = self.rows.capacity() * size_of::<([u32; 4], i64)>();
        values.map(of_value).sum::<usize>() + examples * 128 + size_of_val(&*self.buckets) + rows
    }
}

/// A segment whose sums are not cached.
struct Unread<'a> {
    name: &'a SegmentName,
    entry: &'a SegmentEntry,
    ticks: Classified<Nanos>,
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
    /// Each with the number of its name.
    segments: Vec<(usize, SegmentEntry)>,
}

impl Asked {
    fn day(&self) -> Nanos {
        TimeRange::window(self.tile.times.min, DAY).min
    }

    fn tasks(&self, objects: &[Object]) -> Vec<Task> {
        let positions = self.names.iter().map(|it| it.0.position());
        let order = Vec::from_iter(positions.zip(0usize..));
        let mut tasks = Vec::<Task>::new();
        for object in objects {
            let (part, mut bytes) = (object.0.part, TASK_BYTES_MAX);
            let within = &order[order.partition_point(|it| it.0 < part.min)..];
            for &(_, name) in within.iter().take_while(|it| it.0 <= part.max) {
                let (own, periods) = &self.names[name];
                for segment in object.1.segments(own) {
                    if periods.without(self.tile.periods_in(segment.times(self.day()))) == *periods
                    {
                        continue;
                    }
                    if bytes + segment.bytes() > TASK_BYTES_MAX {
                        bytes = 0;
                        tasks.push(Task {
                            object: object.clone(),
                            segments: Vec::new(),
                        });
                    }
                    bytes += segment.bytes();
                    let task = tasks.last_mut().expect("one was begun");
                    task.segments.push((name, segment.clone()));
                }
            }
        }
        tasks
    }

    /// Each class is a period, or all of them.
    fn classify_ticks(&self, name: usize, segment: &SegmentEntry) -> Classified<Nanos> {
        let (mut all, times) = (Classified::default(), segment.times(self.day()));
        let hour = TimeRange::window(times.min, Resolution::Hour.length());
        let wanted = times.intersection(self.tile.times);
        for time in (hour.min..=hour.max).step_by(Resolution::TenSeconds.length() as usize) {
            let period = wanted.contains(time).then(|| self.tile.period_of(time));
            let Some(period) = period.filter(|&it| self.names[name].1.contains(it)) else {
                all.classes.push(UNWANTED);
                continue;
            };
            let start = self.tile.start_of(if self.by_period { period } else { 0 });
            if all.examples.last() != Some(&start) {
                all.examples.push(start);
            }
            all.classes.push(all.examples.len() as u32 - 1);
        }
        all
    }
}

impl SummaryScan {
    /// Whether all that these services have in a tile is no more than one task.
    pub(super) async fn has_small_segments(&self, tile: Tile, services: &[String]) -> Result<bool> {
        let names = Vec::from_iter(services.iter().map(|it| SegmentName::of_service(it)));
        let parts = self.parts(tile, names.iter().map(SegmentName::position));
        let (objects, _) = self.open_objects(tile, &parts).await?;
        let day = TimeRange::window(tile.times.min, DAY).min;
        let segments = iproduct!(&objects, &names).flat_map(|(it, name)| it.1.segments(name));
        let within = segments.filter(|it| it.times(day).overlaps(tile.times));
        Ok(within.map(SegmentEntry::bytes).sum::<usize>() <= TASK_BYTES_MAX)
    }

    /// Gives `add` the sums of each segment, under a CPU permit.
    pub(super) async fn read_segments(
        self: &Arc<Self>,
        asked: &Arc<Asked>,
        objects: &[Object],
        mut add: impl FnMut(&Sums, &[Nanos]) -> Result<()>,
    ) -> Result<()> {
        let (mut tasks, mut running) = (asked.tasks(objects).into_iter(), JoinSet::new());
        loop {
            for task in tasks.by_ref().take(TASKS_AT_ONCE_MAX - running.len()) {
                let (this, asked) = (self.clone(), asked.clone());
                let read = async move {
                    let sums = this.read_task(&asked, &task).await;
                    sums.inspect_err(|error| this.report(&task.object.0, error))
                };
                self.scan.query.account.spawn(&mut running, read);
            }
            let Some(ended) = running.join_next().await else {
                return Ok(());
            };
            let ((sums, _room), _permit) = (ended??, self.scan.query.cpu_permit().await);
            (sums.iter()).try_for_each(|(sums, times)| add(sums, times))?;
        }
    }

    /// The sums that are cached, and the other segments.
    fn recall<'a>(&self, asked: &'a Asked, task: &'a Task) -> (Vec<TimedSums>, Vec<Unread<'a>>) {
        let cache = self.scan.query.resources.aggregate_cache.as_ref();
        let (mut cached, mut unread) = (Vec::new(), Vec::new());
        for (name, entry) in &task.segments {
            let ticks = asked.classify_ticks(*name, entry);
            let segment = (&task.object.0.object, entry.header(), &ticks.classes);
            let key = (asked.names.len() <= CACHED_SERVICES_MAX)
                .then(|| Digest::of(("segment", self.aggregation.fingerprint, segment)));
            match key.and_then(|key| cache?.get(key)) {
                Some(sums) => cached.push((sums, ticks.examples)),
                None => unread.push(Unread {
                    name: &asked.names[*name].0,
                    entry,
                    ticks,
                    key,
                }),
            }
        }
        (self.scan.counters.summary_segments_from_cache).add(cached.len());
        (cached, unread)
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

    async fn read_task(&self, asked: &Asked, task: &Task) -> Result<(Vec<TimedSums>, Room)> {
        let (query, footer) = (&self.scan.query, &task.object.1);
        let damaged = |damage: Damage| QueryError::from(footer.damaged(damage));
        let (mut room, decoded_ahead) = (Room::default(), &query.resources.decoded_ahead);
        let (mut all, unread) = self.recall(asked, task);
        if unread.is_empty() {
            return Ok((all, room));
        }
        let entries = Vec::from_iter(unread.iter().map(|it| it.entry));
        let (segments, source) = (self.open_segments(&task.object, &entries, &mut room)).await?;

        let (mut wanted, permit) = (Vec::new(), query.cpu_permit().await);
        for (unread, segment) in unread.into_iter().zip(&segments) {
            let labels = self.classify_segment(unread.name, segment)?;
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
            let reads_templates = self.plan.reads_patterns() || !self.plan.phrases.is_empty();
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
            let own = truths.split_off(..segment.contents() * self.plan.phrases.len());
            let contents = own.and_then(|own| self.classify_contents(segment, own));
            let lacking = || damaged(Damage::new("a segment lacks some of its contents"));
            let (mut contents, buckets) = contents.ok_or_else(lacking)?;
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
                buckets,
                attributes: attributes.examples,
                rows: Vec::new(),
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
            let narrow = |(classes, rows): ([usize; 4], _)| (classes.map(|it| it as u32), rows);
            sums.rows = reading.sums().map(narrow).collect();
            all.push((self.remember(key, sums)?, times));
        }
        Ok((all, room))
    }

    fn remember(&self, key: Option<Digest>, sums: Sums) -> Result<Arc<Sums>> {
        let sums = Arc::new(sums);
        match self.scan.query.resources.aggregate_cache.as_ref().zip(key) {
            Some((cache, key)) if sums.memory_bytes() <= CACHED_BYTES_MAX => {
                cache.insert(key, sums)
            }
            _ => Ok(sums),
        }
    }

    /// The classes of its contents, and for spans their examples. `None` if it has too many.
    fn classify_contents(
        &self,
        segment: &Segment,
        truths: &[u8],
    ) -> Option<(Classified<Content>, Arc<[BucketClass]>)> {
        let examples = vec![Content::default()];
        if !self.plan.phrases.is_empty() {
            Some((self.classify_templates(truths), Arc::default()))
        } else if self.scan.filter.signal == Signal::Spans && self.plan.reads_durations() {
            let (classes, buckets) = self.buckets.get_or_init(|| {
                let Classified { classes, examples } = self.classify_buckets();
                (classes, examples.into())
            });
            let classes = classes.get(..segment.contents())?.to_vec();
            Some((Classified { classes, examples }, buckets.clone()))
        } else {
            let classes = vec![0; segment.contents()];
            Some((Classified { classes, examples }, Arc::default()))
        }
    }

    /// The truth of each phrase for each of the segments' templates. It is cached, since a search is
    /// asked again for each of its views, and as it is narrowed.
    async fn judge_templates(&self, source: &Source<'_>, segments: &[&Segment]) -> Result<Vec<u8>> {
        let (query, phrases) = (&self.scan.query, &self.plan.phrases);
        let extents = Vec::from_iter(segments.iter().flat_map(|it| it.template_extents()));
        if phrases.is_empty() || extents.is_empty() {
            return Ok(Vec::new());
        }
        let judge = async {
            let mut truths = Vec::new();
            let blocks = self.fetch_from(source, &extents).await?;
            for blocks in blocks.chunks(BLOCKS_PER_PERMIT / 2) {
                let _permit = query.cpu_permit().await;
                for block in blocks {
                    let judged = Segment::judge_templates(block, phrases, &mut truths);
                    judged.map_err(|damage| source.object.1.damaged(damage))?;
                }
            }
            let truths: ArrayRef = Arc::new(UInt8Array::from(truths));
            Ok(RecordBatch::try_from_iter([("truths", truths)])?)
        };
        let truths = match &query.resources.aggregate_cache {
            None => judge.await?,
            Some(cache) => {
                let texts = Vec::from_iter(phrases.iter().map(|it| it.text()));
                let key = Digest::of(("phrases", &source.object.0.object, &extents, texts));
                cache
                    .get_or_compute(key, self.scan.query.account.is_large(), judge)
                    .await?
                    .0
            }
        };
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

    pub(super) async fn fetch_extents(
        &self,
        entry: &Entry,
        extents: &[Extent],
    ) -> Result<Vec<Bytes>> {
        let query = &self.scan.query;
        self.scan.counters.summary_blocks_read.add(extents.len());
        Ok(query
            .resources
            .store
            .read(&entry.object, extents, &query.reads)
            .await?)
    }
}
