//! Who may be calling a cluster that was started with [`KEYS`].

use serde::{Deserialize, Serialize};

/// For `stratum serve --keys`.
pub const KEYS: &str = include_str!("keys.toml");

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Caller {
    /// The tenant that bears the load.
    Owner,
    /// The same tenant, with one scope.
    Reader,
    Writer,
    /// Another tenant, who uses the same tokens, trace ids and idempotency keys, and at times the
    /// same bytes.
    Neighbour,
    /// A tenant who has never written.
    Newcomer,
    /// With a key that is not in the file.
    Forger,
    Nobody,
}

impl Caller {
    pub fn key(self) -> Option<String> {
        (self != Self::Nobody).then(|| format!("{self:?}").to_lowercase())
    }
}
