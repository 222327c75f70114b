//! What a home does for a scan: answers its request from the blocks of some files.

use std::{ops::Range, sync::Arc};

use arrow::array::{Int64Array, RecordBatch};
use itertools::Itertools;
use stratum_model::{Entry, TimeRange};
use stratum_window::{Block, Selection};
use tokio::task::JoinSet;

use super::{
    Gathered,
    plan::{Job, WindowPlan},
    selector::Selector,
};
use crate::{
    Compiler, QueryError, Result, Scan, Threshold,
    aggregate::BlockAggregator,
    reducer::Batcher,
    top_k::{First, TopK},
};

/// One task's share of a home's work, in rows within the scan's times: a few milliseconds' worth.
/// Each share makes states of its own.
const ROWS_PER_SHARE: Threshold = Threshold::new(4 << 20);
/// Fewer rows of a block are sooner tested than their services are found in its footer.
const BY_SERVICE_ROWS_MIN: Threshold = Threshold::new(2048);
/// Rows that tie with the last of the first are all found, and may be any number.
const FOUND_ROWS_MAX: Threshold = Threshold::new(200_000);

/// A file that a home is asked about.
#[derive(Clone)]
pub struct WindowFile {
    pub file: Arc<Entry>,
    /// The times that are wanted of it: in order, and apart.
    pub windows: Vec<TimeRange>,
}
// Field 3 is retired.
stratum_wire::message!(WindowFile { 1 file, 2 windows });

/// What a home made of some files. They are known by their places among those.
#[derive(Default)]
pub struct WindowRead {
    /// For a request for groups.
    pub states: Vec<RecordBatch>,
    /// For a request for the first rows: those that lead in these files.
    pub found: Vec<FoundRow>,
    /// The files that it does not answer for.
    pub left: Vec<usize>,
}

/// A matching row.
pub struct FoundRow {
    pub file: usize,
    pub group: usize,
    pub row: u32,
    pub score: i64,
}
stratum_wire::message!(FoundRow { 1 file, 2 group, 3 row, 4 score });

/// A file's place, and the rows of its blocks that have the wanted times.
struct FileRows {
    file: usize,
    rows: Vec<(Arc<Block>, Range<usize>)>,
}

impl FileRows {
    fn row_count(&self) -> usize {
        self.rows.iter().map(|(_, rows)| rows.len()).sum()
    }
}

impl Scan {
    /// Answers for these files, and nothing else.
    pub async fn read_window(&self, files: Vec<WindowFile>) -> Result<WindowRead> {
        let query = &self.query;
        let is_own = |it: &WindowFile| {
            it.file.object.tenant == query.tenant && it.file.signal == self.request.signal
        };
        let plan = WindowPlan::of(self).filter(|_| files.iter().all(is_own));
        let plan = plan.ok_or_else(|| QueryError::Internal("blocks cannot answer".to_owned()))?;
        let blocks = self.held_blocks(&plan, &files).await;
        let (mut read, mut held) = (WindowRead::default(), Vec::new());
        for (file, blocks) in blocks.into_iter().enumerate() {
            match blocks {
                Some(blocks) if blocks.is_empty() => {}
                Some(blocks) => {
                    let rows = blocks.iter().cartesian_product(&files[file].windows);
                    let rows = rows.map(|(it, &times)| (it.clone(), it.order().rows_in(times)));
                    let rows = rows.filter(|(_, rows)| !rows.is_empty()).collect();
                    held.push(FileRows { file, rows });
                }
                None => read.left.push(file),
            }
        }
        if held.is_empty() {
            return Ok(read);
        }

        let compiler = &mut Compiler::new(query.regexes.clone());
        let selector = Arc::new(Selector::new(&self.request.predicate, true, compiler)?);
        let mut tasks = JoinSet::new();
        for share in shares(held, plan.job) {
            let (scan, selector) = (self.clone(), selector.clone());
            query.account.spawn(&mut tasks, async move {
                match plan.job {
                    Job::Find => scan.find_in_blocks(&selector, share).await,
                    _ => scan.aggregate_blocks(&selector, share).await,
                }
            });
        }
        while let Some(outcome) = tasks.join_next().await {
            let mut more = outcome??;
            read.states.append(&mut more.states);
            read.found.append(&mut more.found);
            read.left.append(&mut more.left);
        }
        Ok(read)
    }

