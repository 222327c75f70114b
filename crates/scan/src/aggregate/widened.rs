//! `sum` and `avg` that cannot wrap around.
//!
//! DataFusion adds integers and durations in 64 bits, and ignores overflow. A month of spans lasts
//! longer than 2⁶³ nanoseconds. So each value is cast to a wider type first, and DataFusion's own
//! function works on that, partial states included. Only the result is cast back, and the query
//! fails if that does not fit. So whether it fails does not depend on the order of the rows.
//! Nor does a sum of floats (`float_sums`).

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock},
};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray},
    compute::{CastOptions, cast, cast_with_options, filter, kernels::numeric::mul},
    datatypes::{DataType, Decimal128Type, Field, FieldRef, Int64Type, Schema},
};
use datafusion::{
    common::{Result, ScalarValue},
    functions_aggregate::{average::avg_udaf, sum::sum_udaf},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, ReversedUDAF,
        Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
        utils::AggregateOrderSensitivity,
    },
    physical_expr::{
        aggregate::{AggregateExprBuilder, AggregateFunctionExpr},
        expressions::Column,
    },
};

use super::float_sums::{self, DistinctFloatSum, FloatSums};
use crate::{QueryError, error::SUM_OVERFLOW};

/// The type of the partial state of a sum of integers.
pub const WIDE_INTEGER: DataType = DataType::Decimal128(38, 0);

/// SQL's `sum`, in place of DataFusion's, and the measure of that name.
pub fn sum_function() -> Arc<AggregateUDF> {
    static FUNCTION: LazyLock<Arc<AggregateUDF>> =
        LazyLock::new(|| Arc::new(Widened(sum_udaf()).into()));
    FUNCTION.clone()
}

/// SQL's `avg`, in place of DataFusion's.
pub fn average_function() -> AggregateUDF {
    Widened(avg_udaf()).into()
}

/// The states of a sum of integers, of which each stands for as many rows as its weight says.
pub(super) fn weighted_sums(values: &ArrayRef, weights: &ArrayRef) -> Result<ArrayRef> {
    Ok(mul(&widen(values)?, &widen(weights)?)?)
}

/// `None` for a type that DataFusion can be left to add.
fn wider(narrow: &DataType) -> Option<DataType> {
    use DataType::{Decimal128, Decimal256, Duration, Int64, UInt64};
    match *narrow {
        Int64 | UInt64 | Duration(_) => Some(WIDE_INTEGER),
        Decimal128(precision, scale) if precision > 20 => Some(Decimal256(76, scale)),
        _ => None,
    }
}

fn is_float(argument: &Field) -> bool {
    *argument.data_type() == DataType::Float64
}

fn widen(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        // Arrow's cast would check each value.
        DataType::Int64 | DataType::Duration(_) => {
            let integers = cast(values, &DataType::Int64)?;
            let wide = integers
                .as_primitive::<Int64Type>()
                .unary::<_, Decimal128Type>(i128::from);
            Arc::new(wide.with_data_type(WIDE_INTEGER))
        }
        other => cast(values, &wider(other).expect("it was checked when planned"))?,
    })
}

