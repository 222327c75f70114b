//! Keeps a scan's reads in flight: opens files, cuts their row groups into morsels, and starts as
//! many as memory allows.
//!
//! Every queue is short, so that files are opened little faster than they are read.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{
    Stream, StreamExt, TryFutureExt, TryStreamExt,
    future::Either,
    stream::{self, BoxStream},
};
use stratum_model::Entry;
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
};

use crate::{
    Morsel, Reducer, Scan, Scatter, Threshold,
    morsel::{MORSEL_GROUPS_MAX, Step},
    placement::Placement,
    pruner::{Candidate, Pruner},
    small_files::FileBatch,
    top_k::TopK,
    waves::{in_waves, last_wave},
};
use crate::{error::Result, producer::produce};

/// What one scan may have fetched and not yet decoded. At 90 MB/s a request, this feeds more cores
/// than a node has.
const FETCHED_BYTES_MAX: usize = 128 << 20;
const MORSELS_MAX: usize = 2048;
/// Planned and not started. They fill one call to a home.
const PLANNED_MORSELS_MAX: Threshold = Threshold::new(64);
/// Their bytes are mostly here already, so more would only take memory from scans that wait for the
/// bucket.
const FILE_BATCHES_MAX: usize = 24;
const MORSEL_BYTES_MAX: Threshold = Threshold::new(4 << 20);
/// Below this, a second round trip costs more than the bytes that it could save.
const FILTER_FIRST_BYTES_MIN: Threshold = Threshold::new(2 << 20);
/// A node fetches about this much in the time of a round of GETs to a remote bucket. Less is read at once.
const ROUND_BYTES: Threshold = Threshold::new(32 << 20);
/// A first wave is a guess, and mostly all that a search needs, so it has time to spare.
const BLIND_ROUND_BYTES: Threshold = Threshold::new(6 << 20);
/// A wave that falls short costs a round to a remote bucket, so one that has only guessed is filled up to this. A page
/// of whole rows has it in a few row groups, and a page of ids in fifty.
const CHEAP_WAVE_BYTES: Threshold = Threshold::new(4 << 20);
/// Of a larger wave, only a part is expected to have any of the first rows.
const REREAD_BYTES_GUESS: usize = 16 << 20;
const LOOK_UP_GROUPS_MAX: Threshold = Threshold::new(24);
/// A large query may fetch this much ahead, and as much again as it has decoded. One that gets no
/// processor, and is given up, has then fetched little in vain.
const SLOW_START_BYTES: usize = 24 << 20;

impl Scan {
    /// Starts when first polled, and stops when dropped. Items come in no particular order.
    pub(crate) fn run<O: Reducer>(&self, output: Arc<O>) -> BoxStream<'static, Result<O::Item>> {
        let scan = self.clone();
        produce(&self.query, |results| async move {
            let scan = scan.runtime_filtered().await?;
            if stratum_plan::is_scan(&scan.request, &scan.filter.condition, scan.share) {
                scan.query.note_scan();
            }
            let top_k = scan.top.map(|top| Arc::new(TopK::new(top)));
            let mut morsels = Morsels::new(&scan, top_k.clone(), output, results);
            scan.log_start();
            let mut pruner = Pruner::new(scan.clone(), morsels.placement.clone());
            let newest = pruner.take_newest();
            match top_k {
                Some(top_k) => in_waves(pruner, newest, &top_k, &mut morsels).await?,
                None => all_at_once(&Arc::new(pruner), newest, &mut morsels).await?,
            }
            scan.log_step(format_args!("ended: {}", scan.counters));
            Ok(())
        })
    }

    /// Reads only `files`, which need not be its snapshot's, and the rows that `top_k` has been left with.
    pub(crate) fn read_files(
        &self,
        files: Vec<Arc<Entry>>,
        top_k: Option<Arc<TopK>>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let scan = self.clone();
        produce(&self.query, |results| async move {
            let mut morsels = Morsels::new(&scan, top_k.clone(), scan.batcher.clone(), results);
            let pruner = Pruner::new(scan, morsels.placement.clone());
            if let Some(top_k) = top_k {
                return last_wave(&pruner, files, &top_k, &mut morsels).await;
            }
            let candidates = open_all(&pruner, files, true).try_concat().await?;
            morsels.start_all(candidates, Step::Whole).await?;
            morsels.finish().await
        })
    }
}

