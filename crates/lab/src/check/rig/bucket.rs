//! The bucket as its owner sees it, past the proxies: to count its objects, and to damage and
//! repair them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;

use crate::s3;

/// The objects of one folder.
pub type Contents = BTreeMap<Path, Bytes>;

pub struct Bucket {
    pub address: SocketAddr,
    /// The stand-in, unless the store is someone else's.
    pub lab: Option<s3::Server>,
    /// Ours, where the environment has none.
    pub credentials: Vec<(String, String)>,
    name: String,
    prefix: String,
    client: AmazonS3,
    /// Objects that we deleted or wrote, and not the server.
    harmed: Mutex<Vec<Path>>,
}

impl Bucket {
    pub async fn open(foreign_endpoint: Option<&str>, name: &str) -> anyhow::Result<Self> {
        let (address, lab) = if let Some(endpoint) = foreign_endpoint {
            let host = endpoint
                .strip_prefix("http://")
                .context("the endpoint must be like http://127.0.0.1:8333")?;
            let mut addresses = tokio::net::lookup_host(host.trim_end_matches('/')).await?;
            (
                addresses
                    .find(SocketAddr::is_ipv4)
                    .context("the endpoint has no IPv4 address")?,
                None,
            )
        } else {
            let lab = s3::Server::start(s3::Config {
                threads: 2,
                ..s3::Config::default()
            })?;
            (lab.address(), Some(lab))
        };
        let endpoint = format!("http://{address}");
        let mut credentials = s3::client_env(&endpoint);
        credentials.retain(|(name, _)| name != "AWS_ENDPOINT_URL");
        let mut builder = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_allow_http(true)
            .with_bucket_name(name);
        for (name, value) in &mut credentials {
            if let (None, Ok(own)) = (&lab, std::env::var(&*name)) {
                *value = own;
            }
            builder = builder.with_config(name.to_lowercase().parse()?, &*value);
        }
        let (name, prefix) = (
            name.to_owned(),
            format!("check-{:08x}", rand::random::<u32>()),
        );
        Ok(Self {
            address,
            lab,
            credentials,
            name,
            prefix,
            client: builder.build()?,
            harmed: Mutex::default(),
        })
    }

    pub fn url(&self) -> String {
        format!("s3://{}/{}", self.name, self.prefix)
    }

    /// The objects under the store's folders of these names, but for the copies of commits.
    pub async fn list(&self, folders: &[&str]) -> anyhow::Result<Vec<ObjectMeta>> {
        let mut objects = Vec::new();
        for folder in folders {
            let folder = Path::from(format!("{}/{folder}", self.prefix));
            objects
                .extend(insist(|| self.client.list(Some(&folder)).try_collect::<Vec<_>>()).await?);
        }
        let commits = Path::from(format!("{}/data/commits", self.prefix));
        objects.retain(|object| !object.location.prefix_matches(&commits));
        Ok(objects)
    }

    /// Inverts some bytes, so a second call repairs them. Returns whether the object was there.
    pub async fn flip(&self, path: &Path, spots: &[Range<u64>]) -> anyhow::Result<bool> {
        if let Some(lab) = &self.lab {
            // This way the ETag does not give the damage away.
            for spot in spots {
                if !was_there(
                    lab.control()
                        .flip(&format!("{}/{path}", self.name), spot.clone())
                        .await,
                )? {
                    return Ok(false);
                }
            }
            return Ok(true);
        }
        let Some(mut bytes) = self.read(path).await?.map(Vec::from) else {
            return Ok(false);
        };
        spots
            .iter()
            .flat_map(Range::clone)
            .for_each(|at| bytes[at as usize] ^= 0xff);
        self.restore(path, bytes.into()).await.map(|()| true)
    }

    /// Deletes an object and returns what it held, if it was there.
    pub async fn lose(&self, path: &Path) -> anyhow::Result<Option<Bytes>> {
        let Some(bytes) = self.read(path).await? else {
            return Ok(None);
        };
        self.harmed.lock().push(path.clone());
        match &self.lab {
            // A plain delete could hang in another fault, and take effect after the repair.
            Some(lab) => Ok(
                was_there(lab.control().lose(&format!("{}/{path}", self.name)).await)?
                    .then_some(bytes),
            ),
            None => insist(|| self.client.delete(path))
                .await
                .map(|()| Some(bytes)),
        }
    }

