//! Regular expressions in RE2's syntax, which LogQL has, as the `regex` crate spells them.
//!
//! In RE2 `\d`, `\s`, `\w` and `\b` are ASCII. A brace that begins no count is a character, and so are `[`,
//! `&&`, `--` and `~~` within a class.

use std::{ops::Range, sync::Arc};

use stratum_extract::{CompiledRegex, RegexBudget, RegexUse};

use crate::error::{Check, Error, Result, unsupported};

/// RE2's.
const COUNT_MAX: u32 = 1000;

/// For a search anywhere in a text.
pub fn translate(source: &str) -> Result<String> {
    let invalid =
        |reason: &str| Error::Invalid(format!("the regular expression {source:?} {reason}"));
    let (mut rest, mut out, mut depth) = (source, String::new(), 0_usize);
    let mut follows_repetition = false;
    let tail = source.rsplit(":]").next().unwrap_or_default().len();
    while let Some(first) = take(&mut rest) {
        let count = (first == '{').then(|| count(rest)).flatten();
        let repeats = count.is_some() || matches!(first, '*' | '+' | '?');
        if repeats && follows_repetition {
            return Err(invalid("repeats a repetition"));
        }
        follows_repetition = repeats;
        match (first, count) {
            (_, Some((_, most))) if most > COUNT_MAX => {
                return Err(invalid("has a count over 1000"));
            }
            (_, Some((text, _))) => {
                out.extend(["{", text, "}"]);
                rest = &rest[text.len() + 1..];
            }
            ('\\', _) if let Some(quoted) = rest.strip_prefix('Q') => {
                let text;
                (text, rest) = quoted.split_once(r"\E").unwrap_or((quoted, ""));
                out += &escape(text);
            }
            ('\\', _) => out += &escaped(&mut rest, false)?,
            ('[', _) => class(&mut rest, tail, &mut out)?,
            ('(', _) => {
                depth += 1;
                out.push('(');
                if let Some(after) = rest.strip_prefix('?') {
                    let end = after.trim_start_matches(['i', 'm', 's', 'U', '-']);
                    if !end.starts_with([':', ')', 'P', '<']) {
                        return Err(invalid("has a group or a flag that RE2 lacks"));
                    }
                    out.push('?');
                    rest = after;
                }
            }
            (')', _) => {
                depth = (depth.checked_sub(1)).ok_or_else(|| invalid("has a stray `)`"))?;
                out.push(')');
            }
            ('{' | '}' | ']', _) => out.extend(['\\', first]),
            _ => out.push(first),
        }
        if let Some(after) = rest.strip_prefix('?').filter(|_| repeats) {
            out.push('?');
            rest = after;
        }
    }
    Ok(out)
}

/// For a match of a whole text.
pub fn translate_anchored(source: &str) -> Result<String> {
    Ok(format!("^(?:{})$", translate(source)?))
}

/// An expression that matches this text, in either syntax.
pub fn escape(text: &str) -> String {
    let mut out = String::new();
    for character in text.chars() {
        if r"\.+*?()|[]{}^$&-~".contains(character) {
            out.push('\\');
        }
        out.push(character);
    }
    out
}

/// The only texts that `source` matches whole, if it merely lists them, as a variable of Grafana does.
pub fn listed_texts(source: &str) -> Option<Vec<String>> {
    let inner = source.strip_prefix('(').and_then(|it| it.strip_suffix(')'));
    let (mut rest, mut texts) = (inner.unwrap_or(source), vec![String::new()]);
    while let Some(first) = take(&mut rest) {
        match first {
            '|' => texts.push(String::new()),
            '\\' => (texts.last_mut()?).push(take(&mut rest).filter(char::is_ascii_punctuation)?),
            _ if ".+*?()[]{}^$".contains(first) => return None,
            _ => texts.last_mut()?.push(first),
        }
    }
    Some(texts)
}

fn take(rest: &mut &str) -> Option<char> {
    let first = rest.chars().next()?;
    *rest = &rest[first.len_utf8()..];
    Some(first)
}

/// After a `{`: the text of a count such as `2,5`, and its greatest number.
fn count(rest: &str) -> Option<(&str, u32)> {
    let end = rest.find(|it: char| !it.is_ascii_digit() && it != ',')?;
    let text = Some(&rest[..end]).filter(|_| rest[end..].starts_with('}'))?;
    let (least, most) = text.split_once(',').unwrap_or((text, ""));
    let read = |digits: &str| match digits.as_bytes() {
        [] | [b'0', _, ..] => None,
        _ if digits.contains(',') => None,
        _ => Some(digits.parse().unwrap_or(u32::MAX)),
    };
    let most = if most.is_empty() { 0 } else { read(most)? };
    Some((text, read(least)?.max(most)))
}

