//! Lost settings, and control objects that are damaged or are not the store's.

use super::*;

#[tokio::test]
async fn the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing() {
    let spec = node_with_grace(UNMERGING, "77h").flag("retention", "7d");
    let mut bed = Bed::start([spec]).await;
    let set = async |bed: &Bed, retention| {
        let (code, said) = run(bed, "retention", &[retention]).await;
        assert_eq!(code, 0, "{said}");
    };
    stop(&mut bed).await;
    let older = copy_of(&bed, "commits/").await;
    bed.cluster.start_stopped().await.unwrap();
    set(&bed, "90d").await;
    for (number, days) in [(0, 10), (1, 80)] {
        let old = log(now() - days * DAY, &number.to_string());
        bed.store(&logs_of("shop", [old])).await;
    }
    set(&bed, "20d").await;
    bed.cluster.nodes[0].kill();
    let store = without(&copy_of(&bed, "").await, &["catalog/", "cluster/"]);

    let known = async {
        let mut bed = holding(&store).await;
        let said = recover(&bed).await;
        assert!(said.contains("The retention is 20days."), "{said}");
        let manifest = &copy_of(&bed, "cluster/charter.json").await["cluster/charter.json"];
        let manifest: Value = serde_json::from_slice(manifest).unwrap();
        assert_eq!(manifest["settings"]["grace"]["secs"], 77 * 3600);

        // The version that it prints hides what has expired, as any other does.
        let snapshot = said.split([' ', ':']).nth(1).unwrap();
        bed.cluster.start_stopped().await.unwrap();
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let request = json!({ "sql": CENSUS, "snapshot": snapshot.parse::<u64>().unwrap() });
        let url = format!("{}/api/v1/sql", bed.client(0).url());
        let answer = client.build().unwrap().post(url).json(&request).send();
        let answer: Value = answer.await.unwrap().json().await.unwrap();
        assert_eq!(answer["rows"], census_of(1), "{answer}");
    };
    let unknown = async |commits: Objects| {
        let mut store = without(&store, &["commits/"]);
        store.extend(commits);
        let bed = holding(&store).await;
        let said = recover_in_doubt(&bed, COMMITS_LOST).await;
        assert!(said.contains("10years, which hides nothing"), "{said}");
        assert_eq!(census(bed).await, census_of(2));
    };
    tokio::join!(known, unknown(Objects::new()), unknown(older));
}

/// The first recovery finds no manifest, and draws a new identity.
#[tokio::test]
async fn a_catalog_from_before_the_identity_was_lost_is_refused_with_its_cure() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let store = copy_of(&bed, "").await;
    let backup = copy_of(&bed, "catalog/").await;
    let check = async |is_replaced| {
        let mut bed = holding(&without(&store, &["catalog/", "cluster/"])).await;
        recover(&bed).await;
        if is_replaced {
            lose_all(&bed, "catalog/").await;
        }
        put_all(&bed, &backup).await;
        let cure = "move catalog/ away, and run `stratum recover`";
        check_refusal(&mut bed, &[cure]).await;
        let (code, said) = run(&bed, "recover", &[]).await;
        assert!(code == 1 && said.contains(cure), "{code} {said}");
        lose_all(&bed, "catalog/").await;
        recover(&bed).await;
        assert_eq!(census(bed).await, census_of(10));
    };
    tokio::join!(check(true), check(false));
}

#[tokio::test]
async fn stray_objects_in_a_bucket_stop_neither_a_start_nor_a_recovery() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let strays = "catalog/ catalog/store/ catalog/store/.DS_Store catalog/wal/ catalog/manifest/ \
        catalog/manifest/.DS_Store catalog/wal/notes.txt catalog/compactions/notes.txt \
        data/00//notes.txt data//notes.txt index//notes.txt ids/a%0Db checkpoints//a commits/";
    for stray in strays.split(' ') {
        bed.put(stray, Vec::new()).await;
    }
    bed.cluster.start_stopped().await.unwrap();
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    recover(&bed).await;
    assert_eq!(census(bed).await, census_of(20));
}

