//! Looks at each regular expression before it is used. A search keeps a place for every group at
//! every state of the pattern, so 40 KB of `(a?)` asks for 10 GB.
//!
//! A pattern may be computed, and DataFusion runs patterns at every stage, even while it plans. So
//! the statement itself is changed, to pass each through a function that gives it back or fails.
//! Around a constant, that is folded away.
//!
//! The optimiser would also search a constant text, with no deadline. Unless the pattern is slight,
//! the text is hidden.

use std::{convert::Infallible, ops::ControlFlow};

use arrow::{
    array::{AsArray, StringViewArray},
    compute::cast,
    datatypes::{DataType, Field, FieldRef},
};
use datafusion::{
    common::{DataFusionError, Result, plan_err},
    logical_expr::{
        self, ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDFImpl, Signature,
        Volatility,
    },
    sql::sqlparser::ast::{
        BinaryOperator::{PGRegexIMatch, PGRegexMatch, PGRegexNotIMatch, PGRegexNotMatch},
        Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments,
        Ident, Statement, Value, visit_expressions_mut,
    },
};
use itertools::Itertools;
use regex_automata::{nfa::thompson::NFA, util::syntax};

use super::{
    names::last_name,
    optimising,
    width::{Dialect, vast_classes, ways_with_spaces},
    wrapper::as_result,
};

/// Parsing takes some 300 bytes for each.
pub(super) const PATTERN_BYTES_MAX: usize = 64 << 10;
/// Such as `\w` or `[a-z]`. One can take kilobytes to parse.
const CLASSES_MAX: usize = 256;
/// What parsing one is counted as.
const STATES_PER_CLASS: usize = 500;
/// Such as `\pL` or `[\w.]`. One can take milliseconds if case is ignored.
const VAST_CLASSES_MAX: usize = 32;
const STATES_PER_VAST_CLASS: usize = 12_500;
/// The optimiser may search with a pattern of no more bytes and width.
const SLIGHT_BYTES_MAX: usize = 256;
const SLIGHT_WIDTH_MAX: usize = 16;
/// What the regex library allows a compiled pattern.
const COMPILED_BYTES_MAX: usize = 10 << 20;
/// Enough for fifty groups of `\w+`.
const SEARCH_BYTES_MAX: usize = 32 << 20;
/// The largest pattern stays within that with so many.
const HARMLESS_GROUPS: usize = 1;
/// For each end of a group, before and after a character.
const BYTES_PER_PLACE: usize = 16;
/// What a pattern is taken to have until it is computed.
const STATES_UNKNOWN: usize = 50_000;
/// What that pays for.
const COMPUTED_VAST_CLASSES_MAX: usize = STATES_UNKNOWN / STATES_PER_VAST_CLASS;

/// Puts the checks in.
pub(super) fn have_checked(statement: &mut Statement) {
    let _ = visit_expressions_mut(statement, |expr| {
        match expr {
            Expr::BinaryOp {
                left: text,
                op: PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch,
                right: pattern,
            } => check_search(Dialect::Regex, text, pattern),
            Expr::Like {
                expr: text,
                pattern,
                ..
            }
            | Expr::ILike {
                expr: text,
                pattern,
                ..
            } => {
                check_search(Dialect::Like, text, pattern);
            }
            Expr::Function(Function {
                name,
                args: FunctionArguments::List(list),
                ..
            }) => {
                check_call(&last_name(name), &mut list.args);
            }
            _ => {}
        }
        ControlFlow::<Infallible>::Continue(())
    });
}

fn check_call(name: &str, arguments: &mut [FunctionArg]) {
    let Some(dialect) = Dialect::of(name) else {
        return;
    };
    let mut arguments = arguments.iter_mut().map(|argument| {
        let (FunctionArg::Unnamed(arg)
        | FunctionArg::Named { arg, .. }
        | FunctionArg::ExprNamed { arg, .. }) = argument;
        if let FunctionArgExpr::Expr(argument) = arg {
            Some(argument)
        } else {
            None
        }
    });
    if let Some((Some(text), Some(pattern))) = arguments.next_tuple() {
        check_search(dialect, text, pattern);
    }
    let before_flags = match name {
        "regexp_like" | "regexp_match" => 0,
        "regexp_count" | "regexp_replace" => 1,
        "regexp_instr" => 2,
        _ => return,
    };
    if let Some(Some(flags)) = arguments.nth(before_flags) {
        Check::Flags.put_around(flags);
    }
}

