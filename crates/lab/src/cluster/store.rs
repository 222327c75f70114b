//! Where a cluster keeps its state.

use std::path::PathBuf;

/// The value of `--store`, and the endpoint that serves it.
#[derive(Clone, Debug)]
pub struct Store {
    pub url: String,
    pub s3_endpoint: Option<String>,
}

impl Store {
    /// Where [`Store::s3`] keeps its objects, as a `bucket/key` prefix.
    pub const S3_PREFIX: &str = "stratum/store/";

    pub fn s3(endpoint: impl Into<String>) -> Self {
        Self {
            url: format!("s3://{}", Self::S3_PREFIX.trim_end_matches('/')),
            s3_endpoint: Some(endpoint.into()),
        }
    }

    pub fn folder(path: impl Into<PathBuf>) -> Self {
        Self {
            url: path.into().display().to_string(),
            s3_endpoint: None,
        }
    }
}
