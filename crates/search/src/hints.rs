//! Guesses at what somebody meant whose search found nothing.
//!
//! Each guess is the search with one edit. They are cheap to make and often wrong, so the caller
//! tries each, and offers only those that find something.

use std::ops::Range;

use itertools::Itertools;
use stratum_model::Signal;
use stratum_plan::EVERY_KEY;

use crate::{
    compile::{as_wildcard, ids_within, items_of},
    field::{Field, Names},
    parser::is_plain_name,
    quantity,
    spell::{quote, spell_value, spell_wildcard},
    syntax::{Comparison, Form, Query, Statement, Term},
};

/// Each costs a scan.
const GUESSES_MAX: usize = 16;

/// A search that might have been meant, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guess {
    pub reason: String,
    pub query: String,
    /// It asks for less, and so finds something even if the search had no slip.
    pub loosens: bool,
}

/// What the range is known to hold.
#[derive(Clone, Copy, Debug)]
pub struct Vocabulary<'a> {
    /// As they are typed.
    pub fields: &'a [String],
    pub services: &'a [&'a str],
    /// The fields that say where a row came from, such as a pod's name. No bare word is looked for there.
    pub origins: &'a [String],
}

/// The likeliest first.
pub(crate) fn guesses(
    text: &str,
    statement: &Statement,
    names: &Names,
    known: Vocabulary,
) -> Vec<Guess> {
    let filter = &statement.filter;
    let characters: Vec<char> = text.chars().collect();
    let typed = |at: Range<usize>| String::from_iter(&characters[at]);
    let edit = |reason: String, edits: &[(Range<usize>, &str)]| {
        let mut query = characters.clone();
        edits
            .iter()
            .rev()
            .for_each(|(at, new)| drop(query.splice(at.clone(), new.chars())));
        Guess {
            reason,
            query: String::from_iter(query).trim().to_owned(),
            loosens: false,
        }
    };
    let (terms, mut found) = (filter.terms(), Vec::new());
    let keyword = |term: &&Term| {
        let is_word = term.form == Form::Word && (term.field.is_none() || term.name_at.is_none());
        let is_it = |&(word, sign): &(&str, &str)| {
            is_word && (word.eq_ignore_ascii_case(&term.value) || sign == term.value)
        };
        let spellings = [("AND", "&&"), ("OR", "||"), ("NOT", "!")];
        Some((term.at.clone(), spellings.into_iter().find(is_it)?.0))
    };
    let keywords: Vec<_> = terms.iter().filter_map(keyword).collect();
    if let Some((at, capitals)) = keywords.first() {
        let reason = format!(
            "`{}` was looked for as a word. The operator is {capitals}.",
            typed(at.clone())
        );
        found.push(edit(reason, &keywords));
    }
    for term in &terms {
        if as_wildcard(term).is_some() {
            let reason = "In double quotes a star is no wildcard.".to_owned();
            let wildcard = spell_wildcard(&term.value);
            found.push(edit(reason, &[(term.at.clone(), &wildcard)]));
        }
        let is_free = term.field.as_deref().is_none_or(|it| it == EVERY_KEY);
        for (column, id) in ids_within(&term.value).into_iter().filter(|_| is_free) {
            let reason = format!("`{id}` was looked for as a word. It is a `{column}`.");
            found.push(edit(reason, &[(term.whole(), &format!("{column}:{id}"))]));
        }
    }
    // Each look-up reads the whole vocabulary, and may give a guess.
    let mut look_ups = 0..GUESSES_MAX;
    for term in &terms {
        let (Some(name), Some(name_at)) = (&term.field, &term.name_at) else {
            continue;
        };
        if name == EVERY_KEY {
            continue;
        }
        let field = names.field(name);
        if let Some(items @ [_, _, ..]) = items_of(term).as_deref() {
            let reason = format!(
                "`{}` was looked for as one value. Several need an OR.",
                term.value
            );
            let list = format!("{name}:({})", items.join(" OR "));
            found.push(edit(reason, &[(term.whole(), &list)]));
        }
        if matches!(field, Field::Either(..)) && !known.fields.contains(name) {
            let fields = known.fields.iter().map(String::as_str);
            let near = look_ups.next().and_then(|_| nearest(name, fields));
            found.extend(near.map(|near| {
                edit(
                    format!("There is a field `{near}`, and none was seen named `{name}`."),
                    &[(name_at.clone(), near)],
                )
            }));
        } else if field == names.field("service") && !known.services.contains(&term.value.as_str())
        {
            let services = known.services.iter().copied();
            let near = look_ups.next().and_then(|_| nearest(&term.value, services));
            found.extend(near.map(|near| {
                let reason = format!(
                    "There is a service `{near}`, and none named `{}`.",
                    term.value
                );
                edit(reason, &[(term.at.clone(), &spell_value(near))])
            }));
        }
        let finds_text = term.pasted.is_some() && !matches!(field, Field::Column(_));
        if term.form == Form::Word && !finds_text && term.comparison == Comparison::Is {
            let whole = typed(term.whole());
            let reason =
                format!("`{whole}` was read as a field and its value. In quotes it is text.");
            found.push(edit(reason, &[(term.whole(), &quote(&whole))]));
        }
        let is_text = term.form == Form::Word && term.comparison == Comparison::Is;
        if matches!(field, Field::Column(_) | Field::Pattern(_)) {
            // A key of the resource is on many rows, and so is known.
            let of_resource =
                Some(format!("resource.{name}")).filter(|it| known.fields.contains(it));
            for key in of_resource
                .into_iter()
                .chain([format!("attributes.{name}")])
            {
                let reason = format!("`{name}` is a column. There is also a field `{key}`.");
                found.push(edit(reason, &[(name_at.clone(), &key)]));
            }
        } else if is_text && quantity::number(&term.value).is_some() {
            let reason = format!(
                "`{}` was compared as a text. With spaces around `=` it is a number.",
                term.value
            );
            found.push(edit(reason, &[(name_at.end..term.at.start, " = ")]));
        }
    }
    for term in &terms {
        let name = term.value.strip_suffix(':');
        let is_known = name.is_some_and(|name| known.fields.iter().any(|it| it == name));
        if is_known && term.field.is_none() && characters.get(term.at.end) == Some(&' ') {
            let reason = format!(
                "`{}` was looked for as a word. A field's value follows its colon at once.",
                term.value
            );
            found.push(edit(reason, &[(term.at.end..term.at.end + 1, "")]));
        }
    }
    let is_word = |part: &Query| matches!(part, Query::Term(term) if term.field.is_none());
    if matches!(filter, Query::All(parts) if parts.iter().any(is_word) && !parts.iter().all(is_word))
    {
        let reason = "Some of it was read as fields or negations. In quotes it is all text.";
        let whole = typed(0..statement.filter_end);
        let (at, quoted) = (0..whole.trim_end().chars().count(), quote(whole.trim()));
        found.push(edit(reason.to_owned(), &[(at, &quoted)]));
    }
    let is_plain = |term: &&&Term| {
        term.field.is_none() && term.form == Form::Word && !term.value.contains('*')
    };
    let words = terms
        .iter()
        .filter(is_plain)
        .filter(|it| keyword(it).is_none());
    if let Some(word) = words.clone().max_by_key(|it| it.value.len()) {
        let service = known.services.contains(&&*word.value).then_some("service");
        for name in service
            .into_iter()
            .chain(known.origins.iter().map(String::as_str))
        {
            let reason = format!(
                "`{}` was looked for in the text. It is a value of `{name}`.",
                word.value
            );
            let term = format!("{name}:{}", spell_value(&word.value));
            found.push(edit(reason, &[(word.at.clone(), &term)]));
        }
    }
    found.extend(
        elsewhere(filter, names)
            .into_iter()
            .map(|(reason, prefix, starts)| {
                let edits = Vec::from_iter(starts.into_iter().map(|at| (at..at, prefix)));
                edit(reason.to_owned(), &edits)
            }),
    );
    let slips = found.len();
    for term in words {
        let reason = format!(
            "A word matches only whole, and `{}` occurs within longer ones.",
            term.value
        );
        found.push(edit(
            reason,
            &[(term.at.clone(), &format!("*{}*", term.value))],
        ));
    }
    let parts = filter.typed_parts();
    if parts.len() > 1 {
        for part in parts {
            if let Query::Term(term) = part {
                let reason = format!(
                    "Nothing that matches the rest has `{}`.",
                    typed(term.whole())
                );
                let spaces = characters[term.at.end..]
                    .iter()
                    .take_while(|it| it.is_whitespace())
                    .count();
                found.push(edit(
                    reason,
                    &[(term.whole().start..term.at.end + spaces, "")],
                ));
            }
        }
    }
    found[slips..].iter_mut().for_each(|it| it.loosens = true);
    found.truncate(GUESSES_MAX);
    found
}

