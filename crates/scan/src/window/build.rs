//! Builds the blocks of one file: its footer in one read, and all its parts in one more.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use stratum_format::{Column, Footer};
use stratum_model::{Entry, Extent};
use stratum_store::Reads;
use stratum_window::{Block, Charge, Dictionaries, Part, PartBuilder};
use tokio::sync::Semaphore;

use super::scope::{Scope, is_small};
use crate::{QueryError, Resources, Result, Threshold, cpu_scheduler::pause_if_due};

/// Up to this much is fetched with a footer, to spare every query a second round trip.
const FETCHED_WITH_FOOTER_MAX: Threshold<u32> = Threshold::new(1 << 20);
/// What is set aside for a file's blocks before any of it is fetched.
const EXPECTED_BYTES_PER_ROW: usize = 100;
/// A field with more bytes of values that do not repeat, such as ids, would take more memory than the words.
const ID_BYTES_PER_ROW_MAX: usize = 4;

/// What is held of one scope of a file.
#[derive(Clone)]
pub(super) struct Built {
    pub footer: Arc<Footer>,
    /// All the file's. Those outside the scope have no parts, and a large one has no field of ids.
    pub blocks: Vec<Arc<Block>>,
    /// Those that it was built with.
    parts: BTreeSet<Part>,
    /// The bytes of its late rows, with their offset.
    late: Option<(u64, Bytes, Arc<Charge>)>,
}

pub(super) struct Build {
    pub file: Arc<Entry>,
    pub scope: Scope,
    pub parts: BTreeSet<Part>,
    /// Its parts are kept, and not built again.
    pub earlier: Option<Arc<Built>>,
    pub dictionaries: Arc<Dictionaries>,
}

impl Built {
    pub fn has(&self, parts: &[Part]) -> bool {
        parts.iter().all(|it| self.parts.contains(it))
    }
}

impl Build {
    /// A large file takes one of the `cores` once it is fetched.
    pub async fn run(self, resources: Arc<Resources>, cores: Arc<Semaphore>) -> Result<Arc<Built>> {
        let make_room = |bytes| {
            let room = resources.window.make_room(bytes, &self.file, self.scope);
            room.ok_or_else(QueryError::crowded)
        };
        let (mut built, _for_blocks) = match &self.earlier {
            Some(earlier) => (Built::clone(earlier), None),
            None => {
                let rows = self.scope.cost(&self.file) as usize;
                let room = make_room(rows.saturating_mul(EXPECTED_BYTES_PER_ROW))?;
                (self.open(&resources).await?, Some(room))
            }
        };
        let lacking = Vec::from_iter(built.blocks.iter().map(|it| self.lacking(&built, it)));
        let each = built.blocks.iter().zip(&lacking);
        let mut extents = Vec::from_iter(each.flat_map(|(block, parts)| block.extents(parts)));
        extents.sort_unstable();
        let _for_fetched = make_room(extents.iter().map(|it| it.length as usize).sum())?;
        let fetched = self.fetch(&resources, &extents, Some(&built)).await?;
        let fetched = Vec::from_iter(extents.into_iter().zip(fetched));

        let _core = match self.scope.is_light(&self.file) {
            true => None,
            false => cores.acquire().await.ok(),
        };
        for (block, parts) in built.blocks.iter_mut().zip(&lacking) {
            for part in parts {
                let mut builder = PartBuilder::new(block, part, &fetched);
                // Only the chunks themselves say how long their texts are.
                let _for_work = loop {
                    let room = make_room(builder.working_bytes()?)?;
                    pause_if_due().await;
                    if !builder.step()? {
                        break room;
                    }
                };
                let part = builder.finish(&self.dictionaries)?;
                Arc::make_mut(block).add(part);
            }
        }
        built.parts.extend(self.parts);
        Ok(built.into())
    }

    /// The parts that a block is to get, in order.
    fn lacking(&self, Built { footer, parts, .. }: &Built, block: &Block) -> Vec<Part> {
        let is_in_scope =
            self.scope != Scope::Late || footer.late_groups().contains(&block.groups().start);
        let suits = |part: &&Part| match part {
            Part::Field(Column::Attribute(map, key)) if !self.scope.is_light(&self.file) => {
                let bytes = |group| footer.unrepeated_bytes(group, *map, key) as usize;
                block.groups().map(bytes).sum::<usize>() <= ID_BYTES_PER_ROW_MAX * block.row_count()
                    || footer.late_groups().contains(&block.groups().start)
            }
            _ => is_in_scope,
        };
        self.parts
            .difference(parts)
            .filter(suits)
            .cloned()
            .collect()
    }

    async fn open(&self, resources: &Resources) -> Result<Built> {
        let (file, usage) = (&self.file, &resources.window.usage);
        let late = (file.late.as_ref().map(|it| it.extent))
            .filter(|it| self.scope == Scope::Late && it.length <= FETCHED_WITH_FOOTER_MAX.get());
        let (footer, late) = if late.is_some() || self.is_fetched_whole() {
            let extents = Vec::from_iter(late.into_iter().chain([file.footer]));
            let bytes = self.fetch(resources, &extents, None).await?;
            let footer = Footer::decode(file, &bytes[extents.len() - 1])?;
            let own = || Bytes::copy_from_slice(&bytes[0]);
            let late = late.map(|it| (it.offset, own(), usage.charge(it.length as usize).into()));
            (Arc::new(footer), late)
        } else {
            (
                resources.footers.data(file, &Reads::unpinned()).await?,
                None,
            )
        };
        let blocks = Block::all_of(&footer, usage).into_iter();
        Ok(Built {
            blocks: blocks.map(Arc::new).collect(),
            footer,
            parts: BTreeSet::new(),
            late,
        })
    }

    fn is_fetched_whole(&self) -> bool {
        is_small(&self.file) && self.file.bytes <= u64::from(FETCHED_WITH_FOOTER_MAX.get())
    }

    async fn fetch(
        &self,
        resources: &Resources,
        extents: &[Extent],
        built: Option<&Built>,
    ) -> Result<Vec<Bytes>> {
        let held = |extent: &Extent| {
            let (offset, late, _) = built?.late.as_ref()?;
            let from_start = late.get(extent.offset.checked_sub(*offset)? as usize..)?;
            let bytes = from_start.get(..extent.length as usize)?;
            extent.matches(bytes).then(|| late.slice_ref(bytes))
        };
        let (store, reads) = (&resources.store, &Reads::unpinned());
        let Entry { object, bytes, .. } = &*self.file;
        Ok(match extents.iter().map(held).collect() {
            Some(all) => all,
            None if self.is_fetched_whole() => {
                (store.read_small(object, *bytes as u32, extents, reads)).await?
            }
            None => store.read_uncached(object, extents, reads).await?,
        })
    }
}
