//! What differs between the three APIs of object storage: how a client is built, and how a version
//! of an object is named.

use std::{sync::Arc, time::Duration};

use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStore, Result, RetryConfig, UpdateVersion,
    aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    azure::{AzureConfigKey, AzureCredentialProvider, MicrosoftAzureBuilder},
    client::HttpConnector,
    gcp::{GoogleCloudStorageBuilder, GoogleConfigKey},
    list::PaginatedListStore,
    signer::Signer,
};

use crate::{content_md5::ContentMd5, credentials::RenewedAhead};

/// How long before they expire the clients renew credentials.
const RENEWAL_LEAD: Duration = Duration::from_mins(5);
const GCS_RENEWAL_LEAD: Duration = Duration::from_mins(4);

/// Whether a client sends requests to the URL in this variable, and so quotes that URL in its errors.
/// The library says which names it reads. A proxy's URL is never quoted, and may need a password.
pub(crate) fn names_an_endpoint(variable: &str) -> bool {
    let key = variable.to_ascii_lowercase();
    let is_read = match variable.split_once('_') {
        Some(("AWS", _)) => key.parse::<AmazonS3ConfigKey>().is_ok(),
        Some(("GOOGLE", _)) => key.parse::<GoogleConfigKey>().is_ok(),
        Some(("AZURE", _)) => key.parse::<AzureConfigKey>().is_ok(),
        _ => matches!(variable, "AZURITE_BLOB_STORAGE_URL" | "IDENTITY_ENDPOINT"),
    };
    let has = |word| key.split('_').any(|it| it == word);
    is_read && ["endpoint", "url", "uri", "host"].into_iter().any(has) && !has("proxy")
}

/// Which API a bucket has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Provider {
    /// Amazon's, and that of all who imitate it.
    #[default]
    S3,
    Gcs,
    Azure,
}

impl Provider {
    pub fn scheme(self) -> &'static str {
        match self {
            Self::S3 => "s3",
            Self::Gcs => "gs",
            Self::Azure => "az",
        }
    }

    /// What a conditional PUT compares. On GCS that is the generation, and `If-Match` is ignored.
    pub fn tag_of(self, version: UpdateVersion) -> String {
        match self {
            Self::Gcs => version.version,
            Self::S3 | Self::Azure => version.e_tag,
        }
        .unwrap_or_default()
    }

    pub fn version_of(self, tag: String) -> UpdateVersion {
        let (e_tag, version) = match self {
            Self::Gcs if tag.parse::<i64>().is_ok_and(|it| it > 0) => (None, Some(tag)),
            // Any other tag must match nothing. Generations are microseconds since 1970, and 0 would
            // match an absent object.
            Self::Gcs => (None, Some("1".into())),
            Self::S3 | Self::Azure => (Some(tag), None),
        };
        UpdateVersion { e_tag, version }
    }
}

pub(crate) trait Client: ObjectStore + PaginatedListStore {}

impl<T: ObjectStore + PaginatedListStore> Client for T {}

/// Makes clients of one bucket, which share their credentials.
pub(crate) enum Builder {
    S3(Box<AmazonS3Builder>),
    Gcs(Box<GoogleCloudStorageBuilder>),
    Azure(Box<MicrosoftAzureBuilder>, AzureCredentialProvider),
}

impl Builder {
    pub fn s3(builder: AmazonS3Builder, bucket: &str) -> Result<Self> {
        let builder = verifying_uploads(builder)
            .with_bucket_name(bucket)
            .with_allow_http(true);
        let client = builder.clone().with_retry(retries(3)).build()?;
        let credentials = RenewedAhead::new(client.credentials().clone(), RENEWAL_LEAD);
        Ok(Self::S3(builder.with_credentials(credentials).into()))
    }

    pub fn gcs(builder: GoogleCloudStorageBuilder, bucket: &str) -> Result<Self> {
        let builder = builder
            .with_bucket_name(bucket)
            .with_config(GoogleConfigKey::Client(ClientConfigKey::AllowHttp), "true");
        let client = builder.clone().with_retry(retries(3)).build()?;
        let credentials = RenewedAhead::new(client.credentials().clone(), GCS_RENEWAL_LEAD);
        Ok(Self::Gcs(builder.with_credentials(credentials).into()))
    }

    pub fn azure(builder: MicrosoftAzureBuilder, container: &str) -> Result<Self> {
        let builder = builder.with_container_name(container).with_allow_http(true);
        let client = builder.clone().with_retry(retries(3)).build()?;
        let credentials = RenewedAhead::new(client.credentials().clone(), RENEWAL_LEAD);
        let builder = builder.with_credentials(credentials.clone());
        Ok(Self::Azure(builder.into(), credentials))
    }

    pub fn provider(&self) -> Provider {
        match self {
            Self::S3(_) => Provider::S3,
            Self::Gcs(_) => Provider::Gcs,
            Self::Azure(..) => Provider::Azure,
        }
    }

    pub fn client(
        &self,
        connector: impl HttpConnector,
        retries_max: usize,
        idle_connections_max: usize,
    ) -> Result<Arc<dyn Client>> {
        let retry = retries(retries_max);
        let (pool, idle) = (
            ClientConfigKey::PoolMaxIdlePerHost,
            idle_connections_max.to_string(),
        );
        Ok(match self {
            Self::S3(builder) => Arc::new(
                (builder.clone().with_retry(retry))
                    .with_config(AmazonS3ConfigKey::Client(pool), idle)
                    .with_http_connector(connector)
                    .build()?,
            ),
            Self::Gcs(builder) => Arc::new(
                (builder.clone().with_retry(retry))
                    .with_config(GoogleConfigKey::Client(pool), idle)
                    .with_http_connector(ContentMd5(connector, None))
                    .build()?,
            ),
            Self::Azure(builder, credentials) => Arc::new(
                (builder.clone().with_retry(retry))
                    .with_config(AzureConfigKey::Client(pool), idle)
                    .with_http_connector(ContentMd5(connector, Some(credentials.clone())))
                    .build()?,
            ),
        })
    }

    /// For requests about an S3 bucket's settings, which no client makes.
    pub fn s3_signer(&self) -> Result<Option<Arc<dyn Signer>>> {
        Ok(match self {
            Self::S3(builder) if signs(builder) => Some(Arc::new(builder.clone().build()?)),
            _ => None,
        })
    }
}

fn retries(max_retries: usize) -> RetryConfig {
    RetryConfig {
        backoff: BackoffConfig {
            init_backoff: Duration::from_millis(20),
            ..Default::default()
        },
        max_retries,
        retry_timeout: Duration::from_secs(5),
    }
}

fn signs(builder: &AmazonS3Builder) -> bool {
    let skips = builder.get_config_value(&AmazonS3ConfigKey::SkipSignature);
    matches!(skips.as_deref(), None | Some("false"))
}

/// Has every PUT carry the SHA-256 of its body, so that the bucket refuses one that changed on its
/// way. It goes in the signature, which all S3-compatible stores check, while many ignore checksum
/// headers. Those serve where requests are not signed.
fn verifying_uploads(builder: AmazonS3Builder) -> AmazonS3Builder {
    match signs(&builder) {
        true => builder.with_unsigned_payload(false),
        false => builder.with_checksum_algorithm(Checksum::SHA256),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_that_is_no_generation_matches_no_object_and_no_absence() {
        let generation = |tag: &str| Provider::Gcs.version_of(tag.into()).version.unwrap();
        assert_eq!(generation("1700000000000000"), "1700000000000000");
        for tag in ["", "0", "\"0000\"", "\"9a\""] {
            assert_eq!(generation(tag), "1");
        }
    }
}
