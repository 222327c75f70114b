//! Keeps a scan's reads in flight: opens files, cuts their row groups into morsels, and starts as
//! many as memory allows.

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

use crate::{
    Morsel, Reducer, Scan, Scatter,
    morsel::{MORSEL_GROUPS_MAX, extents},
    pruner::{Candidate, Pruner},
    small_files::FileBatch,
    top_k::TopK,
};
use crate::{error::Result, producer::produce};

/// Files being opened at once by one scan.
const OPENS_MAX: usize = 256;
/// What one scan may have fetched and not yet decoded. At 90 MB/s a request, this feeds more cores
/// than a node has.
const FETCHED_BYTES_MAX: usize = 128 << 20;
const MORSELS_MAX: usize = 2048;
/// Their bytes are mostly here already, so more would only take memory from scans that wait for the
/// bucket.
const FILE_BATCHES_MAX: usize = 24;
const MORSEL_BYTES_MAX: usize = 4 << 20;
/// Below this, a second round trip costs more than the bytes that it could save.
const FILTER_FIRST_BYTES_MIN: usize = 2 << 20;
/// How many times larger each wave of a newest-first scan is than the last.
const WAVE_GROWTH: usize = 6;

impl Scan {
    /// Starts when first polled, and stops when dropped. Items come in no particular order.
    pub(crate) fn run<O: Reducer>(&self, output: Arc<O>) -> BoxStream<'static, Result<O::Item>> {
        let scan = self.clone();
        produce(&self.query, |results| async move {
            let scan = scan.runtime_filtered().await?;
            let top_k = scan.top.and_then(TopK::new).map(Arc::new);
            let memory = MemoryConsumer::new("scan").register(&scan.query.resources.read_ahead);
            let scatter = output.scatter(&scan, &results);
            let mut morsels = Morsels {
                scan: scan.clone(),
                top_k: top_k.clone(),
                output,
                results,
                memory,
                tasks: JoinSet::new(),
                scatter,
            };
            let pruner = Pruner::new(scan).await?;
            match top_k {
                Some(top_k) => in_waves(pruner, &top_k, &mut morsels).await,
                None => all_at_once(&Arc::new(pruner), &mut morsels).await,
            }
        })
    }
}

async fn all_at_once<O: Reducer>(pruner: &Arc<Pruner>, morsels: &mut Morsels<O>) -> Result<()> {
    let mut files = pruner.files().await;
    // Batches of small files stay on this node, which may have been told to keep nothing to itself.
    let shares_everything = pruner.scan.query.resources.cluster.shares_everything();
    let file_batches = if shares_everything {
        Vec::new()
    } else {
        FileBatch::gather(&mut files)
    };
    let file_batches = stream::iter(file_batches).map(Either::Right);
    let mut work = stream::select(open_all(pruner, files).map(Either::Left), file_batches);
    let places = Arc::new(Semaphore::new(FILE_BATCHES_MAX));
    while let Some(next) = work.next().await {
        match next {
            Either::Left(candidates) => morsels.start(candidates?).await?,
            Either::Right(file_batch) => {
                morsels
                    .start_file_batch(file_batch, pruner, &places)
                    .await?
            }
        }
    }
    morsels.finish().await
}

/// Reads the most promising row groups first, then whatever can still beat the rows found, in ever
/// larger waves.
async fn in_waves<O: Reducer>(
    mut pruner: Pruner,
    top_k: &TopK,
    morsels: &mut Morsels<O>,
) -> Result<()> {
    let (filter, top) = (pruner.scan.filter.clone(), top_k.top());
    let bounds = filter.bounds();
    let promise = |times: TimeRange| Reverse(top.promise(times.intersection(bounds)));
    let mut files = pruner.files().await;
    files.sort_by_cached_key(|entry| promise(entry.times.hull()));
    // An id's row groups are few and each has a hit or two. Otherwise it is a guess how many rows
    // will pass.
    let (mut groups_min, mut rows_min) = match (filter.names_ids(), filter.tests_more()) {
        (true, _) => (top.rows.clamp(8, 64), 0),
        (false, true) => (8, top.rows * 200),
        (false, false) => (4, top.rows * 3),
    };
    let mut files_max = if filter.names_ids() { OPENS_MAX } else { 32 };
    let mut candidates: Vec<Candidate> = Vec::new();
    let summarized = files
        .iter()
        .filter(|file| file.summarized)
        .map(|file| file.times.hull());
    let summarized_times = summarized.fold(TimeRange::EMPTY, TimeRange::hull);
    let mut has_asked_summaries = false;
    while !(files.is_empty() && candidates.is_empty()) {
        let opened = open_all(&pruner, files.drain(..files.len().min(files_max)).collect());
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
        wave.sort_by_key(|candidate| (Arc::as_ptr(&candidate.footer) as usize, candidate.group));
        morsels.start(wave).await?;
        morsels.finish().await?;

        let window = top_k.window();
        let files_out = files.extract_if(.., |entry| {
            !entry.times.overlaps(window.intersection(filter.window))
        });
        let groups_out =
            candidates.extract_if(.., |candidate| !candidate.wanted_times().overlaps(window));
        let rows_out = files_out
            .map(|file| file.rows)
            .chain(groups_out.map(|group| group.row_count().into()));
        pruner.scan.query.count_as_ruled_out(rows_out.sum());
        for size in [&mut groups_min, &mut rows_min] {
            *size = size.saturating_mul(WAVE_GROWTH);
        }
        files_max = (files_max * WAVE_GROWTH).min(16 * OPENS_MAX);

        // What is common was found in the first wave, sooner than it could be counted. For the rest,
        // counts are worth their round trips unless the next wave would read all that they could skip.
        let of_files = files.iter().map(|file| (file, file.rows));
        let of_groups = candidates
            .iter()
            .map(|it| (&it.file, it.row_count().into()));
        let rows: u64 = of_files
            .chain(of_groups)
            .filter(|(file, _)| file.summarized)
            .map(|(_, rows)| rows)
            .sum();
        if !has_asked_summaries && rows > rows_min as u64 {
            has_asked_summaries = true;
            pruner
                .narrow(
                    top,
                    summarized_times.intersection(window),
                    &mut files,
                    &mut candidates,
                )
                .await?;
        }
    }
    Ok(())
}

