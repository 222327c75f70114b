//! Splits what stands over one table into a `ScanRequest`, and a remainder that the leaf works out.
//!
//! For rows, the request has the filters that are on the closed list, and asks for the inputs of
//! the others and of the outputs. For an aggregation, the same inputs become keys to group by:
//!
//! ```text
//! SELECT upper(service), sum(length(level)) FROM logs WHERE host = 'a' AND reverse(level) < 'N'
//!
//! request     WHERE host = 'a' GROUP BY level, service, with count(*) as n
//! remainder   WHERE reverse(level) < 'N', then upper(service) and length(level) * n
//! ```
//!
//! So rollups, cached aggregates and peers serve SQL however it is phrased, and run none of it.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{AsArray, RecordBatch, RecordBatchOptions},
    compute::filter_record_batch,
    datatypes::{DataType, Fields, Schema, SchemaRef},
};
use datafusion::{
    common::{DFSchema, Result, ScalarValue},
    logical_expr::{
        Expr, ExprSchemable, cast, execution_props::ExecutionProps, expr::AggregateFunction, lit,
        when,
    },
    physical_expr::{PhysicalExpr, create_physical_expr, expressions},
};
use stratum_format::Storage;
use stratum_model::{Signal, TimeRange};
use stratum_plan::{
    Column, Fixed, Measure, Output, Predicate, Scalar, ScanRequest, SortKey, table,
};
use stratum_scan::{WIDE_INTEGER, compacted, state_schema};

use crate::{
    pipeline::{Aggregation, Pipeline},
    pushdown::{self, Inputs, input},
};

/// A request, and what turns the batches of its scan into those that DataFusion expects.
#[derive(Clone)]
pub(crate) struct Split {
    pub request: ScanRequest,
    pub remainder: Arc<Remainder>,
}

/// The filters and the outputs that a scan cannot work out, over the columns that it yields.
pub(crate) struct Remainder {
    /// One after another, so that each sees only the rows that those before it passed.
    pub filters: Vec<Arc<dyn PhysicalExpr>>,
    pub outputs: Vec<Arc<dyn PhysicalExpr>>,
    pub input: SchemaRef,
}

/// An `ORDER BY` and a `LIMIT`, as far as a scan can use them.
#[derive(Clone, Copy)]
pub(crate) struct First {
    pub rows: usize,
    pub by: Fixed,
    pub descending: bool,
    pub null_is_least: bool,
}

/// A pipeline whose filters have been sorted out.
pub(crate) struct Filtered<'a> {
    /// It has no columns yet.
    pub request: ScanRequest,
    /// Over `inputs`.
    filters: Vec<Expr>,
    inputs: Inputs<'a>,
    table: &'a DFSchema,
    props: &'a ExecutionProps,
}

impl<'a> Filtered<'a> {
    pub fn new(pipeline: &Pipeline, props: &'a ExecutionProps) -> Result<Self> {
        let (signal, mut times) = (pipeline.signal, TimeRange::ALL);
        let table = table_schema(signal);
        let (mut inputs, mut filters, mut tests) = (Inputs::new(signal, table), vec![], vec![]);
        for filter in &pipeline.filters {
            let test = pushdown::predicate(signal, filter);
            if test.is_none() {
                filters.push(inputs.restate(filter)?);
            }
            let test = test.unwrap_or_else(|| pushdown::implied(signal, filter));
            for test in test.conjuncts() {
                match test.exact_times() {
                    Some(bound) => times = times.intersection(bound),
                    None => tests.push(test.clone()),
                }
            }
        }
        let request = ScanRequest::new(signal, times, Predicate::all(tests), Output::Rows(vec![]));
        Ok(Self {
            request,
            filters,
            inputs,
            table,
            props,
        })
    }

    /// How many filters the scan does not apply.
    pub fn filters_left(&self) -> usize {
        self.filters.len()
    }

    /// One that yields the `outputs`, and then some `internal` columns, which no statement can name.
    pub fn rows(
        &self,
        outputs: &[Expr],
        internal: &[Fixed],
        first: Option<First>,
    ) -> Result<Split> {
        let (mut inputs, mut request) = (self.inputs.clone(), self.request.clone());
        let mut outputs = outputs
            .iter()
            .map(|it| inputs.restate(it))
            .collect::<Result<Vec<_>>>()?;
        outputs.extend(internal.iter().map(|&it| input(inputs.place_of(it.into()))));
        if let Some(first) = first {
            let key = SortKey {
                column: inputs.place_of(first.by.into()),
                descending: first.descending,
                null_is_least: first.null_is_least,
            };
            request = request.ordered_by([key]).limited_to(first.rows);
        }
        request.output = Output::Rows(inputs.scalars);
        let remainder = self.remainder(&request.schema(), &outputs)?;
        Ok(Split { request, remainder })
    }

