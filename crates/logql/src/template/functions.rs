//! The functions that a template can call.
//!
//! Where one would fail in Loki, which then marks the line with an error, the query is refused.

use std::{borrow::Cow, ops::RangeInclusive};

use stratum_extract::RegexBudget;

use crate::{
    error::{Allowance, Check, Error, Result, unsupported},
    re2::{self, Regex},
};

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Value<'a> {
    Text(Cow<'a, str>),
    Truth(bool),
}

impl Value<'_> {
    pub fn printed(&self) -> &str {
        match self {
            Self::Text(text) => text,
            Self::Truth(true) => "true",
            Self::Truth(false) => "false",
        }
    }

    pub fn holds(&self) -> bool {
        match self {
            Self::Text(text) => !text.is_empty(),
            Self::Truth(truth) => *truth,
        }
    }
}

#[derive(Debug)]
pub(super) struct Function {
    name: String,
    /// Its first argument, if that is a regular expression.
    regex: Option<Regex>,
}

impl Function {
    /// How many arguments the function of this name takes.
    pub fn arity(name: &str) -> Result<RangeInclusive<usize>> {
        Ok(match name {
            "lower" | "upper" | "ToLower" | "ToUpper" | "trim" | "TrimSpace" | "urldecode"
            | "not" => 1..=1,
            "contains" | "hasPrefix" | "hasSuffix" | "trimPrefix" | "trimSuffix" | "default"
            | "ne" => 2..=2,
            "replace" | "regexReplaceAll" | "regexReplaceAllLiteral" => 3..=3,
            "and" | "or" | "printf" => 1..=usize::MAX,
            "eq" => 2..=usize::MAX,
            _ => return Err(unsupported(format!("`{name}` in a template"))),
        })
    }

    /// `first` is the first of its `count` arguments, if that is a constant.
    pub fn new(
        name: &str,
        first: Option<&str>,
        count: usize,
        regexes: &RegexBudget,
    ) -> Result<Self> {
        let constant = || {
            first.ok_or_else(|| unsupported(format!("`{name}` with a first argument that varies")))
        };
        if name == "printf" {
            formatted(constant()?, &vec![""; count - 1])?;
        }
        let regex = (name.starts_with("regex"))
            .then(|| Regex::for_groups(&re2::translate(constant()?)?, regexes));
        Ok(Self {
            name: name.to_owned(),
            regex: regex.transpose()?,
        })
    }

    pub fn call<'a>(
        &self,
        mut values: Vec<Value<'a>>,
        allowance: &mut Allowance,
        check: Check,
    ) -> Result<Value<'a>> {
        let name = self.name.as_str();
        match name {
            "not" => return Ok(Value::Truth(!values[0].holds())),
            "and" | "or" => {
                let deciding = values.iter().position(|it| it.holds() == (name == "or"));
                return Ok(values.swap_remove(deciding.unwrap_or(values.len() - 1)));
            }
            _ if values.iter().any(|it| matches!(it, Value::Truth(_))) => {
                return Err(unsupported(format!("`{name}` of true or false")));
            }
            _ => {}
        }
        let texts = Vec::from_iter(values.iter().map(Value::printed));
        let truth = |holds| Ok(Value::Truth(holds));
        let text = match (name, &texts[..], &self.regex) {
            ("eq", [first, others @ ..], _) => return truth(others.contains(first)),
            ("ne", [first, other], _) => return truth(first != other),
            ("contains", [part, text], _) => return truth(text.contains(part)),
            ("hasPrefix", [part, text], _) => return truth(text.starts_with(part)),
            ("hasSuffix", [part, text], _) => return truth(text.ends_with(part)),
            ("lower" | "ToLower", [text], _) => recased(text, char::to_lowercase),
            ("upper" | "ToUpper", [text], _) => recased(text, char::to_uppercase),
            ("trim" | "TrimSpace", [text], _) => text.trim().into(),
            ("trimPrefix", [part, text], _) => text.strip_prefix(part).unwrap_or(text).into(),
            ("trimSuffix", [part, text], _) => text.strip_suffix(part).unwrap_or(text).into(),
            ("default", &[text, ""] | &[_, text], _) => text.into(),
            ("urldecode", [text], _) => url_decoded(text).ok_or_else(|| {
                unsupported("`urldecode` of a text that is not URL-encoded UTF-8")
            })?,
            ("printf", [format, arguments @ ..], _) => formatted(format, arguments)?,
            ("replace", [old, new, text], _) => {
                allowance.spend(text.matches(old).count().saturating_mul(new.len()))?;
                text.replace(old, new)
            }
            (_, [_, text, template], Some(regex)) => {
                let (mut out, mut done) = (String::new(), 0);
                for groups in regex.groups(text, usize::MAX, check)? {
                    let whole = groups[0].clone().expect("a match has its first group");
                    let references = template.matches('$').count();
                    allowance.spend(references.saturating_mul(whole.len()) + template.len())?;
                    out += &text[done..whole.start];
                    match name {
                        "regexReplaceAll" => regex.expand(template, text, &groups, &mut out),
                        _ => out += template,
                    }
                    done = whole.end;
                }
                out + &text[done..]
            }
            _ => unreachable!("its arguments were counted when it was parsed"),
        };
        Ok(Value::Text(text.into()))
    }
}

/// Go maps each character to one, so `ß` stays as it is.
fn recased<I: ExactSizeIterator<Item = char>>(text: &str, map: fn(char) -> I) -> String {
    let one = |character| match map(character) {
        mut mapped if mapped.len() == 1 || character == 'İ' => mapped.next(),
        _ => Some(character),
    };
    text.chars().filter_map(one).collect()
}

fn url_decoded(text: &str) -> Option<String> {
    let (mut decoded, mut bytes) = (Vec::new(), text.bytes());
    while let Some(byte) = bytes.next() {
        let mut digit = || char::from(bytes.next()?).to_digit(16);
        decoded.push(match byte {
            b'+' => b' ',
            b'%' => (digit()? * 16 + digit()?) as u8,
            _ => byte,
        });
    }
    String::from_utf8(decoded).ok()
}

/// `%s`, `%v` and `%q`, one for each argument.
fn formatted(format: &str, arguments: &[&str]) -> Result<String> {
    let refusal = || unsupported("`printf` with other than one %s, %v or %q for each argument");
    let (mut out, mut characters, mut arguments) =
        (String::new(), format.chars(), arguments.iter());
    while let Some(character) = characters.next() {
        match (character == '%').then(|| characters.next()) {
            None | Some(Some('%')) => out.push(character),
            Some(Some('s' | 'v')) => out += arguments.next().ok_or_else(refusal)?,
            Some(Some('q')) => quote(arguments.next().ok_or_else(refusal)?, &mut out)?,
            Some(_) => return Err(refusal()),
        }
    }
    arguments.next().map_or(Ok(out), |_| Err(refusal()))
}

fn quote(text: &str, out: &mut String) -> Result<(), Error> {
    out.push('"');
    for character in text.chars() {
        match character {
            '"' | '\\' | '\n' | '\r' | '\t' => out.extend(character.escape_default()),
            _ if matches!(character, ' '..='~') || character.is_alphanumeric() => {
                out.push(character)
            }
            _ => {
                return Err(unsupported(
                    "`%q` of a control character or a symbol beyond ASCII",
                ));
            }
        }
    }
    out.push('"');
    Ok(())
}