fn open_all(
    pruner: &Pruner,
    files: Vec<Arc<Entry>>,
) -> impl Stream<Item = Result<Vec<Candidate>>> + Unpin {
    let open = move |file: Arc<Entry>| async move { pruner.readable_candidates(&file).await };
    stream::iter(files)
        .map(open)
        .buffer_unordered(OPENS_MAX)
        .boxed()
}

/// The morsels in flight. Dropping it stops them.
struct Morsels<O: Reducer> {
    scan: Scan,
    top_k: Option<Arc<TopK>>,
    output: Arc<O>,
    results: mpsc::Sender<O::Item>,
    memory: MemoryReservation,
    /// Each gives back the bytes that it reserved.
    tasks: JoinSet<Result<usize>>,
    scatter: Option<Box<dyn Scatter>>,
}

impl<O: Reducer> Morsels<O> {
    /// Candidates of one file must come together, in its order.
    async fn start(&mut self, candidates: Vec<Candidate>) -> Result<()> {
        let size = |candidate: &Candidate, output: &[Column]| -> usize {
            extents(&self.scan, candidate, output)
                .iter()
                .map(|extent| extent.length as usize)
                .sum()
        };
        let sizes: Vec<_> = candidates
            .iter()
            .map(|candidate| size(candidate, self.output.columns()))
            .collect();
        let all: usize = sizes.iter().sum();
        // Where the index sent us, the filter will leave rows nearly everywhere.
        let has_cutoff = self
            .top_k
            .as_ref()
            .is_some_and(|top_k| top_k.window() != TimeRange::ALL);
        let filters_first = (self.scan.filter.tests_more() || has_cutoff)
            && !self.scan.filter.names_ids()
            && all > FILTER_FIRST_BYTES_MIN
            && all
                > 3 * candidates
                    .iter()
                    .map(|candidate| size(candidate, &[]))
                    .sum::<usize>();

        let mut candidates = candidates.into_iter().zip(sizes).peekable();
        while let Some((first, mut bytes)) = candidates.next() {
            let mut morsel = vec![first];
            while let Some((next, size)) = candidates.next_if(|(next, size)| {
                Arc::ptr_eq(&next.footer, &morsel[0].footer)
                    && next.group / MORSEL_GROUPS_MAX == morsel[0].group / MORSEL_GROUPS_MAX
                    && (self.scan.top.is_some() || next.is_cut() == morsel[0].is_cut())
                    && bytes + size <= MORSEL_BYTES_MAX
            }) {
                morsel.push(next);
                bytes += size;
            }
            let morsel = Morsel {
                scan: self.scan.clone(),
                top_k: self.top_k.clone(),
                candidates: morsel,
                filters_first,
                bytes,
            };
            let morsel = match (morsel.announce(&*self.output), &mut self.scatter) {
                (true, Some(scatter)) => scatter.offer(morsel).await?,
                _ => Some(morsel),
            };
            let Some(morsel) = morsel else { continue };
            let reserved = self.make_room(bytes).await?;
            let (output, results) = (self.output.clone(), self.results.clone());
            let task = async move { morsel.deliver(&*output, &results).await.map(|()| reserved) };
            self.tasks
                .spawn_on(task, &self.scan.query.account.runtime());
        }
        Ok(())
    }

    async fn start_file_batch(
        &mut self,
        file_batch: FileBatch,
        pruner: &Arc<Pruner>,
        places: &Arc<Semaphore>,
    ) -> Result<()> {
        let place = places.clone().acquire_owned().await;
        while let Some(outcome) = self.tasks.try_join_next() {
            self.memory.shrink(outcome??);
        }
        let reserved = self.make_room(file_batch.bytes()).await?;
        let (pruner, output, results) = (pruner.clone(), self.output.clone(), self.results.clone());
        let task = async move {
            let _place = place;
            file_batch
                .deliver(&pruner, &*output, &results)
                .await
                .map(|()| reserved)
        };
        self.tasks
            .spawn_on(task, &self.scan.query.account.runtime());
        Ok(())
    }

    /// Waits only for this scan's own morsels, and lets one go ahead regardless, so that scans
    /// cannot deadlock each other.
    async fn make_room(&mut self, bytes: usize) -> Result<usize> {
        loop {
            let has_room =
                self.tasks.len() < MORSELS_MAX && self.memory.size() + bytes <= FETCHED_BYTES_MAX;
            if has_room && self.memory.try_grow(bytes).is_ok() {
                return Ok(bytes);
            }
            if !self.finish_one().await? {
                return Ok(0);
            }
        }
    }

    async fn finish_one(&mut self) -> Result<bool> {
        let Some(outcome) = self.tasks.join_next().await else {
            return Ok(false);
        };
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
        let elsewhere = async {
            match &mut self.scatter {
                Some(scatter) => scatter.finish().await,
                None => Ok(()),
            }
        };
        tokio::try_join!(here, elsewhere).map(drop)
    }
}
