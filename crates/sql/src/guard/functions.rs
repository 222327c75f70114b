//! Has each function, and each operator or constant that acts like one, ask for memory before it
//! takes any.

use std::sync::Arc;

use arrow::{
    array::Array,
    compute::concat,
    datatypes::{DataType, FieldRef},
};
use datafusion::{
    common::{
        DFSchema, Result, ScalarValue, plan_err,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    config::ConfigOptions,
    logical_expr::{
        Cast, ColumnarValue, Documentation, Expr, ExprSchemable, LogicalPlan,
        Operator::{self, RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch, StringConcat},
        ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TryCast,
        expr_rewriter::NamePreserver,
    },
    optimizer::AnalyzerRule,
    prelude::SessionContext,
};
use stratum_scan::QueryError;

use super::{
    buffers::with_few_buffers,
    cost,
    meter::Meter,
    operators::{AS_IT_IS, AsFunction},
    patterns::Check,
    searches,
    sizes::{Views, is_fixed_width, runs, sizes},
    width::Dialect,
    windows,
    wrapper::{declared_as_inner, has_columns, pass_for_inner, slice},
};

/// A larger constant is left to be worked out when the query runs, and can be charged for it.
const FOLDED_BYTES_MAX: usize = 1024;
/// A call that could return more is made in slices, since the worst case is seldom near the truth.
const WHOLE_BYTES_MAX: usize = 24 << 20;
const SLICE_BYTES: usize = 8 << 20;
/// Each brings its buffers to the result, and the next function copies that list to each slice of
/// its own.
const FEW_SLICES: usize = 32;
/// Of one value. It bounds the time of one step too, which nothing can interrupt.
const VALUE_BYTES_MAX: usize = 128 << 20;
/// A shorter constant costs no more than any column when it is copied to every row.
const SHORT_BYTES: usize = 64;
/// Each group allocates that many centroids, however few its values.
const CENTROIDS_MAX: i64 = 10_000;
/// It is copied to every row, uncharged.
const PARAMETER_BYTES_MAX: usize = 1024;
/// They cannot amplify, and the scan and the optimiser must still recognise them.
const UNMETERED: [&str; 3] = ["get_field", "date_bin", "date_trunc"];

/// The optimiser calls functions of constants while planning, before there is a query to charge.
pub(super) fn limit_folding(context: &SessionContext) {
    let state = context.state();
    let amplifiers = state
        .scalar_functions()
        .values()
        .filter(|function| cost::of_amplifier(function.name()).is_some());
    for function in amplifiers {
        context.register_udf(
            Metered {
                inner: function.clone(),
                meter: None,
            }
            .into(),
        );
    }
}

/// The optimiser parses each copy of a regular expression in each pass, in case it is plain text.
/// Where `patterns` has hidden the text, this makes the search a function that the optimiser knows
/// nothing of.
#[derive(Debug)]
pub(super) struct HidePatterns;

impl AnalyzerRule for HidePatterns {
    fn name(&self) -> &str {
        "hide_patterns"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let hidden = plan.transform_up_with_subqueries(|node| {
            let mut hides = false;
            node.apply_expressions(|expr| {
                hides = hides || expr.exists(|part| Ok(is_hidden(part)))?;
                Ok(TreeNodeRecursion::Continue)
            })?;
            if !hides {
                return Ok(Transformed::no(node));
            }
            keeping_names(node, |expr| {
                expr.transform_up(|part| Ok(hide_pattern(part)))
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
            ScalarUDF::from(Metered {
                inner: call.func,
                meter: None,
            })
            .call(call.args)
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
    matches!(
        operator,
        RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch
    )
}

/// For an optimised plan.
pub(super) fn meter_calls(plan: LogicalPlan, meter: &Arc<Meter>) -> Result<LogicalPlan> {
    let metered = plan.transform_up_with_subqueries(|node| {
        let makes_columns = !matches!(node, LogicalPlan::Values(_) | LogicalPlan::Limit(_));
        let input = node
            .inputs()
            .first()
            .map_or_else(|| DFSchema::empty().into(), |input| input.schema().clone());
        keeping_names(node, |expr| {
            let expr = expr.transform_up(|expr| {
                meter_node(expr, meter)?.transform_data(|it| meter_copy(it, &input, meter))
            })?;
            if makes_columns {
                expr.transform_data(|expr| meter_spread(expr, meter))
            } else {
                Ok(expr)
            }
        })
    });
    Ok(metered?.data)
}

/// Rewrites each expression of `node`. Those of a grouping set are columns of their own.
fn keeping_names(
    node: LogicalPlan,
    rewrite: impl Fn(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    let column = |expr: Expr| {
        let name = names.save(&expr);
        Ok(rewrite(expr)?.update_data(|expr| name.restore(expr)))
    };
    node.map_expressions(|expr| {
        if let Expr::GroupingSet(_) = expr {
            expr.map_children(column)
        } else {
            column(expr)
        }
    })
}

fn meter_node(expr: Expr, meter: &Arc<Meter>) -> Result<Transformed<Expr>> {
    let spread = |expr| meter_spread(expr, meter);
    Ok(Transformed::yes(match expr {
        Expr::ScalarFunction(mut call) if call.name() == Check::Text.name() => call.args.remove(0),
        // A field of a constant is copied to every row.
        Expr::ScalarFunction(call)
            if call.name() == "get_field" && !call.args[0].any_column_refs() =>
        {
            metered(call.func, call.args, meter)
        }
        Expr::ScalarFunction(call) if !UNMETERED.contains(&call.name()) => {
            let folding = call.func.inner().downcast_ref::<Metered>();
            meter_call(
                folding.map_or(&call.func, |folding| &folding.inner).clone(),
                call.args,
                meter,
            )
        }
        Expr::BinaryExpr(binary) if binary.op == StringConcat || is_regex(binary.op) => meter_call(
            AsFunction::of(Some(binary.op)),
            vec![*binary.left, *binary.right],
            meter,
        ),
        Expr::Like(like) if like.escape_char.is_none_or(|it| it == '\\') => {
            let operator = match (like.negated, like.case_insensitive) {
                (false, false) => Operator::LikeMatch,
                (false, true) => Operator::ILikeMatch,
                (true, false) => Operator::NotLikeMatch,
                (true, true) => Operator::NotILikeMatch,
            };
            meter_call(
                AsFunction::of(Some(operator)),
                vec![*like.expr, *like.pattern],
                meter,
            )
        }
        Expr::Case(_) => expr.map_children(spread)?.data,
        Expr::AggregateFunction(mut call) => {
            let parameter = take_parameter(call.func.name(), &mut call.params.args)?;
            let mut call = Expr::AggregateFunction(call).map_children(spread)?.data;
            if let Expr::AggregateFunction(call) = &mut call {
                call.params.args.extend(parameter);
            }
            call
        }
        Expr::WindowFunction(mut call) => {
            let parameter = take_parameter(call.fun.name(), &mut call.params.args)?;
            call.fun = windows::metered(call.fun, meter);
            let mut call = Expr::WindowFunction(call).map_children(spread)?.data;
            if let Expr::WindowFunction(call) = &mut call {
                call.params.args.extend(parameter);
            }
            call
        }
        _ => return Ok(Transformed::no(expr)),
    }))
}

fn meter_call(function: Arc<ScalarUDF>, arguments: Vec<Expr>, meter: &Arc<Meter>) -> Expr {
    let Some(dialect) = Dialect::of(function.name()) else {
        return metered(function, arguments, meter);
    };
    // One that gives only a truth takes memory only if each row has a pattern or flags of its own.
    let takes_memory = cost::of_amplifier(function.name()).is_some()
        || dialect != Dialect::Needle
            && arguments[1..]
                .iter()
                .any(|argument| argument.as_literal().is_none());
    let search = searches::timed(function, dialect, meter);
    if takes_memory {
        metered(search, arguments, meter)
    } else {
        search.call(arguments)
    }
}

/// A cast or a `CASE` is no function, but it can copy long values, or keep those of a call that is
/// no longer charged.
fn meter_copy(mut expr: Expr, input: &DFSchema, meter: &Arc<Meter>) -> Result<Transformed<Expr>> {
    let sources: Vec<&Expr> = match &expr {
        Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) => vec![expr],
        Expr::Case(case) => case
            .when_then_expr
            .iter()
            .map(|(_, then)| then)
            .chain(&case.else_expr)
            .map(Box::as_ref)
            .collect(),
        _ => return Ok(Transformed::no(expr)),
    };
    let is_of_a_call = sources.iter().any(|source| is_metered(source));
    let is_of_a_column =
        matches!(expr, Expr::Case(_)) && sources.iter().any(|source| source.as_literal().is_none());
    if let Expr::Case(case) = &mut expr {
        let results = case
            .when_then_expr
            .iter_mut()
            .map(|(_, then)| then)
            .chain(&mut case.else_expr);
        results.for_each(|result| unmeter_case(result));
    }
    let is_copy = (is_of_a_call || is_of_a_column)
        && match expr.get_type(input) {
            Ok(DataType::Utf8View | DataType::BinaryView) | Err(_) => is_of_a_call,
            Ok(data_type) => !is_fixed_width(&data_type),
        };
    Ok(if is_copy {
        Transformed::yes(metered(AsFunction::of(None), vec![expr], meter))
    } else {
        Transformed::no(expr)
    })
}

/// Only the outermost of a chain is charged, since a call between two doubles the time that typing
/// them takes.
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
        Expr::Alias(_) | Expr::Cast(_) | Expr::TryCast(_) => {
            return expr.map_children(|it| meter_spread(it, meter));
        }
        Expr::Literal(value, _) if value.size() > size_of_val(value) + SHORT_BYTES => {}
        Expr::ScalarSubquery(query)
            if !is_fixed_width(query.subquery.schema().field(0).data_type()) => {}
        _ => return Ok(Transformed::no(expr)),
    }
    Ok(Transformed::yes(metered(
        AsFunction::of(None),
        vec![expr],
        meter,
    )))
}

fn metered(inner: Arc<ScalarUDF>, arguments: Vec<Expr>, meter: &Arc<Meter>) -> Expr {
    ScalarUDF::from(Metered {
        inner,
        meter: Some(meter.clone()),
    })
    .call(arguments)
}

/// Checks the last argument, and takes it out if DataFusion needs it to stay a literal however long
/// it is.
fn take_parameter(function: &str, arguments: &mut Vec<Expr>) -> Result<Option<Expr>> {
    let Some(last) = arguments.iter().skip(1).next_back() else {
        return Ok(None);
    };
    let last = last.clone().unalias();
    let count = || {
        last.as_literal()?
            .cast_to(&DataType::Int64)
            .ok()
            .and_then(|count| i64::try_from(count).ok())
    };
    match (function, last.as_literal()) {
        ("string_agg" | "lag" | "lead", Some(value)) if value.size() > PARAMETER_BYTES_MAX => {
            plan_err!(
                "the {} of {function} is too long",
                if function == "string_agg" {
                    "delimiter"
                } else {
                    "default"
                }
            )
        }
        ("string_agg" | "lag" | "lead", Some(_)) => Ok(arguments.pop()),
        ("approx_percentile_cont" | "approx_percentile_cont_with_weight", Some(_))
            if count().is_none_or(|centroids| centroids > CENTROIDS_MAX) =>
        {
            plan_err!("{function} takes at most {CENTROIDS_MAX} centroids")
        }
        _ => Ok(None),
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
            // Given one time and a column of formats, DataFusion would use the first format for
            // every row.
            call.args[0] = call.args[0].to_array(rows)?.into();
        }
        let cost = cost::of_amplifier(name)
            .unwrap_or_else(|| cost::of_other(name, is_fixed_width(call.return_type())));
        // Constants are worked out once even if there are no rows.
        let costs = cost::by_row(
            cost,
            &call.args,
            if has_columns(&call) {
                rows
            } else {
                rows.max(1)
            },
        )?;
        let dearest = costs.iter().copied().max().unwrap_or(0);
        let Some(meter) = &self.meter else {
            let is_small = dearest <= FOLDED_BYTES_MAX;
            return if is_small {
                self.inner.invoke_with_args(call)
            } else {
                plan_err!("{name} is too large here")
            };
        };
        if dearest > VALUE_BYTES_MAX {
            let limit = VALUE_BYTES_MAX >> 20;
            return Err(QueryError::TooLarge(format!(
                "one value of {name} could take over {limit} MiB"
            ))
            .into());
        }

        let (mut charge, mut made_bytes, mut parts) = (meter.no_charge(), 0, Vec::new());
        let slices = runs(
            &costs,
            if costs.iter().sum::<usize>() <= WHOLE_BYTES_MAX {
                WHOLE_BYTES_MAX
            } else {
                SLICE_BYTES
            },
        );
        for &(start, length, bytes) in &slices {
            charge.resize(made_bytes + bytes, name)?;
            let length = length.min(rows);
            let part = match self.inner.invoke_with_args(slice(&call, start, length)?)? {
                // Some functions of constants give one row, which stands for all.
                ColumnarValue::Array(one)
                    if one.len() == 1 && length != 1 && !has_columns(&call) =>
                {
                    ScalarValue::try_from_array(&one, 0)?.into()
                }
                part => part,
            };
            let part = match part {
                ColumnarValue::Scalar(value)
                    if slices.len() == 1 && value.size() <= FOLDED_BYTES_MAX =>
                {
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
        let whole = if whole.data_type().is_nested() || parts.len() > FEW_SLICES {
            with_few_buffers(&whole)?
        } else {
            whole
        };
        // But whatever takes the result may write out each of them.
        charge.resize(
            made_bytes.max(sizes(&whole, Views::WithText).iter().sum()),
            name,
        )?;
        charge.keep_while_alive(&whole);
        Ok(ColumnarValue::Array(whole))
    }
}

pass_for_inner!(Metered);
