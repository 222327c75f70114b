//! Keeps requests from waiting for the endpoint that gives out credentials.
//!
//! A client renews temporary credentials a few minutes before they expire, and meanwhile holds up
//! or fails every request. So a request takes those that the client gave lately, while one task asks it
//! again. An endpoint that fails or hangs then does no harm until they are about to expire.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use object_store::{CredentialProvider, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::error::without_echo;

/// Credentials are not used when they may have less than this left.
const MARGIN: Duration = Duration::from_secs(20);
const ASK_PERIOD: Duration = Duration::from_secs(1);

type Provider<C> = Arc<dyn CredentialProvider<Credential = C>>;

pub(crate) struct RenewedAhead<C> {
    source: Arc<Source<C>>,
    asking: Mutex<Option<AbortOnDropHandle<()>>>,
}

struct Source<C> {
    provider: Provider<C>,
    usable_for: Duration,
    /// With the time by both clocks, since only the wall clock shows a suspension.
    last: Mutex<Option<(Arc<C>, Instant, SystemTime)>>,
}

impl<C> RenewedAhead<C> {
    /// What `provider` gives has at least `lead` left, unless the endpoint had nothing better.
    pub fn new(provider: Provider<C>, lead: Duration) -> Arc<Self> {
        let (last, asking) = Default::default();
        let usable_for = lead - MARGIN;
        let source = Arc::new(Source {
            provider,
            usable_for,
            last,
        });
        Arc::new(Self { source, asking })
    }
}

impl<C> Source<C> {
    async fn ask(&self) -> Result<Arc<C>> {
        let (asked, wall_clock) = (Instant::now(), SystemTime::now());
        let given = self.provider.get_credential().await?;
        *self.last.lock() = Some((given.clone(), asked, wall_clock));
        Ok(given)
    }

    fn usable(&self) -> Option<Arc<C>> {
        let (given, asked, wall_clock) = self.last.lock().clone()?;
        let age = (asked.elapsed()).max(wall_clock.elapsed().unwrap_or_default());
        (age < self.usable_for).then_some(given)
    }
}

#[async_trait]
impl<C: Send + Sync + 'static> CredentialProvider for RenewedAhead<C> {
    type Credential = C;

    async fn get_credential(&self) -> Result<Arc<C>> {
        let Some(usable) = self.source.usable() else {
            return self.source.ask().await;
        };
        let mut asking = self.asking.lock();
        if asking.as_ref().is_none_or(AbortOnDropHandle::is_finished) {
            let source = self.source.clone();
            *asking = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                if let Err(error) = source.ask().await {
                    let error = without_echo(&error.to_string());
                    tracing::warn!(%error, "could not renew the bucket's credentials, which expire within minutes");
                }
                sleep(ASK_PERIOD).await;
            })));
        }
        Ok(usable)
    }
}

impl<C> fmt::Debug for RenewedAhead<C> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("RenewedAhead")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use object_store::aws::AwsCredential;

    use super::*;

    /// It gives a key, or fails if that is empty, or hangs if there is none.
    #[derive(Debug)]
    struct Endpoint(Mutex<Option<&'static str>>);

    #[async_trait]
    impl CredentialProvider for Endpoint {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> Result<Arc<AwsCredential>> {
            let key = *self.0.lock();
            match key {
                None => std::future::pending().await,
                Some("") => Err(object_store::Error::NotSupported {
                    source: "down".into(),
                }),
                Some(key) => Ok(Arc::new(AwsCredential {
                    key_id: key.into(),
                    secret_key: String::new(),
                    token: None,
                })),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_endpoint_that_fails_or_hangs_stops_nothing_while_the_credentials_last() {
        for fault in [Some(""), None] {
            let endpoint = Arc::new(Endpoint(Mutex::new(Some("first"))));
            let renewed = RenewedAhead::new(endpoint.clone(), Duration::from_mins(5));
            let key_after = async |seconds| {
                sleep(Duration::from_secs(seconds)).await;
                let given = renewed.get_credential().now_or_never()?.ok()?;
                Some(given.key_id.clone())
            };
            assert_eq!(key_after(0).await.unwrap(), "first");
            *endpoint.0.lock() = Some("second");
            key_after(2).await.unwrap();
            assert_eq!(key_after(2).await.unwrap(), "second");
            *endpoint.0.lock() = fault;
            for _ in 0..27 {
                assert_eq!(key_after(10).await.unwrap(), "second");
            }
            assert_eq!(key_after(30).await, None);
            *endpoint.0.lock() = Some("third");
            assert_eq!(key_after(0).await.unwrap(), "third");
        }
    }
}