/// The `newest` files are put to the window meanwhile.
async fn all_at_once<O: Reducer>(
    pruner: &Arc<Pruner>,
    newest: Vec<Arc<Entry>>,
    morsels: &mut Morsels<O>,
) -> Result<()> {
    let mut files = pruner.uncovered_files().await;
    // Batches of small files stay on this node, which may have been told to keep nothing to itself.
    let shares_everything = pruner.scan.query.resources.cluster.shares_everything();
    let file_batches = if shares_everything {
        Vec::new()
    } else {
        FileBatch::gather(&mut files)
    };
    let (planner, (planned, mut queue)) = (
        morsels.planner.clone(),
        mpsc::channel(PLANNED_MORSELS_MAX.get()),
    );
    let states = O::batches(&morsels.results).cloned();
    let plan = async move {
        let left = Box::pin(pruner.scan.ask_window(newest, states.as_ref(), None));
        let of_left = left
            .map_ok(|left| open_all(pruner, left, true))
            .try_flatten_stream();
        let unindexed = stream::select(of_left, open_all(pruner, files, true));
        let mut opened = stream::select(unindexed, open_covered(pruner));
        while let Some(candidates) = opened.try_next().await? {
            let step = match planner.is_worth_two_reads(&candidates, 0) {
                _ if pruner.scan.listed_files.is_some() => Step::List,
                true => Step::FilterFirst,
                false => Step::Whole,
            };
            for morsel in planner.cut(candidates, step) {
                let _ = planned.send(morsel).await;
            }
        }
        Ok(())
    };
    let start = async {
        let queue = stream::poll_fn(|context| queue.poll_recv(context));
        // Those that are planned by now share their calls to a home.
        let queue = queue
            .ready_chunks(PLANNED_MORSELS_MAX.get())
            .map(Either::Left);
        let mut work = stream::select(queue, stream::iter(file_batches).map(Either::Right));
        let places = Arc::new(Semaphore::new(FILE_BATCHES_MAX));
        while let Some(next) = work.next().await {
            match next {
                Either::Left(planned) => morsels.start(planned).await?,
                Either::Right(files) => morsels.start_file_batch(files, pruner, &places).await?,
            }
        }
        morsels.finish().await
    };
    tokio::try_join!(plan, start).map(drop)
}

/// The candidates of each file, after their bloom filters of words if they are to be `by_words`.
pub(crate) fn open_all(
    pruner: &Pruner,
    files: Vec<Arc<Entry>>,
    by_words: bool,
) -> impl Stream<Item = Result<Vec<Candidate>>> + Unpin {
    let list = move |file| Ok(pruner.list(file, by_words));
    pruner.placement.open(stream::iter(files).map(list))
}

/// The candidates of each covered file, as soon as the index has led to it.
fn open_covered(pruner: &Pruner) -> impl Stream<Item = Result<Vec<Candidate>>> + Unpin {
    let opens_of = |indexed: Pruner| {
        let (partitions, indexed) = (indexed.partitions(), Arc::new(indexed));
        stream::iter(partitions).flat_map(move |partition| {
            let indexed = indexed.clone();
            stream::iter(indexed.files_of(&partition)).map(move |it| Ok(indexed.list(it, true)))
        })
    };
    let files = pruner.each_indexed().map_ok(opens_of).try_flatten();
    pruner.placement.open(files)
}

/// Makes morsels of candidates.
struct Planner<O> {
    scan: Scan,
    top_k: Option<Arc<TopK>>,
    output: Arc<O>,
}

impl<O: Reducer> Planner<O> {
    fn bytes(&self, candidate: &Candidate, step: Step) -> usize {
        candidate.bytes(&self.scan, step, self.output.columns(candidate))
    }

    /// Whether to fetch the output's columns only where the filter has left rows. It is not if they have only
    /// `round_bytes` in all.
    fn is_worth_two_reads(&self, candidates: &[Candidate], round_bytes: usize) -> bool {
        let filter = &self.scan.filter;
        let drops_rows = filter.tests_more()
            || self.top_k.is_some()
            || candidates.iter().any(|it| it.has_other_severities);
        // Where the index sent us, the filter will leave rows nearly everywhere. But it takes a long
        // word for an id too, and may then send us to a great many row groups.
        let is_look_up = filter.names_ids()
            && (self.top_k.is_none()
                || filter.seeks_hidden_ids
                || candidates.len() <= LOOK_UP_GROUPS_MAX.get());
        if is_look_up || !drops_rows {
            return false;
        }
        let bytes = |step| -> usize { candidates.iter().map(|it| self.bytes(it, step)).sum() };
        let all = bytes(Step::Whole);
        // No more of them are read again than rows are wanted, and the first rows are seldom spread evenly.
        let again = match &self.top_k {
            Some(top_k) => {
                let most = all * top_k.top.rows.min(candidates.len()) / candidates.len().max(1);
                most.min(REREAD_BYTES_GUESS.max(all / 2))
            }
            None => all,
        };
        FILTER_FIRST_BYTES_MIN.get().max(round_bytes) < all
            && bytes(Step::Find) + again * 2 / 3 < all
    }

