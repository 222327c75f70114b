//! The reference client of the Model Context Protocol.

use stratum_lab::{demo::Traffic, kestrel};

use crate::{access::KeyFile, bed::Bed};

#[tokio::test]
async fn the_python_client_works_the_demos_incidents_to_their_causes() {
    const MINUTE: i64 = 60_000_000_000;
    let keys = KeyFile::new();
    let [key, strangers] = ["default", "other"].map(|tenant| keys.add(tenant, "read"));
    let bed = Bed::start([
        keys.node("query"),
        crate::bed::node("ingest,compact,catalog"),
    ])
    .await;
    let traffic = Traffic::new(150_000, 20, kestrel::now() / MINUTE * MINUTE);
    traffic
        .send_history(&bed.cluster.fleet("ingest"))
        .await
        .unwrap();
    let causes = super::python("incident.py", &[bed.client(0).url(), &key, &strangers]);
    assert_eq!(causes, "ledger-db payments");
}
