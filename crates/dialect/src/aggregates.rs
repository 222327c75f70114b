//! Aggregates that DataFusion works out wrongly in some uses.
//!
//! - As a window slides, it subtracts the floats that leave. What rounding has lost does not come
//!   back, and a NaN stays for good. Here the window is a queue of two stacks, which only adds.
//! - To share a sort among aggregates, it turns one's `ORDER BY` round and reverses the result. With
//!   `DISTINCT` it forgets the second step. So such an aggregate cannot be turned.
//! - It hands the keys of an `ORDER BY` to the aggregate after its arguments, and `count` or `corr`
//!   takes them for further arguments. So an order that can make no difference is dropped.
//! - It lists distinct values in any order, so that equal sets give different lists. PostgreSQL sorts them.

use std::sync::Arc;

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, FieldRef},
    row::{RowConverter, SortField},
};
use datafusion::{
    common::{DFSchema, Result, ScalarValue, internal_err, plan_err, tree_node::Transformed},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, Signature,
        WindowFrameBound, WindowFunctionDefinition,
        expr::AggregateFunction,
        function::{AccumulatorArgs, StateFieldsArgs},
        utils::AggregateOrderSensitivity,
    },
    physical_expr::{
        PhysicalSortExpr,
        aggregate::{AggregateExprBuilder, AggregateFunctionExpr},
    },
};
use itertools::Itertools;

use super::{
    array_agg::ArrayAgg, ordered_input::SEQUENTIAL, statistics::is_statistic, times::intervals,
    unsupported,
};

/// Those of `statistics` cannot subtract, and slide in the same way.
const SUBTRACTING: &[&str] = &["avg", "sum"];
/// DataFusion cannot slide these at all.
const ONLY_ADDING: &[&str] = &["bool_and", "bool_or"];

/// That of `WITHIN GROUP` stays, since it says which end a percentile counts from.
pub(super) fn drop_needless_order(mut expr: Expr, _: &DFSchema) -> Result<Transformed<Expr>> {
    if let Expr::AggregateFunction(call) = &mut expr
        && !call.params.order_by.is_empty()
        && !SEQUENTIAL.contains(&call.func.name())
        && !call.func.supports_within_group_clause()
    {
        call.params.order_by.clear();
        return Ok(Transformed::yes(expr));
    }
    // Partial results cannot be merged if a key is there twice.
    if let Expr::AggregateFunction(call) = &mut expr {
        let keys = &mut call.params.order_by;
        let unique = Vec::from_iter(keys.iter().unique_by(|it| &it.expr).cloned());
        if unique.len() < keys.len() {
            *keys = unique;
            return Ok(Transformed::yes(expr));
        }
    }
    Ok(Transformed::no(expr))
}

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if let Expr::WindowFunction(call) = &expr {
        let frame = &call.params.window_frame;
        if [&frame.start_bound, &frame.end_bound]
            .into_iter()
            .any(is_negative)
        {
            return plan_err!("the offset of a window's frame must not be negative");
        }
    }
    let mut sorts_values = false;
    let function = match &mut expr {
        Expr::AggregateFunction(call)
            if !call.params.distinct
                && call.params.order_by.is_empty()
                && call.params.null_treatment.is_none()
                && call.func.name() == "array_agg" =>
        {
            call.func = Arc::new(ArrayAgg(call.func.clone()).into());
            return Ok(Transformed::yes(expr));
        }
        Expr::AggregateFunction(call)
            if call.params.distinct
                && !call.params.order_by.is_empty()
                && matches!(call.func.name(), "array_agg" | "string_agg") =>
        {
            // It would move the NULLs within the lists too.
            let key = &call.params.order_by[0];
            if key.asc == key.nulls_first && key.expr.get_type(schema)?.is_nested() {
                return Err(unsupported(
                    "NULLS FIRST or LAST in array_agg(DISTINCT ...) of lists or structs",
                    "leave it out, or use SELECT DISTINCT in a subquery",
                ));
            }
            &mut call.func
        }
        Expr::AggregateFunction(call) if sorts_its_values(call, schema)? => {
            sorts_values = true;
            &mut call.func
        }
        Expr::WindowFunction(call) => match &mut call.fun {
            WindowFunctionDefinition::AggregateUDF(function)
                if !call.params.distinct
                    && !call.params.window_frame.is_ever_expanding()
                    && (ONLY_ADDING.contains(&function.name())
                        || (SUBTRACTING.contains(&function.name())
                            || is_statistic(function.name()))
                            && call.params.args[0].get_type(schema)?.is_floating()) =>
            {
                function
            }
            _ => return Ok(Transformed::no(expr)),
        },
        _ => return Ok(Transformed::no(expr)),
    };
    *function = Arc::new(AggregateUDF::from(Forward {
        name: format!("forward_{}", function.name()),
        stock: function.clone(),
        sorts_values,
    }));
    Ok(Transformed::yes(expr))
}

