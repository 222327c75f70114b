//! Looks at each regular expression before it is used. A search keeps a place for every group at every state of the
//! pattern, so 40 KB of `(a?)` asks for 10 GB.
//!
//! A pattern may be computed, and DataFusion runs patterns at every stage, even while it plans. So the statement itself
//! is changed, to pass each through a function that gives it back or fails. Around a constant, that is folded away.

use std::{convert::Infallible, ops::ControlFlow};

use arrow::{
    array::{AsArray, StringViewArray},
    compute::cast,
    datatypes::{DataType, Field, FieldRef},
};
use datafusion::{
    common::{Result, plan_err},
    logical_expr::{self, ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility},
    sql::sqlparser::ast::{
        BinaryOperator::{PGRegexIMatch, PGRegexMatch, PGRegexNotIMatch, PGRegexNotMatch},
        Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments, Ident, Statement, Value,
        visit_expressions_mut,
    },
};
use itertools::Itertools;
use regex_automata::{nfa::thompson::NFA, util::syntax};

use super::{names::last_name, wrapper::as_result};

/// Parsing takes some 300 bytes for each.
const PATTERN_BYTES_MAX: usize = 64 << 10;
/// Such as `\w` or `[a-z]`. A wide one takes kilobytes to parse, and milliseconds if case is ignored.
const CLASSES_MAX: usize = 256;
/// What parsing one is counted as.
const STATES_PER_CLASS: usize = 500;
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

/// Puts the checks in.
pub(super) fn have_checked(statement: &mut Statement) {
    let _ = visit_expressions_mut(statement, |expr| {
        match expr {
            Expr::SimilarTo { pattern, .. }
            | Expr::BinaryOp {
                op: PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch,
                right: pattern,
                ..
            } => Check::Pattern.put_around(pattern),
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => {
                let flags_at = match &*last_name(name) {
                    "regexp_like" | "regexp_match" => 2,
                    "regexp_count" | "regexp_replace" => 3,
                    "regexp_instr" => 4,
                    _ => return ControlFlow::<Infallible>::Continue(()),
                };
                for (at, check) in [(1, Check::Pattern), (flags_at, Check::Flags)] {
                    if let Some(argument) = list.args.get_mut(at) {
                        let (FunctionArg::Unnamed(arg)
                        | FunctionArg::Named { arg, .. }
                        | FunctionArg::ExprNamed { arg, .. }) = argument;
                        if let FunctionArgExpr::Expr(argument) = arg {
                            check.put_around(argument);
                        }
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    });
}

/// If `call` is the check of a pattern, the pattern's states. The time to compile it follows them.
pub(super) fn states_behind(call: &Function) -> Result<usize> {
    let FunctionArguments::List(list) = &call.args else { return Ok(0) };
    match &list.args[..] {
        _ if last_name(&call.name) != Check::Pattern.name() => Ok(0),
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(value)))]
            if let Value::SingleQuotedString(pattern) = &value.value =>
        {
            states(pattern)
        }
        _ => Ok(STATES_UNKNOWN),
    }
}

/// Each row may have its own, so a pattern is compiled only if it could have enough groups to matter.
fn check(pattern: &str) -> Result<()> {
    if pattern.matches('(').count() <= HARMLESS_GROUPS { classes(pattern) } else { states(pattern) }.map(drop)
}

/// Fails if parsing it would take too much.
fn classes(pattern: &str) -> Result<usize> {
    let is_class = |&(first, second): &(u8, u8)| first == b'[' || first == b'\\' && b"dDpPsSwW".contains(&second);
    let classes = pattern.bytes().tuple_windows().filter(is_class).count();
    if pattern.len() > PATTERN_BYTES_MAX || classes > CLASSES_MAX {
        return plan_err!("a regular expression may have {PATTERN_BYTES_MAX} bytes and {CLASSES_MAX} classes");
    }
    Ok(classes)
}

/// Fails if parsing it or a search would take too much.
fn states(pattern: &str) -> Result<usize> {
    let (classes, mut states) = (classes(pattern)?, 0);
    // Flags may come with it. `x` makes another pattern of the same text.
    let has_spaces = pattern.contains(|it: char| it == '#' || it.is_whitespace());
    for ignores_spaces in [false, has_spaces].into_iter().dedup() {
        let syntax = syntax::Config::new().ignore_whitespace(ignores_spaces);
        let (found, mut search_bytes) = measure(pattern, syntax)?;
        // `i` gives a letter a few more states, but is slow to compile.
        if search_bytes > SEARCH_BYTES_MAX / 8 {
            (_, search_bytes) = measure(pattern, syntax.case_insensitive(true))?;
        }
        if search_bytes > SEARCH_BYTES_MAX {
            return plan_err!("the regular expression has too many groups for its size: use (?:...)");
        }
        states = states.max(found);
    }
    Ok(states + classes * STATES_PER_CLASS)
}

/// Its states, and the bytes of a search. What does not parse is left for DataFusion to refuse.
fn measure(pattern: &str, syntax: syntax::Config) -> Result<(usize, usize)> {
    let limit = NFA::config().nfa_size_limit(Some(COMPILED_BYTES_MAX));
    match NFA::compiler().syntax(syntax).configure(limit).build(pattern) {
        Ok(it) => Ok((it.states().len(), it.states().len() * it.group_info().slot_len() * BYTES_PER_PLACE)),
        Err(error) if error.size_limit().is_some() => plan_err!("the regular expression is too large"),
        Err(_) => Ok((0, 0)),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Check {
    Pattern,
    /// They are pasted before the pattern, so anything but letters could add to it.
    Flags,
}

impl Check {
    fn put_around(self, expr: &mut Expr) {
        let argument = FunctionArg::Unnamed(std::mem::replace(expr, Expr::value(Value::Null)).into());
        let list = FunctionArgumentList { duplicate_treatment: None, args: vec![argument], clauses: Vec::new() };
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
            Self::Flags => "checked_flags",
        }
    }

    /// It does not show in the name of a column.
    fn schema_name(&self, arguments: &[logical_expr::Expr]) -> Result<String> {
        Ok(arguments.iter().map(logical_expr::Expr::schema_name).join(","))
    }

    fn signature(&self) -> &Signature {
        static ANY_ONE: std::sync::LazyLock<Signature> =
            std::sync::LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ANY_ONE
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(if *self == Self::Flags && !types[0].is_string() { DataType::Utf8 } else { types[0].clone() })
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let argument = &call.arg_fields[0];
        let data_type = self.return_type(std::slice::from_ref(argument.data_type()))?;
        Ok(Field::new(self.name(), data_type, argument.is_nullable()).into())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let texts = cast(&call.args[0].to_array(1)?, &DataType::Utf8View)?;
        let mut distinct = texts.as_string_view().iter().flatten().dedup();
        let are_letters = |flags: &str| flags.chars().all(|flag| flag.is_ascii_alphabetic() || flag == '-');
        match self {
            Self::Pattern => distinct.try_for_each(check)?,
            Self::Flags if distinct.all(are_letters) => {}
            // These fail too, but only in a row that is searched.
            Self::Flags => {
                let spoil = |flags| if are_letters(flags) { flags } else { " only letters " };
                let spoilt: StringViewArray = texts.as_string_view().iter().map(|flags| flags.map(spoil)).collect();
                return as_result(&spoilt, &call);
            }
        }
        call.args.remove(0).cast_to(call.return_field.data_type(), None)
    }
}
