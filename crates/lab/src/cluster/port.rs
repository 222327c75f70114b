//! Loopback ports that stay free while their server is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::Context;

/// A TCP port that no other lab process will choose while this value lives.
///
/// Asking the kernel for any port will not do: it lends those to outgoing connections, so a node that restarts under load
/// would sooner or later find its own port taken.
pub struct Port {
    address: SocketAddr,
    /// The UDP port of the same number serves as a machine-wide lock.
    _lock: UdpSocket,
}

impl Port {
    pub fn reserve() -> anyhow::Result<Self> {
        Self::reserve_preferring(None)
    }

    pub(super) fn reserve_preferring(preferred: Option<u16>) -> anyhow::Result<Self> {
        const BELOW_EPHEMERAL: std::ops::Range<u16> = 10_000..32_768;
        let attempt = |number| {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, number));
            let lock = UdpSocket::bind(address).ok()?;
            TcpListener::bind(address).ok()?;
            Some(Self { address, _lock: lock })
        };
        let drawn = (0..1000).map(|_| rand::random_range(BELOW_EPHEMERAL));
        preferred.into_iter().chain(drawn).find_map(attempt).context("found no free loopback port")
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