    /// One that yields the keys and then DataFusion's partial states. `None` if the aggregation
    /// needs the rows themselves.
    pub fn groups(&self, (keys, calls): &Aggregation) -> Result<Option<Split>> {
        let (mut inputs, mut measures, mut states) = (self.inputs.clone(), vec![], vec![]);
        let mut outputs = keys
            .iter()
            .map(|key| inputs.restate(key))
            .collect::<Result<Vec<_>>>()?;
        for call in calls {
            let Some(state) = self.state(call, &mut inputs)? else {
                return Ok(None);
            };
            if !measures.contains(&state.measure) {
                measures.push(state.measure.clone());
            }
            states.push(state);
        }
        // Grouping by a body only to cut it up afterwards would cost more than it saves.
        let is_asked_for = |key: &Scalar| {
            keys.iter()
                .any(|it| inputs.exactly(it).as_ref() == Some(key))
        };
        let is_in_vain = |key: &Scalar| match key.as_column() {
            Some(Column::Whole(_)) => true,
            Some(Column::Fixed(column)) => column.storage() == Storage::Prose && !is_asked_for(key),
            _ => false,
        };
        if inputs.scalars.iter().any(is_in_vain) {
            return Ok(None);
        }
        let is_a_key = |input: &Scalar| {
            let is_it = |key| pushdown::scalar(self.request.signal, key).as_ref() == Some(input);
            keys.iter().any(is_it)
        };
        let ranks_read = ranks_of(calls).filter(|_| inputs.scalars.iter().all(is_a_key));
        if measures.is_empty() && inputs.scalars.is_empty() {
            measures.push(Measure::CountRows);
        }
        let output = Output::Groups {
            keys: inputs.scalars,
            measures: measures.clone(),
        };
        let request = ScanRequest {
            output,
            ranks_read: ranks_read.unwrap_or_default(),
            ..self.request.clone()
        };
        let (schema, places) = state_schema(&request)?;
        for state in states {
            let measure = measures
                .iter()
                .position(|it| *it == state.measure)
                .expect("it was added");
            for place in places[measure].clone() {
                outputs.push(state.expression(input(place))?);
            }
        }
        Ok(Some(Split {
            remainder: self.remainder(&schema, &outputs)?,
            request,
        }))
    }

    /// `None` if no measure serves this call.
    fn state(&self, call: &AggregateFunction, inputs: &mut Inputs) -> Result<Option<State>> {
        let (name, params) = (call.func.name(), &call.params);
        let Some(argument) = params.args.first() else {
            return Ok(None);
        };
        let is_constant = argument.as_literal().is_some_and(|it| !it.is_null());
        let measure = match (
            name,
            params.distinct,
            inputs.exactly(argument),
            &params.args[1..],
        ) {
            ("count", false, _, []) if is_constant => Some(Measure::CountRows),
            ("count", false, Some(of), []) => Some(Measure::Count(of)),
            ("count", true, Some(of), []) => Some(Measure::CountDistinct(of)),
            ("sum", false, Some(of), []) => Some(Measure::Sum(of)),
            ("min", _, Some(of), []) => Some(Measure::Min(of)),
            ("max", _, Some(of), []) => Some(Measure::Max(of)),
            ("avg", false, Some(of), []) => Some(Measure::Average(of)),
            // One state serves every rank, and the second half knows its own.
            ("approx_percentile_cont", false, Some(of), _) => Some(Measure::Percentile(of, 0.5)),
            _ => None,
        };
        let function = match (name, params.distinct, params.args.len()) {
            ("count", false, 1) => Some(Function::Count),
            ("sum", false, 1) => Some(Function::Sum),
            ("min" | "max", _, 1) => Some(Function::Extreme),
            _ => None,
        };
        let measure = measure.filter(|it| it.check(self.request.signal).is_ok());
        let is_exact = || {
            function != Some(Function::Sum)
                || argument
                    .get_type(self.table)
                    .is_ok_and(|it| it == DataType::Int64)
        };
        let (measure, argument) = match (measure, function) {
            (Some(measure), _) if function.is_some() || params.filter.is_none() => (measure, None),
            (None, Some(_)) if is_exact() => (Measure::CountRows, Some(inputs.restate(argument)?)),
            _ => return Ok(None),
        };
        let filter = params
            .filter
            .as_ref()
            .map(|it| inputs.restate(it))
            .transpose()?;
        Ok(Some(State {
            measure,
            function,
            argument,
            filter,
        }))
    }

