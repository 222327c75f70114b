//! Keeps a scan's reads in flight: opens files, cuts their row groups into runs, and starts as many as memory allows.

use std::{cmp::Reverse, sync::Arc};

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::{
    Stream, StreamExt, TryStreamExt,
    future::Either,
    stream::{self, BoxStream},
};
use stratum_format::Column;
use stratum_model::{Entry, TimeRange};
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
};

use super::{
    Output, Run, Scan,
    run::{RUN_GROUPS_MAX, extents},
    sheaves::Sheaf,
    spread::Spread,
    survey::{Candidate, Survey},
    top::Leaders,
};
use crate::{error::Result, producer::produce};

/// Files being opened at once by one scan.
const OPENS_MAX: usize = 256;
/// What one scan may have fetched and not yet decoded. At 90 MB/s a request, this feeds more cores than a node has.
const FETCHED_BYTES_MAX: usize = 128 << 20;
const RUNS_MAX: usize = 2048;
/// Their bytes are mostly here already, so more would only take memory from scans that wait for the bucket.
const SHEAVES_MAX: usize = 24;
const RUN_BYTES_MAX: usize = 4 << 20;
/// Below this, a second round trip costs more than the bytes that it could save.
const FILTER_FIRST_BYTES_MIN: usize = 2 << 20;
/// How many times larger each wave of a newest-first scan is than the last.
const WAVE_GROWTH: usize = 6;

impl Scan {
    /// Starts when first polled, and stops when dropped. Items come in no particular order.
    pub fn run<O: Output>(&self, output: Arc<O>) -> BoxStream<'static, Result<O::Item>> {
        let scan = self.clone();
        produce(&self.query, |results| async move {
            let scan = scan.sieved().await?;
            let leaders = scan.top.and_then(Leaders::new).map(Arc::new);
            let memory = MemoryConsumer::new("scan").register(&scan.query.resources.read_ahead);
            let spread = Spread::new(scan.clone(), output.clone(), results.clone());
            let mut runs = Runs {
                scan: scan.clone(),
                leaders: leaders.clone(),
                output,
                results,
                memory,
                tasks: JoinSet::new(),
                spread,
            };
            let survey = Survey::new(scan).await;
            match leaders {
                Some(leaders) => in_waves(&survey, &leaders, &mut runs).await,
                None => all_at_once(&Arc::new(survey), &mut runs).await,
            }
        })
    }
}

async fn all_at_once<O: Output>(survey: &Arc<Survey>, runs: &mut Runs<O>) -> Result<()> {
    let mut files = survey.files().await;
    // Sheaves stay on this node, which may have been told to keep nothing to itself.
    let team = &survey.scan.query.resources.team;
    let shares_everything = team.above_bytes == 0 && team.addresses().is_some();
    let sheaves = if shares_everything { Vec::new() } else { Sheaf::gather(&mut files) };
    let sheaves = stream::iter(sheaves).map(Either::Right);
    let mut work = stream::select(open_all(survey, files).map(Either::Left), sheaves);
    let places = Arc::new(Semaphore::new(SHEAVES_MAX));
    while let Some(next) = work.next().await {
        match next {
            Either::Left(candidates) => runs.start(candidates?).await?,
            Either::Right(sheaf) => runs.start_sheaf(sheaf, survey, &places).await?,
        }
    }
    runs.finish().await
}

/// Reads the most promising row groups first, then whatever can still beat the rows found, in ever larger waves.
async fn in_waves<O: Output>(survey: &Survey, leaders: &Leaders, runs: &mut Runs<O>) -> Result<()> {
    let (filter, top) = (&survey.scan.filter, leaders.top());
    let bounds = filter.bounds();
    let promise = |times: TimeRange| Reverse(top.promise(times.intersection(bounds)));
    let mut files = survey.files().await;
    files.sort_by_cached_key(|entry| promise(entry.times.hull()));
    // An id's row groups are few and each has a hit or two. Otherwise it is a guess how many rows will pass.
    let (mut groups_min, mut rows_min) = match (filter.names_ids(), filter.tests_more()) {
        (true, _) => (top.rows.clamp(8, 64), 0),
        (false, true) => (8, top.rows * 200),
        (false, false) => (4, top.rows * 3),
    };
    let mut files_max = if filter.names_ids() { OPENS_MAX } else { 32 };
    let mut candidates: Vec<Candidate> = Vec::new();
    while !(files.is_empty() && candidates.is_empty()) {
        let opened = open_all(survey, files.drain(..files.len().min(files_max)).collect());
        candidates.extend(opened.try_concat().await?);
        candidates.sort_by_key(|candidate| promise(candidate.wanted_times()));

        let (mut groups, mut rows) = (0, 0);
        let is_needed = |candidate: &&Candidate| {
            let is_needed = groups < groups_min || rows < rows_min;
            (groups, rows) = (groups + 1, rows + candidate.row_count() as usize);
            is_needed
        };
        let count = candidates.iter().take_while(is_needed).count();
        let mut wave: Vec<_> = candidates.drain(..count).collect();
        wave.sort_by_key(|candidate| (Arc::as_ptr(&candidate.directory) as usize, candidate.group));
        runs.start(wave).await?;
        runs.finish().await?;

        let window = leaders.window();
        let files_out = files.extract_if(.., |entry| !entry.times.overlaps(window.intersection(filter.window)));
        let groups_out = candidates.extract_if(.., |candidate| !candidate.wanted_times().overlaps(window));
        let rows_out = files_out.map(|file| file.rows).chain(groups_out.map(|group| group.row_count().into()));
        survey.scan.query.count_as_ruled_out(rows_out.sum());
        for size in [&mut groups_min, &mut rows_min] {
            *size = size.saturating_mul(WAVE_GROWTH);
        }
        files_max = (files_max * WAVE_GROWTH).min(16 * OPENS_MAX);
    }
    Ok(())
}

