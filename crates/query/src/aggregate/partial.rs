//! Aggregates the rows of one morsel: by counting, or else by DataFusion's own first half of the
//! aggregation.

use std::sync::Arc;

use arrow::{
    array::RecordBatch,
    compute::concat_batches,
    datatypes::{DataType, SchemaRef},
};
use datafusion::{
    datasource::memory::MemorySourceConfig,
    execution::TaskContext,
    physical_plan::{ExecutionPlan, aggregates::AggregateExec, collect},
};
use stratum_format::Column;
use tokio::sync::mpsc;

use super::{
    Shape,
    shape::{Countable, Function},
    weighted::Weighted,
};
use crate::{
    aggregate_cache::AggregateCache,
    error::Result,
    execution::Execution,
    scan::{Morsel, Output, Projection, Selected},
    table::compacted,
};

pub(crate) struct Partial {
    pub(super) shape: Arc<Shape>,
    input: Arc<Projection>,
    /// Run again for each morsel, over another input.
    operator: Arc<AggregateExec>,
    context: Arc<TaskContext>,
}

impl Partial {
    pub fn new(
        shape: Arc<Shape>,
        input: Arc<Projection>,
        operator: Arc<AggregateExec>,
        context: Arc<TaskContext>,
    ) -> Self {
        Self {
            shape,
            input,
            operator,
            context,
        }
    }

    /// The keys, then the states.
    pub fn schema(&self) -> SchemaRef {
        self.operator.schema()
    }

    pub(super) fn countable(&self) -> Option<&Countable> {
        let (countable, schema) = (self.shape.countable.as_ref()?, self.schema());
        let states = &schema.fields()[countable.keys.len()..];
        // A sum of floats would round otherwise, if made by multiplying.
        let is_exact = (countable.measures.iter().zip(states)).all(|(measure, state)| {
            !matches!(measure.function, Function::Sum) || *state.data_type() == DataType::Int64
        });
        (is_exact && states.len() == countable.measures.len()).then_some(countable)
    }

    /// Where the states of a morsel are cached, if they can be.
    fn place<'a>(
        &self,
        query: &'a Execution,
        morsel: &Morsel,
    ) -> Option<(&'a AggregateCache, u128)> {
        let memory = query.resources.aggregate_cache.as_ref()?;
        Some((
            memory,
            memory.key(self.shape.fingerprint, morsel.identity()?),
        ))
    }

    async fn aggregate(&self, morsel: Morsel) -> Result<RecordBatch> {
        let query = morsel.scan().query.clone();
        let mut fetched = morsel.fetch(self.input.columns()).await?;
        // One CPU permit for it all, or every morsel in flight could be left waiting with its rows
        // decoded.
        let _permit = query.cpu_permit().await;
        let (mut states, mut uncounted) = (Vec::new(), Vec::new());
        while let Some(mut rows) = fetched.next()? {
            match self.count(&mut rows) {
                Some(counted) => states.push(counted),
                None => uncounted.push(self.input.project(&mut rows)?),
            }
        }
        if !uncounted.is_empty() {
            states.extend(self.by_datafusion(uncounted).await?);
        }
        Ok(compacted(&concat_batches(&self.schema(), &states)?)?)
    }

    /// Gives up on an error too: it may be in an argument of a row that its measure's `FILTER`
    /// leaves out.
    fn count(&self, rows: &mut Selected) -> Option<RecordBatch> {
        let countable = self.countable()?;
        let states = Weighted::of_rows(rows, &countable.columns)
            .ok()??
            .states(countable)
            .ok()?;
        RecordBatch::try_new(self.schema(), states).ok()
    }

    async fn by_datafusion(&self, batches: Vec<RecordBatch>) -> Result<Vec<RecordBatch>> {
        let operator = &self.operator;
        let rows = MemorySourceConfig::try_new_exec(&[batches], self.input.schema().clone(), None)?;
        let operator = AggregateExec::try_new(
            *operator.mode(),
            operator.group_expr().clone(),
            operator.aggr_expr().to_vec(),
            operator.filter_expr().to_vec(),
            rows,
            operator.input_schema(),
        )?;
        Ok(collect(Arc::new(operator), self.context.clone()).await?)
    }
}

impl Output for Partial {
    type Item = RecordBatch;

    fn columns(&self) -> &[Column] {
        self.input.columns()
    }

    async fn deliver(&self, morsel: Morsel, results: &mpsc::Sender<RecordBatch>) -> Result<()> {
        let (scan, groups) = (morsel.scan().clone(), morsel.group_count());
        let states = match self.place(&scan.query, &morsel) {
            None => self.aggregate(morsel).await?,
            Some((memory, key)) => {
                let (states, was_cached) =
                    memory.get_or_compute(key, self.aggregate(morsel)).await?;
                scan.steps
                    .row_groups_from_cache
                    .add(if was_cached { groups } else { 0 });
                // Another query may have named its columns otherwise.
                RecordBatch::try_new(self.schema(), states.columns().to_vec())?
            }
        };
        if states.num_rows() > 0 {
            let _ = results.send(states).await;
        }
        Ok(())
    }

    fn has_cached(&self, morsel: &Morsel) -> bool {
        self.place(&morsel.scan().query, morsel)
            .is_some_and(|(memory, key)| memory.has(key))
    }

    fn is_worth_sending(&self, _: &Morsel) -> bool {
        true
    }

    /// They are cached here as well, so that a refresh asks nobody.
    fn adopt(&self, morsel: &Morsel, states: Vec<RecordBatch>) -> Result<Vec<RecordBatch>> {
        if let Some((memory, key)) = self.place(&morsel.scan().query, morsel) {
            memory.insert(key, concat_batches(&self.schema(), &states)?)?;
        }
        Ok(states)
    }
}
