//! Only the bucket's own word shows that an object is absent, or that its name is taken.
//!
//! A gateway that has no route to the bucket may answer every request with a 404. So a 404 counts only
//! if it says `NoSuchKey` or `BlobNotFound`, and is otherwise an outage. The reply to a HEAD says nothing,
//! so a GET must bear it out.
//!
//! The client takes every 409 for "it exists already". But most mean that the PUT met another operation,
//! wrote nothing, and should be sent again. So a 409 counts only if the PUT was to create the object and
//! the reply says that it exists, as Azure's does. Any other is an outage.
//!
//! A gateway may also show a page of its own, with a 200. That would pass for an empty listing, so a
//! listing counts only if it reads as one, and so does the reply to a deletion. A PUT's reply counts only
//! if it has no body, as S3's has none. `authenticity` judges what a reply says of an object.

use async_trait::async_trait;
use http::{Method, StatusCode, header::IF_NONE_MATCH};
use object_store::{
    ClientOptions, Result,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
};

use crate::{
    error::{says_no_bucket, without_echo},
    foreign::lists,
};

const LISTING_TAGS: [&str; 3] = ["<ListBucket", "<IsTruncated", "<EnumerationResults"];
const QUOTED_CHARS_MAX: usize = 300;
/// Those with which S3, Azure and GCS answer an upload whose ETag is not its MD5.
const HEADERS_OF_AN_UPLOAD: [&str; 4] = [
    "x-amz-server-side-encryption",
    "x-amz-server-side-encryption-customer-algorithm",
    "x-ms-request-server-encrypted",
    "x-goog-generation",
];

/// Marks the reply to an upload that has one of those.
#[derive(Clone)]
pub(crate) struct TellsHowItIsKept;

/// Turns every 404 or 409 that is not about an object, and every page, into an error of the connection.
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
        let is_copy = request.headers().contains_key("x-amz-copy-source");
        let (is_upload, is_listing) =
            (request.method() == Method::PUT && !is_copy, lists(&request));
        let is_deletion = matches!(request.uri().query(), Some("delete" | "delete="));
        let is_creation = request.headers().contains_key(IF_NONE_MATCH);
        let mut response = self.0.execute(request).await?;
        if is_deletion && response.status().is_success() {
            return unless_a_page(response, |text| text.contains("<Delete")).await;
        }
        if is_listing && response.status().is_success() {
            let is_own = |text: &str| LISTING_TAGS.iter().any(|it| text.contains(it));
            return unless_a_page(response, is_own).await;
        }
        if is_upload && response.status().is_success() {
            if (HEADERS_OF_AN_UPLOAD.iter()).any(|it| response.headers().contains_key(*it)) {
                response.extensions_mut().insert(TellsHowItIsKept);
            }
            return unless_a_page(response, |text| text.trim().is_empty()).await;
        }
        if is_upload && response.status() == StatusCode::CONFLICT {
            return unless_aborted(response, is_creation).await;
        }
        if is_head || response.status() != StatusCode::NOT_FOUND {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = without_echo(&String::from_utf8_lossy(&body));
        if text.contains("<Code>NoSuchKey<") || text.contains("<Code>BlobNotFound<") {
            return Ok(HttpResponse::from_parts(parts, body.into()));
        }
        let kind = match says_no_bucket(&text) {
            true => HttpErrorKind::Unknown,
            false => HttpErrorKind::Request,
        };
        let what = "a 404 that is not about an object, as from a gateway";
        Err(outage(kind, what, &text))
    }
}

async fn unless_aborted(reply: HttpResponse, is_creation: bool) -> Result<HttpResponse, HttpError> {
    let (parts, body) = reply.into_parts();
    let body = body.bytes().await?;
    let text = without_echo(&String::from_utf8_lossy(&body));
    if is_creation && text.contains("AlreadyExists</Code>") {
        return Ok(HttpResponse::from_parts(parts, body.into()));
    }
    let what = "a 409, after which nothing has been written";
    Err(outage(HttpErrorKind::Request, what, &text))
}

fn outage(kind: HttpErrorKind, what: &str, reply: &str) -> HttpError {
    let mut error = what.to_owned();
    // A gateway's own words, such as "not found", would read as if the object were lost.
    if reply.contains("<Code>") {
        error.push_str(": ");
        error.extend(reply.trim().chars().take(QUOTED_CHARS_MAX));
    }
    HttpError::new_boxed(kind, error.into())
}

async fn unless_a_page(
    reply: HttpResponse,
    is_own: fn(&str) -> bool,
) -> Result<HttpResponse, HttpError> {
    let (parts, body) = reply.into_parts();
    let body = body.bytes().await?;
    let text = String::from_utf8_lossy(&body);
    if !is_own(&text) {
        let what = match text.contains("<Code>") {
            true => "the bucket gave an error within a 200",
            false => "a page came in place of the bucket's reply, as from a gateway",
        };
        return Err(outage(HttpErrorKind::Request, what, &without_echo(&text)));
    }
    Ok(HttpResponse::from_parts(parts, body.into()))
}
