//! Has every PUT to GCS or Azure carry the MD5 of its body, so that the bucket refuses one that changed
//! on its way. Their clients send no digest, and neither API signs the body as S3's does.

use async_trait::async_trait;
use base64::{Engine, prelude::BASE64_STANDARD};
use http::{HeaderValue, Method, header::AUTHORIZATION};
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::{
    ClientOptions,
    azure::{AzureAuthorizer, AzureCredentialProvider},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
};

/// Two milliseconds of hashing, after which other tasks get their turn.
const STEP_BYTES: usize = 1 << 20;

/// With Azure's credentials, if it is for Azure: an account key signs that header too.
#[derive(Debug)]
pub(crate) struct ContentMd5<T>(pub T, pub Option<AzureCredentialProvider>);

impl<T: HttpConnector> HttpConnector for ContentMd5<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = self.0.connect(options)?;
        Ok(HttpClient::new(ContentMd5(client, self.1.clone())))
    }
}

#[async_trait]
impl HttpService for ContentMd5<HttpClient> {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() == Method::PUT {
            let digest = digest(&request).await?;
            request.headers_mut().insert("content-md5", digest);
            if let Some(credentials) = &self.1 {
                let signed = sign_again(&mut request, credentials).await;
                signed.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
            }
        }
        self.0.execute(request).await
    }
}

async fn digest(request: &HttpRequest) -> Result<HeaderValue, HttpError> {
    let (mut body, mut md5) = (request.body().clone(), Md5::new());
    while let Some(frame) = body.frame().await {
        for step in frame?.into_data().unwrap_or_default().chunks(STEP_BYTES) {
            md5.update(step);
            tokio::task::yield_now().await;
        }
    }
    let text = BASE64_STANDARD.encode(md5.finalize());
    Ok(text.try_into().expect("base64 is valid in a header"))
}

async fn sign_again(
    request: &mut HttpRequest,
    credentials: &AzureCredentialProvider,
) -> object_store::Result<()> {
    let account = request.headers().get(AUTHORIZATION).and_then(|value| {
        let signature = value.to_str().ok()?.strip_prefix("SharedKey ")?;
        Some(signature.split_once(':')?.0.to_owned())
    });
    if let Some(account) = account {
        let key = credentials.get_credential().await?;
        request.headers_mut().remove(AUTHORIZATION);
        AzureAuthorizer::new(&key, &account).try_authorize(request)?;
    }
    Ok(())
}
