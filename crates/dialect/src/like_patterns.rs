//! `LIKE` and `ILIKE`, where Arrow's differ from PostgreSQL's.
//!
//! - `ESCAPE` takes any character, or none. DataFusion and the scans know only the backslash.
//! - `ILIKE` takes `İ` for `i`, which is its lower case. Arrow goes by Unicode's simple case folding, in which it
//!   is the only letter that is not equal to its lower case.

use std::sync::Arc;

use arrow::{
    array::{AsArray, StringViewArray},
    datatypes::DataType,
};
use datafusion::{
    common::{DFSchema, Result, exec_err, plan_err, tree_node::Transformed},
    logical_expr::{self, BinaryExpr, Like, Operator},
    sql::sqlparser::ast::{Expr, Value},
};

use super::{
    function::Function,
    syntax::{call, take},
    times::converted,
};

/// Restates the top of `expr`, if it is such a test.
pub(super) fn restate(expr: &mut Expr) {
    if let Expr::Like {
        pattern,
        escape_char,
        ..
    }
    | Expr::ILike {
        pattern,
        escape_char,
        ..
    } = expr
        && let Some(escape) = escape_char.take_if(
            |it| matches!(&it.value, Value::SingleQuotedString(it) if it != "\\" && it.chars().count() < 2),
        )
    {
        **pattern = call(WITH_BACKSLASHES.name, [take(pattern), Expr::Value(escape)]);
    }
}

/// Of a pattern and its escape character: the same pattern, with a backslash for that.
pub(super) const WITH_BACKSLASHES: Function = Function {
    name: "with_backslashes",
    returns: |types| match types {
        [_, escape] if escape.is_string() => Ok(DataType::Utf8View),
        _ => plan_err!("write LIKE pattern ESCAPE character"),
    },
    kernel: |arguments| {
        let texts = |at: usize| converted(&arguments[at], &DataType::Utf8View);
        let (patterns, escapes) = (texts(0)?, texts(1)?);
        let rows = (patterns.as_string_view().iter()).zip(escapes.as_string_view());
        let all = rows.map(|(pattern, escape)| Some(with_backslashes(pattern?, escape?)));
        let all: Result<StringViewArray> = all.map(Option::transpose).collect();
        Ok(Arc::new(all?))
    },
};

fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    let (mut text, mut letters) = (String::new(), pattern.chars());
    while let Some(letter) = letters.next() {
        let is_escape = escape.starts_with(letter);
        let next = if is_escape {
            letters.next()
        } else {
            Some(letter)
        };
        let Some(next) = next else {
            return exec_err!("a pattern of LIKE must not end with its escape character");
        };
        if next == '\\' || is_escape && matches!(next, '%' | '_') {
            text.push('\\');
        }
        text.push(next);
    }
    Ok(text)
}

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn undot(
    mut expr: logical_expr::Expr,
    _: &DFSchema,
) -> Result<Transformed<logical_expr::Expr>> {
    use logical_expr::Expr;
    let (Expr::Like(Like {
        case_insensitive: true,
        expr: text,
        pattern,
        ..
    })
    | Expr::BinaryExpr(BinaryExpr {
        op: Operator::ILikeMatch | Operator::NotILikeMatch,
        left: text,
        right: pattern,
    })) = &mut expr
    else {
        return Ok(Transformed::no(expr));
    };
    for operand in [text, pattern] {
        **operand = UNDOTTED.call([std::mem::take(&mut **operand)]);
    }
    Ok(Transformed::yes(expr))
}

/// A text with `i` for each `İ`. A scan's `ILIKE` needs no such help.
pub const UNDOTTED: Function = Function {
    name: "undotted",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| {
        let texts = converted(&arguments[0], &DataType::Utf8View)?;
        let texts = texts.as_string_view().iter();
        if !texts.clone().flatten().any(|it| it.contains('İ')) {
            return Ok(arguments[0].clone());
        }
        let undotted = StringViewArray::from_iter(texts.map(|it| Some(it?.replace('İ', "i"))));
        converted(&(Arc::new(undotted) as _), arguments[0].data_type())
    },
};
