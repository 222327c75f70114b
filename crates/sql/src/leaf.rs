//! A `ScanRequest` and its remainder, dressed as DataFusion's table and operator.

use std::{
    fmt,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use async_trait::async_trait;
use datafusion::{
    catalog::{Session, TableProvider},
    common::{
        Result, Statistics, internal_err,
        stats::Precision,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    config::ConfigOptions,
    execution::{SendableRecordBatchStream, TaskContext},
    logical_expr::{Expr, TableType},
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_optimizer::PhysicalOptimizerRule,
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
        aggregates::{AggregateExec, AggregateMode},
        execution_plan::{Boundedness, EmissionType},
        metrics::MetricsSet,
        stream::RecordBatchStreamAdapter,
    },
};
use datafusion_distributed::DistributedTaskContext;
use futures::{
    FutureExt, StreamExt, TryStreamExt, future,
    stream::{self, BoxStream, Fuse},
};
use stratum_plan::{Output, ScanRequest, TimeCuts};
use stratum_scan::{Counters, QueryError};
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::{Host, shuffle::MayShuffle, split::Split, windows};

/// The remainder of a smaller batch is done sooner than it could be handed to another thread.
const INLINE_ROWS_MAX: usize = 256;
/// With more rows than this to choose from, the first few by time are sought window by window.
const UNWINDOWED_ROWS_MAX: u64 = 20_000;

/// One partition, since the scan spreads its own work over the cores, unless it is sliced.
#[derive(Clone)]
pub(crate) struct Leaf {
    host: Arc<dyn Host>,
    cores: usize,
    pub split: Split,
    /// What takes its place, if the first half of an aggregation turns out to be above.
    aggregating: Option<Split>,
    /// A guess at how many pass all its filters.
    pub rows: u64,
    pub slicing: Option<Slicing>,
    /// The batches that the partitions of a sliced leaf take in turns.
    shared: Arc<OnceLock<Mutex<Fuse<BatchStream>>>>,
    /// How many of those partitions have been run.
    runs: Arc<AtomicUsize>,
    counters: Arc<Counters>,
    properties: Arc<PlanProperties>,
}

type BatchStream = BoxStream<'static, Result<RecordBatch, QueryError>>;

/// How a leaf is divided among the tasks of a shuffle. Each reads one slice of the request's times.
#[derive(Clone)]
pub(crate) struct Slicing {
    /// In each task. With only one, DataFusion would take that for all of the rows.
    pub partitions: usize,
    pub cuts: TimeCuts,
}

impl Leaf {
    pub fn new(
        host: Arc<dyn Host>,
        cores: usize,
        schema: SchemaRef,
        split: Split,
        aggregating: Option<Split>,
        rows: u64,
    ) -> Self {
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        Self {
            host,
            cores,
            split,
            aggregating,
            rows,
            slicing: None,
            shared: Arc::default(),
            runs: Arc::default(),
            counters: Arc::default(),
            properties,
        }
    }

    pub fn sliced(self, slicing: Option<Slicing>) -> Self {
        let partitions = slicing.as_ref().map_or(1, |it| it.partitions);
        let properties = self.properties.as_ref().clone();
        Self {
            properties: properties
                .with_partitioning(Partitioning::UnknownPartitioning(partitions))
                .into(),
            slicing,
            shared: Arc::default(),
            runs: Arc::default(),
            ..self
        }
    }

    pub fn is_sliced(&self) -> bool {
        self.slicing.is_some()
    }

    /// For one partition: some of the batches of the task's slice.
    fn batches_of_slice(&self, cuts: &TimeCuts, task: &DistributedTaskContext) -> BatchStream {
        self.shared.get_or_init(|| {
            let mut request = self.split.request.clone();
            // Its states are merged with those of the other slices.
            request.ranks_read.clear();
            request.times = request
                .times
                .intersection(cuts.slice(task.task_index, task.task_count));
            Mutex::new(self.scan(request).fuse())
        });
        let take_turn = async |shared: Arc<OnceLock<Mutex<Fuse<BatchStream>>>>| {
            let batch = shared.get()?.lock().await.next().await?;
            Some((batch, shared))
        };
        stream::unfold(self.shared.clone(), take_turn).boxed()
    }

    fn batches(&self) -> BatchStream {
        let request = self.split.request.clone();
        if request.limit.is_none() || !self.split.remainder.has_filters() {
            return self.scan(request);
        }
        if request.first_by_time().is_none()
            || self.host.rows_expected(&request) <= UNWINDOWED_ROWS_MAX
        {
            return self.scan(ScanRequest {
                limit: None,
                ..request
            });
        }
        let leaf = self.clone();
        let probe = windows::probe_of(&request);
        let probe = self.host.scan(probe, self.counters.clone());
        windows::first_rows(request, probe, Arc::new(move |request| leaf.scan(request)))
    }

    /// The scan's batches, after the remainder.
    fn scan(&self, request: ScanRequest) -> BatchStream {
        let batches = self.host.scan(request, self.counters.clone());
        let (remainder, schema) = (self.split.remainder.clone(), TableProvider::schema(self));
        let is_trivial = remainder.is_trivial();
        let apply = move |batch: RecordBatch| {
            let is_slight = is_trivial || batch.num_rows() <= INLINE_ROWS_MAX;
            let (remainder, schema) = (remainder.clone(), schema.clone());
            let work = move || Ok(remainder.apply(&batch, &schema)?);
            if is_slight {
                future::ready(work()).boxed()
            } else {
                let task = AbortOnDropHandle::new(tokio::spawn(async move { work() }));
                task.map(|outcome| outcome?).boxed()
            }
        };
        let batches =
            batches
                .map_ok(apply)
                .try_buffer_unordered(if is_trivial { 1 } else { self.cores });
        batches
            .try_filter(|batch| future::ready(batch.num_rows() > 0))
            .boxed()
    }
}

/// Moves the first half of an aggregation into the leaf below it. It must run before the rules that
/// rearrange the halves.
#[derive(Debug)]
pub(super) struct AggregateInLeaf;

impl PhysicalOptimizerRule for AggregateInLeaf {
    fn name(&self) -> &str {
        "aggregate_in_leaf"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let absorb = |step: &Arc<dyn ExecutionPlan>| {
            let operator = step
                .downcast_ref::<AggregateExec>()
                .filter(|it| *it.mode() == AggregateMode::Partial)?;
            let leaf: &Leaf = operator.input().downcast_ref()?;
            let split = leaf
                .aggregating
                .clone()
                .filter(|it| it.remainder.fits(&step.schema()))?;
            Some(Arc::new(
                Leaf::new(
                    leaf.host.clone(),
                    leaf.cores,
                    step.schema(),
                    split,
                    None,
                    leaf.rows,
                )
                .sliced(leaf.slicing.clone()),
            ))
        };
        let absorbed = plan.transform_up(|step| {
            Ok(absorb(&step).map_or(Transformed::no(step), |leaf| Transformed::yes(leaf)))
        });
        Ok(absorbed?.data)
    }
}

#[async_trait]
impl TableProvider for Leaf {
    fn schema(&self) -> SchemaRef {
        self.properties.eq_properties.schema().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        session: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (config, request) = (session.config(), &self.split.request);
        let is_sliced = config.get_extension::<MayShuffle>().is_some() && request.limit.is_none();
        let slicing = is_sliced.then(|| Slicing {
            partitions: config.target_partitions(),
            cuts: self.host.time_cuts(request),
        });
        Ok(Arc::new(self.clone().sliced(slicing)))
    }
}

impl ExecutionPlan for Leaf {
    fn name(&self) -> &str {
        "Scan"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = match &self.slicing {
            Some(Slicing { cuts, partitions }) => {
                // It would get only what the others have left.
                if self.runs.fetch_add(1, Relaxed) >= *partitions {
                    return internal_err!("a partition of a sliced scan was run twice");
                }
                self.batches_of_slice(cuts, &DistributedTaskContext::from_ctx(&context))
            }
            None => self.batches(),
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(
            TableProvider::schema(self),
            batches.err_into(),
        )))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.counters.metrics())
    }

    /// Enough for a join to build its table from the smaller side.
    fn partition_statistics(&self, _: Option<usize>) -> Result<Arc<Statistics>> {
        let unknown = Statistics::new_unknown(&TableProvider::schema(self));
        Ok(Arc::new(
            unknown.with_num_rows(Precision::Inexact(self.rows as usize)),
        ))
    }
}

impl DisplayAs for Leaf {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}

impl fmt::Debug for Leaf {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let is_grouped = matches!(self.split.request.output, Output::Groups { .. });
        write!(
            formatter,
            "Scan: {}{}",
            self.split.request,
            if is_grouped { ", aggregating" } else { "" }
        )?;
        self.split
            .remainder
            .filters
            .iter()
            .try_for_each(|filter| write!(formatter, ", then {filter}"))
    }
}
