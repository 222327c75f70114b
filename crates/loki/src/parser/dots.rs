//! Where the dot of a matcher's regular expression matches a line break.
//!
//! In a selector, `drop` and `keep` it always does. In a label filter it does not, unless Loki runs no expression at
//! all: it turns `.*`, `.+`, a text with `.*` around it, and choices among those into plain tests of the text.

use stratum_logql::Matcher;

/// Deeper groups are left to the expression.
const DEPTH_MAX: usize = 16;

/// A part of an expression that may be a plain test.
#[derive(PartialEq)]
enum Part {
    Text,
    /// `.*`
    Anything,
    /// `.+`
    Something,
    /// Each of at least two is a sequence.
    Choices(Vec<Vec<Part>>),
}

/// For a selector, `drop` or `keep`.
pub fn with_any_dot(mut matcher: Matcher) -> Matcher {
    // A list of texts stays one, for `re2::listed_texts`.
    if matcher.is_regex
        && matcher
            .value
            .replace(r"\\", "")
            .replace(r"\.", "")
            .contains('.')
    {
        matcher.value.insert_str(0, "(?s)");
    }
    matcher
}

pub fn of_label_filter(matcher: Matcher) -> Matcher {
    let mut rest = &*matcher.value;
    match choices(&mut rest, 0).is_some_and(|it| rest.is_empty() && are_plain(&it)) {
        true => with_any_dot(matcher),
        false => matcher,
    }
}

/// Up to a `)` or the end. `None` if it has anything but parts.
fn choices(rest: &mut &str, depth: usize) -> Option<Vec<Vec<Part>>> {
    let (mut all, mut parts) = (Vec::new(), Vec::new());
    while !rest.is_empty() && !rest.starts_with(')') {
        let mut accept = |symbols: &[&str]| {
            let after = symbols.iter().find_map(|it| rest.strip_prefix(*it));
            after.map(|it| *rest = it).is_some()
        };
        if accept(&["(?i)"]) {
        } else if accept(&["|"]) {
            all.push(std::mem::take(&mut parts));
        } else if accept(&[".*?", ".*"]) {
            parts.push(Part::Anything);
        } else if accept(&[".+?", ".+"]) {
            parts.push(Part::Something);
        } else if depth < DEPTH_MAX && accept(&["(?:", "(?i:", "("]) {
            let mut inner = choices(rest, depth + 1)?;
            *rest = rest.strip_prefix(')')?;
            match &mut inner[..] {
                [only] => parts.append(only),
                _ => parts.push(Part::Choices(inner)),
            }
        } else {
            let mut characters = rest.chars();
            match characters.next()? {
                '\\' => {
                    (characters.next()).filter(|it| !it.is_alphanumeric() || "nrt".contains(*it))
                }
                first => Some(first).filter(|it| !".+*?([{^$".contains(*it)),
            }?;
            *rest = characters.as_str();
            if parts.last() != Some(&Part::Text) {
                parts.push(Part::Text);
            }
        }
    }
    all.push(parts);
    Some(all)
}

fn are_plain(choices: &[Vec<Part>]) -> bool {
    choices.iter().all(|parts| match &parts[..] {
        [Part::Choices(inner)] => are_plain(inner),
        [] | [_] => true,
        [Part::Anything, rest @ ..] | rest => {
            parts.len() <= 3 && matches!(rest, [Part::Text, rest @ ..] if ends_a_text(rest))
        }
    })
}

/// Whether these only lengthen a text in some ways, or let anything follow it.
fn ends_a_text(parts: &[Part]) -> bool {
    match parts {
        [] | [Part::Anything] => true,
        [Part::Text, rest @ ..] => ends_a_text(rest),
        [Part::Choices(inner)] | [Part::Choices(inner), Part::Anything] => {
            inner.iter().all(|it| it.len() <= 3 && ends_a_text(it))
        }
        _ => false,
    }
}
