//! Microsoft's emulator of Azure Blob Storage, which the Makefile installs from this folder's lock file.

use std::path::Path;
use std::process::{Command, Stdio};

use object_store::ClientOptions;
use object_store::azure::{
    AzureAccessKey, AzureAuthorizer, AzureCredential, MicrosoftAzure, MicrosoftAzureBuilder,
};
use object_store::client::{HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector};
use stratum_lab::cluster::Port;
use stratum_lab::process::{Process, on_path};

use crate::bed::eventually;

const ACCOUNT: &str = "tests";
/// "not a secret"
const KEY: &str = "bm90IGEgc2VjcmV0";
const CONTAINER: &str = "stratum";

/// It checks signatures and digests, keeps its blobs in memory, and stops when dropped.
pub struct Azurite {
    _process: Process,
    port: Port,
}

impl Azurite {
    pub async fn start() -> Self {
        let program = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("tests/e2e/stores/node_modules/azurite/dist/src/blob/main.js");
        assert!(
            program.exists(),
            "Azurite is not installed: run `make tools`"
        );
        let port = Port::reserve().unwrap();
        let mut command = Command::new(on_path("node"));
        command
            .arg(program)
            .args([
                "--disableTelemetry",
                "--inMemoryPersistence",
                "--skipApiVersionCheck",
                "--silent",
            ])
            .args(["--blobHost", "127.0.0.1", "--blobPort"])
            .arg(port.address().port().to_string())
            .env_clear()
            .env("AZURITE_ACCOUNTS", format!("{ACCOUNT}:{KEY}"))
            .current_dir(std::env::temp_dir())
            .stdout(Stdio::null());
        let azurite = Self {
            _process: Process::spawn(command, &[]).unwrap(),
            port,
        };
        let exists = |status: &Option<u16>| matches!(status, Some(201 | 409));
        eventually(
            "Azurite has a container",
            async || azurite.create_container().await,
            exists,
        )
        .await;
        azurite
    }

    fn endpoint(&self) -> String {
        format!("http://{}/{ACCOUNT}", self.port.address())
    }

    pub fn env(&self) -> Vec<(String, String)> {
        vec![
            ("AZURE_STORAGE_ENDPOINT".into(), self.endpoint()),
            ("AZURE_STORAGE_ACCOUNT_NAME".into(), ACCOUNT.into()),
            ("AZURE_STORAGE_ACCOUNT_KEY".into(), KEY.into()),
        ]
    }

    pub fn client(&self) -> MicrosoftAzure {
        MicrosoftAzureBuilder::new()
            .with_endpoint(self.endpoint())
            .with_account(ACCOUNT)
            .with_access_key(KEY)
            .with_container_name(CONTAINER)
            .with_allow_http(true)
            .build()
            .unwrap()
    }

    async fn create_container(&self) -> Option<u16> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = reqwest::Method::PUT;
        let url = format!("{}/{CONTAINER}?restype=container", self.endpoint());
        *request.uri_mut() = url.parse().unwrap();
        let key = AzureCredential::AccessKey(AzureAccessKey::try_new(KEY).unwrap());
        AzureAuthorizer::new(&key, ACCOUNT)
            .try_authorize(&mut request)
            .unwrap();
        let options = ClientOptions::new().with_allow_http(true);
        let client = ReqwestConnector::default().connect(&options).unwrap();
        Some(client.execute(request).await.ok()?.status().as_u16())
    }
}
