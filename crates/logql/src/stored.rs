//! The line and the labels of a stored log.
//!
//! | in LogQL | in a row |
//! |---|---|
//! | the line | [`PUSHED_LINE`], or else the body |
//! | stream labels | the resource's values that are not empty, and the service as `service_name` |
//! | structured metadata | the attributes, the ids and the scope, and the level as `detected_level` |
//!
//! A log that came by Loki's route also has attributes, ids and a host that were read from its line. They would be
//! no labels in Loki, so [`PUSHED_KEYS`] lists those that were sent.
//!
//! Nor would Loki have what Stratum adds to any other log: the fields and ids that `_types` marks as parsed, a uid, and
//! Stratum's own attributes. Those are [derived](Category::Derived). So is all the metadata of a log that came as a line,
//! since nothing but the line was sent.
//!
//! A key becomes a name by [`label_name`], so several keys can give one name. Then its first [spelling](spellings)
//! wins, or else the least key.

use std::{borrow::Cow, collections::BTreeSet};

use itertools::Itertools;
use stratum_format::{Additions, AttributeMap, Column, Fixed};
pub use stratum_model::{PUSHED_KEYS, PUSHED_LINE};

use crate::entry::{Category, EXTRACTED, Entry, label_name};

/// Is among those if the stream has the label `host.name`, which a node may also add by itself.
pub const PUSHED_HOST: &str = "@host.name";

/// Loaders and the supplied Collector give each log one.
const UID: &str = "log.record.uid";
const OWN_PREFIX: &str = "stratum.";

/// A resource's key that is longer gives no label, since summaries do not have it.
pub const STREAM_KEY_BYTES_MAX: usize = 255;

pub const SERVICE_NAME: &str = "service_name";
pub const DETECTED_LEVEL: &str = "detected_level";
/// The `detected_level` of a log that has no level.
pub const UNKNOWN_LEVEL: &str = "unknown";
/// The columns that are metadata under their own names, in a log that was not pushed.
pub const METADATA_COLUMNS: [Fixed; 6] = [
    Fixed::TraceId,
    Fixed::SpanId,
    Fixed::SeverityText,
    Fixed::SeverityNumber,
    Fixed::ScopeName,
    Fixed::ScopeVersion,
];

/// Those that tell which labels are derived. They are read only with all the attributes.
pub const PROVENANCE_COLUMNS: [Fixed; 3] = [Fixed::Types, Fixed::RecordName, Fixed::ObservedTime];
/// In `_name`, before the hash of a line that was sent.
const LINE_SIGN: &str = "~";

/// The `keys` of an entry's structured metadata, with commas between them.
pub fn pushed_keys<'a>(keys: impl Iterator<Item = &'a str>, has_host_name: bool) -> String {
    let listed = keys.sorted().dedup().map(listed_key);
    listed
        .chain(has_host_name.then_some(PUSHED_HOST.into()))
        .join(",")
}

/// A key as [`pushed_keys`] lists it.
pub fn listed_key(key: &str) -> Cow<'_, str> {
    match key.contains(['%', ',', '@']) {
        true => (key
            .replace('%', "%25")
            .replace(',', "%2C")
            .replace('@', "%40"))
        .into(),
        false => key.into(),
    }
}

/// Whether only the key that is written so gives this name. Other keys do not give the names that Loki and
/// Grafana make for themselves.
pub fn has_one_spelling(name: &str) -> bool {
    !name.contains('_')
        || name.starts_with("__")
        || [SERVICE_NAME, DETECTED_LEVEL, "trace_id", "span_id"].contains(&name)
}

/// The usual keys for a name: itself, and the same with dots.
pub fn spellings(name: &str) -> Vec<String> {
    let dotted = (!has_one_spelling(name)).then(|| name.replace('_', "."));
    [name.to_owned()].into_iter().chain(dotted).collect()
}

/// What some columns of one row have.
#[derive(Default, PartialEq)]
pub(crate) struct Cells<'a> {
    fixed: Vec<(Fixed, &'a str)>,
    resource: Vec<(&'a str, &'a str)>,
    attributes: Vec<(&'a str, &'a str)>,
}

impl<'a> Cells<'a> {
    pub fn clear(&mut self) {
        self.fixed.clear();
        self.resource.clear();
        self.attributes.clear();
    }

    /// `column` is not a whole map.
    pub fn add(&mut self, column: &'a Column, text: &'a str) {
        match column {
            // The rest is unique to the row, and would keep it from sharing its neighbour's result.
            Column::Fixed(Fixed::RecordName) => {
                let sign = if text.contains(LINE_SIGN) {
                    LINE_SIGN
                } else {
                    ""
                };
                self.fixed.push((Fixed::RecordName, sign));
            }
            Column::Fixed(column) => self.fixed.push((*column, text)),
            Column::Attribute(map, key) => self.add_pair(*map, key, text),
            Column::Whole(_) => unreachable!("a map is added pair by pair"),
        }
    }

