//! The Helm chart, installed against a real API server. No pod is run. In their place, the test starts
//! a process with the arguments and the variables of each container that the server then holds.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use stratum_lab::process::Process;

use super::api_server::ApiServer;
use super::{CHECKOUT, Ports, output_of, texts};
use crate::bed::{BINARY, eventually};
use crate::records::{now, rfc3339};

const REQUIRED: &str = "--set=store=s3://stratum/store,image.repository=localhost/stratum";
const APPS: &str = "/apis/apps/v1/namespaces/default";

fn install(server: &ApiServer, chart: &Path, values: &str) -> Result<(), String> {
    let chart = chart.to_str().unwrap();
    server.helm(&[
        "upgrade",
        "--install",
        "stratum",
        chart,
        REQUIRED,
        "--set",
        values,
    ])
}

fn chart() -> std::path::PathBuf {
    Path::new(CHECKOUT).join("deploy/chart")
}

async fn pod_templates(server: &ApiServer, kind: &str) -> Vec<Value> {
    let list = server.get(&format!("{APPS}/{kind}")).await.unwrap();
    let items = list["items"].as_array().unwrap().iter();
    items.map(|it| it["spec"]["template"].clone()).collect()
}

#[tokio::test]
#[ignore = "needs Kubernetes' programs: run `make test-chart`"]
async fn it_installs_with_all_its_parts_and_its_nodes_meet_the_restricted_standard() {
    let server = ApiServer::start().await;
    // In place of the Prometheus Operator's definitions. These check no field.
    for kind in ["PrometheusRule", "PodMonitor"] {
        let plural = kind.to_lowercase() + "s";
        let schema = json!({"type": "object", "x-kubernetes-preserve-unknown-fields": true});
        let version = json!({"name": "v1", "served": true, "storage": true, "schema": {"openAPIV3Schema": schema}});
        let definition = json!({
            "metadata": {"name": format!("{plural}.monitoring.coreos.com")},
            "spec": {
                "group": "monitoring.coreos.com", "scope": "Namespaced",
                "names": {"kind": kind, "plural": plural}, "versions": [version],
            },
        });
        let definitions = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions";
        server.post(definitions, definition).await.unwrap();
        let served = async || format!("{:?}", server.get("/apis/monitoring.coreos.com/v1").await);
        eventually("the kind is served", served, |it| it.contains(kind)).await;
    }
    install(&server, &chart(), "retention=7d").unwrap();
    assert!(pod_templates(&server, "daemonsets").await.is_empty());
    let all =
        "shipper.enabled=true,monitoring.enabled=true,caSecret=ca,roles.query.memoryMiB=16384";
    install(&server, &chart(), all).unwrap();

    let rules = "/apis/monitoring.coreos.com/v1/namespaces/default/prometheusrules/stratum";
    let rules = server.get(rules).await.unwrap();
    assert_eq!(
        rules["spec"]["groups"][0]["rules"][0]["alert"],
        "StratumNodeDown"
    );
    let nodes = pod_templates(&server, "deployments").await;
    let limit = |pod: &Value| pod["spec"]["containers"][0]["resources"]["limits"]["memory"].clone();
    assert_eq!(
        Vec::from_iter(nodes.iter().map(limit)),
        ["8Gi", "8Gi", "8Gi", "16Gi"]
    );
    for pod in &nodes {
        let variables = pod["spec"]["containers"][0]["env"].as_array().unwrap();
        assert!(variables.contains(&json!({"name": "STRATUM_ID_SHARDS", "value": "8"})));
        let spread = &pod["spec"]["topologySpreadConstraints"][0];
        assert_eq!(spread["topologyKey"], "topology.kubernetes.io/zone");
        let selected = &spread["labelSelector"]["matchLabels"];
        assert_eq!(*selected, pod["metadata"]["labels"]);
    }
    for (name, pod) in [("ingest", &nodes[2]), ("query", &nodes[3])] {
        let service = format!("/api/v1/namespaces/default/services/stratum-{name}");
        let service = server.get(&service).await.unwrap();
        assert_eq!(service["spec"]["selector"], pod["metadata"]["labels"]);
    }

    let labels = json!({"pod-security.kubernetes.io/enforce": "restricted"});
    let namespace = json!({"metadata": {"name": "strict", "labels": labels}});
    server.post("/api/v1/namespaces", namespace).await.unwrap();
    let account = json!({"metadata": {"name": "stratum"}});
    server
        .post("/api/v1/namespaces/strict/serviceaccounts", account)
        .await
        .unwrap();
    let admit = async |template: &Value| {
        let mut pod = json!({"metadata": {"name": "pod"}, "spec": template["spec"]});
        pod["spec"]["serviceAccountName"] = "stratum".into();
        server
            .post("/api/v1/namespaces/strict/pods?dryRun=All", pod)
            .await
    };
    for node in &nodes {
        admit(node).await.unwrap();
    }
    let shipper = &pod_templates(&server, "daemonsets").await[0];
    assert!(admit(shipper).await.unwrap_err().contains("hostPath"));

    server.helm(&["uninstall", "stratum"]).unwrap();
    assert!(pod_templates(&server, "deployments").await.is_empty());
}

