//! Finds a pair that was pasted from a log, such as `shard=3`, `path=/` or `error=""`.
//!
//! `has_token` looks from a text's first token to its last, so to it `error=""` is just `error`. It
//! still goes first, since files can be ruled out by it. A regular expression then checks the ends
//! too, in the forms that `has_token` would find: coloured, or escaped inside a JSON string.

use itertools::Itertools;
use stratum_model::token::Needle;
use stratum_plan::{Pattern, Predicate, Scalar};

/// Of a longer text only so much of each end is checked again, which keeps the expressions small.
const END_CHARACTERS: usize = 100;

/// Whether `text` has `pair`, in any case.
pub(crate) fn is_in(text: Scalar, pair: &str) -> Predicate {
    let has = |pattern| Predicate::Matches(text.clone(), pattern);
    Predicate::all(patterns(pair).into_iter().map(has))
}

/// A text has `pair` if it matches all of these.
pub(crate) fn patterns(pair: &str) -> Vec<Pattern> {
    let tokens = Needle::new(pair)
        .ok()
        .map(|_| Pattern::Tokens(pair.to_owned()));
    let whole = Vec::from_iter(pair.trim().chars());
    let length = match tokens {
        Some(_) => whole.len().min(END_CHARACTERS),
        None => whole.len(),
    };
    let is_punctuation = |end: Option<&char>| end.is_some_and(|it| !it.is_alphanumeric());
    let ends = [
        is_punctuation(whole.first()).then_some(&whole[..length]),
        is_punctuation(whole.last()).then_some(&whole[whole.len() - length..]),
    ];
    let ends = ends.into_iter().flatten().dedup();
    let regexes = ends.map(|end| Pattern::Regex(regex_of(end, length == whole.len())));
    tokens.into_iter().chain(regexes).collect()
}

/// Unless it `is_whole`, the piece may have been cut inside a token.
fn regex_of(piece: &[char], is_whole: bool) -> String {
    // The ends of a token must be its ends in the text too.
    let is_token = |end: Option<&char>| is_whole && end.is_some_and(char::is_ascii_alphanumeric);
    let readings = [(false, r"\x1b"), (true, r"\\u001b")].map(|(is_in_json, escape)| {
        let colour = format!(r"{escape}\[[0-9;:]*[a-z]");
        let mut regex = match (is_token(piece.first()), is_in_json) {
            (false, _) => String::new(),
            (true, false) => format!("(^|[^a-z0-9]|{colour})"),
            (true, true) => format!(r"([^a-z0-9]|\\[bfnrt]|\\u[0-9a-f]{{4}}|{colour})"),
        };
        for (at, &character) in piece.iter().enumerate() {
            // Loggers colour keys, values and punctuation apart.
            if at > 0 && !piece[at - 1..=at].iter().all(char::is_ascii_alphanumeric) {
                regex += &format!("({colour})*");
            }
            regex += &spell(character, is_in_json);
        }
        regex
    });
    let after = match is_token(piece.last()) {
        true => "([^a-z0-9]|$)",
        false => "",
    };
    format!("(?i)({}){after}", readings.join("|"))
}

fn spell(character: char, is_in_json: bool) -> String {
    let plain = regex::escape(character.encode_utf8(&mut [0; 4]));
    if !is_in_json || character.is_ascii_alphanumeric() || character == ' ' {
        return plain;
    }
    let short = match character {
        '"' | '\\' => format!(r"\\{plain}"),
        '/' => r"\\?/".to_owned(),
        '\n' => r"\\n".to_owned(),
        '\r' => r"\\r".to_owned(),
        '\t' => r"\\t".to_owned(),
        _ => plain,
    };
    match character.is_ascii() {
        // Gson writes `=` so, and .NET `"` and `+`.
        true => format!(r"({short}|\\u{:04x})", u32::from(character)),
        // A letter's other case has another number.
        false => format!(r"({short}|(\\u[0-9a-f]{{4}}){{{}}})", character.len_utf16()),
    }
}

#[cfg(test)]
mod tests {
    use regex::RegexBuilder;
    use stratum_plan::Fixed;

    use super::*;

    fn holds(predicate: &Predicate, text: &str) -> bool {
        match predicate {
            Predicate::And(parts) => parts.iter().all(|it| holds(it, text)),
            Predicate::Matches(_, Pattern::Tokens(needle)) => {
                Needle::new(needle).unwrap().is_in(text, &mut Vec::new())
            }
            Predicate::Matches(_, Pattern::Regex(regex)) => {
                let regex = RegexBuilder::new(regex).size_limit(1 << 20).build();
                regex.unwrap().is_match(text)
            }
            _ => unreachable!(),
        }
    }

    #[test]
    fn a_pair_is_found_however_it_is_coloured_or_escaped() {
        let long = format!("({})", "key=\"значение\", ".repeat(450));
        for (pair, text, expected) in [
            (
                "user=\"bob\"",
                "\x1b[36muser=\x1b[0m\"\x1b[1mbob\x1b[0m\"",
                true,
            ),
            ("(id=5)", "(\x1b[1mid\x1b[0m=5)", true),
            ("path=/tmp/", "\x1b[Kpath=/tmp/", true),
            ("path=/", r#"{"log":"\u001b[2mpath\u001b[0m=/"}"#, true),
            ("b=1&c=2/", r#"{"url":"/a?b\u003d1\u0026c\u003d2/"}"#, true),
            ("user=\"bob\"", r#"{"m":"user=\u0022bob\u0022"}"#, true),
            ("a=1\tb=[]", r#"{"m":"x\na=1\tb=[]"}"#, true),
            ("error=\"\"", r#"{"m":"error=\"\""}"#, true),
            ("error=\"\"", r#"{"m":"error=\"boom\""}"#, false),
            ("error=\"\"", r#"error="\"a\" is gone""#, false),
            ("error=\"\"", r#"error=boom myerror="""#, false),
            (&long, &long, true),
            (&long, &long[..long.len() - 1], false),
        ] {
            let predicate = is_in(Fixed::Body.into(), pair);
            assert_eq!(holds(&predicate, text), expected, "{pair} in {text:?}");
        }
    }
}
