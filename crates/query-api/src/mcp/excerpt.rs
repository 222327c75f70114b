//! Cuts an answer to what a model can read.
//!
//! Invariant: whatever of an answer's list is left out or shortened, its `cut` says so.

use std::{collections::BTreeMap, fmt};

use itertools::Itertools;
use serde::{
    Deserializer, Serialize, Serializer,
    de::{IgnoredAny, SeqAccess, Visitor},
};
use serde_json::{Value, value::RawValue};

/// About 6,000 tokens.
pub(super) const LIST_BYTES_MAX: usize = 20_000;
/// The top of a stack trace fits.
pub(super) const TEXT_BYTES_MAX: usize = 1000;
/// Of a route's answer, what a reader needs beside its list. The rest is for drawing and paging.
const KEPT: [&str; 18] = [
    "columns",
    "units",
    "skipped",
    "total",
    "distinct",
    "from",
    "to",
    "start",
    "step_ms",
    "stale",
    "muted",
    "partial",
    "sampled",
    "only_commonest",
    "shortlist",
    "related",
    "starts_late",
    "left_out",
];

/// `answer` is a JSON object, whose member `list` is an array.
pub fn excerpt(answer: &[u8], list: &str) -> serde_json::Result<String> {
    let answer: BTreeMap<&str, &RawValue> = serde_json::from_slice(answer)?;
    let json_of = |name: &str| answer.get(name).map_or("null", |it| it.get());
    let says_something = |name: &&str| !["null", "false"].contains(&json_of(name));
    let mut told = Vec::new();
    for name in KEPT.into_iter().filter(says_something) {
        let value: Value = serde_json::from_str(json_of(name))?;
        if !(value.as_array()).is_some_and(|all| all.iter().all(Value::is_null)) {
            told.push((
                name.to_owned(),
                Exact::shortened(answer[name], value, &mut false)?,
            ));
        }
    }
    let first =
        serde_json::Deserializer::from_str(json_of(list)).deserialize_seq(First::default())?;
    let (shown, all) = (first.items.len(), first.items.len() + first.left_out);
    let has_more = ["next", "more"].iter().any(says_something)
        || json_of("distinct")
            .parse()
            .is_ok_and(|distinct: usize| distinct > all);
    let cuts = [
        serde_json::from_str(json_of("cut"))?,
        (shown < all).then(|| format!("Only the first {shown} of {all} {list} fit: ask for less.")),
        has_more.then(|| format!("There are more {list} than `limit`.")),
        (first.is_shortened)
            .then(|| format!("Texts that end in … are cut at {TEXT_BYTES_MAX} bytes.")),
    ];
    let cuts = Vec::from_iter(cuts.into_iter().flatten());
    if !cuts.is_empty() {
        told.push(("cut".to_owned(), Exact::Text(cuts.join(" "))));
    }
    told.push((list.to_owned(), Exact::List(first.items)));
    let told = Some(serde_json::to_string(&Exact::Object(told))?)
        .filter(|it| it.len() <= 2 * LIST_BYTES_MAX);
    told.ok_or_else(|| serde::de::Error::custom("the answer has too many columns"))
}

/// The start of a list. The rest is only counted, since as a tree it could take gigabytes.
#[derive(Default)]
struct First<'a> {
    items: Vec<Exact<'a>>,
    left_out: usize,
    is_shortened: bool,
}