    fn remainder(&self, yielded: &Schema, outputs: &[Expr]) -> Result<Arc<Remainder>> {
        let fields = yielded.fields().iter().enumerate();
        let fields = fields.map(|(place, it)| it.as_ref().clone().with_name(format!("#{place}")));
        let input = Arc::new(Schema::new(fields.collect::<Fields>()));
        let schema = DFSchema::try_from(input.clone())?;
        let compile = |exprs: &[Expr]| {
            let compile = |it: &Expr| {
                let shrunken = stratum_dialect::shrink_patterns_in(it.clone(), &schema)?;
                create_physical_expr(&shrunken, &schema, self.props, &Default::default())
            };
            exprs.iter().map(compile).collect::<Result<Vec<_>>>()
        };
        Ok(Arc::new(Remainder {
            filters: compile(&self.filters)?,
            outputs: compile(outputs)?,
            input,
        }))
    }
}

/// Those of the percentiles among some calls. `None` if one is no plain number.
fn ranks_of(calls: &[AggregateFunction]) -> Option<Vec<f64>> {
    let percentiles = calls
        .iter()
        .filter(|it| it.func.name() == "approx_percentile_cont");
    let rank = |call: &AggregateFunction| match call.params.args.get(1)?.as_literal()? {
        &ScalarValue::Float64(Some(rank @ 0.0..=1.0)) => Some(rank),
        _ => None,
    };
    percentiles.map(rank).collect()
}

/// How the partial state of one call is made from that of a measure.
struct State {
    measure: Measure,
    function: Option<Function>,
    /// The call's own, if the measure only counts the rows that have each value of it.
    argument: Option<Expr>,
    /// The call's `FILTER`.
    filter: Option<Expr>,
}

/// The aggregates whose state is one value, and can be made from a value and its number of rows.
#[derive(Clone, Copy, PartialEq)]
enum Function {
    Count,
    Sum,
    /// `min` or `max`, to which it does not matter how many rows have a value.
    Extreme,
}

impl State {
    /// `measured` is a column of the measure's state.
    fn expression(&self, measured: Expr) -> Result<Expr> {
        let only_if = |test: Expr, state: Expr| match self.function {
            Some(Function::Count) => when(test, state).otherwise(lit(0i64)),
            _ => when(test, state).end(),
        };
        let state = match (self.argument.clone(), self.function) {
            (Some(value), Some(Function::Count)) => only_if(value.is_not_null(), measured)?,
            (Some(value), Some(Function::Sum)) => {
                cast(value, WIDE_INTEGER) * cast(measured, WIDE_INTEGER)
            }
            (Some(value), _) => value,
            (None, _) => measured,
        };
        self.filter
            .clone()
            .map_or(Ok(state.clone()), |filter| only_if(filter, state))
    }
}

impl Remainder {
    pub fn has_filters(&self) -> bool {
        !self.filters.is_empty()
    }

    /// Whether it only picks columns.
    pub fn is_trivial(&self) -> bool {
        !self.has_filters() && self.outputs.iter().all(|it| it.is::<expressions::Column>())
    }

    /// Whether its outputs have the types of these fields.
    pub fn fits(&self, schema: &Schema) -> bool {
        let types = self
            .outputs
            .iter()
            .map(|output| output.data_type(&self.input).ok());
        types.eq(schema
            .fields()
            .iter()
            .map(|field| Some(field.data_type().clone())))
    }

    /// From a batch of the scan, to one of `schema`.
    pub fn apply(&self, batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
        let with_rows = |count| RecordBatchOptions::new().with_row_count(Some(count));
        let (columns, given) = (batch.columns().to_vec(), batch.num_rows());
        let mut rows =
            RecordBatch::try_new_with_options(self.input.clone(), columns, &with_rows(given))?;
        for filter in &self.filters {
            let verdicts = filter.evaluate(&rows)?.into_array(rows.num_rows())?;
            rows = filter_record_batch(&rows, verdicts.as_boolean())?;
            if rows.num_rows() == 0 {
                return Ok(RecordBatch::new_empty(schema.clone()));
            }
        }
        let count = rows.num_rows();
        let columns = self
            .outputs
            .iter()
            .map(|output| output.evaluate(&rows)?.into_array(count));
        let columns = columns.collect::<Result<_>>()?;
        let batch = RecordBatch::try_new_with_options(schema.clone(), columns, &with_rows(count))?;
        Ok(if count * 4 < given {
            compacted(&batch)?
        } else {
            batch
        })
    }
}

fn table_schema(signal: Signal) -> &'static DFSchema {
    static SCHEMAS: LazyLock<[DFSchema; 2]> = LazyLock::new(|| {
        let of = |signal| DFSchema::try_from(table::schema(signal)).expect("no name repeats");
        Signal::ALL.map(of)
    });
    &SCHEMAS[signal as usize]
}