/// The parts of a row that the filter did not look in. Each comes with a reason, the prefix that leads
/// there, and the places in the text that lack it.
fn elsewhere(filter: &Query, names: &Names) -> Vec<(&'static str, &'static str, Vec<usize>)> {
    let wanted = filter
        .typed_parts()
        .into_iter()
        .filter(|it| !matches!(it, Query::Not(_)));
    let wanted = Vec::from_iter(wanted.flat_map(Query::terms));
    let starts = |is_meant: &dyn Fn(&Term) -> bool| {
        let meant = wanted.iter().filter(|it| is_meant(it));
        Vec::from_iter(meant.map(|it| it.whole().start).sorted().dedup())
    };
    let (in_text, in_json, prefix) = match names.signal {
        Signal::Logs => (
            "A word is looked for in a log's body. With `*:` it is found in any attribute too.",
            "A field is looked for among the attributes. With `body.` it is found in a body of JSON.",
            "body.",
        ),
        Signal::Spans => (
            "A word is looked for in a span's name and exceptions. With `*:` it is found in any attribute or event too.",
            "A field is looked for among the attributes. With `events.` it is found in a span's events.",
            "events.",
        ),
    };
    let mut all = vec![(in_text, "*:", starts(&|term| term.field.is_none()))];
    let is_key = |term: &Term| {
        let name = term
            .field
            .as_deref()
            .filter(|it| is_plain_name(it) && term.name_at.is_some());
        name.is_some_and(|it| matches!(names.field(it), Field::Either(..)))
    };
    let keys = starts(&is_key);
    // Some of them may be attributes indeed.
    let alone = keys
        .iter()
        .take(2)
        .filter(|_| keys.len() > 1)
        .map(|&at| vec![at]);
    all.extend(
        [keys.clone()]
            .into_iter()
            .chain(alone)
            .map(|it| (in_json, prefix, it)),
    );
    all.retain(|it| !it.2.is_empty());
    all
}

