//! Removes the rows for which a purge's tombstones stand. It never learns what was searched for.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use stratum_catalog::{CatalogError, LostTry, Rewrite, Snapshot, Tombstones};
use stratum_format::{
    FormatError, Identify, Remainder, Removal, Row, Segment, Tombstone, TombstoneBlock,
    TombstoneFooter, without_rows,
};
use stratum_model::{Entry, Kind, ObjectName, PurgeState, Signal, Tenant, TimeRange, Version};
use stratum_store::{Reads, Store};
use tokio::time::sleep;

use super::{Clean, Cleared, PAUSE, Remover, Unwanted};
use crate::{error::JobError, worker::Worker};

/// So that one which waits for a lost file holds up no other.
const PURGES_AT_ONCE_MAX: usize = 16;
/// Before another try at a purge that another compactor has, or whose tombstones could not be read.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

impl Remover {
    pub(super) async fn keep_purging(&self) {
        let (mut begun, mut running) = (HashSet::new(), FuturesUnordered::new());
        loop {
            let is_new = |it: &&Arc<Entry>| {
                it.purge_state() == Some(PurgeState::Running) && !begun.contains(&it.object)
            };
            let new = self.next(Duration::ZERO, |it| it.all_purges().find(is_new).cloned());
            tokio::select! {
                purge = new, if running.len() < PURGES_AT_ONCE_MAX => {
                    begun.insert(purge.object.clone());
                    running.push(self.try_purge(purge).boxed());
                }
                Some(ended) = running.next() => drop(begun.remove(&ended)),
            }
        }
    }

    async fn try_purge(&self, entry: Arc<Entry>) -> ObjectName {
        if let Err(error) = self.purge(&entry).await {
            tracing::warn!(purge = %entry.object, %error, "a purge failed, and will be tried again");
        }
        sleep(RETRY_PAUSE).await;
        entry.object.clone()
    }

    /// Takes it to [`PurgeState::Removed`], unless another compactor does.
    async fn purge(&self, entry: &Arc<Entry>) -> Result<(), JobError> {
        let Worker { catalog, store, .. } = &self.worker;
        let Some(_claim) = catalog.claim(vec![entry.clone()]).await else {
            return Ok(());
        };
        let purge = &Purge::open(store, entry.clone(), self.identify).await?;
        let (mut clean, mut pause) = (Clean::new(), PAUSE);
        let is_running = |it: &Snapshot| it.purges(&entry.object.tenant).any(|it| it == entry);
        while let Some(snapshot) = catalog.local_snapshot().filter(is_running) {
            let files = purge.files_in(&snapshot, &clean);
            if files.is_empty() {
                let removed = entry.with_purge_state(PurgeState::Removed);
                catalog.swap(vec![entry.clone()], vec![removed]).await?;
                tracing::info!(purge = %entry.object, rows = entry.rows, "removed the rows of a purge");
                break;
            }
            let clear = |file: Arc<Entry>| async move {
                match purge.rows_in(&file, None).await? {
                    Some(rows) => self.clear(file, rows).await,
                    None => Ok(Cleared::Clean(file.object.unique)),
                }
            };
            let jobs = files.into_iter().map(|it| clear(it).boxed()).collect();
            pause = self.round(jobs, &mut clean, pause).await;
            sleep(pause).await;
        }
        Ok(())
    }
}

/// The tombstones of one purge. It holds only their footer.
struct Purge {
    store: Store,
    entry: Arc<Entry>,
    footer: TombstoneFooter,
    identify: Identify,
}

impl Purge {
    async fn open(store: &Store, entry: Arc<Entry>, identify: Identify) -> Result<Self, JobError> {
        let (extents, reads) = ([entry.footer], Reads::default());
        let footer = store.read_uncached(&entry.object, &extents, &reads).await?;
        Ok(Self {
            store: store.clone(),
            footer: TombstoneFooter::decode(&entry, &footer[0])?,
            entry,
            identify,
        })
    }

    /// Those that may have any of its rows.
    fn files_in(&self, snapshot: &Snapshot, clean: &Clean) -> Vec<Arc<Entry>> {
        let Entry {
            object,
            signal,
            times,
            ..
        } = &*self.entry;
        let files = snapshot.entries(&object.tenant, *signal, Kind::Data, times.hull());
        let may_have_rows = |file: &Arc<Entry>| {
            file.oldest_version() < self.footer.as_of
                && !clean.contains(&file.object.unique)
                && self.footer.blocks_of(file).next().is_some()
        };
        files.filter(may_have_rows).collect()
    }

    /// Those within a file's services and times, if there are any.
    async fn rows_in(
        &self,
        file: &Entry,
        lost_try: Option<&LostTry>,
    ) -> Result<Option<PurgedRows>, JobError> {
        let blocks = Vec::from_iter(self.footer.blocks_of(file));
        let (extents, reads) = (
            Vec::from_iter(blocks.iter().map(|it| it.extent)),
            Reads::default(),
        );
        let read = self
            .store
            .read_uncached(&self.entry.object, &extents, &reads)
            .await?;
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for (block, bytes) in blocks.into_iter().zip(read) {
            let within = TombstoneBlock::decode(&bytes)
                .filter(|it| file.times.overlaps(TimeRange::at(it.time)));
            (rows.entry(block.service.clone()).or_default()).extend(within);
        }
        rows.retain(|_, rows| !rows.is_empty());
        Ok((!rows.is_empty()).then(|| PurgedRows {
            by_service: rows,
            tenant: file.object.tenant.clone(),
            signal: file.signal,
            identify: self.identify,
            lost_try: lost_try.cloned(),
        }))
    }

