//! `sum` and `avg` of intervals, or of differences of times.
//!
//! Months, days and nanoseconds are each added up by themselves, so three gaps of 20 hours are 60 hours.
//! DataFusion would lose the days of a difference among its nanoseconds, and let an interval's wrap around.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray},
    datatypes::{DataType, Decimal128Type, Field, FieldRef, IntervalMonthDayNano},
};
use datafusion::{
    common::{DFSchema, Result, ScalarValue, tree_node::Transformed},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, Signature, TypeSignature,
        Volatility, WindowFunctionDefinition,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};

use super::{
    DAY, INTERVAL,
    intervals::{self, DAYS_PER_MONTH},
    is_interval,
};

/// Corrects the top of `expr`, whose types are not coerced yet.
pub(crate) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let (function, values) = match &mut expr {
        Expr::AggregateFunction(call) => (&mut call.func, &call.params.args),
        Expr::WindowFunction(call) => match &mut call.fun {
            WindowFunctionDefinition::AggregateUDF(function) => (function, &call.params.args),
            _ => return Ok(Transformed::no(expr)),
        },
        _ => return Ok(Transformed::no(expr)),
    };
    let is_average = function.name() == "avg";
    let is_changed = (is_average || function.name() == "sum")
        && matches!(&values[..], [value] if value.get_type(schema).is_ok_and(|it| is_interval(&it)));
    if is_changed {
        *function = Arc::new(AggregateUDF::from(Total { is_average }));
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// Other nodes do not know its name, so its statement is not shuffled.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Total {
    is_average: bool,
}

impl AggregateUDFImpl for Total {
    fn name(&self) -> &str {
        match self.is_average {
            true => "interval_avg",
            false => "interval_sum",
        }
    }

    fn signature(&self) -> &Signature {
        static ANY_ONE: Signature = Signature {
            type_signature: TypeSignature::Any(1),
            volatility: Volatility::Immutable,
            parameter_names: None,
        };
        &ANY_ONE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(INTERVAL)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let wide = DataType::Decimal128(38, 0);
        let field = |it| Field::new(format!("{}[{it}]", call.name), wide.clone(), true).into();
        Ok(["count", "months", "days", "nanoseconds"].map(field).into())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let (sums, is_average) = ([0; 4], self.is_average);
        Ok(Box::new(Sums { sums, is_average }))
    }
}

#[derive(Debug)]
struct Sums {
    /// Of the rows, and of their months, days and nanoseconds.
    sums: [i128; 4],
    is_average: bool,
}

impl Sums {
    fn add(&mut self, values: &ArrayRef, sign: i128) -> Result<()> {
        for it in intervals::of(values)?.iter().flatten() {
            let parts = [1, it.months.into(), it.days.into(), it.nanoseconds];
            for (sum, part) in self.sums.iter_mut().zip(parts) {
                *sum += sign * i128::from(part);
            }
        }
        Ok(())
    }

    /// What is left of the months goes to the days, and what is left of those to the nanoseconds.
    fn result(&self) -> Option<IntervalMonthDayNano> {
        let [count, months, days, nanos] = self.sums;
        let by = if self.is_average { count } else { 1 };
        let days_of_months = months % by * i128::from(DAYS_PER_MONTH);
        let rest_of_days = days % by + days_of_months % by;
        let days = days / by + days_of_months / by + rest_of_days / by;
        let nanos = (nanos + rest_of_days % by * i128::from(DAY)) / by;
        Some(IntervalMonthDayNano::new(
            (months / by).try_into().ok()?,
            days.try_into().ok()?,
            nanos.try_into().ok()?,
        ))
    }
}

impl Accumulator for Sums {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add(&values[0], 1)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add(&values[0], -1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let wide = |sum| ScalarValue::Decimal128(Some(sum), 38, 0);
        Ok(self.sums.map(wide).into())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for (sum, parts) in self.sums.iter_mut().zip(states) {
            let parts = parts.as_primitive::<Decimal128Type>().iter();
            *sum += parts.flatten().sum::<i128>();
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.sums[0] == 0 {
            return Ok(ScalarValue::IntervalMonthDayNano(None));
        }
        let overflow =
            "overflow: a sum is too large for an interval: add up extract(epoch FROM ...)";
        let total = self.result();
        let total = total.ok_or_else(|| crate::invalid(overflow))?;
        Ok(ScalarValue::IntervalMonthDayNano(Some(total)))
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}