    pub async fn restore(&self, path: &Path, bytes: Bytes) -> anyhow::Result<()> {
        self.harmed.lock().push(path.clone());
        insist(|| self.client.put(path, bytes.clone().into()))
            .await
            .map(drop)
    }

    /// Takes one of the store's objects away for so many `seconds`, and puts it back unless a node has
    /// written another.
    pub async fn hide(&self, name: &str, seconds: f64) -> anyhow::Result<()> {
        let (control, path) = (
            self.control()?,
            Path::from(format!("{}/{name}", self.prefix)),
        );
        let in_full = format!("{}/{path}", self.name);
        let bytes = match control.read(&in_full).await {
            Ok(bytes) => bytes,
            Err(error) => return was_there(Err(error)).map(drop),
        };
        was_there(control.lose(&in_full).await)?;
        tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
        let put_back = || async {
            let put = (self.client).put_opts(&path, bytes.clone().into(), PutMode::Create.into());
            match put.await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                outcome => outcome.map(drop),
            }
        };
        insist(put_back).await
    }

    pub fn control(&self) -> anyhow::Result<s3::Control> {
        let lab = self
            .lab
            .as_ref()
            .context("this accident needs the S3 stand-in")?;
        Ok(lab.control().clone())
    }

    /// What a folder holds, past the stand-in's latency and faults.
    pub async fn copy(&self, folder: &str) -> anyhow::Result<Contents> {
        let (control, mut copy) = (self.control()?, Contents::new());
        for object in control
            .objects(&format!("{}/{}/{folder}/", self.name, self.prefix))
            .await?
        {
            let bytes = control.read(&object.path).await;
            if let Ok(bytes) = bytes {
                copy.insert(Path::from(&object.path[self.name.len() + 1..]), bytes);
            } else {
                was_there(bytes.map(drop))?;
            }
        }
        Ok(copy)
    }

    /// Makes a folder hold just what is in `copy`, as a tool that synchronises would.
    pub async fn replace(&self, folder: &str, copy: &Contents) -> anyhow::Result<()> {
        let (control, now) = (self.control()?, self.copy(folder).await?);
        for path in now.keys().filter(|path| !copy.contains_key(path)) {
            was_there(control.lose(&format!("{}/{path}", self.name)).await)?;
        }
        let mut changed = Vec::new();
        for (path, bytes) in copy {
            if now.get(path) != Some(bytes) {
                changed.push(self.restore(path, bytes.clone()));
            }
        }
        futures::future::try_join_all(changed).await.map(drop)
    }

    pub fn was_harmed(&self, path: &Path) -> bool {
        self.harmed.lock().contains(path)
    }

    async fn read(&self, path: &Path) -> anyhow::Result<Option<Bytes>> {
        let read = || async {
            match self.client.get(path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                reply => reply?.bytes().await.map(Some),
            }
        };
        insist(read).await
    }
}

/// Any failure but a 404 must end the run: a repair that quietly failed would be blamed on the
/// server.
fn was_there(outcome: anyhow::Result<()>) -> anyhow::Result<bool> {
    match outcome {
        Err(error) if error.to_string().contains("answered 404") => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

/// Outlasts the stand-in's faults, which its owner meets too.
async fn insist<T, F: Future<Output = object_store::Result<T>>>(
    call: impl Fn() -> F,
) -> anyhow::Result<T> {
    let mut tries_left = 20;
    loop {
        match tokio::time::timeout(Duration::from_secs(5), call())
            .await
            .unwrap_or_else(|elapsed| {
                Err(object_store::Error::Generic {
                    store: "S3",
                    source: elapsed.into(),
                })
            }) {
            Err(_) if tries_left > 0 => tries_left -= 1,
            result => return result.context("calling the bucket"),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
