//! A node's way to the world's bucket, which takes time, can be cut, and dates objects by the world's clock.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, path::Path,
};

use super::world::{BacklogFault, World};
use crate::store::objects;

/// Without an address, no fault strikes it and it takes no time.
#[derive(Clone)]
pub struct Link(pub Arc<World>, pub Option<String>);

impl Link {
    async fn pass(&self, is_a_write: bool) -> Result<()> {
        let Some(address) = &self.1 else {
            return Ok(());
        };
        tokio::time::sleep(Duration::from_millis(30)).await;
        self.0.resumed(address).await;
        let it = self.0.conditions.lock();
        match it.lacks_bucket(address) || (is_a_write && it.bucket_is_full) {
            true => Err(Error::Generic {
                store: "Link",
                source: "it is cut".into(),
            }),
            false => Ok(()),
        }
    }

    fn after_passing<T: Send + 'static>(
        &self,
        is_a_write: bool,
        request: impl FnOnce(&World) -> BoxStream<'static, Result<T>> + Send + 'static,
    ) -> BoxStream<'static, Result<T>> {
        let link = self.clone();
        let answer = async move { link.pass(is_a_write).await.map(|()| request(&link.0)) };
        stream::once(answer).try_flatten().boxed()
    }
}

impl fmt::Debug for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.1.fmt(formatter)
    }
}

impl fmt::Display for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}

#[async_trait]
impl ObjectStore for Link {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.pass(true).await?;
        let is_backlog = objects::backlog_of(path).is_some() && self.1.is_some();
        let fault = (self.0.conditions.lock().backlog_fault).take_if(|_| is_backlog);
        match fault {
            Some(BacklogFault::Refused | BacklogFault::AllAreRefused) => {
                let lasting = fault.filter(|it| *it == BacklogFault::AllAreRefused);
                self.0.conditions.lock().backlog_fault = lasting;
                return Err(Error::Generic {
                    store: "Link",
                    source: "it is refused".into(),
                });
            }
            Some(BacklogFault::ReplyIsLost) => {
                self.put_opts(path, payload.clone(), options.clone())
                    .await?;
            }
            Some(BacklogFault::Delayed) => tokio::time::sleep(Duration::from_secs(3)).await,
            None => {}
        }
        let written = self.0.bucket.put_opts(path, payload, options).await?;
        self.0
            .modified
            .lock()
            .insert(path.to_string(), self.0.now());
        self.pass(false).await.map(|()| written)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.pass(false).await?;
        self.0.bucket.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.after_passing(true, |world| world.bucket.delete_stream(paths))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (prefix, world) = (prefix.cloned(), self.0.clone());
        let date = move |object: ObjectMeta| {
            let time = Duration::from_nanos(world.modified.lock()[object.location.as_ref()] as u64);
            ObjectMeta {
                last_modified: (SystemTime::UNIX_EPOCH + time).into(),
                ..object
            }
        };
        self.after_passing(false, move |world| {
            world.bucket.list(prefix.as_ref()).map_ok(date).boxed()
        })
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("no state is uploaded in parts")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("states are listed whole")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("no state is copied")
    }
}
