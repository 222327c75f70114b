//! `min` and `max` that put NaN above every number, as sorts and comparisons do.
//!
//! By group, DataFusion's own lets a NaN replace the extreme so far, and any number replace a NaN. It
//! also starts from the least finite float, which is then the `max` of `-Infinity`.

use std::{
    cmp::Ordering,
    sync::{Arc, LazyLock},
};

use arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DataType, FieldRef, Float32Type, Float64Type,
};
use datafusion::{
    common::Result,
    functions_aggregate::min_max::{max_udaf, min_udaf},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, ReversedUDAF, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
        utils::AggregateOrderSensitivity,
    },
};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::prim_op::PrimitiveGroupsAccumulator;

/// SQL's `min`, in place of DataFusion's, and the measure of that name.
pub fn min_function() -> Arc<AggregateUDF> {
    static FUNCTION: LazyLock<Arc<AggregateUDF>> =
        LazyLock::new(|| Arc::new(Extreme(min_udaf(), Ordering::Less).into()));
    FUNCTION.clone()
}

/// SQL's `max`, in place of DataFusion's, and the measure of that name.
pub fn max_function() -> Arc<AggregateUDF> {
    static FUNCTION: LazyLock<Arc<AggregateUDF>> =
        LazyLock::new(|| Arc::new(Extreme(max_udaf(), Ordering::Greater).into()));
    FUNCTION.clone()
}

/// DataFusion's function, and how a value compares with the one that it replaces.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Extreme(Arc<AggregateUDF>, Ordering);

impl Extreme {
    fn by_group<T: ArrowPrimitiveType + Send>(&self) -> Box<dyn GroupsAccumulator> {
        let better = self.1;
        let keep_better = move |best: &mut T::Native, new: T::Native| {
            if new.compare(*best) == better {
                *best = new;
            }
        };
        let worst = match better {
            Ordering::Less => T::Native::MAX_TOTAL_ORDER,
            _ => T::Native::MIN_TOTAL_ORDER,
        };
        let extremes = PrimitiveGroupsAccumulator::<T, _>::new(&T::DATA_TYPE, keep_better);
        Box::new(extremes.with_starting_value(worst))
    }
}

impl AggregateUDFImpl for Extreme {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn is_descending(&self) -> Option<bool> {
        self.0.is_descending()
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(call)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.create_sliding_accumulator(call)
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(call)
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        match call.return_type() {
            DataType::Float32 => Ok(self.by_group::<Float32Type>()),
            DataType::Float64 => Ok(self.by_group::<Float64Type>()),
            _ => self.0.create_groups_accumulator(call),
        }
    }
}
