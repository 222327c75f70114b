//! The values of a purge's search, and where a record or another text has them.
//!
//! A purge removes little and reports much. It erases a text that *quotes* all its values as whole words, and
//! reports any text in which one of them *occurs*, even within a word. [`Search::anywhere`] closes that gap on request.

use stratum_model::Signal;
use stratum_plan::{
    AttributeMap, Column, EVERY_KEY, Extraction, Fixed, Pattern, Predicate, Scalar, Storage,
    first_card, like,
};

use crate::{
    Search,
    mistake::{Mistake, Result},
    syntax::{Comparison, Form, Query, StepKind, Term},
};

/// The field of a term that [`Search::anywhere`] has widened. No keyboard has it.
pub(crate) const ANYWHERE: &str = "\0";
/// `stratum.has:card` finds the records with a card number in any text.
pub(crate) const HAS: &str = "stratum.has";

impl Search {
    /// The search that also finds its bare terms, and those of `*:`, within any text of a record, such as a status
    /// message or an attribute's name. `None` if it has no such term.
    pub fn anywhere(&self) -> Option<Self> {
        let mut statement = self.statement.clone();
        let mut has_any = widen(&mut statement.filter);
        for step in &mut statement.steps {
            if let StepKind::Where(filter) = &mut step.kind {
                has_any |= widen(filter);
            }
        }
        let widened = || Self::of(self.signal(), self.text(), statement);
        has_any.then(|| widened().expect("a widened term makes no mistake"))
    }

    /// Whether the `text` quotes all its terms, or all those of one alternative, with a value among them.
    pub fn is_quoted_by(&self, text: &str) -> bool {
        all_of(self.filters(), &text.to_lowercase()) == Some(true)
    }

    /// Whether the `text` quotes any one of its values.
    pub fn has_a_value_quoted_by(&self, text: &str) -> bool {
        let text = text.to_lowercase();
        self.value_terms().any(|it| quotes(&text, it))
    }

    /// Whether any one of its values occurs in the `text`.
    pub fn has_a_value_in(&self, text: &str) -> bool {
        let text = text.to_lowercase();
        self.value_terms().any(|it| occurs(&text, it))
    }

    /// Whether a value is a regular expression. Outside records, only its own text is sought.
    pub fn has_a_regex_value(&self) -> bool {
        self.value_terms().any(|it| it.form == Form::Regex)
    }

    fn value_terms(&self) -> impl Iterator<Item = &Term> {
        self.filters().flat_map(values_of)
    }
}

/// Returns whether it had a term to widen. What is ruled out stays as it is.
fn widen(query: &mut Query) -> bool {
    match query {
        Query::All(parts) | Query::Any(parts) => {
            parts.iter_mut().map(widen).filter(|it| *it).count() > 0
        }
        Query::Term(term)
            if term.field.as_deref().is_none_or(|it| it == EVERY_KEY)
                && term.comparison == Comparison::Is
                && is_value(term) =>
        {
            let widened = Query::Term(Term {
                field: Some(ANYWHERE.into()),
                ..term.clone()
            });
            *query = Query::Any(vec![query.clone(), widened]);
            true
        }
        Query::Term(_) | Query::Not(_) | Query::Related(..) => false,
    }
}

/// The rows that have what a `term` of the field [`HAS`] names.
pub(crate) fn with_secret(signal: Signal, term: &Term) -> Result<Predicate> {
    if (term.comparison, &*term.value) != (Comparison::Is, "card") {
        return Err(Mistake::new(term.at.clone(), "write stratum.has:card"));
    }
    let texts = texts_of(signal).chain([Fixed::Service.into()]);
    let lists = [Fixed::Events, Fixed::Links].map(Scalar::from);
    Ok(Predicate::any(texts.map(|text| {
        let is_json = lists.contains(&text)
            || matches!(text, Scalar::Extract(_, Extraction::AsJson))
            || text == Scalar::scope_attributes();
        Predicate::Exists(text.extract(match is_json {
            true => Extraction::CardNumberInJson,
            false => Extraction::CardNumber,
        }))
    })))
}

