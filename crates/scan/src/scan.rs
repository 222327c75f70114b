//! A request, compiled for one query, and the ways to run it.

use std::{collections::HashSet, sync::Arc};

use arrow::array::RecordBatch;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use stratum_model::{Entry, Kind, StoredSpan, TimeRange};
use stratum_plan::{Output, ScanRequest, Share, Sources, summaries::Located};

use crate::{
    Compiler, Counters, Execution, Result,
    aggregate::{Aggregation, RollupScan, SummaryScan, cells_in},
    filter::Filter,
    projection::Projection,
    reducer::{Batcher, WholeRows, spans_of},
    top_k::Top,
};

/// One request of one query. It is cheap to clone, and reads nothing until it is run.
#[derive(Clone)]
pub struct Scan {
    pub query: Arc<Execution>,
    /// Its times are cut to those that have not expired.
    pub request: Arc<ScanRequest>,
    pub counters: Arc<Counters>,
    pub(crate) filter: Arc<Filter>,
    pub(crate) batcher: Arc<Batcher>,
    pub(crate) top: Option<Top>,
    pub(crate) share: Share,
    /// Where summaries have found the rows that are wanted.
    pub(crate) located: Option<Arc<Located>>,
    /// If it yields match lists: the only files that it reads, by the random parts of their names.
    pub(crate) listed_files: Option<Arc<HashSet<u64>>>,
    /// False where rollups and summaries still count rows that were purged. They may then rule rows out,
    /// but nothing may rely on a row being there because they say so.
    pub trusts_counts: bool,
}

impl Scan {
    /// Fails if the request's types do not fit, or its patterns are too large.
    pub fn new(
        query: Arc<Execution>,
        mut request: ScanRequest,
        counters: Arc<Counters>,
    ) -> Result<Self> {
        request.check()?;
        query.count_steps_of(&counters);
        request.times = query.unexpired(request.signal, request.times);
        let compiler = &mut Compiler::new(query.regexes.clone());
        let mut filter = Filter::new(&request, compiler, &query.interrupt)?;
        filter.is_before_indexes = query.snapshot.dropped_times().overlaps(request.times);
        let filter = Arc::new(filter);
        let batcher = Arc::new(match request.output {
            Output::Rows(_) => {
                let schema = request.schema().into();
                Batcher::Rows(Projection::new(&request.output, schema, compiler)?)
            }
            Output::Groups { .. } => Batcher::Groups(Aggregation::new(&request, compiler)?.into()),
        });
        let top = Top::of(&request);
        let request = Arc::new(request);
        Ok(Self {
            query,
            request,
            counters,
            filter,
            batcher,
            top,
            share: Share::All,
            located: None,
            listed_files: None,
            trusts_counts: true,
        })
    }

    /// Batches that together make the answer, in no particular order, each as soon as its task is
    /// done. It starts when first polled, and stops when dropped.
    ///
    /// - For rows, they have the request's columns. Under an order and a limit they may hold more
    ///   rows than those that come first.
    /// - For groups, they have the keys and partial states of [`crate::state_schema`]. A group may
    ///   come many times, and each time stands for other rows: at least one.
    pub fn partial_results(&self) -> BoxStream<'static, Result<RecordBatch>> {
        if !self.trusts_counts {
            return self.read_share(Share::All);
        }
        let sources = self.sources();
        (self.with_stand_ins(&sources)).unwrap_or_else(|| self.read_from(sources))
    }

    /// The same, from the snapshot's own files and counts.
    pub(crate) fn read_snapshot(&self) -> BoxStream<'static, Result<RecordBatch>> {
        self.read_from(self.sources())
    }

    /// The same scan, of only those of its times that are among these.
    pub(crate) fn within(&self, times: TimeRange) -> Self {
        let mut scan = self.clone();
        Arc::make_mut(&mut scan.request).times = self.request.times.intersection(times);
        Arc::make_mut(&mut scan.filter).window = self.filter.window.intersection(times);
        scan
    }

    fn sources(&self) -> Sources {
        let cells_in = |times| cells_in(self, times);
        Sources::choose(&self.request, self.filter.severities, cells_in, |it| {
            self.has_timelines(it)
        })
    }

    fn read_from(&self, sources: Sources) -> BoxStream<'static, Result<RecordBatch>> {
        let Batcher::Groups(aggregation) = &*self.batcher else {
            return self.read_share(sources.rows);
        };
        let (mut all, mut rows) = (Vec::new(), sources.rows);
        for plan in sources.timelines {
            all.push(self.count_timelines(aggregation, plan, sources.summaries.clone()));
        }
        all.extend((sources.rollups).map(|plan| RollupScan::new(self, aggregation, plan).run()));
        if let Some(plan) = sources.summaries {
            for edge in self.request.times.without(rows.counted_of_summarized()) {
                if let Some(states) = self.read_edge(aggregation, &plan, edge) {
                    all.push(states);
                    rows = rows.besides_summarized(edge);
                }
            }
            all.push(SummaryScan::run(self, aggregation, plan, None));
        }
        all.push(self.read_share(rows));
        stream::select_all(all).boxed()
    }

    /// The matching spans as they were sent, in place of the request's output.
    pub fn spans(&self) -> BoxStream<'static, Result<Vec<StoredSpan>>> {
        let scan = self.clone().of_whole_spans();
        let batches = scan.run(scan.batcher.clone());
        batches.map(|batch| spans_of(&batch?)).boxed()
    }

    /// The same scan, whose batches are those of [`Self::spans`].
    pub fn of_whole_spans(self) -> Self {
        let columns = stratum_format::Footer::all_columns(stratum_model::Signal::Spans);
        let batcher = Arc::new(Batcher::Spans(columns));
        Self { batcher, ..self }
    }

    /// Whether it is [such a scan](Self::of_whole_spans).
    pub fn is_of_whole_spans(&self) -> bool {
        matches!(*self.batcher, Batcher::Spans(_))
    }

    /// The matching rows with all their columns, and the files that they are in. It runs on this node alone.
    pub fn whole_rows(&self) -> BoxStream<'static, Result<(Arc<Entry>, stratum_format::Rows)>> {
        self.run(Arc::new(WholeRows::of(self.request.signal)))
    }

    /// The same scan, at the cost of another query, and with counters of its own.
    pub fn charged_to(&self, query: Arc<Execution>) -> Self {
        Self {
            query,
            counters: Arc::default(),
            ..self.clone()
        }
    }

    pub(crate) fn read_share(&self, share: Share) -> BoxStream<'static, Result<RecordBatch>> {
        Self {
            share,
            ..self.clone()
        }
        .run(self.batcher.clone())
    }

    /// The entries of one kind that overlap the filter's times.
    pub(crate) fn entries(&self, kind: Kind) -> impl Iterator<Item = Arc<Entry>> {
        let Execution {
            snapshot, tenant, ..
        } = &*self.query;
        snapshot.entries(tenant, self.filter.signal, kind, self.filter.bounds())
    }

    /// The times that are wanted of a file. Either may be empty.
    pub(crate) fn windows(&self, file: &Entry) -> [TimeRange; 2] {
        self.share.windows(self.filter.window, file)
    }
}
