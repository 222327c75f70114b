//! Reads the segments of some services: their headers, then their templates if the query searches
//! bodies, and then the cells that it needs.
//!
//! A *task* is one large segment, or the neighbouring small ones of an object, whose reads are then
//! joined. Tasks run side by side.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, UInt8Array},
    datatypes::UInt8Type,
};
use bytes::Bytes;
use stratum_format::derived::Damage;
use stratum_memory::checkpoint;
use stratum_model::{DAY, Digest, Entry, Extent, Nanos, Signal, TimeRange};
use stratum_plan::summaries::{Periods, Tile};
use stratum_summary::{
    Classes, Label, Reading, Resolution, Segment, SegmentEntry, SegmentName, SummaryFooter,
    UNWANTED,
};
use tokio::{sync::OwnedSemaphorePermit, task::JoinSet};

use super::{
    SummaryScan,
    classes::{BucketClass, Classified, Stream},
    patterns::Content,
};
use crate::{Lease, QueryError, ReadAhead, Result};

const TASK_BYTES_MAX: usize = 2 << 20;
const TASKS_AT_ONCE_MAX: usize = 48;
/// About a millisecond's work.
const BLOCKS_PER_PERMIT: usize = 8;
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
pub(super) struct Sums {
    pub streams: Vec<Stream>,
    /// A content is what is known of a log's body, or a span's bucket.
    pub bodies: Vec<Content>,
    pub buckets: Arc<[BucketClass]>,
    pub attributes: Vec<Label>,
    pub times: Vec<Nanos>,
    pub rows: Vec<([usize; 4], i64)>,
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
    /// Gives `add` the sums of each segment, under a CPU permit.
    pub(super) async fn read_segments(
        self: &Arc<Self>,
        asked: &Arc<Asked>,
        objects: &[Object],
        mut add: impl FnMut(Sums) -> Result<()>,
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
            sums.into_iter().try_for_each(&mut add)?;
        }
    }

    async fn read_task(&self, asked: &Asked, task: &Task) -> Result<(Vec<Sums>, Room)> {
        let (query, (entry, footer)) = (&self.scan.query, &task.object);
        let damaged = |damage: Damage| QueryError::from(footer.damaged(damage));
        let entries = Vec::from_iter(task.segments.iter().map(|it| &it.1));
        let (mut room, decoded_ahead) = (Room::default(), &query.resources.decoded_ahead);
        let of_header = |it: &&SegmentEntry| {
            BYTES_PER_SEGMENT + it.header().length as usize * BYTES_PER_HEADER_BYTE
        };
        let bytes = entries.iter().map(of_header).sum();
        self.make_room(&mut room, decoded_ahead, bytes).await;
        let segments = query
            .resources
            .footers
            .segments(entry, footer, &entries, &query.reads)
            .await?;

        let (mut wanted, permit) = (Vec::new(), query.cpu_permit().await);
        for ((name, entry), segment) in task.segments.iter().zip(&segments) {
            let labels = self.classify_segment(&asked.names[*name].0, segment)?;
            if !labels.0.examples.is_empty() && !labels.1.examples.is_empty() {
                wanted.push((&**segment, labels, asked.classify_ticks(*name, entry)));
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
            .judge_templates(task, &Vec::from_iter(wanted.iter().map(|it| it.0)))
            .await?;

        let mut patterns = None;
        if self.plan.reads_patterns() {
            let extents = Vec::from_iter(wanted.iter().flat_map(|it| it.0.template_extents()));
            patterns = Some(self.read_patterns(&task.object, &extents).await?);
        }

        let (mut truths, mut readings) = (&truths[..], Vec::new());
        let permit = query.cpu_permit().await;
        for (segment, (attributes, streams), ticks) in wanted {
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
            let (streams, attributes, times) =
                (streams.examples, attributes.examples, ticks.examples);
            let sums = Sums {
                streams,
                bodies: contents.examples,
                buckets,
                attributes,
                times,
                rows: Vec::new(),
            };
            readings.push((reading, sums));
        }
        drop(permit);

        let extents = Vec::from_iter(readings.iter().flat_map(|it| it.0.extents()));
        let sums: usize = readings.iter().map(|it| it.0.sums_max()).sum();
        let fetched: usize = extents.iter().map(|it| it.length as usize).sum();
        let bytes = fetched + sums * BYTES_PER_SUM;
        self.make_room(&mut room, &query.resources.read_ahead, bytes)
            .await;
        let mut blocks = self
            .fetch_extents(entry, &extents)
            .await?
            .into_iter()
            .enumerate();
        let (mut all, mut permit) = (Vec::new(), None);
        for (mut reading, sums) in readings {
            let count = reading.extents().len();
            for (number, (done, bytes)) in blocks.by_ref().take(count).enumerate() {
                if done % BLOCKS_PER_PERMIT == 0 {
                    drop(permit.take());
                    permit = Some(query.cpu_permit().await);
                }
                reading.add(number, &bytes).map_err(damaged)?;
            }
            all.push(Sums {
                rows: reading.sums().collect(),
                ..sums
            });
        }
        Ok((all, room))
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
    async fn judge_templates(&self, task: &Task, segments: &[&Segment]) -> Result<Vec<u8>> {
        let (query, phrases) = (&self.scan.query, &self.plan.phrases);
        let extents = Vec::from_iter(segments.iter().flat_map(|it| it.template_extents()));
        if phrases.is_empty() || extents.is_empty() {
            return Ok(Vec::new());
        }
        let judge = async {
            let mut truths = Vec::new();
            for block in self.fetch_extents(&task.object.0, &extents).await? {
                let _permit = query.cpu_permit().await;
                let judged = Segment::judge_templates(&block, phrases, &mut truths);
                judged.map_err(|damage| task.object.1.damaged(damage))?;
            }
            let truths: ArrayRef = Arc::new(UInt8Array::from(truths));
            Ok(RecordBatch::try_from_iter([("truths", truths)])?)
        };
        let truths = match &query.resources.aggregate_cache {
            None => judge.await?,
            Some(cache) => {
                let texts = Vec::from_iter(phrases.iter().map(|it| it.text()));
                let key = Digest::of(("phrases", &task.object.0.object, &extents, texts));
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