    /// A file's matching rows within `times`. `None` if its blocks cannot tell.
    fn matching<'a>(
        &self,
        (selector, services): (&Selector, Option<&[String]>),
        file: &'a FileRows,
        times: TimeRange,
    ) -> Result<Option<Vec<Gathered<'a>>>> {
        self.query.interrupt.check()?;
        let mut matching = Vec::new();
        for (block, rows) in &file.rows {
            let mut range = rows.clone();
            if times != TimeRange::ALL {
                let within = block.order().rows_in(times);
                range = range.start.max(within.start)..range.end.min(within.end);
            }
            if range.is_empty() {
                continue;
            }
            let among = match services.filter(|_| range.len() >= BY_SERVICE_ROWS_MIN.get()) {
                Some(names) => block.rows_of(names, self.filter.severities, range.clone()),
                None => Selection::All,
            };
            let Some(selection) = selector.select(block, &range, among, &self.query.interrupt)?
            else {
                return Ok(None);
            };
            matching.push(Gathered {
                block,
                range,
                selection,
            });
        }
        Ok(Some(matching))
    }

    async fn aggregate_blocks(
        &self,
        selector: &Selector,
        files: Vec<FileRows>,
    ) -> Result<WindowRead> {
        let Batcher::Groups(aggregation) = &*self.batcher else {
            unreachable!("it was planned for groups")
        };
        let (mut read, mut permit) = (WindowRead::default(), self.query.cpu_permit().await);
        let services = self.filter.services();
        let mut aggregator = BlockAggregator::new(self, aggregation);
        for of_file in &files {
            let Some(matching) =
                self.matching((selector, services.as_deref()), of_file, TimeRange::ALL)?
            else {
                read.left.push(of_file.file);
                continue;
            };
            for rows in matching {
                aggregator.add(rows).await?;
                permit.pause().await;
            }
        }
        read.states = aggregator.finish().await?;
        Ok(read)
    }

    async fn find_in_blocks(
        &self,
        selector: &Selector,
        mut files: Vec<FileRows>,
    ) -> Result<WindowRead> {
        let top = self.top.expect("it was planned for the first rows");
        let (mut read, mut permit) = (WindowRead::default(), self.query.cpu_permit().await);
        let (top_k, services) = (TopK::new(top), self.filter.services());
        // The best rows first, so that they rule out the others.
        let promise = |(block, rows): &(Arc<Block>, Range<usize>)| match top.first {
            First::Oldest => top.score(block.order().times()[rows.start]),
            _ => block.order().times()[rows.end - 1],
        };
        files.sort_by_cached_key(|it| std::cmp::Reverse(it.rows.iter().map(promise).max()));
        for of_file in &files {
            let Some(matching) = self.matching(
                (selector, services.as_deref()),
                of_file,
                top.window(top_k.bar()),
            )?
            else {
                read.left.push(of_file.file);
                continue;
            };
            for rows in matching {
                read.found.extend(leading(of_file.file, &rows, &top_k));
            }
            if read.found.len() > FOUND_ROWS_MAX.get() {
                drop_beaten(&mut read.found, &top_k)?;
            }
            permit.pause().await;
        }
        drop_beaten(&mut read.found, &top_k)?;
        Ok(read)
    }
}

/// The first rows are sought by one task, so that its bar spares it most of the work.
fn shares(files: Vec<FileRows>, job: Job) -> Vec<Vec<FileRows>> {
    let (mut shares, mut rows) = (Vec::<Vec<_>>::new(), 0);
    for file in files {
        let more = file.row_count();
        rows += more;
        match shares.last_mut() {
            Some(last) if job == Job::Find || rows <= ROWS_PER_SHARE.get() => last.push(file),
            _ => {
                shares.push(vec![file]);
                rows = more;
            }
        }
    }
    shares
}

/// Offers `rows` to `top_k`, and returns those that then reach its bar.
fn leading(file: usize, rows: &Gathered, top_k: &TopK) -> Vec<FoundRow> {
    let values = match top_k.top.first {
        First::Slowest => rows.block.durations().exact.clone(),
        _ => Int64Array::new(rows.block.order().times().clone(), None),
    };
    let (bar, mut scored) = (top_k.bar(), Vec::new());
    rows.for_each_in(rows.range.clone(), |row| {
        let score = top_k.top.score_at(&values, row);
        if score >= bar {
            scored.push((row, score));
        }
    });
    top_k.offer(scored.iter().map(|&(_, score)| score));
    let bar = top_k.bar();
    let found = |(row, score)| {
        let (group, row) = rows.block.place_in_file(row);
        FoundRow {
            file,
            group,
            row,
            score,
        }
    };
    let still_leading = scored.into_iter().filter(|&(_, score)| score >= bar);
    still_leading.map(found).collect()
}

fn drop_beaten(found: &mut Vec<FoundRow>, top_k: &TopK) -> Result<()> {
    let bar = top_k.bar();
    found.retain(|row| row.score >= bar);
    match found.len() <= FOUND_ROWS_MAX.get() / 2 {
        true => Ok(()),
        false => Err(QueryError::TooLarge("too many rows tie".to_owned())),
    }
}
