//! A request's measures, as DataFusion's aggregation operator in its two halves.
//!
//! The first half turns rows into partial states, and the second merges states into the answer. A
//! state is laid out as DataFusion's own for the same function, so SQL's second half takes ours.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{Field, Fields, Schema, SchemaRef},
};
use datafusion::{
    functions_aggregate::count,
    physical_expr::{
        PhysicalExpr,
        aggregate::{AggregateExprBuilder, AggregateFunctionExpr},
        expressions::{Column, lit},
    },
    physical_plan::{
        ExecutionPlan,
        aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy},
    },
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_plan::{Measure, Output, ScanRequest};

use crate::{error::Result, finish::Source, slices};

/// The operator copies all of a batch before it asks for the memory, and cannot be stopped meanwhile.
pub(super) const SLICE_BYTES_MAX: usize = 2 << 20;

pub(crate) struct Operators {
    /// Of what the first half takes: a column for each of [`Output::scalars`].
    pub input: SchemaRef,
    /// Of what it gives: the keys, then the states.
    pub states: SchemaRef,
    /// The columns of each measure's state.
    pub places: Vec<Range<usize>>,
    keys: PhysicalGroupBy,
    calls: Vec<Arc<AggregateFunctionExpr>>,
}

/// The schema of the partial results of a request for groups, and the columns that each measure
/// has in it. The keys come first. A count, a sum, a least and a greatest value are one column, of
/// the type that they have in the answer. Only a sum is wider: one of integers is a [`super::WIDE_INTEGER`],
/// and one of floats is bytes.
pub fn state_schema(request: &ScanRequest) -> Result<(SchemaRef, Vec<Range<usize>>)> {
    Operators::new(&request.output).map(|operators| (operators.states, operators.places))
}

impl Operators {
    pub fn new(output: &Output) -> Result<Self> {
        let name = |place: usize| format!("#{place}");
        let column = |place| Arc::new(Column::new(&name(place), place)) as Arc<dyn PhysicalExpr>;
        let fields = output.scalars().enumerate();
        let fields = fields.map(|(place, it)| Field::new(name(place), it.data_type(), true));
        let input = Arc::new(Schema::new(fields.collect::<Fields>()));

        let (keys, measures) = output.parts();
        let (mut states, mut arguments) = (input.fields()[..keys.len()].to_vec(), keys.len()..);
        let (mut calls, mut places) = (Vec::new(), Vec::new());
        for (number, measure) in measures.iter().enumerate() {
            let argument = measure.argument().and_then(|_| arguments.next());
            let call = call(measure, argument.map_or_else(|| lit(1i64), column));
            let call = call
                .schema(input.clone())
                .alias(format!("measure {number}"))
                .build()?;
            let start = states.len();
            states.extend(call.state_fields()?);
            places.push(start..states.len());
            calls.push(Arc::new(call));
        }
        let keys = (0..keys.len())
            .map(|place| (column(place), name(place)))
            .collect();
        let (keys, states) = (
            PhysicalGroupBy::new_single(keys),
            Arc::new(Schema::new(states)),
        );
        Ok(Self {
            input,
            states,
            places,
            keys,
            calls,
        })
    }

    /// The half that `mode` names, over `input`.
    pub fn over(
        &self,
        input: BoxStream<'static, Result<RecordBatch>>,
        mode: AggregateMode,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let schema = match mode {
            AggregateMode::Partial => &self.input,
            _ => &self.states,
        };
        let input = input.map_ok(|batch| stream::iter(slices(batch, SLICE_BYTES_MAX)).map(Ok));
        let input = Source::of(schema.clone(), input.try_flatten().boxed())?;
        let (keys, calls) = (self.keys.clone(), self.calls.clone());
        let filters = vec![None; calls.len()];
        Ok(Arc::new(AggregateExec::try_new(
            mode,
            keys,
            calls,
            filters,
            input,
            self.input.clone(),
        )?))
    }
}

fn call(measure: &Measure, argument: Arc<dyn PhysicalExpr>) -> AggregateExprBuilder {
    let of = |function| AggregateExprBuilder::new(function, vec![argument.clone()]);
    match measure {
        Measure::CountRows | Measure::Count(_) => of(count::count_udaf()),
        Measure::CountDistinct(_) => of(super::count_function()).distinct(),
        Measure::Sum(_) => of(super::sum_function()),
        Measure::Min(_) => of(super::min_function()),
        Measure::Max(_) => of(super::max_function()),
        Measure::Average(_) => of(super::average_function().into()),
        Measure::Percentile(_, rank) => AggregateExprBuilder::new(
            super::percentile_function(),
            vec![argument.clone(), lit(*rank)],
        ),
    }
}