/// What follows a backslash.
fn escaped(rest: &mut &str, is_in_class: bool) -> Result<String> {
    let first = take(rest).ok_or_else(|| Error::invalid("a regular expression ends with `\\`"))?;
    let class = |members| format!("[{}{members}]", if first.is_lowercase() { "" } else { "^" });
    Ok(match first {
        'd' | 'D' => class("0-9"),
        'w' | 'W' => class("0-9A-Za-z_"),
        's' | 'S' => class(r"\t\n\f\r "),
        'b' | 'B' if !is_in_class => format!(r"(?-u:\{first})"),
        'A' | 'z' if !is_in_class => format!(r"\{first}"),
        'a' | 'f' | 'n' | 'r' | 't' | 'v' => format!(r"\{first}"),
        'p' | 'P' | 'x' => {
            let length = match rest.starts_with('{') {
                true => rest.find('}').map(|it| it + 1),
                false => Some(if first == 'x' { 2 } else { 1 }),
            };
            let split = length.and_then(|it| rest.split_at_checked(it));
            let argument;
            (argument, *rest) = split.ok_or_else(|| Error::invalid("an escape is cut short"))?;
            format!(r"\{first}{argument}")
        }
        _ if first.is_ascii() && !first.is_ascii_alphanumeric() => escape(&first.to_string()),
        _ => return Err(unsupported(format!(r"`\{first}` in a regular expression"))),
    })
}

/// What follows a `[`. The last `tail` bytes have no `:]`, so a search for one never fails, and none is repeated.
fn class(rest: &mut &str, tail: usize, out: &mut String) -> Result<()> {
    out.push('[');
    if let Some(after) = rest.strip_prefix('^') {
        out.push('^');
        *rest = after;
    }
    let member = |rest: &mut &str| match take(rest) {
        Some('\\') => escaped(rest, true),
        Some(character) => Ok(escape(&character.to_string())),
        None => Err(Error::invalid("a regular expression lacks a `]`")),
    };
    loop {
        let named = rest.strip_prefix("[:").filter(|it| it.len() > tail);
        if let Some((name, after)) = named.and_then(|it| it.split_once(":]")) {
            let names = "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit";
            if !(names.split(' ')).any(|it| it == name.strip_prefix('^').unwrap_or(name)) {
                return Err(Error::Invalid(format!("[:{name:.40}:] is no class")));
            }
            out.extend(["[:", name, ":]"]);
            *rest = after;
        } else {
            let low = member(rest)?;
            *out += &low;
            let is_class = ["[", r"\p", r"\P"].iter().any(|it| low.starts_with(it));
            if let Some(after) = rest.strip_prefix('-')
                && !is_class
                && !after.starts_with(']')
            {
                *rest = after;
                out.extend(["-", &member(rest)?]);
            }
        }
        if let Some(after) = rest.strip_prefix(']') {
            out.push(']');
            *rest = after;
            return Ok(());
        }
    }
}

/// An expression that is ready to search with.
#[derive(Clone, Debug)]
pub struct Regex(Arc<CompiledRegex>);

/// Where each group of one match lies. The first is the whole match.
pub type Groups = Vec<Option<Range<usize>>>;

impl Regex {
    /// The expression has been [translated](translate).
    pub fn for_matching(translated: &str, budget: &RegexBudget) -> Result<Self> {
        Ok(Self(budget.compile(translated, RegexUse::Match)?))
    }

    /// Likewise, for one whose groups are wanted.
    pub fn for_groups(translated: &str, budget: &RegexBudget) -> Result<Self> {
        Ok(Self(budget.compile(translated, RegexUse::Capture)?))
    }

    pub fn is_match(&self, text: &str, check: Check) -> Result<bool> {
        self.0.is_match(text, check)
    }

    /// By the number of the group.
    pub fn names(&self) -> impl Iterator<Item = Option<&str>> {
        self.0.regex.group_info().all_names().map(|it| it.2)
    }

    /// Of the first matches that do not overlap, at most `limit`.
    pub fn groups(&self, text: &str, limit: usize, check: Check) -> Result<Vec<Groups>> {
        let regex = &self.0.regex;
        // A search for groups cannot be left half way.
        if !self.0.can_search(text.len()) {
            return match self.is_match(text, check)? {
                true => Err(Error::invalid(
                    "a line is too long for so large a regular expression",
                )),
                false => Ok(Vec::new()),
            };
        }
        let spelled = self.0.spell(text);
        let matches = regex.captures_iter(&*spelled).take(limit);
        matches
            .map(|found| check().map(|()| found.iter().map(|it| Some(it?.range())).collect()))
            .collect()
    }

    /// Appends `template`, in which `$1`, `${1}` and `$name` stand for the groups of a match in `text`.
    pub fn expand(&self, template: &str, text: &str, groups: &Groups, out: &mut String) {
        let mut rest = template;
        while let Some((before, after)) = rest.split_once('$') {
            *out += before;
            let inner = after.strip_prefix('{').unwrap_or(after);
            let end = inner.find(|it: char| !it.is_alphanumeric() && it != '_');
            let (name, following) = inner.split_at(end.unwrap_or(inner.len()));
            let following = match after.starts_with('{') {
                true => following.strip_prefix('}'),
                false => Some(following),
            };
            let Some(following) = following.filter(|_| !name.is_empty()) else {
                out.push('$');
                rest = after.strip_prefix('$').unwrap_or(after);
                continue;
            };
            let number = name
                .parse()
                .ok()
                .filter(|it: &usize| it.to_string() == name);
            let number = number.or_else(|| self.names().position(|it| it == Some(name)));
            *out += &text[number
                .and_then(|it| groups.get(it)?.clone())
                .unwrap_or(0..0)];
            rest = following;
        }
        *out += rest;
    }
}
