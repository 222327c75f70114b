//! What a request is, judged from its method and address alone, so that it can be counted even if
//! it is never served.

use hyper::Method;
use hyper::http::request::Parts;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Get,
    Head,
    List,
    /// Also a copy, and each step of a multipart upload: S3 bills them alike.
    Put,
    /// Of one object or of many.
    Delete,
}

impl Operation {
    pub(super) fn of(request: &Parts) -> Self {
        let names_an_object = request.uri.path().trim_matches('/').contains('/');
        match request.method {
            Method::GET if names_an_object => Self::Get,
            Method::GET => Self::List,
            Method::HEAD => Self::Head,
            Method::DELETE => Self::Delete,
            Method::POST if !names_an_object => Self::Delete,
            _ => Self::Put,
        }
    }

    pub fn writes(self) -> bool {
        matches!(self, Self::Put | Self::Delete)
    }
}

/// The folder of a Stratum store that a key lies in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Family {
    Data,
    Index,
    Rollup,
    Summary,
    Timeline,
    Ids,
    Catalog,
    Cluster,
    /// Also every listing and bulk delete, whose paths name no key.
    Other,
}

/// The family of `bucket/key`, and the prefix whose request rate it counts towards.
///
/// The store's own prefix may be of any depth, so the family is the first folder with a known name.
/// S3 does not say where it splits a bucket; we assume one folder below the family, so that deeper
/// folders earn no extra rate.
pub(super) fn locate(path: &str) -> (Family, &str) {
    let path = path.trim_start_matches('/');
    let mut folder_ends = path.match_indices('/').map(|(at, _)| at + 1);
    let mut start = folder_ends.next().unwrap_or(0);
    while let Some(end) = folder_ends.next() {
        let family = match &path[start..end] {
            "data/" if !path[end..].starts_with("commits/") => Family::Data,
            "index/" => Family::Index,
            "rollup/" => Family::Rollup,
            "summary/" => Family::Summary,
            "timeline/" => Family::Timeline,
            "ids/" | "id-copies/" => Family::Ids,
            "catalog/" => Family::Catalog,
            "cluster/" => Family::Cluster,
            _ => Family::Other,
        };
        if family != Family::Other {
            return (family, &path[..folder_ends.next().unwrap_or(end)]);
        }
        start = end;
    }
    (Family::Other, &path[..start])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn locates_keys() {
        assert_eq!(
            locate("/b/store/data/3f/acme/x.parquet"),
            (Family::Data, "b/store/data/3f/")
        );
        assert_eq!(locate("/b/index/x"), (Family::Index, "b/index/"));
        assert_eq!(
            locate("/data/a/b/catalog/wal/1.sst"),
            (Family::Catalog, "data/a/b/catalog/wal/")
        );
        assert_eq!(
            locate("/b/some/where/data"),
            (Family::Other, "b/some/where/")
        );
        assert_eq!(locate("/b"), (Family::Other, ""));
    }
}
