//! Has each function, and each operator or constant that acts like one, ask for memory before it takes any.

use std::sync::Arc;

use arrow::{
    array::{Array, RecordBatch},
    compute::concat,
    datatypes::{DataType, Field, FieldRef, Schema},
};
use datafusion::{
    common::{
        DFSchema, Result, ScalarValue, internal_err, plan_err,
        tree_node::{Transformed, TreeNode},
    },
    config::ConfigOptions,
    logical_expr::{
        Cast, ColumnarValue, Documentation, Expr, ExprSchemable, LogicalPlan,
        Operator::{self, RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch, StringConcat},
        ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TryCast, Volatility,
        expr_rewriter::NamePreserver,
    },
    optimizer::AnalyzerRule,
    physical_expr::{PhysicalExpr, expressions},
    prelude::SessionContext,
};

use super::{
    buffers::with_few_buffers,
    cost,
    meter::Meter,
    patterns::Check,
    searches,
    sizes::{Views, is_fixed_width, runs, sizes},
    width::Dialect,
    windows,
    wrapper::{declared_as_inner, has_columns, pass_for_inner, slice},
};
use crate::error::QueryError;

/// A larger constant is left to be worked out when the query runs, and can be charged for it.
const FOLDED_BYTES_MAX: usize = 1024;
/// A call that could return more is made in slices, since the worst case is seldom near the truth.
const WHOLE_BYTES_MAX: usize = 24 << 20;
const SLICE_BYTES: usize = 8 << 20;
/// Each brings its buffers to the result, and the next function copies that list to each slice of its own.
const FEW_SLICES: usize = 32;
/// Of one value. It bounds the time of one step too, which nothing can interrupt.
const VALUE_BYTES_MAX: usize = 128 << 20;
/// A shorter constant costs no more than any column when it is copied to every row.
const SHORT_BYTES: usize = 64;
/// Each group allocates that many centroids, however few its values.
const CENTROIDS_MAX: i64 = 10_000;
const DELIMITER_BYTES_MAX: usize = 1024;
/// The name, in a refusal, of the function that only has its argument charged.
const AS_IT_IS: &str = "an expression";
/// They cannot amplify, and the scan and the optimiser must still recognise them.
const UNMETERED: [&str; 3] = ["get_field", "date_bin", "date_trunc"];

/// The optimiser calls functions of constants while planning, before there is a query to charge.
pub(super) fn limit_folding(context: &SessionContext) {
    let state = context.state();
    let amplifiers = state.scalar_functions().values().filter(|function| cost::of_amplifier(function.name()).is_some());
    for function in amplifiers {
        context.register_udf(Metered { inner: function.clone(), meter: None }.into());
    }
}

/// The optimiser parses each copy of a regular expression in each pass, in case it is plain text. Where `patterns` has
/// hidden the text, this makes the search a function that the optimiser knows nothing of.
#[derive(Debug)]
pub(super) struct HidePatterns;

impl AnalyzerRule for HidePatterns {
    fn name(&self) -> &str {
        "hide_patterns"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let hidden = plan.transform_up_with_subqueries(|node| {
            let names = NamePreserver::new(&node);
            node.map_expressions(|expr| {
                if !expr.exists(|part| Ok(is_hidden(part)))? {
                    return Ok(Transformed::no(expr));
                }
                let name = names.save(&expr);
                Ok(expr.transform_up(|part| Ok(hide_pattern(part)))?.update_data(|expr| name.restore(expr)))
            })
        });
        Ok(hidden?.data)
    }
}

fn hide_pattern(expr: Expr) -> Transformed<Expr> {
    Transformed::yes(match expr {
        Expr::BinaryExpr(binary) if is_regex(binary.op) && is_hidden(&binary.left) => {
            AsFunction::of(Some(binary.op)).call(vec![*binary.left, *binary.right])
        }
        Expr::ScalarFunction(call) if call.name() == "regexp_like" && is_hidden(&call.args[0]) => {
            ScalarUDF::from(Metered { inner: call.func, meter: None }).call(call.args)
        }
        _ => return Transformed::no(expr),
    })
}

fn is_hidden(text: &Expr) -> bool {
    match text {
        Expr::Cast(cast) => is_hidden(&cast.expr),
        Expr::ScalarFunction(call) => call.name() == Check::Text.name(),
        _ => false,
    }
}

fn is_regex(operator: Operator) -> bool {
    matches!(operator, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch)
}

