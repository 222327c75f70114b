//! SQL's words in a `count_if`, as in `count_if(took>5 and took<9)`.
//!
//! To a search they are words to find in a log's text. The count would be 0, and a table gets no hints.
//! Between conditions such a word is refused at once. Among other words it may be meant as one, and is
//! refused only if no row has those words and some row has what else they would mean.

use super::{Compiler, PossibleList};
use crate::{
    field::Names,
    mistake::{Mistake, Result},
    syntax::{Form, Query, Term},
};

/// Those that the rows must settle.
pub(super) fn doubts(names: &Names, query: &Query) -> Result<Vec<PossibleList>> {
    let parts = match query {
        Query::All(parts) | Query::Any(parts) => &parts[..],
        Query::Not(part) => std::slice::from_ref(&**part),
        Query::Term(_) | Query::Related(..) => &[],
    };
    let mut found = Vec::new();
    for (at, part) in parts.iter().enumerate() {
        found.extend(doubts(names, part)?);
        if let (Query::All(_), Some(word)) = (query, as_word(part)) {
            found.extend(doubt(names, parts[..at].last(), word, &parts[at + 1..])?);
        }
    }
    Ok(found)
}

fn doubt(
    names: &Names,
    before: Option<&Query>,
    word: &Term,
    after: &[Query],
) -> Result<Option<PossibleList>> {
    let mistake = |advice: String| {
        let message = format!("{advice}; to search for that text, put it in quotes");
        Mistake::new(word.at.clone(), message)
    };
    let (name, operator) = (&word.value, word.value.to_ascii_uppercase());
    let in_capitals = || mistake(format!("write {operator} in capitals"));
    let own = Query::Term(word.clone());
    let (typed, meant, mistake) = match (&*operator, before, without_not(after)) {
        ("AND" | "OR", Some(_), [next, ..]) | ("NOT", _, [next, ..])
            if before.is_none_or(is_condition) && is_condition(next) =>
        {
            return Err(in_capitals());
        }
        ("AND" | "OR", Some(before), [next, ..]) => {
            let join = if operator == "OR" {
                Query::Any
            } else {
                Query::All
            };
            let meant = join(vec![before.clone(), next.clone()]);
            (vec![before, &own, next], meant, in_capitals())
        }
        (_, _, [test, operand, rest @ ..]) => {
            let is_null = |it: &Query| matches!(it.terms()[..], [it] if is(it, "null"));
            let is_prose =
                as_word(operand).is_some_and(|it| it.value.chars().all(char::is_alphabetic));
            let advice = match as_word(test)
                .map(|it| it.value.to_ascii_lowercase())
                .as_deref()
            {
                Some("is") if is_null(operand) || rest.first().is_some_and(is_null) => {
                    format!(
                        "write {name}:* for the rows that have a field, and -{name}:* for the others"
                    )
                }
                _ if is_prose => return Ok(None),
                Some("in") => format!("for any of several values write {name}:(a OR b)"),
                Some("like" | "ilike") => format!("a wildcard is written as {name}:a*"),
                Some("between") => format!("a range is written as {name}:(>=1 AND <=9)"),
                _ => return Ok(None),
            };
            let exists = Query::Term(Term {
                field: Some(name.clone()),
                value: "*".into(),
                ..word.clone()
            });
            (vec![&own, test], exists, mistake(advice))
        }
        _ => return Ok(None),
    };
    let compiled = |query: &Query| Compiler::new(&[]).filter(names, query);
    Ok(Some(PossibleList {
        signal: names.signal,
        as_value: compiled(&Query::All(typed.into_iter().cloned().collect()))?,
        as_items: compiled(&meant)?,
        mistake,
    }))
}

fn as_word(query: &Query) -> Option<&Term> {
    match query {
        Query::Term(term) if term.field.is_none() && term.form == Form::Word => Some(term),
        _ => None,
    }
}

fn is(term: &Term, word: &str) -> bool {
    term.value.eq_ignore_ascii_case(word)
}

fn without_not(parts: &[Query]) -> &[Query] {
    match parts {
        [first, rest @ ..] if as_word(first).is_some_and(|it| is(it, "not")) => rest,
        _ => parts,
    }
}

fn is_condition(query: &Query) -> bool {
    query.terms().iter().any(|it| it.field.is_some())
}
