//! A morsel as it travels: what the asking node sends of it, and what a peer makes of that.
//!
//! A scan offers its morsels to a [`Scatter`], and knows nothing of who reads them or how.

use std::sync::Arc;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use futures::{future::try_join_all, stream::BoxStream};
use stratum_model::{Entry, ObjectName};
use tokio::sync::mpsc;

use crate::{
    GroupRows, Hits, Morsel, Opening, Probe, QueryError, Reducer, Result, Scan, SegmentSums,
    SegmentTask, Step, WindowFile, WindowRead, candidate::Sizes, top_k::TopK,
};

/// The other query nodes, as a scan sees them.
#[async_trait]
pub trait Cluster: Send + Sync {
    /// For one run of one scan. Whatever the morsels that it takes yield goes to `results`.
    fn scatter(self: Arc<Self>, scan: Scan, results: mpsc::Sender<RecordBatch>)
    -> Box<dyn Scatter>;

    /// Has the home of a summary's segments [add them up](Scan::sum_segments). `None` if this node is to.
    async fn sum_at_home(&self, scan: &Scan, task: Arc<SegmentTask>) -> Option<SegmentSums>;

    /// Whether a scan of files with so many bytes and rows is to be shared.
    fn shares(&self, weight: u64) -> bool;

    /// The address of the first of a file's homes that is not known to be lost. `None` if that is this node.
    fn home_of(&self, file: &ObjectName) -> Option<Arc<str>>;

    /// Has that `home` [open](Scan::open_for_peer) these files.
    async fn open_at(
        &self,
        home: &str,
        scan: &Scan,
        openings: Vec<Opening>,
    ) -> Result<Vec<Vec<GroupRows>>, Declined>;

    /// Has that `home` [make](Scan::probe_for_peer) these probes. `None` if it does not.
    async fn probe_at(
        &self,
        home: &str,
        scan: &Scan,
        probes: Vec<Probe>,
    ) -> Option<Vec<Option<Hits>>>;

    /// Whether even the smallest scan is to be shared.
    fn shares_everything(&self) -> bool;

    /// Drops the files whose first home is another node.
    fn keep_own(&self, files: &mut Vec<Arc<Entry>>);

    /// Has the homes of `files` answer for them, by [`Scan::read_window`]. Each answer comes with the
    /// places of its files among these. A file is in one answer at most, and in none if its home failed.
    fn ask_homes(
        self: Arc<Self>,
        scan: Scan,
        files: Vec<WindowFile>,
    ) -> BoxStream<'static, (Vec<usize>, WindowRead)>;
}

/// Why a home did not open some files.
pub enum Declined {
    /// It may have room for the next.
    Busy,
    Failed,
}

/// Takes morsels off a scan's hands, and sees each delivered exactly once. Dropping it stops them.
#[async_trait]
pub trait Scatter: Send {
    /// Takes each with the address of its home, which is `None` for this node, and starts what it can.
    fn offer(&mut self, morsels: Vec<(Option<Arc<str>>, Morsel)>);

    /// Starts more, and ends when few enough are left waiting.
    async fn make_room(&mut self) -> Result<()>;

    /// Ends when every morsel taken so far is delivered.
    async fn finish(&mut self) -> Result<()>;
}

/// A morsel, with all that pruning found out about it.
pub struct Split {
    pub file: Arc<Entry>,
    pub groups: Vec<GroupRows>,
    pub step: Step,
    /// What it fetches.
    pub bytes: usize,
    /// If only the first rows are wanted, the score that they must reach.
    pub bar: Option<i64>,
}
// Number 7 was the extents that it fetched first.
stratum_wire::message!(Split { 1 file, 2 groups, 4 bytes, 5 step, 6 bar });

/// What a peer made of some splits.
pub struct SplitsRead {
    /// For each split.
    pub batches: Vec<Vec<RecordBatch>>,
    /// If only the first rows are wanted, the scores of the first among these.
    pub scores: Vec<i64>,
}

impl Morsel {
    /// Reads it on this node after all.
    pub async fn read_here(self, results: &mpsc::Sender<RecordBatch>) -> Result<()> {
        let batcher = self.scan.batcher.clone();
        self.deliver(&*batcher, results).await
    }

    /// Delivers what a peer read of it. Each of `scores` may be passed only once to a scan.
    pub async fn adopt(
        self,
        batches: Vec<RecordBatch>,
        scores: &[i64],
        results: &mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        if let Some(top_k) = &self.top_k {
            top_k.offer(scores.iter().copied());
        }
        for batch in batches {
            match self.step {
                Step::Find => self.keep_found(&batch)?,
                _ => _ = results.send(batch).await,
            }
        }
        if self.step != Step::Reread {
            self.scan.query.count_as_searched(self.row_count());
        }
        Ok(())
    }

    /// What it fetches.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// That of its first row group.
    pub fn file(&self) -> &ObjectName {
        &self.candidates[0].file.object
    }

    /// What a peer needs to read it.
    pub fn to_split(&self) -> Split {
        let groups = self
            .candidates
            .iter()
            .map(|it| it.describe(Sizes::default()));
        Split {
            file: self.candidates[0].file.clone(),
            groups: groups.collect(),
            step: self.step,
            bytes: self.bytes,
            bar: self.top_k.as_ref().map(|top_k| top_k.bar()),
        }
    }
}

impl Scan {
    /// Reads these splits, and nothing else. `TooLarge` if they yield more than `bytes_max`.
    pub async fn read_splits(&self, splits: Vec<Split>, bytes_max: usize) -> Result<SplitsRead> {
        let output = &*self.batcher;
        let top_k = self.top.map(|top| Arc::new(TopK::new(top)));
        let memory = self.query.reserve("yield");
        let read = async |split| {
            let morsel = self.morsel_of(split, top_k.clone()).await?;
            if morsel.step == Step::Find {
                return Ok(vec![morsel.find().await?]);
            }
            let (sender, mut receiver) = mpsc::channel(1);
            let collect = async {
                let mut batches = Vec::new();
                while let Some(batch) = receiver.recv().await {
                    memory.try_grow(RecordBatch::get_array_memory_size(&batch))?;
                    if memory.size() > bytes_max {
                        return Err(QueryError::TooLarge("the task yields too much".to_owned()));
                    }
                    batches.push(batch);
                }
                Ok(batches)
            };
            Ok::<_, QueryError>(
                tokio::try_join!(
                    async move { output.deliver(&morsel, &sender).await },
                    collect
                )?
                .1,
            )
        };
        Ok(SplitsRead {
            batches: try_join_all(splits.into_iter().map(read)).await?,
            scores: top_k.map(|top_k| top_k.scores()).unwrap_or_default(),
        })
    }

    async fn morsel_of(&self, split: Split, top_k: Option<Arc<TopK>>) -> Result<Morsel> {
        let Split {
            file,
            groups,
            step,
            bytes,
            bar,
        } = split;
        if let Some((top_k, bar)) = top_k.as_ref().zip(bar) {
            top_k.raise_bar(bar);
        }
        let candidates = groups.into_iter().map(|it| it.into_candidate(&file));
        let mut morsel = Morsel::new(self, top_k, candidates.collect(), step, bytes);
        morsel.open_here().await?;
        Ok(morsel)
    }
}
