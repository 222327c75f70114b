//! What people type into a search: words, phrases, codes and values, cut from a record that they
//! saw.

use std::sync::LazyLock;

use itertools::Itertools;
use regex::Regex;

use super::group::Group;
use super::question::Condition;
use crate::kestrel::{Attribute, Detail, Dice, Level, Record, SEARCH_WORDS, Signal};

const PHRASE_WORDS_MAX: u64 = 4;
/// Typed from memory, so they need not occur.
const CODES: [&str; 8] = [
    "status 503",
    "HTTP/1.1\" 503",
    "HTTP/1.1\" 429",
    "status: 404",
    "status=500",
    "status 200",
    "errno 111",
    "code 14",
];

static CODE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?i)\b(status|code|errno|HTTP/1\.1")[ :=]{1,2}[0-9]{1,3}\b"#)
        .expect("this pattern is valid")
});
static TOKEN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("[[:alnum:]]+").expect("this pattern is valid"));

/// A sort of term.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sort {
    Word,
    Phrase,
    Code,
    Severity,
    StatusRange,
    Field(Group),
}

pub const ROUTE: Group = Group::Attribute(Attribute::Route);
pub const STATUS: Group = Group::Attribute(Attribute::StatusCode);

impl Sort {
    /// What a search of this signal is narrowed by. Each is listed as often as it is used.
    pub fn all(signal: Signal) -> Vec<Self> {
        let own: &[Self] = match signal {
            Signal::Logs => &[
                Self::Word,
                Self::Word,
                Self::Word,
                Self::Phrase,
                Self::Phrase,
                Self::Code,
                Self::Code,
            ],
            Signal::Spans => &[Self::Field(Group::Operation); 2],
        };
        let fields = [Group::Host, Group::Pod, Group::Version, ROUTE, STATUS].map(Self::Field);
        [
            own,
            &fields,
            &[Self::Severity, Self::Severity, Self::StatusRange],
        ]
        .concat()
    }

    pub fn is_text(self) -> bool {
        matches!(self, Self::Word | Self::Phrase | Self::Code)
    }

    /// A term of this sort that `record` matches, if it has one.
    pub fn cut(self, record: &Record, dice: &mut Dice) -> Option<Condition> {
        match self {
            Self::Word | Self::Phrase | Self::Code => {
                self.cut_text(&record.body(), dice).map(Condition::Phrase)
            }
            Self::Severity => match record.detail {
                _ if record.is_error() => Some(Condition::Error),
                Detail::Log {
                    level: Level::Warn, ..
                } => Some(Condition::LevelAtLeast(Level::Warn)),
                Detail::Log { level, .. } => Some(Condition::Is(Group::Level, level as u64)),
                Detail::Span { .. } => None,
            },
            Self::StatusRange => Attribute::StatusCode
                .of(record)
                .map(|code| Condition::StatusAtLeast(code / 100 * 100)),
            Self::Field(group) => {
                let key = group.key(record);
                group.name(key).map(|_| Condition::Is(group, key))
            }
        }
    }

    /// The same for a body alone, which has only the sorts that are text.
    pub fn cut_text(self, body: &str, dice: &mut Dice) -> Option<String> {
        match self {
            Self::Word => word(body, dice),
            Self::Phrase => phrase(body, dice),
            Self::Code => CODE.find(body).map(|code| code.as_str().to_owned()),
            _ => None,
        }
    }

    /// A term of this sort that someone might type without having seen it.
    pub fn recall(self, dice: &mut Dice) -> Option<Condition> {
        match self {
            Self::Word => Some(Condition::Word(dice.pick(&SEARCH_WORDS))),
            Self::Code => Some(Condition::Phrase(dice.pick(&CODES).to_owned())),
            _ => None,
        }
    }
}

/// Nobody takes a number, or a piece of an id, for a word.
fn is_word(token: &str) -> bool {
    let could_be_of_id =
        token.bytes().all(|byte| byte.is_ascii_hexdigit()) && token.len().is_multiple_of(2);
    token.bytes().all(|byte| byte.is_ascii_alphabetic()) && !could_be_of_id
}

/// The longest of three, since people choose words that stand out.
fn word(body: &str, dice: &mut Dice) -> Option<String> {
    let words = TOKEN
        .find_iter(body)
        .map(|token| token.as_str())
        .filter(|token| is_word(token))
        .collect_vec();
    let drawn = (!words.is_empty()).then(|| [(); 3].map(|()| dice.pick(&words)))?;
    drawn
        .into_iter()
        .max_by_key(|word| word.len())
        .map(str::to_lowercase)
}

/// Two to four words in a row, with what stands between them.
fn phrase(body: &str, dice: &mut Dice) -> Option<String> {
    let tokens = TOKEN.find_iter(body).collect_vec();
    let runs = (tokens.windows(2 + dice.below(PHRASE_WORDS_MAX - 1) as usize))
        .filter(|run| run.iter().all(|token| is_word(token.as_str())))
        .map(|run| &body[run[0].start()..run[run.len() - 1].end()])
        .filter(|run| !run.contains('\n'))
        .collect_vec();
    (!runs.is_empty()).then(|| dice.pick(&runs).to_owned())
}
