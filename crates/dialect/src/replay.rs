//! An operator that runs its input once, however often it is run itself.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use arrow::array::RecordBatch;
use datafusion::{
    common::{DataFusionError, Result, resources_err, tree_node::TreeNodeRecursion},
    execution::{
        SendableRecordBatchStream, SpillFile, TaskContext,
        memory_pool::{MemoryConsumer, MemoryReservation},
    },
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, SpillManager,
        execute_stream,
        metrics::{ExecutionPlanMetricsSet, SpillMetrics},
        stream::RecordBatchStreamAdapter,
    },
};
use futures::{
    FutureExt, StreamExt, TryFutureExt, TryStreamExt,
    future::{BoxFuture, Shared},
    stream,
};

/// What a recording holds beyond this goes to a file.
const HELD_BYTES_MAX: usize = 8 << 20;

/// The rows of an input, from when it is first run.
pub type Recording = std::sync::OnceLock<Shared<BoxFuture<'static, Recorded>>>;
type Recorded = Result<Arc<Rows>, Arc<DataFusionError>>;

pub struct Rows {
    first: Vec<RecordBatch>,
    _memory: MemoryReservation,
    rest: Option<Arc<dyn SpillFile>>,
    files: SpillManager,
}

/// What a second run gives.
#[derive(Clone)]
pub enum Replay {
    /// It fails for want of memory.
    Never,
    /// The rows of the first, within one round of a recursion.
    Own(Arc<Recording>),
    /// The rows of the first run of any operator that has this recording.
    Shared(Arc<Recording>),
}

/// It has one partition.
pub struct ReplayExec {
    input: Arc<dyn ExecutionPlan>,
    replay: Replay,
    has_run: AtomicBool,
    properties: Arc<PlanProperties>,
}

impl ReplayExec {
    pub fn over(input: Arc<dyn ExecutionPlan>, replay: Replay) -> Arc<dyn ExecutionPlan> {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(1),
            input.properties().emission_type,
            input.properties().boundedness,
        );
        Arc::new(Self {
            input,
            replay,
            has_run: false.into(),
            properties: Arc::new(properties),
        })
    }
}

async fn record(input: Arc<dyn ExecutionPlan>, context: Arc<TaskContext>) -> Result<Arc<Rows>> {
    let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
    let files = SpillManager::new(context.runtime_env(), metrics, input.schema());
    let memory = MemoryConsumer::new("Replay").register(context.memory_pool());
    let (mut first, mut file) = (Vec::new(), None);
    let rows_max = context.session_config().batch_size();
    let mut batches = execute_stream(input, context)?;
    while let Some(batch) = batches.try_next().await? {
        let bytes = batch.get_array_memory_size();
        let fits = || memory.size() + bytes <= HELD_BYTES_MAX && memory.try_grow(bytes).is_ok();
        let file = match &mut file {
            Some(file) => file,
            None if fits() => {
                first.push(batch);
                continue;
            }
            None => file.insert(files.create_in_progress_file("a replay")?),
        };
        // Whoever reads it holds a few batches at once, and a scan's can be very large.
        for start in (0..batch.num_rows()).step_by(rows_max) {
            file.append_batch(&batch.slice(start, rows_max.min(batch.num_rows() - start)))?;
        }
    }
    Ok(Arc::new(Rows {
        first,
        _memory: memory,
        rest: file.map_or(Ok(None), |mut file| file.finish())?,
        files,
    }))
}

impl ExecutionPlan for ReplayExec {
    fn name(&self) -> &str {
        match self.replay {
            Replay::Never => "RunOnceExec",
            _ => "ReplayExec",
        }
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.remove(0), self.replay.clone()))
    }

    fn reset_state(self: Arc<Self>) -> Result<Arc<dyn ExecutionPlan>> {
        let replay = match &self.replay {
            Replay::Own(_) => Replay::Own(Arc::default()),
            other => other.clone(),
        };
        Ok(Self::over(self.input.clone(), replay))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let input = self.input.clone();
        let (Replay::Own(recording) | Replay::Shared(recording)) = &self.replay else {
            return match self.has_run.swap(true, Relaxed) {
                false => execute_stream(input, context),
                true => resources_err!("the input of a join does not fit in memory"),
            };
        };
        let start = || record(input, context).map_err(Arc::new).boxed().shared();
        let rows = recording.get_or_init(start).clone();
        let batches = rows.map(|rows| {
            let rows = rows.map_err(DataFusionError::Shared)?;
            let read = |file| rows.files.read_spill_as_stream(file, None);
            let rest = rows.rest.clone().map(read).transpose()?;
            let first = stream::iter(rows.first.clone()).map(Ok);
            Result::<_>::Ok(first.chain(stream::iter(rest).flatten()))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(
            self.schema(),
            batches.try_flatten_stream(),
        )))
    }
}

impl DisplayAs for ReplayExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}

impl fmt::Debug for ReplayExec {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}