/// All but the service. Maps, events and links are their JSON, which has their keys.
fn texts_of(signal: Signal) -> impl Iterator<Item = Scalar> + Clone {
    let is_free_text = |column: &Fixed| {
        matches!(column.storage(), Storage::Label | Storage::Prose)
            && !column.is_internal()
            && ![Fixed::Service, Fixed::Level, Fixed::Kind, Fixed::Status].contains(column)
    };
    let columns = Fixed::of(signal).iter().copied().filter(is_free_text);
    let maps = [AttributeMap::Attributes, AttributeMap::Resource]
        .map(|it| Scalar::Column(Column::Whole(it)).extract(Extraction::AsJson));
    (columns.map(Scalar::from).chain(maps)).chain(Scalar::texts_of_origin())
}

/// The rows in which the `term` occurs.
pub(crate) fn in_any_text(signal: Signal, term: &Term) -> Predicate {
    let with_pieces = |value: &str| {
        let pieces = pieces_of(value, term.form);
        Pattern::LikeInAnyCase(like([&[""], &*pieces, &[""]].concat()))
    };
    let mut patterns = match term.form {
        Form::Regex => vec![Pattern::Regex(term.value.clone())],
        Form::Word | Form::Quoted => {
            let value = value_of(term);
            let in_json = value.replace('\\', r"\\").replace('"', r#"\""#);
            vec![with_pieces(&value), with_pieces(&in_json)]
        }
    };
    patterns.dedup();
    let tests = itertools::iproduct!(texts_of(signal), patterns);
    Predicate::any(tests.map(|(text, pattern)| Predicate::Matches(text, pattern)))
}

/// `None` if the `text` does not have all the `parts`, and else whether it has a value among them.
fn all_of<'a>(mut parts: impl Iterator<Item = &'a Query>, text: &str) -> Option<bool> {
    parts.try_fold(false, |has_value, it| Some(quoted(it, text)? | has_value))
}

/// As [`all_of`]. `service:web`, `password:*` and `-dev` are no values, but a text must have those words too.
/// Otherwise `service:web env:prod` would erase all that says `prod`.
fn quoted(query: &Query, text: &str) -> Option<bool> {
    let of_part = |part| quoted(part, text);
    match query {
        Query::All(parts) => all_of(parts.iter(), text),
        Query::Any(parts) => parts.iter().filter_map(of_part).max(),
        Query::Not(part) | Query::Related(_, part) => of_part(part).map(|_| false),
        Query::Term(term) if !value_of(term).is_empty() => {
            quotes(text, term).then(|| is_value(term))
        }
        Query::Term(term) if names_a_service_or_level(term) => Some(false),
        // A lone `*` before the steps asks for nothing.
        Query::Term(term) => (term.field.iter().all(|it| has_word(text, it))).then_some(false),
    }
}

fn values_of(query: &Query) -> Vec<&Term> {
    match query {
        Query::All(parts) | Query::Any(parts) => parts.iter().flat_map(values_of).collect(),
        Query::Term(term) if is_value(term) => vec![term],
        Query::Term(_) | Query::Not(_) | Query::Related(..) => Vec::new(),
    }
}

fn names_a_service_or_level(term: &Term) -> bool {
    matches!(term.field.as_deref(), Some("service" | "level"))
}

fn is_value(term: &Term) -> bool {
    !names_a_service_or_level(term) && !value_of(term).is_empty()
}

/// Without the quotes or the stars around it.
fn value_of(term: &Term) -> String {
    let value = term.unquoted().map_or(term.value.clone(), |it| it.value);
    match term.form {
        Form::Word => value.trim_matches('*').into(),
        Form::Quoted | Form::Regex => value,
    }
}

fn pieces_of(value: &str, form: Form) -> Vec<&str> {
    match form {
        Form::Word => value.split('*').collect(),
        Form::Quoted | Form::Regex => vec![value],
    }
}

/// This and the next two take a `text` in lower case.
fn occurs(text: &str, term: &Term) -> bool {
    if term.field.as_deref() == Some(HAS) {
        return first_card(text).is_some();
    }
    let value = value_of(term).to_lowercase();
    let mut pieces = pieces_of(&value, term.form).into_iter();
    (pieces.try_fold(text, |rest, it| Some(rest.split_once(it)?.1))).is_some()
}

