//! docs/interface.md names everything that a node has.

use std::process::Command;

use serde_json::Value;

use crate::bed::{BINARY, Bed};

const REFERENCE: &str = include_str!("../../../../docs/interface.md");

#[tokio::test]
async fn it_has_every_flag_route_and_column() {
    let bed = Bed::single().await;
    let help = String::from_utf8(Command::new(BINARY).args(["serve", "-h"]).output().unwrap().stdout).unwrap();
    let flags = help.lines().filter_map(|line| line.split_whitespace().next()).filter(|word| word.starts_with("--"));
    let mut names: Vec<_> = flags.map(str::to_owned).collect();
    assert!(names.len() > 10, "{help}");

    let description: Value = bed.client(0).get("/api/v1/openapi.json").send().await.unwrap().json().await.unwrap();
    names.extend(description["paths"].as_object().unwrap().keys().cloned());
    for table in ["logs", "spans"] {
        names.extend(bed.client(0).sql(&format!("SELECT * FROM {table}")).await.unwrap().columns);
    }
    let quoted: Vec<_> = REFERENCE.split('`').skip(1).step_by(2).flat_map(str::split_whitespace).collect();
    names.retain(|name| !quoted.contains(&name.as_str()));
    assert!(names.is_empty(), "docs/interface.md lacks {names:?}");
}
