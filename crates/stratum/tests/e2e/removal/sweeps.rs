//! A purge tells where its value still is: in documents, and in records that its search does not match.

use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    common::v1::EntityRef,
    logs::v1::LogRecord,
    trace::v1::{
        Span, Status,
        span::{Event, Link},
    },
};
use serde_json::{Value, json};
use stratum_lab::client::{Client, Export};

use super::{SECRETS, call, leaky, places_with_the_secret, run};
use crate::access::KeyFile;
use crate::bed::{Bed, forgetful_node};
use crate::records::{attributes, log, logs_of, now, resource_logs, span, spans_of};

/// Each is a revision of the search `leak`.
async fn save(client: &Client, queries: &[&str]) {
    for query in queries {
        let request = client.put("/api/v1/saved/searches/leak");
        assert_eq!(call(request.json(&json!({ "query": query }))).await.0, 200);
    }
}

async fn post(client: &Client, route: &str, request: Value) -> Value {
    let (status, answer) = call(client.post(&format!("/api/v1/{route}")).json(&request)).await;
    assert_eq!(status, 200, "{request}: {answer}");
    answer
}

async fn saved_text(bed: &Bed) -> String {
    let folder = format!("{}saved/", stratum_lab::cluster::Store::S3_PREFIX);
    let mut stored = String::new();
    for object in bed.bucket.objects(&folder).await.unwrap() {
        stored += &String::from_utf8_lossy(&bed.bucket.read(&object.path).await.unwrap());
    }
    stored
}

#[tokio::test]
async fn it_empties_the_revisions_that_quote_all_its_values_and_lists_the_others() {
    let queries = [
        "prod",
        "dev",
        "web",
        "prod alice",
        "carol web prod",
        "cus_123",
        "web-7d9f8c6b5-x2x4z",
        "mended",
    ];
    for (purge, emptied, left) in [
        ("alice prod", &["prod alice"][..], 2),
        ("prod | parse logfmt | where user:alice", &["prod alice"], 2),
        ("prod service:web (alice OR carol)", &["carol web prod"], 2),
        ("service:web env:prod", &["carol web prod"], 2),
        ("level:error env:prod", &[], 3),
        ("service:shop cus_123", &[], 1),
        ("service:* cus_123", &["cus_123"], 0),
        ("prod cus_123", &[], 4),
        ("| parse logfmt | where user:* prod", &[], 3),
        ("prod -dev", &[], 3),
        ("user:bob pod:web-7d9f8c6b5-x2x4z", &[], 1),
    ] {
        let bed = Bed::single().await;
        save(bed.client(0), &queries).await;
        let answer = post(bed.client(0), "purges", json!({ "query": purge })).await;
        let stored = saved_text(&bed).await;
        let is_gone = |query: &&str| !stored.contains(&format!("{query:?}"));
        assert_eq!(
            Vec::from_iter(queries.into_iter().filter(is_gone)),
            emptied,
            "{purge}"
        );
        let quote =
            json!({ "place": "revision", "kind": "searches", "name": "leak", "count": left });
        let listed = Vec::from_iter((left > 0).then_some(quote));
        assert_eq!(
            [&answer["swept"], &answer["still_quoted"]],
            [&json!(emptied.len()), &json!(listed)],
            "{purge}"
        );
    }
}