fn narrow(results: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let strictly = CastOptions {
        safe: false,
        ..Default::default()
    };
    let (step, name) = match to {
        DataType::Int64 => (to, "BIGINT".to_owned()),
        DataType::Duration(_) => (&DataType::Int64, "a duration".to_owned()),
        _ => (to, to.to_string()),
    };
    let narrowed = cast_with_options(results, step, &strictly).map_err(|_| {
        QueryError::Invalid(format!(
            "{SUM_OVERFLOW} for {name}. Narrow the query, or in SQL cast what is added to DOUBLE"
        ))
    })?;
    Ok(cast(&narrowed, to)?)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Widened(Arc<AggregateUDF>);

impl Widened {
    /// DataFusion's function over the wider type, if `narrow` has one.
    fn wide(
        &self,
        name: &str,
        narrow: &FieldRef,
        is_distinct: bool,
    ) -> Result<Option<AggregateFunctionExpr>> {
        let call = |wide| {
            AggregateExprBuilder::new(self.0.clone(), vec![Arc::new(Column::new("wide", 0))])
                .schema(Schema::new(vec![Field::new("wide", wide, true)]).into())
                .alias(name)
                .with_distinct(is_distinct)
                .build()
        };
        // Its average of decimals widens them itself.
        let is_safe = self.is_average() && narrow.data_type().is_decimal();
        let wide = wider(narrow.data_type()).filter(|_| !is_safe);
        wide.map(call).transpose()
    }

    fn is_average(&self) -> bool {
        self.name() == "avg"
    }

    fn wide_of(&self, call: &AccumulatorArgs) -> Result<Option<AggregateFunctionExpr>> {
        self.wide(call.name, &call.expr_fields[0], call.is_distinct)
    }
}

impl AggregateUDFImpl for Widened {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if is_float(&call.input_fields[0]) {
            let name = format!("{}[total]", call.name);
            return Ok(vec![Field::new(name, float_sums::STATE, true).into()]);
        }
        match self.wide(call.name, &call.input_fields[0], call.is_distinct)? {
            Some(wide) => wide.state_fields(),
            None => self.0.state_fields(call),
        }
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if is_float(&call.expr_fields[0]) {
            return Ok(match call.is_distinct {
                true => DistinctFloatSum::new(self.is_average()),
                false => FloatSums::new(self.is_average()),
            });
        }
        match self.wide_of(&call)? {
            Some(wide) => Ok(Narrowing::of(wide.create_accumulator()?, &call)),
            None => self.0.accumulator(call),
        }
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if is_float(&call.expr_fields[0]) && call.is_distinct {
            return self.accumulator(call);
        }
        let Some(wide) = self.wide(call.name, &call.expr_fields[0], false)? else {
            return self.0.create_sliding_accumulator(call);
        };
        let mut sliding = Narrowing::of(wide.create_sliding_accumulator()?, &call);
        sliding.copies = call.is_distinct.then(HashMap::new);
        Ok(sliding)
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(call)
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        if is_float(&call.expr_fields[0]) && !call.is_distinct {
            return Ok(FloatSums::new(self.is_average()));
        }
        match self.wide_of(&call)? {
            Some(wide) => Ok(Narrowing::of(wide.create_groups_accumulator()?, &call)),
            None => self.0.create_groups_accumulator(call),
        }
    }
}

/// An accumulator of wide values, as one of narrow values.
#[derive(Debug)]
struct Narrowing<A> {
    wide: A,
    result: DataType,
    /// For `DISTINCT` in a window that slides: how often each value is in it.
    copies: Option<HashMap<ScalarValue, i64>>,
}

impl<A> Narrowing<A> {
    fn of(wide: A, call: &AccumulatorArgs) -> Box<Self> {
        Box::new(Self {
            wide,
            result: call.return_type().clone(),
            copies: None,
        })
    }

    /// Of values that enter the window (`change` is 1) or leave it (-1), those that change the sum.
    fn counted(&mut self, values: &ArrayRef, change: i64) -> Result<[ArrayRef; 1]> {
        let Some(copies) = &mut self.copies else {
            return Ok([widen(values)?]);
        };
        let is_only_copy = |row| {
            let value = ScalarValue::try_from_array(values, row)?;
            let before = copies.remove(&value).unwrap_or(0);
            if before + change > 0 {
                copies.insert(value, before + change);
            }
            Ok(before == 0 || before + change == 0)
        };
        let kept: Result<Vec<_>> = (0..values.len()).map(is_only_copy).collect();
        Ok([widen(&filter(values, &kept?.into())?)?])
    }
}

impl Accumulator for Narrowing<Box<dyn Accumulator>> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let values = self.counted(&values[0], 1)?;
        self.wide.update_batch(&values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let values = self.counted(&values[0], -1)?;
        self.wide.retract_batch(&values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.wide.supports_retract_batch()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.wide.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.wide.merge_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let result = narrow(&self.wide.evaluate()?.to_array()?, &self.result)?;
        ScalarValue::try_from_array(&result, 0)
    }

    fn size(&self) -> usize {
        self.wide.size()
    }
}

impl GroupsAccumulator for Narrowing<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.wide
            .update_batch(&[widen(&values[0])?], groups, filter, group_count)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        self.wide.convert_to_state(&[widen(&values[0])?], filter)
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        self.wide.state(groups)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.wide.merge_batch(states, groups, count)
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        narrow(&self.wide.evaluate(groups)?, &self.result)
    }

    fn size(&self) -> usize {
        self.wide.size()
    }
}
