//! Data files that are lost, damaged or misplaced.

use super::*;

#[tokio::test]
async fn a_merged_file_is_kept_if_one_of_its_inputs_is_lost_or_damaged() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let unmerged = without(&copy_of(&bed, "").await, &["catalog/"]);
    let input = copy_of(&bed, "data/").await.pop_first().unwrap().0;
    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let files = async || data_files(&bed).await.len();
    eventually("they are merged", files, |it| *it > 2).await;
    stop(&mut bed).await;
    let merged = without(&copy_of(&bed, "").await, &["catalog/"]);

    let harmed = async |harm: fn(&mut Vec<u8>)| {
        let mut store = merged.clone();
        harm(store.get_mut(&input).unwrap());
        store.retain(|path, bytes| *path != input || !bytes.is_empty());
        let bed = holding(&store).await;
        recover_in_doubt(&bed, &input).await;
        let saved = copy_of(&bed, "damaged/").await.into_values();
        assert!(saved.eq(store.get(&input).cloned()));
        assert_eq!(census(bed).await, census_of(20));
    };
    let only_copy = async {
        let bed = holding(&without(&unmerged, &[&input])).await;
        recover_in_doubt(&bed, "had 20 records, and its files have only 10").await;
    };
    // An upload that was never committed makes up the number.
    let masked = async {
        let mut store = without(&unmerged, &[&input]);
        store.insert(renamed(&input), unmerged[&input].clone());
        recover_in_doubt(&holding(&store).await, &input).await;
    };
    tokio::join!(
        masked,
        harmed(Vec::clear),
        harmed(|bytes| bytes.fill(7)),
        // Its footer and its lineage stay sound.
        harmed(|bytes| bytes[10] ^= 1),
        only_copy
    );
}

#[tokio::test]
async fn another_sound_file_under_a_listed_name_counts_as_damage() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let without_checkpoint = copy_of(&bed, "").await;
    recover(&bed).await;
    let mut files = Vec::from_iter(copy_of(&bed, "data/").await);
    // A file that is too short is found out by the listing.
    files.sort_by_key(|(_, bytes)| bytes.len());
    let [(name, _), (_, other)] = files.try_into().unwrap();
    for mut store in [without_checkpoint, copy_of(&bed, "").await] {
        store.insert(name.clone(), other.clone());
        let mut bed = holding(&store).await;
        recover_in_doubt(&bed, &name).await;
        assert_eq!(copy_of(&bed, "data/").await[&name], other);
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(bed.rows("SELECT count(*) FROM logs").await, json!([[10]]));
    }
}

#[tokio::test]
async fn a_sound_copy_is_kept_in_the_place_of_a_damaged_file_that_no_checkpoint_listed() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let (name, sound) = copy_of(&bed, "data/").await.pop_first().unwrap();
    let cut = sound[..100].to_vec();
    put_all(&bed, &Objects::from([(name.clone(), cut)])).await;
    recover_in_doubt(&bed, &name).await;
    put_all(&bed, &Objects::from([(name, sound)])).await;
    let (code, said) = run(&bed, "recover", &["--keep-all"]).await;
    assert_eq!(code, 3, "{said}");
    assert_eq!(census(bed).await, census_of(20));
}

#[tokio::test]
async fn a_file_that_lies_under_anothers_name_is_kept() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    // Longer, so that the listing finds the other file too short for its name.
    bed.store(&numbered(now(), 10..100)).await;
    stop(&mut bed).await;
    let without_checkpoint = copy_of(&bed, "").await;
    recover(&bed).await;
    let mut files = Vec::from_iter(copy_of(&bed, "data/").await);
    files.sort_by_key(|(_, bytes)| bytes.len());
    let [(short_name, short), (long_name, long)] = files.try_into().unwrap();
    let check = async |store: &Objects, is_swapped: bool| {
        let mut store = without(store, &[&short_name]);
        store.insert(long_name.clone(), short.clone());
        store.extend(is_swapped.then(|| (short_name.clone(), long.clone())));
        let mut bed = holding(&store).await;
        recover_in_doubt(&bed, &long_name).await;
        let expected = census_of(if is_swapped { 100 } else { 10 });
        for _ in 0..2 {
            bed.cluster.start_stopped().await.unwrap();
            assert_eq!(bed.rows(CENSUS).await, expected, "{is_swapped}");
            stop(&mut bed).await;
            run(&bed, "recover", &["--keep-all"]).await;
        }
    };
    let stores = [without_checkpoint, copy_of(&bed, "").await];
    let cases = stores
        .iter()
        .flat_map(|it| [check(it, true), check(it, false)]);
    futures::future::join_all(cases).await;
}

#[tokio::test]
async fn a_merge_that_was_never_committed_is_not_kept_without_a_word() {
    let mut bed = Bed::start([node_with_grace("all", "1h")]).await;
    let foreign = [
        "checkpoints/00000000000000000001.checkpoint.keep",
        "checkpoints/0/model.pt",
        "checkpoints/1.checkpoint",
        "watermark/1-a",
        "commits/1-a",
    ];
    let foreign = Objects::from(foreign.map(|path| (path.to_owned(), vec![1])));
    put_all(&bed, &foreign).await;
    store_batch(&bed, 0).await;
    let flushed = data_files(&bed).await.remove(0);
    let files = async || data_files(&bed).await;
    eventually("it is deleted", files, |it| !it.contains(&flushed)).await;
    stop(&mut bed).await;
    let mut store = without(&copy_of(&bed, "").await, &["catalog/"]);
    assert!(foreign.keys().all(|path| store.contains_key(path)));
    // What a compactor leaves that dies after its upload.
    let (path, bytes) = copy_of(&bed, "data/").await.pop_first().unwrap();
    store.insert(renamed(&path), bytes);

    let with_one_copy = async |store: Objects| {
        let bed = holding(&store).await;
        recover(&bed).await;
        assert_eq!(census(bed).await, census_of(10));
    };
    let with_none = async {
        let bed = holding(&without(&store, &["checkpoints/", "spare/"])).await;
        recover_in_doubt(&bed, "is in no checkpoint").await;
        assert_eq!(census(bed).await, census_of(10));
    };
    let mut damaged = store.clone();
    let spares = damaged.iter_mut().filter(|it| it.0.starts_with("spare/"));
    spares.for_each(|(_, bytes)| bytes.fill(7));
    tokio::join!(
        with_one_copy(without(&store, &["checkpoints/"])),
        with_one_copy(damaged),
        with_none
    );
}