fn quotes(text: &str, term: &Term) -> bool {
    match term.field.as_deref() {
        Some(ANYWHERE | HAS) => occurs(text, term),
        _ => has_word(text, &value_of(term)),
    }
}

fn has_word(text: &str, word: &str) -> bool {
    let word = word.to_lowercase();
    text.match_indices(&word).any(|(at, _)| {
        let (before, after) = (&text[..at], &text[at + word.len()..]);
        (before.ends_with("\\n") || !before.ends_with(char::is_alphanumeric))
            && !after.starts_with(char::is_alphanumeric)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn purge(query: &str) -> Search {
        Search::compile(Signal::Logs, query).unwrap()
    }

    /// The texts that it erases, those that it only reports, and those that it ignores.
    #[track_caller]
    fn check(search: Search, erased: &[&str], reported: &[&str], others: &[&str]) {
        for (texts, expected) in [
            (erased, [true; 2]),
            (reported, [false, true]),
            (others, [false; 2]),
        ] {
            for text in texts {
                let found = [search.is_quoted_by(text), search.has_a_value_in(text)];
                assert_eq!(found, expected, "{text}");
            }
        }
    }

    #[test]
    fn a_text_is_erased_for_all_the_values_and_reported_for_any() {
        check(purge("user:alice"), &["Alice"], &["malice"], &["user"]);
        check(purge("user:'alice'"), &["alice"], &[], &[]);
        check(purge("user:(ann OR bob)"), &["ann", "bob"], &[], &["cy"]);
        check(purge("ann env:prod"), &["prod ann"], &["prod", "ann"], &[]);
        check(
            purge("a1 | where u:(b1 OR c1)"),
            &["a1 b1"],
            &["a1", "b1 c1"],
            &[],
        );
        check(purge("* | parse json | where u:ann"), &["ann"], &[], &[]);
        check(purge("41*11"), &["41*11"], &["4100011"], &["1141"]);
    }

    #[test]
    fn any_card_number_is_a_value_of_the_term_for_them() {
        let others = ["card", "4111111111111112"];
        check(
            purge("stratum.has:card"),
            &["pan=4111111111111111"],
            &[],
            &others,
        );
        let cards = ["web 4111 1111 1111 1111", "378282246310005"];
        check(
            purge("service:web stratum.has:card"),
            &cards[..1],
            &cards[1..],
            &["web"],
        );
    }

    #[test]
    fn the_shape_of_a_value_does_not_matter() {
        for other in ["web-7d9f8c6b5-x2x4z", "4111111111111111", "ann@example.com"] {
            let search = purge(&format!("alice key:{other}"));
            check(search, &[&format!("alice {other}")], &[other], &[]);
        }
    }

    #[test]
    fn services_levels_and_what_is_ruled_out_are_no_values() {
        check(
            purge("service:web level:error ann"),
            &["web error ann"],
            &["ann", "web ann", "error ann"],
            &["web error"],
        );
        check(
            purge("ann -level:debug"),
            &["ann debug"],
            &["ann"],
            &["debug"],
        );
        check(purge("service:web level:error"), &[], &[], &["web error"]);
        check(purge("password:*"), &[], &[], &["password"]);
        check(
            purge("password:* env:prod"),
            &["password prod"],
            &["prod"],
            &[],
        );
        check(purge("prod -bob"), &["prod bob"], &["prod"], &["bob"]);
        check(
            purge(r"/\d{4}/ env:prod"),
            &[r"/\d{4}/ prod"],
            &["4111 prod"],
            &["4111"],
        );
    }

    #[test]
    fn anywhere_widens_only_terms_without_a_field() {
        check(purge("4111"), &["pan=4111"], &["pan%3D4111"], &[]);
        let widened = purge("4111 env:prod").anywhere().unwrap();
        check(widened, &["pan%3D4111 prod"], &["4111 products"], &[]);
        for query in ["service:web user.id:4111", "host:a -4111", "*:>5"] {
            assert!(purge(query).anywhere().is_none(), "{query}");
        }
    }
}
