//! `array_agg` that keeps a running total of its size.
//!
//! DataFusion asks an accumulator for its size around every batch, and its `array_agg` then measures
//! every batch that it holds. Filling 200 MB in small batches took minutes, so a statement that
//! was too large ran out of time and not out of memory.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef},
    datatypes::{DataType, FieldRef},
};
use datafusion::{
    common::{Result, ScalarValue},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};

/// For a call without `DISTINCT`, `ORDER BY` or `IGNORE NULLS`. It has the name and the states of
/// DataFusion's function, which is what other nodes run in a shuffle.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct ArrayAgg(pub Arc<AggregateUDF>);

impl AggregateUDFImpl for ArrayAgg {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let stock = self.0.accumulator(call)?;
        let bytes = stock.size();
        Ok(Box::new(Totalled { stock, bytes }))
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(call)
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        self.0.create_groups_accumulator(call)
    }
}

#[derive(Debug)]
struct Totalled {
    stock: Box<dyn Accumulator>,
    bytes: usize,
}

impl Accumulator for Totalled {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for kept in values.iter().filter(|it| !it.is_empty()) {
            let bytes = kept.to_data().get_slice_memory_size().unwrap_or_default();
            self.bytes += size_of::<ArrayRef>() + bytes;
        }
        self.stock.update_batch(values)
    }

    /// A state may be a slice of a larger list, so only the stock accumulator knows what it keeps.
    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.stock.merge_batch(states)?;
        self.bytes = self.stock.size();
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.stock.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.stock.state()
    }

    fn size(&self) -> usize {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use datafusion::functions_aggregate::array_agg::ArrayAggAccumulator;

    use super::*;

    #[test]
    fn the_running_total_is_what_measuring_would_give() {
        let stock = Box::new(ArrayAggAccumulator::try_new(&DataType::Int64, false).unwrap());
        let bytes = stock.size();
        let mut totalled = Totalled { stock, bytes };
        let values: ArrayRef = Arc::new(Int64Array::from_iter_values(0..8192));
        for start in (0..8192).step_by(1024) {
            totalled.update_batch(&[values.slice(start, 1024)]).unwrap();
        }
        assert_eq!(totalled.size(), totalled.stock.size());
    }
}
