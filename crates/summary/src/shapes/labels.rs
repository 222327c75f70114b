//! A segment's attribute sets, or its streams.
//!
//! A *label* is a severity and a set of *pairs*, each a field with its value. A stream's has no
//! severity. Each pair is stored once, and a label lists their numbers.

use std::collections::HashMap;

use ahash::RandomState;
use bytes::Bytes;
use stratum_format::{Severity, derived::Damage};

use super::dictionary::Dictionary;
use crate::{
    Field, FieldValue,
    field::Pair,
    interner::{Interner, ranks},
    read::open_severity,
};

/// Where more attributes than this share a prefix, as `experiment.` may, their names are data. A
/// label then says only that it has one of them, or there would be a label for each name.
const NAMES_IN_FAMILY_MAX: usize = 256;
/// Projections without streams still tell these fields apart, if that makes few groups.
const GROUPING_NAMES: [&str; 2] = ["version", "environment"];
const GROUPS_MAX: usize = 8;

/// In order, without repeats.
pub(super) struct Labels {
    pairs: Dictionary,
    /// Each text is one byte, the severity.
    labels: Dictionary,
}

pub(super) struct StoredLabels {
    pairs: Vec<Bytes>,
    labels: Vec<Bytes>,
}

stratum_wire::message!(StoredLabels { 1 pairs, 2 labels });

/// What a query sees of a label.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Label {
    /// A log's level, or a span's status.
    pub severity: Severity,
    /// For each of the query's fields.
    pub values: Vec<FieldValue>,
}

stratum_wire::message!(Label { 1 severity, 2 values });

/// A segment's labels of one kind, reduced to a query's fields.
pub struct DistinctLabels {
    /// Without repeats.
    pub distinct: Vec<Label>,
    /// For each of the segment's, its place among those.
    pub places: Vec<u32>,
}

/// Labels in the order in which they came.
#[derive(Default)]
pub(crate) struct LabelsBuilder {
    pairs: Interner<u8>,
    /// The severity, and then the pairs.
    labels: Interner<u32>,
    scratch: Vec<u32>,
}

impl LabelsBuilder {
    /// Takes what [`Field::write`] wrote.
    pub fn pair(&mut self, text: &[u8]) -> u32 {
        self.pairs.intern(text)
    }

    pub fn label(&mut self, severity: u8, pairs: impl Iterator<Item = u32>) -> u32 {
        self.scratch.clear();
        self.scratch.push(severity.into());
        self.scratch.extend(pairs);
        self.labels.intern(&self.scratch)
    }

    /// The number here of each of them.
    pub(super) fn add(&mut self, other: &Labels) -> Vec<u32> {
        let pairs = Vec::from_iter(other.pairs.texts.iter().map(|text| self.pair(text)));
        let label = |(severity, own): (&[u8], &[u32])| {
            self.label(severity[0], own.iter().map(|&pair| pairs[pair as usize]))
        };
        other.labels.iter().map(label).collect()
    }

    /// Also gives the final number of each.
    pub(super) fn finish(self) -> (Labels, Vec<u32>) {
        let (pairs, pair_numbers) = self.fold_families();
        let (order, mut sorted_pairs) = (pairs.sorted(), Dictionary::default());
        for &pair in &order {
            sorted_pairs.push(pairs.get(pair), &[]);
        }
        let (pair_ranks, mut labels, mut own) = (ranks(&order), Interner::default(), Vec::new());
        let renumber = |label: &[u32]| {
            own.clear();
            own.extend(
                label[1..]
                    .iter()
                    .map(|&it| pair_ranks[pair_numbers[it as usize] as usize]),
            );
            own.sort_unstable();
            own.dedup();
            own.insert(0, label[0]);
            labels.intern(&own)
        };
        let mut numbers = Vec::from_iter(self.labels.iter().map(renumber));
        let (order, mut sorted) = (labels.sorted(), Dictionary::default());
        for label in order.iter().map(|&label| labels.get(label)) {
            sorted.push(&[label[0] as u8], &label[1..]);
        }
        let ranks = ranks(&order);
        numbers.iter_mut().for_each(|it| *it = ranks[*it as usize]);
        (
            Labels {
                pairs: sorted_pairs,
                labels: sorted,
            },
            numbers,
        )
    }

