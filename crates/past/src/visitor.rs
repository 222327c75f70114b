//! The benchmark's own handle on a running cluster's catalog.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use stratum_catalog::{Catalog, Config, SwapOutcome};
use stratum_lab::{cluster, s3};
use stratum_model::{Entry, ObjectName};
use stratum_store::Store;
use tokio_util::sync::CancellationToken;

/// It never leads and never creates the store, so the store stays of the nodes' release.
pub async fn join(bucket: &s3::Server, config: Config) -> Result<Catalog> {
    let (bucket_name, prefix) =
        (cluster::Store::S3_PREFIX.split_once('/')).expect("the store lies under a prefix");
    let mut builder = AmazonS3Builder::new();
    for (name, value) in s3::client_env(&bucket.endpoint()) {
        builder = builder.with_config(name.to_lowercase().parse()?, value);
    }
    let builder = builder.with_bucket_name(bucket_name).with_allow_http(true);
    let objects = builder.with_unsigned_payload(true).build()?;
    let store = Store::from_object_store(Arc::new(PrefixStore::new(objects, prefix)));
    let config = Config {
        may_lead: false,
        may_create_store: false,
        ..config
    };
    let catalog = Catalog::start(store, config, CancellationToken::new()).await?;
    catalog.ready_or_unusable().await?;
    Ok(catalog)
}

/// For a visitor that only adds what [`serve`] has put into the bucket.
pub fn writer() -> Config {
    Config {
        holds_files: false,
        checks_uploads: false,
        ..Config::default()
    }
}

/// As the S3 stand-in knows it.
pub fn path_of(object: &ObjectName) -> String {
    format!("{}{object}", cluster::Store::S3_PREFIX)
}

/// Gives each entry a new name, under which the bucket then has the bytes of `file`.
pub fn serve(
    catalog: &Catalog,
    bucket: &s3::Server,
    file: &Path,
    entries: &mut [Entry],
) -> Result<()> {
    for entry in &mut *entries {
        entry.object = catalog.new_object(&entry.object.tenant, entry.object.kind)?;
    }
    let paths = entries.iter().map(|entry| path_of(&entry.object));
    Ok(bucket.serve_file(file, paths.collect())?)
}

pub async fn swap(catalog: &Catalog, remove: Vec<Entry>, add: Vec<Entry>) -> Result<()> {
    let remove = remove.into_iter().map(Arc::new).collect();
    let outcome = catalog.swap(remove, add).await?;
    ensure!(
        outcome == SwapOutcome::Swapped,
        "the catalog answered {outcome:?} to a swap"
    );
    Ok(())
}
