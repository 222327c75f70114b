//! Picks the blocks that a request must search, among those that the window holds of some files.

use std::sync::Arc;

use itertools::Itertools;
use stratum_format::{Key, KeyClass};
use stratum_window::{Block, Part};

use super::{
    WindowFile,
    build::Built,
    plan::{Job, WindowPlan},
    scope::Scope,
};
use crate::Scan;

/// A file's blocks that may have a matching row. `None` if it is left to be scanned.
pub(super) type Blocks = Option<Vec<Arc<Block>>>;

impl Scan {
    /// For each of `files`.
    pub(super) async fn held_blocks(&self, plan: &WindowPlan, files: &[WindowFile]) -> Vec<Blocks> {
        let (window, filter) = (&self.query.resources.window, &self.filter);
        let (table, services) = (
            (self.query.tenant.clone(), filter.signal),
            filter.services(),
        );
        let light = |place: usize| Scope::light(&files[place].file, &files[place].windows);
        let scoped = |places: &[usize], of_large| {
            let scoped = |&it: &usize| (&files[it].file, light(it).unwrap_or(of_large));
            Vec::from_iter(places.iter().map(scoped))
        };
        let may_match = |place: usize, built: &Built| {
            // Blocks of late rows are sooner searched than their footer.
            let services = services.as_deref().filter(|_| light(place).is_none());
            self.blocks_that_may_match(&files[place], built, services)
        };

        let (only_prunes, mut blocks) = (plan.job == Job::Prune, vec![None; files.len()]);
        let seeks_ids = filter.seeks_ids() && !filter.seeks_plain_words();
        let (by_ids, mut others): (Vec<_>, Vec<_>) =
            (0..files.len()).partition(|&it| only_prunes || seeks_ids && light(it).is_none());
        let waits = &self.query.account.waits;
        let filters = [Part::IdFilters].into();
        let found = window
            .get(&table, &filters, &scoped(&by_ids, Scope::Ids), waits)
            .await;
        for (place, built) in by_ids.into_iter().zip(found) {
            let candidates = built.as_ref().map(|it| (it, may_match(place, it)));
            match candidates {
                Some((built, all)) if all.iter().all(|it| self.lacks_ids(built, it)) => {
                    blocks[place] = Some(Vec::new());
                }
                Some((built, all)) if all.iter().all(|it| self.needs_ids(built, it)) => {}
                _ => others.extend((!only_prunes).then_some(place)),
            }
        }

        let parts = plan.parts[..].into();
        let found = window
            .get(&table, &parts, &scoped(&others, Scope::All), waits)
            .await;
        for (place, built) in others.into_iter().zip(found) {
            let has_parts = |block: &Arc<Block>| parts.iter().all(|it| block.has(it));
            let candidates = built.map(|it| may_match(place, &it));
            blocks[place] = candidates.filter(|all| all.iter().all(has_parts));
        }
        blocks
    }

    fn blocks_that_may_match(
        &self,
        asked: &WindowFile,
        Built { footer, blocks, .. }: &Built,
        services: Option<&[String]>,
    ) -> Vec<Arc<Block>> {
        let groups = services.map(|names| {
            let segments = |name: &String| footer.segments_of(name, self.filter.severities);
            let segments = names.iter().flat_map(segments);
            segments.map(|(group, _)| group).dedup().collect_vec()
        });
        let may_match = |block: &&Arc<Block>| {
            let has_group = |all: &Vec<_>| all.iter().any(|it| block.groups().contains(it));
            (asked.windows.iter()).any(|&times| block.times().overlaps(times))
                && groups.as_ref().is_none_or(has_group)
        };
        blocks.iter().filter(may_match).cloned().collect()
    }

    /// Whether its filters rule the block out.
    fn lacks_ids(&self, Built { footer, .. }: &Built, block: &Block) -> bool {
        block.has(&Part::IdFilters)
            && !(block.groups().zip(block.id_filters()))
                .any(|(group, it)| self.filter.may_match_bloom(footer, group, it.as_ref()))
    }

    /// Whether only its rows with certain ids can match, which are sooner read than given a field. But a
    /// pod's name passes for an id too, and filters know no resources.
    fn needs_ids(&self, Built { footer, .. }: &Built, block: &Block) -> bool {
        let is_no_id = |key: Key| !matches!(key.class(), KeyClass::Trace | KeyClass::Id);
        !(block.groups()).any(|group| self.filter.may_match_group_with(footer, group, is_no_id))
    }
}
