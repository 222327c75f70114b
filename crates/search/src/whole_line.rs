//! A pasted line that is no valid query, such as one with `ruser= rhost=`, `init()` or `| INFO |`.
//!
//! It is found as one text, with the punctuation at its ends. Or else `-WARNING:` would find `WARNING`.
//! Whether a text is a line is decided on its raw words, so no mistake of the other reading can get in
//! the way. Filters of columns at its ends, and valid steps after it, keep their meaning.

use stratum_model::Signal;

use crate::{
    Mistake, Search,
    field::is_column,
    parser::{PROSE_WORDS_MIN, has_clock, parse, step_starts},
    spell::quote,
    syntax::{Form, Query},
};

/// Each costs a reading of the rest of the text.
const FALSE_STEPS_MAX: usize = 4;

/// The search for a text as one line. The text may as well be a query with a slip, and only a row
/// that has it can tell.
pub struct WholeLine {
    pub search: Search,
    /// What is reported if no row has the text.
    pub mistake: Mistake,
}

impl WholeLine {
    /// `None` unless `text` has a mark of a log's line. As a query, it has this `mistake`.
    pub fn of(signal: Signal, text: &str, mistake: &Mistake) -> Option<Self> {
        // What only begins like a step is more of the line, as in `| ERROR | limit exceeded`.
        let mut ends = step_starts(text).take(FALSE_STEPS_MAX).chain([text.len()]);
        let are_steps = |&end: &usize| Search::compile(signal, &text[end..]).is_ok();
        let (filter, steps) = text.split_at(ends.find(are_steps)?);
        let is_filter = |word: &&str| {
            let name = word.trim_start_matches('-').split_once(':');
            name.is_some_and(|it| is_column(it.0)) && Search::compile(signal, word).is_ok()
        };
        let mut line = filter.trim();
        let mut filters = Vec::new();
        while let Some(word) = line.split_whitespace().next().filter(is_filter) {
            line = line[word.len()..].trim_start();
            filters.push(word);
        }
        while let Some(word) = line.split_whitespace().next_back().filter(is_filter) {
            line = line[..line.len() - word.len()].trim_end();
            filters.push(word);
        }
        let is_timed = has_clock(line);
        let is_marked = |word: &str| {
            word.ends_with([',', ';', ':', ')', ']', '}'])
                || word.trim_start_matches('(').contains(['(', '[', '{'])
        };
        let mut words = line.split_whitespace();
        if !is_timed && words.clone().count() < PROSE_WORDS_MIN && !words.any(is_marked) {
            return None;
        }
        // What reads as a filter may be a part of the line, but for `service:`, as in a valid query.
        let (filters, line, whole) = (filters.join(" "), quote(line), quote(filter.trim()));
        let text = match (filters.is_empty(), filters.contains("service:")) {
            (true, _) => format!("{line} {steps}"),
            (false, true) => format!("{line} ({filters}) {steps}"),
            (false, false) => format!("{whole} OR {line} ({filters}) {steps}"),
        };
        let mut statement = parse(text.trim()).ok()?;
        keep_ends(&mut statement.filter);
        let mut search = Search::of(signal, text.trim(), statement).ok()?;
        search.line = Some(filter.trim().to_owned());
        let mut mistake = mistake.clone();
        if is_timed {
            mistake.message += ". Nor does a row in this range have the whole text as a line";
        }
        Some(Self { search, mistake })
    }

    /// The part of `text` that is read as a line, if any is.
    pub(crate) fn typed_in(signal: Signal, text: &str) -> Option<String> {
        let mistake = Search::compile(signal, text).err()?;
        Self::of(signal, text, &mistake)?.search.line
    }
}

/// Has each quoted text looked for with the punctuation at its ends.
fn keep_ends(query: &mut Query) {
    match query {
        Query::All(parts) | Query::Any(parts) => parts.iter_mut().for_each(keep_ends),
        Query::Term(term) if term.field.is_none() && term.form == Form::Quoted => {
            term.pasted = Some(term.value.clone());
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn read(text: &str) -> Search {
        let as_line = |it| WholeLine::of(Signal::Logs, text, &it).unwrap().search;
        Search::compile(Signal::Logs, text).unwrap_or_else(as_line)
    }

    #[test]
    fn a_narrowed_line_keeps_the_punctuation_at_its_ends() {
        for typed in [
            "called init() twice:",
            "service:cart [main] init() | limit 5",
        ] {
            let (search, term) = (read(typed), r#"pattern:"called <*>""#);
            let narrowed = read(&search.narrowed(term));
            let both = search.filtered(&[term.to_owned()]).unwrap();
            let parts = |it: &Search| {
                let text = it.predicate().to_string();
                text.split(" AND ")
                    .map(str::to_owned)
                    .sorted()
                    .collect_vec()
            };
            assert_eq!(parts(&narrowed), parts(&both), "{}", narrowed.text());
        }
    }
}
