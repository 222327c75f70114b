use axum::{Router, body::Bytes, http::StatusCode, routing::post};
use stratum_cli::client::Connection;
use stratum_logparse::Sequel;

use super::*;
use crate::{parsing::Options, request::Encoder};

/// How many full requests it takes. They have no records, so they are answered without a node.
fn fill(outbox: &mut Outbox) -> usize {
    while outbox.has_room() {
        let request = vec![0; 4 << 20];
        outbox.send(
            Batch {
                request,
                ..Batch::default()
            },
            Vec::new(),
        );
    }
    let requests = outbox.in_flight.len();
    outbox.collect();
    requests
}

#[tokio::test(start_paused = true)]
async fn no_more_is_on_its_way_than_the_link_has_lately_carried() {
    let client = Connection::new("127.0.0.1:0".into(), None).open().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let set_aside = SetAside::new(folder.path(), "key", "logs".into());
    let mut outbox = Outbox::new(client, Handle::current(), Outage::default(), set_aside);
    assert_eq!([(); 6].map(|()| fill(&mut outbox)), [1, 1, 2, 4, 8, 8]);
    tokio::time::advance(TRANSFER_TIME_MAX).await;
    outbox.collect();
    assert_eq!(fill(&mut outbox), 1);
}

#[tokio::test]
async fn a_request_that_a_proxy_finds_too_large_arrives_in_parts_and_in_order() {
    let logs_of = |request: Request| {
        let scopes = request
            .resource_logs
            .into_iter()
            .flat_map(|it| it.scope_logs);
        Vec::from_iter(scopes.flat_map(|it| it.log_records))
    };
    let (sender, taken) = std::sync::mpsc::channel();
    let proxy = async move |body: Bytes| {
        let logs = logs_of(Request::decode(&zstd::decode_all(&body[..]).unwrap()[..]).unwrap());
        if logs.len() > 3 {
            return Err(StatusCode::PAYLOAD_TOO_LARGE);
        }
        sender.send(logs).unwrap();
        // Field 100, as a node's reply has it.
        Ok([0xa0_u8, 6, 0])
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let connection = Connection::new(listener.local_addr().unwrap().to_string(), None);
    tokio::spawn(
        axum::serve(listener, Router::new().route("/v1/lines", post(proxy))).into_future(),
    );

    let calendar = Options::default().calendar(None);
    let mut encoder = Encoder::new("app".into(), None, calendar, Duration::ZERO, None);
    (0..5).for_each(|it| encoder.push_from(format!("{it}\n").as_bytes(), 0));
    let export = Export::new(&encoder.take_request(Sequel::End).encode(), 5, false);
    let sent = logs_of(export.request());
    let totals = deliver(export, &connection.open().unwrap(), &Outage::default())
        .await
        .totals;
    assert_eq!(
        (totals.stored, Vec::from_iter(taken.try_iter().flatten())),
        (5, sent)
    );
}
