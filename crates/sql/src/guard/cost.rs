//! The most that a function can make of one row, in bytes, judged from its arguments.
//!
//! Most return no more than they are given. This is the list of those that can. Work in the square
//! of the arguments' sizes is priced as if it were bytes, so that the same limit stops it.

use arrow::{
    array::{Array, AsArray},
    compute::cast,
    datatypes::{DataType, Int64Type, IntervalMonthDayNanoType, TimeUnit},
};
use datafusion::{common::Result, logical_expr::ColumnarValue};

use super::sizes::{VIEW_BYTES, Views, sizes};

/// A compiled pattern can take 10 MB, and a function keeps all that it meets in one call.
const PATTERN_BYTES: f64 = 4e6;
/// What a character of a `LIKE` pattern can compile to.
const WILDCARD_BYTES: f64 = 1e3;
/// Trying so much at every place of a text costs about as much as copying it.
const SHORT_NEEDLE_BYTES: f64 = 64.0;
/// Text compares and copies many bytes in the time that one is allocated.
const STEPS_PER_BYTE: f64 = 8.0;
const ITEM_BYTES: f64 = VIEW_BYTES as f64;

/// In floating point, which cannot overflow.
pub(super) type Cost = fn(&Row) -> f64;

pub(super) fn of_amplifier(name: &str) -> Option<Cost> {
    Some(match name {
        "repeat" => |row| row.size(0) * row.number(1),
        "lpad" | "rpad" => |row| row.all() + 4.0 * row.number(1),
        "replace" | "array_replace_n" | "array_replace_all" => {
            |row| row.all() + row.size(0) / row.size(1).max(1.0) * row.size(2)
        }
        "regexp_replace" => |row| row.all() + (row.size(0) + 1.0) * row.size(2) + row.pattern(1),
        // A group of the pattern takes two characters, and can hold the whole text.
        "regexp_match" => |row| row.all() + row.size(0) * row.size(1) / 2.0 + row.pattern(1),
        "regexp_count" | "regexp_instr" => |row| row.all() + row.pattern(1),
        "concat_ws" => |row| row.all() + row.size(0) * row.arguments.len() as f64,
        "encode" => |row| 2.0 * row.all(),
        // `%+` is 35 characters.
        "to_char" => |row| 20.0 * row.all(),
        "levenshtein" => |row| row.all() + row.size(0) * row.size(1) / STEPS_PER_BYTE,
        "array_has_all" | "array_has_any" => {
            |row| row.all() + row.size(0) * row.size(1) / (ITEM_BYTES * ITEM_BYTES * STEPS_PER_BYTE)
        }
        "string_to_array" => |row| row.all() + row.size(0) * ITEM_BYTES,
        "array_to_string" => {
            |row| 4.0 * row.all() + row.size(0) / ITEM_BYTES * (row.size(1) + row.size(2))
        }
        "array_repeat" => |row| (row.size(0) + ITEM_BYTES) * row.number(1),
        "array_resize" => |row| row.all() + (row.size(2) + ITEM_BYTES) * row.number(1),
        "arrays_zip" => |row| row.all() * row.arguments.len() as f64,
        "range" | "generate_series" => |row| {
            let span = if row.arguments.len() == 1 {
                row.signed(0)
            } else {
                row.signed(1) - row.signed(0)
            };
            ITEM_BYTES * (1.0 + span.abs() / row.signed(2).abs().max(1.0))
        },
        _ => return None,
    })
}

/// For any other function. One that returns a number or a truth costs only the copies that it makes
/// of a constant.
pub(super) fn of_other(name: &str, returns_fixed_width: bool) -> Cost {
    match name {
        "regexp_like" | "~" | "~*" | "!~" | "!~*" => |row| row.constants() + row.pattern(1),
        "btrim" | "ltrim" | "rtrim" => |row| row.all() + row.long_needle(),
        "strpos" => |row| row.constants() + row.long_needle(),
        "checked_pattern" => |row| row.all() + row.pattern(0),
        "LIKE" | "ILIKE" | "NOT LIKE" | "NOT ILIKE" => {
            |row| row.constants() + row.size(1) * WILDCARD_BYTES
        }
        _ if returns_fixed_width => |row| row.constants(),
        _ => |row| row.all(),
    }
}

