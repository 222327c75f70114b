//! Masking, purges, retention rules and usage, through the API and the commands.

mod bulk;
mod erasure;
mod expired;
mod masking;
mod model;
mod purges;
mod rules;
mod sweeps;
mod usage;

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};
use stratum_lab::client::Export;

pub use self::erasure::places_with_the_secret;
use crate::bed::{Bed, eventually};
use crate::records::{attributes, log, logs_of};

/// Summaries keep such a word as text, and the index has the number.
pub const SECRETS: [&str; 2] = ["quokkaberry", "4111111111111111"];

/// Of `count` logs from `time` on, every tenth has the secrets: in its body, as a value and as a key.
pub fn leaky(service: &str, time: u64, count: u64) -> Export {
    let [word, card] = SECRETS;
    logs_of(
        service,
        (0..count).map(|number| match number % 10 {
            3 => LogRecord {
                attributes: attributes(&[("card", card), ("holder", word), (word, "1")]),
                ..log(time + 7 * number, &format!("charged {word} on {card}"))
            },
            // It has the very service and time of one that is purged.
            4 => log(time + 7 * (number - 1), "charged nobody"),
            _ => log(time + 7 * number, &format!("order {number} shipped")),
        }),
    )
}

/// The status and the body. It outlasts a stall of the node.
pub async fn call(request: reqwest::RequestBuilder) -> (u16, Value) {
    let send = async || {
        let response = request.try_clone()?.send().await.ok()?;
        Some((response.status().as_u16(), response.json().await.ok()?))
    };
    let is_final =
        |it: &Option<(u16, Value)>| it.as_ref().is_some_and(|it| it.1["retryable"] != true);
    eventually("it is answered", send, is_final).await.unwrap()
}

/// Returns the first answer.
pub async fn purge_the_secret(bed: &Bed) -> Value {
    let request = json!({ "query": SECRETS[0], "from": "now-20d" });
    let (status, purge) = call(bed.client(0).post("/api/v1/purges").json(&request)).await;
    assert_eq!(status, 200, "{purge}");
    purge
}

/// Waits until it is in that `state`, or erased.
pub async fn until_purge_is(bed: &Bed, purge: &Value, state: &str) {
    let path = format!("/api/v1/purges/{}", purge["id"].as_str().unwrap());
    let look = async || call(bed.client(0).get(&path)).await.1;
    eventually(state, look, |it| {
        it["state"] == state || it["state"] == "erased"
    })
    .await;
}

/// Its exit code, and all that it printed.
fn run(bed: &Bed, arguments: &[&str]) -> (i32, String) {
    run_with_input(bed, arguments, "")
}

fn run_with_input(bed: &Bed, arguments: &[&str], input: &str) -> (i32, String) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    std::io::Write::write_all(&mut writer, input.as_bytes()).unwrap();
    drop(writer);
    let mut command = std::process::Command::new(crate::bed::BINARY);
    let output = command
        .args(arguments)
        .args(["--url", bed.client(0).url()])
        .stdin(reader)
        .output()
        .unwrap();
    (
        output.status.code().unwrap(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}
