//! Connections: accepting them, TLS for clients, and calls between nodes. Nothing here knows what a
//! request means.

mod certificate;
mod discard;
mod eviction;
mod exchange;
mod handshake;
mod listen;
mod liveness;
mod lobby;
mod node_keys;
mod peers;
mod request_budget;
mod standing;
mod tenancy;
mod tunnel;

pub use certificate::{Certificate, InvalidCertificate};
pub use discard::{discard, discard_behind_reply};
pub use listen::Listening;
pub use liveness::PROBE_PATH;
pub use node_keys::{Directory, KeyId, NodeKeys, Reader};
pub use peers::Peers;
pub use request_budget::{RETRY_AFTER_SECONDS, RequestBudget};
pub use standing::{authenticate, bytes_received, is_quiet};
pub use tunnel::{Duplex, Tunnel, accept_tunnel};
