//! The members of lists and maps, which are stored as JSON text.
//!
//! A *path* is keys joined by dots, and a key may have dots of its own. A list on the way, or at the
//! end, stands for each of its items, unless the next key is the number of one. A last key of `*`
//! stands for every value below. A string that is itself a list or a map in JSON counts as one too.
//!
//! ```text
//! {"items": [{"sku": "a"}, {"sku": "b"}], "user.roles": ["x", "y"]}
//!
//! items.sku     a, b
//! items.1.sku   b
//! user.roles    x, y
//! *             a, b, x, y
//! ```

use std::borrow::Cow;

use serde_json::{Deserializer, value::RawValue};
use stratum_model::{Nanos, NestedKeys, Value};

use crate::{json, quantity::unit_at_end, quoted::unquote};

/// The key that stands for every value below.
pub const EVERY_KEY: &str = "*";

/// Each level reads the rest of its text again, so this bounds the work. A span's events wrap the
/// deepest value that can be sent in three more levels.
const DEPTH_MAX: usize = Value::DEPTH_MAX + 4;

/// One member. It is no list, and not `null`.
#[derive(Clone, Debug)]
pub struct Member<'a> {
    json: Cow<'a, str>,
    /// The last on the way to it, if there is any.
    key: Option<Cow<'a, str>>,
}

impl<'a> Member<'a> {
    fn new(json: &'a str, key: Option<&Cow<'a, str>>) -> Self {
        Self {
            json: json.into(),
            key: key.cloned(),
        }
    }

    /// A string loses its quotes, and anything else stays as it was written.
    pub fn text(self) -> Cow<'a, str> {
        match self.json {
            Cow::Borrowed(json) => text_of(json),
            Cow::Owned(json) => text_of(&json).into_owned().into(),
        }
    }

    /// The unit that its key ends in. Without a key, that of the `whole` value.
    pub fn unit(&self, whole: impl Fn() -> Option<Nanos>) -> Option<Nanos> {
        self.key.as_deref().map_or_else(whole, unit_at_end)
    }

    /// Those of the list that it is the text of, if it is one.
    pub fn items(&self) -> Vec<Self> {
        match self
            .json
            .trim_end_matches(['"', ' ', '\\', 'n', 'r', 't'])
            .ends_with(']')
        {
            true => self.members_of_string("", 0),
            false => Vec::new(),
        }
    }

    fn members_of_string(&self, path: &str, depth: usize) -> Vec<Self> {
        let may_nest = |rest: &str| rest.trim_ascii_start().starts_with(['[', '{', '\\']);
        if !self.json.strip_prefix('"').is_some_and(may_nest) {
            return Vec::new();
        }
        let (text, mut found) = (text_of(&self.json), Vec::new());
        if let Some(json) = as_nested(&text) {
            collect(json, self.key.as_ref(), path, depth + 1, &mut found);
        }
        let owned = |it: Member| Self {
            json: it.json.into_owned().into(),
            key: it.key.map(|key| key.into_owned().into()),
        };
        found.into_iter().map(owned).collect()
    }

    /// What some members are as one value: the only one, or else a list of them.
    pub fn joined(members: &[Self]) -> Option<Cow<'a, str>> {
        let mut flat = Vec::new();
        for member in members {
            let items = member.items();
            flat.extend(items.is_empty().then(|| member.clone()));
            flat.extend(items);
        }
        if flat.len() < 2 {
            return flat.pop().map(Self::text);
        }
        let items = Vec::from_iter(flat.iter().map(|it| &*it.json));
        Some(format!("[{}]", items.join(",")).into())
    }
}

fn text_of(json: &str) -> Cow<'_, str> {
    match json.strip_prefix('"') {
        None => json.into(),
        Some(rest) if !rest.contains('\\') => rest[..rest.len() - 1].into(),
        Some(_) => unquote(json).unwrap_or_default().into(),
    }
}

/// Two values as one: either, if they are equal, and otherwise a list with the members of both.
pub fn union_of<'a>(first: &'a str, second: &str) -> Cow<'a, str> {
    let as_item = |text: &str| match text.starts_with('[') && !members_of_value(text, "").is_empty()
    {
        true => text.to_owned(),
        false => serde_json::Value::from(text).to_string(),
    };
    match first == second {
        true => first.into(),
        false => format!("[{},{}]", as_item(first), as_item(second)).into(),
    }
}

/// Those at `path` in an attribute's value. It has none unless all of it is a list or a map.
pub fn members_of_value<'a>(value: &'a str, path: &str) -> Vec<Member<'a>> {
    let mut found = Vec::new();
    if let Some(json) = as_nested(value) {
        collect(json, None, path, 0, &mut found);
    }
    found
}

/// The same in a line, which may have other text around its objects. The first that has any counts.
pub fn members_of_line<'a>(line: &'a str, path: &str) -> Vec<Member<'a>> {
    // Without escapes, a line has its keys as they are. That spares parsing most that lack one.
    let key = path.rsplit('.').next().unwrap_or(path);
    if key.starts_with(char::is_alphabetic) && !line.contains(key) && !line.contains('\\') {
        return Vec::new();
    }
    if path.is_empty() || as_nested(line).is_some() {
        return members_of_value(line, path);
    }
    let mut found = Vec::new();
    json::objects(line).any(|object| {
        collect(object.get(), None, path, 0, &mut found);
        !found.is_empty()
    });
    found
}

