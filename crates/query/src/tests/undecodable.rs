//! A derived object whose checksums are right, and which cannot be decoded all the same.

use stratum_format::{
    Grain, RollupBlock, RollupFooter,
    derived::{Blocks, Description, verified},
};
use stratum_model::{Entry, Kind, Rederiving, Signal, Tenant};

use super::fixture::{Fixture, lines};

#[tokio::test]
async fn rows_answer_in_place_of_a_rollup_and_it_is_derived_again() {
    let mut fixture = Fixture::new(0).await;
    let flushed = fixture.flush(Signal::Spans, 500, 0..180, 10).await;
    fixture.merge(vec![flushed.into()], false).await;
    let [rollup] = fixture
        .entries(Signal::Spans, Kind::Rollup)
        .await
        .try_into()
        .unwrap();
    let whole = fixture
        .store
        .get(&rollup.object, rollup.bytes)
        .await
        .unwrap();
    let part = |extent| verified(&rollup.object, &whole, extent).unwrap();

    // The counts of errors come last, so sound blocks are read before them.
    let (footer, mut blocks) = (
        RollupFooter::decode(&rollup, &part(rollup.footer)).unwrap(),
        Blocks::default(),
    );
    let copy = |block: &RollupBlock| {
        let is_spoilt = block.is_of_errors && block.grain != Grain::Exact;
        let bytes = part(block.extent);
        RollupBlock {
            extent: blocks.push(if is_spoilt { &bytes[..9] } else { &bytes }),
            services: block.services.clone(),
            ..*block
        }
    };
    let footer = (Vec::from_iter(footer.blocks().iter().map(copy)),);
    let Entry {
        signal, rows, part, ..
    } = *rollup;
    let (kind, times) = (Kind::Rollup, rollup.times.clone());
    let spoilt = blocks.finish(
        &footer,
        Description {
            kind,
            signal,
            rows,
            times,
            part,
        },
    );
    let entry = spoilt.entry(
        fixture
            .catalog
            .new_object(&Tenant::default(), kind)
            .unwrap(),
    );
    assert!(RollupFooter::check(&entry, &spoilt.bytes).is_err());
    fixture
        .store
        .put(&entry.object, spoilt.bytes)
        .await
        .unwrap();
    fixture
        .catalog
        .swap(vec![rollup], vec![entry])
        .await
        .unwrap();

    let answer = fixture.sql("SELECT count(*) FROM spans").await.unwrap();
    assert_eq!(lines(&answer.value.batches), ["500"]);
    while fixture.entries(signal, kind).await[0].rederiving != Some(Rederiving::Outgoing) {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
}
