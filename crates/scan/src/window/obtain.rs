//! Gets the blocks that a request needs of some files, or decides to leave a file to be scanned.
//!
//! | a block that is missing, of | is built and waited for |
//! |---|---|
//! | late rows, or few rows in all | always |
//! | a flushed file | if queries keep asking for its parts |
//! | an older file | likewise, unless the request names its services: those are soon read from merged files |

use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use stratum_format::KeyClass;
use stratum_window::{Block, Part, Tokens};
use tokio::{task::JoinSet, time::Instant};

use super::{
    Priority, WindowFile,
    build::{Opened, Resident, Slot, Wanted},
    cache::LINGER,
    demand::TableName,
    plan::{Job, WindowPlan},
    priority::few_rows,
};
use crate::{Result, Scan, Threshold};

/// So many are built in about a round trip.
const FEW_ROWS: Threshold<u64> = Threshold::new(100_000);
/// What one request builds at a time. It keeps a few cores busy while other files are fetched.
const BUILT_ROWS_MAX: Threshold<u64> = Threshold::new(600_000);
const BUILT_FILES_MAX: usize = 256;

/// A file's blocks that may have a matching row. `None` if it is left to be scanned.
pub(super) type Blocks = Option<Vec<Arc<Block>>>;

struct Needs {
    scan: Scan,
    table: TableName,
    services: Option<Vec<String>>,
    only_prunes: bool,
    seeks_ids: bool,
    /// Whether a scan would cost it too little for its parts to be worth building, but of late rows.
    is_soon_scanned: bool,
    /// To answer for a file, and to rule it out by its ids.
    parts: [Arc<[Part]>; 2],
    /// By those, and by whether the rows are late: whether they are in demand. Asking notes that they are.
    are_in_demand: [[OnceLock<bool>; 2]; 2],
}

/// What is needed of one file.
struct Need<'a> {
    slots: Vec<&'a Arc<Slot>>,
    is_by_ids: bool,
    is_in_demand: bool,
}

impl Scan {
    /// For each of `files`.
    pub(super) async fn obtain_blocks(
        &self,
        plan: &WindowPlan,
        files: &[WindowFile],
    ) -> Result<Vec<Blocks>> {
        let (query, window) = (&self.query, &self.query.resources.window);
        let needs = Arc::new(Needs {
            scan: self.clone(),
            table: (query.tenant.clone(), self.request.signal),
            services: self.filter.services(),
            only_prunes: plan.job == Job::Prune,
            seeks_ids: self.filter.seeks_ids() && !self.filter.seeks_plain_words(),
            is_soon_scanned: plan.parts.contains(&Part::Words(Tokens::WithNumbers))
                && (plan.job == Job::Find || self.filter.services().is_some()),
            parts: [plan.parts[..].into(), [Part::IdFilters].into()],
            are_in_demand: Default::default(),
        });
        let (dictionaries, until) = (window.dictionaries(&needs.table), Instant::now() + LINGER);
        let (mut blocks, mut missing) = (vec![None; files.len()], Vec::new());
        for (place, asked) in files.iter().enumerate() {
            let Some(file) =
                window.resident(&asked.file, Priority::of(asked), &dictionaries, until)
            else {
                continue;
            };
            match file
                .opened()
                .and_then(|it| needs.held(it, &needs.of(asked, it)))
            {
                Some(held) => blocks[place] = held,
                None => missing.push((place, file)),
            }
        }

        let rows = |WindowFile { file, windows, .. }: &WindowFile| {
            few_rows(file, windows).unwrap_or(file.rows)
        };
        let are_few = missing.iter().map(|it| rows(&files[it.0])).sum::<u64>() <= FEW_ROWS.get();
        // Every request takes the newest first, so that they share each build.
        missing.sort_unstable_by_key(|&(place, _)| files[place].file.object.began);
        let (mut tasks, mut rows_in_hand) = (JoinSet::new(), 0);
        loop {
            while rows_in_hand < BUILT_ROWS_MAX.get()
                && tasks.len() < BUILT_FILES_MAX
                && let Some((place, file)) = missing.pop()
            {
                let (needs, asked) = (needs.clone(), files[place].clone());
                rows_in_hand += rows(&asked);
                let built = async move { Ok((place, needs.build(&asked, &file, are_few).await)) };
                query.account.spawn(&mut tasks, built);
            }
            let Some(outcome) = tasks.join_next().await else {
                return Ok(blocks);
            };
            let (place, built) = outcome??;
            rows_in_hand -= rows(&files[place]);
            blocks[place] = built;
        }
    }
}

