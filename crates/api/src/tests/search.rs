//! Searches that are run from within the node.

use serde_json::{Value as Json, json};
use stratum_http::access::Principal;
use stratum_model::Tenant;
use stratum_query_api::search::{Request, TableRequest, run};

use crate::testing::{PROTOBUF, ready_node, send, two_spans};

#[tokio::test]
async fn a_search_runs_without_http_and_for_its_tenant_alone() {
    let node = ready_node().await;
    send(&node, "POST /v1/traces", &[PROTOBUF], two_spans(&node)).await;
    let ask = async |tenant: Tenant, query: &str| {
        let request = json!({ "query": query, "signal": "spans" });
        let request: Request<TableRequest> = serde_json::from_value(request).unwrap();
        let principal = Principal {
            tenant,
            ..Principal::default()
        };
        let answer = run(&node, &principal, request).await;
        answer.map(|it| serde_json::from_slice::<Json>(&it.0).unwrap()["rows"].take())
    };
    let count = "| stats count()";
    assert_eq!(ask(Tenant::default(), count).await, Ok(json!([[1]])));
    assert_eq!(ask("other".parse().unwrap(), count).await, Ok(json!([[0]])));
    let mistake = ask(Tenant::default(), "a kind:big").await.unwrap_err();
    assert_eq!((mistake.status.as_u16(), mistake.at), (400, Some(7..10)));
}
