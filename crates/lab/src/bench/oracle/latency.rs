//! Checks approximate percentiles by counting the spans on either side of each.

use ahash::HashMap;

use super::check::{Bounds, Check, require, without_repeats};
use super::witness::Witness;
use crate::bench::answer::Label;
use crate::bench::group::Group;
use crate::bench::question::QUANTILES;
use crate::kestrel::Detail;

/// A percentile passes if a value within 1% of it has a rank within these shares of the right
/// one...
const VALUE_TOLERANCE: f64 = 0.01;
const RANK_TOLERANCES: [f64; QUANTILES.len()] = [0.005; QUANTILES.len()];
/// ...or these, which a t-digest keeps...
const LOOSE_RANK_TOLERANCES: [f64; QUANTILES.len()] = [0.02, 0.01, 0.005];
/// ...give or take this many spans, since estimators interpolate between neighbours.
const SPANS_TOLERANCE: f64 = 2.0;

pub fn of(
    by: Group,
    is_loose: bool,
    answered: &[(Label, [f64; QUANTILES.len()])],
) -> Result<Box<dyn Check>, String> {
    let tolerances = if is_loose {
        LOOSE_RANK_TOLERANCES
    } else {
        RANK_TOLERANCES
    };
    Ok(Box::new(Latency {
        by,
        tolerances,
        answered: without_repeats(answered.iter().copied())?,
        ranks: HashMap::default(),
    }))
}

struct Latency {
    by: Group,
    tolerances: [f64; QUANTILES.len()],
    answered: HashMap<Label, [f64; QUANTILES.len()]>,
    ranks: HashMap<u64, Ranks>,
}

#[derive(Default)]
struct Ranks {
    answered: Option<[f64; QUANTILES.len()]>,
    spans: Bounds,
    faster: [Bounds; QUANTILES.len()],
    no_slower: [Bounds; QUANTILES.len()],
}

impl Check for Latency {
    fn see(&mut self, witness: &Witness) {
        let Detail::Span { duration_ns, .. } = witness.record.detail else {
            return;
        };
        let key = witness.key(self.by);
        let ranks = self.ranks.entry(key).or_insert_with(|| {
            let answered = self
                .answered
                .get(&Label::new(&[self.by.name(key)]))
                .copied();
            Ranks {
                answered,
                ..Ranks::default()
            }
        });
        let (duration, presence) = (duration_ns as f64, witness.presence());
        ranks.spans.add(1, presence);
        for (at, value) in ranks.answered.into_iter().flatten().enumerate() {
            ranks.faster[at].add(
                (duration < value * (1.0 - VALUE_TOLERANCE)).into(),
                presence,
            );
            ranks.no_slower[at].add(
                (duration <= value * (1.0 + VALUE_TOLERANCE)).into(),
                presence,
            );
        }
    }

    fn verdict(&self) -> Result<(), String> {
        for (
            key,
            Ranks {
                answered,
                spans,
                faster,
                no_slower,
            },
        ) in &self.ranks
        {
            let name = self.by.name(*key).unwrap_or_default();
            let Some(values) = answered else {
                require(spans.least == 0, || format!("{name} is missing"))?;
                continue;
            };
            for (at, quantile) in QUANTILES.into_iter().enumerate() {
                let (faster, no_slower) = (faster[at], no_slower[at]);
                let rank_max =
                    (quantile + self.tolerances[at]) * spans.most as f64 + SPANS_TOLERANCE;
                let rank_min =
                    (quantile - self.tolerances[at]) * spans.least as f64 - SPANS_TOLERANCE;
                let is_in_range = no_slower.most > 0 && faster.least < spans.most;
                require(
                    is_in_range
                        && faster.least as f64 <= rank_max
                        && no_slower.most as f64 >= rank_min,
                    || {
                        format!(
                            "quantile {quantile} of {name} is not {}: {faster:?} of {spans:?} are faster",
                            values[at]
                        )
                    },
                )?;
            }
        }
        let explained = self
            .ranks
            .values()
            .filter(|ranks| ranks.answered.is_some())
            .count();
        require(explained == self.answered.len(), || {
            "a group has no spans".to_owned()
        })
    }
}