/// For an optimised plan.
pub(super) fn meter_calls(plan: LogicalPlan, meter: &Arc<Meter>) -> Result<LogicalPlan> {
    let metered = plan.transform_up_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        let makes_columns = !matches!(node, LogicalPlan::Values(_) | LogicalPlan::Limit(_));
        let input = node.inputs().first().map_or_else(|| DFSchema::empty().into(), |input| input.schema().clone());
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            let expr =
                expr.transform_up(|expr| meter_node(expr, meter)?.transform_data(|it| meter_copy(it, &input, meter)))?;
            let expr = if makes_columns { expr.transform_data(|expr| meter_spread(expr, meter))? } else { expr };
            Ok(expr.update_data(|expr| name.restore(expr)))
        })
    });
    Ok(metered?.data)
}

fn meter_node(expr: Expr, meter: &Arc<Meter>) -> Result<Transformed<Expr>> {
    let spread = |expr| meter_spread(expr, meter);
    Ok(Transformed::yes(match expr {
        Expr::ScalarFunction(mut call) if call.name() == Check::Text.name() => call.args.remove(0),
        Expr::ScalarFunction(call) if !UNMETERED.contains(&call.name()) => {
            let folding = call.func.inner().downcast_ref::<Metered>();
            meter_call(folding.map_or(&call.func, |folding| &folding.inner).clone(), call.args, meter)
        }
        Expr::BinaryExpr(binary) if binary.op == StringConcat || is_regex(binary.op) => {
            meter_call(AsFunction::of(Some(binary.op)), vec![*binary.left, *binary.right], meter)
        }
        Expr::Like(like) if like.escape_char.is_none_or(|it| it == '\\') => {
            let operator = match (like.negated, like.case_insensitive) {
                (false, false) => Operator::LikeMatch,
                (false, true) => Operator::ILikeMatch,
                (true, false) => Operator::NotLikeMatch,
                (true, true) => Operator::NotILikeMatch,
            };
            meter_call(AsFunction::of(Some(operator)), vec![*like.expr, *like.pattern], meter)
        }
        // DataFusion takes its pattern for a regular expression.
        Expr::SimilarTo(like) if like.escape_char.is_none() => {
            let operator = if like.negated { RegexNotMatch } else { RegexMatch };
            meter_call(AsFunction::of(Some(operator)), vec![*like.expr, *like.pattern], meter)
        }
        Expr::Case(_) => expr.map_children(spread)?.data,
        Expr::AggregateFunction(ref call) => {
            check_parameters(call.func.name(), &call.params.args)?;
            if call.func.name() == "string_agg" { expr } else { expr.map_children(spread)?.data }
        }
        Expr::WindowFunction(mut call) => {
            check_parameters(call.fun.name(), &call.params.args)?;
            call.fun = windows::metered(call.fun, meter);
            Expr::WindowFunction(call)
        }
        _ => return Ok(Transformed::no(expr)),
    }))
}

fn meter_call(function: Arc<ScalarUDF>, arguments: Vec<Expr>, meter: &Arc<Meter>) -> Expr {
    let Some(dialect) = Dialect::of(function.name()) else { return metered(function, arguments, meter) };
    // One that gives only a truth takes memory only to compile a pattern for each row.
    let takes_memory = cost::of_amplifier(function.name()).is_some()
        || dialect != Dialect::Needle && arguments[1].as_literal().is_none();
    let search = searches::timed(function, dialect, meter);
    if takes_memory { metered(search, arguments, meter) } else { search.call(arguments) }
}

/// A cast or a `CASE` is no function, but it can copy long values, or keep those of a call that is no longer charged.
fn meter_copy(mut expr: Expr, input: &DFSchema, meter: &Arc<Meter>) -> Result<Transformed<Expr>> {
    let sources: Vec<&Expr> = match &expr {
        Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) => vec![expr],
        Expr::Case(case) => {
            case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr).map(Box::as_ref).collect()
        }
        _ => return Ok(Transformed::no(expr)),
    };
    let is_of_a_call = sources.iter().any(|source| is_metered(source));
    let is_of_a_column = matches!(expr, Expr::Case(_)) && sources.iter().any(|source| source.as_literal().is_none());
    if let Expr::Case(case) = &mut expr {
        let results = case.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut case.else_expr);
        results.for_each(|result| unmeter_case(result));
    }
    let is_copy = (is_of_a_call || is_of_a_column)
        && match expr.get_type(input) {
            Ok(DataType::Utf8View | DataType::BinaryView) | Err(_) => is_of_a_call,
            Ok(data_type) => !is_fixed_width(&data_type),
        };
    Ok(if is_copy { Transformed::yes(metered(AsFunction::of(None), vec![expr], meter)) } else { Transformed::no(expr) })
}

