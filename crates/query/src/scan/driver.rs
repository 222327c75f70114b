//! Keeps a scan's reads in flight: opens files, cuts their row groups into runs, and starts as many as memory allows.

use std::{cmp::Reverse, sync::Arc};

use datafusion::execution::memory_pool::MemoryReservation;
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_format::TraceFilter;
use stratum_model::{Entry, Extent, TimeRange};
use tokio::{sync::mpsc, task::JoinSet, time::timeout_at};

use super::{
    Output, Scan,
    run::{Candidate, Fetch, Pass},
    top::{Leaders, Top},
};
use crate::error::{QueryError, Result};

/// Files being opened at once by one scan.
const OPENS_MAX: usize = 256;
/// What one scan may have fetched and not yet decoded. At 90 MB/s a request, this feeds more cores than a node has.
const FETCHED_BYTES_MAX: usize = 128 << 20;
const RUNS_MAX: usize = 1024;
/// A run is decoded by one thread, so it is kept to some milliseconds of work.
const RUN_BYTES_MAX: usize = 4 << 20;
const RUN_GROUPS_MAX: usize = 32;
/// Below this, a second round trip costs more than the bytes that it could save.
const FILTER_FIRST_BYTES_MIN: usize = 2 << 20;
/// Row groups, or files, in the first wave of a newest-first scan, and how many times larger each next wave is.
const FIRST_WAVE: usize = 8;
const WAVE_GROWTH: usize = 4;

impl<O: Output> Scan<O> {
    /// Starts when first polled, and stops when dropped. Items come in no particular order.
    pub fn run(self: Arc<Self>) -> BoxStream<'static, Result<O::Item>> {
        let (results, mut receiver) = mpsc::channel(2 * self.query.resources.cores);
        let pass = Arc::new(Pass { leaders: self.top.and_then(Leaders::new), scan: self, results });
        let start = async move {
            let mut driver = JoinSet::new();
            driver.spawn(drive(pass));
            // The queue closes however the driver ends, so only its outcome tells whether every row was sent.
            let outcome = async move { driver.join_next().await.expect("it was spawned")?.map(|()| None) };
            let outcome = stream::once(outcome).try_filter_map(|none| async { Ok(none) });
            stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(outcome)
        };
        stream::once(start).flatten().boxed()
    }
}

async fn drive<O: Output>(pass: Arc<Pass<O>>) -> Result<()> {
    let query = pass.scan.query.clone();
    let mut runs = Runs { memory: query.reserve("scan"), tasks: JoinSet::new(), pass: pass.clone() };
    let work = async {
        match &pass.leaders {
            Some(leaders) => in_waves(&pass, leaders.top(), &mut runs).await,
            None => all_at_once(&pass, &mut runs).await,
        }
    };
    match query.partial_at {
        Some(deadline) => timeout_at(deadline, work).await.unwrap_or_else(|_| query.tolerate(QueryError::Deadline)),
        None => work.await,
    }
}

async fn all_at_once<O: Output>(pass: &Pass<O>, runs: &mut Runs<O>) -> Result<()> {
    let mut files = open_all(pass, pass.scan.files.clone());
    while let Some(candidates) = files.try_next().await? {
        runs.start(candidates).await?;
    }
    runs.finish().await
}

/// Reads the most promising row groups first, then whatever can still beat the rows found, in ever larger waves.
async fn in_waves<O: Output>(pass: &Pass<O>, top: Top, runs: &mut Runs<O>) -> Result<()> {
    let bounds = pass.scan.filter.bounds();
    let promise = |times: TimeRange| Reverse(top.promise(times.intersection(bounds)));
    let mut files = pass.scan.files.clone();
    files.sort_by_key(|entry| promise(entry.times.hull()));
    let mut candidates: Vec<Candidate> = Vec::new();
    let mut wave = FIRST_WAVE;
    while !(files.is_empty() && candidates.is_empty()) {
        let opened = open_all(pass, files.drain(..files.len().min(wave * WAVE_GROWTH)).collect());
        candidates.extend(opened.try_concat().await?);
        candidates.sort_by_key(|candidate| promise(candidate.times()));

        let mut next: Vec<_> = candidates.drain(..candidates.len().min(wave)).collect();
        next.sort_by_key(|candidate| (Arc::as_ptr(&candidate.directory) as usize, candidate.group));
        runs.start(next).await?;
        runs.finish().await?;

        let window = pass.window();
        files.retain(|entry| entry.times.overlaps(window));
        candidates.retain(|candidate| candidate.directory.groups()[candidate.group].times.overlaps(window));
        wave = wave.saturating_mul(WAVE_GROWTH).min(RUNS_MAX * RUN_GROUPS_MAX);
    }
    Ok(())
}

