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
    array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Float64Array},
    datatypes::{DataType, Field, FieldRef, Float64Type},
};
use datafusion::{
    common::{Result, ScalarValue, internal_err},
    functions_aggregate::{all_default_aggregate_functions, variance::var_pop_udaf},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use stratum_kernels::FloatTotal;

use super::invalid;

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
pub fn statistics() -> impl Iterator<Item = Arc<AggregateUDF>> {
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
    fn of(sums: &[FloatTotal]) -> Result<Self> {
        let none = FloatTotal::default();
        let [y, yy, x, xx, xy] = std::array::from_fn(|at| sums.get(at).unwrap_or(&none));
        let count = y.count() as f64;
        let about_means = |products: &FloatTotal, one: &FloatTotal, other: &FloatTotal| {
            let sum = products.about_means(one, other);
            match products.count() > 0 && one.rounded().is_finite() && other.rounded().is_finite() {
                false => Ok(f64::NAN),
                true if sum.is_finite() => Ok(sum),
                true => Err(invalid(
                    "overflow: the values of a statistic are too large to be squared: divide them first",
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

/// What is added up for a statistic of so many arguments.
fn sums_of(arguments: usize) -> &'static [&'static str] {
    match arguments {
        1 => &["y", "yy"],
        _ => &["y", "yy", "x", "xx", "xy"],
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
        let field = |it| Field::new(format!("{}[{it}]", call.name), DataType::Binary, true).into();
        Ok(sums_of(call.input_fields.len()).iter().map(field).collect())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match (call.is_distinct, call.exprs) {
            (false, _) => Ok(Box::new(Running::new(call.exprs.len(), self.formula))),
            (true, [_]) => Ok(Box::new(OfDistinct(
                var_pop_udaf().accumulator(call)?,
                self.formula,
            ))),
            _ => internal_err!("`distinct_values` removes the copies of pairs before a statistic"),
        }
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        !call.is_distinct
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Running::new(call.exprs.len(), self.formula)))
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
        let running: &mut dyn Accumulator = &mut Running::new(1, self.1);
        running.update_batch(&[values])?;
        running.evaluate()
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

/// The sums of some groups, or of the only one.
#[derive(Debug)]
struct Running {
    /// Each group has `width` of them, in a row.
    sums: Vec<FloatTotal>,
    width: usize,
    heap_bytes: usize,
    formula: Formula,
}

impl Running {
    fn new(arguments: usize, formula: Formula) -> Self {
        Self {
            sums: Vec::new(),
            width: sums_of(arguments).len(),
            heap_bytes: 0,
            formula,
        }
    }

    fn make_room(&mut self, group_count: usize) {
        (self.sums).resize_with(group_count * self.width, FloatTotal::default);
    }

    fn change(&mut self, group: usize, change: impl FnOnce(&mut [FloatTotal])) {
        let sums = &mut self.sums[group * self.width..][..self.width];
        self.heap_bytes -= heap_bytes(sums);
        change(sums);
        self.heap_bytes += heap_bytes(sums);
    }

    /// The arguments are `y`, and perhaps `x`. A row without a group is left out.
    fn add_rows(&mut self, values: &[ArrayRef], group_of: impl Fn(usize) -> Option<usize>) {
        let [ys, xs] = [0, values.len() - 1].map(|at| values[at].as_primitive::<Float64Type>());
        for (row, pair) in ys.iter().zip(xs).enumerate() {
            if let ((Some(y), Some(x)), Some(group)) = (pair, group_of(row)) {
                self.change(group, |sums| {
                    sums[0].push(y);
                    sums[1].push_product(y, y);
                    if let [_, _, of_x, xx, xy] = sums {
                        of_x.push(x);
                        xx.push_product(x, x);
                        xy.push_product(x, y);
                    }
                });
            }
        }
    }

    fn add_states(&mut self, states: &[ArrayRef], group_of: impl Fn(usize) -> usize) {
        for (at, states) in states.iter().enumerate() {
            for (row, state) in states.as_binary::<i32>().iter().enumerate() {
                if let Some(state) = state {
                    self.change(group_of(row), |sums| sums[at].merge(state));
                }
            }
        }
    }

    fn take(&mut self, groups: EmitTo) -> Vec<FloatTotal> {
        let taken = match groups {
            EmitTo::First(count) => EmitTo::First(count * self.width),
            EmitTo::All => EmitTo::All,
        };
        let taken = taken.take_needed(&mut self.sums);
        self.heap_bytes -= heap_bytes(&taken);
        taken
    }

    fn result(&self, sums: &[FloatTotal]) -> Result<Option<f64>> {
        let moments = Moments::of(sums)?;
        let of_rows = Some(&moments).filter(|it| it.count > 0.0);
        Ok(of_rows.and_then(self.formula))
    }
}

fn heap_bytes(sums: &[FloatTotal]) -> usize {
    sums.iter().map(FloatTotal::heap_bytes).sum()
}

impl Accumulator for Running {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.make_room(1);
        self.add_rows(values, |_| Some(0));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.make_room(1);
        self.add_states(states, |_| 0);
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.make_room(1);
        let states = self.sums.iter().map(|it| ScalarValue::Binary(it.state()));
        Ok(states.collect())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.result(&self.sums)?.into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + GroupsAccumulator::size(self)
    }
}

impl GroupsAccumulator for Running {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        let is_kept = |row| filter.is_none_or(|it| it.is_valid(row) && it.value(row));
        self.make_room(group_count);
        self.add_rows(values, |row| is_kept(row).then(|| groups[row]));
        Ok(())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let rows = Vec::from_iter(0..values[0].len());
        let each: &mut dyn GroupsAccumulator = &mut Self::new(values.len(), self.formula);
        each.update_batch(values, &rows, filter, rows.len())?;
        each.state(EmitTo::All)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.make_room(count);
        self.add_states(states, |row| groups[row]);
        Ok(())
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        let sums = self.take(groups);
        let column = |at: usize| -> ArrayRef {
            let states = sums.chunks(self.width).map(|it| it[at].state());
            Arc::new(BinaryArray::from_iter(states))
        };
        Ok((0..self.width).map(column).collect())
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let sums = self.take(groups);
        let results = sums.chunks(self.width).map(|it| self.result(it));
        Ok(Arc::new(results.collect::<Result<Float64Array>>()?))
    }

    fn size(&self) -> usize {
        self.sums.capacity() * size_of::<FloatTotal>() + self.heap_bytes
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::Schema;
    use datafusion::physical_expr::{aggregate::AggregateExprBuilder, expressions::col};

    use super::*;

    /// With an accumulator for each group, a million of them took 18 times as long as DataFusion's `stddev`.
    #[test]
    fn one_accumulator_serves_all_groups() {
        let schema = Arc::new(Schema::new(vec![Field::new("y", DataType::Float64, true)]));
        let variance = statistics().find(|it| it.name() == "var").unwrap();
        let call = AggregateExprBuilder::new(variance, vec![col("y", &schema).unwrap()]);
        let call = call.schema(schema).alias("v").build().unwrap();
        assert!(call.groups_accumulator_supported());

        let values: ArrayRef = Arc::new(Float64Array::from(vec![1.0, 10.0, 3.0, 99.0, 16.0, 7.0]));
        let (values, groups) = ([values], [0, 1, 0, 0, 1, 2]);
        let filter = BooleanArray::from_iter((0..6).map(|row| (row != 3).then_some(true)));
        let [mut partial, mut whole] = [(); 2].map(|_| call.create_groups_accumulator().unwrap());
        (partial.update_batch(&values, &groups, Some(&filter), 3)).unwrap();
        for (emitted, groups) in [(EmitTo::First(1), &[0][..]), (EmitTo::All, &[1, 2])] {
            let states = partial.state(emitted).unwrap();
            whole.merge_batch(&states, groups, 3).unwrap();
        }
        assert_eq!(partial.size(), 0);
        let states = partial.convert_to_state(&values, Some(&filter)).unwrap();
        whole
            .merge_batch(&states, &groups.map(|it| it + 3), 6)
            .unwrap();

        let results = whole.evaluate(EmitTo::All).unwrap();
        let expected = Float64Array::from([Some(2.0), Some(18.0), None].repeat(2));
        assert_eq!(results.as_primitive::<Float64Type>(), &expected);
    }
}
