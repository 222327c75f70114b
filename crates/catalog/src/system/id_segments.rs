//! The store, as the place for segments of ids.

use std::{collections::BTreeMap, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use object_store::{Error, ObjectStoreExt, path::Path};
use stratum_dedup::{SegmentName, SegmentStore, Unavailable};
use stratum_store::{Meaning, Store, without_echo};

pub struct IdSegments {
    store: Store,
    folder: &'static str,
    copies: Option<Box<Self>>,
    /// Whether its reader tries again for a while, since an error may pass. Otherwise a bad sector is damage.
    waits: bool,
}

impl IdSegments {
    pub fn new(store: Store, waits: bool) -> Self {
        let copies = Self {
            store: store.clone(),
            folder: SegmentName::COPIES_FOLDER,
            copies: None,
            waits,
        };
        Self {
            store,
            folder: SegmentName::FOLDER,
            copies: Some(Box::new(copies)),
            waits,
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
    store: &Store,
    path: &Path,
    range: Range<u64>,
) -> Result<Option<Bytes>, Unavailable> {
    let objects = store.raw();
    let error = match objects.get_range(path, range.clone()).await {
        Ok(bytes) => return Ok(Some(bytes)),
        Err(error) => error,
    };
    match store.meaning_of(path, &error).await {
        Meaning::Absent => Ok(None),
        // The client reports a range that starts past the end like any passing fault.
        _ if (objects.head(path).await).is_ok_and(|it| it.size < range.end) => {
            Ok(Some(Bytes::new()))
        }
        Meaning::Unreadable => Err(Unavailable(without_echo(&error.to_string()))),
        Meaning::Outage => Err(outage(error)),
    }
}

fn outage(error: Error) -> Unavailable {
    Unavailable::unanswered(without_echo(&error.to_string()))
}

#[async_trait]
impl SegmentStore for IdSegments {
    async fn put(&self, name: SegmentName, bytes: Bytes) -> Result<(), Unavailable> {
        self.store
            .raw()
            .put(&self.path(name), bytes.into())
            .await
            .map(drop)
            .map_err(outage)
    }

    async fn get(
        &self,
        name: SegmentName,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unavailable> {
        let path = self.path(name);
        match get_range(&self.store, &path, range.clone()).await {
            Err(error) if !self.waits => {
                let around = self.store.read_around_bad_sectors(path.as_ref(), range);
                around.await.map(Some).ok_or(error)
            }
            read => read,
        }
    }

    async fn check_no_stand_in(&self) -> Result<(), Unavailable> {
        match self
            .store
            .raw()
            .get(&self.path(SegmentName::default()))
            .await
        {
            Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(outage(error)),
            Ok(_) => Err(Unavailable::unanswered("a gateway answers in its place")),
        }
    }

    async fn list(&self) -> Result<Vec<(SegmentName, u64)>, Unavailable> {
        let objects = self.store.raw().list(Some(&self.folder.into()));
        let names = objects.try_filter_map(|object| {
            future::ok(
                SegmentName::parse(object.location.as_ref(), self.folder).zip(Some(object.size)),
            )
        });
        names.try_collect().await.map_err(outage)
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
                .raw()
                .list_with_offset(Some(&folder), &self.path(after)),
            None => self.store.raw().list(Some(&folder)),
        };
        let segments = objects.try_filter_map(|object| {
            let path = String::from(object.location);
            let name = SegmentName::parse(&path, self.folder);
            future::ok(name.map(|name| (path, (name, object.size))))
        });
        // Most buckets list in order, and a folder does not.
        let first = first_by_path(segments, limit, self.store.folder().is_none());
        first.await.map_err(outage)
    }

    async fn delete(&self, names: &[SegmentName]) -> Result<(), Unavailable> {
        let paths: Vec<_> = names.iter().map(|&name| Ok(self.path(name))).collect();
        let mut outcomes = self.store.raw().delete_stream(stream::iter(paths).boxed());
        while let Some(outcome) = outcomes.next().await {
            if !matches!(outcome, Err(Error::NotFound { .. })) {
                outcome.map_err(outage)?;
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
}
