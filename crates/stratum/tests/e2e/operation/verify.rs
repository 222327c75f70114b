//! `stratum verify`.

use stratum_lab::s3::{Family, Faults, Outage};
use stratum_model::ObjectName;

use super::samples::{check_answers, fill};
use crate::bed::{Bed, eventually, node};

/// Whether it succeeded, and what it said.
pub async fn verify(bed: &Bed, flags: &[&str]) -> (bool, String) {
    let output = tokio::process::Command::from(bed.cluster.nodes[0].command("verify"))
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
