//! Restates the expressions that DataFusion's planner would misread, before it sees them.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, BinaryOperator, CaseWhen, CastKind, CharacterLength, DataType,
    DuplicateTreatment, ExactNumberInfo, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArgumentClause, FunctionArgumentList, FunctionArguments, Ident, Interval, ObjectName,
    Query, Statement, Subscript, TableFactor, TimezoneInfo, UnaryOperator, Value, VisitorMut,
    helpers::attached_token::AttachedToken,
};
use itertools::Itertools;

use super::{
    cast_names::NAMED_CAST,
    dimensions, like_patterns, lists, literals,
    padding::{AS_CHAR, CUT_ITEMS},
    planned_types, rows, series,
    times::{fields::ROUND_TIME, text},
    walk::{visit_expressions, visit_expressions_mut, walk_mut},
    widths,
};

/// Their results are unsigned, and with a signed integer would make a decimal.
#[rustfmt::skip]
const UNSIGNED: &[&str] = &[
    "approx_distinct", "array_length", "array_ndims", "array_position", "cardinality", "json_length",
    "regr_count",
    "array_indexof", "json_len", "list_indexof", "list_length", "list_ndims", "list_position",
];

/// They take only integers, or only integers after their first argument.
#[rustfmt::skip]
const OF_INTEGERS: &[&str] = &[
    "bit_and", "bit_or", "bit_xor", "chr", "from_unixtime", "gcd", "generate_series",
    "lcm", "make_date", "range", "to_hex",
];
#[rustfmt::skip]
const WITH_COUNTS: &[&str] = &[
    "array_element", "array_resize", "array_slice", "left", "lpad", "repeat", "right", "round",
    "rpad", "trunc",
];

pub fn restate(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut Restate);
    let _ = visit_expressions_mut(statement, |expr| {
        dimensions::mark(expr);
        planned_types::mark(expr);
        ControlFlow::<()>::Continue(())
    });
}

struct Restate;

