//! Regular expressions, where Arrow's functions differ from PostgreSQL's.
//!
//! A `.` matches a line break too. `regexp_match` gives NULL for a group that took no part, and does
//! not move the later ones up. In a replacement only `\1` to `\9`, `\&` and `\\` are special.

use std::{borrow::Cow, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, ListBuilder, StringViewArray, StringViewBuilder},
    datatypes::DataType,
};
use datafusion::{
    common::{DFSchema, Result, ScalarValue, exec_datafusion_err, tree_node::Transformed},
    logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast, lit},
};
use regex::{Captures, Regex};
use stratum_kernels::{Alphabet, has_wildcard};

use super::{function::Function, text_of, times::converted};

/// Of an operator or a function that is left to DataFusion, since it gives no part of its text.
pub(super) struct Operands<'e> {
    pub text: &'e mut Expr,
    pub pattern: &'e mut Expr,
    /// `None` if they are no constant.
    pub flags: Option<&'e str>,
}

impl<'e> Operands<'e> {
    pub fn of(expr: &'e mut Expr) -> Option<Self> {
        use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
        let (text, pattern, flags) = match expr {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                RegexMatch | RegexNotMatch => (&mut **left, &mut **right, Some("")),
                RegexIMatch | RegexNotIMatch => (&mut **left, &mut **right, Some("i")),
                _ => return None,
            },
            Expr::ScalarFunction(call) => {
                let arguments_before_flags = match call.func.name() {
                    "regexp_like" => 0,
                    "regexp_count" => 1,
                    "regexp_instr" => 2,
                    _ => return None,
                };
                let [text, pattern, rest @ ..] = &mut call.args[..] else {
                    return None;
                };
                (
                    text,
                    pattern,
                    rest.get(arguments_before_flags).map_or(Some(""), literal),
                )
            }
            _ => return None,
        };
        Some(Self {
            text,
            pattern,
            flags,
        })
    }
}

pub(super) fn literal(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Cast(it) if it.field.data_type().is_string() => literal(&it.expr),
        other => text_of(other),
    }
}

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if let Expr::ScalarFunction(call) = &expr
        && let name @ ("regexp_match" | "regexp_replace") = call.name()
    {
        let own = if name == "regexp_match" {
            MATCH
        } else {
            REPLACE
        };
        let mut arguments = call.args.clone();
        // No match gives NULL, whatever the arguments are.
        if own == MATCH {
            arguments.resize(3, lit(""));
            arguments.push(lit(ScalarValue::Null));
        }
        return Ok(Transformed::yes(cast(
            own.call(arguments),
            expr.get_type(schema)?,
        )));
    }
    let Some(Operands { pattern, flags, .. }) = Operands::of(&mut expr) else {
        return Ok(Transformed::no(expr));
    };
    let data_type = pattern.get_type(schema)?;
    let across_lines = match literal(pattern) {
        _ if flags.is_some_and(|it| it.contains('m')) => None,
        Some(text) if !has_wildcard(text) => None,
        Some(text) => Some(lit(match text.strip_prefix("(?-s)") {
            Some(within_lines) => within_lines.to_owned(),
            None => format!("(?s){text}"),
        })),
        None => data_type.is_string().then(|| {
            let flag = cast(lit("(?s)"), data_type.clone()).into();
            Expr::BinaryExpr(BinaryExpr::new(
                flag,
                Operator::StringConcat,
                pattern.clone().into(),
            ))
        }),
    };
    let Some(across_lines) = across_lines else {
        return Ok(Transformed::no(expr));
    };
    *pattern = cast(across_lines, data_type);
    Ok(Transformed::yes(expr))
}