    /// The pairs, with each large family as one, and the new number of each.
    fn fold_families(&self) -> (Interner<u8>, Vec<u32>) {
        let pairs = Vec::from_iter(
            self.pairs
                .iter()
                .map(|text| Pair::read(text).expect("it was checked or made here")),
        );
        let (mut names, mut sizes) = (
            Interner::default(),
            HashMap::with_hasher(RandomState::new()),
        );
        for (pair, family) in pairs.iter().filter_map(|it| Some((it, it.family()?))) {
            let size: &mut usize = sizes.entry(family).or_default();
            *size += match pair.is_family() {
                true => NAMES_IN_FAMILY_MAX + 1,
                false => usize::from(names.len() == names.intern(pair.name)),
            };
        }
        let mut folded = Interner::default();
        let fold = |(text, pair): (&[u8], &Pair)| match pair
            .family()
            .filter(|family| sizes[family] > NAMES_IN_FAMILY_MAX)
        {
            Some(family) => folded.intern(&Pair::of_family(family)),
            None => folded.intern(text),
        };
        let numbers = self.pairs.iter().zip(&pairs).map(fold).collect();
        (folded, numbers)
    }
}

impl Labels {
    pub fn len(&self) -> u32 {
        self.labels.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.pairs.memory_bytes() + self.labels.memory_bytes()
    }

    pub fn encode(&self) -> StoredLabels {
        StoredLabels {
            pairs: self.pairs.encode(),
            labels: self.labels.encode(),
        }
    }

    pub fn decode(stored: &StoredLabels) -> Result<Self, Damage> {
        let (mut pairs, mut labels) = <(Dictionary, Dictionary)>::default();
        stored.pairs.iter().try_for_each(|it| pairs.append(it))?;
        stored.labels.iter().try_for_each(|it| labels.append(it))?;
        let is_sound = pairs.texts.iter().all(|text| Pair::read(text).is_some())
            && labels.numbers.items().iter().all(|&it| it < pairs.len())
            && (labels.texts.iter())
                .all(|text| matches!(text, &[it] if open_severity(it).is_some()));
        Damage::check(is_sound, "a label makes no sense")?;
        Ok(Self { pairs, labels })
    }

    /// For each attribute set, the group that it is in where attributes are left out.
    pub fn groups_by_severity(&self) -> Vec<u32> {
        self.labels.texts.iter().map(|it| it[0].into()).collect()
    }

    /// For each stream, the group that it is in where streams are left out.
    pub fn groups_by_version(&self) -> Vec<u32> {
        let is_grouping = |text| {
            let name = Pair::read(text).map_or(&[][..], |pair| pair.name);
            let name = String::from_utf8_lossy(name);
            GROUPING_NAMES.iter().any(|it| name.contains(it))
        };
        let (groups, places) =
            self.reduce(&Vec::from_iter(self.pairs.texts.iter().map(is_grouping)));
        match groups.len() as usize <= GROUPS_MAX {
            true => places,
            false => vec![0; places.len()],
        }
    }

    /// For labels that have one field each.
    pub fn first_values(&self) -> impl Iterator<Item = &[u8]> {
        let value = |pairs: &[u32]| Pair::read(self.pairs.texts.get(*pairs.first()?))?.value;
        (self.labels.numbers.iter()).map(move |pairs| value(pairs).unwrap_or_default())
    }

    pub fn distinct(&self, fields: &[Field]) -> DistinctLabels {
        let pair = |number: u32| Pair::read(self.pairs.texts.get(number)).expect("it was checked");
        let matters = |number| {
            let pair = pair(number);
            fields.iter().any(|field| pair.tells_of(field))
        };
        let (reduced, places) = self.reduce(&Vec::from_iter((0..self.pairs.len()).map(matters)));
        let label = |label: &[u32]| {
            let value = |field: &Field| {
                let pairs = label[1..].iter().map(|&it| pair(it));
                field.value_in(pairs.filter(|pair| pair.tells_of(field)))
            };
            Label {
                severity: open_severity(label[0] as u8).expect("it was checked").0,
                values: fields.iter().map(value).collect(),
            }
        };
        let distinct = reduced.iter().map(label).collect();
        DistinctLabels { distinct, places }
    }

    /// The labels with only some of their pairs, each after its severity, and the place of each.
    fn reduce(&self, is_kept: &[bool]) -> (Interner<u32>, Vec<u32>) {
        let (mut reduced, mut kept) = (Interner::default(), Vec::new());
        let place = |(severity, pairs): (&[u8], &[u32])| {
            kept.clear();
            kept.push(severity[0].into());
            kept.extend(pairs.iter().filter(|&&pair| is_kept[pair as usize]));
            reduced.intern(&kept)
        };
        let places = self.labels.iter().map(place).collect();
        (reduced, places)
    }
}
