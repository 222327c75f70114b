//! A pasted line that is no valid query, such as one with `ruser= rhost=`, `init()` or `| INFO |`.
//!
//! It is found as if it had been typed in quotes. Whether a text is a line is decided on its raw
//! words, so no mistake of the other reading can get in the way. Filters of columns at its ends, and
//! steps after it, keep their meaning.

use stratum_model::Signal;

use crate::{
    Mistake, Search,
    field::is_column,
    parser::{PROSE_WORDS_MIN, first_step, has_clock},
    spell::quote,
};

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
        let (filter, steps) = text.split_at(first_step(text));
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
            word.ends_with([',', ';', ':'])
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
        let search = Search::compile(signal, text.trim()).ok()?;
        let mut mistake = mistake.clone();
        if is_timed {
            mistake.message += ". Nor does a row in this range have the whole text as a line";
        }
        Some(Self { search, mistake })
    }
}
