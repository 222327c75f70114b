//! DataFusion's functions that search one text again and again, done here so that the deadline can
//! come between two searches. Each may read to the end of the text before it settles for a short
//! match, as `y*z|y` does in a run of `y`.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, StringViewBuilder},
    compute::cast,
    datatypes::{DataType, Int64Type},
};
use datafusion::{
    common::{Result, exec_err},
    functions::regex::compile_regex,
    logical_expr::{ColumnarValue, ScalarFunctionArgs},
};
use regex::{Match, Regex};

use super::{meter::Meter, wrapper::as_result};

/// Searches may read this much between two looks at the clock.
const UNTIMED_BYTES_MAX: usize = 16 << 10;

type Function = fn(&Arguments, &mut Searcher) -> Result<ArrayRef>;

/// `None` for any other call, and for those that search only once.
pub(super) fn invoke(
    name: &str,
    call: &ScalarFunctionArgs,
    meter: &Meter,
) -> Option<Result<ColumnarValue>> {
    let function: Function = match (name, call.args.len()) {
        ("regexp_count", _) => count,
        ("regexp_instr", 4..) => position,
        ("regexp_replace", 4) => replace,
        _ => return None,
    };
    let mut searcher = Searcher {
        meter,
        untimed_bytes: 0,
        compiled: None,
    };
    Some(
        Arguments::of(call)
            .and_then(|arguments| as_result(&function(&arguments, &mut searcher)?, call)),
    )
}

/// Of text, pattern, start and flags.
fn count(arguments: &Arguments, searcher: &mut Searcher) -> Result<ArrayRef> {
    arguments.numbers(|row| {
        let regex = searcher.compile(row.text(1), row.text(3))?;
        let Some((_, text)) = split_at_character(row.text(0), row.number(2, 1))? else {
            return Ok(0);
        };
        regex.find_iter(text).try_fold(0, |count, found| {
            searcher.may_read(&text[found.end()..]).map(|()| count + 1)
        })
    })
}

/// Of text, pattern, start, which match, flags and which group. A group is always of the first
/// match.
fn position(arguments: &Arguments, searcher: &mut Searcher) -> Result<ArrayRef> {
    arguments.numbers(|row| {
        let regex = searcher.compile(row.text(1), row.text(4))?;
        let (nth @ 1.., group) = (row.number(3, 1), row.number(5, 0)) else {
            return exec_err!("N must be 1 or greater");
        };
        let Some((before, text)) = split_at_character(row.text(0), row.number(2, 1))? else {
            return Ok(0);
        };
        let found = if group > 0 {
            regex
                .captures(text)
                .and_then(|groups| groups.get(group as usize))
        } else {
            let mut all = regex.find_iter(text);
            all.by_ref()
                .take(nth as usize - 1)
                .try_for_each(|found| searcher.may_read(&text[found.end()..]))?;
            all.next()
        };
        Ok(found.map_or(0, |found| {
            row.text(0)[..before.len() + found.start()].chars().count() as i64 + 1
        }))
    })
}

/// Of text, pattern, replacement and flags.
fn replace(arguments: &Arguments, searcher: &mut Searcher) -> Result<ArrayRef> {
    static GROUP: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\\{1,2}(\d+)").expect("it is valid"));
    let (mut results, mut result) = (
        StringViewBuilder::with_capacity(arguments.rows),
        String::new(),
    );
    // The last replacement, as it was given and as the regex library takes it.
    let mut replacement = ("", "".into());
    for row in arguments.rows() {
        let Some(row) = row else {
            results.append_null();
            continue;
        };
        let (text, flags) = (row.text(0), row.text(3));
        let regex = searcher.compile(row.text(1), &flags.replace('g', ""))?;
        if replacement.0 != row.text(2) {
            replacement = (row.text(2), GROUP.replace_all(row.text(2), "$${$1}"));
        }
        let (most, mut copied) = (if flags.contains('g') { usize::MAX } else { 1 }, 0);
        let mut copy_up_to = |found: Match, result: &mut String| {
            result.push_str(&text[copied..found.start()]);
            copied = found.end();
            searcher.may_read(&text[copied..])
        };
        result.clear();
        // Finding the groups takes several times as long.
        if replacement.1.contains('$') {
            for groups in regex.captures_iter(text).take(most) {
                copy_up_to(groups.get_match(), &mut result)?;
                groups.expand(&replacement.1, &mut result);
            }
        } else {
            for found in regex.find_iter(text).take(most) {
                copy_up_to(found, &mut result)?;
                result += &replacement.1;
            }
        }
        result += &text[copied..];
        results.append_value(&result);
    }
    Ok(Arc::new(results.finish()))
}