/// The cost of each row.
pub(super) fn by_row(cost: Cost, arguments: &[ColumnarValue], rows: usize) -> Result<Vec<usize>> {
    let arguments = &arguments
        .iter()
        .map(Argument::new)
        .collect::<Result<Vec<_>>>()?;
    Ok((0..rows)
        .map(|at| cost(&Row { arguments, at }) as usize)
        .collect())
}

/// A constant has one size and number for all rows.
struct Argument<'a> {
    value: &'a ColumnarValue,
    sizes: Vec<usize>,
    numbers: std::cell::OnceCell<Vec<f64>>,
}

impl<'a> Argument<'a> {
    fn new(value: &'a ColumnarValue) -> Result<Self> {
        Ok(Self {
            value,
            sizes: sizes(&value.to_array(1)?, Views::WithText),
            numbers: Default::default(),
        })
    }

    fn is_constant(&self) -> bool {
        matches!(self.value, ColumnarValue::Scalar(_))
    }

    fn place(&self, row: usize) -> usize {
        if self.is_constant() { 0 } else { row }
    }
}

pub(super) struct Row<'a> {
    arguments: &'a [Argument<'a>],
    at: usize,
}

impl Row<'_> {
    fn size(&self, argument: usize) -> f64 {
        self.arguments.get(argument).map_or(0.0, |argument| {
            argument.sizes[argument.place(self.at)] as f64
        })
    }

    fn all(&self) -> f64 {
        (0..self.arguments.len())
            .map(|argument| self.size(argument) + ITEM_BYTES)
            .sum()
    }

    fn constants(&self) -> f64 {
        self.arguments
            .iter()
            .filter(|argument| argument.is_constant())
            .map(|argument| argument.sizes[0] as f64)
            .sum()
    }

    fn long_needle(&self) -> f64 {
        self.size(0) * (self.size(1) - SHORT_NEEDLE_BYTES).max(0.0) / STEPS_PER_BYTE
    }

    /// With flags that vary, a constant pattern is still compiled only a few ways.
    fn pattern(&self, argument: usize) -> f64 {
        if self
            .arguments
            .get(argument)
            .is_none_or(Argument::is_constant)
        {
            0.0
        } else {
            PATTERN_BYTES
        }
    }

    fn number(&self, argument: usize) -> f64 {
        self.signed(argument).max(0.0)
    }

    fn signed(&self, argument: usize) -> f64 {
        let Some(argument) = self.arguments.get(argument) else {
            return 0.0;
        };
        let all = argument
            .numbers
            .get_or_init(|| numbers(argument.value).unwrap_or_default());
        all.get(argument.place(self.at)).copied().unwrap_or(0.0)
    }
}

/// Times and intervals in nanoseconds. NULL is 0.
fn numbers(value: &ColumnarValue) -> Result<Vec<f64>> {
    const DAY: f64 = 86_400e9;
    let array = value.to_array(1)?;
    if let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let all = intervals.iter().map(Option::unwrap_or_default);
        let nanos =
            |months, days, nanos| (f64::from(months) * 30.0 + f64::from(days)) * DAY + nanos as f64;
        return Ok(all
            .map(|interval| nanos(interval.months, interval.days, interval.nanoseconds))
            .collect());
    }
    let unit = match array.data_type() {
        DataType::Date32 => DAY,
        DataType::Timestamp(TimeUnit::Second, _) => 1e9,
        DataType::Timestamp(TimeUnit::Millisecond, _) | DataType::Date64 => 1e6,
        DataType::Timestamp(TimeUnit::Microsecond, _) => 1e3,
        _ => 1.0,
    };
    let integers = cast(&array, &DataType::Int64)?;
    Ok(integers
        .as_primitive::<Int64Type>()
        .iter()
        .map(|integer| integer.unwrap_or(0) as f64 * unit)
        .collect())
}
