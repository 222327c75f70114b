//! The conditions that a count may have besides its window: words, phrases and values of fields.

use serde::{Deserialize, Serialize};

use super::batch::{Batch, Label, Signal};
use super::sql::column;

/// None can be a record's token or mark, so each holds for a whole class of records or for none.
pub const NEEDLES: [&str; 16] = [
    "card",
    "declined",
    "card declined",
    "declined card",
    "timeout",
    "upstream timeout",
    "time",
    "read_timeout",
    "shard7",
    "7000001",
    "after 7000002 ms",
    "ОШИБКА",
    "карт",
    "settled",
    "settled for",
    "charge settled",
];

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Term {
    pub test: Test,
    pub is_negated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Test {
    /// One of [`NEEDLES`], in a log's body.
    Tokens(String),
    Field(Label, String),
}

impl Term {
    pub fn holds(&self, batch: &Batch, n: u32) -> bool {
        self.is_negated
            != match &self.test {
                Test::Tokens(needle) => has_tokens(&batch.body(n), needle),
                Test::Field(label, value) => batch.label(*label, n) == value,
            }
    }

    pub fn sql(&self, signal: Signal) -> String {
        let not = if self.is_negated { "NOT " } else { "" };
        match &self.test {
            Test::Tokens(needle) => format!("{not}has_token(body, '{needle}')"),
            Test::Field(label, value) => format!("{not}({} = '{value}')", column(*label, signal)),
        }
    }

    pub fn search(&self, signal: Signal) -> String {
        let not = if self.is_negated { "-" } else { "" };
        match &self.test {
            Test::Tokens(needle) => format!("{not}\"{needle}\""),
            Test::Field(label, value) => format!("{not}{}:\"{value}\"", field(*label, signal)),
        }
    }
}

/// A label's name in the search language.
pub fn field(label: Label, signal: Signal) -> &'static str {
    if label == Label::Route {
        "attributes.route"
    } else {
        column(label, signal)
    }
}

fn has_tokens(text: &str, needle: &str) -> bool {
    let (text, needle) = (text.to_lowercase(), needle.to_lowercase());
    text.match_indices(&needle).any(|(at, _)| {
        !text[..at].ends_with(char::is_alphanumeric)
            && !text[at + needle.len()..].starts_with(char::is_alphanumeric)
    })
}
