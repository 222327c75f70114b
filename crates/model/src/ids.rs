//! Identifiers, each its own type so that one cannot be passed for another.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};
use stratum_wire::{convert, newtype};

/// Whose data this is. Part of every catalog key and object path, hence the narrow alphabet.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Tenant(Arc<str>);
convert!(Tenant as Arc<str>, |tenant| tenant.0.clone(), |name| name
    .parse()
    .or(Err(stratum_wire::Error::Malformed("a tenant is misnamed"))));

#[derive(Debug, thiserror::Error)]
#[error("{0:?} cannot name a tenant: use 1 to 64 lower-case letters, digits, '-' or '_'")]
pub struct InvalidTenant(String);

impl Tenant {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// The only tenant of a cluster that has no keys.
impl Default for Tenant {
    fn default() -> Self {
        Self("default".into())
    }
}

impl FromStr for Tenant {
    type Err = InvalidTenant;

    fn from_str(name: &str) -> Result<Self, InvalidTenant> {
        let allowed = |byte: u8| {
            byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-' || byte == b'_'
        };
        let valid = (1..=64).contains(&name.len()) && name.bytes().all(allowed);
        if valid {
            Ok(Self(name.into()))
        } else {
            Err(InvalidTenant(name.to_owned()))
        }
    }
}

impl TryFrom<String> for Tenant {
    type Error = InvalidTenant;

    fn try_from(name: String) -> Result<Self, InvalidTenant> {
        name.parse()
    }
}

impl From<Tenant> for String {
    fn from(tenant: Tenant) -> String {
        tenant.as_str().to_owned()
    }
}

impl fmt::Display for Tenant {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// A state of the catalog. Every commit makes the next one. Clients know it by its [`SnapshotNumber`].
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64);
newtype!(Version(u64));

impl Version {
    /// The least that a recovery skips ahead. The lost catalog's last versions may have left no
    /// trace in the bucket, though clients have seen them. This is many hours of versions.
    pub const RECOVERY_GAP: u64 = 1 << 20;

    /// Whether the catalog may have been recovered between `earlier` and this version.
    pub fn may_be_recovered_since(self, earlier: Self) -> bool {
        self.0.saturating_sub(earlier.0) >= Self::RECOVERY_GAP
    }

    /// Whether the catalog has ever been recovered. That skips to the time in microseconds, which no count reaches.
    pub fn follows_a_recovery(self) -> bool {
        self.0 >= 1 << 40
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What clients call a [`Version`]: an answer's `snapshot`. These rise with the versions, but skip, so
/// that a store which is restored from a backup gives none of them twice.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SnapshotNumber(pub u64);
newtype!(SnapshotNumber(u64));

impl fmt::Display for SnapshotNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

macro_rules! telemetry_id {
    ($(#[$doc:meta])* $name:ident, $bytes:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; $bytes]);
        newtype!($name([u8; $bytes]));

        impl $name {
            /// `None` for a wrong length or all zeros, which OTLP takes as absent.
            pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
                let bytes: [u8; $bytes] = bytes.try_into().ok()?;
                (bytes != [0; $bytes]).then_some(Self(bytes))
            }

            /// Accepts either case.
            pub fn from_hex(text: &str) -> Option<Self> {
                let mut bytes = [0; $bytes];
                hex::decode_to_slice(text, &mut bytes).ok()?;
                Self::from_bytes(&bytes)
            }
        }

        /// Lower-case hex.
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }
    };
}

telemetry_id!(
    /// Names a trace.
    TraceId,
    16
);
telemetry_id!(
    /// Names a span within its trace.
    SpanId,
    8
);