impl<'de> Visitor<'de> for First<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<S: SeqAccess<'de>>(mut self, mut list: S) -> Result<Self, S::Error> {
        /// No stored record is longer, but a row that SQL makes may be.
        const ITEM_BYTES_MAX: usize = 2 << 20;
        let mut bytes = 0;
        while let Some(json) = list.next_element::<&RawValue>()? {
            let text = Some(json.get()).filter(|it| it.len() <= ITEM_BYTES_MAX);
            let (shape, mut is_shortened) = (text.and_then(|it| it.parse().ok()), false);
            let item = shape.and_then(|it| Exact::shortened(json, it, &mut is_shortened).ok());
            bytes += serde_json::to_string(&item).map_or(0, |it| it.len() + 1);
            let Some(item) = item.filter(|_| bytes <= LIST_BYTES_MAX) else {
                self.left_out = 1;
                while list.next_element::<IgnoredAny>()?.is_some() {
                    self.left_out += 1;
                }
                break;
            };
            self.is_shortened |= is_shortened;
            self.items.push(item);
        }
        Ok(self)
    }
}

/// JSON whose numbers are kept as their text. A [`Value`] would round them to a float's digits.
#[derive(Serialize)]
#[serde(untagged)]
enum Exact<'a> {
    Text(String),
    List(Vec<Self>),
    #[serde(serialize_with = "as_map")]
    Object(Vec<(String, Self)>),
    Other(&'a RawValue),
}

fn as_map<S: Serializer>(members: &[(String, Exact)], to: S) -> Result<S::Ok, S::Error> {
    to.collect_map(members.iter().map(|(name, value)| (name, value)))
}

impl<'a> Exact<'a> {
    /// Cuts long texts, and drops an object's nulls. `shape` is the same JSON, parsed.
    fn shortened(json: &'a RawValue, shape: Value, is_cut: &mut bool) -> serde_json::Result<Self> {
        Ok(match shape {
            Value::String(text) if text.len() > TEXT_BYTES_MAX => {
                *is_cut = true;
                Self::Text(format!(
                    "{}…",
                    &text[..text.floor_char_boundary(TEXT_BYTES_MAX)]
                ))
            }
            Value::Array(shapes) => {
                let items = serde_json::from_str::<Vec<_>>(json.get())?
                    .into_iter()
                    .zip(shapes);
                Self::List(
                    items
                        .map(|it| Self::shortened(it.0, it.1, is_cut))
                        .try_collect()?,
                )
            }
            Value::Object(shapes) => {
                let members: BTreeMap<String, &RawValue> = serde_json::from_str(json.get())?;
                let kept = shapes.into_iter().filter(|it| !it.1.is_null());
                let shortened = |(name, shape)| {
                    Self::shortened(members[&name], shape, is_cut).map(|it| (name, it))
                };
                Self::Object(kept.map(shortened).try_collect()?)
            }
            _ => Self::Other(json),
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn told(answer: Value) -> Value {
        let text = excerpt(answer.to_string().as_bytes(), "rows").unwrap();
        assert!(text.len() < LIST_BYTES_MAX + 500);
        text.parse().unwrap()
    }

    #[test]
    fn numbers_keep_every_digit() {
        let answer =
            r#"{"total":89014103211118510721,"rows":[[1234567890123456.78,{"b":1.10,"a":[2]}]]}"#;
        assert_eq!(excerpt(answer.as_bytes(), "rows").unwrap(), answer);
    }

    #[test]
    fn it_says_what_it_cuts() {
        let whole = json!({ "rows": [[1, null]], "stale": true, "partial": false, "next": null, "sql": "x" });
        assert_eq!(told(whole), json!({ "rows": [[1, null]], "stale": true }));
        for (answer, cut) in [
            (
                json!({ "rows": vec!["x".repeat(97); 300] }),
                "Only the first 200 of 300 rows fit",
            ),
            (
                json!({ "rows": [1], "next": "cursor" }),
                "There are more rows",
            ),
            (json!({ "rows": [1], "distinct": 2 }), "There are more rows"),
            (
                json!({ "rows": [{ "body": "€".repeat(400) }] }),
                "Texts that end in …",
            ),
            (
                json!({ "rows": [vec![0; 50_000], 1] }),
                "Only the first 0 of 2 rows fit",
            ),
        ] {
            assert!(
                told(answer)["cut"].as_str().unwrap().starts_with(cut),
                "{cut}"
            );
        }
    }
}
