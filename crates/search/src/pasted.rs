//! Finds a pair that was pasted from a log, such as `shard=3`, `path=/` or `error=""`.
//!
//! `has_token` looks from a text's first token to its last, so to it `error=""` is just `error`. It
//! still goes first, since files can be ruled out by it. A regular expression then checks the whole
//! pair, in the forms that `has_token` would find: coloured, or escaped inside a JSON string.

use itertools::Itertools;
use stratum_model::token::Needle;
use stratum_plan::{Pattern, Predicate, Scalar};

const COLOUR: &str = r"\x1b\[[0-9;:]*m";

/// Whether `text` has `pair`, in any case.
pub(crate) fn is_in(text: Scalar, pair: &str) -> Predicate {
    let has = |pattern| Predicate::Matches(text.clone(), pattern);
    let tokens = Needle::new(pair)
        .ok()
        .map(|_| Pattern::Tokens(pair.to_owned()));
    let whole = pair.trim();
    let is_bare = whole.trim_matches(|it: char| !it.is_alphanumeric()) == whole;
    let regex = (!is_bare).then(|| Pattern::Regex(regex_of(whole)));
    Predicate::all(tokens.into_iter().chain(regex).map(has))
}

fn regex_of(pair: &str) -> String {
    let readings = [false, true].map(|is_in_json| {
        String::from_iter(pair.chars().map(|character| spell(character, is_in_json)))
    });
    // The ends of a token must be its ends in the text too.
    let before = match pair.starts_with(|it: char| it.is_ascii_alphanumeric()) {
        true => format!(r"(^|[^a-z0-9]|\\[nrt]|{COLOUR})"),
        false => String::new(),
    };
    let after = match pair.ends_with(|it: char| it.is_ascii_alphanumeric()) {
        true => "([^a-z0-9]|$)",
        false => "",
    };
    format!("(?i){before}({}){after}", readings.iter().dedup().join("|"))
}

fn spell(character: char, is_in_json: bool) -> String {
    let plain = regex::escape(character.encode_utf8(&mut [0; 4]));
    match character {
        // Loggers colour a key apart from its value.
        '=' => format!("({COLOUR})*=({COLOUR})*"),
        ' ' => format!("({COLOUR})* ({COLOUR})*"),
        _ if !is_in_json => plain,
        '"' | '\\' => format!(r"\\{plain}"),
        '/' => r"\\?/".to_owned(),
        _ if !character.is_ascii() || "<>&'".contains(character) => {
            format!(r"({plain}|(\\u[0-9a-f]{{4}}){{{}}})", character.len_utf16())
        }
        _ => plain,
    }
}
