//! Under a row filter, every answer is that of a store which has no other rows.

use stratum_model::Signal;
use stratum_plan::{Fixed, Pattern, Predicate};

use super::{
    fixture::Fixture,
    random::{compare, disturb, query},
    records::Record,
};
use crate::service_of;

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_tells_of_a_row_that_is_filtered_out() {
    let mut fixture = Fixture::new(1).await;
    for (signal, start) in itertools::iproduct!(Signal::ALL, [0, 30, 90]) {
        fixture.flush(signal, 5000, start..start + 60, 200).await;
    }
    let with_an_r = Predicate::Matches(Fixed::Service.into(), Pattern::Like("%r%".to_owned()));
    let limited = fixture
        .engine
        .node()
        .for_request("".into(), Some(with_an_r));
    let unlimited = std::mem::replace(&mut fixture.engine, limited);
    let stored = fixture.records.len();
    fixture.records.retain(|record| {
        let (Record::Log(origin, _) | Record::Span(origin, _)) = record;
        service_of(origin).contains('r')
    });
    assert!((1..stored).contains(&fixture.records.len()));
    let (plain, mut with_rows) = (fixture.plain(), 0);
    for round in 0..200 {
        if round % 10 == 9 {
            disturb(&mut fixture).await;
        }
        let sql = query(&mut fixture);
        // It fills the caches with what must not be seen.
        let request = Fixture::request(&sql);
        unlimited.sql(&Default::default(), request).await.unwrap();
        with_rows += usize::from(compare(&fixture, &plain, &sql).await);
    }
    assert!(with_rows > 30, "only {with_rows} queries matched anything");
}
