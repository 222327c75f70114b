//! The store as SlateDB sees it: a conditional PUT waits until this node is sure that it leads.
//!
//! SlateDB fences a deposed writer by conditional PUTs alone. If the bucket has begun to ignore the
//! conditions, a leader that wakes from a pause would go on with a flush, a compaction or an
//! opening, and overwrite its successor's objects. Its other objects have names of their own.
//!
//! Deletes wait likewise. And manifests pass the [`EpochGuard`], and get a checksum (`slate_seal`).
//!
//! SlateDB also logs the errors that it is given, so they lose any quotation of the request here.

use std::{
    fmt,
    sync::{Arc, Weak},
};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result, path::Path,
};
use stratum_store::Store;
use tokio_util::sync::CancellationToken;

use super::{
    epoch_guard::EpochGuard, hedge::Hedge, prefetch::Prefetch, replay::Replay, slate_seal,
};
use crate::env::Permit;

pub struct GatedStore {
    pub objects: Arc<dyn ObjectStore>,
    pub permit: Arc<dyn Permit>,
    /// Gone soon after the database is open.
    pub prefetch: Weak<Prefetch>,
    /// Holds back the fence, and so the replay.
    pub clock_is_set: CancellationToken,
    pub replay: Arc<Replay>,
    pub is_folder: bool,
    pub epochs: EpochGuard,
    pub hedge: Arc<Hedge>,
}

impl GatedStore {
    /// For a reader, which may write nothing.
    pub fn shut(store: &Store) -> Self {
        let clock_is_set = CancellationToken::new();
        clock_is_set.cancel();
        Self {
            objects: store.raw(),
            permit: Arc::new(Never),
            prefetch: Weak::new(),
            clock_is_set,
            replay: Arc::default(),
            is_folder: store.folder().is_some(),
            epochs: EpochGuard::default(),
            hedge: Hedge::new(store.clone()),
        }
    }
}

struct Never;

#[async_trait]
impl Permit for Never {
    async fn wait(&self) -> crate::Result<()> {
        Err(crate::CatalogError::unavailable("this node does not lead"))
    }
}

#[async_trait]
impl ObjectStore for GatedStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        self.prefetch.upgrade().inspect(|it| it.note_write());
        if options.mode != PutMode::Overwrite {
            self.clock_is_set.cancelled().await;
            self.permit.wait().await.map_err(refusal)?;
        }
        // A folder has no conditional update. Its fences are objects that are created.
        if self.is_folder && matches!(options.mode, PutMode::Update(_)) {
            options.mode = PutMode::Overwrite;
        }
        let stored = match EpochGuard::watches(path) {
            true => slate_seal::seal(payload.clone()),
            false => payload.clone(),
        };
        let put = || {
            let (objects, path) = (self.objects.clone(), path.clone());
            let (payload, options) = (stored.clone(), options.clone());
            async move { objects.put_opts(&path, payload, options).await }
        };
        let put = match self.hedge.send(is_of_log(path), put).await {
            // SlateDB updates only its boundary files. If one is lost, 0.18 repeats that update for
            // ever. Creating it is safe: one that exists refuses that too, and SlateDB reads it again.
            Err(Error::Precondition { .. } | Error::NotFound { .. })
                if matches!(options.mode, PutMode::Update(_)) =>
            {
                options.mode = PutMode::Create;
                return self.put_opts(path, payload, options).await;
            }
            put => put.map_err(redact)?,
        };
        self.epochs.note_write(path, payload).await;
        Ok(put)
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects
            .put_multipart_opts(path, options)
            .await
            .map_err(redact)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if EpochGuard::watches(path) && !options.head && options.range.is_none() {
            let found = self.objects.get_opts(path, options).await.map_err(redact)?;
            let meta = found.meta.clone();
            let (attributes, extensions) = (found.attributes.clone(), found.extensions.clone());
            let bytes = slate_seal::open(found.bytes().await.map_err(redact)?);
            let size = bytes.len() as u64;
            let checked = self.epochs.check_read(path, bytes.clone().into());
            checked.await.map_err(refusal)?;
            return Ok(GetResult {
                payload: GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed()),
                meta: ObjectMeta { size, ..meta },
                range: 0..size,
                attributes,
                extensions,
            });
        }
        let is_replay = !options.head && is_of_log(path);
        let prefetched = match self.prefetch.upgrade() {
            Some(prefetch) => prefetch.get(path, &options).await,
            None => None,
        };
        let reply = match prefetched {
            Some(reply) => reply,
            None => self.objects.get_opts(path, options).await.map_err(redact),
        };
        if is_replay && reply.is_ok() {
            self.replay.note_read();
        }
        reply
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let permit = self.permit.clone();
        let permitted = paths.and_then(move |path| {
            let permit = permit.clone();
            async move { permit.wait().await.map(|()| path).map_err(refusal) }
        });
        self.objects
            .delete_stream(permitted.boxed())
            .map_err(redact)
            .boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let listing = self.objects.list(prefix).map_err(redact);
        let written = prefix.and_then(|it| Some((it.clone(), self.epochs.last_written(it)?)));
        let Some((folder, last_written)) = written else {
            return listing.boxed();
        };
        let checked = async move {
            let listed: Vec<_> = listing.try_collect().await?;
            EpochGuard::check_listing(&folder, &listed, last_written).map_err(refusal)?;
            Ok::<_, Error>(stream::iter(listed).map(Ok))
        };
        stream::once(checked).try_flatten().boxed()
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects
            .list_with_offset(prefix, offset)
            .map_err(redact)
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects
            .list_with_delimiter(prefix)
            .await
            .map_err(redact)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

fn is_of_log(path: &Path) -> bool {
    path.parts().any(|part| part.as_ref() == "wal")
}

/// A kind of error that SlateDB does not retry.
fn refusal(error: crate::CatalogError) -> Error {
    Error::NotSupported {
        source: error.into(),
    }
}

fn redact(mut error: Error) -> Error {
    if let Error::Generic { source, .. }
    | Error::PermissionDenied { source, .. }
    | Error::Unauthenticated { source, .. } = &mut error
    {
        *source = stratum_store::without_echo(&source.to_string()).into();
    }
    error
}

impl fmt::Debug for GatedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(&self.objects, formatter)
    }
}

impl fmt::Display for GatedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.objects, formatter)
    }
}
