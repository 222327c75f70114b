//! From `--store` to clients for it, and the limits that suit its kind.

use std::{sync::Arc, time::Duration};

use object_store::{
    ObjectStore,
    aws::AmazonS3Builder,
    azure::MicrosoftAzureBuilder,
    client::{HttpConnector, ReqwestConnector, SpawnedReqwestConnector},
    gcp::GoogleCloudStorageBuilder,
    path::Path,
};
use tokio::runtime::Handle;

use crate::{
    absence::Check404,
    authenticity::Authentic,
    date::{LastDate, NoteDate},
    direct::Direct,
    error::{Result, StoreError},
    etag_spelling::EtagSpelling,
    folder::{Folder, Root},
    foreign::SkipForeignKeys,
    providers::{Builder, Provider, names_an_endpoint},
    slow_downs::{CountSlowDowns, SlowDowns},
    transfer::Transfers,
    write_rate::{PaceWrites, WriteLimit},
};

pub(crate) struct Backend {
    pub name: String,
    /// Never retries by itself, so that every attempt is ours to time and count.
    pub data: Arc<dyn ObjectStore>,
    /// Retries a few times by itself.
    pub control: Arc<dyn ObjectStore>,
    /// Of the replies to `control`.
    pub last_date: LastDate,
    pub folder: Option<Arc<Root>>,
    pub provider: Provider,
    pub write_limit: WriteLimit,
    pub slow_downs: Arc<SlowDowns>,
    pub remote: Option<Remote>,
    /// How long a first attempt may stay silent before it is given up.
    pub timeout: Duration,
    pub gets_in_flight_max: usize,
}

/// What only a bucket behind HTTP has.
pub(crate) struct Remote {
    pub builder: Builder,
    pub prefix: Path,
    /// The same as [`Backend::data`].
    pub client: Arc<Authentic>,
    pub spelling: Arc<EtagSpelling>,
    pub direct: Option<Arc<Direct>>,
}

impl Backend {
    pub fn open(url: &str, idle_connections_max: usize) -> Result<Self> {
        let endpoint = std::env::vars_os().find_map(|(name, value)| {
            let name = name.into_string().ok()?;
            (names_an_endpoint(&name) && holds_password(value.to_str()?)).then_some(name)
        });
        if let Some(place) = holds_password(url).then(|| "--store".into()).or(endpoint) {
            let cure = format!(
                "take them out of {place}, and use variables such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            );
            return Err(StoreError::Config(format!(
                "credentials in a URL would end up in logs: {cure}"
            )));
        }
        match url.split_once("://") {
            Some(("s3", location)) => {
                Self::s3(AmazonS3Builder::from_env(), location, idle_connections_max)
            }
            Some(("gs", location)) => Self::remote(location, idle_connections_max, |bucket| {
                Builder::gcs(GoogleCloudStorageBuilder::from_env(), bucket)
            }),
            Some(("az", location)) => Self::remote(location, idle_connections_max, |container| {
                Builder::azure(MicrosoftAzureBuilder::from_env(), container)
            }),
            Some(("file", folder)) => Self::folder(folder),
            None if url.is_empty() => {
                Err("set --store or STRATUM_STORE to s3://bucket/prefix, or to a folder that lasts".into())
            }
            // As a path library leaves `s3://bucket`. A relative URL cannot start so either.
            None if url.split('/').next().is_some_and(|it| it.contains(':')) => {
                Err("write a bucket as s3://bucket/prefix, and a folder with a colon in its name after ./".into())
            }
            None => Self::folder(url),
            Some(_) => Err(
                "give a folder, gs://bucket/prefix, az://container/prefix, or s3://bucket/prefix and the endpoint in AWS_ENDPOINT_URL".into(),
            ),
        }
        .map_err(|error| StoreError::Config(format!("cannot open the store {url}: {error}")))
    }

    pub fn of(objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            name: objects.to_string(),
            data: objects.clone(),
            control: objects,
            last_date: LastDate::default(),
            folder: None,
            provider: Provider::default(),
            write_limit: WriteLimit::default(),
            slow_downs: Arc::default(),
            remote: None,
            // Five times S3's p99 for a first byte: by then a new attempt is likelier to answer
            // than the old one.
            timeout: Duration::from_millis(750),
            // At 40 ms each that is 25,000 GETs a second, which takes three cores. Each holds a
            // socket.
            gets_in_flight_max: 1024,
        }
    }

    fn folder(folder: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let files = Folder::open(folder)?;
        Ok(Self {
            name: files.root.path.display().to_string(),
            folder: Some(files.root.clone()),
            // A slow disk is not helped by being asked again.
            timeout: Duration::from_secs(20),
            // Each holds a thread.
            gets_in_flight_max: 64,
            ..Self::of(Arc::new(files))
        })
    }

    pub(crate) fn s3(
        builder: AmazonS3Builder,
        location: &str,
        idle_connections_max: usize,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        Self::remote(location, idle_connections_max, |bucket| {
            Builder::s3(builder, bucket)
        })
    }

    fn remote(
        location: &str,
        idle_connections_max: usize,
        builder_of: impl FnOnce(&str) -> object_store::Result<Builder>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        if bucket.is_empty() {
            return Err("it names no bucket".into());
        }
        let prefix = Path::parse(prefix)?;
        let builder = builder_of(bucket)?;
        let (provider, spelling) = (builder.provider(), Arc::<EtagSpelling>::default());
        let authentic = |client| {
            Arc::new(Authentic::new(
                client,
                provider,
                prefix.clone(),
                spelling.clone(),
            ))
        };
        // A connection is served by the runtime that opened it, and a lease must not meet one of a
        // busier runtime.
        let last_date = LastDate::default();
        let write_limit = WriteLimit::default();
        let name = format!("{}://{location}", provider.scheme());
        let slow_downs = SlowDowns::of(&name);
        let transfers = |connector, is_for_data| {
            let transfers = Transfers {
                connector,
                is_for_data,
            };
            let paced = PaceWrites(transfers, write_limit.clone());
            SkipForeignKeys(Check404(CountSlowDowns(paced, slow_downs.clone())))
        };
        let connector: Arc<dyn HttpConnector> = match Handle::try_current() {
            Ok(runtime) => Arc::new(SpawnedReqwestConnector::new(runtime)),
            Err(_) => Arc::new(ReqwestConnector::default()),
        };
        let dated = NoteDate(transfers(connector, false), last_date.clone());
        let control = authentic(builder.client(dated, 3, usize::MAX)?);
        let for_data = transfers(Arc::new(ReqwestConnector::default()), true);
        let data = authentic(builder.client(for_data, 0, idle_connections_max)?);
        let direct = match &builder {
            Builder::S3(builder) => {
                Direct::new(builder, &prefix, data.clone(), idle_connections_max)
            }
            Builder::Gcs(_) | Builder::Azure(..) => None,
        };
        Ok(Self {
            name,
            control,
            last_date,
            provider,
            write_limit,
            slow_downs,
            remote: Some(Remote {
                builder,
                prefix,
                client: data.clone(),
                spelling,
                direct: direct.map(Arc::new),
            }),
            ..Self::of(data)
        })
    }
}

/// Looks past slashes, which secret keys have, and past an `@` in the user's name.
fn holds_password(url: &str) -> bool {
    let before_host = url
        .split_once("://")
        .and_then(|(_, rest)| rest.rsplit_once('@'));
    before_host.is_some_and(|(user, _)| user.contains(':'))
}

#[cfg(test)]
mod tests;
