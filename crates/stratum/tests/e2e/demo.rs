//! `make demo`, in small.

use std::time::Duration;

use stratum_lab::demo::{self, Args};

use crate::bed::BINARY;

#[tokio::test]
async fn the_demo_loads_and_answers() {
    let (binary, duration) = (Some(BINARY.into()), Duration::from_secs(1));
    demo::run(Args {
        binary,
        nodes: 2,
        records: 50_000,
        rate: 100,
        duration,
        any_ports: true,
    })
    .await
    .unwrap();
}
