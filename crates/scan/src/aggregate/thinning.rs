//! Merges the states of percentiles, and keeps of each only the values at the ranks that will be read.
//!
//! A day's latency of 3,000 services is tens of megabytes of states, and 5 MB once they are merged. A worker
//! of SQL would need a process of its own for that. With three ranks, it is sent 60 kB.

use std::sync::Arc;

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::SchemaRef,
};
use datafusion::physical_plan::aggregates::{
    group_values::{GroupValues, new_group_values},
    order::GroupOrdering,
};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use stratum_plan::{Measure, Output, Scalar, ScanRequest};

use super::{Operators, deduplicate::empty_states, percentile_states::PercentileStates};
use crate::{Execution, Result, Threshold, producer::produce};

type States = BoxStream<'static, Result<RecordBatch>>;

/// Beyond this, the groups are left to an operator that can spill.
const BYTES_MAX: Threshold = Threshold::new(128 << 20);
/// So many are merged for one wait for a core.
const BATCHES_AT_ONCE_MAX: Threshold = Threshold::new(16);

struct Merger {
    schema: SchemaRef,
    key_count: usize,
    groups: Box<dyn GroupValues>,
    arguments: Vec<Argument>,
}

/// The percentiles of one value all have the same states, which are merged once.
struct Argument {
    of: Scalar,
    columns: Vec<usize>,
    states: PercentileStates,
}

/// Takes all the partial results of a request. Gives some that have the same answer at its
/// [`ScanRequest::ranks_read`].
pub fn thinned(query: &Arc<Execution>, request: &ScanRequest, states: States) -> States {
    if request.ranks_read.is_empty() || request.output.parts().0.is_empty() {
        return states;
    }
    let (output, mut ranks) = (request.output.clone(), request.ranks_read.clone());
    ranks.push(1.0);
    ranks.sort_by(f64::total_cmp);
    produce(&query.clone(), {
        let query = query.clone();
        |results| async move {
            let (mut merger, memory) = (Merger::new(&output)?, query.reserve("percentiles"));
            let (mut states, mut fits) = (states.fuse(), true);
            // The receiver is dropped only with this task.
            let send = async |batch| drop(results.send(batch).await);
            while fits
                && let Some(batches) = states
                    .by_ref()
                    .ready_chunks(BATCHES_AT_ONCE_MAX.get())
                    .next()
                    .await
            {
                let permit = query.cpu_permit().await;
                let others = batches.into_iter().map(|it| merger.take_percentiles(&it?));
                let others = others.collect::<Result<Vec<_>>>()?;
                drop(permit);
                for batch in others.into_iter().flatten() {
                    send(batch).await;
                }
                for Argument { states, .. } in &mut merger.arguments {
                    states.merge_if_large(&query).await?;
                }
                let bytes = merger.memory_bytes();
                fits = bytes <= BYTES_MAX.get() && memory.try_resize(bytes).is_ok();
            }
            let merged = merger.finish(&query, fits.then(|| ranks.into())).await?;
            drop(memory);
            if let Some(merged) = merged {
                send(merged).await;
            }
            while let Some(batch) = states.try_next().await? {
                send(batch).await;
            }
            Ok(())
        }
    })
}

/// Takes the percentiles out of partial results, and gives one batch that has them for each group. The other
/// measures stay. Nothing is taken if there are no keys.
pub(crate) async fn merge_percentiles(
    query: &Execution,
    output: &Output,
    batches: &mut Vec<RecordBatch>,
) -> Result<Option<RecordBatch>> {
    let (keys, measures) = output.parts();
    if keys.is_empty() || !(measures.iter()).any(|it| matches!(it, Measure::Percentile(..))) {
        return Ok(None);
    }
    let (mut merger, memory) = (Merger::new(output)?, query.reserve("percentiles"));
    for batch in std::mem::take(batches) {
        batches.extend(merger.take_percentiles(&batch)?);
        memory.try_resize(merger.memory_bytes())?;
    }
    merger.finish(query, None).await
}

impl Merger {
    fn new(output: &Output) -> Result<Self> {
        let (operators, (keys, measures)) = (Operators::new(output)?, output.parts());
        let of_keys = operators.states.project(&Vec::from_iter(0..keys.len()))?;
        let mut arguments = Vec::<Argument>::new();
        for (measure, place) in measures.iter().zip(&operators.places) {
            let Measure::Percentile(of, _) = measure else {
                continue;
            };
            match arguments.iter_mut().find(|it| it.of == *of) {
                Some(same) => same.columns.push(place.start),
                None => arguments.push(Argument {
                    of: of.clone(),
                    columns: vec![place.start],
                    states: PercentileStates::default(),
                }),
            }
        }
        Ok(Self {
            key_count: keys.len(),
            groups: new_group_values(of_keys.into(), &GroupOrdering::None)?,
            arguments,
            schema: operators.states,
        })
    }

    /// Returns the states of the other measures, if there are any.
    fn take_percentiles(&mut self, states: &RecordBatch) -> Result<Option<RecordBatch>> {
        let (mut columns, mut groups) = (states.columns().to_vec(), Vec::new());
        self.groups
            .intern(&columns[..self.key_count], &mut groups)?;
        let mut others = columns.len() - self.key_count;
        for argument in &mut self.arguments {
            let own = states.column(argument.columns[0]).as_binary::<i32>();
            for (state, &group) in own.iter().zip(&groups) {
                argument.states.push(group, state.unwrap_or_default());
            }
            for &place in &argument.columns {
                columns[place] = empty_states(self.schema.field(place), groups.len());
            }
            others -= argument.columns.len();
        }
        let others = (others > 0).then(|| RecordBatch::try_new(self.schema.clone(), columns));
        Ok(others.transpose()?)
    }

    fn memory_bytes(&self) -> usize {
        let each = self.arguments.iter().map(|it| it.states.memory_bytes());
        self.groups.size() + each.sum::<usize>()
    }

    /// With `ranks`, it keeps only the values at those. `None` if there are no groups.
    async fn finish(
        mut self,
        query: &Execution,
        ranks: Option<Arc<[f64]>>,
    ) -> Result<Option<RecordBatch>> {
        let count = self.groups.len();
        if count == 0 {
            return Ok(None);
        }
        let mut columns = self.groups.emit(datafusion::logical_expr::EmitTo::All)?;
        let others = self.schema.fields().iter().skip(self.key_count);
        columns.extend(others.map(|field| empty_states(field, count)));
        for mut argument in self.arguments {
            argument.states.merge(query, ranks.clone()).await?;
            let merged = argument.states.to_array();
            (argument.columns.iter()).for_each(|&place| columns[place] = merged.clone());
        }
        Ok(Some(RecordBatch::try_new(self.schema, columns)?))
    }
}