/// Only the outermost of a chain is charged, since a call between two doubles the time that typing them takes.
fn unmeter_case(expr: &mut Expr) {
    if let Expr::ScalarFunction(call) = expr
        && call.name() == AS_IT_IS
        && matches!(call.args[..], [Expr::Case(_)])
    {
        *expr = call.args.remove(0);
    }
}

fn is_metered(expr: &Expr) -> bool {
    match expr {
        Expr::Alias(alias) => is_metered(&alias.expr),
        Expr::ScalarFunction(call) => call.func.inner().downcast_ref::<Metered>().is_some(),
        _ => false,
    }
}

/// For a place where a constant is copied to every row.
fn meter_spread(expr: Expr, meter: &Arc<Meter>) -> Result<Transformed<Expr>> {
    match &expr {
        Expr::Alias(_) | Expr::Cast(_) | Expr::TryCast(_) => return expr.map_children(|it| meter_spread(it, meter)),
        Expr::Literal(value, _) if value.size() > size_of_val(value) + SHORT_BYTES => {}
        Expr::ScalarSubquery(query) if !is_fixed_width(query.subquery.schema().field(0).data_type()) => {}
        _ => return Ok(Transformed::no(expr)),
    }
    Ok(Transformed::yes(metered(AsFunction::of(None), vec![expr], meter)))
}

fn metered(inner: Arc<ScalarUDF>, arguments: Vec<Expr>, meter: &Arc<Meter>) -> Expr {
    ScalarUDF::from(Metered { inner, meter: Some(meter.clone()) }).call(arguments)
}

fn check_parameters(aggregate: &str, arguments: &[Expr]) -> Result<()> {
    let Some(last) = arguments.iter().skip(1).next_back() else { return Ok(()) };
    let last = last.clone().unalias();
    let count = || last.as_literal()?.cast_to(&DataType::Int64).ok().and_then(|count| i64::try_from(count).ok());
    match aggregate {
        "string_agg" if last.as_literal().is_some_and(|delimiter| delimiter.size() > DELIMITER_BYTES_MAX) => {
            plan_err!("the delimiter of string_agg is too long")
        }
        "approx_percentile_cont" | "approx_percentile_cont_with_weight"
            if last.as_literal().is_some() && count().is_none_or(|centroids| centroids > CENTROIDS_MAX) =>
        {
            plan_err!("{aggregate} takes at most {CENTROIDS_MAX} centroids")
        }
        _ => Ok(()),
    }
}

struct Metered {
    inner: Arc<ScalarUDF>,
    /// `None` while planning.
    meter: Option<Arc<Meter>>,
}

impl ScalarUDFImpl for Metered {
    declared_as_inner!();

    fn aliases(&self) -> &[String] {
        self.inner.aliases()
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        self.inner.schema_name(arguments)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.inner.return_field_from_args(arguments)
    }

    fn documentation(&self) -> Option<&Documentation> {
        self.inner.documentation()
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (name, rows) = (self.name(), call.number_rows);
        if name == "to_char" && has_columns(&call) {
            // Given one time and a column of formats, DataFusion would use the first format for every row.
            call.args[0] = call.args[0].to_array(rows)?.into();
        }
        let cost = cost::of_amplifier(name).unwrap_or_else(|| cost::of_other(name, is_fixed_width(call.return_type())));
        // Constants are worked out once even if there are no rows.
        let costs = cost::by_row(cost, &call.args, if has_columns(&call) { rows } else { rows.max(1) })?;
        let dearest = costs.iter().copied().max().unwrap_or(0);
        let Some(meter) = &self.meter else {
            let is_small = dearest <= FOLDED_BYTES_MAX;
            return if is_small { self.inner.invoke_with_args(call) } else { plan_err!("{name} is too large here") };
        };
        if dearest > VALUE_BYTES_MAX {
            let limit = VALUE_BYTES_MAX >> 20;
            return Err(QueryError::TooLarge(format!("one value of {name} could take over {limit} MiB")).into());
        }

        let (mut charge, mut made_bytes, mut parts) = (meter.no_charge(), 0, Vec::new());
        let slices =
            runs(&costs, if costs.iter().sum::<usize>() <= WHOLE_BYTES_MAX { WHOLE_BYTES_MAX } else { SLICE_BYTES });
        for &(start, length, bytes) in &slices {
            charge.resize(made_bytes + bytes, name)?;
            let length = length.min(rows);
            let part = match self.inner.invoke_with_args(slice(&call, start, length)?)? {
                ColumnarValue::Scalar(value) if slices.len() == 1 && value.size() <= FOLDED_BYTES_MAX => {
                    return Ok(ColumnarValue::Scalar(value));
                }
                part => part.into_array(length)?,
            };
            // What a view points to is shared, with the argument or with other views.
            made_bytes += bytes.min(part.get_buffer_memory_size());
            parts.push(part);
        }
        let whole = match &parts[..] {
            [whole] => whole.clone(),
            _ => concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<&dyn Array>>())?,
        };
        let whole =
            if whole.data_type().is_nested() || parts.len() > FEW_SLICES { with_few_buffers(&whole)? } else { whole };
        // But whatever takes the result may write out each of them.
        charge.resize(made_bytes.max(sizes(&whole, Views::WithText).iter().sum()), name)?;
        charge.keep_while_alive(&whole);
        Ok(ColumnarValue::Array(whole))
    }
}

