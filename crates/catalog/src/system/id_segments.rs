//! The store, as the place for segments of ids.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::{Error, ObjectStore, ObjectStoreExt, path::Path};
use stratum_dedup::{SegmentName, SegmentStore, Unavailable};

pub struct IdSegments(pub Arc<dyn ObjectStore>);

fn path(name: SegmentName) -> Path {
    name.to_string().into()
}

fn unavailable(error: Error) -> Unavailable {
    Unavailable(stratum_store::without_echo(&error.to_string()))
}

#[async_trait]
impl SegmentStore for IdSegments {
    async fn put(&self, name: SegmentName, bytes: Bytes) -> Result<(), Unavailable> {
        self.0
            .put(&path(name), bytes.into())
            .await
            .map(drop)
            .map_err(unavailable)
    }

    async fn get(
        &self,
        name: SegmentName,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unavailable> {
        match self.0.get_range(&path(name), range.clone()).await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(Error::NotFound { .. }) => Ok(None),
            // The client reports a range that starts past the end like any passing fault.
            Err(error) => match self.0.head(&path(name)).await {
                Ok(object) if object.size < range.end => Ok(Some(Bytes::new())),
                _ => Err(unavailable(error)),
            },
        }
    }

    async fn list(&self) -> Result<Vec<(SegmentName, u64)>, Unavailable> {
        let objects = self.0.list(Some(&SegmentName::FOLDER.into()));
        let names = objects.try_filter_map(|object| {
            future::ok(SegmentName::parse(object.location.as_ref()).zip(Some(object.size)))
        });
        names.try_collect().await.map_err(unavailable)
    }

    async fn delete(&self, names: &[SegmentName]) -> Result<(), Unavailable> {
        let paths: Vec<_> = names.iter().map(|&name| Ok(path(name))).collect();
        let mut outcomes = self.0.delete_stream(stream::iter(paths).boxed());
        while let Some(outcome) = outcomes.next().await {
            if !matches!(outcome, Err(Error::NotFound { .. })) {
                outcome.map_err(unavailable)?;
            }
        }
        Ok(())
    }
}
