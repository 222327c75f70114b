//! Variances, correlations and linear regressions, as PostgreSQL defines them.
//!
//! DataFusion has a formula for each, and they part ways on infinities and NaN. Under `GROUP BY`, its
//! `corr` also subtracts sums of squares, which loses every digit for large values that lie close
//! together, such as times. Here all come from one state, which holds deviations from the means.
//! Two states are merged by the formulas of Chan, Golub and LeVeque, and a row is a state of one.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, AsArray},
    compute::sort,
    datatypes::{DataType, Field, FieldRef, Float64Type},
};
use datafusion::{
    common::{Result, ScalarValue, internal_err},
    functions_aggregate::{all_default_aggregate_functions, variance::var_pop_udaf},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};

/// A statistic of at least one row.
type Formula = fn(&Moments) -> Option<f64>;

fn formula(name: &str) -> Option<Formula> {
    Some(match name {
        "var_pop" => |it| Some(it.yy / it.count),
        "stddev_pop" => |it| Some((it.yy / it.count).sqrt()),
        "covar_pop" => |it| Some(it.xy / it.count),
        "covar_samp" => |it| (it.count > 1.0).then(|| it.xy / (it.count - 1.0)),
        "corr" => |it| (it.xx != 0.0 && it.yy != 0.0).then(|| it.xy / (it.xx * it.yy).sqrt()),
        "regr_avgx" => |it| Some(it.x),
        "regr_avgy" => |it| Some(it.y),
        "regr_sxx" => |it| Some(it.xx),
        "regr_syy" => |it| Some(it.yy),
        "regr_sxy" => |it| Some(it.xy),
        "regr_slope" => Moments::slope,
        "regr_intercept" => |it| Some(it.y - it.x * it.slope()?),
        // A level line fits perfectly.
        "regr_r2" => {
            |it| Some(it.slope()? * it.xy / it.yy).map(|fit| if it.yy == 0.0 { 1.0 } else { fit })
        }
        _ => return None,
    })
}

/// They take the place of DataFusion's.
pub(crate) fn statistics() -> impl Iterator<Item = Arc<AggregateUDF>> {
    let all = all_default_aggregate_functions().into_iter();
    all.filter_map(|stock| {
        let formula = formula(stock.name())?;
        Some(Arc::new(Statistic { stock, formula }.into()))
    })
}

pub(super) fn is_statistic(name: &str) -> bool {
    formula(name).is_some()
}

/// The means, and the sums of products of the deviations from them.
#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    count: f64,
    x: f64,
    y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

impl Moments {
    fn of_row(y: f64, x: f64) -> Self {
        let deviation = |value: f64| if value.is_finite() { 0.0 } else { f64::NAN };
        let (xx, yy) = (deviation(x), deviation(y));
        Self::from_fields([1.0, x, y, xx, yy, xx + yy])
    }

    fn from_fields([count, x, y, xx, yy, xy]: [f64; 6]) -> Self {
        Self {
            count,
            x,
            y,
            xx,
            yy,
            xy,
        }
    }

    fn fields(&self) -> [f64; 6] {
        [self.count, self.x, self.y, self.xx, self.yy, self.xy]
    }

    fn slope(&self) -> Option<f64> {
        (self.xx != 0.0).then(|| self.xy / self.xx)
    }

    fn merge(&mut self, other: Self) {
        if self.count == 0.0 {
            *self = other;
        } else if other.count > 0.0 {
            let share = other.count / (self.count + other.count);
            let (dx, dy, weight) = (other.x - self.x, other.y - self.y, self.count * share);
            // An infinite mean stays so, until it meets the opposite one.
            let mean = |own: f64, theirs: f64| match own.is_finite() {
                true => own + (theirs - own) * share,
                false => own + theirs,
            };
            (self.x, self.y) = (mean(self.x, other.x), mean(self.y, other.y));
            self.xx += other.xx + dx * dx * weight;
            self.yy += other.yy + dy * dy * weight;
            self.xy += other.xy + dx * dy * weight;
            self.count += other.count;
        }
    }
}

#[derive(Debug)]
struct Statistic {
    stock: Arc<AggregateUDF>,
    formula: Formula,
}

impl PartialEq for Statistic {
    fn eq(&self, other: &Self) -> bool {
        self.stock == other.stock
    }
}

impl Eq for Statistic {}

impl Hash for Statistic {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.stock.hash(state);
    }
}

impl AggregateUDFImpl for Statistic {
    fn name(&self) -> &str {
        self.stock.name()
    }

    fn aliases(&self) -> &[String] {
        self.stock.aliases()
    }

    fn signature(&self) -> &Signature {
        self.stock.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if call.is_distinct {
            return var_pop_udaf().state_fields(call);
        }
        let field = |it| Field::new(format!("{}[{it}]", call.name), DataType::Float64, true).into();
        Ok(["count", "x", "y", "xx", "yy", "xy"].map(field).into())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match (call.is_distinct, call.exprs) {
            (false, _) => Ok(Box::new(Running(Moments::default(), self.formula))),
            (true, [_]) => Ok(Box::new(OfDistinct(
                var_pop_udaf().accumulator(call)?,
                self.formula,
            ))),
            _ => internal_err!("`distinct_values` removes the copies of pairs before a statistic"),
        }
    }
}

/// DataFusion's accumulator for `var_pop(DISTINCT ...)` collects the values. Its state is a list of them.
#[derive(Debug)]
struct OfDistinct(Box<dyn Accumulator>, Formula);

impl Accumulator for OfDistinct {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(values)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let values = self.state()?[0].to_array()?.as_list::<i32>().value(0);
        let mut running = Running(Moments::default(), self.1);
        // They come in the order of a hash table, and the rounding would vary with that.
        running.update_batch(&[sort(&values, None)?])?;
        running.evaluate()
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

#[derive(Debug)]
struct Running(Moments, Formula);

impl Accumulator for Running {
    /// The arguments are `y` and `x`, or one that is both.
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let [ys, xs] = [0, values.len() - 1].map(|at| values[at].as_primitive::<Float64Type>());
        for (y, x) in ys.iter().zip(xs).filter_map(|(y, x)| y.zip(x)) {
            self.0.merge(Moments::of_row(y, x));
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for row in 0..states[0].len() {
            let field = |at: usize| states[at].as_primitive::<Float64Type>().value(row);
            self.0
                .merge(Moments::from_fields(std::array::from_fn(field)));
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(self.0.fields().map(ScalarValue::from).into())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let rows = Some(&self.0).filter(|it| it.count > 0.0);
        Ok(rows.and_then(self.1).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}
