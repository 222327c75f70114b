//! Which public keys are those of this cluster's nodes.
//!
//! There are two kinds of Ed25519 key:
//!
//! | key | who has it | what it proves |
//! |---|---|---|
//! | the *shared key* | anyone who has the cluster's secret, from which it is derived | that they have read the bucket, or a backup |
//! | a *node key* | one process, which draws it and keeps it in memory | if the [`Directory`] lists it, that they can write the bucket |
//!
//! A node presents its own key once that is published. Whoever presents the shared key is only a
//! *reader*, as a node is that cannot write the bucket.
//!
//! A key is looked up once, and is then known until this process ends.

use std::{
    collections::{HashMap, HashSet},
    fmt,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use rustls::{crypto::aws_lc_rs, pki_types::PrivatePkcs8KeyDer, sign::CertifiedKey};
use tokio::runtime::Handle;

/// What stands before the 32 bytes of an Ed25519 private key in PKCS #8 (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The hash of a public key.
pub type KeyId = blake3::Hash;

/// Where nodes publish their keys.
pub trait Directory: Send + Sync {
    /// False if it cannot tell. It must end by itself.
    fn lists(&self, key: KeyId) -> BoxFuture<'static, bool>;
    /// Whether a [`Reader`] may call this route.
    fn is_open_to_readers(&self, path: &str) -> bool;
}

/// Among the extensions of a call whose sender has shown only the shared key.
#[derive(Clone, Copy)]
pub struct Reader;

/// This process's keys, and those that it has found listed.
pub struct NodeKeys {
    secret: String,
    pub(crate) shared: Arc<CertifiedKey>,
    pub(crate) own: Arc<CertifiedKey>,
    is_published: AtomicBool,
    directory: OnceLock<(Box<dyn Directory>, Handle)>,
    known: Mutex<HashSet<KeyId>>,
    look_ups: Mutex<HashMap<KeyId, Shared<BoxFuture<'static, ()>>>>,
}

impl NodeKeys {
    pub fn new(secret: &str) -> Arc<Self> {
        let (mut seed, random) = ([0; 32], aws_lc_rs::default_provider().secure_random);
        random.fill(&mut seed).expect("the system has randomness");
        let shared = blake3::derive_key("stratum 2027-01-01 key between nodes", secret.as_bytes());
        let own = key_from(seed);
        Arc::new(Self {
            secret: secret.to_owned(),
            shared: key_from(shared),
            known: Mutex::new([id_of(&own)].into()),
            own,
            is_published: false.into(),
            directory: OnceLock::new(),
            look_ups: Mutex::default(),
        })
    }

    /// Until then no other node key is known, and the shared key is trusted. Only the first call counts.
    /// Look-ups run on its runtime, so that none waits behind a query.
    pub fn set_directory(&self, directory: impl Directory + 'static) {
        self.directory
            .get_or_init(|| (Box::new(directory), Handle::current()));
    }

    /// What is to be published.
    pub fn own_id(&self) -> KeyId {
        id_of(&self.own)
    }

    pub fn note_published(&self) {
        self.is_published.store(true, Relaxed);
    }

    pub fn is_published(&self) -> bool {
        self.is_published.load(Relaxed)
    }

    /// Without asking the directory.
    pub fn knows(&self, key: KeyId) -> bool {
        self.known.lock().contains(&key)
    }

    /// A symmetric key that is the same on every node, and for whoever reads the bucket.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, self.secret.as_bytes())
    }

    pub(crate) fn is_shared(&self, key: KeyId) -> bool {
        key == id_of(&self.shared)
    }

    pub(crate) fn directory(&self) -> Option<&dyn Directory> {
        self.directory.get().map(|it| &*it.0)
    }

    /// The look-up outlives its caller, so that calls with short deadlines get through on a slow bucket.
    pub(crate) async fn is_listed(self: &Arc<Self>, key: KeyId) -> bool {
        if let (false, Some((directory, runtime))) = (self.knows(key), self.directory.get()) {
            let begin = || {
                let (keys, is_listed) = (self.clone(), directory.lists(key));
                let task = runtime.spawn(async move {
                    if is_listed.await {
                        keys.known.lock().insert(key);
                    }
                    keys.look_ups.lock().remove(&key);
                });
                task.map(drop).boxed().shared()
            };
            let look_up = self
                .look_ups
                .lock()
                .entry(key)
                .or_insert_with(begin)
                .clone();
            look_up.await;
        }
        self.knows(key)
    }
}

impl fmt::Debug for NodeKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "NodeKeys({})", self.own_id())
    }
}

fn id_of(key: &CertifiedKey) -> KeyId {
    blake3::hash(&key.cert[0])
}

fn key_from(seed: [u8; 32]) -> Arc<CertifiedKey> {
    let der = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat());
    let key = aws_lc_rs::sign::any_eddsa_type(&der).expect("any 32 bytes are an Ed25519 key");
    let public_key = key.public_key().expect("it has one").to_vec();
    CertifiedKey::new(vec![public_key.into()], key).into()
}
