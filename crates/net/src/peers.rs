//! Calls between nodes: HTTP over TLS 1.3, in which both ends prove that they know the cluster's
//! secret.
//!
//! Every node derives the same Ed25519 key from the secret, presents it as a raw public key (RFC
//! 7250), and accepts no other. So there is nothing to configure or renew, the secret never
//! travels, and no clock or host name matters.
//!
//! Every copy of a store has that secret. So a call also bears the token of the caller's copy, and a
//! node with another token refuses it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    extract::Request,
    http::StatusCode,
    middleware::{Next, from_fn},
    response::Response,
};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{
        CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
    },
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use stratum_telemetry::TRACEPARENT;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tracing::{Instrument, Span};

use crate::Listening;

/// What stands before the 32 bytes of an Ed25519 private key in PKCS #8 (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PLACE: &str = "stratum-place";

/// Clones share their connections.
#[derive(Clone)]
pub struct Peers {
    client: reqwest::Client,
    calling: ClientConfig,
    server: Arc<ServerConfig>,
    handshakes_max: usize,
    /// Zero, which every node accepts, for callers whose messages carry the token themselves.
    place: Arc<AtomicU64>,
}

impl Peers {
    pub fn new(secret: &str) -> Self {
        let (client, server) = tls(secret, secret).expect("any 32 bytes are an Ed25519 key");
        Self::with(client, Arc::new(server))
    }

    /// A connection runs on the threads that opened it, so callers that may be starved must not
    /// lend theirs to others.
    pub fn with_own_connections(&self) -> Self {
        Self {
            place: self.place.clone(),
            ..Self::with(self.calling.clone(), self.server.clone())
        }
    }

    /// Sets the token, for all that were made from this one too.
    pub fn set_place(&self, token: u64) {
        self.place.store(token, Relaxed);
    }

    fn with(calling: ClientConfig, server: Arc<ServerConfig>) -> Self {
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_backend_preconfigured(calling.clone())
            .connect_timeout(Duration::from_secs(2))
            .pool_idle_timeout(Duration::from_secs(20));
        Self {
            client: client.build().expect("these settings are valid"),
            calling,
            server,
            handshakes_max: Listening::default().anonymous_max,
            place: Arc::default(),
        }
    }

    /// [`Self::serve`] closes the oldest unfinished handshake beyond so many.
    pub fn with_handshakes_max(self, handshakes_max: usize) -> Self {
        Self {
            handshakes_max,
            ..self
        }
    }

    /// A call to the node that advertises `address`. It has no deadline until the caller gives it
    /// one.
    pub fn post(&self, address: &str, path: &str) -> reqwest::RequestBuilder {
        let post = self.client.post(format!("https://{address}{path}"));
        let post = post.header(PLACE, self.place.load(Relaxed));
        let traceparent = stratum_telemetry::traceparent(&Span::current());
        traceparent
            .into_iter()
            .fold(post, |post, it| post.header(TRACEPARENT, it))
    }

    /// Never ends. Only nodes of this cluster get as far as `routes`.
    pub async fn serve(self, listener: TcpListener, routes: Router) {
        let check_place = move |request: Request, next: Next| {
            let theirs = request.headers().get(PLACE);
            let theirs = theirs.and_then(|it| it.to_str().ok()?.parse().ok());
            let fits = theirs == Some(0) || theirs == Some(self.place.load(Relaxed));
            async move {
                match fits {
                    true => Ok(next.run(request).await),
                    false => Err(StatusCode::SERVICE_UNAVAILABLE),
                }
            }
        };
        let listening = Listening {
            tls: Some(self.server),
            handshake_authenticates: true,
            anonymous_max: self.handshakes_max,
            ..Listening::default()
        };
        listening
            .serve(
                listener,
                routes
                    .layer(from_fn(check_place))
                    .layer(from_fn(continue_trace)),
                CancellationToken::new(),
            )
            .await;
    }
}

async fn continue_trace(request: Request, next: Next) -> Response {
    let traceparent = request
        .headers()
        .get(TRACEPARENT)
        .and_then(|it| it.to_str().ok());
    let name = || request.uri().path().to_owned();
    let span = stratum_telemetry::continued(name, traceparent);
    next.run(request).instrument(span).await
}

/// The two secrets differ only for the impostors in tests.
fn tls(own_secret: &str, trusted_secret: &str) -> Result<(ClientConfig, ServerConfig), Error> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let public_key = derive_key(trusted_secret)?.end_entity_cert()?.to_vec();
    let trusted = Arc::new(OnlyKey {
        public_key,
        algorithms: provider.signature_verification_algorithms,
    });
    let own = Arc::new(derive_key(own_secret)?);
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(trusted.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            own.clone(),
        )));
    let server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(trusted)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own)));
    Ok((client, server))
}

fn derive_key(secret: &str) -> Result<CertifiedKey, Error> {
    let seed = blake3::derive_key("stratum 2027-01-01 key between nodes", secret.as_bytes());
    let key =
        aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat()))?;
    let public_key = key
        .public_key()
        .ok_or(Error::NoCertificatesPresented)?
        .to_vec();
    Ok(CertifiedKey::new(vec![public_key.into()], key))
}

#[derive(Debug)]
struct OnlyKey {
    public_key: Vec<u8>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl OnlyKey {
    fn check(&self, presented: &[u8]) -> Result<(), Error> {
        if presented == self.public_key {
            Ok(())
        } else {
            Err(CertificateError::UnknownIssuer.into())
        }
    }
}

/// What rustls asks alike of the verifiers of both ends.
macro_rules! verify_signatures {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let public_key = SubjectPublicKeyInfoDer::from(&self.public_key[..]);
            verify_tls13_signature_with_raw_key(message, &public_key, signature, &self.algorithms)
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for OnlyKey {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented)
            .map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for OnlyKey {
    verify_signatures!();

    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented)
            .map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Knows whom to expect, but not the secret itself.
    fn impostor() -> Peers {
        let (client, server) = tls("guess", "secret").unwrap();
        Peers::with(client, Arc::new(server))
    }

    async fn is_answered(caller: Peers, called: Peers) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(called.serve(listener, Router::new()));
        caller.post(&address, "/").send().await.is_ok()
    }

    #[tokio::test]
    async fn both_ends_must_know_the_secret() {
        assert!(is_answered(Peers::new("secret"), Peers::new("secret")).await);
        assert!(!is_answered(impostor(), Peers::new("secret")).await);
        assert!(!is_answered(Peers::new("secret"), impostor()).await);
    }
}
