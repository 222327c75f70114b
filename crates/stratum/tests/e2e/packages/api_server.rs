//! Kubernetes' API server on etcd, from `make test-chart`. It has no controllers and no kubelet, so it
//! validates and keeps objects, and runs no pod.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use reqwest::{Client, Method};
use serde_json::Value;
use stratum_lab::cluster::Port;
use stratum_lab::process::Process;
use tempfile::TempDir;

use super::{CHECKOUT, output_of};
use crate::bed::eventually;

const TOKEN: &str = "not-a-secret";

pub struct ApiServer {
    url: String,
    _processes: [Process; 2],
    _ports: [Port; 3],
    dir: TempDir,
}

fn tool(name: &str, dir: &Path) -> Command {
    let path = Path::new(CHECKOUT).join(".tools/kubernetes/bin").join(name);
    assert!(
        path.exists(),
        "{name} is not installed: run `make test-chart`"
    );
    let mut command = Command::new(path);
    command.env_clear().env("HOME", dir).current_dir(dir);
    command
}

impl ApiServer {
    pub async fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let ports = [(); 3].map(|()| Port::reserve().unwrap());
        let [api, clients, peers] = ports.each_ref().map(Port::address);
        fs::write(dir.path().join("tokens"), format!("{TOKEN},admin,1")).unwrap();
        output_of(
            Command::new("openssl")
                .args(["genrsa", "-out", "key"])
                .current_dir(&dir),
        );
        let etcd = format!(
            "--listen-client-urls=http://{clients} --advertise-client-urls=http://{clients} \
             --listen-peer-urls=http://{peers} --initial-advertise-peer-urls=http://{peers} \
             --initial-cluster=default=http://{peers}"
        );
        let server = format!(
            "--etcd-servers=http://{clients} --bind-address=127.0.0.1 --secure-port={} \
             --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --cert-dir=. \
             --permit-address-sharing --token-auth-file=tokens --service-cluster-ip-range=10.96.0.0/24 \
             --service-account-issuer=tests --service-account-key-file=key \
             --service-account-signing-key-file=key",
            api.port()
        );
        let processes = [("etcd", etcd), ("kube-apiserver", server)].map(|(name, flags)| {
            let (mut command, log) = (tool(name, dir.path()), dir.path().join(name));
            command
                .args(flags.split(' '))
                .stderr(File::create(log).unwrap());
            Process::spawn(command, &[]).unwrap()
        });
        let server = Self {
            url: format!("https://{api}"),
            _processes: processes,
            _ports: ports,
            dir,
        };
        for path in ["/readyz", "/api/v1/namespaces/default/services/kubernetes"] {
            eventually(
                "the API server is ready",
                async || server.get(path).await,
                Result::is_ok,
            )
            .await
            .unwrap();
        }
        server
    }

    pub async fn get(&self, path: &str) -> Result<Value, String> {
        self.request(Method::GET, path, String::new()).await
    }

    pub async fn post(&self, path: &str, object: Value) -> Result<Value, String> {
        self.request(Method::POST, path, object.to_string()).await
    }

    async fn request(&self, method: Method, path: &str, body: String) -> Result<Value, String> {
        let client = Client::builder()
            .no_proxy()
            .danger_accept_invalid_certs(true);
        let request = client
            .build()
            .unwrap()
            .request(method, format!("{}{path}", self.url));
        let request = request
            .bearer_auth(TOKEN)
            .header("content-type", "application/json");
        let reply = request
            .body(body)
            .send()
            .await
            .map_err(|it| it.to_string())?;
        match (reply.status().is_success(), reply.text().await.unwrap()) {
            (true, text) => Ok(serde_json::from_str(&text).unwrap_or_default()),
            (false, text) => Err(text),
        }
    }

    /// An error is what Helm said.
    pub fn helm(&self, arguments: &[&str]) -> Result<(), String> {
        let mut helm = tool("helm", self.dir.path());
        helm.args(arguments)
            .args(["--kube-apiserver", &self.url, "--kube-token", TOKEN]);
        let output = helm
            .arg("--kube-insecure-skip-tls-verify")
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&output.stderr).into();
        output.status.success().then_some(()).ok_or(said)
    }
}