    /// Candidates of one file must come together, in its order.
    fn cut(&self, candidates: Vec<Candidate>, step: Step) -> Vec<Morsel> {
        let sized = candidates.into_iter().map(|candidate| {
            let bytes = self.bytes(&candidate, step);
            (candidate, bytes)
        });
        let (mut candidates, mut morsels) = (sized.peekable(), Vec::new());
        while let Some((first, mut bytes)) = candidates.next() {
            let mut groups = vec![first];
            while let Some((next, size)) = candidates.next_if(|(next, size)| {
                next.file.object == groups[0].file.object
                    && next.group / MORSEL_GROUPS_MAX == groups[0].group / MORSEL_GROUPS_MAX
                    && (self.scan.top.is_some() || next.is_cut() == groups[0].is_cut())
                    && bytes + size <= MORSEL_BYTES_MAX.get()
            }) {
                groups.push(next);
                bytes += size;
            }
            let mut morsel = Morsel::new(&self.scan, self.top_k.clone(), groups, step, bytes);
            morsel.announce(&*self.output);
            morsels.push(morsel);
        }
        morsels
    }
}

/// The morsels in flight. Dropping it stops them.
pub(crate) struct Morsels<O: Reducer> {
    planner: Arc<Planner<O>>,
    results: mpsc::Sender<O::Item>,
    fetched_bytes: usize,
    /// With those that are done.
    started_bytes: usize,
    /// Each gives back its part of `fetched_bytes`.
    tasks: JoinSet<Result<usize>>,
    placement: Arc<Placement>,
    /// `None` if no other node could make what it yields.
    scatter: Option<Box<dyn Scatter>>,
}

impl<O: Reducer> Morsels<O> {
    fn new(
        scan: &Scan,
        top_k: Option<Arc<TopK>>,
        output: Arc<O>,
        results: mpsc::Sender<O::Item>,
    ) -> Self {
        let batches = O::batches(&results).filter(|_| output.can_share(scan));
        let cluster = scan.query.resources.cluster.clone();
        Self {
            placement: Placement::new(scan.clone(), batches.is_some()),
            scatter: batches.map(|it| cluster.scatter(scan.clone(), it.clone())),
            planner: Arc::new(Planner {
                scan: scan.clone(),
                top_k,
                output,
            }),
            results,
            fetched_bytes: 0,
            started_bytes: 0,
            tasks: JoinSet::new(),
        }
    }

    /// Reads them whole if that costs little more than finding their first rows. It `is_blind` if nothing
    /// has yet been learnt of where those are.
    pub async fn start_wave(&mut self, wave: Vec<Candidate>, is_blind: bool) -> Result<()> {
        let round_bytes = match self.planner.scan.query.resources.store.is_remote() {
            true if is_blind => BLIND_ROUND_BYTES.get(),
            true => ROUND_BYTES.get(),
            false => 0,
        };
        match self.planner.is_worth_two_reads(&wave, round_bytes) {
            true => self.start_all(wave, Step::Find).await,
            false => self.start_all(wave, Step::Whole).await,
        }
    }

    /// Is given one row group after another, and says whether a wave of them all costs little beside its round.
    pub fn cheap_wave(&self) -> impl FnMut(&Candidate) -> bool + use<O> {
        let (planner, mut bytes) = (self.planner.clone(), 0);
        let Scan { query, filter, .. } = &planner.scan;
        let bytes_max = match filter.tests_more() && query.resources.store.is_remote() {
            true => CHEAP_WAVE_BYTES.get(),
            false => 0,
        };
        move |candidate| {
            bytes += planner.bytes(candidate, Step::Whole);
            bytes < bytes_max
        }
    }

    /// For a wave of which most row groups are known to have one of the first rows.
    pub async fn start_whole(&mut self, wave: Vec<Candidate>) -> Result<()> {
        self.start_all(wave, Step::Whole).await
    }

