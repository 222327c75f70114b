//! The labels of a group, and how its values are spelled in them.

use serde_json::{Value, json};
use stratum_saved::Labels;
use stratum_search::GroupValue;

const VALUE_BYTES_MAX: usize = 256;
const EMPTY: &str = "(empty)";
/// A map's first node, which has room for eleven labels.
const LABELS_BYTES_MIN: usize = 11 * size_of::<[String; 2]>();

/// [`Labels`] by name, for a look-up that copies no text.
pub type BorrowedLabels<'a> = Vec<(&'a str, &'a str)>;

pub fn borrowed(labels: &Labels) -> BorrowedLabels<'_> {
    labels.iter().map(|it| (&**it.0, &**it.1)).collect()
}

pub fn owned(labels: &BorrowedLabels) -> Labels {
    labels.iter().map(|it| (it.0.into(), it.1.into())).collect()
}

/// What a label tells of the value that [`label_value`] was given.
pub fn value_of_label(label: Option<&String>) -> GroupValue<'_> {
    match label.map(|it| (it.as_str(), it.rsplit_once('…'))) {
        None => GroupValue::Absent,
        Some((EMPTY, _)) => GroupValue::Whole(""),
        Some((text, Some((start, _)))) if text.len() > VALUE_BYTES_MAX => {
            GroupValue::StartsWith(start)
        }
        Some((text, _)) if *text == *label_value(EMPTY) => GroupValue::Whole(EMPTY),
        Some((text, _)) => GroupValue::Whole(text),
    }
}

/// A field's value as a label's. No two are spelled alike: Alertmanager would take an empty one for an absent one,
/// and one that is cut, since a field may have a mebibyte, ends in its hash.
pub fn label_value(text: &str) -> Box<str> {
    if text.is_empty() {
        return EMPTY.into();
    }
    if text.len() <= VALUE_BYTES_MAX && text != EMPTY {
        return text.into();
    }
    let hash = blake3::hash(text.as_bytes()).to_hex();
    let start = &text[..text.floor_char_boundary(VALUE_BYTES_MAX)];
    format!("{start}…{}", &hash[..12]).into()
}

/// Stands for the labels of a group.
pub fn group_of(labels: &Labels) -> u64 {
    fingerprint(&json!(labels))
}

pub fn bytes_of(labels: &Labels) -> usize {
    let each = labels
        .iter()
        .map(|it| size_of::<[String; 2]>() + it.0.len() + it.1.len());
    LABELS_BYTES_MIN + each.sum::<usize>()
}

/// The same in every release, since it is stored.
pub fn fingerprint(value: &Value) -> u64 {
    let hash = blake3::hash(value.to_string().as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
