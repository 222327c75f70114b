//! Rewords DataFusion's errors for operands of the wrong types. It calls some of them its own bugs, and
//! lists every signature that it tried.

use std::sync::LazyLock;

use arrow::datatypes::DataType;
use itertools::Itertools;
use regex::Regex;

use super::{cast_list::kind_of, signatures::LISTED};

static CALL: LazyLock<Regex> = LazyLock::new(|| {
    let words = r"No function matches the given name and argument types '(\w+)\((.*)\)'\. You";
    Regex::new(words).expect("it is valid")
});
static ARITHMETIC: LazyLock<Regex> = LazyLock::new(|| {
    let words = r"Cannot coerce arithmetic expression (.+) ([-+*/%]) (.+) to valid types";
    Regex::new(words).expect("it is valid")
});

/// What to say in place of `message`, if it is such an error.
pub fn reword_type_error(message: &str) -> Option<String> {
    let (name, types) = match CALL.captures(message) {
        Some(call) => (call.get(1)?.as_str(), split_types(call.get(2)?.as_str())),
        None => {
            let (_, [left, operator, right]) = ARITHMETIC.captures(message)?.extract();
            (operator, vec![left, right])
        }
    };
    let kind = |name| str::parse::<DataType>(name).map_or(name, |it| kind_of(&it));
    let kinds = types.into_iter().map(kind).join(", ");
    let Some(listed) = LISTED.get(name).map(|it| it.join(") or (")) else {
        return Some(format!(
            "{name} cannot take ({kinds}): see docs/sql.md for the functions that SQL has"
        ));
    };
    let advice = match kinds.contains("text")
        && ["number", "float", "integer"]
            .iter()
            .any(|it| listed.contains(it))
    {
        true => ". An attribute is always text: as_number(attributes['key']) gives its number",
        false => "",
    };
    Some(format!(
        "{name} cannot take ({kinds}): cast the arguments to ({listed}){advice}"
    ))
}

/// At the commas that are outside parentheses.
fn split_types(list: &str) -> Vec<&str> {
    let mut depth = 0;
    let is_between = |letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        letter == ',' && depth == 0
    };
    list.split(is_between).map(str::trim).collect()
}
