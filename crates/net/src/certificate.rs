//! What a node shows to its clients. It can be replaced while the node runs, since certificates are
//! renewed often.

use std::sync::Arc;

use parking_lot::RwLock;
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};

/// Never quotes the files, since one of them is secret.
#[derive(Debug, thiserror::Error)]
pub enum InvalidCertificate {
    #[error("found no certificate in PEM form, which starts with -----BEGIN CERTIFICATE-----")]
    Chain,
    #[error(
        "found no unencrypted private key in PEM form, which starts with a line like -----BEGIN PRIVATE KEY-----"
    )]
    Key,
    #[error(
        "the key cannot be used with the first certificate ({0}): give the key that it was issued for"
    )]
    Pair(#[from] rustls::Error),
}

/// Every handshake fails until one is loaded.
#[derive(Debug, Default)]
pub struct Certificate(RwLock<Option<Arc<CertifiedKey>>>);

impl Certificate {
    /// For connections from now on. After an error the last one stays.
    pub fn load(&self, chain_pem: &[u8], key_pem: &[u8]) -> Result<(), InvalidCertificate> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(chain_pem).collect();
        let chain = chain
            .ok()
            .filter(|chain| !chain.is_empty())
            .ok_or(InvalidCertificate::Chain)?;
        let key = PrivateKeyDer::from_pem_slice(key_pem).or(Err(InvalidCertificate::Key))?;
        *self.0.write() = Some(Arc::new(CertifiedKey::from_der(
            chain,
            key,
            &default_provider(),
        )?));
        Ok(())
    }

    pub fn tls(self: Arc<Self>) -> Arc<ServerConfig> {
        let versions = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions();
        let mut tls = versions
            .expect("the defaults fit together")
            .with_no_client_auth()
            .with_cert_resolver(self);
        tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Arc::new(tls)
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        self.0.read().clone()
    }
}
