//! Only the bucket's own word shows that an object is absent.
//!
//! A gateway that has no route to the bucket may answer every request with a 404. So a 404 counts only
//! if it says `NoSuchKey`, and is otherwise an outage. The reply to a HEAD says nothing, so a GET must
//! bear it out.
//!
//! A gateway may also show a page of its own, with a 200. That would pass for a damaged object, or for an
//! empty listing, so it is an outage too.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use futures::stream::BoxStream;
use http::{Method, StatusCode, header::CONTENT_TYPE};
use object_store::{
    ClientOptions, CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
    path::Path,
};

use crate::{
    error::{NO_BUCKET, without_echo},
    foreign::lists,
};

const QUOTED_CHARS_MAX: usize = 300;

/// Turns every 404 that is not about an object, and every page, into an error of the connection.
#[derive(Debug)]
pub(crate) struct Check404<T>(pub T);

impl<T: HttpConnector> HttpConnector for Check404<T> {
    fn connect(&self, options: &ClientOptions) -> Result<HttpClient> {
        Ok(HttpClient::new(Check404(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for Check404<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_head = request.method() == Method::HEAD;
        let (is_read, is_listing) = (is_head || request.method() == Method::GET, lists(&request));
        let response = self.0.execute(request).await?;
        if is_read && response.status().is_success() {
            return unless_a_page(response, is_listing).await;
        }
        if is_head || response.status() != StatusCode::NOT_FOUND {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = without_echo(&String::from_utf8_lossy(&body));
        if text.contains("<Code>NoSuchKey<") {
            return Ok(HttpResponse::from_parts(parts, body.into()));
        }
        let kind = match text.contains(NO_BUCKET) {
            true => HttpErrorKind::Unknown,
            false => HttpErrorKind::Request,
        };
        let text = String::from_iter(text.trim().chars().take(QUOTED_CHARS_MAX));
        let error = format!("a 404 that does not say NoSuchKey, as from a gateway: {text}");
        Err(HttpError::new_boxed(kind, error.into()))
    }
}

/// No object of a store is HTML. But some buckets give their listings that type, so those are judged by
/// their text.
async fn unless_a_page(reply: HttpResponse, is_listing: bool) -> Result<HttpResponse, HttpError> {
    let (parts, mut body) = reply.into_parts();
    let is_page = if is_listing {
        let bytes = body.bytes().await?;
        body = bytes.clone().into();
        let text = String::from_utf8_lossy(&bytes);
        !text.contains("<ListBucket") && !text.contains("<IsTruncated")
    } else {
        (parts.headers.get(CONTENT_TYPE)).is_some_and(|it| it.as_bytes().starts_with(b"text/html"))
    };
    if is_page {
        let error = "a page came in place of the bucket's reply, as from a gateway";
        return Err(HttpError::new_boxed(HttpErrorKind::Request, error.into()));
    }
    Ok(HttpResponse::from_parts(parts, body))
}

/// Follows a HEAD that gets a 404 with a GET.
#[derive(Debug)]
pub(crate) struct CheckHeads(pub Arc<dyn ObjectStore>);

#[async_trait]
impl ObjectStore for CheckHeads {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if !options.head {
            return self.0.get_opts(path, options).await;
        }
        match self.0.get_opts(path, options.clone()).await {
            // Should the object be there after all, the body of this reply is left unread.
            Err(Error::NotFound { .. }) => self.0.get_opts(path, options.with_head(false)).await,
            reply => reply,
        }
    }

    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.0.put_opts(path, body, how).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, how).await
    }
}

impl fmt::Display for CheckHeads {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}