#[tokio::test]
async fn the_list_has_names_only_for_a_reader_and_admits_to_regular_expressions() {
    let keys = KeyFile::new();
    let all = ["read,edit,purge", "purge"].map(|it| keys.add("a", it));
    let bed = Bed::start([keys.node("all")]).await;
    let [reader, blind] = all.map(|key| bed.client(0).clone().with_key(key));
    save(&reader, &[SECRETS[1]]).await;
    for (client, name) in [(&reader, json!("leak")), (&blind, Value::Null)] {
        let listed = json!([{ "place": "document", "kind": "searches", "name": name, "count": 1 }]);
        let dry = post(
            client,
            "purges",
            json!({ "query": SECRETS[1], "dry_run": true }),
        )
        .await;
        let swept = post(client, "purges/sweep", json!({ "query": SECRETS[1] })).await;
        for answer in [dry, swept] {
            assert_eq!(answer["still_quoted"], listed);
            assert_eq!(answer["regex_not_applied"], false);
        }
    }
    let by_shape = post(&reader, "purges/sweep", json!({ "query": r"/\d{16}/" })).await;
    assert_eq!(by_shape["regex_not_applied"], true);
    assert_eq!(
        call(reader.get("/api/v1/purges")).await.1["purges"],
        json!([])
    );
}

#[tokio::test]
async fn the_command_lists_a_document_and_erases_it_once_edited_though_no_record_is_left() {
    let bed = Bed::single().await;
    bed.store(&leaky("pay", now(), 100)).await;
    save(bed.client(0), &[SECRETS[0]]).await;
    let purge = || run(&bed, &["purge", SECRETS[0], "--yes"]);
    for expected in [0, 1] {
        let (code, shown) = purge();
        assert!(
            code == expected && shown.contains("leak  document"),
            "{shown}"
        );
    }
    save(bed.client(0), &[&format!("{} x", SECRETS[0]), "mended"]).await;
    let (code, shown) = purge();
    assert!(code == 0 && !shown.contains("leak"), "{shown}");
    assert!(!saved_text(&bed).await.contains(SECRETS[0]));
}

#[tokio::test]
async fn a_repeated_command_says_erased_only_once_the_first_purge_is() {
    let bed = Bed::start([forgetful_node("all")]).await;
    bed.store(&leaky("pay", now(), 100)).await;
    save(bed.client(0), &[SECRETS[0]]).await;
    assert_eq!(run(&bed, &["purge", SECRETS[0], "--yes"]).0, 0);
    save(bed.client(0), &["mended"]).await;
    let (code, shown) = run(&bed, &["purge", SECRETS[0], "--yes", "--wait", "erased"]);
    assert!(code == 0 && shown.contains("They are erased."), "{shown}");
    assert_eq!(places_with_the_secret(&bed).await, [].into());
}

#[tokio::test]
async fn a_dry_run_counts_the_records_that_have_a_card_number_elsewhere() {
    let (bed, card, time) = (Bed::single().await, SECRETS[1], now());
    let (in_url, named) = (format!("GET /pay?q=pan%3D{card}"), format!("card{card}"));
    let with = |pairs| LogRecord {
        attributes: attributes(pairs),
        ..log(time, "paid")
    };
    let (as_name, as_value, other) = ([(&*named, "1")], [("url", &*in_url)], [("card", "4111")]);
    let logs = [
        log(time, card),
        log(time, &in_url),
        with(&as_name),
        with(&as_value),
        with(&other),
    ];
    bed.store(&logs_of("pay", logs)).await;
    let plain = |id| span(1, id, "charge", time);
    let event = |name: &str, pairs| Event {
        name: name.into(),
        attributes: attributes(pairs),
        ..Default::default()
    };
    let link = Link {
        trace_id: vec![1; 16],
        span_id: vec![1; 8],
        attributes: attributes(&as_value),
        ..Default::default()
    };
    let spans = [
        plain(1),
        Span {
            status: Some(Status {
                message: format!("declined {card}"),
                code: 2,
            }),
            ..plain(2)
        },
        Span {
            events: vec![event(card, &[])],
            ..plain(3)
        },
        Span {
            events: vec![event("tried", &as_name)],
            ..plain(4)
        },
        Span {
            links: vec![link],
            ..plain(5)
        },
        Span {
            trace_state: format!("pan={card}"),
            ..plain(6)
        },
    ];
    bed.store(&spans_of("pay", spans)).await;
    let found = async |query: &str, anywhere: bool| {
        let request = json!({ "query": query, "dry_run": true, "anywhere": anywhere });
        let answer = post(bed.client(0), "purges", request).await;
        json!([answer["rows"], answer["rows_elsewhere"]])
    };
    assert_eq!(found(card, false).await, json!([1, 8]));
    assert_eq!(found(&format!("*:{card}"), false).await, json!([1, 6]));
    assert_eq!(
        found(&format!("| parse json | where {card}"), true).await,
        json!([4, 0])
    );
    assert_eq!(
        found(&format!("service:shop {card}"), false).await,
        json!([0, 0])
    );

    let purge = ["purge", card, "--yes", "--logs", "--spans", "--anywhere"];
    for expected in [0, 1] {
        let (code, shown) = run(&bed, &purge[..5]);
        let tells = ["3 records of logs", "5 records of spans"]
            .iter()
            .all(|it| shown.contains(it));
        assert!(code == expected && tells, "{shown}");
    }
    assert_eq!(run(&bed, &purge).0, 0);
    assert_eq!([bed.count("logs").await, bed.count("spans").await], [1, 1]);
    assert_eq!(found(card, false).await, json!([0, 0]));
}