#[tokio::test]
#[ignore = "needs Kubernetes' programs: run `make test-chart`"]
async fn a_wrong_value_or_a_broken_template_fails_the_install() {
    let server = ApiServer::start().await;
    for (values, reason) in [
        ("store=/a/folder", "/store"),
        ("roles.query.replica=3", "replica"),
        ("monitoring.enabled=true", "no matches for kind"),
    ] {
        let said = install(&server, &chart(), values).unwrap_err();
        assert!(said.contains(reason), "{said}");
    }
    for (right, wrong, reason) in [
        ("readinessProbe", "readynessProbe", "readynessProbe"),
        (
            "containerPort: 4319",
            "containerPort: 74319",
            "between 1 and 65535",
        ),
        (
            "name: cache, mountPath",
            "name: other, mountPath",
            "Not found",
        ),
    ] {
        let dir = tempfile::tempdir().unwrap();
        output_of(Command::new("cp").arg("-RL").arg(chart()).arg(dir.path()));
        let template = dir.path().join("chart/templates/nodes.yaml");
        let text = fs::read_to_string(&template).unwrap();
        fs::write(template, text.replace(right, wrong)).unwrap();
        let said = install(&server, &dir.path().join("chart"), "tls=true").unwrap_err();
        assert!(said.contains(reason), "{said}");
    }
}

#[tokio::test]
#[ignore = "needs Kubernetes' programs: run `make test-chart`"]
async fn its_containers_as_processes_ship_and_find_a_line() {
    let (server, dir) = (ApiServer::start().await, tempfile::tempdir().unwrap());
    let root = dir.path();
    let values = "shipper.enabled=true,tls=false,env.STRATUM_STORE=/store,defaults.cacheGiB=1,\
        publicUrl=http://localhost:4318,oidc.issuer=http://localhost:1";
    install(&server, &chart(), values).unwrap();
    let logs = root.join("var/log/pods/shop_cart-1_0a1b/cart");
    fs::create_dir_all(&logs).unwrap();
    fs::write(
        logs.join("0.log"),
        format!("{} stdout F it is empty\n", rfc3339(now())),
    )
    .unwrap();
    fs::create_dir_all(root.join("etc/stratum")).unwrap();
    fs::write(
        root.join("etc/stratum/oidc-secret"),
        "known to the provider and the nodes",
    )
    .unwrap();
    let mut new_key = Command::new(BINARY);
    new_key.args([
        "key",
        "new",
        "--scopes=read,write",
        "--keys=etc/stratum/keys.toml",
    ]);
    let key = output_of(new_key.current_dir(root)).trim().to_owned();

    let mut nodes = Vec::new();
    for pod in pod_templates(&server, "deployments").await {
        let ports = Ports::reserve();
        let mut command = command_of(&pod, root, &key);
        command.envs(ports.env()).env_remove("STRATUM_ADVERTISE");
        nodes.push((Process::spawn(command, &[]).unwrap(), ports));
    }
    for (node, ports) in &mut nodes {
        ports.wait_for(node).await;
    }
    let routes = reqwest::Client::new().get(nodes[3].1.url() + "/api/v1/openapi.json");
    let routes = routes.bearer_auth(&key).send().await.unwrap();
    assert!(
        routes
            .text()
            .await
            .unwrap()
            .contains("/api/v1/audit/fingerprints"),
        "sign-on is off"
    );
    let mut shipper = command_of(&pod_templates(&server, "daemonsets").await[0], root, &key);
    shipper.env("STRATUM_URL", nodes[2].1.url());
    let _shipper = Process::spawn(shipper, &[]).unwrap();

    let mut query = Command::new(BINARY);
    let sql =
        "SELECT concat_ws('/', host, resource['k8s.namespace.name'], service, body) FROM logs";
    query.args(["sql", sql, "--key", &key, "--url", &nodes[3].1.url()]);
    let is_found =
        |said: &String| said.starts_with("machine-1/shop/cart/") && said.ends_with("it is empty\n");
    eventually(
        "the line is found",
        async || output_of(&mut query),
        is_found,
    )
    .await;
}

/// What a kubelet would run, with every path moved under `root`.
fn command_of(pod: &Value, root: &Path, key: &str) -> Command {
    let container = &pod["spec"]["containers"][0];
    let expand = |text: &str, known: &BTreeMap<&str, String>| {
        let substitute = |text: String, (name, value): (&&str, &String)| {
            text.replace(&format!("$({name})"), value)
        };
        match known.iter().fold(text.to_owned(), substitute) {
            path if path.starts_with('/') => format!("{}{path}", root.display()),
            other => other.replace("=/", &format!("={}/", root.display())),
        }
    };
    let mut variables = BTreeMap::from([("TMPDIR", root.display().to_string())]);
    for variable in container["env"].as_array().unwrap() {
        let value = match variable["valueFrom"]["fieldRef"]["fieldPath"].as_str() {
            Some("status.podIP") => "127.0.0.1",
            Some("spec.nodeName") => "machine-1",
            _ => variable["value"].as_str().unwrap_or(key),
        };
        variables.insert(
            variable["name"].as_str().unwrap(),
            expand(value, &variables),
        );
    }
    let mut command = Command::new(BINARY);
    command.args(texts(&container["args"]).map(|it| expand(it, &variables)));
    command.env_clear().envs(variables).current_dir(root);
    command
}