fn open_all<O: Output>(pass: &Pass<O>, files: Vec<Arc<Entry>>) -> impl Stream<Item = Result<Vec<Candidate>>> + Unpin {
    let open = move |entry: Arc<Entry>| async move {
        open(&pass.scan, &entry).await.or_else(|error| pass.scan.query.tolerate(error).map(|()| Vec::new()))
    };
    stream::iter(files).map(open).buffer_unordered(OPENS_MAX).boxed()
}

async fn open<O: Output>(scan: &Scan<O>, entry: &Entry) -> Result<Vec<Candidate>> {
    let (query, filter) = (&scan.query, &scan.filter);
    let directory = query.resources.directories.open(entry, &query.reads).await?;
    let examine =
        |group| Some(Candidate { tests: filter.examine(&directory, group)?, directory: directory.clone(), group });
    let mut candidates: Vec<_> = (0..directory.groups().len()).filter_map(examine).collect();

    if filter.names_traces() {
        let extent = |candidate: &Candidate| directory.groups()[candidate.group].trace_filter;
        let extents: Vec<Extent> = candidates.iter().filter_map(extent).collect();
        let mut filters = query.resources.store.read(&entry.object, &extents, &query.reads).await?.into_iter();
        candidates.retain(|candidate| {
            let bytes = extent(candidate).and_then(|_| filters.next());
            bytes.is_some_and(|bytes| filter.may_match_traces(&TraceFilter::decode(&bytes)))
        });
    }
    scan.counts.files_opened.add(1);
    scan.counts.groups_skipped.add(directory.groups().len() - candidates.len());
    Ok(candidates)
}

/// The runs in flight. Dropping it stops them.
struct Runs<O: Output> {
    pass: Arc<Pass<O>>,
    /// Each gives back the bytes that it reserved.
    tasks: JoinSet<Result<usize>>,
    memory: MemoryReservation,
}

impl<O: Output> Runs<O> {
    /// Candidates of one file must come together, in its order.
    async fn start(&mut self, candidates: Vec<Candidate>) -> Result<()> {
        let size = |candidate: &Candidate, fetch| -> usize {
            self.pass.extents(candidate, fetch).iter().map(|extent| extent.length as usize).sum()
        };
        let sizes: Vec<_> = candidates.iter().map(|candidate| size(candidate, Fetch::AllAtOnce)).collect();
        let all: usize = sizes.iter().sum();
        let tested: usize = candidates.iter().map(|candidate| size(candidate, Fetch::FilterFirst)).sum();
        let may_save = candidates.iter().any(|candidate| !candidate.tests.is_empty()) && all > 2 * tested;
        let fetch = if may_save && all > FILTER_FIRST_BYTES_MIN { Fetch::FilterFirst } else { Fetch::AllAtOnce };

        let mut candidates = candidates.into_iter().zip(sizes).peekable();
        while let Some((first, mut bytes)) = candidates.next() {
            let mut run = vec![first];
            while let Some((next, size)) = candidates.next_if(|(next, size)| {
                Arc::ptr_eq(&next.directory, &run[0].directory)
                    && run.len() < RUN_GROUPS_MAX
                    && bytes + size <= RUN_BYTES_MAX
            }) {
                run.push(next);
                bytes += size;
            }
            let reserved = self.make_room(bytes).await?;
            let pass = self.pass.clone();
            self.tasks.spawn(async move {
                pass.run(run, fetch).await.or_else(|error| pass.scan.query.tolerate(error))?;
                Ok(reserved)
            });
        }
        Ok(())
    }

    /// Waits only for this scan's own runs, and lets one go ahead regardless, so that scans cannot deadlock each other.
    async fn make_room(&mut self, bytes: usize) -> Result<usize> {
        loop {
            let has_room = self.tasks.len() < RUNS_MAX && self.memory.size() + bytes <= FETCHED_BYTES_MAX;
            if has_room && self.memory.try_grow(bytes).is_ok() {
                return Ok(bytes);
            }
            if !self.finish_one().await? {
                return Ok(0);
            }
        }
    }

    async fn finish_one(&mut self) -> Result<bool> {
        let Some(outcome) = self.tasks.join_next().await else { return Ok(false) };
        self.memory.shrink(outcome??);
        Ok(true)
    }

    async fn finish(&mut self) -> Result<()> {
        while self.finish_one().await? {}
        Ok(())
    }
}