fn check_search(dialect: Dialect, text: &mut Expr, pattern: &mut Expr) {
    let is_slight = |pattern: &str| {
        pattern.len() <= SLIGHT_BYTES_MAX
            && dialect.width(pattern) <= SLIGHT_WIDTH_MAX
            && (dialect != Dialect::Regex || vast_classes(pattern) == 0)
    };
    if !as_literal(pattern).is_some_and(is_slight) {
        Check::Text.put_around(text);
    }
    if dialect == Dialect::Regex {
        as_literal(pattern)
            .map_or(Check::Pattern, |_| Check::Literal)
            .put_around(pattern);
    }
}

fn as_literal(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Value(value) if let Value::SingleQuotedString(text) = &value.value => Some(text),
        _ => None,
    }
}

/// If `call` is the check of a pattern, the pattern's states. The time to compile it follows them.
pub(super) fn states_behind(call: &Function) -> Result<usize> {
    let FunctionArguments::List(list) = &call.args else {
        return Ok(0);
    };
    match (last_name(&call.name), &list.args[..]) {
        (name, [FunctionArg::Unnamed(FunctionArgExpr::Expr(pattern))])
            if name == Check::Literal.name() =>
        {
            as_literal(pattern).map_or(Ok(0), |pattern| states(pattern, VAST_CLASSES_MAX))
        }
        (name, _) => Ok(if name == Check::Pattern.name() {
            STATES_UNKNOWN
        } else {
            0
        }),
    }
}

/// Each row may have its own, so a pattern is compiled only if it could have enough groups to
/// matter.
fn check(pattern: &str) -> Result<()> {
    optimising::check_deadline()?;
    let check = if pattern.matches('(').count() <= HARMLESS_GROUPS {
        classes
    } else {
        states
    };
    check(pattern, COMPUTED_VAST_CLASSES_MAX).map(drop)
}

/// What its classes count as, in states. Fails if parsing it would take too much.
fn classes(pattern: &str, vast_max: usize) -> Result<usize> {
    let is_class = |&(first, second): &(u8, u8)| {
        first == b'[' || first == b'\\' && b"dDpPsSwW".contains(&second)
    };
    let classes = pattern.bytes().tuple_windows().filter(is_class).count();
    if pattern.len() > PATTERN_BYTES_MAX || classes > CLASSES_MAX {
        return plan_err!(
            "a regular expression may have {PATTERN_BYTES_MAX} bytes and {CLASSES_MAX} classes"
        );
    }
    let vast = if classes == 0 {
        0
    } else {
        vast_classes(pattern)
    };
    if vast > vast_max {
        return plan_err!(
            r"a regular expression may have {VAST_CLASSES_MAX} classes as large as \pL or [\w.], or {COMPUTED_VAST_CLASSES_MAX} if it is computed"
        );
    }
    Ok(classes * STATES_PER_CLASS + vast * STATES_PER_VAST_CLASS)
}

/// Fails if parsing it or a search would take too much.
fn states(pattern: &str, vast_max: usize) -> Result<usize> {
    let (classes, mut states) = (classes(pattern, vast_max)?, 0);
    for ignores_spaces in ways_with_spaces(pattern) {
        let syntax = syntax::Config::new().ignore_whitespace(ignores_spaces);
        let (found, mut search_bytes) = measure(pattern, syntax)?;
        // `i` gives a letter a few more states, but is slow to compile.
        if search_bytes > SEARCH_BYTES_MAX / 8 {
            (_, search_bytes) = measure(pattern, syntax.case_insensitive(true))?;
        }
        if search_bytes > SEARCH_BYTES_MAX {
            return plan_err!(
                "the regular expression has too many groups for its size: use (?:...)"
            );
        }
        states = states.max(found);
    }
    Ok(states + classes)
}