    async fn remainder(
        &self,
        file: &Arc<Entry>,
        rows: &PurgedRows,
    ) -> Result<Option<Remainder>, JobError> {
        let whole = self.store.get(&file.object, file.bytes).await?;
        Ok(without_rows(file, &whole, rows, usize::MAX)?)
    }
}

/// The tombstones that may stand for rows of one file.
struct PurgedRows {
    /// In order.
    by_service: BTreeMap<Arc<str>, Vec<Tombstone>>,
    tenant: Tenant,
    signal: Signal,
    identify: Identify,
    /// If the file is one.
    lost_try: Option<LostTry>,
}

impl PurgedRows {
    fn within(&self, service: &str, times: TimeRange) -> &[Tombstone] {
        let rows = self.by_service.get(service).map_or(&[][..], Vec::as_slice);
        let rows = &rows[rows.partition_point(|it| it.time < times.min)..];
        &rows[..rows.partition_point(|it| it.time <= times.max)]
    }
}

impl Removal for PurgedRows {
    fn may_touch(&self, segment: &Segment) -> bool {
        !self.within(segment.service, segment.times).is_empty()
    }

    fn removes(&self, row: Row) -> bool {
        let alike = self.within(row.service(), TimeRange::at(row.time()));
        if alike.is_empty() {
            return false;
        }
        let content = Tombstone::content_of(row);
        let equal = &alike[alike.partition_point(|it| it.content < content)..];
        let equal = &equal[..equal.partition_point(|it| it.content == content)];
        let is_the_same = || {
            let identity = (self.identify)(&self.tenant, self.signal, row);
            equal
                .binary_search_by_key(&identity, |it| it.identity)
                .is_ok()
        };
        let is_enough = |it: &LostTry| it.is_known_by_content(row.delivery());
        !equal.is_empty() && (self.lost_try.as_ref().is_some_and(is_enough) || is_the_same())
    }
}

impl Unwanted for PurgedRows {
    const IS_PURGE: bool = true;

    fn takes_whole(&self, _: &Segment) -> bool {
        false
    }
}

/// Reads tombstones without their entry. `None` if they are damaged.
pub async fn tombstones_for_recovery(
    store: &Store,
    object: &ObjectName,
    identify: Identify,
) -> stratum_catalog::Result<Option<Box<dyn Tombstones>>> {
    let open = async {
        let whole = store.get(object, store.head(object).await?.bytes).await?;
        let entry = match TombstoneFooter::describe(object, &whole) {
            Err(FormatError::Damaged { .. }) if store.confirms_damage(object, whole).await? => {
                return Ok(None);
            }
            entry => entry?,
        };
        Ok(Some(
            Box::new(Purge::open(store, entry.into(), identify).await?) as _,
        ))
    };
    open.await.map_err(for_recovery)
}

fn for_recovery(error: JobError) -> CatalogError {
    match error.is_passing() {
        true => CatalogError::Unavailable(error.to_string()),
        false => CatalogError::Unusable(error.to_string()),
    }
}

#[async_trait]
impl Tombstones for Purge {
    fn entry(&self) -> &Entry {
        &self.entry
    }

    fn as_of(&self) -> Version {
        self.footer.as_of
    }

    async fn ids(&self) -> stratum_catalog::Result<Vec<Bytes>> {
        let reads = Reads::default();
        let read = self
            .store
            .read_uncached(&self.entry.object, &self.footer.ids, &reads);
        read.await.map_err(|error| for_recovery(error.into()))
    }

    async fn takes_whole(&self, file: &Arc<Entry>) -> stratum_catalog::Result<bool> {
        let check = async {
            let are_enough =
                |it: &PurgedRows| it.by_service.values().flatten().count() as u64 >= file.rows;
            let Some(rows) = self.rows_in(file, None).await?.filter(are_enough) else {
                return Ok(false);
            };
            Ok(self
                .remainder(file, &rows)
                .await?
                .is_some_and(|it| it.file.is_none()))
        };
        check.await.map_err(for_recovery)
    }

    async fn apply(
        &self,
        input: &Arc<Entry>,
        lost_try: Option<&LostTry>,
        name: ObjectName,
    ) -> stratum_catalog::Result<Option<Rewrite>> {
        let apply = async {
            let Some(rows) = self.rows_in(input, lost_try).await? else {
                return Ok(None);
            };

            let Some(remainder) = self.remainder(input, &rows).await? else {
                return Ok(None);
            };
            if let Some(rest) = &remainder.file {
                self.store.put(&name, rest.bytes.clone()).await?;
            }
            Ok(Some(Rewrite {
                input: input.clone(),
                output: remainder.file.map(|it| it.entry(name).into()),
                removed: remainder.removed,
                is_purge: true,
            }))
        };
        apply.await.map_err(for_recovery)
    }
}
