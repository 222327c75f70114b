//! `LIKE ... ESCAPE`, with any character or with none. DataFusion and the scans know only the backslash.

use std::sync::Arc;

use arrow::{
    array::{AsArray, StringViewArray},
    datatypes::DataType,
};
use datafusion::{
    common::{Result, exec_err, plan_err},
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
