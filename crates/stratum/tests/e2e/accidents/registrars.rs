//! The ids of a large commit are only in its file until a registrar has archived them.

use super::{
    copy_of,
    salvage::{holding, recover, run, without},
};
use crate::bed::{Bed, node};
use crate::records::{CENSUS, census_of, now, numbered};

async fn check(shards: u32) {
    let spec = || node("ingest,query,catalog").flag("id-shards", shards);
    let (mut bed, time) = (Bed::start([spec(), spec(), spec()]).await, now());
    // Smaller files would be logged with their commits, and so would their ids.
    for first in [0, 10_000, 20_000] {
        bed.store(&numbered(time, first..first + 10_000)).await;
    }
    bed.cluster.kill_all();
    let store = copy_of(&bed, "").await;
    let copies = store.iter().filter(|it| it.0.contains("commits/"));
    let largest = copies.map(|it| it.1.len()).max();
    assert!(largest.is_some_and(|it| it < 4000), "a commit has its ids");

    let (code, said) = run(&bed, "backup", &["--to", "s3://stratum/store/copy"]).await;
    assert_eq!(code, 0, "{said}");
    let backup = copy_of(&bed, "copy/").await.into_iter();
    let backup = backup.map(|(path, bytes)| (path["copy/".len()..].to_owned(), bytes));
    let restored = holding(&backup.collect()).await;
    let recovered = holding(&without(&store, &["catalog/"])).await;
    recover(&recovered).await;

    for mut bed in [bed, restored, recovered] {
        bed.cluster.start_stopped().await.unwrap();
        // A whole request, a piece of one, and a piece that goes on. Each has its first try's service.
        for numbers in [0..10_000, 10_700..15_000, 27_000..35_000] {
            bed.store(&numbered(time, numbers)).await;
        }
        assert_eq!(bed.rows(CENSUS).await, census_of(35_000));
        let logs = (0..bed.cluster.nodes.len()).map(|node| bed.log(node));
        assert!(!logs.collect::<String>().contains("ids are lost"));
    }
}

#[tokio::test]
async fn ids_that_are_only_in_files_outlast_a_crash_a_backup_and_a_recovery() {
    tokio::join!(check(1), check(3));
}
