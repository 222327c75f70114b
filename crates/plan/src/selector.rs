//! A retention rule's selector as a predicate, and back.

use itertools::Itertools;
use stratum_model::Selector;

use crate::{Comparison, Fixed, Literal, Pattern, Predicate, Scalar};

impl From<&Selector> for Predicate {
    fn from(selector: &Selector) -> Self {
        match selector {
            Selector::And(parts) => Self::all(parts.iter().map(Self::from)),
            Selector::Or(parts) => Self::any(parts.iter().map(Self::from)),
            Selector::Not(part) => Self::NotTrue(Self::from(&**part).into()),
            Selector::Level(name) => Self::equals(Fixed::Level, &**name),
            Selector::Service(pieces) => match &pieces[..] {
                [name] => Self::equals(Fixed::Service, &**name),
                _ => {
                    let escaped = |it: &String| {
                        it.replace('\\', r"\\")
                            .replace('%', r"\%")
                            .replace('_', r"\_")
                    };
                    Self::Matches(
                        Fixed::Service.into(),
                        Pattern::Like(pieces.iter().map(escaped).join("%")),
                    )
                }
            },
        }
    }
}

impl Predicate {
    /// The selector that picks the same rows. `None` unless it only names services and levels.
    pub fn as_selector(&self) -> Option<Selector> {
        let each = |parts: &[Self]| parts.iter().map(Self::as_selector).collect::<Option<_>>();
        match self {
            Self::And(parts) => each(parts).map(Selector::And),
            Self::Or(parts) => each(parts).map(Selector::Or),
            Self::NotTrue(part) => Some(Selector::Not(part.as_selector()?.into())),
            Self::Compare(value, Comparison::Equal, literal) => equal_to(value, literal),
            Self::In(value, literals) => {
                let parts = literals.iter().map(|it| equal_to(value, it));
                parts.collect::<Option<_>>().map(Selector::Or)
            }
            Self::Exists(value) if value.is(Fixed::Service) => Some(Selector::ALL),
            Self::Exists(value) if value.is(Fixed::Level) => {
                let levels = stratum_model::Level::ALL.iter();
                Some(Selector::Or(
                    levels.map(|it| Selector::Level(it.name().into())).collect(),
                ))
            }
            Self::Matches(value, Pattern::Like(pattern)) if value.is(Fixed::Service) => {
                pieces_of(pattern).map(Selector::Service)
            }
            _ => None,
        }
    }
}

fn equal_to(value: &Scalar, literal: &Literal) -> Option<Selector> {
    let text = literal.as_text()?.to_owned();
    match value.is(Fixed::Service) {
        true => Some(Selector::Service(vec![text])),
        false => value.is(Fixed::Level).then_some(Selector::Level(text)),
    }
}

/// The texts between the `%` of a `LIKE` that has no `_`.
fn pieces_of(pattern: &str) -> Option<Vec<String>> {
    let (mut pieces, mut letters) = (vec![String::new()], pattern.chars());
    while let Some(letter) = letters.next() {
        match letter {
            '_' => return None,
            '%' => pieces.push(String::new()),
            '\\' => pieces.last_mut()?.push(letters.next()?),
            _ => pieces.last_mut()?.push(letter),
        }
    }
    Some(pieces)
}