/// Whether [`correct`] has yet to make it list its distinct values in their own order.
pub(super) fn sorts_its_values(call: &AggregateFunction, schema: &DFSchema) -> Result<bool> {
    Ok(call.params.distinct
        && call.params.order_by.is_empty()
        && matches!(call.func.name(), "array_agg" | "string_agg")
        && RowConverter::supports_fields(&[SortField::new(call.params.args[0].get_type(schema)?)]))
}

fn is_negative(bound: &WindowFrameBound) -> bool {
    let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else {
        return false;
    };
    match offset {
        ScalarValue::IntervalMonthDayNano(it) => it.is_some_and(|it| intervals::length(it) < 0),
        _ => {
            !offset.is_null()
                && ScalarValue::new_zero(&offset.data_type()).is_ok_and(|zero| *offset < zero)
        }
    }
}

/// DataFusion's function, which is never reversed and never subtracts. Other nodes do not know its
/// name, so its statement is not shuffled.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Forward {
    name: String,
    stock: Arc<AggregateUDF>,
    /// It gives its distinct values in their own order, even once the optimiser has made groups of them.
    sorts_values: bool,
}

impl AggregateUDFImpl for Forward {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        self.stock.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.stock.return_type(types)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let is_distinct = call.is_distinct || self.sorts_values;
        self.stock.state_fields(StateFieldsArgs {
            is_distinct,
            ..call
        })
    }

    /// Distinct values are sorted at the end, whatever order they came in.
    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::SoftRequirement
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        _: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        Ok(Some(self))
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if !self.sorts_values {
            return self.stock.accumulator(call);
        }
        let by_value = PhysicalSortExpr::new_default(call.exprs[0].clone()).nulls_last();
        self.stock.accumulator(AccumulatorArgs {
            is_distinct: true,
            order_bys: &[by_value],
            ..call
        })
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let stock = AggregateExprBuilder::new(self.stock.clone(), call.exprs.to_vec())
            .schema(call.schema.clone().into())
            .alias(call.name)
            .build()?;
        Ok(Box::new(Queue {
            older: Vec::new(),
            newer: Vec::new(),
            of_newer: stock.create_accumulator()?,
            stock,
        }))
    }
}

/// The rows of a window. When the older ones have all left, the newer ones become those.
#[derive(Debug)]
struct Queue {
    stock: AggregateFunctionExpr,
    /// For each row, the state of it and of the older rows after it. The first to leave is last.
    older: Vec<Vec<ScalarValue>>,
    newer: Vec<Vec<ArrayRef>>,
    of_newer: Box<dyn Accumulator>,
}

impl Queue {
    fn turn_over(&mut self) -> Result<()> {
        let mut suffix = self.stock.create_accumulator()?;
        for columns in self.newer.drain(..).rev() {
            for row in (0..columns[0].len()).rev() {
                let values: Vec<_> = columns.iter().map(|it| it.slice(row, 1)).collect();
                suffix.update_batch(&values)?;
                self.older.push(suffix.state()?);
            }
        }
        self.of_newer = self.stock.create_accumulator()?;
        Ok(())
    }

    fn whole(&mut self) -> Result<Box<dyn Accumulator>> {
        let mut whole = self.stock.create_accumulator()?;
        for state in self
            .older
            .last()
            .into_iter()
            .chain([&self.of_newer.state()?])
        {
            let state: Result<Vec<_>> = state.iter().map(ScalarValue::to_array).collect();
            whole.merge_batch(&state?)?;
        }
        Ok(whole)
    }
}

impl Accumulator for Queue {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.newer.push(values.to_vec());
        self.of_newer.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() {
            if self.older.is_empty() {
                self.turn_over()?;
            }
            self.older.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.whole()?.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.whole()?.state()
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a window has no partial states")
    }

    fn size(&self) -> usize {
        (self.older.len() + self.newer.len()) * 4 * size_of::<ScalarValue>()
    }
}
