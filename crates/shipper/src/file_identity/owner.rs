//! Whose lines a run loads. Each owner has uids and a load state of its own.

use super::names;

/// `--service` and `--host`.
pub struct Owner {
    pub service: Option<String>,
    pub host: Option<String>,
}

impl Owner {
    /// Of the lines in a file of this name that name none.
    pub fn service_of_lines(&self, name: &str) -> String {
        self.service_of(&names::without_leading_date(name))
    }

    /// The one that their uids cover.
    pub(super) fn service_of(&self, name: &str) -> String {
        self.service.clone().unwrap_or_else(|| names::service(name))
    }

    pub(super) fn host(&self) -> &str {
        self.host.as_deref().unwrap_or_default()
    }
}
