//! Variances, correlations and linear regressions, as PostgreSQL defines them.
//!
//! DataFusion has a formula for each, and they part ways on infinities and NaN. Under `GROUP BY`, its
//! `corr` also subtracts sums of squares, which loses every digit for large values that lie close
//! together, such as times. And its last digits depend on the order of the rows. Here all come from one
//! state, which holds the sums of the values and of their products exactly.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, AsArray},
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
use stratum_scan::{FloatTotal, QueryError};

/// A statistic of at least one row.
type Formula = fn(&Moments) -> Option<f64>;

fn formula(name: &str) -> Option<Formula> {
    Some(match name {
        "var" => |it| (it.count > 1.0).then(|| it.yy / (it.count - 1.0)),
        "stddev" => |it| (it.count > 1.0).then(|| (it.yy / (it.count - 1.0)).sqrt()),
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
struct Moments {
    count: f64,
    x: f64,
    y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

impl Moments {
    fn of([y, yy, x, xx, xy]: &Sums) -> Result<Self> {
        let count = y.count() as f64;
        let about_means = |products: &FloatTotal, one: &FloatTotal, other: &FloatTotal| {
            let sum = products.about_means(one, other);
            match products.count() > 0 && one.rounded().is_finite() && other.rounded().is_finite() {
                false => Ok(f64::NAN),
                true if sum.is_finite() => Ok(sum),
                true => Err(QueryError::Invalid(
                    "overflow: the values of a statistic are too large to be squared: divide them first".to_owned(),
                )),
            }
        };
        // Squares below the least float lose digits, and may then add up to less than nothing.
        let not_negative = |sum: f64| if sum < 0.0 { 0.0 } else { sum };
        Ok(Self {
            count,
            x: x.rounded() / count,
            y: y.rounded() / count,
            xx: not_negative(about_means(xx, x, x)?),
            yy: not_negative(about_means(yy, y, y)?),
            xy: about_means(xy, x, y)?,
        })
    }

    fn slope(&self) -> Option<f64> {
        (self.xx != 0.0).then(|| self.xy / self.xx)
    }
}

/// Of `y`, `y * y`, `x`, `x * x` and `x * y`. A statistic of one argument has only the first two.
type Sums = [FloatTotal; 5];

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
        let field = |it| Field::new(format!("{}[{it}]", call.name), DataType::Binary, true).into();
        Ok(["y", "yy", "x", "xx", "xy"].map(field).into())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match (call.is_distinct, call.exprs) {
            (false, _) => Ok(Box::new(Running(Sums::default(), self.formula))),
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
        let mut running = Running(Sums::default(), self.1);
        running.update_batch(&[values])?;
        running.evaluate()
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

#[derive(Debug)]
struct Running(Sums, Formula);

impl Accumulator for Running {
    /// The arguments are `y`, and perhaps `x`.
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let [ys, xs] = [0, values.len() - 1].map(|at| values[at].as_primitive::<Float64Type>());
        let [of_y, yy, of_x, xx, xy] = &mut self.0;
        for (y, x) in ys.iter().zip(xs).filter_map(|(y, x)| y.zip(x)) {
            of_y.push(y);
            yy.push_product(y, y);
            if values.len() > 1 {
                of_x.push(x);
                xx.push_product(x, x);
                xy.push_product(x, y);
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for (sum, states) in self.0.iter_mut().zip(states) {
            let states = states.as_binary::<i32>().iter().flatten();
            states.for_each(|it| sum.merge(it));
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let states = self.0.iter().map(|it| ScalarValue::Binary(it.state()));
        Ok(states.collect())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let moments = Moments::of(&self.0)?;
        let of_rows = Some(&moments).filter(|it| it.count > 0.0);
        Ok(of_rows.and_then(self.1).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.0.iter().map(FloatTotal::heap_bytes).sum::<usize>()
    }
}
