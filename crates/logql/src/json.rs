//! The fields of a line of JSON. A number, a list or an object is given as it was written.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

use crate::{
    error::{Allowance, Error, Result},
    values::quoted,
};

/// Each level takes a frame of the stack.
const DEPTH_MAX: usize = 128;

/// One step into an object or a list.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Step<'a> {
    Key(Cow<'a, str>),
    Index(usize),
}

/// Such as `servers[0].name` or `headers["User-Agent"]`.
pub(crate) fn path(source: &str) -> Result<Vec<Step<'static>>> {
    fn step(text: &str, is_first: bool) -> Option<(Step<'static>, &str)> {
        if let Some(inner) = text.strip_prefix('[') {
            if let Some((key, rest)) = quoted(inner) {
                return Some((Step::Key(key.into()), rest.strip_prefix(']')?));
            }
            let (index, rest) = inner.split_once(']')?;
            return Some((Step::Index(index.parse().ok()?), rest));
        }
        let text = if is_first {
            text
        } else {
            text.strip_prefix('.')?
        };
        let end = text.find(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        let (key, rest) = text.split_at(end.unwrap_or(text.len()));
        (key.starts_with(|it: char| !it.is_ascii_digit()))
            .then(|| (Step::Key(key.to_owned().into()), rest))
    }
    let (mut steps, mut rest) = (Vec::new(), source.trim());
    while steps.is_empty() || !rest.is_empty() {
        let (next, after) = step(rest, steps.is_empty())
            .ok_or_else(|| Error::Invalid(format!("{source:?} is not a path into JSON")))?;
        steps.push(next);
        rest = after;
    }
    Ok(steps)
}

/// The first value at a path. The line may be broken after it.
pub(crate) fn at(line: &str, path: &[Step], allowance: &mut Allowance) -> Result<Option<String>> {
    let mut source = line;
    for (depth, step) in path.iter().enumerate() {
        allowance.spend(if depth == 0 { 0 } else { source.len() })?;
        match members(source).0.into_iter().find(|it| it.0 == *step) {
            Some((_, value)) => source = value,
            None => return Ok(None),
        }
    }
    allowance.spend(source.len())?;
    Ok(Some(text_of(source).into_owned()))
}

/// Visits each value that is not null and in no list, with its keys joined by `_`. Returns whether the line is
/// one object. If not, the values before the break have been visited.
pub(crate) fn for_each_field(
    line: &str,
    allowance: &mut Allowance,
    visit: &mut dyn FnMut(&str, &str),
) -> Result<bool> {
    match line.trim_ascii_start().starts_with('{') {
        true => walk(line, "", 0, allowance, visit),
        false => Ok(false),
    }
}

fn walk(
    object: &str,
    prefix: &str,
    depth: usize,
    allowance: &mut Allowance,
    visit: &mut dyn FnMut(&str, &str),
) -> Result<bool> {
    if depth > DEPTH_MAX {
        let message = "a line has objects over 128 deep: give `json` the paths that you need";
        return Err(Error::invalid(message));
    }
    let (members, is_whole) = members(object);
    for (step, source) in &members {
        let Step::Key(key) = step else { continue };
        let name: Cow<str> = match (prefix, key.trim()) {
            ("", name) | (name, "") => name.into(),
            (_, key) => format!("{prefix}_{key}").into(),
        };
        allowance.spend(name.len() + source.len())?;
        match source.as_bytes()[0] {
            b'{' => _ = walk(source, &name, depth + 1, allowance, visit)?,
            b'[' | b'n' => {}
            _ => visit(&name, &text_of(source)),
        }
    }
    Ok(is_whole)
}

/// Of a value's source. Loki has a space for what is not UTF-8.
fn text_of(source: &str) -> Cow<'_, str> {
    match source.as_bytes()[0] {
        b'n' => "".into(),
        b'"' if !source.contains(['\\', '\u{fffd}']) => source[1..source.len() - 1].into(),
        b'"' => (serde_json::from_str::<String>(source).unwrap_or_default())
            .replace('\u{fffd}', " ")
            .into(),
        _ => source.into(),
    }
}

/// Those of an object or a list, up to any break, and whether there was none.
fn members(source: &str) -> (Vec<(Step<'_>, &str)>, bool) {
    let (mut found, mut reader) = (Vec::new(), serde_json::Deserializer::from_str(source));
    let is_whole = reader.deserialize_any(Members(&mut found)).is_ok() && reader.end().is_ok();
    (found, is_whole)
}

struct Members<'f, 'a>(&'f mut Vec<(Step<'a>, &'a str)>);

#[derive(Deserialize)]
struct Key<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Visitor<'a> for Members<'_, 'a> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object or a list")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<(), A::Error> {
        while let Some((Key(key), value)) = object.next_entry::<Key, &RawValue>()? {
            self.0.push((Step::Key(key), value.get()));
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut list: A) -> Result<(), A::Error> {
        while let Some(value) = list.next_element::<&RawValue>()? {
            self.0.push((Step::Index(self.0.len()), value.get()));
        }
        Ok(())
    }
}
