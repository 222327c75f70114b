//! Sorts a segment's labels, templates and durations into the classes that a query tells apart.
//!
//! Two are of one class if they give each test the same truth, and the output the same values. So to
//! a search for one host there are two streams: that one, and all the others, which are unwanted.

use std::{collections::HashMap, sync::Arc};

use ahash::RandomState;
use itertools::Itertools;
use stratum_format::{Column, Fixed};
use stratum_plan::summaries::{Leaf, LeafKind};
use stratum_summary::{
    DistinctLabels, DurationBucket, FieldValue, Label, Segment, SegmentName, Truth, UNWANTED,
};

use super::{SummaryScan, patterns::Content, shapes::Shape};
use crate::{Result, aggregate::weighted::Weighted};

/// The class of each of some things, and one thing of each class.
pub(super) struct Classified<T> {
    pub classes: Vec<u32>,
    pub examples: Vec<T>,
}

/// A service, and the values of the query's fields in one of its streams.
pub(super) type Stream = (Arc<str>, Vec<FieldValue>);

/// An example of a class of durations.
#[derive(Clone, Copy, Default)]
pub(super) struct BucketClass {
    pub own: DurationBucket,
    /// The first that only a percentile could tell from it.
    pub alike: DurationBucket,
}

/// Where the fields are that a test reads, of those that a segment has at all.
#[derive(Clone, Copy, PartialEq)]
enum Side {
    Attributes,
    Stream,
    Both,
}

impl<T> Default for Classified<T> {
    fn default() -> Self {
        Self {
            classes: Vec::new(),
            examples: Vec::new(),
        }
    }
}

impl<T> Classified<T> {
    /// Each comes with what sets its class apart, or `None` if it is unwanted.
    fn new<K: Eq + std::hash::Hash>(things: impl Iterator<Item = (T, Option<K>)>) -> Self {
        let (mut all, mut known) = (Self::default(), HashMap::with_hasher(RandomState::new()));
        for (thing, key) in things {
            let next = all.examples.len() as u32;
            let class = key.map_or(UNWANTED, |key| *known.entry(key).or_insert(next));
            all.classes.push(class);
            if class as usize == all.examples.len() {
                all.examples.push(thing);
            }
        }
        all
    }
}

impl SummaryScan {
    /// The attribute sets, and the streams with their services.
    pub(super) fn classify_segment(
        &self,
        name: &SegmentName,
        segment: &Segment,
    ) -> Result<(Classified<Label>, Classified<Stream>)> {
        let attributes = segment.attributes(&self.plan.fields);
        let Some(service) = name.service() else {
            // They have no fields. Tests of the service and the status are left until they are together.
            let by_severity =
                self.shows_severity() || self.plan.leaves.iter().any(Leaf::is_of_label);
            let own = attributes
                .places
                .iter()
                .map(|&it| attributes.distinct[it as usize].clone());
            let own = own.map(|it| (it.clone(), Some(by_severity.then_some(it.severity))));
            let examples = Vec::from_iter(segment.services().map(|it| (it.into(), Vec::new())));
            let classes = (0..examples.len() as u32).collect();
            return Ok((Classified::new(own), Classified { classes, examples }));
        };
        let [attributes, Classified { classes, examples }] =
            self.classify_labels(service, [attributes, segment.streams(&self.plan.fields)])?;
        let service = Arc::<str>::from(service);
        let examples = examples
            .into_iter()
            .map(|it| (service.clone(), it.values))
            .collect();
        Ok((attributes, Classified { classes, examples }))
    }

    fn shows_severity(&self) -> bool {
        (self.aggregation).reads(Fixed::severity(self.scan.filter.signal))
    }

