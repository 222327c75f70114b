//! From a scan's partial results to the request's answer: merge the groups, sort, and cut.
//!
//! These are DataFusion's operators, put together by hand. They spill to disk if they must.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    datatypes::SchemaRef,
};
use datafusion::{
    execution::{SendableRecordBatchStream, TaskContext},
    physical_expr::{LexOrdering, PhysicalSortExpr, expressions::Column},
    physical_plan::{
        ExecutionPlan,
        aggregates::AggregateMode,
        limit::GlobalLimitExec,
        sorts::sort::SortExec,
        stream::RecordBatchStreamAdapter,
        streaming::{PartitionStream, StreamingTableExec},
    },
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use stratum_plan::{Output, ScanRequest, SortKey};

use crate::{
    aggregate::{Operators, deduplicated, merge_percentiles},
    compacted,
    error::Result,
    execution::Execution,
};

/// An answer that is made as it is read. It is whole only if the stream ends without an error.
pub struct Batches {
    pub schema: SchemaRef,
    pub stream: BoxStream<'static, Result<RecordBatch>>,
}

/// The answer to `request`, if `partial_results` are all of its scan's. If they are only some, it
/// is the answer over the rows that those stand for.
pub fn finish(
    query: &Execution,
    request: &ScanRequest,
    partial_results: BoxStream<'static, Result<RecordBatch>>,
) -> Result<Batches> {
    request.check()?;
    let schema = Arc::new(request.schema());
    let mut plan = match request.output {
        Output::Rows(_) => Source::of(schema.clone(), partial_results)?,
        Output::Groups { .. } => {
            let (operators, states) = deduplicated(query, &request.output, partial_results)?;
            operators.over(states, AggregateMode::Final)?
        }
    };
    let sort_key = |key: &SortKey| {
        let column = Column::new(plan.schema().field(key.column).name(), key.column);
        PhysicalSortExpr::new(Arc::new(column), crate::page::options(key))
    };
    let order = LexOrdering::new(request.order.iter().map(sort_key));
    // DataFusion's top-k cannot keep no rows.
    if let Some(order) = order.filter(|_| request.limit != Some(0)) {
        plan = Arc::new(SortExec::new(order, plan).with_fetch(request.limit));
    } else if request.limit.is_some() {
        plan = Arc::new(GlobalLimitExec::new(plan, 0, request.limit));
    }
    let named = schema.clone();
    let stream = plan.execute(0, query.operators.clone())?.map(move |batch| {
        let (_, columns, rows) = batch?.into_parts();
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(
            named.clone(),
            columns,
            &options,
        )?)
    });
    Ok(Batches {
        schema,
        stream: stream.boxed(),
    })
}

/// Partial results that give the same answer as these, in less room if they can: with each group
/// once, and once more for its percentiles, or with only the rows that are within the limit.
pub async fn condense(
    query: &Execution,
    request: &ScanRequest,
    mut partial_results: Vec<RecordBatch>,
) -> Result<Vec<RecordBatch>> {
    let percentiles = merge_percentiles(query, &request.output, &mut partial_results).await?;
    let batches = stream::iter(partial_results).map(Ok).boxed();
    let condensed = match request.output {
        Output::Rows(_) => finish(query, request, batches)?.stream,
        Output::Groups { .. } => {
            let operators = Operators::new(&request.output)?;
            let merged = operators.over(batches, AggregateMode::PartialReduce)?;
            merged
                .execute(0, query.operators.clone())?
                .err_into()
                .boxed()
        }
    };
    condensed
        .chain(stream::iter(percentiles).map(Ok))
        .map(|batch| Ok(compacted(&batch?)?))
        .try_collect()
        .await
}

/// A stream as the first step of a plan, which can therefore be run only once.
pub(crate) struct Source(
    SchemaRef,
    Mutex<Option<BoxStream<'static, Result<RecordBatch>>>>,
);

impl Source {
    pub fn of(
        schema: SchemaRef,
        batches: BoxStream<'static, Result<RecordBatch>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let source = Arc::new(Self(schema.clone(), Mutex::new(Some(batches))));
        Ok(Arc::new(StreamingTableExec::try_new(
            schema,
            vec![source],
            None,
            [],
            false,
            None,
        )?))
    }
}

impl PartitionStream for Source {
    fn schema(&self) -> &SchemaRef {
        &self.0
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = self.1.lock().take().expect("the plan is run once");
        // An operator never yields while its input is ready.
        let batches = batches.inspect(|_| stratum_memory::checkpoint());
        Box::pin(RecordBatchStreamAdapter::new(
            self.0.clone(),
            batches.err_into(),
        ))
    }
}

impl std::fmt::Debug for Source {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Source")
    }
}
