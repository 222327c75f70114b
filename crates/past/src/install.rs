//! Puts a layout into a running cluster's bucket and catalog, as a compactor would.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use stratum_catalog::{Catalog, Config, SwapOutcome};
use stratum_lab::{cluster, s3};
use stratum_model::Entry;
use stratum_store::Store;
use tokio_util::sync::CancellationToken;

use crate::layout::Layout;

const ENTRIES_IN_SWAP: usize = 2_048;
const OBJECTS_IN_FLIGHT: usize = 16;
/// Of each.
const SWAPS_IN_FLIGHT: usize = 8;

struct Installer {
    bucket_name: &'static str,
    bucket: Arc<dyn ObjectStore>,
    control: s3::Control,
    catalog: Catalog,
}

/// `endpoint` is that of the S3 stand-in.
pub async fn install(layout: &Layout, endpoint: &str) -> Result<()> {
    let (installer, started) = (Installer::join(endpoint).await?, Instant::now());
    stream::iter(layout.entries.iter().enumerate())
        .map(|(number, (file, entries))| installer.serve(number, file.as_deref(), entries))
        .buffer_unordered(OBJECTS_IN_FLIGHT)
        .try_collect::<()>()
        .await?;
    installer.catalog.shutdown().await;
    eprintln!("committed the past in {:.0?}", started.elapsed());
    Ok(())
}

impl Installer {
    async fn join(endpoint: &str) -> Result<Self> {
        let (bucket_name, prefix) =
            (cluster::Store::S3_PREFIX.split_once('/')).expect("the store lies under a prefix");
        let mut builder = AmazonS3Builder::new();
        for (name, value) in s3::client_env(endpoint) {
            builder = builder.with_config(name.to_lowercase().parse()?, value);
        }
        let builder = builder.with_bucket_name(bucket_name).with_allow_http(true);
        let bucket: Arc<dyn ObjectStore> = Arc::new(builder.with_unsigned_payload(true).build()?);
        let store = Store::from_object_store(Arc::new(PrefixStore::new(bucket.clone(), prefix)));
        let config = Config {
            may_lead: false,
            holds_files: false,
            may_create_store: false,
            // Most entries of a past have no object.
            checks_uploads: false,
            ..Config::default()
        };
        let catalog = Catalog::start(store, config, CancellationToken::new()).await?;
        catalog.ready_or_unusable().await?;
        Ok(Self {
            bucket_name,
            bucket,
            control: s3::Control::new(endpoint),
            catalog,
        })
    }

    /// Commits the entries, each with the file's bytes if there is one.
    async fn serve(&self, number: usize, file: Option<&Path>, entries: &[Entry]) -> Result<()> {
        let original = match file {
            Some(file) => Some(self.upload(number, file).await?),
            None => None,
        };
        stream::iter(entries.chunks(ENTRIES_IN_SWAP))
            .map(|entries| self.add(entries, original.as_deref()))
            .buffer_unordered(SWAPS_IN_FLIGHT)
            .try_collect()
            .await
    }

    /// Outside the store, so that its collector never sees it. Returns its path.
    async fn upload(&self, number: usize, file: &Path) -> Result<String> {
        let (key, bytes) = (format!("originals/{number}"), tokio::fs::read(file).await?);
        self.bucket.put(&key.as_str().into(), bytes.into()).await?;
        Ok(format!("{}/{key}", self.bucket_name))
    }

    async fn add(&self, entries: &[Entry], original: Option<&str>) -> Result<()> {
        let name = |entry: &Entry| {
            let object = self
                .catalog
                .new_object(&entry.object.tenant, entry.object.kind)?;
            anyhow::Ok(Entry {
                object,
                ..entry.clone()
            })
        };
        let entries: Vec<Entry> = entries.iter().map(name).try_collect()?;
        if let Some(original) = original {
            let path = |entry: &Entry| format!("{}{}", cluster::Store::S3_PREFIX, entry.object);
            let paths = entries.iter().map(path).collect_vec();
            self.control.alias(original, &paths).await?;
        }
        let outcome = self.catalog.swap(Vec::new(), entries).await?;
        ensure!(
            outcome == SwapOutcome::Swapped,
            "the catalog answered {outcome:?}"
        );
        Ok(())
    }
}
