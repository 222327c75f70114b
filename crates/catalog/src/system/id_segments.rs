//! The store, as the place for segments of ids.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use object_store::{Error, ObjectStore, ObjectStoreExt, path::Path};
use stratum_dedup::{SegmentName, SegmentStore, Unavailable};

pub struct IdSegments {
    store: Arc<dyn ObjectStore>,
    folder: &'static str,
    /// Most buckets do, and a folder does not.
    may_list_in_order: bool,
    copies: Option<Box<Self>>,
}

impl IdSegments {
    pub fn new(store: Arc<dyn ObjectStore>, may_list_in_order: bool) -> Self {
        let copies = Self {
            store: store.clone(),
            folder: SegmentName::COPIES_FOLDER,
            may_list_in_order,
            copies: None,
        };
        Self {
            store,
            folder: SegmentName::FOLDER,
            may_list_in_order,
            copies: Some(Box::new(copies)),
        }
    }

    fn path(&self, name: SegmentName) -> Path {
        name.path_in(self.folder).into()
    }
}

/// The first `limit` items, in the order of their paths. It reads to the end of the `listing`, unless
/// that `may_be_in_order`, and has been so for all of those.
async fn first_by_path<T>(
    mut listing: impl Stream<Item = Result<(String, T), Error>> + Unpin,
    limit: usize,
    mut may_be_in_order: bool,
) -> Result<Vec<T>, Error> {
    let mut first = BTreeMap::new();
    while !(may_be_in_order && first.len() == limit)
        && let Some((path, item)) = listing.try_next().await?
    {
        may_be_in_order &= first.last_key_value().is_none_or(|(last, _)| *last < path);
        first.insert(path, item);
        if first.len() > limit {
            first.pop_last();
        }
    }
    Ok(first.into_values().collect())
}

/// As [`SegmentStore::get`], of any object.
pub(super) async fn get_range(
    store: &dyn ObjectStore,
    path: &Path,
    range: Range<u64>,
) -> Result<Option<Bytes>, Unavailable> {
    match store.get_range(path, range.clone()).await {
        Ok(bytes) => Ok(Some(bytes)),
        Err(Error::NotFound { .. }) => Ok(None),
        // The client reports a range that starts past the end like any passing fault.
        Err(error) => match store.head(path).await {
            Ok(object) if object.size < range.end => Ok(Some(Bytes::new())),
            _ if is_outage_of_disk(store, &error).await => Err(Unavailable::unanswered(error)),
            _ => Err(unavailable(error)),
        },
    }
}

/// A disk that has failed can still say that a name is absent, from the kernel's cache. So its `error` is that of
/// a file only if another can be written and synced.
async fn is_outage_of_disk(store: &dyn ObjectStore, error: &Error) -> bool {
    let first: &(dyn std::error::Error + 'static) = error;
    let is_of_disk = std::iter::successors(Some(first), |it| it.source())
        .filter_map(|it| it.downcast_ref::<io::Error>())
        .any(|it| it.kind() != io::ErrorKind::PermissionDenied);
    if !is_of_disk || stratum_store::is_unanswered(error) {
        return false;
    }
    let probe = Path::from("probe/disk");
    let written = store.put(&probe, "probe".into()).await;
    store.delete(&probe).await.ok();
    written.is_err()
}

fn unavailable(error: Error) -> Unavailable {
    let cause = stratum_store::without_echo(&error.to_string());
    if stratum_store::is_unanswered(&error) {
        Unavailable::unanswered(cause)
    } else {
        Unavailable(cause)
    }
}

#[async_trait]
impl SegmentStore for IdSegments {
    async fn put(&self, name: SegmentName, bytes: Bytes) -> Result<(), Unavailable> {
        self.store
            .put(&self.path(name), bytes.into())
            .await
            .map(drop)
            .map_err(unavailable)
    }

    async fn get(
        &self,
        name: SegmentName,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unavailable> {
        get_range(&*self.store, &self.path(name), range).await
    }

    async fn check_no_stand_in(&self) -> Result<(), Unavailable> {
        match self.store.get(&self.path(SegmentName::default())).await {
            Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(unavailable(error)),
            Ok(_) => Err(Unavailable::unanswered("a gateway answers in its place")),
        }
    }

    async fn list(&self) -> Result<Vec<(SegmentName, u64)>, Unavailable> {
        let objects = self.store.list(Some(&self.folder.into()));
        let names = objects.try_filter_map(|object| {
            future::ok(
                SegmentName::parse(object.location.as_ref(), self.folder).zip(Some(object.size)),
            )
        });
        names.try_collect().await.map_err(unavailable)
    }

    async fn list_after(
        &self,
        after: Option<SegmentName>,
        limit: usize,
    ) -> Result<Vec<(SegmentName, u64)>, Unavailable> {
        let folder = self.folder.into();
        let objects = match after {
            Some(after) => self
                .store
                .list_with_offset(Some(&folder), &self.path(after)),
            None => self.store.list(Some(&folder)),
        };
        let segments = objects.try_filter_map(|object| {
            let path = String::from(object.location);
            let name = SegmentName::parse(&path, self.folder);
            future::ok(name.map(|name| (path, (name, object.size))))
        });
        let first = first_by_path(segments, limit, self.may_list_in_order);
        first.await.map_err(unavailable)
    }

    async fn delete(&self, names: &[SegmentName]) -> Result<(), Unavailable> {
        let paths: Vec<_> = names.iter().map(|&name| Ok(self.path(name))).collect();
        let mut outcomes = self.store.delete_stream(stream::iter(paths).boxed());
        while let Some(outcome) = outcomes.next().await {
            if !matches!(outcome, Err(Error::NotFound { .. })) {
                outcome.map_err(unavailable)?;
            }
        }
        Ok(())
    }

    fn copies(&self) -> Option<&dyn SegmentStore> {
        self.copies.as_deref().map(|copies| copies as _)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_listing_is_left_early_only_while_it_is_in_order() {
        for (listed, unread) in [("abcdef", 3), ("bdcfea", 0)] {
            let mut listing = stream::iter(listed.chars().map(|it| Ok((it.to_string(), it))));
            let first = first_by_path(&mut listing, 3, true).await.unwrap();
            assert_eq!(
                (first, listing.count().await),
                (vec!['a', 'b', 'c'], unread)
            );
        }
    }

    #[tokio::test]
    async fn an_error_of_a_disk_that_cannot_be_written_says_nothing_of_a_file() {
        let store = stratum_store::faulty::FaultyStore::default();
        let error = Error::Generic {
            store: "folder",
            source: io::Error::other("input/output error").into(),
        };
        assert!(!is_outage_of_disk(&store, &error).await);
        store.fail_under(Some(("", stratum_store::faulty::Fault::Error)));
        assert!(is_outage_of_disk(&store, &error).await);
    }
}