impl VisitorMut for Restate {
    type Break = ();

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        rows::compare_by_fields(expr);
        if let Some(test) = quoted_list(expr) {
            *expr = test;
        }
        like_patterns::restate(expr);
        literals::exact_integer(expr);
        restate_top(expr);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        widths::mark_written_casts(&mut query.body);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        match table {
            TableFactor::Table {
                args: Some(call), ..
            } => series::restate(plain(&mut call.args)),
            TableFactor::Function { args, .. } => series::restate(plain(args)),
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn restate_top(expr: &mut Expr) {
    match expr {
        Expr::AtTimeZone {
            timestamp,
            time_zone,
        } => {
            edit_text(timestamp, |it| text::for_arrow(it).unwrap_or(it.to_owned()));
            *expr = call("timezone", [take(time_zone), take(timestamp)]);
        }
        Expr::Cast { .. } => restate_cast(expr),
        // Without a length, it is as long as the literal.
        Expr::TypedString(typed)
            if matches!(
                typed.data_type,
                DataType::Char(None) | DataType::Character(None)
            ) =>
        {
            let text = typed.value.clone().into_string().unwrap_or_default();
            let (length, unit) = (text.chars().count() as u64, None);
            typed.data_type = DataType::Char(Some(CharacterLength::IntegerLength { length, unit }));
            restate_top(expr);
        }
        Expr::TypedString(typed)
            if has_length(&typed.data_type)
                || matches!(
                    typed.data_type,
                    DataType::Float(_)
                        | DataType::Time(Some(_), _)
                        | DataType::Timestamp(Some(_), _)
                ) =>
        {
            *expr = cast(Expr::Value(typed.value.clone()), typed.data_type.clone());
            restate_cast(expr);
        }
        Expr::TypedString(typed) => {
            if let (DataType::Timestamp(..), Value::SingleQuotedString(written)) =
                (&typed.data_type, &mut typed.value.value)
                && let Some(whole) = text::for_arrow(written)
            {
                *written = whole;
            }
        }
        Expr::Interval(Interval {
            value,
            leading_field: None,
            ..
        }) => edit_text(value, text::with_units),
        // The planner would put the sign before the interval's first part alone.
        Expr::UnaryOp {
            op: UnaryOperator::Minus,
            expr: operand,
        } if matches!(**operand, Expr::Interval(_)) => {
            **operand = Expr::Nested(take(operand).into())
        }
        // The planner's own test is false where the list has a NULL, and should be NULL.
        Expr::AnyOp {
            left,
            compare_op,
            right,
            ..
        } if let Some(opposite) = opposite(compare_op) => match &mut **right {
            Expr::Subquery(_) => {}
            Expr::Array(list) if *compare_op == BinaryOperator::Eq && !list.elem.is_empty() => {
                // The items of a list are `TEXT`, so a trailing space counts even beside a `CHAR`.
                for item in &mut list.elem {
                    if text_of(item).is_some_and(|it| it.ends_with(' ')) {
                        *item = cast(take(item), DataType::Text);
                    }
                }
                *expr = Expr::InList {
                    expr: take(left).into(),
                    list: std::mem::take(&mut list.elem),
                    negated: false,
                };
            }
            _ => {
                *expr = not(Expr::AllOp {
                    left: take(left).into(),
                    compare_op: opposite,
                    right: take(right).into(),
                });
            }
        },
        Expr::Substring {
            expr: text,
            substring_from: Some(pattern),
            substring_for: None,
            shorthand,
            ..
        } if text_of(pattern).is_some_and(|it| !*shorthand || it.parse::<i64>().is_err()) => {
            *expr = Expr::CompoundFieldAccess {
                root: call("regexp_match", [take(text), take(pattern)]).into(),
                access_chain: vec![AccessExpr::Subscript(Subscript::Index { index: number(1) })],
            };
        }
        Expr::Substring {
            substring_from,
            substring_for,
            ..
        } => {
            for count in substring_from.iter_mut().chain(substring_for) {
                whole_fields(count);
            }
        }
        // A subscript is rounded.
        Expr::CompoundFieldAccess { root, access_chain } => {
            // The planner would make `nth_value` of it, which takes only a constant, and does not sort distinct values.
            if let [AccessExpr::Subscript(Subscript::Index { index })] = &mut access_chain[..]
                && let Expr::Function(list) = within_parentheses(root)
                && list.name.to_string().eq_ignore_ascii_case("array_agg")
                && (!matches!(index, Expr::Value(_))
                    || matches!(&list.args, FunctionArguments::List(it) if it.duplicate_treatment == Some(DuplicateTreatment::Distinct)))
            {
                *expr = call("array_element", [take(root), signed(take(index))]);
                return;
            }
            for access in access_chain {
                if let AccessExpr::Subscript(Subscript::Index { index }) = access
                    && let Expr::BinaryOp {
                        left,
                        op: BinaryOperator::Divide,
                        ..
                    } = index
                    && is_field(left)
                {
                    *index = signed(take(index));
                }
            }
        }
        Expr::Function(function) => {
            drop_numbered_keys(function);
            let name = function.name.to_string().to_lowercase();
            match (&*name, &mut arguments(function)[..]) {
                ("date_trunc" | "datetrunc", [unit, time, rest @ ..]) => {
                    edit_text(unit, unit_in_full);
                    if let [zone] = rest {
                        *expr = truncated_in_zone(take(unit), take(time), take(zone));
                    }
                }
                ("concat" | "concat_ws", all) => {
                    all.iter_mut().for_each(|it| literals::as_text(it))
                }
                ("date", [time]) => {
                    *expr = cast(take(time), DataType::Date);
                    restate_cast(expr);
                }
                ("generate_series" | "range", [start, end, _]) => {
                    series::match_bounds([start, end])
                }
                ("make_time", [hour, minute, _]) => {
                    whole_fields(hour);
                    whole_fields(minute);
                }
                // Without a zone, it would give a wall clock.
                ("from_unixtime", [seconds]) => {
                    whole_fields(seconds);
                    *expr = call("to_timestamp", [take(seconds)]);
                }
                ("factorial", [number]) => {
                    whole_fields(number);
                    let exact = DataType::Decimal(ExactNumberInfo::PrecisionAndScale(20, 0));
                    *expr = cast(take(expr), exact);
                }
                (name, all) if OF_INTEGERS.contains(&name) => {
                    all.iter_mut().for_each(|it| whole_fields(it));
                }
                (name, [_, counts @ ..]) if WITH_COUNTS.contains(&name) => {
                    counts.iter_mut().for_each(|it| whole_fields(it));
                }
                // An empty list has no dimensions.
                ("array_length" | "list_length", [_, _]) => {
                    *expr = call("nullif", [signed(take(expr)), number(0)])
                }
                (name, _) if UNSIGNED.contains(&name) => *expr = signed(take(expr)),
                ("ifnull" | "nvl", [value, other]) => {
                    *expr = call("coalesce", [take(value), take(other)])
                }
                ("nvl2", [tested, result, other]) => {
                    *expr = case(
                        Expr::IsNotNull(take(tested).into()),
                        take(result),
                        take(other),
                    );
                }
                _ => {}
            }
        }
        _ => {}
    }
}

/// In `string_agg(a, ',' ORDER BY 1, b)` the 1 is a constant. The planner would take it for the table's first column.
fn drop_numbered_keys(function: &mut Function) {
    if let FunctionArguments::List(list) = &mut function.args {
        list.clauses.retain_mut(|clause| {
            let FunctionArgumentClause::OrderBy(keys) = clause else {
                return true;
            };
            keys.retain(|key| !matches!(&key.expr, Expr::Value(it) if matches!(it.value, Value::Number(..))));
            !keys.is_empty()
        });
    }
}

/// Seconds have a fraction, and so has the quotient of any field of a time. Where only an integer will
/// do, the fields are integers.
fn whole_fields(argument: &mut Expr) {
    match argument {
        Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => whole_fields(inner),
        Expr::BinaryOp { left, right, .. } => {
            whole_fields(left);
            whole_fields(right);
        }
        _ if is_field(argument) => *argument = signed(call("trunc", [take(argument)])),
        _ => {}
    }
}

fn unit_in_full(unit: &str) -> String {
    let full = match &*unit.to_lowercase() {
        "us" | "usec" | "usecs" => "microsecond",
        "ms" | "msec" | "msecs" => "millisecond",
        "s" | "sec" | "secs" => "second",
        "m" | "min" | "mins" => "minute",
        "h" | "hr" | "hrs" => "hour",
        "d" => "day",
        "w" => "week",
        "mon" | "mons" => "month",
        "qtr" => "quarter",
        "y" | "yr" | "yrs" => "year",
        _ => unit.strip_suffix(['s', 'S']).unwrap_or(unit),
    };
    full.to_owned()
}

/// In `x = ANY('{1,2}')` each item takes the type of `x`, as a quoted literal does.
fn quoted_list(test: &Expr) -> Option<Expr> {
    use BinaryOperator::{And, Eq, NotEq, Or};
    let (left, op, right, is_any) = match test {
        Expr::AnyOp {
            left,
            compare_op,
            right,
            ..
        } => (left, compare_op, right, true),
        Expr::AllOp {
            left,
            compare_op,
            right,
        } => (left, compare_op, right, false),
        _ => return None,
    };
    let items = lists::items_of(text_of(within_parentheses(right))?, false)?;
    let items = (items.into_iter()).map(|it| it.map_or(Expr::value(Value::Null), quoted));
    let binary = |left: Expr, op: &BinaryOperator, right: Expr| Expr::BinaryOp {
        left: left.into(),
        op: op.clone(),
        right: right.into(),
    };
    Some(match (op, is_any) {
        (Eq, true) | (NotEq, false) if items.len() > 0 => Expr::InList {
            expr: left.clone(),
            list: items.collect(),
            negated: !is_any,
        },
        _ => items
            .map(|item| binary((**left).clone(), op, item))
            .tree_reduce(|a, b| binary(a, if is_any { &Or } else { &And }, b))
            .unwrap_or(Expr::value(Value::Boolean(!is_any))),
    })
}

pub(super) fn quoted(text: String) -> Expr {
    Expr::value(Value::SingleQuotedString(text))
}

fn is_field(expr: &Expr) -> bool {
    matches!(expr, Expr::Extract { .. })
        || matches!(expr, Expr::Function(it) if it.name.to_string().eq_ignore_ascii_case("date_part"))
}

/// Clocks that are put back show an hour twice. So a unit shorter than a day keeps the time's offset.
fn truncated_in_zone(unit: Expr, time: Expr, zone: Expr) -> Expr {
    let is_short = text_of(&unit).is_some_and(|it| {
        let unit = it.to_lowercase();
        matches!(&*unit, "hour" | "minute") || unit.ends_with("second")
    });
    let instant = cast(time, DataType::Timestamp(None, TimezoneInfo::Tz));
    let reading = call("timezone", [zone.clone(), instant.clone()]);
    if !is_short {
        return call("timezone", [zone, call("date_trunc", [unit, reading])]);
    }
    let minus = |left: Expr, right: Expr| {
        let (left, op, right) = (left.into(), BinaryOperator::Minus, right.into());
        Expr::Nested(Expr::BinaryOp { left, op, right }.into())
    };
    let start = call("date_trunc", [unit, reading.clone()]);
    minus(instant, minus(reading, start))
}

fn opposite(comparison: &BinaryOperator) -> Option<BinaryOperator> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let pairs = [(Eq, NotEq), (Lt, GtEq), (Gt, LtEq)];
    pairs.into_iter().find_map(|(one, other)| match comparison {
        _ if *comparison == one => Some(other),
        _ => (*comparison == other).then_some(one),
    })
}

pub(super) fn restate_cast(cast: &mut Expr) {
    let Expr::Cast {
        expr, data_type, ..
    } = cast
    else {
        return;
    };
    let count = |length| match length {
        Some(CharacterLength::IntegerLength { length, .. }) => Some(length),
        _ => None,
    };
    let (mut cut, is_named) = (None, names_a_column(expr));
    if matches!(data_type, DataType::Text | DataType::Varchar(_)) {
        literals::as_text(expr);
    }
    if matches!(data_type, DataType::Numeric(_) | DataType::Decimal(_)) {
        literals::keep_digits(expr);
    }
    // In PostgreSQL `date_part` gives a float, whose half is rounded to even, and `extract` a decimal.
    if is_integer(data_type) && has_part_with_fraction(expr) {
        **expr = call(
            NAMED_CAST,
            [self::cast(take(expr), DataType::DoublePrecision)],
        );
    }
    match *data_type {
        DataType::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..)) => {
            *data_type = DataType::DoublePrecision;
        }
        DataType::Char(length) | DataType::Character(length) => {
            (cut, *data_type) = (
                Some((AS_CHAR.name, count(length).unwrap_or(1))),
                DataType::Text,
            );
        }
        DataType::Varchar(length)
        | DataType::CharacterVarying(length)
        | DataType::CharVarying(length) => {
            (cut, *data_type) = (count(length).map(|it| ("left", it)), DataType::Text);
        }
        DataType::Array(_) => {
            drop_sizes(data_type);
            let item = item_type(data_type);
            if let DataType::Varchar(length)
            | DataType::CharacterVarying(length)
            | DataType::CharVarying(length) = *item
            {
                (cut, *item) = (count(length).map(|it| (CUT_ITEMS.name, it)), DataType::Text);
            }
        }
        DataType::Timestamp(ref mut places, _) => {
            edit_text(expr, |it| text::for_arrow(it).unwrap_or(it.to_owned()));
            let is_far = text_of(expr).and_then(text::beyond_range).is_some();
            cut = places
                .take()
                .filter(|_| !is_far)
                .map(|it| (ROUND_TIME.name, it));
        }
        DataType::Time(ref mut places, _) => cut = places.take().map(|it| (ROUND_TIME.name, it)),
        _ => {}
    }
    if is_named {
        *cast = call(NAMED_CAST, [take(cast)]);
    }
    if let Some((function, length)) = cut {
        *cast = call(function, [take(cast), number(length)]);
    }
}