/// Its states, and the bytes of a search. What does not parse is left for DataFusion to refuse.
fn measure(pattern: &str, syntax: syntax::Config) -> Result<(usize, usize)> {
    let limit = NFA::config().nfa_size_limit(Some(COMPILED_BYTES_MAX));
    match NFA::compiler()
        .syntax(syntax)
        .configure(limit)
        .build(pattern)
    {
        Ok(it) => Ok((
            it.states().len(),
            it.states().len() * it.group_info().slot_len() * BYTES_PER_PLACE,
        )),
        Err(error) if error.size_limit().is_some() => {
            plan_err!("the regular expression is too large")
        }
        Err(_) => Ok((0, 0)),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Check {
    Pattern,
    /// It only marks a pattern for `states_behind`, which checks it.
    Literal,
    /// They are pasted before the pattern, so anything but letters could add to it.
    Flags,
    /// It always fails, so nothing that holds it is folded. It is taken out of the optimised plan.
    Text,
}

impl Check {
    pub const ALL: [Self; 4] = [Self::Pattern, Self::Literal, Self::Flags, Self::Text];

    fn put_around(self, expr: &mut Expr) {
        let argument =
            FunctionArg::Unnamed(std::mem::replace(expr, Expr::value(Value::Null)).into());
        let list = FunctionArgumentList {
            duplicate_treatment: None,
            args: vec![argument],
            clauses: Vec::new(),
        };
        *expr = Expr::Function(Function {
            name: vec![Ident::new(self.name())].into(),
            uses_odbc_syntax: false,
            parameters: FunctionArguments::None,
            args: FunctionArguments::List(list),
            filter: None,
            null_treatment: None,
            over: None,
            within_group: Vec::new(),
        });
    }
}

impl ScalarUDFImpl for Check {
    fn name(&self) -> &str {
        match self {
            Self::Pattern => "checked_pattern",
            Self::Literal => "literal_pattern",
            Self::Flags => "checked_flags",
            Self::Text => "searched_text",
        }
    }

    /// It does not show in the name of a column.
    fn schema_name(&self, arguments: &[logical_expr::Expr]) -> Result<String> {
        Ok(arguments
            .iter()
            .map(logical_expr::Expr::schema_name)
            .join(","))
    }

    fn signature(&self) -> &Signature {
        static ANY_ONE: std::sync::LazyLock<Signature> =
            std::sync::LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ANY_ONE
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        let may_be_spoilt = *self == Self::Flags && !types[0].is_null();
        Ok(if may_be_spoilt && !types[0].is_string() {
            DataType::Utf8
        } else {
            types[0].clone()
        })
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let argument = &call.arg_fields[0];
        let data_type = self.return_type(std::slice::from_ref(argument.data_type()))?;
        Ok(Field::new(self.name(), data_type, argument.is_nullable()).into())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let texts =
            || cast(&call.args[0].to_array(1)?, &DataType::Utf8View).map_err(DataFusionError::from);
        match self {
            Self::Text => {
                return plan_err!("a search with such a pattern cannot be made while planning");
            }
            Self::Literal => {}
            Self::Pattern => texts()?
                .as_string_view()
                .iter()
                .flatten()
                .dedup()
                .try_for_each(check)?,
            Self::Flags => {
                let are_letters = |flags: &str| {
                    flags
                        .chars()
                        .all(|flag| flag.is_ascii_alphabetic() || flag == '-')
                };
                let texts = texts()?;
                if !texts
                    .as_string_view()
                    .iter()
                    .flatten()
                    .dedup()
                    .all(are_letters)
                {
                    // These fail too, but only in a row that is searched.
                    let spoil = |flags| {
                        if are_letters(flags) {
                            flags
                        } else {
                            " only letters "
                        }
                    };
                    let spoilt: StringViewArray = texts
                        .as_string_view()
                        .iter()
                        .map(|flags| flags.map(spoil))
                        .collect();
                    return as_result(&spoilt, &call);
                }
            }
        }
        call.args
            .remove(0)
            .cast_to(call.return_field.data_type(), None)
    }
}
