//! Loopback ports that stay free while their server is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;

use anyhow::Context;

/// A TCP port that no other lab process will choose while this value lives.
///
/// Asking the kernel for any port will not do: it lends those to outgoing connections, so a node
/// that restarts under load would sooner or later find its own port taken.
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
        let lent = ephemeral_ports().unwrap_or(32_768..=u16::MAX);
        let attempt = |number| {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, number));
            let lock = UdpSocket::bind(address).ok()?;
            TcpListener::bind(address).ok()?;
            Some(Self {
                address,
                _lock: lock,
            })
        };
        let drawn = (0..10_000).map(|_| rand::random_range(10_000..=u16::MAX));
        // On a machine that lends them all, a lent one has to do.
        let drawn = drawn
            .clone()
            .filter(|number| !lent.contains(number))
            .chain(drawn);
        preferred
            .into_iter()
            .chain(drawn)
            .find_map(attempt)
            .context("found no free loopback port")
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

fn ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = range.trim().split_once('\t')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}
