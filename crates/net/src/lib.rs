//! Connections: accepting them, TLS for clients, and calls between nodes. Nothing here knows what a
//! request means.

mod certificate;
mod discard;
mod exchange;
mod listen;
mod peers;
mod tunnel;

pub use certificate::{Certificate, InvalidCertificate};
pub use discard::discard;
pub use listen::Listening;
pub use peers::Peers;
pub use tunnel::{Duplex, Tunnel, accept_tunnel};
