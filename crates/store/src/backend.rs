//! From `--store` to clients for it, and the limits that suit its kind.

use std::{path::PathBuf, sync::Arc, time::Duration};

use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    client::{ReqwestConnector, SpawnedReqwestConnector},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use tokio::runtime::Handle;

use crate::{
    error::{Result, StoreError},
    folder_listing::FolderListing,
    foreign::SkipForeignKeys,
};

pub(crate) struct Backend {
    pub name: String,
    /// Never retries by itself, so that every attempt is ours to time and count.
    pub data: Arc<dyn ObjectStore>,
    /// Retries a few times by itself.
    pub control: Arc<dyn ObjectStore>,
    pub folder: Option<PathBuf>,
    /// How long a first attempt may stay silent before it is given up.
    pub timeout: Duration,
    pub gets_in_flight_max: usize,
}

impl Backend {
    pub fn open(url: &str, idle_connections_max: usize) -> Result<Self> {
        if holds_password(url)
            || std::env::var("AWS_ENDPOINT_URL").is_ok_and(|endpoint| holds_password(&endpoint))
        {
            let cure = "take them out of --store and AWS_ENDPOINT_URL, and use AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
            return Err(StoreError::Config(format!(
                "credentials in a URL would end up in logs: {cure}"
            )));
        }
        match url.split_once("://") {
            Some(("s3", location)) => {
                Self::s3(AmazonS3Builder::from_env(), location, idle_connections_max)
            }
            Some(("file", folder)) => Self::folder(folder),
            None => Self::folder(url),
            Some(_) => Err(
                "give a folder or s3://bucket/prefix, and the endpoint in AWS_ENDPOINT_URL".into(),
            ),
        }
        .map_err(|error| StoreError::Config(format!("cannot open the store {url}: {error}")))
    }

    pub fn of(objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            name: objects.to_string(),
            data: objects.clone(),
            control: objects,
            folder: None,
            // Five times S3's p99 for a first byte: by then a new attempt is likelier to answer
            // than the old one.
            timeout: Duration::from_millis(750),
            // At 40 ms each that is 25,000 GETs a second, which takes three cores. Each holds a
            // socket.
            gets_in_flight_max: 1024,
        }
    }

    fn folder(folder: &str) -> Result<Self, Box<dyn std::error::Error>> {
        std::fs::create_dir_all(folder)?;
        let folder = std::fs::canonicalize(folder)?;
        let files = LocalFileSystem::new_with_prefix(&folder)?.with_fsync(true);
        let files = FolderListing {
            files: Arc::new(files),
            root: folder.clone(),
        };
        Ok(Self {
            name: folder.display().to_string(),
            folder: Some(folder),
            // A slow disk is not helped by being asked again.
            timeout: Duration::from_secs(20),
            // Each holds a thread.
            gets_in_flight_max: 64,
            ..Self::of(Arc::new(files))
        })
    }

    fn s3(
        builder: AmazonS3Builder,
        location: &str,
        idle_connections_max: usize,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        if bucket.is_empty() {
            return Err("it names no bucket".into());
        }
        let prefix = Path::parse(prefix)?;
        let client =
            |builder: AmazonS3Builder, max_retries| -> object_store::Result<Arc<dyn ObjectStore>> {
                let backoff = BackoffConfig {
                    init_backoff: Duration::from_millis(20),
                    ..Default::default()
                };
                let retry = RetryConfig {
                    backoff,
                    max_retries,
                    retry_timeout: Duration::from_secs(5),
                };
                Ok(Arc::new(PrefixStore::new(
                    builder.with_retry(retry).build()?,
                    prefix.clone(),
                )))
            };
        let builder = builder.with_bucket_name(bucket).with_allow_http(true);
        // A connection is served by the runtime that opened it, and a lease must not meet one of a
        // busier runtime.
        let listings = SkipForeignKeys(ReqwestConnector::default());
        let mut control = builder.clone().with_http_connector(listings);
        if let Ok(runtime) = Handle::try_current() {
            let listings = SkipForeignKeys(SpawnedReqwestConnector::new(runtime));
            control = control.with_http_connector(listings);
        }
        let control = client(control, 3)?;
        // Data carries its own checksums, and its requests have deadlines that fit their size.
        let builder = builder
            .with_unsigned_payload(true)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
            .with_config(
                AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost),
                idle_connections_max.to_string(),
            );
        let data = client(builder, 0)?;
        Ok(Self {
            name: format!("s3://{location}"),
            control,
            ..Self::of(data)
        })
    }
}

/// Looks past slashes, which secret keys have.
fn holds_password(url: &str) -> bool {
    let before_host = url
        .split_once("://")
        .and_then(|(_, rest)| rest.split_once('@'));
    before_host.is_some_and(|(user, _)| user.contains(':'))
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use object_store::ObjectStoreExt;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        task::JoinSet,
    };

    use super::*;

    #[tokio::test]
    async fn a_burst_leaves_only_so_many_connections_open() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let builder = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_skip_signature(true);
        let (backend, path) = (
            Backend::s3(builder, "bucket", 4).unwrap(),
            Path::from("object"),
        );
        let answer_all_at_once = async {
            let mut connections = Vec::new();
            while connections.len() < 20 {
                connections.push(listener.accept().await.unwrap().0);
            }
            let mut open = JoinSet::new();
            for mut connection in connections {
                open.spawn(async move {
                    while connection
                        .read(&mut [0; 4096])
                        .await
                        .is_ok_and(|bytes| bytes > 0)
                    {
                        connection
                            .write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")
                            .await
                            .unwrap();
                    }
                });
            }
            open
        };
        let (heads, mut open) = tokio::join!(
            try_join_all((0..20).map(|_| backend.data.head(&path))),
            answer_all_at_once
        );
        heads.unwrap();
        while open.len() > 4 {
            tokio::time::timeout(Duration::from_secs(30), open.join_next())
                .await
                .expect("too many stay open");
        }
        let reused = tokio::select! { head = backend.data.head(&path) => head.is_ok(), _ = listener.accept() => false };
        assert!(reused);
    }
}
