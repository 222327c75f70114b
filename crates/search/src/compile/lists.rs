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
use stratum_plan::{EVERY_KEY, Predicate};

use super::notation::Forms;
use crate::{
    mistake::{Mistake, Result},
    quantity,
    spell::{in_regex, spell_wildcard},
    syntax::{Comparison, Form, LIST_SEPARATORS, Term},
};

/// A term such as `code:500,503` or `code:500-599` that is negated, or in a `count_if`. It is a mistake if no
/// row has the whole value, and some row has one of its items. One such as `code:5xx` stands for several
/// values too, and is judged by its [`Forms`]. So may `name:"GET /health*"`.
#[derive(Clone, Debug)]
pub struct PossibleList {
    pub signal: Signal,
    /// Passes the rows that have the whole value, or the pasted line that it is a part of.
    pub as_value: Predicate,
    /// Passes those that have an item.
    pub as_items: Predicate,
    pub mistake: Mistake,
}

impl PossibleList {
    /// `test` compiles a term of the same field.
    pub(crate) fn of(
        signal: Signal,
        term: &Term,
        test: impl Fn(&Term) -> Result<Predicate>,
    ) -> Option<Self> {
        let with = |comparison, value: &str| {
            let (value, pasted) = (value.to_owned(), None);
            test(&Term {
                comparison,
                value,
                pasted,
                ..term.clone()
            })
            .ok()
        };
        if let Some(wildcard) = as_wildcard(term) {
            let message = format!(
                "in double quotes a star is no wildcard, and no row in this range has that very text. For a wildcard write {}, and for that text /{}/",
                spell_wildcard(&term.value),
                in_regex(&term.value)
            );
            return Some(Self {
                signal,
                as_value: test(term).ok()?,
                as_items: test(&wildcard).ok()?,
                mistake: Mistake::new(term.at.clone(), message),
            });
        }
        let name = term.field.as_deref().filter(|it| *it != EVERY_KEY)?;
        // A body is searched for words, with whatever stands between them.
        if name == "body" || term.form != Form::Word || term.comparison != Comparison::Is {
            return None;
        }
        let within = |[least, most]: [&str; 2]| {
            Some(Predicate::all([
                with(Comparison::AtLeast, least)?,
                with(Comparison::AtMost, most)?,
            ]))
        };
        let (as_items, mistake) = if let Some([least, most]) = bounds_of(&term.value) {
            let message = format!(
                "a range is written as comparisons: {name}:(>={least} AND <={most}); for that very text, put it in quotes"
            );
            (
                within([least, most])?,
                Mistake::new(term.at.clone(), message),
            )
        } else {
            // As in `[web]`, and in `[web pay]`, whose first word this is.
            let first = term
                .value
                .strip_prefix(['[', '{'])
                .map(|it| vec![it.trim_end_matches([']', '}'])]);
            let Some(items) = items_of(term).or(first) else {
                return Self::in_other_notation(signal, term, test);
            };
            let each = items
                .iter()
                .flat_map(|it| [with(Comparison::Is, it), bounds_of(it).and_then(within)]);
            (Predicate::any(each.flatten()), needs_or(name, &items, term))
        };
        Some(Self {
            signal,
            as_value: test(term).ok()?,
            as_items,
            mistake,
        })
    }

    fn in_other_notation(
        signal: Signal,
        term: &Term,
        test: impl Fn(&Term) -> Result<Predicate>,
    ) -> Option<Self> {
        if term.value.contains('*') || term.subnet().is_some() || term.unquoted().is_some() {
            return None;
        }
        let (name, forms) = (term.field.as_deref()?, Forms::of(&term.value)?);
        let matching = |value| {
            test(&Term {
                value,
                form: Form::Regex,
                pasted: None,
                ..term.clone()
            })
            .ok()
        };
        let message = format!(
            "no {name} in this range is written like {}. A wildcard is {name}:5*, a range {name}:(>=500 AND <=599), a list {name}:(500 OR 503), a subnet {name}:10.0.0.0/8 and a regular expression {name}:/^5/; for that very text, put it in quotes",
            term.value
        );
        Some(Self {
            signal,
            as_value: Predicate::any([test(term).ok()?, matching(forms.literal)?]),
            as_items: matching(forms.meant)?,
            mistake: Mistake::new(term.at.clone(), message),
        })
    }
}

/// The other reading of a value such as `"GET /health*"`. A pattern's stars are its own.
pub(crate) fn as_wildcard(term: &Term) -> Option<Term> {
    let has_star = term.value.contains('*') && term.value.contains(char::is_alphanumeric);
    let is_typed = term.form == Form::Quoted && term.pasted.is_none();
    (has_star && is_typed && term.field.as_deref() != Some("pattern")).then(|| Term {
        form: Form::Word,
        ..term.clone()
    })
}

/// Of a range such as `500-599` or `[500..599]`.
fn bounds_of(value: &str) -> Option<[&str; 2]> {
    let value = value.trim_matches(['[', ']', '{', '}']);
    let mut marks = ["...", "..=", "..", "–", "-"].into_iter();
    let (least, most) = marks.find_map(|mark| value.split_once(mark))?;
    (quantity::number(least)? < quantity::number(most)?).then_some([least, most])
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
    Some(needs_or(term.field.as_ref()?, &items_of(term)?, term))
}

fn needs_or(name: &str, items: &[&str], term: &Term) -> Mistake {
    let list = match items[..] {
        [only] => format!("{only} OR …"),
        _ => items.iter().join(" OR "),
    };
    let message = format!(
        "for any of several values write {name}:({list}), with OR in capitals; for one value with that punctuation, put it in quotes"
    );
    Mistake::new(term.at.clone(), message)
}

/// `-client.address:10.0.0.0/33` would exclude nothing either.
pub(super) fn refuse_bad_subnet(term: &Term) -> Result<()> {
    let is_like_one = term.value.split_once('/').is_some_and(|(address, length)| {
        address.parse::<IpAddr>().is_ok() && length.bytes().all(|it| b"0123456789.".contains(&it))
    });
    let is_of_field = term.field.as_deref().is_some_and(|it| it != EVERY_KEY);
    if is_like_one && is_of_field && term.form == Form::Word && term.subnet().is_none() {
        let message = "a subnet is written as 10.0.0.0/8, with a prefix of up to 32 bits, or 128 in IPv6; for that very text, put it in quotes";
        return Err(Mistake::new(term.at.clone(), message));
    }
    Ok(())
}
