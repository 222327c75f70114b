//! Finds the sound files whose rows a merged file has got by way of an input that is lost.

use std::{collections::HashMap, sync::Arc};

use itertools::Itertools;
use stratum_model::{Entry, Kind, Lineage, ObjectName};

use super::{FileInventory, Recovered, may_share_rows};

/// The files whose rows a plan keeps, in one file or another.
pub(super) struct Kin<'a> {
    by_unique: HashMap<u64, &'a Arc<Entry>>,
    lineages: HashMap<&'a ObjectName, &'a Lineage>,
}

impl<'a> Kin<'a> {
    /// The `listed` files of a checkpoint need not have been opened.
    pub fn among(
        listed: &'a [Recovered],
        inventory: &'a FileInventory,
        is_kept: impl Fn(&ObjectName) -> bool,
    ) -> Self {
        let opened = inventory.uploads.iter().map(|it| &it.entry);
        let files = opened.chain(listed.iter().map(|it| &it.entry));
        let files = files.filter(|it| it.object.kind == Kind::Data && is_kept(&it.object));
        let lineages = inventory.uploads.iter();
        Self {
            by_unique: files.map(|it| (it.object.unique, it)).collect(),
            lineages: lineages.map(|it| (&it.entry.object, &it.lineage)).collect(),
        }
    }

    /// Each is narrowed to the times and services of which the merge that made `file` had all its rows. No two share
    /// a row.
    pub fn ancestors(
        &self,
        file: &Entry,
        is_lost: impl Fn(&ObjectName) -> bool,
    ) -> Vec<Arc<Entry>> {
        let lineage = self.lineages[&file.object];
        let mut found = Vec::new();
        for group in &lineage.ancestors {
            let input = lineage.inputs.get(group.input as usize);
            let files = group.files.iter().filter_map(|it| self.by_unique.get(it));
            for ancestor in files.filter(|_| input.is_some_and(&is_lost)) {
                let times = ancestor.times.hull().intersection(group.times);
                let services = group.services.as_ref().unwrap_or(&ancestor.services);
                if !times.is_empty() && may_share_rows(file, ancestor) {
                    let narrowed = Entry {
                        times: times.into(),
                        services: services.clone(),
                        ..Entry::clone(ancestor)
                    };
                    found.push((group.input, &ancestor.services, Arc::new(narrowed)));
                }
            }
        }
        // The rows of one that was merged into another of them must not count twice.
        let merged = found.iter().filter_map(|(input, services, file)| {
            let lineage = self.lineages.get(&file.object);
            Some((
                input,
                lineage.filter(|it| !it.inputs.is_empty())?,
                services,
                file,
            ))
        });
        let merged = merged.collect_vec();
        let nearest = found.iter().filter(|(input, _, file)| {
            !merged.iter().any(|(other, lineage, services, later)| {
                input == *other
                    && later.times.hull().overlaps(file.times.hull())
                    && later.services.may_overlap(&file.services)
                    && services.may_overlap(&file.services)
                    && names(lineage, file)
            })
        });
        nearest.map(|it| it.2.clone()).collect()
    }
}

/// Whether `file` is an input, or an ancestor for any of its services.
fn names(lineage: &Lineage, file: &Entry) -> bool {
    let mut groups = lineage.ancestors.iter();
    lineage.inputs.contains(&file.object)
        || groups.any(|it| {
            (it.services.as_ref()).is_none_or(|it| it.may_overlap(&file.services))
                && it.files.contains(&file.object.unique)
        })
}
