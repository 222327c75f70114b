//! Where states lie in the bucket, and how they are read and written.

use std::{collections::BTreeMap, time::Duration};

use futures::TryStreamExt;
use itertools::Itertools;
use object_store::{
    Error::{AlreadyExists, NotFound, NotImplemented, Precondition},
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion,
    path::Path,
};
use stratum_model::{Nanos, Tenant};
use tokio::time::timeout;

const ROOT: &str = "alerts";
const SHARD_PREFIX: &str = "shard-";
const BACKLOG_PREFIX: &str = "backlog-";
const TIMEOUT: Duration = Duration::from_secs(10);

/// The bucket has failed.
#[derive(Debug)]
pub struct Unavailable;

/// That of a tenant's sixteen shards which has the state of a rule. `id` is the [`stratum_saved::id_of`] its name.
pub fn shard_path(tenant: &Tenant, id: &str) -> Path {
    path(tenant, &format!("{SHARD_PREFIX}{id:.1}"))
}

/// Where feature level 1 had the states of the rules that share a search.
pub fn level_1_path(tenant: &Tenant, shared_search: &str) -> Path {
    path(tenant, shared_search)
}

pub fn is_of_level_1(path: &Path) -> bool {
    let name = path.filename().and_then(|it| it.strip_suffix(".json"));
    name.is_some_and(|it| it.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// For the failure that a node raises if it cannot even list the rules.
pub fn node_path(address: &str) -> Path {
    path(
        &Tenant::default(),
        &format!("node-{}", stratum_saved::id_of(address)),
    )
}

/// For some finished alerts of the shard at `of` that one `receiver` is owed. The names sort by `time`.
pub fn backlog_path(of: &Path, receiver: &str, time: Nanos) -> Option<Path> {
    let shard = of
        .filename()?
        .strip_prefix(SHARD_PREFIX)?
        .strip_suffix(".json")?;
    let name = format!("{BACKLOG_PREFIX}{shard}-{receiver}-{time:020}");
    Some(path(&tenant_of(of)?, &name))
}

/// The shard and the receiver of a [`backlog_path`].
pub fn backlog_of(path: &Path) -> Option<(Path, &str)> {
    let name = path.filename()?.strip_prefix(BACKLOG_PREFIX)?;
    let (shard, receiver, _) = name.split('-').collect_tuple()?;
    Some((shard_path(&tenant_of(path)?, shard), receiver))
}

fn path(tenant: &Tenant, name: &str) -> Path {
    format!("{ROOT}/{tenant}/{name}.json").into()
}

/// `None` if the object is no state.
pub fn tenant_of(path: &Path) -> Option<Tenant> {
    let (tenant, name) = path
        .as_ref()
        .strip_prefix(ROOT)?
        .get(1..)?
        .split_once('/')?;
    tenant.parse().ok().filter(|_| {
        is_of_level_1(path)
            || name.starts_with(SHARD_PREFIX) && name.ends_with(".json")
            || ["node-", BACKLOG_PREFIX]
                .iter()
                .any(|it| name.starts_with(it))
    })
}

pub async fn list(objects: &dyn ObjectStore) -> Result<BTreeMap<Path, ObjectMeta>, Unavailable> {
    let all: Vec<_> = in_time(objects.list(Some(&ROOT.into())).try_collect()).await?;
    let states = all
        .into_iter()
        .filter(|it| tenant_of(&it.location).is_some());
    Ok(states.map(|it| (it.location.clone(), it)).collect())
}

/// `None` if there is no such object.
pub async fn read(
    objects: &dyn ObjectStore,
    path: &Path,
) -> Result<Option<(UpdateVersion, Vec<u8>)>, Unavailable> {
    in_time(async {
        let found = match objects.get(path).await {
            Err(NotFound { .. }) => return Ok(None),
            found => found?,
        };
        Ok(Some((version_of(&found.meta), found.bytes().await?.into())))
    })
    .await
}

/// Returns the new version, or `None` if the object is not as `expected`.
pub async fn write(
    objects: &dyn ObjectStore,
    path: &Path,
    json: String,
    expected: Option<&UpdateVersion>,
) -> Result<Option<UpdateVersion>, Unavailable> {
    let json = PutPayload::from(json);
    let mode = expected.cloned().map_or(PutMode::Create, PutMode::Update);
    in_time(async {
        let written = match objects.put_opts(path, json.clone(), mode.into()).await {
            // A folder has no conditional update. Whoever loses this race finds out at its next listing.
            Err(NotImplemented { .. }) => match objects.head(path).await {
                Ok(found) if Some(&version_of(&found)) == expected => objects.put(path, json).await,
                Ok(_) => return Ok(None),
                Err(error) => Err(error),
            },
            written => written,
        };
        match written {
            Err(AlreadyExists { .. } | Precondition { .. } | NotFound { .. }) => Ok(None),
            written => Ok(Some(written?.into())),
        }
    })
    .await
}

pub async fn delete(objects: &dyn ObjectStore, path: &Path) -> Result<(), Unavailable> {
    in_time(async {
        match objects.delete(path).await {
            Err(NotFound { .. }) => Ok(()),
            deleted => deleted,
        }
    })
    .await
}

fn version_of(object: &ObjectMeta) -> UpdateVersion {
    UpdateVersion {
        e_tag: object.e_tag.clone(),
        version: object.version.clone(),
    }
}

async fn in_time<T>(
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, Unavailable> {
    let answer = timeout(TIMEOUT, request).await;
    answer.ok().and_then(Result::ok).ok_or(Unavailable)
}
