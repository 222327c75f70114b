//! Checks counts, sums and distinct counts by group. All of them only grow as records arrive, so
//! each lies between its value over the certain records and its value over the possible ones.

use ahash::HashMap;

use super::check::{Bounds, Check, require, without_repeats};
use super::witness::Witness;
use crate::bench::answer::Label;
use crate::bench::group::Group;
use crate::bench::question::{Measure, Window};

/// No question groups by more.
const GROUPS_MAX: usize = 2;

pub fn of_groups(
    by: &[Group],
    measure: Measure,
    top: Option<usize>,
    answered: &[(Label, u64)],
) -> Result<Box<dyn Check>, String> {
    Ok(Box::new(Totals::new(by, measure, top, answered)?))
}

pub fn of_join(window: &Window, answered: &[(Label, u64)]) -> Result<Box<dyn Check>, String> {
    Ok(Box::new(Join {
        window: window.clone(),
        pairs: Totals::new(&[Group::Service], Measure::Count, None, answered)?,
    }))
}

struct Totals {
    by: Vec<Group>,
    measure: Measure,
    answered: HashMap<Label, u64>,
    /// The largest total that the answer may leave out: the last of a full top list, else none.
    omitted_max: u64,
    /// By group, and by value if distinct values are being counted.
    sums: HashMap<([u64; GROUPS_MAX], u64), Bounds>,
}

impl Totals {
    fn new(
        by: &[Group],
        measure: Measure,
        top: Option<usize>,
        answered: &[(Label, u64)],
    ) -> Result<Self, String> {
        if let Some(top) = top {
            let is_ranked = answered.len() <= top && answered.is_sorted_by(|a, b| a.1 >= b.1);
            require(is_ranked, || format!("this is not the top {top} in order"))?;
        }
        let omitted_max = top
            .and_then(|top| answered.get(top - 1))
            .map_or(0, |(_, total)| *total);
        let answered = without_repeats(answered.iter().copied())?;
        Ok(Self {
            by: by.into(),
            measure,
            answered,
            omitted_max,
            sums: HashMap::default(),
        })
    }

    fn keys(&self, witness: &Witness) -> [u64; GROUPS_MAX] {
        std::array::from_fn(|at| self.by.get(at).map_or(0, |group| witness.key(*group)))
    }

    fn sum(&mut self, witness: &Witness, distinct_value: u64) -> &mut Bounds {
        let keys = self.keys(witness);
        self.sums.entry((keys, distinct_value)).or_default()
    }

    /// Different keys can have one name: two services' loggers, for example.
    fn by_name(&self) -> HashMap<Vec<Option<String>>, Bounds> {
        let mut merged: HashMap<_, Bounds> = HashMap::default();
        for ((keys, value), bounds) in &self.sums {
            let names: Vec<_> = self
                .by
                .iter()
                .zip(keys)
                .map(|(group, key)| group.name(*key))
                .collect();
            merged.entry((names, value)).or_default().absorb(*bounds);
        }
        let mut totals: HashMap<_, Bounds> = HashMap::default();
        for ((names, _), Bounds { least, most }) in merged {
            let cap = if matches!(self.measure, Measure::Distinct(_)) {
                1
            } else {
                u64::MAX
            };
            totals.entry(names).or_default().absorb(Bounds {
                least: least.min(cap),
                most: most.min(cap),
            });
        }
        totals
    }
}

impl Check for Totals {
    fn see(&mut self, witness: &Witness) {
        let record = witness.record;
        let addend = match self.measure {
            Measure::Count => Some((0, 1)),
            Measure::Sum(attribute) => attribute.of(record).map(|amount| (0, amount)),
            Measure::Distinct(attribute) => attribute.of(record).map(|value| (value, 1)),
        };
        if let Some((distinct_value, amount)) = addend {
            self.sum(witness, distinct_value)
                .add(amount, witness.presence());
        }
    }

    fn verdict(&self) -> Result<(), String> {
        let mut unexplained = self.answered.len();
        for (names, bounds) in self.by_name() {
            let answered = self.answered.get(&Label::new(&names));
            let is_right = answered.map_or(bounds.least <= self.omitted_max, |total| {
                bounds.allow(*total)
            });
            require(is_right, || {
                format!("{names:?} has {answered:?}, not {bounds:?}")
            })?;
            unexplained -= usize::from(answered.is_some());
        }
        require(unexplained == 0, || {
            format!("{unexplained} of the groups have no records")
        })
    }
}

struct Join {
    window: Window,
    pairs: Totals,
}

impl Check for Join {
    fn see(&mut self, line: &Witness) {
        for span in line
            .trace()
            .filter(|span| self.window.contains(&span.record.time))
        {
            self.pairs
                .sum(&span, 0)
                .add(1, line.presence().min(span.presence()));
        }
    }

    fn verdict(&self) -> Result<(), String> {
        self.pairs.verdict()
    }
}