/// One that is a slip or two away, or else the shortest that has `typed` in it.
fn nearest<'a>(typed: &str, known: impl Iterator<Item = &'a str> + Clone) -> Option<&'a str> {
    let typed = typed.to_lowercase();
    let letters = Vec::from_iter(typed.chars());
    let slips_max = (letters.len() / 3).clamp(1, 2);
    let is_comparable = |it: &&str| it.len().abs_diff(typed.len()) <= 4 * slips_max;
    let slips = |it: &'a str| {
        let other = Vec::from_iter(it.to_lowercase().chars());
        Some((slips_between(&letters, &other, slips_max)?, it))
    };
    let near = known.clone().filter(is_comparable).filter_map(slips).min();
    let longer = || {
        known
            .filter(|it| it.to_lowercase().contains(&typed))
            .min_by_key(|it| (it.len(), *it))
    };
    near.map(|it| it.1).or_else(longer)
}

/// How many letters are wrong, missing, extra or swapped, unless that is over `most`. For a small `most` this
/// takes linear time, where a whole edit distance takes the product of the lengths.
fn slips_between<T: PartialEq>(a: &[T], b: &[T], most: usize) -> Option<usize> {
    let same = a.iter().zip(b).take_while(|(a, b)| a == b).count();
    let (a, b) = (&a[same..], &b[same..]);
    if a.is_empty() || b.is_empty() {
        return Some(a.len() + b.len()).filter(|&it| it <= most);
    }
    let left = most.checked_sub(1)?;
    let is_swap = a.get(1) == b.first() && b.get(1) == a.first();
    let skips = [(1, 1), (1, 0), (0, 1)]
        .into_iter()
        .chain(is_swap.then_some((2, 2)));
    let rests = skips.filter_map(|(of_a, of_b)| slips_between(&a[of_a..], &b[of_b..], left));
    Some(1 + rests.min()?)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn slips_are_the_edit_distance_of_all_short_words() {
        let of_length =
            |length| std::iter::repeat_n("abc".chars(), length).multi_cartesian_product();
        let words = Vec::from_iter((0..=5).flat_map(of_length));
        for (a, b) in itertools::iproduct!(&words, &words) {
            let distance = strsim::osa_distance(&String::from_iter(a), &String::from_iter(b));
            let expected = (distance <= 2).then_some(distance);
            assert_eq!(slips_between(a, b, 2), expected, "{a:?}, {b:?}");
        }
    }

    #[test]
    fn long_names_are_compared_in_linear_time() {
        struct Letter<'a>(usize, &'a Cell<usize>);
        impl PartialEq for Letter<'_> {
            fn eq(&self, other: &Self) -> bool {
                self.1.set(self.1.get() + 1);
                self.0 == other.0
            }
        }
        for (length, period) in itertools::iproduct!([700, 7000], 1..4) {
            let steps = Cell::new(0);
            let name = |odd| {
                let letter = |at| {
                    if at % (length / 3) == 0 {
                        odd
                    } else {
                        at % period
                    }
                };
                Vec::from_iter((0..length).map(|at| Letter(letter(at), &steps)))
            };
            assert_eq!(slips_between(&name(8), &name(9), 2), None);
            assert!(steps.get() < 21 * length, "{steps:?}");
        }
    }
}
