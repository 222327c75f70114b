//! Finds the segments that a step wants, and gets the sums of each: from the cache, from the segment's home,
//! or by reading it here (`task`).
//!
//! So a range that has moved on reads only its ends, and late rows cost only their own segments.

use std::{ops::Range, sync::Arc};

use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;
use stratum_model::{DAY, Entry, Nanos, TimeRange};
use stratum_plan::summaries::{Periods, SummaryPlan, Tile};
use stratum_summary::{
    LARGE_SEGMENT_BYTES_MIN, SegmentEntry, SegmentName, SummaryFooter, TICKS_PER_HOUR, UNWANTED,
};
use tokio::task::JoinSet;

use super::{
    SummaryScan,
    classes::Classified,
    shapes::Shapes,
    sums::Sums,
    task::{Room, SegmentSums, SegmentTask, WantedSegment},
};
use crate::{QueryError, Result, Scan, Threshold, aggregate::Cached, reducer::Batcher};

const TASK_BYTES_MAX: Threshold = Threshold::new(2 << 20);
/// The segments of more would crowd the cache.
const CACHED_SERVICES_MAX: Threshold = Threshold::new(16);
const TASKS_AT_ONCE_MAX: usize = 48;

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

pub(super) type Object = (Arc<Entry>, Arc<SummaryFooter>);

