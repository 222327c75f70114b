//! The objects under `ids/`, and their copies: their names, and what the index needs of a bucket.

use std::{fmt, ops::Range, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use stratum_model::Version;
use stratum_wire::message;

pub(super) const LIST_OR_DELETE_TIMEOUT: Duration = Duration::from_mins(1);

/// The bucket failed, or did not answer in time. Trying again may help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

impl Unavailable {
    const UNANSWERED: &str = "no answer from the bucket: ";

    /// For a timeout, a broken connection or a gateway's reply, none of which says anything of an
    /// object.
    pub fn unanswered(cause: impl fmt::Display) -> Self {
        Self(format!("{}{cause}", Self::UNANSWERED))
    }

    pub fn is_unanswered(&self) -> bool {
        self.0.starts_with(Self::UNANSWERED)
    }
}

pub(crate) type Result<T> = std::result::Result<T, Unavailable>;

/// Names are never reused. `Display` gives the path in the bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentName {
    /// The catalog's version when it was written.
    pub began: Version,
    pub unique: u64,
}
message!(SegmentName { 1 began, 2 unique });

impl SegmentName {
    pub const FOLDER: &str = "ids";
    /// Has a second copy of each segment, at the same path within it.
    pub const COPIES_FOLDER: &str = "id-copies";

    /// The first 24 bits of `unique` in the name of a list, which is so known without being read.
    const LIST_MARK: u64 = 0x11_5751;

    /// The name for a list that is written instead of a segment of this name.
    pub(super) fn for_list(self) -> Self {
        let unique = Self::LIST_MARK << 40 | self.unique & (u64::MAX >> 24);
        Self { unique, ..self }
    }

    /// By chance, it is also true of the segments of one leader in 16 million.
    pub(super) fn is_for_list(self) -> bool {
        self == self.for_list()
    }

    /// Its path in one of those two folders.
    pub fn path_in(self, folder: &str) -> String {
        // S3 limits requests by prefix, so names are spread over 16 of them.
        let Self { began, unique } = self;
        format!("{folder}/{:x}/{began}-{unique:016x}.ids", unique % 16)
    }

    /// The inverse of [`Self::path_in`]. `None` for a path that Stratum would not have written.
    pub fn parse(path: &str, folder: &str) -> Option<Self> {
        let (began, unique) = path
            .rsplit_once('/')?
            .1
            .strip_suffix(".ids")?
            .split_once('-')?;
        let name = Self {
            began: Version(began.parse().ok()?),
            unique: u64::from_str_radix(unique, 16).ok()?,
        };
        (name.path_in(folder) == path).then_some(name)
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.path_in(Self::FOLDER))
    }
}

/// Where segments are kept. A call may never return.
#[async_trait]
pub trait SegmentStore: Send + Sync {
    async fn put(&self, name: SegmentName, bytes: Bytes) -> Result<()>;
    /// `None` if there is no such object, and fewer bytes if it ends early.
    async fn get(&self, name: SegmentName, range: Range<u64>) -> Result<Option<Bytes>>;
    /// Fails if something else, such as a gateway, may be answering reads in the store's place. The
    /// bytes of those then say nothing of any object.
    async fn check_no_stand_in(&self) -> Result<()> {
        Ok(())
    }
    /// Each with its length in bytes.
    async fn list(&self) -> Result<Vec<(SegmentName, u64)>>;
    /// The first `limit` of those whose paths sort after that of `after`, in that order.
    async fn list_after(
        &self,
        after: Option<SegmentName>,
        limit: usize,
    ) -> Result<Vec<(SegmentName, u64)>> {
        let (mut objects, after) = (self.list().await?, after.map(|name| name.to_string()));
        objects.retain(|(name, _)| Some(name.to_string()) > after);
        objects.sort_by_cached_key(|(name, _)| name.to_string());
        objects.truncate(limit);
        Ok(objects)
    }
    /// Those that are already gone count as deleted.
    async fn delete(&self, names: &[SegmentName]) -> Result<()>;
    /// Where a second copy of each segment is kept, if anywhere.
    fn copies(&self) -> Option<&dyn SegmentStore> {
        None
    }
}

/// `store`, and then its copies.
pub(super) fn with_copies(store: &dyn SegmentStore) -> Vec<&dyn SegmentStore> {
    std::iter::once(store).chain(store.copies()).collect()
}

pub(crate) async fn within<T>(
    limit: Duration,
    request: impl Future<Output = Result<T>>,
) -> Result<T> {
    let timed_out = |_| {
        Unavailable::unanswered(format!(
            "a request for {}/ took over {limit:?}",
            SegmentName::FOLDER
        ))
    };
    tokio::time::timeout(limit, request)
        .await
        .map_err(timed_out)?
}
