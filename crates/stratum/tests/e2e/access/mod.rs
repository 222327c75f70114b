//! Who gets in, and what they can see and take.

mod audit;
mod browsers;
mod connections;
mod floods;
mod foreign_records;
mod keys;
mod limits;
mod services;
mod tenants;
mod tls;

use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

use stratum_lab::client::Client;
use stratum_lab::cluster::NodeSpec;
use tempfile::TempDir;

use crate::bed::{BINARY, Bed, node};

/// A file of keys, made as an operator would.
pub struct KeyFile(TempDir);

impl KeyFile {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self) -> PathBuf {
        self.0.path().join("keys.toml")
    }

    pub fn add(&self, tenant: &str, scopes: &str) -> String {
        self.add_with(tenant, scopes, &[])
    }

    pub fn add_with(&self, tenant: &str, scopes: &str, flags: &[&str]) -> String {
        let mut command = Command::new(BINARY);
        command
            .args([
                "key", "new", "--tenant", tenant, "--scopes", scopes, "--keys",
            ])
            .arg(self.path())
            .args(flags);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    pub fn append(&self, text: &str) {
        writeln!(
            std::fs::File::options()
                .append(true)
                .open(self.path())
                .unwrap(),
            "{text}"
        )
        .unwrap();
    }

    pub fn node(&self, roles: &str) -> NodeSpec {
        node(roles).flag("keys", self.path().display())
    }
}

fn client(bed: &Bed, node: usize, key: &str) -> Client {
    bed.client(node).clone().with_key(key)
}

async fn status(request: reqwest::RequestBuilder) -> u16 {
    request.send().await.unwrap().status().as_u16()
}

/// What `flight.py` prints.
fn over_flight(key: &str, arguments: &[&str]) -> String {
    let options =
        serde_json::json!({ "adbc.flight.sql.authorization_header": format!("Bearer {key}") });
    crate::python::python_with(&[("OPTIONS", &options.to_string())], "flight.py", arguments)
}
