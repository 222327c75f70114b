//! Where documents lie: `saved/KIND/TENANT/HASH/REVISION.json`, with a hash of the name.
//!
//! Invariant: no object is written twice, unless a purge empties it. A document is its highest revision, and is deleted if that is empty.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use itertools::Itertools;
use object_store::{ObjectMeta, ObjectStore, Result, path::Path};
use stratum_model::Tenant;

use crate::Kind;

pub const ROOT: &str = "saved";

#[derive(Clone, Debug, PartialEq)]
pub struct Revision {
    pub tenant: Tenant,
    /// That of its document.
    pub folder: String,
    /// From 1.
    pub number: u64,
    pub object: ObjectMeta,
}

impl Revision {
    pub fn is_deletion(&self) -> bool {
        self.object.size == 0
    }

    fn of(object: ObjectMeta) -> Option<Self> {
        let (folder, file) = object.location.as_ref().rsplit_once('/')?;
        let [_, _, tenant, _] = folder.split('/').collect_array()?;
        Some(Self {
            tenant: tenant.parse().ok()?,
            folder: folder.to_owned(),
            number: file.strip_suffix(".json")?.parse().ok()?,
            object,
        })
    }
}

/// Of one tenant, or of all.
pub fn folder_of_kind(kind: Kind, tenant: Option<&Tenant>) -> String {
    [ROOT, kind.name()]
        .into_iter()
        .chain(tenant.map(Tenant::as_str))
        .join("/")
}

pub fn folder_of(kind: Kind, tenant: &Tenant, name: &str) -> String {
    format!("{}/{}", folder_of_kind(kind, Some(tenant)), id_of(name))
}

/// The hash by which the bucket knows a document's name, in 32 hexadecimal digits.
pub fn id_of(name: &str) -> String {
    blake3::hash(name.as_bytes()).to_hex()[..32].to_owned()
}

pub fn path(folder: &str, number: u64) -> Path {
    format!("{folder}/{number:010}.json").into()
}

/// All that lie under `folder`, the lowest numbers first.
pub async fn list(objects: &dyn ObjectStore, folder: &str) -> Result<Vec<Revision>> {
    let listed: Vec<_> = objects.list(Some(&folder.into())).try_collect().await?;
    let revisions = listed.into_iter().filter_map(Revision::of);
    Ok(revisions.sorted_by_key(|it| it.number).collect())
}

/// The highest revision of each document under `folder`.
pub async fn newest(objects: &dyn ObjectStore, folder: &str) -> Result<Vec<Revision>> {
    let all = list(objects, folder).await?.into_iter();
    Ok(BTreeMap::from_iter(all.map(|it| (it.folder.clone(), it)))
        .into_values()
        .collect())
}
