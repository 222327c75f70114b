//! Who may be calling a cluster that was started with [`KEYS`].

use serde::{Deserialize, Serialize};

/// For `stratum serve --keys`.
pub const KEYS: &str = include_str!("keys.toml");
/// What `--alerts` adds to them. Release 0.1 would refuse its scope `edit`.
pub const WATCHERS_KEY: &str = r#"
[[key]]
sha256 = "0e7f3c5c909ce8afb978a208d639e85af2171df2ec0003a07f13ad97878ef053"
tenant = "falcon"
scopes = ["write", "read", "edit"]
"#;
/// What `--shippers` adds.
pub const SHIPPERS_KEYS: &str = r#"
[[key]]
sha256 = "8be2e28a473f0bf8203d10896b2f14b5d499369e3f5aa1882c098628b58f41ac"
tenant = "harrier"
scopes = ["write", "read", "purge"]

[[key]]
sha256 = "2f8309a7323ad9ecbab11c09074bf83b688ff1021ed2dfafa591611676215b04"
tenant = "harrier"
scopes = ["write", "read"]
services = ["pay-*"]
"#;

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
    /// A tenant who saves things, and trips an alert rule.
    Watcher,
    /// A tenant who purges records, and has a rule of retention.
    Remover,
    /// A tenant who sends through every input, and refreshes panels.
    Shipper,
    /// The same tenant, limited to some services.
    Teammate,
    /// With a key that is not in the file.
    Forger,
    Nobody,
}

impl Caller {
    pub fn key(self) -> Option<String> {
        (self != Self::Nobody).then(|| format!("{self:?}").to_lowercase())
    }
}