/// Characters count from 1. `None` if the text ends sooner.
fn split_at_character(text: &str, character: i64) -> Result<Option<(&str, &str)>> {
    if character < 1 {
        return exec_err!("the start of a search counts from 1");
    }
    let mut starts = text.char_indices().map(|(at, _)| at).chain([text.len()]);
    Ok(starts
        .nth(character as usize - 1)
        .map(|at| text.split_at(at)))
}

struct Searcher<'a> {
    meter: &'a Meter,
    untimed_bytes: usize,
    /// The last pattern and its flags, since they are nearly always constants.
    compiled: Option<(String, String, Arc<Regex>)>,
}

impl Searcher<'_> {
    fn compile(&mut self, pattern: &str, flags: &str) -> Result<Arc<Regex>> {
        if let Some((known_pattern, known_flags, regex)) = &self.compiled
            && (&**known_pattern, &**known_flags) == (pattern, flags)
        {
            return Ok(regex.clone());
        }
        self.meter.check_deadline()?;
        let regex = Arc::new(compile_regex(pattern, Some(flags))?);
        self.compiled = Some((pattern.to_owned(), flags.to_owned(), regex.clone()));
        Ok(regex)
    }

    /// Before each search but the first.
    fn may_read(&mut self, rest: &str) -> Result<()> {
        self.untimed_bytes += rest.len();
        if self.untimed_bytes <= UNTIMED_BYTES_MAX {
            return Ok(());
        }
        self.untimed_bytes = 0;
        self.meter.check_deadline()
    }
}

struct Arguments {
    /// Each with whether it is a constant, and so has one value.
    columns: Vec<(ArrayRef, bool)>,
    rows: usize,
}

/// One that has no NULL.
struct Row<'a> {
    arguments: &'a Arguments,
    at: usize,
}

impl Arguments {
    fn of(call: &ScalarFunctionArgs) -> Result<Self> {
        let column = |argument: &ColumnarValue| {
            let values = argument.to_array(1)?;
            let values = if values.data_type().is_integer() {
                values
            } else {
                cast(&values, &DataType::Utf8View)?
            };
            Ok((values, matches!(argument, ColumnarValue::Scalar(_))))
        };
        let columns: Vec<_> = call.args.iter().map(column).collect::<Result<_>>()?;
        let rows = columns
            .iter()
            .find(|(_, is_constant)| !is_constant)
            .map_or(1, |(values, _)| values.len());
        Ok(Self { columns, rows })
    }

    fn rows(&self) -> impl Iterator<Item = Option<Row<'_>>> {
        let rows = (0..self.rows).map(|at| Row {
            arguments: self,
            at,
        });
        rows.map(|row| {
            (0..)
                .map_while(|at| row.cell(at))
                .all(|(values, at)| values.is_valid(at))
                .then_some(row)
        })
    }

    fn numbers(&self, mut number: impl FnMut(Row) -> Result<i64>) -> Result<ArrayRef> {
        Ok(Arc::new(
            self.rows()
                .map(|row| row.map(&mut number).transpose())
                .collect::<Result<Int64Array>>()?,
        ))
    }
}

impl<'a> Row<'a> {
    fn cell(&self, argument: usize) -> Option<(&'a ArrayRef, usize)> {
        let (values, is_constant) = self.arguments.columns.get(argument)?;
        Some((values, if *is_constant { 0 } else { self.at }))
    }

    fn text(&self, argument: usize) -> &'a str {
        self.cell(argument)
            .map_or("", |(values, at)| values.as_string_view().value(at))
    }

    fn number(&self, argument: usize, default: i64) -> i64 {
        self.cell(argument).map_or(default, |(values, at)| {
            values.as_primitive::<Int64Type>().value(at)
        })
    }
}
