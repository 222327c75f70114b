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
    /// With a key that is not in the file.
    Forger,
    Nobody,
}

impl Caller {
    pub fn key(self) -> Option<String> {
        (self != Self::Nobody).then(|| format!("{self:?}").to_lowercase())
    }
}