/// Shows `visit` every value in a list or a map that is neither, with its path after `name`. No path ends in
/// an empty key, so a map stands for its value under that.
pub fn for_each_leaf(name: &str, value: &str, visit: &mut impl FnMut(&str, Member)) {
    fn descend(path: &str, json: &str, depth: usize, visit: &mut impl FnMut(&str, Member)) {
        match json.as_bytes()[0] {
            _ if depth > DEPTH_MAX => {}
            b'n' => {}
            b'[' => children(json).for_each(|item| descend(path, item, depth + 1, visit)),
            b'{' => entries(json).for_each(|(key, value)| match key.is_empty() {
                true => visit(path, Member::new(json, None)),
                false => descend(&format!("{path}.{key}"), value, depth + 1, visit),
            }),
            _ => visit(path, Member::new(json, None)),
        }
    }
    if let Some(json) = as_nested(value) {
        descend(name, json, 0, visit);
    }
}

fn as_nested(text: &str) -> Option<&str> {
    let text = Some(text).filter(|it| NestedKeys::is_nested(it.as_bytes()))?;
    serde_json::from_str(text).ok().map(RawValue::get)
}

/// `json` is valid. An empty `path` has been followed to its end.
fn collect<'a>(
    json: &'a str,
    key: Option<&Cow<'a, str>>,
    path: &str,
    depth: usize,
    found: &mut Vec<Member<'a>>,
) {
    let mut descend = |json, key: Option<&_>, path| collect(json, key, path, depth + 1, found);
    match json.as_bytes()[0] {
        _ if depth > DEPTH_MAX => {}
        b'n' => {}
        b'[' => {
            let (first, rest) = path.split_once('.').unwrap_or((path, ""));
            match first.parse().ok().and_then(|at| children(json).nth(at)) {
                Some(item) => descend(item, key, rest),
                None => children(json).for_each(|item| descend(item, key, path)),
            }
        }
        b'{' if !path.is_empty() => {
            for (key, value) in entries(json) {
                match path.strip_prefix(&*key) {
                    _ if path == EVERY_KEY => descend(value, Some(&key), path),
                    Some("") => descend(value, Some(&key), ""),
                    Some(rest) if rest.starts_with('.') => descend(value, Some(&key), &rest[1..]),
                    _ => {}
                }
            }
        }
        _ if path.is_empty() => found.push(Member::new(json, key)),
        _ => {
            let leaf = Member::new(json, key);
            found.extend(leaf.members_of_string(path, depth));
            found.extend((path == EVERY_KEY).then_some(leaf));
        }
    }
}

/// The items of a valid list, or the keys and values of a valid map in turn.
fn children(json: &str) -> impl Iterator<Item = &str> {
    // Every walk comes here once for each level, at which it reads the rest of its text again.
    stratum_memory::checkpoint();
    let mut rest = &json[1..json.len() - 1];
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches([',', ':', ' ', '\t', '\n', '\r']);
        let mut values = Deserializer::from_str(rest).into_iter::<&RawValue>();
        let child = values.next()?.ok()?.get();
        rest = &rest[child.len()..];
        Some(child)
    })
}

fn entries(map: &str) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
    let mut children = children(map);
    std::iter::from_fn(move || Some((text_of(children.next()?), children.next()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn check(value: &str, path: &str, expected: &[&str]) {
        let texts = members_of_value(value, path).into_iter().map(Member::text);
        assert_eq!(Vec::from_iter(texts), expected);
    }

    #[test]
    fn a_query_can_be_stopped_within_one_value() {
        let meter = stratum_memory::Meter::with_limit(usize::MAX);
        let mut has_ended = false;
        let work = || {
            meter.stop(stratum_memory::Stopped::Abandoned);
            members_of_value("[[[1]]]", "");
            has_ended = true;
        };
        assert!(meter.run(work).is_err() && !has_ended);
    }

    #[test]
    fn dots_lead_into_maps_and_lists_stand_for_their_items() {
        let order = r#" {"items": [{"sku": "a"}, {"sku": ["b\"", null]}], "user.id": 7, "user": {"id":8}} "#;
        check(order, "items.sku", &["a", "b\""]);
        check(order, "items.1.sku.0", &["b\""]);
        check(order, "user.id", &["7", "8"]);
        check(order, "user", &[r#"{"id":8}"#]);
        check(order, "*", &["a", "b\"", "7", "8"]);
        check(order, "items.*", &["a", "b\""]);
        for absent in ["item", "items.sku.x", "user.id.x", "items.2"] {
            check(order, absent, &[]);
        }
        check("[1.50, [true], [], {}]", "", &["1.50", "true", "{}"]);
        check(r#"[{"404": 3}]"#, "404", &["3"]);
        check(r#"{"\u00e9": "\ud83d"}"#, "é", &["\u{fffd}"]);
    }

    #[test]
    fn only_a_whole_list_or_map_has_members() {
        for text in ["a", "\"a\"", "[main]", "[1] and more", "[1,", ""] {
            check(text, "", &[]);
        }
        let line = r#"[main] {"b": 1} {"a": [2, 3]} {"a": 4}"#;
        assert_eq!(
            Member::joined(&members_of_line(line, "a")).unwrap(),
            "[2,3]"
        );
    }

    #[test]
    fn depth_is_bounded() {
        let nested = |depth| format!("{}1{}", "[".repeat(depth), "]".repeat(depth));
        check(&nested(Value::DEPTH_MAX + 3), "", &["1"]);
        check(&nested(100_000), "", &[]);
    }
}