fn open_all(survey: &Survey, files: Vec<Arc<Entry>>) -> impl Stream<Item = Result<Vec<Candidate>>> + Unpin {
    let open = move |file: Arc<Entry>| async move { survey.readable_candidates(&file).await };
    stream::iter(files).map(open).buffer_unordered(OPENS_MAX).boxed()
}

/// The runs in flight. Dropping it stops them.
struct Runs<O: Output> {
    scan: Scan,
    leaders: Option<Arc<Leaders>>,
    output: Arc<O>,
    results: mpsc::Sender<O::Item>,
    memory: MemoryReservation,
    /// Each gives back the bytes that it reserved.
    tasks: JoinSet<Result<usize>>,
    spread: Spread<O>,
}

impl<O: Output> Runs<O> {
    /// Candidates of one file must come together, in its order.
    async fn start(&mut self, candidates: Vec<Candidate>) -> Result<()> {
        let size = |candidate: &Candidate, output: &[Column]| -> usize {
            extents(&self.scan, candidate, output).iter().map(|extent| extent.length as usize).sum()
        };
        let sizes: Vec<_> = candidates.iter().map(|candidate| size(candidate, self.output.columns())).collect();
        let all: usize = sizes.iter().sum();
        // Where the index sent us, the filter will leave rows nearly everywhere.
        let has_cutoff = self.leaders.as_ref().is_some_and(|leaders| leaders.window() != TimeRange::ALL);
        let filters_first = (self.scan.filter.tests_more() || has_cutoff)
            && !self.scan.filter.names_ids()
            && all > FILTER_FIRST_BYTES_MIN
            && all > 3 * candidates.iter().map(|candidate| size(candidate, &[])).sum::<usize>();

        let mut candidates = candidates.into_iter().zip(sizes).peekable();
        while let Some((first, mut bytes)) = candidates.next() {
            let mut run = vec![first];
            while let Some((next, size)) = candidates.next_if(|(next, size)| {
                Arc::ptr_eq(&next.directory, &run[0].directory)
                    && next.group / RUN_GROUPS_MAX == run[0].group / RUN_GROUPS_MAX
                    && (self.scan.top.is_some() || next.is_cut() == run[0].is_cut())
                    && bytes + size <= RUN_BYTES_MAX
            }) {
                run.push(next);
                bytes += size;
            }
            let run =
                Run { scan: self.scan.clone(), leaders: self.leaders.clone(), candidates: run, filters_first, bytes };
            let run = if run.announce(&*self.output) { self.spread.offer(run).await? } else { Some(run) };
            let Some(run) = run else { continue };
            let reserved = self.make_room(bytes).await?;
            let (output, results) = (self.output.clone(), self.results.clone());
            let task = async move { run.deliver(&*output, &results).await.map(|()| reserved) };
            self.tasks.spawn_on(task, &self.scan.query.account.runtime());
        }
        Ok(())
    }

    async fn start_sheaf(&mut self, sheaf: Sheaf, survey: &Arc<Survey>, places: &Arc<Semaphore>) -> Result<()> {
        let place = places.clone().acquire_owned().await;
        while let Some(outcome) = self.tasks.try_join_next() {
            self.memory.shrink(outcome??);
        }
        let reserved = self.make_room(sheaf.bytes()).await?;
        let (survey, output, results) = (survey.clone(), self.output.clone(), self.results.clone());
        let task = async move {
            let _place = place;
            sheaf.deliver(&survey, &*output, &results).await.map(|()| reserved)
        };
        self.tasks.spawn_on(task, &self.scan.query.account.runtime());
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
        let here = async {
            while let Some(outcome) = self.tasks.join_next().await {
                self.memory.shrink(outcome??);
            }
            Ok(())
        };
        tokio::try_join!(here, self.spread.finish()).map(drop)
    }
}
