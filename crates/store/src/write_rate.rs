//! GCS and R2 take one write a second to a name, and answer 429 to the next.
//!
//! No timer rewrites a name that often. But two writes can meet, as when a node takes a lease
//! that its holder has just renewed. The second is then repeated until that second has passed.

use std::time::Duration;

use async_trait::async_trait;
use http::{Method, StatusCode};
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use tokio_util::sync::CancellationToken;

/// Together a little over a second, and less than a write of the lease may take.
const PAUSES: [Duration; 3] = [Duration::from_millis(350); 3];

/// Whether a bucket has shown that it has such a limit.
#[derive(Clone, Debug, Default)]
pub(crate) struct WriteLimit(CancellationToken);

impl WriteLimit {
    pub fn was_met(&self) -> bool {
        self.0.is_cancelled()
    }

    /// Gives the `work` up as soon as it has, and does not begin it afterwards.
    pub async fn unless_met<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.0.run_until_cancelled(work).await
    }
}

#[derive(Debug)]
pub(crate) struct PaceWrites<T>(pub T, pub WriteLimit);

impl<T: HttpConnector> HttpConnector for PaceWrites<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(PaceWrites(
            self.0.connect(options)?,
            self.1.clone(),
        )))
    }
}

#[async_trait]
impl HttpService for PaceWrites<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() == Method::PUT {
            for pause in PAUSES {
                let response = self.0.execute(request.clone()).await?;
                if response.status() != StatusCode::TOO_MANY_REQUESTS {
                    return Ok(response);
                }
                drop(response);
                self.1.0.cancel();
                tokio::time::sleep(pause).await;
            }
        }
        self.0.execute(request).await
    }
}
