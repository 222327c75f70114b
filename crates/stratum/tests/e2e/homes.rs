//! The homes of files, and what queries do without the bucket.

use stratum_lab::s3::{Faults, Outage};

use crate::{
    bed::{Bed, eventually, node},
    records::{now, numbered},
};

const FILES: u64 = 30;

#[tokio::test(flavor = "multi_thread")]
async fn new_files_are_read_when_their_homes_fail() {
    let home = || node("query").flag("cache-size", "1GiB");
    let mut bed = Bed::start([node("ingest,catalog"), home(), home(), home()]).await;
    let write = async |bed: &Bed, round: u64| {
        for file in round * FILES..(round + 1) * FILES {
            bed.store(&numbered(now(), file * 100..(file + 1) * 100))
                .await;
        }
    };
    let count = async |bed: &Bed| {
        let answer = bed.client(1).sql("SELECT count(DISTINCT body) FROM logs");
        answer.await.unwrap().number()
    };
    write(&bed, 0).await;
    bed.cluster.nodes[2].pause();
    assert_eq!(count(&bed).await, Some(FILES * 100));
    write(&bed, 1).await;
    bed.cluster.nodes[3].kill();
    assert_eq!(count(&bed).await, Some(FILES * 200));
}

#[tokio::test]
async fn past_the_stale_limit_an_outage_is_blamed_on_the_bucket() {
    let nodes = ["ingest,catalog", "query"].map(|it| node(it).flag("stale-limit", "3s"));
    let bed = Bed::start(nodes).await;
    let outage = Faults {
        outage: Some(Outage::Refuse),
        ..Faults::default()
    };
    bed.bucket.set_faults(&outage).await.unwrap();
    let ask = async || bed.client(1).sql("SELECT count(*) FROM logs").await.err();
    eventually("a refusal names the bucket", ask, |failure| {
        (failure.as_ref()).is_some_and(|it| it.to_string().contains("the bucket does not answer"))
    })
    .await;
}
