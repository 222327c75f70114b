//! `stratum verify`.

use std::{fs, io::Write, path::Path};

use stratum_lab::{
    cluster::{Cluster, Store},
    s3::{Family, Faults, Outage},
};
use stratum_model::ObjectName;

use super::samples::{check_answers, fill};
use crate::bed::{BINARY, Bed, eventually, node};
use crate::records::{now, numbered};

/// Whether it succeeded, and what it said.
pub async fn verify(bed: &Bed, flags: &[&str]) -> (bool, String) {
    verify_store_of(&bed.cluster, flags).await
}

async fn verify_store_of(cluster: &Cluster, flags: &[&str]) -> (bool, String) {
    let output = tokio::process::Command::from(cluster.nodes[0].command("verify"))
        .args(flags)
        .output()
        .await;
    let output = output.unwrap();
    (
        output.status.success(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

/// Inverts one byte in every object of a family, since only the catalog knows which are live.
async fn flip(bed: &Bed, family: Family) {
    for object in bed.objects(&[family]).await {
        bed.bucket.flip(&object.path, 5..6).await.unwrap();
    }
}

#[tokio::test]
async fn damage_is_found_in_every_kind_of_file_and_what_is_derived_is_rebuilt() {
    let mut bed = fill().await;
    let (is_sound, said) = verify(&bed, &[]).await;
    assert!(
        is_sound && said.contains("4 data files, 2 indexes and 2 rollups"),
        "with no node running: {said}"
    );

    bed.cluster.start_stopped().await.unwrap();
    for (family, folder, count) in [
        (Family::Data, "data/", 4),
        (Family::Index, "index/", 2),
        (Family::Rollup, "rollup/", 2),
    ] {
        flip(&bed, family).await;
        let (is_sound, said) = verify(
            &bed,
            if family == Family::Data {
                &["--repair"]
            } else {
                &[]
            },
        )
        .await;
        assert!(
            !is_sound && said.lines().filter(|line| line.starts_with(folder)).count() == count,
            "{said}"
        );
        flip(&bed, family).await;
        assert!(verify(&bed, &[]).await.0);
    }

    for index in bed.objects(&[Family::Index]).await {
        bed.bucket.lose(&index.path).await.unwrap();
    }
    let (is_sound, said) = verify(&bed, &["--repair"]).await;
    assert!(
        is_sound && said.contains("is missing") && said.contains("will build it again"),
        "{said}"
    );
    assert!(!verify(&bed, &[]).await.0, "no compactor has run");
    check_answers(&bed).await;

    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let is_rebuilt =
        |(is_sound, said): &(bool, String)| *is_sound && said.contains("2 indexes and 2 rollups");
    eventually(
        "they are rebuilt",
        async || verify(&bed, &[]).await,
        is_rebuilt,
    )
    .await;
    check_answers(&bed).await;
}

#[tokio::test]
async fn a_check_takes_a_range_and_carries_on_where_an_outage_ended_it() {
    let bed = fill().await;
    // The merged files have the first 100 seconds, and the flushed ones the next.
    let (is_sound, said) = verify(&bed, &["--to", "2024-01-01T00:01:41Z"]).await;
    assert!(
        is_sound && said.contains("2 data files, 2 indexes"),
        "{said}"
    );

    let mut files = bed.objects(&[Family::Data]).await;
    files.sort_by_key(|file| ObjectName::parse(&file.path[file.path.find("data/").unwrap()..]));
    let outage = Faults {
        outage: Some(Outage::Refuse),
        path_contains: files.pop().unwrap().path.rsplit('/').next().unwrap().into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&outage).await.unwrap();
    let (is_sound, said) = verify(&bed, &[]).await;
    let from = said.split_once("add --from ").expect(&said).1;
    assert!(!is_sound);

    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    let from = &from[..=from.find('Z').unwrap()];
    let (is_sound, said) = verify(&bed, &["--from", from]).await;
    assert!(
        is_sound && said.contains("2 data files, 0 indexes"),
        "{said}"
    );
}

#[tokio::test]
async fn what_cannot_be_read_is_neither_sound_nor_damaged() {
    let (is_sound, said) = verify(&Bed::stopped([node("all")]), &[]).await;
    assert!(!is_sound && said.contains("there is no store"), "{said}");

    let bed = fill().await;
    let outage = Faults {
        outage: Some(Outage::Refuse),
        path_contains: "/index/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&outage).await.unwrap();
    let (is_sound, said) = verify(&bed, &["--repair"]).await;
    assert!(
        !is_sound && said.contains("unavailable") && !said.contains("will build it again"),
        "{said}"
    );
}

/// A stopped store in `folder`, with one data file, one index and one rollup.
async fn indexed_folder(folder: &Path) -> Cluster {
    let mut cluster = Cluster::start(BINARY, Store::folder(folder), [node("all")])
        .await
        .unwrap();
    let export = numbered(now(), 0..1);
    cluster.fleet("ingest").send(&export).await.unwrap();
    let look = async || verify_store_of(&cluster, &[]).await.1;
    eventually("it is indexed", look, |said| {
        said.contains("1 data files, 1 indexes and 1 rollups")
    })
    .await;
    cluster.nodes[0].terminate().await.unwrap();
    cluster
}

fn lengthen_all_under(path: &Path) {
    if path.is_dir() {
        for entry in fs::read_dir(path).unwrap() {
            lengthen_all_under(&entry.unwrap().path());
        }
    } else {
        let mut file = fs::File::options().append(true).open(path).unwrap();
        file.write_all(b"\r\n").unwrap();
    }
}

#[tokio::test]
async fn bytes_after_the_end_of_a_file_are_damage() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = indexed_folder(folder.path()).await;
    for kind in ["data", "index", "rollup"] {
        lengthen_all_under(&folder.path().join(kind));
    }
    let (is_sound, said) = verify_store_of(&cluster, &[]).await;
    let found = said.matches("are sound, but 2 more follow").count();
    assert!(!is_sound && found == 3, "{said}");
}

#[tokio::test]
async fn the_repairs_of_a_stopped_store_take_the_lead_once() {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = indexed_folder(folder.path()).await;
    for kind in ["index", "rollup"] {
        fs::remove_dir_all(folder.path().join(kind)).unwrap();
    }
    let logging = ("STRATUM_LOG".into(), "stratum=info".into());
    cluster.nodes[0].spec.env.push(logging);
    let (is_repaired, said) = verify_store_of(&cluster, &["--repair"]).await;
    let counts = ["will build it again", "opening_took"].map(|it| said.matches(it).count());
    assert!(is_repaired && counts == [2, 1], "{said}");
}

#[tokio::test]
async fn it_misses_no_table_of_the_catalog_that_a_node_needs() {
    use super::samples::{objects_of, restore};
    let mut bed = crate::bed::Bed::single().await;
    for first in [0, 10] {
        bed.cluster.start_stopped().await.unwrap();
        bed.store(&crate::records::numbered(
            crate::records::now(),
            first..first + 10,
        ))
        .await;
        bed.cluster.nodes[0].terminate().await.unwrap();
    }
    let objects = objects_of(&bed).await;
    let check = async |table: &String| {
        let mut objects = objects.clone();
        objects.remove(table);
        let mut bed = restore(&objects).await;
        let mut verify = tokio::process::Command::from(bed.cluster.nodes[0].command("verify"));
        if verify.output().await.unwrap().status.success() {
            bed.cluster.start_stopped().await.expect(table);
        }
    };
    let tables = objects
        .keys()
        .filter(|it| it.contains("catalog/compacted/"));
    assert!(
        !futures::future::join_all(tables.map(check))
            .await
            .is_empty()
    );
}
