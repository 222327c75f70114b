//! Merges the states of percentiles, and keeps of each only the values at the ranks that will be read.
//!
//! A day's latency of 3,000 services is tens of megabytes of states, and 5 MB once they are merged. A worker
//! of SQL would need a process of its own for that. With three ranks, it is sent 60 kB.
//!
//! The count of each value that is dropped moves to the next that is kept. So the total stays, and so does
//! the count up to each kept value, which is all that a percentile at its rank depends on.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::SchemaRef,
};
use datafusion::physical_plan::aggregates::{
    group_values::{GroupValues, new_group_values},
    order::GroupOrdering,
};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use stratum_plan::{Measure, Output, ScanRequest};

use super::{
    Operators,
    deduplicate::empty_states,
    percentile::{Histograms, states_of},
};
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
    /// For each percentile, with its column.
    histograms: Vec<(usize, Histograms)>,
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
                let bytes = merger.memory_bytes();
                fits = bytes <= BYTES_MAX.get() && memory.try_resize(bytes).is_ok();
            }
            let permit = query.cpu_permit().await;
            let merged = merger.finish(fits.then_some(&ranks))?;
            drop((permit, memory));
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

impl Merger {
    fn new(output: &Output) -> Result<Self> {
        let (operators, (keys, measures)) = (Operators::new(output)?, output.parts());
        let of_keys = operators.states.project(&Vec::from_iter(0..keys.len()))?;
        let places = measures.iter().zip(&operators.places);
        let places = places.filter(|it| matches!(it.0, Measure::Percentile(..)));
        Ok(Self {
            key_count: keys.len(),
            groups: new_group_values(of_keys.into(), &GroupOrdering::None)?,
            histograms: Vec::from_iter(places.map(|it| (it.1.start, Histograms::default()))),
            schema: operators.states,
        })
    }

    /// Returns the states of the other measures, if there are any.
    fn take_percentiles(&mut self, states: &RecordBatch) -> Result<Option<RecordBatch>> {
        let (mut columns, mut groups) = (states.columns().to_vec(), Vec::new());
        self.groups
            .intern(&columns[..self.key_count], &mut groups)?;
        for (place, histograms) in &mut self.histograms {
            histograms.grow_to(self.groups.len());
            histograms.merge(&columns[*place], groups.iter().copied());
            columns[*place] = empty_states(self.schema.field(*place), groups.len());
        }
        let has_others = self.key_count + self.histograms.len() < columns.len();
        let others = has_others.then(|| RecordBatch::try_new(self.schema.clone(), columns));
        Ok(others.transpose()?)
    }

    fn memory_bytes(&self) -> usize {
        let each = self.histograms.iter().map(|it| it.1.memory_bytes());
        self.groups.size() + each.sum::<usize>()
    }

    /// With `ranks`, it keeps only the values at those. `None` if there are no groups.
    fn finish(mut self, ranks: Option<&[f64]>) -> Result<Option<RecordBatch>> {
        let count = self.groups.len();
        if count == 0 {
            return Ok(None);
        }
        let mut columns = self.groups.emit(datafusion::logical_expr::EmitTo::All)?;
        let others = self.schema.fields().iter().skip(self.key_count);
        columns.extend(others.map(|field| empty_states(field, count)));
        for (place, all) in &self.histograms {
            columns[*place] = ranks.map_or_else(|| all.states(), |it| thin_states(all, it));
        }
        Ok(Some(RecordBatch::try_new(self.schema, columns)?))
    }
}

/// `ranks` are in order, and end with 1.
fn thin_states(histograms: &Histograms, ranks: &[f64]) -> ArrayRef {
    states_of(histograms.iter().map(|histogram| {
        let (kept, mut before) = (histogram.at_ranks(ranks, false).unwrap_or_default(), 0);
        let own = move |(value, so_far)| (value, so_far - std::mem::replace(&mut before, so_far));
        kept.into_iter().map(own).filter(|it| it.1 > 0)
    }))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::{super::histogram::Rounded, *};

    proptest! {
        #[test]
        fn a_thin_state_has_the_same_values_at_its_ranks(
            rows in prop::collection::vec((-50..3_000, 1..9u64), 0..300),
            percents in prop::collection::btree_set(0..=100u8, 1..5),
        ) {
            let ranks = Vec::from_iter(percents.iter().map(|&it| f64::from(it) / 100.0).chain([1.0]));
            let [mut whole, mut thin] = [(); 2].map(|()| Histograms::default());
            whole.grow_to(1);
            thin.grow_to(1);
            for (halves, count) in rows {
                whole.add(0, Rounded::of(f64::from(halves) / 2.0), count);
            }
            thin.merge(&thin_states(&whole, &ranks), 0..1);
            let values = |all: &Histograms| {
                let found = all.iter().flat_map(|it| it.at_ranks(&ranks, false)).flatten();
                Vec::from_iter(found.map(|it| it.0.value()))
            };
            prop_assert_eq!(values(&thin), values(&whole));
            prop_assert!(thin.iter().flat_map(|it| it.counts()).count() <= ranks.len());
        }
    }
}
