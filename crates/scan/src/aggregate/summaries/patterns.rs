//! Tells templates apart by their patterns, for a request that groups by those or tests them.
//!
//! A pattern masks to itself. So it stands in for the bodies of its template, and the request's own
//! formulas are evaluated on it.

use std::sync::Arc;

use ahash::{HashMap, HashMapExt};
use arrow::compute::concat_batches;
use futures::future::try_join_all;
use itertools::Itertools;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, DictionaryArray, RecordBatch, StringViewArray,
    StringViewBuilder,
};
use arrow::datatypes::Int32Type;
use stratum_format::{Column, Fixed, derived::Damage};
use stratum_model::{Digest, Extent};
use stratum_plan::summaries::LeafKind;
use stratum_summary::{FieldValue, Segment, Truth, UNWANTED};

use super::{SummaryScan, classes::Classified, task::Source};
use crate::{QueryError, Result, aggregate::weighted::Weighted};

/// What a query knows of the bodies of one class of templates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Content {
    /// For each of its phrases and regexes.
    pub searches: Vec<Truth>,
    /// By leaf, for those that test the pattern.
    pub tests: Vec<Truth>,
    /// Only if the output reads it.
    pub pattern: Option<FieldValue>,
}

stratum_wire::message!(Content { 1 searches, 2 tests, 3 pattern });

impl SummaryScan {
    /// For each template at the extents: its pattern, and whether that is known.
    pub(super) async fn read_patterns(
        &self,
        source: &Source<'_>,
        extents: &[Extent],
    ) -> Result<RecordBatch> {
        let (query, entry) = (&self.scan.query, source.summary);
        let read = async {
            let mut blocks = Vec::new();
            for block in self.fetch_from(source, extents).await? {
                let (own, object) = (query.clone(), entry.object.clone());
                let mask = async move {
                    let _permit = own.cpu_permit().await;
                    patterns_of(&block).map_err(|damage| QueryError::from(damage.of(&object)))
                };
                blocks.push(query.account.run(mask));
            }
            let empty = patterns_batch(StringViewBuilder::new(), Vec::new());
            let all = try_join_all(blocks).await?;
            Ok(concat_batches(empty.schema_ref(), &all)?)
        };
        let key = Digest::of(("patterns", &entry.object, extents));
        Ok(self.scan.cached(key, read).await?.0)
    }

    /// Divides the classes of one segment's templates further. `patterns` are those of the templates.
    pub(super) fn classify_patterns(
        &self,
        by_searches: Classified<Content>,
        patterns: &RecordBatch,
    ) -> Result<Classified<Content>> {
        let (texts, known) = (
            patterns.column(0).as_string_view(),
            patterns.column(1).as_boolean(),
        );
        let bodies = vec![(Column::Fixed(Fixed::Body), patterns.column(0).clone())];
        let mut rows = Weighted::new(bodies, texts.iter().map(|_| 1));
        let mut verdicts = Vec::new();
        for (leaf, formula) in self.plan.leaves.iter().zip(&self.formulas) {
            let formula = formula
                .as_ref()
                .filter(|_| matches!(leaf.kind, LeafKind::Pattern));
            verdicts.push(
                formula
                    .map(|it| it.evaluate(&mut rows, &self.scan.query.interrupt))
                    .transpose()?,
            );
        }
        // Patterns that give the output the same values are of one class, such as all that a list lacks.
        let formulas = self.aggregation.input.formulas.iter();
        let outputs = formulas.filter(|it| it.columns.contains(&Column::Fixed(Fixed::Body)));
        let outputs: Vec<_> = outputs
            .map(|it| it.evaluate(&mut rows, &self.scan.query.interrupt))
            .try_collect()?;
        let (mut all, mut numbers) = (Classified::default(), HashMap::new());
        let mut tests = Vec::new();
        for (at, &class) in by_searches.classes.iter().enumerate() {
            let test = |verdicts: &Option<ArrayRef>| match verdicts {
                Some(all) if known.value(at) => {
                    all.is_valid(at).then(|| all.as_boolean().value(at)).into()
                }
                _ => Truth::ANY,
            };
            tests.clear();
            tests.extend(verdicts.iter().map(test));
            let values = outputs
                .iter()
                .map(|it| it.is_valid(at).then(|| it.as_string_view().value(at)));
            let key = (
                class,
                known.value(at),
                tests.clone(),
                Vec::from_iter(values),
            );
            let number = *numbers.entry(key).or_insert_with(|| {
                let Some(Content { searches, .. }) = by_searches.examples.get(class as usize)
                else {
                    return UNWANTED;
                };
                let of_leaf = |leaf: usize| {
                    self.plan
                        .truth_of_search(leaf, searches)
                        .unwrap_or(tests[leaf])
                };
                if !self.plan.test.truth(&of_leaf).may_pass() {
                    return UNWANTED;
                }
                let pattern = match (known.value(at), texts.is_valid(at)) {
                    (false, _) => FieldValue::Unknown,
                    (true, false) => FieldValue::Null,
                    (true, true) => FieldValue::Text(texts.value(at).to_owned()),
                };
                all.examples.push(Content {
                    searches: searches.clone(),
                    tests: tests.clone(),
                    pattern: self.plan.outputs_patterns.then_some(pattern),
                });
                all.examples.len() as u32 - 1
            });
            all.classes.push(number);
        }
        Ok(all)
    }
}

/// Of one block of templates.
fn patterns_of(block: &[u8]) -> Result<RecordBatch, Damage> {
    let (mut patterns, mut known) = (StringViewBuilder::new(), Vec::new());
    Segment::visit_patterns(block, |pattern| {
        known.push(pattern != FieldValue::Unknown);
        patterns.append_option(text_of(&pattern));
    })?;
    Ok(patterns_batch(patterns, known))
}

fn patterns_batch(mut patterns: StringViewBuilder, known: Vec<bool>) -> RecordBatch {
    let columns: [(_, ArrayRef, _); 2] = [
        ("patterns", Arc::new(patterns.finish()), true),
        ("known", Arc::new(BooleanArray::from(known)), false),
    ];
    RecordBatch::try_from_iter_with_nullable(columns).expect("they are of one length")
}

/// The stand-ins for the bodies of rows that have these places among the contents.
pub(super) fn body_column(
    contents: &[Content],
    places: impl Iterator<Item = u32>,
) -> (Column, ArrayRef) {
    let texts = StringViewArray::from_iter(contents.iter().map(|it| text_of(it.pattern.as_ref()?)));
    let places = places.map(|it| texts.is_valid(it as usize).then_some(it as i32));
    let bodies = DictionaryArray::<Int32Type>::new(places.collect(), Arc::new(texts));
    (Column::Fixed(Fixed::Body), Arc::new(bodies))
}

fn text_of(pattern: &FieldValue) -> Option<&str> {
    match pattern {
        FieldValue::Text(text) => Some(text),
        _ => None,
    }
}
