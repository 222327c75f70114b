//! Values that may be lists which lack their `OR`, such as `web,pay`.
//!
//! Taken for one value, such a list matches nothing, and so its negation excludes nothing. A search
//! that finds nothing gets hints, but nothing would show that one finds too much.
//!
//! The name of a service or a host is no such text, so there it is refused. An attribute may well have
//! it, and only the rows can tell: see [`PossibleList`].

use std::net::IpAddr;

use itertools::Itertools;
use stratum_model::Signal;
use stratum_plan::{Fixed, Predicate};

use super::of_field;
use crate::{
    field::{Field, Names},
    mistake::{Mistake, Result},
    syntax::{Comparison, Form, LIST_SEPARATORS, Term},
};

/// A negated term such as `-code:500,503`. It is a mistake if no row has the whole value, and some
/// row has one of its items.
#[derive(Clone, Debug)]
pub struct PossibleList {
    pub signal: Signal,
    /// Passes the rows that have the whole value.
    pub as_value: Predicate,
    /// Passes those that have an item.
    pub as_items: Predicate,
    pub mistake: Mistake,
}

impl PossibleList {
    pub(super) fn of(names: &Names, name: &str, term: &Term) -> Option<Self> {
        let (signal, field) = (names.signal, names.field(name));
        // A body is searched for words, with whatever stands between them.
        if matches!(
            field,
            Field::Column(Fixed::Body) | Field::Shadowed(Fixed::Body, ..)
        ) {
            return None;
        }
        let has_item = |item: &str| {
            let value = item.to_owned();
            of_field(
                signal,
                field,
                &Term {
                    value,
                    ..term.clone()
                },
            )
            .ok()
        };
        Some(Self {
            signal,
            as_items: Predicate::any(items_of(term)?.into_iter().filter_map(has_item)),
            as_value: super::fields::field_or_text(names, name, term).ok()?,
            mistake: refusal(term)?,
        })
    }
}

/// What the term lists, if it is a list.
pub(crate) fn items_of(term: &Term) -> Option<Vec<&str>> {
    /// Of more, the first are enough to tell.
    const ITEMS_MAX: usize = 20;
    let is_plain = term.form == Form::Word && term.comparison == Comparison::Is;
    let items = term.value.split(LIST_SEPARATORS);
    let items = items.map(|it| it.trim_matches(['[', ']', '{', '}', '\'']));
    let items = Vec::from_iter(items.filter(|it| !it.is_empty()).take(ITEMS_MAX));
    (is_plain
        && term.unquoted().is_none_or(|it| it.value.contains('\''))
        && term.value.contains(LIST_SEPARATORS)
        && !items.is_empty())
    .then_some(items)
}

/// With the right spelling, if the term is a list.
pub(super) fn refusal(term: &Term) -> Option<Mistake> {
    let (name, items) = (term.field.as_ref()?, items_of(term)?);
    let list = match items[..] {
        [only] => format!("{only} OR …"),
        _ => items.iter().join(" OR "),
    };
    let message = format!(
        "for any of several values write {name}:({list}), with OR in capitals; for one value with that punctuation, put it in quotes"
    );
    Some(Mistake::new(term.at.clone(), message))
}

/// `-client.address:10.0.0.0/33` would exclude nothing either.
pub(super) fn refuse_bad_subnet(term: &Term) -> Result<()> {
    let is_like_one = term.value.split_once('/').is_some_and(|(address, length)| {
        address.parse::<IpAddr>().is_ok() && length.bytes().all(|it| b"0123456789.".contains(&it))
    });
    if is_like_one && term.form == Form::Word && term.subnet().is_none() {
        let message = "a subnet is written as 10.0.0.0/8, with a prefix of up to 32 bits, or 128 in IPv6; for that very text, put it in quotes";
        return Err(Mistake::new(term.at.clone(), message));
    }
    Ok(())
}
