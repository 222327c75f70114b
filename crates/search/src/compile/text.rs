//! Terms that name no field: a word, a phrase or a regular expression, alone or after `*:`.

use itertools::Itertools;
use stratum_model::{Signal, token::Needle};
use stratum_patterns::LINE_BREAK;
use stratum_plan::{
    AttributeMap, Column, EVERY_KEY, Extraction, Fixed, MemberTest, Members, Pattern, Predicate,
    Scalar, like, looks_like_id,
};

use super::{
    bounds::{self, NO_BOUND},
    ids,
};
use crate::{
    field::text_column,
    mistake::{Mistake, Result},
    pasted,
    syntax::{Comparison, Form, Term},
};

pub(super) fn has_wildcard(term: &Term) -> bool {
    term.form == Form::Word && term.value.contains('*')
}

pub(super) fn is_only_wildcard(term: &Term) -> bool {
    has_wildcard(term) && term.value.chars().all(|character| character == '*')
}

pub(super) fn free_text(signal: Signal, term: &Term) -> Predicate {
    if is_only_wildcard(term) {
        return Predicate::TRUE;
    }
    let pattern = text_pattern(term);
    let mut texts = vec![Scalar::from(text_column(signal))];
    if signal == Signal::Spans {
        texts.push(Scalar::from(Fixed::Events).extract(Extraction::Exceptions));
    }
    if matches!(&pattern, Pattern::Tokens(text) if looks_like_id(text)) {
        texts.push(
            Scalar::Column(Column::Whole(AttributeMap::Attributes)).extract(Extraction::Values),
        );
    }
    let as_trace = ids::possible_trace(term);
    let as_trace = as_trace.map(|id| Predicate::equals(Fixed::TraceId, id.to_string()));
    let respelt = ids::other_spellings(term).into_iter().map(Pattern::Tokens);
    let patterns = [pattern].into_iter().chain(respelt);
    let in_texts = (patterns.cartesian_product(texts)).map(|(pattern, text)| match &pattern {
        Pattern::Tokens(line) if term.pasted.is_some() => pasted::is_in(text, line),
        _ => has_text(text, &pattern),
    });
    Predicate::any(as_trace.into_iter().chain(in_texts))
}

/// Tokens say nothing of the punctuation around them, but in `path=/` that is the value.
pub(super) fn has_text(text: Scalar, pattern: &Pattern) -> Predicate {
    match pattern {
        Pattern::Tokens(pair) if pair.contains('=') => pasted::is_in(text, pair),
        _ => Predicate::Matches(text, pattern.clone()),
    }
}

/// The rows whose masked text `pattern` matches. Its longest word is looked for first, which is
/// cheaper than masking, and lets files be skipped.
pub(super) fn has_pattern(column: Fixed, pattern: &str) -> Predicate {
    let masked = Scalar::from(column).extract(Extraction::Pattern);
    let lines = pattern.replace(LINE_BREAK, "\n");
    let words = lines
        .split([' ', '\n'])
        .filter(|it| !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphabetic()));
    let has_word = words
        .max_by_key(|it| it.len())
        .map(|it| Predicate::Matches(column.into(), Pattern::Tokens(it.into())));
    Predicate::all(has_word.into_iter().chain([is_of_pattern(masked, pattern)]))
}

pub(super) fn is_of_pattern(masked: Scalar, pattern: &str) -> Predicate {
    let pattern = pattern.replace(LINE_BREAK, "\n");
    match stratum_patterns::regex_of(&pattern) {
        Some(regex) => Predicate::Matches(masked, Pattern::Regex(regex)),
        // A row without a body is counted with those whose body is empty.
        None if pattern.is_empty() => {
            Predicate::NotTrue(Predicate::Not(Predicate::equals(masked, "").into()).into())
        }
        None => Predicate::equals(masked, &*pattern),
    }
}

/// How a word, a phrase or a regular expression is looked for within a text.
pub(super) fn text_pattern(term: &Term) -> Pattern {
    let has_pieces =
        |pieces: Vec<&str>| Pattern::LikeInAnyCase(like([&[""], &*pieces, &[""]].concat()));
    if term.form == Form::Regex {
        Pattern::Regex(term.value.clone())
    } else if has_wildcard(term) {
        has_pieces(term.value.trim_matches('*').split('*').collect())
    } else if Needle::new(&term.value).is_ok() {
        Pattern::Tokens(term.value.clone())
    } else {
        has_pieces(vec![&term.value])
    }
}

/// Where `*:` looks, beside a row's text.
pub(super) fn every_value(signal: Signal) -> Vec<Members> {
    let mut values = Vec::from(
        [AttributeMap::Attributes, AttributeMap::Resource]
            .map(|map| Members::of_map(map, EVERY_KEY)),
    );
    values.push(Members::new(Scalar::scope_attributes(), EVERY_KEY));
    if signal == Signal::Spans {
        let paths = [
            (Fixed::Events, "name"),
            (Fixed::Events, "attributes.*"),
            (Fixed::Links, "attributes.*"),
        ];
        values.extend(paths.map(|(column, path)| Members::new(column.into(), path)));
    }
    values
}

/// `*:term` finds what the term finds alone, and the rows that have it in any one other value.
pub(super) fn in_any_value(signal: Signal, term: &Term) -> Result<Predicate> {
    let values = every_value(signal);
    let in_values = |tests: Vec<MemberTest>| {
        Predicate::any(values.iter().map(|members| {
            Predicate::all(
                (tests.iter()).map(|test| Predicate::HasMember(members.clone(), test.clone())),
            )
        }))
    };
    if term.comparison != Comparison::Is {
        let test = bounds::of_any_value(signal, &[term]);
        return test.ok_or_else(|| Mistake::new(term.at.clone(), NO_BOUND));
    }
    if is_only_wildcard(term) {
        return Ok(Predicate::TRUE);
    }
    let pattern = text_pattern(term);
    let patterns = match &pattern {
        Pattern::Tokens(pair) if pair.contains('=') => pasted::patterns(pair),
        _ => vec![pattern.clone()],
    };
    let label = match signal {
        Signal::Logs => Fixed::EventName,
        Signal::Spans => Fixed::StatusMessage,
    };
    let found = [
        free_text(signal, term),
        has_text(label.into(), &pattern),
        in_values(patterns.into_iter().map(MemberTest::Matches).collect()),
    ];
    let as_subnet = term
        .subnet()
        .map(|it| in_values(vec![MemberTest::Matches(it)]));
    // No index has the ids of spans, but this reads every row anyway.
    let span = ids::possible_trace(term).filter(|_| term.value.len() <= 16);
    let as_span = span.map(|it| Predicate::equals(Fixed::SpanId, &it.to_string()[16..]));
    let others = [as_subnet, as_span].into_iter().flatten();
    Ok(Predicate::any(found.into_iter().chain(others)))
}
