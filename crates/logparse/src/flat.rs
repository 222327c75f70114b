//! The members of a line of JSON as a flat list, from which some are then taken for the row.

use std::collections::{HashMap, HashSet};

use serde_json::Value;

use crate::{limits::LINE_BYTES_MAX, members::Members, repair, text};

/// Deeper objects stay JSON.
pub const DEPTH_MAX: usize = 4;
/// Flattening repeats an object's key for each of its members. An object stays JSON if that would
/// bring a line's repetitions beyond this.
pub const REPEATED_BYTES_MAX: usize = LINE_BYTES_MAX;

/// So few are quicker to compare with each other than to hash.
const COMPARED_KEYS_MAX: usize = 48;

/// Every entry of journald's has these. It writes a field with a control character, such as a
/// colour's, as the list of its bytes.
const JOURNALD_KEYS: [&str; 2] = ["__CURSOR", "__REALTIME_TIMESTAMP"];

/// A list, an object, and a number that would not be shown as it was written, are their JSON text.
pub fn scalar(json: &str) -> Value {
    if let [b'"', inside @ .., b'"'] = json.as_bytes()
        && !inside.contains(&b'\\')
    {
        return json[1..=inside.len()].into();
    }
    let parsed = (!json.starts_with(['[', '{'])).then(|| serde_json::from_str(json).ok());
    match parsed.flatten() {
        Some(Value::Number(number)) if !number.is_u64() && number.to_string() != json => {
            json.into()
        }
        // A node shows `2.0` as `2`, and has its own way with exponents.
        Some(Value::Number(_)) if json.ends_with(".0") || json.contains('e') => json.into(),
        Some(value) => value,
        None if json.starts_with('"') => {
            serde_json::from_str(&repair::string(json)).unwrap_or_else(|_| json.into())
        }
        None => json.into(),
    }
}

/// In the order of the line, with nested keys joined by dots.
pub struct Flat(pub Vec<(String, Value)>, KeyFilter);

/// A Bloom filter of one word. Some 150 names are sought in each line, and nearly all are absent.
#[derive(Default)]
struct KeyFilter(u128);

impl KeyFilter {
    fn bit(key: &str) -> u128 {
        let ends = match key.as_bytes() {
            [first, .., last] => usize::from(*first) * 5 + usize::from(*last) * 17,
            _ => 0,
        };
        1 << ((ends + key.len() * 29) % 128)
    }

    fn insert(&mut self, key: &str) {
        self.0 |= Self::bit(key);
    }

    fn may_have(&self, key: &str) -> bool {
        self.0 & Self::bit(key) != 0
    }
}

impl Flat {
    /// `None` unless the line is an object, or would be but for what `repair` mends.
    pub fn of(line: &str) -> Option<Self> {
        // The items of a list may each have a line.
        let line = line.trim_ascii().trim_end_matches(',');
        if !(line.starts_with('{') && line.ends_with('}')) {
            return None;
        }
        Self::of_json(line).or_else(|| Self::of_json(&repair::json(line)))
    }

    fn of_json(line: &str) -> Option<Self> {
        let (mut flat, mut repeatable_bytes) = (
            Self(Vec::with_capacity(16), KeyFilter::default()),
            REPEATED_BYTES_MAX,
        );
        flat.flatten(
            "",
            serde_json::from_str(line).ok()?,
            1,
            &mut repeatable_bytes,
        );
        flat.0.iter().for_each(|(key, _)| flat.1.insert(key));
        Some(flat)
    }

    /// The whole members at the start of an object that goes on in the next line, as Elasticsearch's
    /// do if they have a stack trace.
    pub fn of_start(line: &str) -> Option<Self> {
        let (mut depth, mut is_quoted, mut is_escaped, mut end) = (0, false, false, None);
        for (index, byte) in line.starts_with('{').then(|| line.bytes().enumerate())? {
            match byte {
                _ if std::mem::take(&mut is_escaped) => {}
                b'\\' => is_escaped = true,
                b'"' => is_quoted = !is_quoted,
                _ if is_quoted => {}
                b'{' | b'[' => depth += 1,
                b'}' | b']' => depth -= 1,
                b',' if depth == 1 => end = Some(index),
                _ => {}
            }
        }
        Self::of(&format!("{}}}", &line[..end?]))
    }

    /// The first member of that name, and its place.
    pub fn get(&self, name: &str) -> Option<(usize, &Value)> {
        self.1.may_have(name).then_some(())?;
        let place = self.0.iter().position(|(key, _)| key == name)?;
        Some((place, &self.0[place].1))
    }

    fn flatten(
        &mut self,
        prefix: &str,
        object: Members,
        depth: usize,
        repeatable_bytes: &mut usize,
    ) {
        let is_journalds = (object.0.iter()).any(|(key, _)| JOURNALD_KEYS.contains(&&**key));
        for (key, value) in object.0 {
            let key = if prefix.is_empty() {
                key.into_owned()
            } else {
                [prefix, &key].concat()
            };
            let json = value.get();
            if depth < DEPTH_MAX
                && json.starts_with('{')
                && let Ok(inner) = serde_json::from_str::<Members>(json)
                && !inner.0.is_empty()
                && let Some(left) = repeatable_bytes.checked_sub((key.len() + 1) * inner.0.len())
            {
                *repeatable_bytes = left;
                self.flatten(&format!("{key}."), inner, depth + 1, repeatable_bytes);
            } else if is_journalds
                && json.starts_with('[')
                && let Ok(bytes) = serde_json::from_str::<Vec<u8>>(json)
            {
                self.0.push((key, text::of_bytes(&bytes).into()));
            } else if json != "null" {
                self.0.push((key, scalar(json)));
            }
        }
    }
}

/// Renames each of the `members` whose key `is_taken` by something outside them, as if it came
/// a second time.
pub fn rename_taken_keys(members: &mut [(String, Value)], is_taken: impl Fn(&str, &Value) -> bool) {
    let mut own: Option<HashSet<String>> = None;
    for place in 0..members.len() {
        let (key, value) = &members[place];
        if is_taken(key, value) {
            let own = own.get_or_insert_with(|| members.iter().map(|it| it.0.clone()).collect());
            let mut names = (2u64..).map(|count| format!("{key}_{count}"));
            let free = names.find(|it| !is_taken(it, value) && own.insert(it.clone()));
            members[place].0 = free.expect("only so many keys are taken");
        }
    }
}

/// The second `user.id` becomes `user.id_2`, since the server keeps one value for a key.
pub fn with_distinct_keys(mut members: Vec<(String, Value)>) -> Vec<(String, Value)> {
    let is_repeated = |at: usize| members[..at].iter().any(|it| it.0 == members[at].0);
    if members.len() <= COMPARED_KEYS_MAX && !(0..members.len()).any(is_repeated) {
        return members;
    }
    let mut taken: HashSet<_> = members.iter().map(|(key, _)| key.clone()).collect();
    if taken.len() < members.len() {
        let mut counts = HashMap::new();
        for (key, _) in &mut members {
            let count = counts.entry(key.clone()).or_insert(0);
            *count += 1;
            if *count > 1 {
                while !taken.insert(format!("{key}_{count}")) {
                    *count += 1;
                }
                *key = format!("{key}_{count}");
            }
        }
    }
    members
}