#[tokio::test]
async fn anywhere_reaches_schema_urls_and_entities() {
    let (bed, card) = (Bed::single().await, SECRETS[1]);
    let url = format!("https://example.com/{card}");
    let mut all = ["resource", "scope", "entity", "key", "clean"]
        .map(|it| resource_logs(&[("service.name", "pay")], vec![log(now(), it)]));
    all[0].schema_url.clone_from(&url);
    all[1].scope_logs[0].schema_url.clone_from(&url);
    all[2].resource.as_mut().unwrap().entity_refs = vec![EntityRef {
        schema_url: url,
        ..Default::default()
    }];
    all[3].resource.as_mut().unwrap().entity_refs = vec![EntityRef {
        id_keys: vec![card.into()],
        ..Default::default()
    }];
    all[4].schema_url = "https://example.com/4111".into();
    let resource_logs = all.into();
    bed.store(&Export::logs(&ExportLogsServiceRequest { resource_logs }))
        .await;
    let dry_run = json!({ "query": card, "dry_run": true });
    let answer = post(bed.client(0), "purges", dry_run).await;
    assert_eq!([&answer["rows"], &answer["rows_elsewhere"]], [0, 4]);
    let purge = ["purge", card, "--yes", "--logs", "--anywhere"];
    assert_eq!(run(&bed, &purge).0, 0);
    assert_eq!(bed.rows("SELECT body FROM logs").await, json!([["clean"]]));
}

#[tokio::test]
async fn the_shape_of_a_fields_value_is_purged_on_request() {
    let bed = Bed::single().await;
    bed.store(&leaky("pay", now(), 100)).await;
    let purge = ["purge", r"card:/^\d+$/", "--yes", "--allow-vague"];
    let (code, shown) = run(&bed, &purge[..3]);
    assert!(code == 2 && shown.contains("--allow-vague"), "{shown}");
    assert_eq!((run(&bed, &purge).0, bed.count("logs").await), (0, 90));
}

#[tokio::test]
async fn it_does_not_begin_until_the_revisions_are_emptied() {
    let bed = Bed::single().await;
    bed.store(&leaky("pay", now(), 100)).await;
    save(bed.client(0), &[SECRETS[0], "mended"]).await;
    let faults = stratum_lab::s3::Faults {
        outage: Some(stratum_lab::s3::Outage::Quota),
        path_contains: "saved/".into(),
        ..Default::default()
    };
    bed.bucket.set_faults(&faults).await.unwrap();
    let purge = bed
        .client(0)
        .post("/api/v1/purges")
        .json(&json!({ "query": SECRETS[0] }));
    assert_eq!(purge.send().await.unwrap().status(), 503);
    assert_eq!(
        call(bed.client(0).get("/api/v1/purges")).await.1,
        json!({ "purges": [] })
    );
}