/// With the starts of the classes of ticks of each of its segments.
type TimedTask = (SegmentTask, Vec<Vec<Nanos>>);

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
    /// Of all the segments that these services have in a tile.
    pub(super) async fn segment_bytes(&self, tile: Tile, services: &[String]) -> Result<usize> {
        let names = Vec::from_iter(services.iter().map(|it| SegmentName::of_service(it)));
        let parts = self.parts(tile, names.iter().map(SegmentName::position));
        let (objects, mut bytes) = (self.open_objects(&parts).await?, 0);
        for ((_, footer), name) in objects.iter().cartesian_product(&names) {
            let segments = footer.segments(name)?.into_iter();
            let within = segments.filter(|it| it.times(day_of(tile)).overlaps(tile.times));
            bytes += within.map(|it| it.bytes()).sum::<usize>();
        }
        Ok(bytes)
    }

    /// Adds the sums of each segment to `shapes`, which `memory` is for.
    pub(super) async fn read_segments(
        self: &Arc<Self>,
        asked: &Asked,
        objects: &[Object],
        shapes: &mut Shapes,
        memory: &MemoryReservation,
    ) -> Result<()> {
        let (mut ready, tasks) = self.recall(asked, objects).await?;
        let (mut tasks, mut running) = (tasks.into_iter(), JoinSet::new());
        let mut room = Room::default();
        loop {
            for task in tasks.by_ref().take(TASKS_AT_ONCE_MAX - running.len()) {
                let this = self.clone();
                let read = async move { this.run_task(task).await };
                self.scan.query.account.spawn(&mut running, read);
            }
            let mut permit = self.scan.query.cpu_permit().await;
            for (sums, times) in ready {
                shapes.add(&sums, &times);
                if let Some(durations) = &mut shapes.durations {
                    durations.merge_if_large(&self.scan.query).await?;
                }
                memory.try_resize(shapes.memory_bytes())?;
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
    async fn recall(
        &self,
        asked: &Asked,
        objects: &[Object],
    ) -> Result<(Vec<TimedSums>, Vec<TimedTask>)> {
        let (query, are_kept) = (
            &self.scan.query,
            asked.names.len() <= CACHED_SERVICES_MAX.get(),
        );
        let cache = query
            .resources
            .aggregate_cache
            .as_ref()
            .filter(|_| are_kept);
        let (mut cached, mut tasks) = (Vec::new(), Vec::<TimedTask>::new());
        let mut permit = query.cpu_permit().await;
        for (summary, footer) in objects {
            let (names, mut room) = (&asked.names, 0);
            let names = &names[names.partition_point(|it| it.0.position() < summary.part.min)..];
            let names = &names[..names.partition_point(|it| it.0.position() <= summary.part.max)];
            for (name, periods) in names {
                permit.pause().await;
                let segments = footer.segments(name).map_err(QueryError::from);
                for entry in segments.inspect_err(|error| self.report(summary, error))? {
                    let Classified { classes, examples } = asked.classify_ticks(*periods, &entry);
                    if examples.is_empty() {
                        continue;
                    }
                    // One that has a home is a task by itself, so that the home is the same for any range.
                    let bytes = match entry.bytes() {
                        LARGE_SEGMENT_BYTES_MIN.. => TASK_BYTES_MAX.get(),
                        bytes => bytes.max(1),
                    };
                    let segment = WantedSegment {
                        entry,
                        ticks: classes,
                    };
                    if let Some(sums) =
                        cache.and_then(|it| it.get(self.key_of_sums(summary, &segment)))
                    {
                        cached.push((sums, examples));
                        continue;
                    }
                    if bytes > room {
                        let task = SegmentTask {
                            summary: summary.clone(),
                            segments: Vec::new(),
                            are_kept,
                        };
                        tasks.push((task, Vec::new()));
                        room = TASK_BYTES_MAX.get();
                    }
                    room = room.saturating_sub(bytes);
                    let (task, times) = tasks.last_mut().expect("one was begun");
                    task.segments.push(segment);
                    times.push(examples);
                }
            }
        }
        (self.scan.counters.summary_segments_from_cache).add(cached.len());
        Ok((cached, tasks))
    }

    async fn run_task(&self, (task, times): TimedTask) -> Result<(Vec<TimedSums>, Room)> {
        let (task, mut room) = (Arc::new(task), Room::default());
        let sums = match self.ask_home(&task).await? {
            Some(sums) => sums,
            None => (self.read_task(&task, &mut room).await)
                .inspect_err(|error| self.report(&task.summary, error))?,
        };
        Ok((sums.into_iter().zip(times).collect(), room))
    }

    /// `None` if the task is to be read here.
    async fn ask_home(&self, task: &Arc<SegmentTask>) -> Result<Option<Vec<Arc<Sums>>>> {
        let resources = &self.scan.query.resources;
        let has_home = task.segments[0].entry.bytes() >= LARGE_SEGMENT_BYTES_MIN;
        if !has_home && !resources.cluster.shares_everything() {
            return Ok(None);
        }
        let reply = resources
            .cluster
            .sum_at_home(&self.scan, task.clone())
            .await;
        let Some(SegmentSums { each }) = reply.filter(|it| it.each.len() == task.segments.len())
        else {
            return Ok(None);
        };
        (self.scan.counters.summary_segments_on_peers).add(each.len());
        if let Some(cache) = resources.aggregate_cache.as_ref().filter(|_| task.are_kept) {
            for (sums, segment) in each.iter().zip(&task.segments) {
                (sums.clone()).remember(cache, self.key_of_sums(&task.summary, segment))?;
            }
        }
        Ok(Some(each))
    }
}

impl Scan {
    /// Reads a task of another node's scan. `TooLarge` if it yields more than `bytes_max`.
    pub async fn sum_segments(&self, task: &SegmentTask, bytes_max: usize) -> Result<SegmentSums> {
        let is_sound = task.summary.object.tenant == self.query.tenant && !task.segments.is_empty();
        let (true, Some(plan), Batcher::Groups(aggregation)) =
            (is_sound, SummaryPlan::new(&self.request), &*self.batcher)
        else {
            return Err(QueryError::Internal(
                "the task is not of this scan".to_owned(),
            ));
        };
        let (scan, room) = (
            SummaryScan::new(self, aggregation, plan)?,
            &mut Room::default(),
        );
        let each = scan.read_task(task, room).await?;
        if each.iter().map(Cached::memory_bytes).sum::<usize>() > bytes_max {
            return Err(QueryError::TooLarge("the task yields too much".to_owned()));
        }
        Ok(SegmentSums { each })
    }
}