    /// Reads the rows that a wave has found.
    pub async fn reread(&mut self, found: Vec<Candidate>) -> Result<()> {
        self.start_all(found, Step::Reread).await
    }

    async fn start_all(&mut self, mut candidates: Vec<Candidate>, step: Step) -> Result<()> {
        candidates.sort_by_key(|it| (it.file.object.unique, it.group));
        let groups = candidates.len();
        let mut morsels = self.planner.cut(candidates, step);
        if groups > 0 {
            let bytes = || morsels.iter().map(Morsel::bytes).sum::<usize>();
            (self.planner.scan).log_step(format_args!(
                "planned {step:?} of {groups} row groups, {} bytes",
                bytes()
            ));
        }
        // The best rows first, so that they rule out the others.
        morsels.sort_by_cached_key(|morsel| std::cmp::Reverse(morsel.promise()));
        self.start(morsels).await
    }

    async fn start(&mut self, mut morsels: Vec<Morsel>) -> Result<()> {
        let mut elsewhere = Vec::new();
        if self.scatter.is_some() {
            let (is_shared, output) = (self.placement.is_shared(), &self.planner.output);
            let goes = |it: &mut Morsel| match it.is_opened_here() {
                true => is_shared && !it.has_head_start() && !output.has_cached(it),
                false => is_shared || self.placement.home_of(&it.candidates[0].file).is_some(),
            };
            let with_home = |it: Morsel| (self.placement.home_of(&it.candidates[0].file), it);
            elsewhere.extend(morsels.extract_if(.., goes).map(with_home));
        }
        if let Some(scatter) = self.scatter.as_mut().filter(|_| !elsewhere.is_empty()) {
            scatter.offer(elsewhere);
        }
        for morsel in morsels {
            self.start_here(morsel).await?;
        }
        match &mut self.scatter {
            Some(scatter) => scatter.make_room().await,
            None => Ok(()),
        }
    }

    async fn start_here(&mut self, morsel: Morsel) -> Result<()> {
        let output = self.planner.output.clone();
        let (account, bytes, results) =
            (morsel.account.clone(), morsel.bytes, self.results.clone());
        let lease = self.make_room(bytes).await?;
        account.spawn(&mut self.tasks, async move {
            let _lease = lease;
            morsel.deliver(&*output, &results).await.map(|()| bytes)
        });
        Ok(())
    }

    async fn start_file_batch(
        &mut self,
        files: FileBatch,
        pruner: &Arc<Pruner>,
        places: &Arc<Semaphore>,
    ) -> Result<()> {
        let (place, bytes) = (places.clone().acquire_owned().await, files.bytes());
        let lease = self.make_room(bytes).await?;
        let (output, results) = (self.planner.output.clone(), self.results.clone());
        let (account, pruner) = (&pruner.scan.query.account, pruner.clone());
        account.spawn(&mut self.tasks, async move {
            let _held = (place, lease);
            let delivered = files.deliver(&pruner, &*output, &results).await;
            delivered.map(|()| bytes)
        });
        Ok(())
    }

    /// Waits only for this scan's own morsels, and lets one go ahead regardless, so that scans
    /// cannot deadlock each other.
    async fn make_room(&mut self, bytes: usize) -> Result<Option<crate::Lease>> {
        while let Some(outcome) = self.tasks.try_join_next() {
            self.fetched_bytes -= outcome??;
        }
        let query = &self.planner.scan.query;
        let lease = loop {
            let bytes_max = match query.account.is_large() {
                true => SLOW_START_BYTES + self.started_bytes - self.fetched_bytes,
                false => FETCHED_BYTES_MAX,
            };
            if self.tasks.len() < MORSELS_MAX
                && self.fetched_bytes + bytes <= bytes_max.min(FETCHED_BYTES_MAX)
                && let Some(lease) = query.resources.read_ahead.try_lease(&query.account, bytes)
            {
                break Some(lease);
            }
            match self.tasks.join_next().await {
                Some(outcome) => self.fetched_bytes -= outcome??,
                None => break None,
            }
        };
        self.fetched_bytes += bytes;
        self.started_bytes += bytes;
        Ok(lease)
    }

    /// Ends when every morsel that was started is delivered.
    pub async fn finish(&mut self) -> Result<()> {
        let here = async {
            while let Some(outcome) = self.tasks.join_next().await {
                self.fetched_bytes -= outcome??;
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