impl Needs {
    fn of<'a>(&self, asked: &WindowFile, Opened { footer, slots, .. }: &'a Opened) -> Need<'a> {
        let (filter, priority) = (&self.scan.filter, Priority::of(asked));
        // Blocks of late rows are sooner searched than their footer.
        let services = self
            .services
            .as_ref()
            .filter(|_| priority != Priority::Late);
        let groups = services.map(|names| {
            let segments = names
                .iter()
                .flat_map(|it| footer.segments_of(it, filter.severities));
            segments.map(|(group, _)| group).dedup().collect_vec()
        });
        let may_match = |slot: &&Arc<Slot>| {
            (asked.windows.iter()).any(|&times| slot.times.overlaps(times))
                && (groups.as_ref()).is_none_or(|all| all.iter().any(|it| slot.groups.contains(it)))
        };
        let slots = slots.iter().filter(may_match).collect_vec();
        // A field of ids would take much memory. But a pod's name passes for an id too, and filters know no
        // resources.
        let needs_id = |group| {
            !filter.may_match_group_with(footer, group, |key| {
                !matches!(key.class(), KeyClass::Trace | KeyClass::Id)
            })
        };
        let is_by_ids = self.only_prunes
            || self.seeks_ids
                && priority != Priority::Late
                && slots.iter().flat_map(|it| it.groups.clone()).all(needs_id);
        Need {
            slots,
            is_by_ids,
            is_in_demand: self.is_in_demand(priority, is_by_ids),
        }
    }

    fn is_in_demand(&self, priority: Priority, is_by_ids: bool) -> bool {
        if self.is_soon_scanned && priority != Priority::Late {
            return false;
        }
        let (window, kind) = (&self.scan.query.resources.window, usize::from(is_by_ids));
        let note = || window.note_demand(&self.table, priority, &self.parts[kind]);
        *self.are_in_demand[kind][usize::from(priority == Priority::Late)].get_or_init(note)
    }

    /// `None` if a part has yet to be built.
    fn held(&self, Opened { footer, .. }: &Opened, need: &Need) -> Option<Blocks> {
        let parts = &self.parts[usize::from(need.is_by_ids)];
        let blocks: Vec<_> = need
            .slots
            .iter()
            .map(|it| it.with(parts))
            .collect::<Option<_>>()?;
        if !need.is_by_ids {
            return Some(Some(blocks));
        }
        let mut filters = blocks
            .iter()
            .flat_map(|it| it.groups().zip(it.id_filters()));
        let may_match =
            filters.any(|(group, it)| self.scan.filter.may_match_bloom(footer, group, it.as_ref()));
        Some((!may_match).then(Vec::new))
    }

    /// `are_few` is whether the request lacks few rows in all.
    async fn build(&self, asked: &WindowFile, file: &Arc<Resident>, are_few: bool) -> Blocks {
        let (query, priority) = (&self.scan.query, Priority::of(asked));
        let is_soon_read = priority == Priority::Older && self.services.is_some();
        let is_worth_it = |is_in_demand: bool| are_few || is_in_demand && !is_soon_read;
        if !is_worth_it(self.seeks_ids || self.is_in_demand(priority, self.only_prunes)) {
            return None;
        }
        let opened = file.open(&query.resources, &query.reads).await?;
        let need = Some(self.of(asked, opened)).filter(|it| is_worth_it(it.is_in_demand))?;
        let wanted = Wanted {
            resources: query.resources.clone(),
            parts: self.parts[usize::from(need.is_by_ids)].clone(),
            priority,
            reads: query.reads.clone(),
        };
        file.complete(&need.slots, &wanted).await;
        self.held(opened, &need)?
    }
}
