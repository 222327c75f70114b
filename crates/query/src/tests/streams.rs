//! Counts by all the labels of a stream, as Loki's API asks for them.

use std::collections::BTreeMap;

use arrow::{array::AsArray, datatypes::Int64Type};
use itertools::Itertools;
use stratum_logql::{Task, Wanted};
use stratum_model::{HOUR, Signal, Tenant, TimeRange, Value};
use stratum_plan::{AttributeMap, Column, Fixed, Measure, Output, Predicate, Scalar, ScanRequest};

use super::{
    fixture::Fixture,
    peers::Conduct::Sound,
    records::{Record, record},
};

/// How many logs each stream has, and how many files were read.
async fn count(fixture: &Fixture, times: TimeRange) -> (BTreeMap<String, i64>, bool) {
    let task = Task {
        selector: Vec::new(),
        stages: Vec::new(),
        wanted: Wanted::Stream,
        needs: Default::default(),
    };
    let columns = vec![
        Scalar::Column(Column::Whole(AttributeMap::Resource)),
        Fixed::Service.into(),
    ];
    let output = Output::Groups {
        keys: vec![Scalar::Stages(task.encode(), columns)],
        measures: vec![Measure::CountRows],
    };
    let request = ScanRequest::new(Signal::Logs, times, Predicate::TRUE, output);
    let answer = (fixture.engine)
        .scan(&Tenant::default(), request, Default::default())
        .await
        .unwrap();
    let counts = answer.value.batches.iter().flat_map(|batch| {
        let streams = batch
            .column(0)
            .as_string_view()
            .iter()
            .map(|it| it.unwrap().to_owned());
        streams.zip(
            batch
                .column(1)
                .as_primitive::<Int64Type>()
                .values()
                .iter()
                .copied(),
        )
    });
    (counts.collect(), answer.stats.files_read > 0)
}

fn expected(fixture: &Fixture) -> BTreeMap<String, i64> {
    let streams = fixture.records.iter().map(|record| {
        let (Record::Log(origin, _) | Record::Span(origin, _)) = record;
        let pairs = origin.resource.iter().filter(|it| it.0.len() <= 255);
        let labels = pairs.map(|(key, value)| (key.replace(['.', ' '], "_"), value.to_text()));
        let labels = BTreeMap::from_iter(labels.filter(|it| !it.1.is_empty()));
        serde_json::to_string(&labels).unwrap()
    });
    (streams.counts().into_iter())
        .map(|it| (it.0, it.1 as i64))
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn summaries_list_streams_as_rows_do_and_leave_hidden_values_to_rows() {
    let (long_key, long_value) = ("k".repeat(256), "v".repeat(255));
    for (key, value, is_hidden) in [
        ("a b", "3 é 12 ", false),
        ("empty", "", false),
        (&long_key, "1", false),
        ("arguments", &long_value, true),
    ] {
        let mut fixture = Fixture::new(0).await;
        (fixture.summarizes, fixture.rows_per_second) = (true, Some(1e6));
        let times = TimeRange::window(fixture.start, HOUR);
        let log = |number| {
            let mut made = record(&mut fixture.random, Signal::Logs, times, 100);
            if let (Record::Log(origin, _), 0) = (&mut made, number % 3) {
                (origin.resource)
                    .push((key.to_owned().into(), Value::Text(value.to_owned().into())));
            }
            made
        };
        let records = Vec::from_iter((0..5_000).map(log));
        let flushed = fixture.commit(Signal::Logs, records).await;
        assert_eq!(
            count(&fixture, times).await,
            (expected(&fixture), true),
            "{key}"
        );
        fixture.merge(vec![flushed.into()], false).await;
        let peers = [fixture.peer(&[Sound]).await];
        fixture.fan_out_to(&peers);
        assert_eq!(
            count(&fixture, times).await,
            (expected(&fixture), is_hidden),
            "{key}"
        );
    }
}