fn has_part_with_fraction(expr: &mut Expr) -> bool {
    match expr {
        Expr::Nested(inner) => has_part_with_fraction(inner),
        Expr::BinaryOp { left, right, .. } => {
            has_part_with_fraction(right) || has_part_with_fraction(left)
        }
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("date_part") => {
            let unit = arguments(call)
                .first()
                .and_then(|it| text_of(it))
                .map(unit_in_full);
            unit.is_some_and(|it| matches!(&*it.to_lowercase(), "epoch" | "millisecond" | "second"))
        }
        _ => false,
    }
}

/// PostgreSQL ignores the 3 of `INT[3]`.
fn drop_sizes(data_type: &mut DataType) {
    if let DataType::Array(ArrayElemTypeDef::SquareBracket(item, size)) = data_type {
        *size = None;
        drop_sizes(item);
    }
}

/// That of the innermost items, if it is a list.
pub(super) fn item_type(data_type: &mut DataType) -> &mut DataType {
    use ArrayElemTypeDef::{AngleBracket, SquareBracket};
    match data_type {
        DataType::Array(SquareBracket(item, _) | AngleBracket(item)) => item_type(item),
        other => other,
    }
}

/// Whether it is a type of texts that cuts them.
fn has_length(data_type: &DataType) -> bool {
    use DataType::{Char, CharVarying, Character, CharacterVarying, Varchar};
    matches!(
        data_type,
        Char(Some(_))
            | Character(Some(_))
            | Varchar(Some(_))
            | CharVarying(Some(_))
            | CharacterVarying(Some(_))
    )
}

