//! Lets the deadline stop a regular expression, `LIKE` or `has_token`.
//!
//! Nothing can interrupt the search of one text, which at worst takes its length times the
//! pattern's width. So that product is bounded, and a batch is searched in slices within the same
//! bound, with a look at the clock before each.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray},
    compute::{cast, concat},
    datatypes::{DataType, FieldRef},
};
use datafusion::{
    common::{Result, plan_err},
    logical_expr::{
        ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    },
};
use stratum_scan::QueryError;

use super::{
    matches,
    meter::Meter,
    patterns::PATTERN_BYTES_MAX,
    sizes::{Views, runs, sizes},
    width::Dialect,
    wrapper::{declared_as_inner, has_columns, pass_for_inner, slice},
};

/// About three seconds of the slowest search. The largest record can still be searched with a width
/// of 256.
const STEPS_MAX: usize = 1 << 28;

pub(super) fn timed(inner: Arc<ScalarUDF>, dialect: Dialect, meter: &Arc<Meter>) -> Arc<ScalarUDF> {
    Arc::new(
        Search {
            inner,
            dialect,
            meter: meter.clone(),
        }
        .into(),
    )
}

struct Search {
    inner: Arc<ScalarUDF>,
    dialect: Dialect,
    meter: Arc<Meter>,
}

impl Search {
    /// For each row, or only one if `call` is of constants.
    fn steps(&self, call: &ScalarFunctionArgs) -> Result<Vec<usize>> {
        let rows = if has_columns(call) {
            call.number_rows
        } else {
            1
        };
        let mut steps = sizes(&call.args[0].to_array(1)?, Views::WithText);
        steps.resize(rows, steps.first().copied().unwrap_or(0));
        let patterns = cast(&call.args[1].to_array(1)?, &DataType::Utf8View)?;
        let rows_of_each = if patterns.len() == 1 { rows.max(1) } else { 1 };
        for (steps, pattern) in steps
            .chunks_mut(rows_of_each)
            .zip(patterns.as_string_view())
        {
            let pattern = pattern.unwrap_or("");
            if self.dialect == Dialect::Like && pattern.len() > PATTERN_BYTES_MAX {
                return plan_err!("a pattern of LIKE may have {PATTERN_BYTES_MAX} bytes");
            }
            let width = self.dialect.width(pattern);
            steps
                .iter_mut()
                .for_each(|bytes| *bytes = bytes.saturating_mul(width));
        }
        Ok(steps)
    }

    fn in_one_go(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.meter.check_deadline()?;
        matches::invoke(self.name(), &call, &self.meter)
            .unwrap_or_else(|| self.inner.invoke_with_args(call))
    }
}

impl ScalarUDFImpl for Search {
    declared_as_inner!();

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.inner.return_field_from_args(arguments)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let steps = self.steps(&call)?;
        if steps.iter().copied().fold(0, usize::saturating_add) <= STEPS_MAX {
            return self.in_one_go(call);
        }
        if steps.iter().any(|&steps| steps > STEPS_MAX) {
            let advice = "make the pattern simpler, or search only a part, as in left(body, 10000)";
            let message = format!(
                "a text is too long to search with this pattern of {}: {advice}",
                self.name()
            );
            return Err(QueryError::TooLarge(message).into());
        }
        let search =
            |(start, rows, _)| self.in_one_go(slice(&call, start, rows)?)?.into_array(rows);
        let parts = runs(&steps, STEPS_MAX)
            .into_iter()
            .map(search)
            .collect::<Result<Vec<_>>>()?;
        Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<&dyn Array>>())?.into())
    }
}

pass_for_inner!(Search);
