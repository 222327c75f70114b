//! `percentile_cont`, with exact interpolation.
//!
//! DataFusion cuts the weight of the upper value off at six places, so the 0.3 of 10, 20, ... 50 is
//! 21.99999.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{ArrayRef, AsArray, Float64Array},
    datatypes::{DataType, Field, FieldRef, Float64Type},
};
use datafusion::{
    common::{Result, ScalarValue, plan_err, utils::SingleRowListArrayBuilder},
    functions_aggregate::percentile_cont::percentile_cont_udaf,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
    physical_expr::expressions::Literal,
};

use super::times::converted;

static STOCK: LazyLock<Arc<AggregateUDF>> = LazyLock::new(percentile_cont_udaf);

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct ExactPercentile;

impl AggregateUDFImpl for ExactPercentile {
    fn name(&self) -> &str {
        STOCK.name()
    }

    fn aliases(&self) -> &[String] {
        STOCK.aliases()
    }

    fn signature(&self) -> &Signature {
        STOCK.signature()
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        STOCK.return_type(types)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let (name, item) = (format!("{}[values]", call.name), DataType::Float64);
        Ok(vec![
            Field::new_list(name, Field::new_list_field(item, true), true).into(),
        ])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let share = call.exprs[1].downcast_ref().map(Literal::value);
        let Some(&ScalarValue::Float64(Some(share @ 0.0..=1.0))) = share else {
            return plan_err!("the percentile of percentile_cont must be a constant from 0 to 1");
        };
        let is_descending = (call.order_bys.first()).is_some_and(|it| it.options.descending);
        Ok(Box::new(Values {
            all: Vec::new(),
            share: if is_descending { 1.0 - share } else { share },
            is_distinct: call.is_distinct,
            result: call.return_type().clone(),
        }))
    }
}

#[derive(Debug)]
struct Values {
    all: Vec<f64>,
    share: f64,
    is_distinct: bool,
    result: DataType,
}

fn percentile(values: &mut [f64], share: f64) -> Option<f64> {
    let place = share * values.len().checked_sub(1)? as f64;
    let (_, &mut lower, above) = values.select_nth_unstable_by(place as usize, f64::total_cmp);
    Some(match above.iter().copied().min_by(f64::total_cmp) {
        Some(upper) if place.fract() > 0.0 => lower + (upper - lower) * place.fract(),
        _ => lower,
    })
}

impl Accumulator for Values {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let floats = converted(&values[0], &DataType::Float64)?;
        self.all
            .extend(floats.as_primitive::<Float64Type>().iter().flatten());
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let floats = converted(&values[0], &DataType::Float64)?;
        for value in floats.as_primitive::<Float64Type>().iter().flatten() {
            if let Some(at) = self.all.iter().position(|it| it.total_cmp(&value).is_eq()) {
                self.all.swap_remove(at);
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let all = Float64Array::from(std::mem::take(&mut self.all));
        Ok(vec![
            SingleRowListArrayBuilder::new(Arc::new(all)).build_list_scalar(),
        ])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let mut lists = states[0].as_list::<i32>().iter().flatten();
        lists.try_for_each(|values| self.update_batch(&[values]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut distinct = Vec::new();
        let values = if self.is_distinct {
            distinct.clone_from(&self.all);
            distinct.sort_unstable_by(f64::total_cmp);
            distinct.dedup_by_key(|it| it.to_bits());
            &mut distinct
        } else {
            &mut self.all
        };
        ScalarValue::Float64(percentile(values, self.share)).cast_to(&self.result)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.all.capacity() * size_of::<f64>()
    }
}