#[tokio::test]
async fn in_a_folder_strays_are_left_alone_and_half_written_files_are_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let strays = [
        "data/00/Icon\r",
        "data/Icon\r",
        "catalog/store/.DS_Store",
        "data/model.pt#1",
    ];
    let halves = [
        "data/3c/default/1-0000000000000abc.parquet#1",
        "checkpoints/00000000000000000001.checkpoint#2",
    ];
    for path in strays.iter().chain(&halves).map(|it| dir.path().join(it)) {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, "").unwrap();
    }
    let nodes = [node_with_grace(UNMERGING, "1s")];
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), nodes).await;
    let _cluster = cluster.unwrap();
    let count = |paths: &[&str]| {
        paths
            .iter()
            .filter(|it| dir.path().join(it).exists())
            .count()
    };
    eventually("they are deleted", async || count(&halves), |it| *it == 0).await;
    assert_eq!(count(&strays), strays.len());
}

#[tokio::test]
async fn a_damaged_object_of_the_catalog_is_named_with_its_cure() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    for folder in ["catalog/compacted/", "catalog/compactions/"] {
        let is_empty = async || copy_of(&bed, folder).await.is_empty();
        eventually("the catalog writes there", is_empty, |it| !it).await;
    }
    stop(&mut bed).await;
    let store = copy_of(&bed, "").await;
    let with_damage = async |folder: &str, harm: fn(&mut Vec<u8>)| {
        let mut store = store.clone();
        let objects = store.iter_mut().filter(|it| it.0.starts_with(folder));
        objects.for_each(|(_, bytes)| harm(bytes));
        holding(&store).await
    };
    let words = "an object under catalog/ is damaged or missing";
    let is_refused = async |folder, harm| {
        let mut bed = with_damage(folder, harm).await;
        check_refusal(&mut bed, &[words, "stratum recover"]).await;
        recover(&bed).await;
        assert_eq!(census(bed).await, census_of(10));
    };
    let is_served_meanwhile = async |harm| {
        let mut bed = with_damage("catalog/compactions/", harm).await;
        bed.cluster.nodes[0].start().unwrap();
        until_logged(&bed, words).await;
    };
    tokio::join!(
        is_refused("catalog/compacted/", |bytes| bytes.fill(7)),
        is_refused("catalog/manifest/", |bytes| bytes.fill(7)),
        is_refused("catalog/manifest/", |bytes| bytes.truncate(40)),
        is_refused("catalog/manifest/", Vec::clear),
        is_served_meanwhile(|bytes| bytes.fill(7)),
        is_served_meanwhile(Vec::clear)
    );
}

#[tokio::test]
async fn a_manifest_that_is_damaged_or_foreign_stops_a_recovery_before_it_changes_anything() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let store = copy_of(&bed, "").await;
    let charter = "cluster/charter.json";
    let copy = copy_of(&bed, "catalog/store/").await.pop_first().unwrap().0;

    let refused = async |store: &Objects, words: &str| {
        let bed = holding(store).await;
        let (code, said) = run(&bed, "recover", &[]).await;
        assert!(code == 1 && said.contains(words), "{code} {said}");
        let lasting = |it: &Objects| without(it, &["cluster/lease", "probe/"]);
        assert!(lasting(&copy_of(&bed, "").await) == lasting(store));
    };
    let damaged = async |path: &str, mut store: Objects| {
        store.get_mut(path).unwrap().truncate(40);
        refused(&store, &format!("{path} is damaged")).await;
        refused(&store, "delete it").await;
        let bed = holding(&without(&store, &[path])).await;
        recover(&bed).await;
        assert_eq!(census(bed).await, census_of(10));
    };
    let mut foreign = without(&store, &[&copy]);
    let path = "catalog/store/0123456789abcdef.json";
    foreign.insert(path.into(), store[&copy].clone());
    tokio::join!(
        damaged(charter, store.clone()),
        damaged(&copy, without(&store, &[charter])),
        refused(&foreign, "two stores")
    );
}

#[tokio::test]
async fn commands_on_a_stopped_folder_log_no_errors() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), [node(UNMERGING)]).await;
    let mut cluster = cluster.unwrap();
    cluster.nodes[0].terminate().await.unwrap();
    for command in ["verify", "verify", "recover", "verify"] {
        let mut command = tokio::process::Command::from(cluster.nodes[0].command(command));
        let output = command.output().await.unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && !said.contains("ERROR"), "{said}");
    }
}
