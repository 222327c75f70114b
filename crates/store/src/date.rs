//! Notes the `Date` of the bucket's replies. It tells the bucket's time without a write, and at no
//! cost.

use std::sync::Arc;

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use parking_lot::Mutex;
use stratum_model::Nanos;

pub(crate) type LastDate = Arc<Mutex<Option<Nanos>>>;

#[derive(Debug)]
pub(crate) struct NoteDate<T>(pub T, pub LastDate);

impl<T: HttpConnector> HttpConnector for NoteDate<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = self.0.connect(options)?;
        Ok(HttpClient::new(NoteDate(client, self.1.clone())))
    }
}

#[async_trait]
impl HttpService for NoteDate<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.execute(request).await?;
        // An error may be a proxy's own.
        if response.status().is_success() {
            let date = response.headers().get("date");
            *self.1.lock() = date.and_then(|date| parse(date.to_str().ok()?));
        }
        Ok(response)
    }
}

fn parse(date: &str) -> Option<Nanos> {
    let date = chrono::DateTime::parse_from_rfc2822(date).ok()?;
    date.timestamp_nanos_opt()
}