/// Of a text, a pattern and flags.
pub(super) const MATCH: Function = Function {
    name: "regexp_groups",
    returns: |_| Ok(DataType::new_list(DataType::Utf8View, true)),
    kernel: |arguments| {
        let (texts, mut lists) = (
            texts(arguments)?,
            ListBuilder::new(StringViewBuilder::new()),
        );
        let mut compiler = Compiler::default();
        for row in 0..texts[0].len() {
            let Some([text, pattern, flags]) = row_of(&texts[..3], row) else {
                lists.append_null();
                continue;
            };
            let (regex, spelled) = compiler.prepare(text, pattern, flags)?;
            let groups = regex.captures(&spelled);
            lists.append_option(groups.as_ref().map(|groups| {
                let all = groups.iter().map(|it| it.map(|it| &text[it.range()]));
                all.skip(usize::from(groups.len() > 1))
            }));
        }
        Ok(Arc::new(lists.finish()))
    },
};

/// Of a text, a pattern, a replacement, and perhaps flags.
pub(super) const REPLACE: Function = Function {
    name: "regexp_substitute",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let (texts, mut results) = (texts(arguments)?, StringViewBuilder::new());
        let mut compiler = Compiler::default();
        for row in 0..texts[0].len() {
            let Some([text, pattern, replacement, flags]) = row_of(&texts, row) else {
                results.append_null();
                continue;
            };
            let (regex, spelled) = compiler.prepare(text, pattern, flags)?;
            let limit = if flags.contains('g') { usize::MAX } else { 1 };
            let (mut result, mut copied) = (String::new(), 0);
            for groups in regex.captures_iter(&spelled).take(limit) {
                let found = groups.get_match();
                result += &text[copied..found.start()];
                result += &expanded(replacement, text, &groups);
                copied = found.end();
            }
            results.try_append_value(result + &text[copied..])?;
        }
        Ok(Arc::new(results.finish()))
    },
};

fn texts(arguments: &[ArrayRef]) -> Result<Vec<StringViewArray>> {
    let text = |it| Ok(converted(it, &DataType::Utf8View)?.as_string_view().clone());
    arguments.iter().map(text).collect()
}

/// `None` if any is NULL. Those that were not given are empty.
fn row_of<const N: usize>(texts: &[StringViewArray], row: usize) -> Option<[&str; N]> {
    let value = |at| {
        texts
            .get(at)
            .map_or("", |it: &StringViewArray| it.value(row))
    };
    (texts.iter().all(|it| it.is_valid(row))).then(|| std::array::from_fn(value))
}

/// Keeps the last, since most calls have one pattern for all rows.
#[derive(Default)]
struct Compiler<'t>(Option<([&'t str; 2], Regex, Option<Alphabet>)>);

impl<'t> Compiler<'t> {
    /// The pattern, and the text as that must read it. Each character keeps its place.
    fn prepare(
        &mut self,
        text: &'t str,
        pattern: &'t str,
        flags: &'t str,
    ) -> Result<(&Regex, Cow<'t, str>)> {
        let key = [pattern, flags];
        let kept = self.0.take().filter(|it| it.0 == key);
        let compile = || {
            // With `m` or `n`, a line break ends a line and is no match for a `.`.
            let flags = flags.replace(['c', 'g'], "").replace('n', "m");
            let modes = match &*flags {
                "" => "(?s)".to_owned(),
                by_lines if by_lines.contains('m') => format!("(?{flags})"),
                _ => format!("(?s)(?{flags})"),
            };
            let whole = modes + pattern;
            let (alphabet, shrunken) = Alphabet::shrink_text(&whole).unzip();
            Regex::new(&shrunken.unwrap_or(whole))
                .map(|regex| (key, regex, alphabet))
                .map_err(|error| exec_datafusion_err!("{error}"))
        };
        let (_, regex, alphabet) = self.0.insert(kept.map_or_else(compile, Ok)?);
        Ok((
            regex,
            alphabet.as_ref().map_or(text.into(), |it| it.spell(text)),
        ))
    }
}

fn expanded(replacement: &str, original: &str, groups: &Captures) -> String {
    let (mut text, mut letters) = (String::new(), replacement.chars().peekable());
    while let Some(letter) = letters.next() {
        match letters.next_if(|next| letter == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
            None | Some('\\') => text.push(letter),
            Some(group) => {
                let group = groups.get(group.to_digit(10).unwrap_or(0) as usize);
                text += group.map_or("", |it| &original[it.range()]);
            }
        }
    }
    text
}
