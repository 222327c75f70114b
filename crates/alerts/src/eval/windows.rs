//! Sets of a rule's windows, each known by its end.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stratum_model::Nanos;

/// Ranges of ends, in order and apart. One window is `end..end + every`, so that neighbours join.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Windows(Vec<Range<Nanos>>);

impl Windows {
    pub fn ranges(&self) -> impl Iterator<Item = Range<Nanos>> {
        self.0.iter().cloned()
    }

    /// Oldest first.
    pub fn ends(&self, every: Nanos) -> impl Iterator<Item = Nanos> {
        self.ranges().flat_map(move |it| it.step_by(every as usize))
    }

    pub fn contains(&self, end: Nanos) -> bool {
        let place = self.0.partition_point(|it| it.end <= end);
        self.0.get(place).is_some_and(|it| it.contains(&end))
    }

    pub fn insert(&mut self, new: Range<Nanos>) {
        if new.is_empty() {
            return;
        }
        let first = self.0.partition_point(|it| it.end < new.start);
        let touched = first..self.0.partition_point(|it| it.start <= new.end);
        let join = |all: Range<Nanos>, it: Range<_>| all.start.min(it.start)..all.end.max(it.end);
        let joined = self.0.drain(touched).fold(new, join);
        self.0.insert(first, joined);
    }

    pub fn remove(&mut self, gone: Range<Nanos>) {
        let around = |it: Range<Nanos>| {
            [
                it.start..it.end.min(gone.start),
                it.start.max(gone.end)..it.end,
            ]
        };
        self.0 = self
            .ranges()
            .flat_map(around)
            .filter(|it| !it.is_empty())
            .collect();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn windows_behave_as_a_set() {
        let mut dice = SmallRng::seed_from_u64(0);
        let (mut windows, mut model) = (Windows::default(), BTreeSet::new());
        for _ in 0..2000 {
            let start = dice.random_range(0..60);
            let range = start..start + dice.random_range(1..8);
            if dice.random() {
                windows.insert(range.clone());
                model.extend(range);
            } else {
                windows.remove(range.clone());
                model.retain(|it| !range.contains(it));
            }
            assert!(windows.ends(1).eq(model.iter().copied()));
            assert!((0..70).all(|it| windows.contains(it) == model.contains(&it)));
        }
    }
}