pub(super) fn names_a_column(expr: &Expr) -> bool {
    let stop_at_one = |it: &Expr| match it {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Function(_) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(expr, stop_at_one).is_break()
}

pub(super) fn text_of(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Value(literal) if let Value::SingleQuotedString(text) = &literal.value => Some(text),
        _ => None,
    }
}

/// Does nothing unless it is a literal text.
fn edit_text(expr: &mut Expr, edit: impl FnOnce(&str) -> String) {
    if let Some(edited) = text_of(expr).map(edit) {
        *expr = quoted(edited);
    }
}

fn signed(count: Expr) -> Expr {
    cast(count, DataType::BigInt(None))
}

pub(super) fn cast(value: Expr, data_type: DataType) -> Expr {
    Expr::Cast {
        kind: CastKind::Cast,
        expr: value.into(),
        data_type,
        array: false,
        format: None,
    }
}

pub(super) fn case(condition: Expr, result: Expr, other: Expr) -> Expr {
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: vec![CaseWhen { condition, result }],
        else_result: Some(other.into()),
    }
}

pub(super) fn is_integer(data_type: &DataType) -> bool {
    use DataType::{BigInt, Int, Int2, Int4, Int8, Integer, SmallInt, TinyInt};
    matches!(
        data_type,
        BigInt(_) | Int(_) | Int2(_) | Int4(_) | Int8(_) | Integer(_) | SmallInt(_) | TinyInt(_)
    )
}

pub(super) fn number(number: u64) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}

pub(super) fn not(expr: Expr) -> Expr {
    Expr::UnaryOp {
        op: UnaryOperator::Not,
        expr: expr.into(),
    }
}

pub(super) fn take(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, Expr::value(Value::Null))
}

pub(super) fn arguments(function: &mut Function) -> Vec<&mut Expr> {
    match &mut function.args {
        FunctionArguments::List(list) => plain(&mut list.args),
        _ => Vec::new(),
    }
}

/// Those that are plain expressions.
pub(super) fn plain(arguments: &mut [FunctionArg]) -> Vec<&mut Expr> {
    let plain = arguments.iter_mut().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    plain.collect()
}

pub(super) fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let plain = |expr| FunctionArg::Unnamed(FunctionArgExpr::Expr(expr));
    Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args: arguments.into_iter().map(plain).collect(),
            clauses: Vec::new(),
        }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

pub(super) fn within_parentheses(expr: &Expr) -> &Expr {
    match expr {
        Expr::Nested(inner) => within_parentheses(inner),
        other => other,
    }
}
