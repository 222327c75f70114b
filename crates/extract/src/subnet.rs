//! Ranges of IP addresses, such as `10.0.0.0/8`.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;

/// A range of IPv4 or IPv6 addresses.
#[derive(Clone, Copy, Debug)]
pub struct Subnet(IpNet);

impl Subnet {
    /// From CIDR notation.
    pub fn new(text: &str) -> Option<Self> {
        text.parse().ok().map(Self)
    }

    /// Whether the text is an address in the range. It may have a port, or IPv6's brackets or zone.
    /// `::ffff:10.0.0.7`, as a dual-stack socket reports its peer, is `10.0.0.7` too.
    pub fn contains(self, text: &str) -> bool {
        address(text.trim_ascii())
            .is_some_and(|it| self.0.contains(&it) || self.0.contains(&it.to_canonical()))
    }
}

fn address(text: &str) -> Option<IpAddr> {
    if let Ok(with_port) = text.parse::<SocketAddr>() {
        return Some(with_port.ip());
    }
    match text.trim_start_matches('[').split_once(['%', ']']) {
        Some((address, _)) => address.parse().ok().map(IpAddr::V6),
        None => text.parse().ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_found_however_it_is_written() {
        for (subnet, text, expected) in [
            ("10.0.0.0/8", "10.255.0.7", true),
            ("10.1.2.3/8", "10.0.0.7:443", true),
            ("10.0.0.0/8", "::ffff:10.0.0.7", true),
            ("10.0.0.0/8", "110.0.0.7", false),
            ("10.0.0.0/8", "10.0.0.7.example.com", false),
            ("10.0.0.128/25", "10.0.0.127", false),
            ("0.0.0.0/0", "::1", false),
            ("2001:db8::/32", "2001:0DB8:0::1", true),
            ("2001:db8::/32", "[2001:db8::1]:80", true),
            ("2001:db8::/32", "[2001:db8::1]", true),
            ("2001:db8::/32", "2001:db9::1", false),
            ("fe80::/10", "fe80::1%eth0", true),
        ] {
            let found = Subnet::new(subnet).unwrap().contains(text);
            assert_eq!(found, expected, "{text} in {subnet}");
        }
    }
}
