//! Makes JSON of what loggers write in its place.
//!
//! | written | by | becomes |
//! |---|---|---|
//! | a bare value such as `NaN`, `-Infinity`, `inf`, `000` or `-` | Python, `printf`, nginx | a string of that text |
//! | a control character within a string | whatever does not escape | its escape |
//! | an unknown escape such as `\x22` | nginx | a string of that text |
//! | a comma before a closing bracket | templates | nothing |
//! | half a surrogate pair | JavaScript and Java, when they cut a string | U+FFFD |

use std::{borrow::Cow, sync::LazyLock};

use regex::{Captures, Regex};
use serde::de::IgnoredAny;

/// A string, a bare value with the sign before it, or a comma that nothing follows.
static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s)(?<string>"(?:[^"\\]|\\.)*")|(?<sign>[:,\[]\s*)(?<bare>[-+.0-9A-Za-z]+)|,\s*(?<end>[}\]])"#)
        .expect("the pattern is valid")
});

static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
    let escapes = [
        r"\\u(?i:d[89ab][0-9a-f]{2})\\u(?i:d[c-f][0-9a-f]{2})",
        r"(?<half>\\u(?i:d[89a-f][0-9a-f]{2}))",
        r#"\\u[[:xdigit:]]{4}|\\["\\/bfnrt]"#,
        r"(?<raw>[\\\x00-\x1f])",
    ];
    Regex::new(&escapes.join("|")).expect("the pattern is valid")
});

/// The result may still be no JSON.
pub fn json(text: &str) -> Cow<'_, str> {
    TOKEN.replace_all(text, |token: &Captures| match token.name("bare") {
        Some(bare) if serde_json::from_str::<IgnoredAny>(bare.as_str()).is_err() => {
            format!("{}\"{}\"", &token["sign"], bare.as_str())
        }
        Some(_) => token[0].to_owned(),
        None if let Some(end) = token.name("end") => end.as_str().to_owned(),
        None => string(&token[0]).into_owned(),
    })
}

/// Of one string, with its quotation marks.
pub fn string(text: &str) -> Cow<'_, str> {
    ESCAPE.replace_all(text, |escape: &Captures| match escape.name("raw") {
        Some(raw) => format!("\\u{:04x}", raw.as_str().as_bytes()[0]),
        None if escape.name("half").is_some() => char::REPLACEMENT_CHARACTER.to_string(),
        None => escape[0].to_owned(),
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_what_is_no_json_changes() {
        let check = |written, expected| assert_eq!(super::json(written), expected);
        check(
            r#"{"a": NaN,"b":[-Infinity,1e999,inf],"c":"x: NaN","d":null,"e":-}"#,
            r#"{"a": "NaN","b":["-Infinity",1e999,"inf"],"c":"x: NaN","d":null,"e":"-"}"#,
        );
        check(
            "{\"a\":\"\\x22\t\\\\x\\\"\"}",
            r#"{"a":"\u005cx22\u0009\\x\""}"#,
        );
        check(r#"{"\ud83d":"\ud83d\ude00"}"#, r#"{"�":"\ud83d\ude00"}"#);
    }
}