    pub fn add_pair(&mut self, map: AttributeMap, key: &'a str, text: &'a str) {
        match map {
            AttributeMap::Resource if key == "host.name" => self.fixed.push((Fixed::Host, text)),
            AttributeMap::Resource => self.resource.push((key, text)),
            AttributeMap::Attributes => self.attributes.push((key, text)),
        }
    }

    /// It has only the labels with these `names`, if any are given.
    pub fn entry(&self, names: Option<&BTreeSet<String>>) -> Entry<'a> {
        let fixed = |column| Some(self.fixed.iter().find(|it| it.0 == column)?.1);
        let attribute = |key| Some(self.attributes.iter().find(|it| it.0 == key)?.1);
        let pushed = attribute(PUSHED_KEYS).map(|it| BTreeSet::from_iter(it.split(',')));
        let was_sent = |listed: &str| pushed.as_ref().is_none_or(|it| it.contains(listed));

        let mut entry = Entry::default();
        let line = attribute(PUSHED_LINE).or(fixed(Fixed::Body));
        entry.line = line.unwrap_or_default().into();

        let host = fixed(Fixed::Host).filter(|_| was_sent(PUSHED_HOST));
        let resource = (self.resource.iter().copied()).chain(host.map(|it| ("host.name", it)));
        let stream = named(
            resource.filter(|it| {
                !it.1.is_empty() && it.0 != SERVICE_NAME && it.0.len() <= STREAM_KEY_BYTES_MAX
            }),
            names,
        );
        let stream = stream.map(|(name, (_, value))| (name, value));
        let service = fixed(Fixed::Service).filter(|it| !it.is_empty());
        for (name, value) in stream.chain(service.map(|it| (SERVICE_NAME.into(), it))) {
            (entry.labels).insert(name, (Category::Stream, value.into()));
        }

        let attributes = (self.attributes.iter().copied()).filter(|it| {
            ![PUSHED_LINE, PUSHED_KEYS].contains(&it.0) && was_sent(&listed_key(it.0))
        });
        let types = fixed(Fixed::Types).unwrap_or_default();
        let added = self.added_keys(types);
        // A loader's line is named by its uid alone. So is an OTLP log without a time, but that has been observed.
        let was_a_line = pushed.is_none()
            && fixed(Fixed::RecordName).is_some_and(|name| {
                name == LINE_SIGN
                    || attribute(UID).is_some() && fixed(Fixed::ObservedTime).is_none()
            });
        let attributes = named(attributes, names).map(|(name, (key, value))| {
            let is_own = pushed.is_none() && (key == UID || key.starts_with(OWN_PREFIX));
            (name, value, is_own || added.contains(key))
        });
        let columns = METADATA_COLUMNS.into_iter().filter(|_| pushed.is_none());
        let columns = columns
            .filter_map(|it| Some((it.name().into(), fixed(it)?, Additions::have_id(types, it))));
        for (mut name, value, is_derived) in attributes.chain(columns) {
            if (entry.labels.get(&name)).is_some_and(|it| it.0 == Category::Stream) {
                name += EXTRACTED;
            }
            let category = match is_derived || was_a_line {
                true => Category::Derived,
                false => Category::Metadata,
            };
            (entry.labels.entry(name)).or_insert((category, value.into()));
        }
        let level = fixed(Fixed::Level).map_or(UNKNOWN_LEVEL.into(), |it| it.to_lowercase().into());
        (entry.labels).insert(DETECTED_LEVEL.into(), (Category::Metadata, level));
        entry
    }

    /// Those of the attributes that the node has parsed out of the body.
    fn added_keys(&self, types: &str) -> BTreeSet<&'a str> {
        if !Additions::are_among_attributes(types).any(|it| it) {
            return BTreeSet::new();
        }
        let keys = self.attributes.iter().map(|it| it.0).sorted_unstable();
        (keys.zip(Additions::are_among_attributes(types)))
            .filter_map(|(key, is_added)| is_added.then_some(key))
            .collect()
    }
}

/// Each name once, with the pair whose key wins it.
fn named<'a>(
    pairs: impl Iterator<Item = (&'a str, &'a str)>,
    names: Option<&BTreeSet<String>>,
) -> impl Iterator<Item = (Cow<'a, str>, (&'a str, &'a str))> {
    let ranked = pairs.filter_map(|(key, value)| {
        let name = label_name(key);
        let is_label = !name.is_empty()
            && name != DETECTED_LEVEL
            && (name == key || !has_one_spelling(&name))
            && names.is_none_or(|it| it.contains(&*name));
        let is_dotted = || {
            key.bytes()
                .eq(name.bytes().map(|it| if it == b'_' { b'.' } else { it }))
        };
        let rank = is_label.then(|| (name != key, !is_dotted(), key))?;
        Some((name, rank, value))
    });
    let winners = ranked.sorted().dedup_by(|one, other| one.0 == other.0);
    winners.map(|(name, (.., key), value)| (name, (key, value)))
}
