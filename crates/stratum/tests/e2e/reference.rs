//! docs/interface.md, docs/sql.md and docs/metrics.md name everything that a node has.

use std::process::Command;

use serde_json::Value;

use crate::bed::{BINARY, Bed};
use crate::records::{log, logs_of, now};

const REFERENCE: &str = concat!(
    include_str!("../../../../docs/interface.md"),
    include_str!("../../../../docs/sql.md")
);
const METRICS: &str = include_str!("../../../../docs/metrics.md");

#[tokio::test]
async fn it_has_every_flag_route_and_column() {
    let bed = Bed::single().await;
    let help = String::from_utf8(
        Command::new(BINARY)
            .args(["serve", "-h"])
            .output()
            .unwrap()
            .stdout,
    )
    .unwrap();
    let flags = help
        .lines()
        .filter_map(|line| line.split_whitespace().next())
        .filter(|word| word.starts_with("--"));
    let mut names: Vec<_> = flags.map(str::to_owned).collect();
    assert!(names.len() > 10, "{help}");

    let description: Value = bed
        .client(0)
        .get("/api/v1/openapi.json")
        .send()
        .await
        .unwrap()
        .json()
        .await
        .unwrap();
    names.extend(description["paths"].as_object().unwrap().keys().cloned());
    for table in ["logs", "spans"] {
        names.extend(
            bed.client(0)
                .sql(&format!("SELECT * FROM {table}"))
                .await
                .unwrap()
                .columns,
        );
    }
    let quoted: Vec<_> = REFERENCE
        .split('`')
        .skip(1)
        .step_by(2)
        .flat_map(str::split_whitespace)
        .collect();
    names.retain(|name| !quoted.contains(&name.as_str()));
    assert!(
        names.is_empty(),
        "docs/interface.md and docs/sql.md lack {names:?}"
    );
}

#[tokio::test]
async fn it_has_every_metric_of_a_working_node() {
    let bed = Bed::single().await;
    bed.store(&logs_of("shop", [log(now(), "hello")])).await;
    bed.rows("SELECT body FROM logs").await;
    let metrics = bed.client(0).metrics().await.unwrap();
    let mut names: Vec<_> = metrics
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next())
        .collect();
    assert!(names.len() > 10, "{metrics}");
    names.retain(|name| !METRICS.contains(&format!("`{name}`")));
    assert!(names.is_empty(), "docs/metrics.md lacks {names:?}");
}
