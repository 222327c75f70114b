//! Reads SlateDB's objects ahead of a new leader, who acknowledges nothing until it has them.
//!
//! SlateDB finds the end of its write-ahead log by a binary search of HEADs, fences it, and only
//! then reads the log and the tables, each object in several requests. That is dozens of round trips
//! in a row. Here its first HEAD lists the log instead. Every object of the log, and every small
//! table, is fetched whole while SlateDB fences, and its requests are answered from memory.
//!
//! An end that is out of date is harmless: the fence is a conditional PUT, and moves on until it
//! finds a free name. From then on, whatever was not listed is asked of the store.

use std::{
    collections::HashMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, Shared},
    stream,
};
use itertools::Itertools;
use object_store::{
    Error, GetOptions, GetResult, GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt,
    Result, path::Path,
};
use slatedb::{PathResolver, admin::Admin};
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

/// Of the log, and again of the tables.
const OBJECTS_MAX: usize = 128;
const BYTES_MAX: u64 = 32 << 20;

/// `None` if it could not be fetched.
type Fetch = Shared<BoxFuture<'static, Option<(ObjectMeta, Bytes)>>>;

pub struct Prefetch {
    objects: Arc<dyn ObjectStore>,
    database: Path,
    tables: OnceLock<HashMap<Path, Fetch>>,
    /// `None` if it could not be listed.
    log: OnceCell<Option<Log>>,
    has_written: AtomicBool,
}

struct Log {
    /// The name at which the listing began.
    first: Path,
    listed: HashMap<Path, ObjectMeta>,
    fetches: HashMap<Path, Fetch>,
}

impl Prefetch {
    pub fn new(objects: Arc<dyn ObjectStore>, database: Path) -> Self {
        Self {
            objects,
            database,
            tables: OnceLock::new(),
            log: OnceCell::new(),
            has_written: AtomicBool::new(false),
        }
    }

    pub async fn fetch_tables(&self) {
        let admin = Admin::builder(self.database.clone(), self.objects.clone()).build();
        if let Ok(Some(manifest)) = admin.read_manifest(None).await {
            let paths = PathResolver::new(self.database.clone(), &manifest);
            let tables = manifest
                .all_sst_views()
                .map(|it| (paths.sst_path(&it.sst.id), it.estimate_size()));
            self.tables
                .get_or_init(|| self.fetch(tables.sorted_by_key(|(_, bytes)| *bytes)));
        }
    }

    pub fn note_write(&self) {
        self.has_written.store(true, Relaxed);
    }

    /// `None` if the store must be asked.
    pub async fn get(&self, path: &Path, options: &GetOptions) -> Option<Result<GetResult>> {
        let folder = self.database.clone().join("wal");
        let fetch = if path.prefix_matches(&folder) {
            let log = self
                .log
                .get_or_init(|| self.list_log(&folder, path))
                .await
                .as_ref()?;
            match log.listed.get(path) {
                Some(meta) if options.head => {
                    return reply(meta.clone(), Bytes::new(), 0..meta.size);
                }
                None if options.head && *path >= log.first && !self.has_written.load(Relaxed) => {
                    let (path, source) = (path.to_string(), "it was not listed".into());
                    return Some(Err(Error::NotFound { path, source }));
                }
                _ => log.fetches.get(path)?,
            }
        } else {
            self.tables.get()?.get(path)?
        };
        let (meta, whole) = fetch.clone().await?;
        let (size, range) = (whole.len() as u64, options.range.as_ref());
        let range = range
            .map_or(Ok(0..size), |range| range.as_range(size))
            .ok()?;
        reply(
            meta,
            whole.slice(range.start as usize..range.end as usize),
            range,
        )
    }

    async fn list_log(&self, folder: &Path, first: &Path) -> Option<Log> {
        let just_before = first.as_ref().strip_suffix(".sst")?.into();
        let listing = self.objects.list_with_offset(Some(folder), &just_before);
        let listed: Vec<_> = listing.try_collect().await.ok()?;
        Some(Log {
            first: first.clone(),
            fetches: self.fetch(listed.iter().map(|it| (it.location.clone(), it.size))),
            listed: listed
                .into_iter()
                .map(|it| (it.location.clone(), it))
                .collect(),
        })
    }

    /// Starts on as many as fit, of these paths with their sizes.
    fn fetch(&self, objects: impl Iterator<Item = (Path, u64)>) -> HashMap<Path, Fetch> {
        let mut total = 0;
        let fitting = objects.take(OBJECTS_MAX).take_while(|(_, bytes)| {
            total += bytes;
            total <= BYTES_MAX
        });
        let start = |(path, _): (Path, u64)| {
            let (objects, name) = (self.objects.clone(), path.clone());
            let get = AbortOnDropHandle::new(tokio::spawn(async move {
                let found = objects.get(&name).await.ok()?;
                Some((found.meta.clone(), found.bytes().await.ok()?))
            }));
            (path, get.map(|found| found.ok().flatten()).boxed().shared())
        };
        fitting.map(start).collect()
    }
}

fn reply(meta: ObjectMeta, bytes: Bytes, range: std::ops::Range<u64>) -> Option<Result<GetResult>> {
    Some(Ok(GetResult {
        payload: GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed()),
        meta,
        range,
        attributes: Default::default(),
        extensions: Default::default(),
    }))
}