    fn classify_labels(
        &self,
        service: &str,
        labels: [DistinctLabels; 2],
    ) -> Result<[Classified<Label>; 2]> {
        let severity = Column::Fixed(Fixed::severity(self.scan.filter.signal));
        let side_of = |leaf: &Leaf| {
            let LeafKind::Fields(fields) = &leaf.kind else {
                return None;
            };
            let has_any = |label: &Label| {
                fields
                    .iter()
                    .any(|&it| label.values[it] != FieldValue::Null)
            };
            let [own, stream] = labels.each_ref().map(|it| it.distinct.iter().any(has_any));
            Some(
                match (
                    own || leaf.predicate.columns().any(|it| it == severity),
                    stream,
                ) {
                    (true, true) => Side::Both,
                    (false, true) => Side::Stream,
                    (_, false) => Side::Attributes,
                },
            )
        };
        let sides = Vec::from_iter(self.plan.leaves.iter().map(side_of));
        // A test of both sides can be judged only once they are together, and needs their values.
        let mut by_value = self.plan.output_fields.clone();
        for (leaf, side) in self.plan.leaves.iter().zip(&sides) {
            if let (LeafKind::Fields(fields), Some(Side::Both)) = (&leaf.kind, side) {
                by_value.extend(fields);
            }
        }
        let by_severity = self.shows_severity() || sides.contains(&Some(Side::Both));

        let classify = |DistinctLabels {
                            mut distinct,
                            places,
                        },
                        side: Side|
         -> Result<_> {
            let is_own = |leaf: &usize| sides[*leaf] == Some(side);
            let own = Vec::from_iter((0..sides.len()).filter(is_own));
            let truths = if own.is_empty() {
                Vec::new()
            } else {
                self.judge_labels(service, &distinct)?
            };
            // A busy service has thousands of streams in each segment, so their keys only borrow.
            let own_truths = (0..distinct.len()).cartesian_product(&own);
            let own_truths = Vec::from_iter(own_truths.map(|(at, &leaf)| truths[leaf][at]));
            let values = distinct.iter().cartesian_product(&by_value);
            let values = Vec::from_iter(values.map(|(label, &field)| &label.values[field]));
            let key = |(at, label): (usize, &Label)| {
                let of_leaf = |leaf| match is_own(&leaf) {
                    true => truths[leaf][at],
                    false => Truth::ANY,
                };
                let key = (
                    &own_truths[at * own.len()..][..own.len()],
                    &values[at * by_value.len()..][..by_value.len()],
                    by_severity.then_some(label.severity),
                );
                (at, self.plan.test.truth(&of_leaf).may_pass().then_some(key))
            };
            let all = Classified::new(distinct.iter().enumerate().map(key));
            let take = |at: usize| Label {
                severity: distinct[at].severity,
                values: std::mem::take(&mut distinct[at].values),
            };
            Ok(Classified {
                classes: places.iter().map(|&it| all.classes[it as usize]).collect(),
                examples: all.examples.into_iter().map(take).collect(),
            })
        };
        let [attributes, streams] = labels;
        Ok([
            classify(attributes, Side::Attributes)?,
            classify(streams, Side::Stream)?,
        ])
    }

    fn judge_labels(&self, service: &str, labels: &[Label]) -> Result<Vec<Vec<Truth>>> {
        let shape = |(at, label): (u32, &Label)| Shape {
            severity: label.severity,
            values: [at; 2],
            ..Shape::default()
        };
        let shapes = Vec::from_iter((0..).zip(labels).map(shape));
        let values = Vec::from_iter(labels.iter().map(|label| label.values.clone()));
        let columns = self.columns_of(&[service], &shapes, &values)?;
        self.judge_fields(
            &mut Weighted::new(columns, shapes.iter().map(|_| 1)),
            &shapes,
            &values,
        )
    }

    /// `truths` has those of the query's phrases and regexes, as bytes, for one template after another.
    pub(super) fn classify_templates(&self, truths: &[u8]) -> Classified<Content> {
        let (mut all, mut known) = (Classified::default(), Vec::<(&[u8], u32)>::new());
        for bytes in truths.chunks(self.plan.search_count()) {
            // There are few kinds, and neighbours are mostly alike.
            if let Some(at) = known.iter().position(|it| it.0.iter().eq(bytes)) {
                known.swap(0, at);
                all.classes.push(known[0].1);
                continue;
            }
            let truths = Vec::from_iter(bytes.iter().map(|&it| Truth::from_byte(it)));
            let of_leaf = |leaf: usize| {
                self.plan
                    .truth_of_search(leaf, &truths)
                    .unwrap_or(Truth::ANY)
            };
            let is_wanted = self.plan.test.truth(&of_leaf).may_pass();
            let class = if is_wanted {
                all.examples.len() as u32
            } else {
                UNWANTED
            };
            all.examples.extend(is_wanted.then(|| Content {
                searches: truths,
                ..Content::default()
            }));
            all.classes.push(class);
            known.push((bytes, class));
        }
        all
    }

    /// Every bucket that there is.
    pub(super) fn classify_buckets(&self) -> Classified<BucketClass> {
        let (mut firsts, mut last) = (Vec::<(Vec<_>, DurationBucket)>::new(), Vec::new());
        let key = |own: DurationBucket| {
            let of_leaf = |leaf: usize| match self.plan.leaves[leaf].kind {
                LeafKind::Duration(comparison, bound) => comparison.truth_within(own, bound),
                _ => Truth::ANY,
            };
            last.clear();
            last.extend((0..self.plan.leaves.len()).map(of_leaf));
            last.push(Some(own.middle().is_some()).into());
            let alike = match firsts.iter().rfind(|it| it.0 == last) {
                _ if self.plan.groups_by_duration => own,
                Some(&(_, first)) => first,
                None => {
                    firsts.push((last.clone(), own));
                    own
                }
            };
            let key = if self.plan.outputs_durations {
                own
            } else {
                alike
            };
            (
                BucketClass { own, alike },
                self.plan.test.truth(&of_leaf).may_pass().then_some(key),
            )
        };
        Classified::new(DurationBucket::all().map(key))
    }
}
