//! An aggregate over a window is evaluated for each row, in a loop that neither yields nor counts
//! what it makes. `array_agg` then takes memory, and `median` time, in the square of the rows.

use std::sync::Arc;

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, FieldRef},
};
use datafusion::{
    common::{Result, ScalarValue},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, ReversedUDAF, Signature,
        WindowFunctionDefinition,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};

use super::{
    meter::{Charge, Meter},
    wrapper::{declared_as_inner, pass_for_inner},
};

/// Values up to this size are paid for with the rows that the window holds.
const SMALL_BYTES: usize = 256;
/// A window hands on its results about this often, unless it is charged for holding the rows.
const ROWS_AT_ONCE: usize = 16_384;

pub(super) fn metered(
    function: WindowFunctionDefinition,
    meter: &Arc<Meter>,
) -> WindowFunctionDefinition {
    let WindowFunctionDefinition::AggregateUDF(inner) = function else {
        return function;
    };
    Arc::new(AggregateUDF::from(Metered {
        inner,
        meter: meter.clone(),
    }))
    .into()
}

struct Metered {
    inner: Arc<AggregateUDF>,
    meter: Arc<Meter>,
}

impl Metered {
    fn wrap(&self, inner: Box<dyn Accumulator>) -> Box<dyn Accumulator> {
        Box::new(MeteredAccumulator {
            inner,
            charge: self.meter.no_charge(),
            rows_added: 0,
            rows: 0,
            made_bytes: 0,
        })
    }
}

impl AggregateUDFImpl for Metered {
    declared_as_inner!();

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.inner.return_field(arguments)
    }

    fn is_nullable(&self) -> bool {
        self.inner.is_nullable()
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.inner.state_fields(arguments)
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.inner.default_value(data_type)
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        match self.inner.reverse_udf() {
            ReversedUDAF::Reversed(inner) => ReversedUDAF::Reversed(Arc::new(
                Self {
                    inner,
                    meter: self.meter.clone(),
                }
                .into(),
            )),
            other => other,
        }
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.wrap(self.inner.accumulator(arguments)?))
    }

    fn create_sliding_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn Accumulator>> {
        Ok(self.wrap(self.inner.create_sliding_accumulator(arguments)?))
    }
}

pass_for_inner!(Metered);

#[derive(Debug)]
struct MeteredAccumulator {
    inner: Box<dyn Accumulator>,
    charge: Charge,
    /// Since the last evaluation. Over a whole partition there is only one, and its value is copied
    /// to every row.
    rows_added: usize,
    rows: usize,
    made_bytes: usize,
}

impl Accumulator for MeteredAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.rows_added += values.first().map_or(0, |column| column.len());
        self.inner.update_batch(values)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let value = self.inner.evaluate()?;
        if self.rows >= ROWS_AT_ONCE {
            (self.rows, self.made_bytes) = (0, 0);
        }
        let rows = std::mem::take(&mut self.rows_added).max(1);
        self.rows += 1;
        self.made_bytes += value.size().saturating_sub(SMALL_BYTES) * rows;
        self.charge
            .resize(self.made_bytes, "an aggregate over a window")?;
        Ok(value)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.inner.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn size(&self) -> usize {
        self.inner.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }
}
