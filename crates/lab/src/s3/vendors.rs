//! Makes the stand-in depart from S3 as other vendors do. GCS and R2 are imitated from their
//! documents, and Ceph from what its release 16 did.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hyper::header::{CONTENT_TYPE, HeaderValue, IF_MATCH, IF_NONE_MATCH};
use hyper::{HeaderMap, Method, Request, Response, StatusCode};
use object_store::path::Path;
use s3s::service::S3Service;
use s3s::{Body, HttpError};
use serde::{Deserialize, Serialize};

use super::gate::error_reply;
use super::objects::{Description, Objects};

/// Whose object storage the stand-in imitates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Vendor {
    #[default]
    Amazon,
    /// Conditions on generations and not on ETags, deletions in batches, and one write a second to a name
    Gcs,
    /// One write a second to a name
    R2,
    /// Refuses an ETag in quotes, and tells the losers of a close race 500
    Ceph,
    /// Answers a conditional PUT with 501
    Swift,
}

const REWRITE_GAP_MIN: Duration = Duration::from_secs(1);
const CLOSE_RACE: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(super) struct Imitation {
    s3: S3Service,
    objects: Arc<Objects>,
    /// Makes one step of looking at an object and serving its request.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Imitation {
    pub fn new(objects: Arc<Objects>) -> Self {
        Self {
            s3: super::protocol::service(objects.clone()),
            objects,
            turn: Arc::default(),
        }
    }

    pub async fn call(
        &self,
        vendor: Vendor,
        mut request: Request<Body>,
    ) -> Result<Response<Body>, HttpError> {
        if vendor == Vendor::Amazon {
            return self.s3.call(request).await;
        }
        let _turn = self.turn.lock().await;
        let path = decoded(request.uri().path());
        let current = || self.objects.get(&path).map(|it| it.description.clone());
        if request.method() == Method::PUT
            && let Some((status, code)) =
                refusal(vendor, request.headers(), current(), self.objects.now())
        {
            return Ok(error_reply(status, code));
        }
        if vendor != Vendor::Gcs {
            return self.s3.call(request).await;
        }
        if path == "batch/storage/v1" {
            let body = request.body().bytes().unwrap_or_default();
            return Ok(self.delete_batch(&String::from_utf8_lossy(&body)));
        }
        if request.method() == Method::PUT {
            request.headers_mut().remove(IF_MATCH);
            request.headers_mut().remove(IF_NONE_MATCH);
        }
        let mut response = self.s3.call(request).await?;
        let generation = HeaderValue::from(generation(current().as_ref()));
        response
            .headers_mut()
            .insert("x-goog-generation", generation);
        Ok(response)
    }

    /// Unlike S3, GCS reports the objects that were not there.
    fn delete_batch(&self, batch: &str) -> Response<Body> {
        let targets = batch.lines().filter_map(|line| {
            let target = line
                .strip_prefix("DELETE /storage/v1/b/")?
                .split(' ')
                .next()?;
            Some(decoded(&target.replacen("/o/", "/", 1)))
        });
        let mut body = String::new();
        for (number, path) in targets.enumerate() {
            let status = self
                .objects
                .get(&path)
                .map_or("404 Not Found", |_| "204 No Content");
            self.objects.delete(&path);
            body += &format!(
                "--batch\r\nContent-Type: application/http\r\nContent-ID: <response+{number}>\r\n\r\n\
                 HTTP/1.1 {status}\r\nContent-Length: 0\r\n\r\n\r\n"
            );
        }
        let reply = Response::builder().header(CONTENT_TYPE, "multipart/mixed; boundary=batch");
        (reply.body((body + "--batch--\r\n").into())).expect("its header is valid")
    }
}

/// What the vendor says to a PUT that S3 might take.
fn refusal(
    vendor: Vendor,
    headers: &HeaderMap,
    current: Option<Description>,
    now: SystemTime,
) -> Option<(StatusCode, &'static str)> {
    let header = |name| headers.get(name)?.to_str().ok();
    let is_younger = |age| current.as_ref().is_some_and(|it| now < it.modified + age);
    let is_conditional = header("if-match").or(header("if-none-match")).is_some();
    let has_lost = header("if-none-match").is_some()
        || header("if-match").is_some_and(|tag| current.as_ref().is_some_and(|it| it.etag != tag));
    let is_other_generation = header("x-goog-if-generation-match")
        .is_some_and(|wanted| wanted != generation(current.as_ref()).to_string());
    let failed = (StatusCode::PRECONDITION_FAILED, "PreconditionFailed");
    Some(match vendor {
        Vendor::Gcs | Vendor::R2 if is_younger(REWRITE_GAP_MIN) => {
            (StatusCode::TOO_MANY_REQUESTS, "SlowDown")
        }
        Vendor::Gcs if is_other_generation => failed,
        Vendor::Ceph if header("if-match").is_some_and(|tag| tag.starts_with('"')) => failed,
        Vendor::Ceph if has_lost && is_younger(CLOSE_RACE) => {
            (StatusCode::INTERNAL_SERVER_ERROR, "UnknownError")
        }
        Vendor::Swift if is_conditional => (StatusCode::NOT_IMPLEMENTED, "NotImplemented"),
        _ => return None,
    })
}

/// Zero stands for no object.
fn generation(object: Option<&Description>) -> u64 {
    let written = object.and_then(|it| it.modified.duration_since(UNIX_EPOCH).ok());
    written.map_or(0, |it| it.as_micros() as u64)
}

fn decoded(path: &str) -> String {
    Path::from_url_path(path).map_or_else(|_| path.into(), String::from)
}