pass_for_inner!(Metered);

/// An operator, or with none, its one operand as it is.
#[derive(Debug, PartialEq, Eq, Hash)]
struct AsFunction {
    operator: Option<Operator>,
    name: String,
    signature: Signature,
}

impl AsFunction {
    fn of(operator: Option<Operator>) -> Arc<ScalarUDF> {
        let name = match operator {
            None => AS_IT_IS.to_owned(),
            Some(Operator::LikeMatch) => "LIKE".to_owned(),
            Some(Operator::ILikeMatch) => "ILIKE".to_owned(),
            Some(Operator::NotLikeMatch) => "NOT LIKE".to_owned(),
            Some(Operator::NotILikeMatch) => "NOT ILIKE".to_owned(),
            Some(operator) => operator.to_string(),
        };
        Arc::new(Self { operator, name, signature: Signature::variadic_any(Volatility::Immutable) }.into())
    }

    /// Over a table of its operands, which lacks the second if that is `constant`.
    fn physical(&self, operands: &[FieldRef], constant: Option<ScalarValue>) -> (Arc<dyn PhysicalExpr>, Schema) {
        let column = |at: usize| -> Arc<dyn PhysicalExpr> {
            match &constant {
                Some(constant) if at == 1 => Arc::new(expressions::Literal::new(constant.clone())),
                _ => Arc::new(expressions::Column::new(operands[at].name(), at)),
            }
        };
        let like =
            |negated, ignores_case| Arc::new(expressions::LikeExpr::new(negated, ignores_case, column(0), column(1)));
        let expr: Arc<dyn PhysicalExpr> = match self.operator {
            Some(operator @ (Operator::LikeMatch | Operator::ILikeMatch)) => {
                like(false, operator == Operator::ILikeMatch)
            }
            Some(operator @ (Operator::NotLikeMatch | Operator::NotILikeMatch)) => {
                like(true, operator == Operator::NotILikeMatch)
            }
            Some(operator) => Arc::new(expressions::BinaryExpr::new(column(0), operator, column(1))),
            None => column(0),
        };
        (expr, Schema::new(operands))
    }
}

impl ScalarUDFImpl for AsFunction {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the field is asked for instead")
    }

    fn return_field_from_args(&self, operands: ReturnFieldArgs) -> Result<FieldRef> {
        let (expr, schema) = self.physical(operands.arg_fields, None);
        expr.return_field(&schema)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = if has_columns(&call) { call.number_rows } else { 1 };
        // A column of patterns is far slower to search with than one.
        let (operands, constant) = match &call.args[..] {
            [ColumnarValue::Array(_), ColumnarValue::Scalar(constant)] => (&call.args[..1], Some(constant.clone())),
            all => (all, None),
        };
        let columns = operands.iter().map(|operand| operand.to_array(rows)).collect::<Result<Vec<_>>>()?;
        let fields = columns.iter().map(|column| Field::new("", column.data_type().clone(), true));
        let (expr, schema) = self.physical(&fields.map(Arc::new).collect::<Vec<_>>(), constant);
        let result = expr.evaluate(&RecordBatch::try_new(Arc::new(schema), columns)?)?.into_array(rows)?;
        Ok(if has_columns(&call) { result.into() } else { ScalarValue::try_from_array(&result, 0)?.into() })
    }
}
