//! TLS 1.3 between nodes, with raw public keys (RFC 7250). No clock or host name matters.
//!
//! rustls judges a key without waiting, and a look-up has to wait. So that takes two steps:
//!
//! 1. The handshake proves that the other end holds the key that it presents, and notes the key.
//! 2. [`connect`] or [`accept`] looks it up, before the connection carries anything.
//!
//! A process without a directory can check only the shared key. So a server presents its own only to a client
//! that offers an ALPN protocol for it, and a client only to a server that names that as an authority.
//! The protocol's name ends with a MAC of the client's key under the cluster's secret, so that a stranger causes no look-up.

use std::{cell::Cell, sync::Arc};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
    client::{
        ResolvesClientCert, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime},
    server::{
        ClientHello, ResolvesServerCert,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

use crate::node_keys::{KeyId, NodeKeys};

const PROTOCOL: &[u8] = b"stratum-node-key/";

tokio::task_local! {
    /// While a handshake is under way.
    static OTHER_END: OtherEnd;
}

#[derive(Default)]
struct OtherEnd {
    mac: Cell<Option<blake3::Hash>>,
    key: Cell<Option<KeyId>>,
}

/// Among the extensions of each request on a connection whose client presented the shared key.
#[derive(Clone, Copy)]
pub(crate) struct HasSharedKey;

#[derive(Debug, thiserror::Error)]
#[error("its key is not listed in this store")]
pub(crate) struct Unlisted;

type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// The connection that `handshake` opens, if its other end may be believed.
pub(crate) async fn connect<C>(
    keys: Arc<NodeKeys>,
    handshake: impl Future<Output = Result<C, BoxError>>,
) -> Result<C, BoxError> {
    let (connection, shared) = accept(&keys, handshake).await?;
    match shared {
        Some(HasSharedKey) if keys.directory().is_some() => Err(Unlisted.into()),
        _ => Ok(connection),
    }
}

/// The connection that `handshake` opens, if its other end has a listed key or the shared one.
pub(crate) async fn accept<C>(
    keys: &Arc<NodeKeys>,
    handshake: impl Future<Output = Result<C, impl Into<BoxError>>>,
) -> Result<(C, Option<HasSharedKey>), BoxError> {
    let noting = async {
        (
            handshake.await.map_err(Into::into),
            OTHER_END.with(|it| it.key.get()),
        )
    };
    let (connection, key) = OTHER_END.scope(OtherEnd::default(), noting).await;
    let connection = connection?;
    match key {
        Some(key) if keys.is_shared(key) => Ok((connection, Some(HasSharedKey))),
        Some(key) if keys.is_listed(key).await => Ok((connection, None)),
        _ => Err(Unlisted.into()),
    }
}

/// Unless it `is_node`, it knows only the shared key.
pub(crate) fn configs(
    keys: &Arc<NodeKeys>,
    is_node: bool,
) -> Result<(ClientConfig, ServerConfig), Error> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let end = Arc::new(OwnEnd {
        keys: keys.clone(),
        authorities: Vec::from_iter(is_node.then(|| PROTOCOL.to_vec().into())),
        algorithms: provider.signature_verification_algorithms,
    });
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(end.clone())
        .with_client_cert_resolver(end.clone());
    // A resumed session presents no key.
    client.resumption = Resumption::disabled();
    let protocol = [PROTOCOL, end.mac_of(keys.own_id()).as_bytes()].concat();
    client.alpn_protocols.extend(is_node.then_some(protocol));
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(end.clone())
        .with_cert_resolver(end);
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

#[derive(Debug)]
struct OwnEnd {
    keys: Arc<NodeKeys>,
    authorities: Vec<DistinguishedName>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl OwnEnd {
    fn mac_of(&self, key: KeyId) -> blake3::Hash {
        let mac_key = self.keys.derive("stratum 2027-01-08 offer of a node key");
        blake3::keyed_hash(&mac_key, key.as_bytes())
    }

    fn key_for(&self, knows_node_keys: bool) -> Arc<CertifiedKey> {
        match knows_node_keys && self.keys.is_published() {
            true => self.keys.own.clone(),
            false => self.keys.shared.clone(),
        }
    }

    /// It fails unless somebody will look the key up.
    fn note(key: KeyId, is_plausible: impl Fn(&OtherEnd) -> bool) -> Result<(), Error> {
        let noted = OTHER_END.try_with(|it| is_plausible(it).then(|| it.key.set(Some(key))));
        (noted.ok().flatten()).ok_or(CertificateError::UnknownIssuer.into())
    }
}

impl ResolvesServerCert for OwnEnd {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let mut protocols = hello.alpn().into_iter().flatten();
        let mac =
            protocols.find_map(|it| blake3::Hash::from_slice(it.strip_prefix(PROTOCOL)?).ok());
        OTHER_END.try_with(|it| it.mac.set(mac)).ok()?;
        Some(self.key_for(mac.is_some()))
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

impl ResolvesClientCert for OwnEnd {
    fn resolve(&self, authorities: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.key_for(authorities.contains(&PROTOCOL)))
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// What rustls asks alike of the verifiers of both ends.
macro_rules! verify_signatures {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let public_key = SubjectPublicKeyInfoDer::from(&presented[..]);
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

impl ServerCertVerifier for OwnEnd {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Self::note(blake3::hash(presented), |_| true).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for OwnEnd {
    verify_signatures!();

    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let key = blake3::hash(presented);
        let has_secret =
            |it: &OtherEnd| self.keys.is_shared(key) || it.mac.get() == Some(self.mac_of(key));
        Self::note(key, has_secret).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.authorities
    }
}
