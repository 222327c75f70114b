//! The catalog at one version, without its past: what a backup holds, and what a recovery or a
//! restore begins a new metadata DB with.
//!
//! A new kind of row in the metadata DB needs a field here, and a line in [`Image::read`] and in
//! [`Image::write`]. Backups then have it.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use stratum_dedup::{Ids, Manifest, NextPack, Pack};
use stratum_model::{Entry, Nanos};
use stratum_wire::message;

use crate::{
    env::{Batch, Bucket, MetadataDb},
    error::{CatalogError, Result},
    leader::{read_id_log, rows},
    provenance::Provenance,
    registrar::{LogEntry, read_ids},
    state::{Head, Position, Record, State},
};

const RECORDS_PER_WRITE: usize = 50_000;
const VERSIONS_AT_ONCE_MAX: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct Image {
    /// Its floors are at its own version, since no earlier snapshot can be read from it.
    pub head: Arc<Head>,
    /// Only the live ones.
    pub records: Vec<Record>,
    pub history: Provenance,
    /// The ids that have been archived.
    pub segments: Manifest,
    /// The other ids.
    pub packs: Vec<Pack>,
    /// Whether a backup made this version. The store may give its number to another.
    pub is_ahead: bool,
    /// Of a backup: what the store had beside its catalog.
    pub side_objects: Vec<SideObject>,
}
message!(Image { 1 head, 2 records, 3 history, 4 segments, 5 packs, 6 is_ahead, 7 side_objects });

/// A saved document, an alert rule's state or a sign-out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SideObject {
    pub path: String,
    pub content: Bytes,
    /// When it was written, by the bucket's clock.
    pub modified: Nanos,
}
message!(SideObject { 1 path, 2 content, 3 modified });

impl Image {
    /// With no ids.
    pub fn of(state: &State, history: Provenance) -> Self {
        let mut head = Head::clone(state.head());
        head.timeline.forget_before(head.version);
        let records = state.records_from(Position::FIRST);
        Self {
            head: Arc::new(head),
            records: records.filter(|it| it.removed.is_none()).cloned().collect(),
            history,
            ..Self::default()
        }
    }

    /// `state` and `history` must have been read from this same view of the `metadata_db`, of a store with so
    /// many `id_shards`. The files that its id log names may be replaced ones, so it takes their ids.
    pub async fn read(
        (bucket, metadata_db): (&dyn Bucket, &dyn MetadataDb),
        state: &State,
        history: Provenance,
        id_shards: usize,
    ) -> Result<Self> {
        state.head().check_id_shards(id_shards)?;
        let (manifests, entries) = read_id_log(metadata_db, id_shards).await?;
        let packs = Vec::from_iter(entries.iter().map(|it| pack_of(it, bucket).boxed()));
        Ok(Self {
            segments: Manifest::of_all(&manifests),
            packs: stream::iter(packs)
                .buffered(VERSIONS_AT_ONCE_MAX)
                .try_collect()
                .await?,
            ..Self::of(state, history)
        })
    }

    /// The head comes last, and nodes refuse a metadata DB without one. So this can be cut short.
    pub async fn write(&self, metadata_db: &dyn MetadataDb) -> Result<()> {
        for records in self.records.chunks(RECORDS_PER_WRITE) {
            let row = |it: &Record| (rows::record_key(it.position()), Some(rows::encode(it)));
            metadata_db.write(records.iter().map(row).collect()).await?;
        }
        let Provenance { epochs, baseline } = &self.history;
        let packs = (self.packs.iter()).map(|it| (rows::id_pack_key(it.version), rows::encode(it)));
        let epochs = (epochs.iter()).map(|it| (rows::epoch_key(it.first, it.id), rows::encode(it)));
        let single_rows = [
            (rows::ID_MANIFEST_KEY, rows::encode(&self.segments)),
            (rows::BASELINE_KEY, rows::encode(&**baseline)),
            (rows::HEAD_KEY, rows::encode_head(&self.head)),
        ];
        let last = packs.chain(epochs).chain(single_rows);
        let last: Batch = last.map(|(key, value)| (key, Some(value))).collect();
        metadata_db.write(last).await
    }

    pub fn entries(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.records.iter().map(|it| &it.entry)
    }

    pub fn state(&self) -> State {
        let mut state = State::default();
        for record in &self.records {
            state.apply(record.clone());
        }
        state.seal(self.head.clone());
        state
    }
}

async fn pack_of(entry: &LogEntry, bucket: &dyn Bucket) -> Result<Pack> {
    let mut pack = NextPack::default();
    pack.add(&entry.ids);
    let reads = Vec::from_iter(entry.files.iter().map(|it| ids_in(&it.entry, bucket)));
    for ids in try_join_all(reads).await? {
        pack.add(&ids);
    }
    let (version, ids) = (entry.version, pack.into_ids());
    Ok(Pack { version, ids })
}

/// Those that the commit of a flushed `file` has left to it. An image cannot do without them.
pub async fn ids_in(file: &Entry, bucket: &dyn Bucket) -> Result<Ids> {
    read_ids(file, bucket).await.ok_or_else(|| {
        CatalogError::Unavailable(format!(
            "{} is missing or damaged in the store, and no node has archived its ids yet",
            file.object
        ))
    })
}
