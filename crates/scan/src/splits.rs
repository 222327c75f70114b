//! A morsel as it travels: what the asking node sends of it, and what a peer makes of that.
//!
//! A scan offers its morsels to a [`Scatter`], and knows nothing of who reads them or how.

use std::{hash::Hash, ops::Range, sync::Arc};

use arrow::array::RecordBatch;
use async_trait::async_trait;
use futures::{
    future::{OptionFuture, try_join_all},
    stream::BoxStream,
};
use stratum_format::Footer;
use stratum_model::{Entry, Extent, TimeRange};
use tokio::sync::mpsc;

use crate::{
    Morsel, Reducer, Resources, Scan, SegmentSums, SegmentTask, Step, footer_cache::read_data,
    morsel::MORSEL_GROUPS_MAX, pruner::Candidate, top_k::TopK,
};
use crate::{QueryError, Result, WindowFile, WindowRead, reducer::Batcher};

/// The other query nodes, as a scan sees them.
#[async_trait]
pub trait Cluster: Send + Sync {
    /// For one run of one scan. Whatever the morsels that it takes yield goes to `results`.
    fn scatter(self: Arc<Self>, scan: Scan, results: mpsc::Sender<RecordBatch>)
    -> Box<dyn Scatter>;

    /// Has the home of a summary's segments [add them up](Scan::sum_segments). `None` if this node is to.
    async fn sum_at_home(&self, scan: &Scan, task: Arc<SegmentTask>) -> Option<SegmentSums>;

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

/// Takes morsels off a scan's hands, and sees each delivered exactly once. Dropping it stops them.
#[async_trait]
pub trait Scatter: Send {
    /// Gives the morsel back if it is better read here and now.
    async fn offer(&mut self, morsel: Morsel) -> Result<Option<Morsel>>;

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
    /// What it fetches first, so that a peer need not wait for the footer to begin. A large query sends none.
    pub extents: Vec<Extent>,
}
stratum_wire::message!(Split { 1 file, 2 groups, 4 bytes, 5 step, 6 bar, 7 extents });

/// The rows of one row group that may match.
pub struct GroupRows {
    pub group: usize,
    pub rows: Vec<Range<u32>>,
    pub times: TimeRange,
    pub windows: Vec<TimeRange>,
    pub has_other_severities: bool,
}
stratum_wire::message!(GroupRows { 1 group, 2 rows, 3 times, 4 windows, 5 has_other_severities });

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
        if let Batcher::Groups(aggregation) = &*self.scan.batcher {
            // Here as well, so that a refresh asks nobody.
            aggregation.cache(&self, &batches)?;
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

    /// The same for any query's morsel of these row groups.
    pub fn block(&self) -> impl Hash + use<> {
        (
            self.candidates[0].file.object.unique,
            self.candidates[0].group / MORSEL_GROUPS_MAX,
        )
    }

    /// That of its first row group.
    pub fn file(&self) -> &stratum_model::ObjectName {
        &self.candidates[0].file.object
    }

    /// What a peer needs to read it.
    pub fn to_split(&self) -> Split {
        // Every field is named, so that a new one cannot be left behind.
        let rows = |Candidate {
                        file: _,
                        footer: _,
                        group,
                        rows,
                        times,
                        windows,
                        has_other_severities,
                        longest: _,
                    }: &_| GroupRows {
            group: *group,
            rows: rows.clone(),
            times: *times,
            windows: windows.clone(),
            has_other_severities: *has_other_severities,
        };
        Split {
            file: self.candidates[0].file.clone(),
            groups: self.candidates.iter().map(rows).collect(),
            step: self.step,
            bytes: self.bytes,
            bar: self.top_k.as_ref().map(|top_k| top_k.bar()),
            extents: self.extents_to_send(),
        }
    }

    fn extents_to_send(&self) -> Vec<Extent> {
        let Self { scan, step, .. } = self;
        if scan.query.account.is_large() {
            return Vec::new();
        }
        let first = |it| step.first_extents(scan, it, scan.batcher.columns(it));
        self.candidates.iter().flat_map(first).collect()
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

    /// If the footer takes a round trip, the `extents` are brought into the cache meanwhile.
    async fn open_ahead(&self, file: &Entry, extents: &[Extent]) -> Result<Arc<Footer>> {
        let (Resources { footers, store, .. }, reads) = (&*self.query.resources, &self.query.reads);
        let is_worthwhile = store.has_cache() && footers.held::<Footer>(file).is_none();
        let ahead = is_worthwhile.then(|| read_data(store, file, extents, reads));
        // The morsel meets any error again.
        tokio::join!(footers.data(file, reads), OptionFuture::from(ahead)).0
    }

    async fn morsel_of(&self, split: Split, top_k: Option<Arc<TopK>>) -> Result<Morsel> {
        let Split {
            file,
            groups,
            step,
            bytes,
            bar,
            extents,
        } = split;
        if let Some((top_k, bar)) = top_k.as_ref().zip(bar) {
            top_k.raise_bar(bar);
        }
        if file.object.tenant != self.query.tenant {
            return Err(QueryError::Internal(format!(
                "{} is another tenant's",
                file.object
            )));
        }
        let footer = self.open_ahead(&file, &extents).await?;
        let candidate = |GroupRows {
                             group,
                             rows,
                             times,
                             windows,
                             has_other_severities,
                         }| {
            let (file, footer) = (file.clone(), footer.clone());
            Candidate {
                file,
                footer,
                group,
                rows,
                times,
                windows,
                has_other_severities,
                longest: i64::MAX,
            }
        };
        let candidates = groups.into_iter().map(candidate).collect();
        Ok(Morsel::new(self, top_k, candidates, step, bytes))
    }
}
