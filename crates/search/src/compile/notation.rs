//! Values that may be in another language's notation, such as `5xx`, `10/8` or `web-?`.
//!
//! No list of such spellings would be complete. So a value is judged by its *form*: it is notation
//! if no row's value has that form, and some row's has the form that it would then stand for.

use std::{net::IpAddr, sync::LazyLock};

use itertools::Itertools;
use regex::{Regex, escape};

use crate::quantity;

/// A number or an IPv4 address, which may have a port.
const NUMERIC: &str = r"^-?[0-9][0-9.]*$|^([0-9]+\.){3}[0-9]+:[0-9]+$";

static DIGITS: LazyLock<Regex> = LazyLock::new(|| Regex::new("[0-9]+").expect("it is valid"));
/// What globs, regular expressions and `LIKE` give a meaning, and punctuation beyond ASCII.
static OPERATORS: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"\[[^\]]*\]|\{[^}]*\}|\.[+?]|\\[dw]|[?%^$~+!\\"]|[\p{P}--\p{ASCII}]"#)
        .expect("it is valid")
});

/// Two regular expressions, for the values of the term's field.
#[derive(Debug)]
pub(super) struct Forms {
    /// Matches those that are written as the typed one is.
    pub literal: String,
    /// Matches those that it may stand for.
    pub meant: String,
}

impl Forms {
    /// `None` for a value that is ordinary as it stands, which therefore costs no look at the rows.
    pub fn of(value: &str) -> Option<Self> {
        let has_letters = value.contains(|it: char| it.is_alphabetic() && !"xX".contains(it));
        if !has_letters && DIGITS.is_match(value) {
            let is_version = value.split('.').all(|it| it.parse::<u64>().is_ok());
            let is_plain =
                is_version || quantity::number(value).is_some() || value.parse::<IpAddr>().is_ok();
            return (!is_plain).then(|| Self {
                literal: format!("^{}$", DIGITS.split(value).map(escape).join("[0-9]+")),
                meant: NUMERIC.to_owned(),
            });
        }
        // As in `eu/us`. A path or a URL has an empty item.
        let items = Vec::from_iter(value.split(['/', '&']));
        let is_name = |it: &&str| {
            !it.is_empty()
                && it
                    .chars()
                    .all(|it| it.is_alphanumeric() || "-_.".contains(it))
        };
        if items.len() > 1 && items.iter().all(is_name) {
            return Some(Self {
                literal: "[/&]".to_owned(),
                meant: format!("^({})$", items.into_iter().map(escape).join("|")),
            });
        }
        let signs = OPERATORS.find_iter(value);
        let signs = signs.filter_map(|it| it.as_str().chars().next());
        let literal = signs.unique().map(|it| escape(&it.to_string())).join("|");
        let texts = OPERATORS.split(value).filter(|it| !it.is_empty());
        let meant = texts.map(escape).join(".*");
        (!literal.is_empty() && !meant.is_empty()).then_some(Self { literal, meant })
    }
}
