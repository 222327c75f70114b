//! The text of a GET, signed by Signature Version 4.
//!
//! The general client knows how the settings make the bucket's URL and region, so those are read from a URL
//! that it has signed. Most of a signature's work is the same for all the GETs of a second.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use hmac::{Hmac, KeyInit, Mac};
use http::Method;
use object_store::{
    ClientConfigKey, Error, Result,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential},
    path::Path,
    signer::Signer as _,
};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use stratum_model::ObjectName;
use tokio::time::Instant;
use url::{Position, Url};

const SIGNER_LIFETIME: Duration = Duration::from_secs(1);
const PROXY_VARIABLES: [&str; 3] = ["HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"];
const EMPTY_SHA256: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

pub(super) struct Requests {
    builder: AmazonS3Builder,
    /// It is made when first needed, since that reads the machine's certificates.
    client: OnceLock<Option<AmazonS3>>,
    /// Of an object that would lie right under the store's prefix. Its name is one letter.
    example: Path,
    signer: Mutex<Option<(Instant, Arc<Signer>)>>,
}

pub(super) struct Signer {
    pub url: Url,
    /// The signed headers that follow the range, as lines of the canonical request and of the real one.
    headers: [String; 2],
    header_names: &'static str,
    authorization: String,
    /// It has been given all of the string to sign but its last line.
    mac: Hmac<Sha256>,
}

impl Requests {
    /// `None` if requests must be sent in any but the plain way, and above all through a proxy.
    pub fn new(builder: &AmazonS3Builder, prefix: &Path) -> Option<Self> {
        use {AmazonS3ConfigKey::*, ClientConfigKey::*};
        let is_set = |key| (builder.get_config_value(key)).is_some_and(|it| it != "false");
        let unusual = [
            SkipSignature,
            S3Express,
            RequestPayer,
            Client(ProxyUrl),
            Client(NoSystemCertificates),
            Client(AllowInvalidCertificates),
            Client(Http2Only),
            Client(UserAgent),
        ];
        let is_proxy = |name: &str| {
            PROXY_VARIABLES
                .iter()
                .any(|it| it.eq_ignore_ascii_case(name))
        };
        let has_proxy = std::env::vars_os().any(|it| it.0.to_str().is_some_and(is_proxy));
        (!has_proxy && !unusual.iter().any(is_set)).then(|| Self {
            builder: builder.clone(),
            client: OnceLock::new(),
            example: prefix.clone().join("a"),
            signer: Mutex::default(),
        })
    }

    pub async fn signer(&self) -> Result<Arc<Signer>> {
        let now = Instant::now();
        if let Some((made, signer)) = &*self.signer.lock()
            && now < *made + SIGNER_LIFETIME
        {
            return Ok(signer.clone());
        }
        let signer = Arc::new(Box::pin(self.new_signer()).await?);
        *self.signer.lock() = Some((now, signer.clone()));
        Ok(signer)
    }

    async fn new_signer(&self) -> Result<Signer> {
        let unusual = || Error::NotSupported {
            source: "the bucket's URL is unusual".into(),
        };
        let client = self
            .client
            .get_or_init(|| self.builder.clone().build().ok());
        let client = client.as_ref().ok_or_else(unusual)?;
        let url = client
            .signed_url(Method::GET, &self.example, SIGNER_LIFETIME)
            .await?;
        let credential = client.credentials().get_credential().await?;
        Signer::new(url, &credential).ok_or_else(unusual)
    }
}

impl Signer {
    pub fn new(mut url: Url, credential: &AwsCredential) -> Option<Self> {
        let parameter = |name| Some(url.query_pairs().find(|it| it.0 == name)?.1.into_owned());
        let (time, scope) = (parameter("X-Amz-Date")?, parameter("X-Amz-Credential")?);
        let scope = scope.strip_prefix(&credential.key_id)?.strip_prefix('/')?;
        url.set_query(None);
        let url = url.as_str().strip_suffix('a')?.parse().ok()?;

        let keyed = |key: &[u8]| Hmac::<Sha256>::new_from_slice(key).expect("any length will do");
        let first = keyed(format!("AWS4{}", credential.secret_key).as_bytes());
        let derive = |mac: Hmac<_>, part| keyed(&mac.chain_update(part).finalize().into_bytes());
        let mac = scope.split('/').fold(first, derive);

        let token = credential.token.as_deref();
        let headers = [
            ("content-sha256", Some(EMPTY_SHA256)),
            ("date", Some(&time)),
            ("security-token", token),
        ];
        let lines = |gap, end| {
            let line = |(name, value): (_, Option<&str>)| {
                Some(format!("x-amz-{name}:{gap}{}{end}", value?))
            };
            String::from_iter(headers.into_iter().filter_map(line))
        };
        let header_names = match token {
            Some(_) => "host;range;x-amz-content-sha256;x-amz-date;x-amz-security-token",
            None => "host;range;x-amz-content-sha256;x-amz-date",
        };
        let key_id = &credential.key_id;
        let is_plain = |text: &str| text.bytes().all(|it| it.is_ascii_graphic());
        (is_plain(key_id) && is_plain(scope) && token.is_none_or(is_plain)).then(|| Self {
            url,
            headers: [lines("", "\n"), lines(" ", "\r\n")],
            header_names,
            authorization: format!(
                "AWS4-HMAC-SHA256 Credential={key_id}/{scope}, SignedHeaders={header_names}, Signature="
            ),
            mac: mac.chain_update(format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n")),
        })
    }

    /// No name of an object has a character that must be escaped.
    pub fn request(&self, object: &ObjectName, range: &Range<u64>) -> String {
        let (host, folder) = (
            &self.url[Position::BeforeHost..Position::AfterPort],
            self.url.path(),
        );
        let (name, range) = (
            object.to_string(),
            format!("bytes={}-{}", range.start, range.end - 1),
        );
        let ([canonical, sent], names) = (&self.headers, self.header_names);
        #[rustfmt::skip]
        let canonical = [
            "GET\n", folder, &name, "\n\nhost:", host, "\nrange:", &range, "\n", canonical, "\n", names, "\n",
            EMPTY_SHA256,
        ];
        let hash = hex::encode(Sha256::digest(canonical.concat()));
        let signature = hex::encode(self.mac.clone().chain_update(hash).finalize().into_bytes());
        #[rustfmt::skip]
        let request = [
            "GET ", folder, &name, " HTTP/1.1\r\nhost: ", host, "\r\nrange: ", &range, "\r\n", sent,
            "user-agent: stratum\r\nauthorization: ", &self.authorization, &signature, "\r\n\r\n",
        ];
        request.concat()
    }
}
