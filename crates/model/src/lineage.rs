//! Where a data file's rows came from. Each file holds this, so that a lost catalog can be rebuilt.

use std::sync::Arc;

use bytes::Bytes;
use stratum_wire::{convert, message};

use crate::{Entry, ObjectName, ServiceRange, TimeRange};

/// A merged file names so many ancestors at most, which take 10 bytes each.
const ANCESTORS_MAX: u64 = 2048;
/// That of a small merge names this many, and one more for every `ROWS_PER_ANCESTOR`.
const ANCESTORS_MIN: u64 = 512;
const ROWS_PER_ANCESTOR: u64 = 16;
/// The rest of an [`Ancestors`] takes as much room as so many names.
const GROUP_OVERHEAD: usize = 3;

/// What a data file says of its own making. It is written before the commit, and so cannot say
/// whether that succeeded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    /// For a merged file: all the inputs of its merge, whose other outputs have some of their rows.
    pub inputs: Vec<ObjectName>,
    /// For a flushed file: the earlier files of its batch, whose commits were refused.
    pub replaces: Vec<ObjectName>,
    /// For a flushed file: the ids of its requests and blocks, and the rows under each. It is an
    /// encoded `stratum_dedup::FileIds`.
    pub ids: Bytes,
    /// For a merged file: how many rows the inputs had, less any that were purged. Early files say 0.
    pub input_rows: u64,
    /// For a merged file: the times of which it has every row of the inputs that is of its `class`.
    /// `None` if it has only a range of the services, and in early files.
    pub window: Option<TimeRange>,
    /// In place of `window`, for a file that has every such row only of these services.
    pub divided_window: Option<(TimeRange, ServiceRange)>,
    /// Stands for a rule by service and severity that all its rows meet. 0 if there is none.
    pub class: u64,
    /// For a merged file: some of the files that the inputs were made from, nearest first. They tie it
    /// to those when an input is gone, as it is from a copy of a running store.
    pub ancestors: Vec<Ancestors>,
}
message!(Lineage { 1 inputs, 2 replaces, 3 ids, 20 input_rows, 21 window, 22 ancestors, 23 class, 24 divided_window });

/// One input of a merge has every row of these `files` that lies within `times` and `services`, and is of the
/// [`Lineage::class`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ancestors {
    /// Its place among the [`Lineage::inputs`].
    pub input: u32,
    pub times: TimeRange,
    /// `None` stands for all. It is [exact](ServiceRange::exact).
    pub services: Option<ServiceRange>,
    /// By their [`ObjectName::unique`].
    pub files: Vec<u64>,
}

/// A release that knows nothing of `services` must not see the files to which they apply.
struct StoredAncestors {
    input: u32,
    times: TimeRange,
    files: Vec<u64>,
    of_services: Option<(ServiceRange, Vec<u64>)>,
}
message!(StoredAncestors { 1 input, 2 times, 3 files, 4 of_services });
convert!(
    Ancestors as StoredAncestors,
    |it| StoredAncestors {
        input: it.input,
        times: it.times,
        files: it
            .services
            .as_ref()
            .map_or_else(|| it.files.clone(), |_| Vec::new()),
        of_services: it
            .services
            .clone()
            .map(|services| (services, it.files.clone())),
    },
    |stored| {
        let (services, files) = stored.of_services.unzip();
        Ok(Ancestors {
            input: stored.input,
            times: stored.times,
            services,
            files: files.unwrap_or(stored.files),
        })
    }
);

impl Ancestors {
    /// The part of it within those of `outer`, if there is any.
    fn within(&self, outer: &Self) -> Option<Self> {
        let services = match (&self.services, &outer.services) {
            (Some(own), Some(outer)) => Some(own.intersection(outer)?),
            (own, outer) => own.as_ref().or(outer.as_ref()).cloned(),
        };
        Some(Self {
            input: outer.input,
            times: self.times.intersection(outer.times),
            services,
            files: self.files.clone(),
        })
    }

    /// The room that it takes beside its files, in their names.
    fn overhead(&self) -> usize {
        let names = self.services.iter().flat_map(ServiceRange::bounds);
        GROUP_OVERHEAD + names.map(|it| it.len() / 10 + 1).sum::<usize>()
    }
}

impl Lineage {
    pub fn of_merge<'a>(inputs: impl IntoIterator<Item = &'a Arc<Entry>>) -> Self {
        let mut lineage = Self::default();
        for input in inputs {
            lineage.inputs.push(input.object.clone());
            lineage.input_rows += input.rows;
        }
        lineage
    }

    /// Learns the ancestors from the lineages of the inputs, which come in their order.
    pub fn with_ancestors(mut self, inputs: &[Self]) -> Self {
        let class = inputs.first().map_or(0, |it| it.class);
        if inputs.iter().all(|it| it.class == class) {
            self.class = class;
        }
        let mut distant = Vec::new();
        for (lineage, input) in inputs.iter().zip(0..) {
            // Otherwise another input may have rows that equal those which this one left out.
            let is_alike = [0, self.class].contains(&lineage.class);
            let (divided, services) = lineage.divided_window.clone().unzip();
            let Some(times) = lineage.window.or(divided).filter(|_| is_alike) else {
                continue;
            };
            let files = lineage.inputs.iter().map(|it| it.unique).collect();
            let near = self.ancestors.push_mut(Ancestors {
                input,
                times,
                services,
                files,
            });
            distant.extend(lineage.ancestors.iter().filter_map(|it| it.within(near)));
        }
        self.ancestors.append(&mut distant);
        self
    }

    /// That of one output of this merge, whose rows lie within `times`. It has all those of the `window`,
    /// or with `services` all that are of those too.
    pub fn of_output(
        &self,
        times: TimeRange,
        window: Option<TimeRange>,
        services: Option<ServiceRange>,
    ) -> Self {
        let mut room =
            ANCESTORS_MAX.min(ANCESTORS_MIN + self.input_rows / ROWS_PER_ANCESTOR) as usize;
        let ancestors = self.ancestors.iter();
        let ancestors = ancestors.filter(|it| !it.times.intersection(times).is_empty());
        let ancestors = ancestors.filter(|it| {
            let both = it.services.as_ref().zip(services.as_ref());
            both.is_none_or(|(theirs, own)| theirs.may_overlap(own))
        });
        let ancestors = ancestors.map_while(|it| {
            room = room.checked_sub(it.overhead()).filter(|it| *it > 0)?;
            let files = it.files[..room.min(it.files.len())].to_vec();
            room -= files.len();
            let services = it.services.clone();
            Some(Ancestors {
                services,
                files,
                ..*it
            })
        });
        Self {
            inputs: self.inputs.clone(),
            input_rows: self.input_rows,
            window: window.filter(|_| services.is_none()),
            divided_window: window.zip(services.clone()),
            class: self.class,
            ancestors: ancestors.collect(),
            ..Self::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_that_other_rules_selected_pass_on_no_ancestors() {
        let passing_on = |classes: &[u64]| {
            let input = |&class| Lineage {
                window: Some(TimeRange::ALL),
                class,
                ..Lineage::default()
            };
            let inputs = Vec::from_iter(classes.iter().map(input));
            let lineage = Lineage::default().with_ancestors(&inputs);
            let inputs = lineage.ancestors.iter().map(|it| it.input);
            (lineage.class, Vec::from_iter(inputs))
        };
        assert_eq!(passing_on(&[7, 7]), (7, vec![0, 1]));
        assert_eq!(passing_on(&[7, 8]), (0, vec![]));
        assert_eq!(passing_on(&[7, 0]), (0, vec![1]));
    }
}
