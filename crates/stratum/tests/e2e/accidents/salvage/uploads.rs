//! Uploads whose rows are in another file too, as those of a request that was retried.

use super::*;

/// Commit e3ae1b8 uploaded the records 101 to 200 and died. After the upgrade they come again, in these
/// `requests`. Then `catalog/` is `lost`, and more. Returns how many of each signal are kept.
async fn kept_of_a_legacy_upload(requests: &[RangeInclusive<u64>], lost: &[&str]) -> [u64; 2] {
    let mut bed = Bed::start([node(UNMERGING).flag("retention", "100years")]).await;
    for export in requests.iter().cloned().flat_map(exports_of) {
        bed.store(&export).await;
    }
    stop(&mut bed).await;
    let mut store = without(&copy_of(&bed, "").await, &["catalog/"]);
    // The sample's two newest data files are those flushes. Here they began at version 1.
    let sample = store_of_e3ae1b8();
    let files = sample.iter().filter(|it| it.0.starts_with("data/"));
    let mut files = Vec::from_iter(files.map(|(path, bytes)| {
        let name = ObjectName::parse(path).unwrap();
        (name, hex::decode(bytes).unwrap())
    }));
    files.sort_by_key(|it| it.0.began);
    for (mut name, bytes) in files.split_off(files.len() - 2) {
        name.began = Version(1);
        store.insert(name.to_string(), bytes);
    }
    let mut bed = holding(&without(&store, lost)).await;
    let (code, said) = run(&bed, "recover", &["--keep-all"]).await;
    assert!(code == 0 || code == 3, "{said}");
    bed.cluster.start_stopped().await.unwrap();
    [bed.count("logs").await, bed.count("spans").await]
}

#[tokio::test]
async fn an_upload_of_e3ae1b8_that_was_retried_after_the_upgrade_is_kept_once_unless_commits_are_lost()
 {
    let check = async |requests: &[RangeInclusive<u64>], lost: &[&str], expected: u64| {
        let kept = kept_of_a_legacy_upload(requests, lost).await;
        assert_eq!(kept, [expected; 2], "{requests:?}, without {lost:?}");
    };
    let (retry, other) = ([101..=200], [1..=20]);
    tokio::join!(
        check(&retry, &[], 100),
        // Its ids are of another kind than its retry's.
        check(&retry, &["commits/"], 200),
        check(&other, &["commits/"], 120),
    );
}

/// A merge writes a file for each day. One of its two outputs is lost, and one of its two inputs.
#[tokio::test]
async fn an_input_that_is_kept_beside_part_of_its_merge_loses_only_what_that_has() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    let [old, new] = [3, 1].map(|days| (now() - days * DAY) / SECOND * SECOND);
    let line = |time, body: &str| LogRecord {
        attributes: attributes(&[("route", "/pay"), (body, "x")]),
        ..log(time, body)
    };
    let equal = |time| line(time, "equal");
    bed.store(&logs_of("shop", [equal(new), line(new, "first")]))
        .await;
    let input = copy_of(&bed, "data/").await.pop_first().unwrap().0;
    let second = [equal(new), equal(old), line(new, "second"), equal(old)];
    bed.store(&logs_of("shop", second)).await;
    stop(&mut bed).await;
    let mut store = without(&copy_of(&bed, "").await, &["catalog/", &input]);
    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let files = async || data_files(&bed).await.len();
    eventually("they are merged", files, |it| *it > 3).await;
    stop(&mut bed).await;

    for (path, bytes) in copy_of(&bed, "data/").await {
        let name = ObjectName::parse(&path).unwrap();
        let file = stratum_format::describe(&name, &bytes.clone().into()).unwrap();
        if file.lineage.inputs.len() == 2 && file.entry.times.hull().min == new as i64 {
            store.insert(path, bytes);
        }
    }
    let mut bed = holding(&store).await;
    recover_in_doubt(&bed, &input).await;
    bed.cluster.start_stopped().await.unwrap();
    let sql = "SELECT body, count(*), count(DISTINCT time) FROM logs GROUP BY 1 ORDER BY 1";
    let expected = json!([["equal", 4, 2], ["first", 1, 1], ["second", 1, 1]]);
    assert_eq!(bed.rows(sql).await, expected);
}

/// A store in which `export` was uploaded and never committed, and its retry has been stored, merged
/// and deleted. No node is running.
async fn with_an_upload_that_outlived_its_retry(export: &Export) -> Bed {
    with_a_marked_upload(export, export).await
}

/// The same, where what was `uploaded` need not be the `export` that was stored.
async fn with_a_marked_upload(uploaded: &Export, export: &Export) -> Bed {
    let mut elsewhere = Bed::start([node(UNMERGING)]).await;
    elsewhere.store(uploaded).await;
    stop(&mut elsewhere).await;
    let (path, upload) = copy_of(&elsewhere, "data/").await.pop_first().unwrap();
    let mut name = ObjectName::parse(&path).unwrap();
    name.began = Version(1);

    let mut bed = Bed::start([node_with_grace(UNMERGING, "1h")]).await;
    bed.store(export).await;
    let flushed = data_files(&bed).await.remove(0);
    bed.put(&name.to_string(), upload).await;
    bed.cluster.add(node_with_grace("compact", "1h")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let files = async || data_files(&bed).await;
    eventually("it is deleted", files, |it| !it.contains(&flushed)).await;
    stop(&mut bed).await;
    bed
}

async fn data_and_markers(bed: &Bed) -> Objects {
    let mut store = copy_of(bed, "data/").await;
    store.extend(copy_of(bed, "unlisted/").await);
    store
}

async fn data_and_commits(bed: &Bed) -> Objects {
    let mut store = data_and_markers(bed).await;
    store.extend(copy_of(bed, "commits/").await);
    store.extend(copy_of(bed, "data/commits/").await);
    store
}

/// How many logs and spans are recovered from the data files, their markers and the copies of commits alone.
async fn kept_of_the_data_files(bed: &Bed) -> [u64; 2] {
    let mut bed = holding(&data_and_commits(bed).await).await;
    let (code, said) = run(&bed, "recover", &["--keep-all"]).await;
    assert_eq!(code, 3, "{said}");
    bed.cluster.start_stopped().await.unwrap();
    [bed.count("logs").await, bed.count("spans").await]
}

#[tokio::test]
async fn an_upload_that_outlived_its_retry_is_kept_once_without_checkpoints() {
    let check = async |export: Export, expected| {
        let bed = with_an_upload_that_outlived_its_retry(&export).await;
        assert_eq!(kept_of_the_data_files(&bed).await, expected);
    };
    let spans = spans_of("shop", (1..=20).map(|id| span(1, id, "pay", now())));
    // It has no identity, so the third of these is another record, which is committed and not merged.
    let equal_by_right = async {
        let line = logs_of("shop", [log(now() / SECOND * SECOND, "equal")]);
        let mut bed = with_an_upload_that_outlived_its_retry(&line).await;
        bed.cluster.nodes[0].start().unwrap();
        assert_eq!(bed.count("logs").await, 1);
        bed.store(&line).await;
        bed.cluster.nodes[0].terminate().await.unwrap();
        assert_eq!(kept_of_the_data_files(&bed).await, [2, 0]);
    };
    tokio::join!(
        check(numbered(now(), 0..100), [100, 0]),
        check(spans, [0, 20]),
        equal_by_right,
        check_after_an_earlier_recovery(),
        check_without_commits(),
    );
}

/// It may as well be a second record.
#[tokio::test]
async fn keep_all_keeps_an_upload_beside_its_retry_if_its_marker_is_lost_too() {
    let line = logs_of("shop", [log(now() / SECOND * SECOND, "no identity")]);
    let bed = with_an_upload_that_outlived_its_retry(&line).await;
    lose_all(&bed, "unlisted/").await;
    let kept = kept_of_the_data_files(&bed).await;
    assert_eq!(kept, [2, 0]);
}

/// The upload's line equals that of a request with another key, and its retry comes after the recovery.
#[tokio::test]
async fn a_request_that_gave_way_to_equal_rows_does_not_count_as_stored() {
    let time = now() / SECOND * SECOND;
    let request = |body, key| logs_of("shop", [log(time, body)]).with_key(key);
    let check = async |body, kept: u64, markers| {
        let uploaded = request(body, "second");
        let bed = with_a_marked_upload(&uploaded, &request("equal", "first")).await;
        let mut bed = holding(&data_and_commits(&bed).await).await;
        assert_eq!(run(&bed, "recover", &["--keep-all"]).await.0, 3);
        let mut marked = copy_of(&bed, "unlisted/").await;
        let list = marked.remove(LIVE_LIST).unwrap_or_default();
        let own = marked.keys().filter(|path| path.contains("/1-")).count();
        assert_eq!(own, markers, "a file that is kept loses its marker");
        let list = String::from_utf8_lossy(&list);
        let is_listed = |path: &String| list.contains(&path["unlisted".len()..]);
        assert!(!marked.keys().any(is_listed), "a live file is marked");
        let is_new = |line: &str| line.parse().is_ok_and(|it: u64| it > Version::RECOVERY_GAP);
        let expected = (!marked.is_empty()).then_some(true);
        assert_eq!(
            list.lines().next().map(is_new),
            expected,
            "the old list stays"
        );
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(bed.count("logs").await, kept);
        bed.store(&uploaded).await;
        assert_eq!(bed.count("logs").await, 2, "after the retry of {body}");
    };
    tokio::join!(check("equal", 1, 1), check("other", 2, 0));
}

/// The merged file of the upload's retry is lost, and an equal request with another key is in another.
#[tokio::test]
async fn an_upload_that_has_the_last_copy_of_a_record_gives_way_to_no_equal_one() {
    let line = logs_of("shop", [log(now() / SECOND * SECOND, "equal")]);
    let requests = ["first", "second"].map(|key| line.clone().with_key(key));
    let beds = requests
        .each_ref()
        .map(with_an_upload_that_outlived_its_retry);
    let beds = futures::future::join_all(beds).await;
    let is_upload = |path: &String| path.contains("/1-");
    let mut store = data_and_markers(&beds[0]).await;
    store.retain(|path, _| is_upload(path) || path == LIVE_LIST);
    let others = data_and_commits(&beds[1]).await.into_iter();
    store.extend(others.filter(|(path, _)| !is_upload(path) && path != LIVE_LIST));
    assert_eq!(kept_of_the_data_files(&holding(&store).await).await, [2, 0]);
}

/// No node has run between the two recoveries, so no sweep has listed the live files.
async fn check_after_an_earlier_recovery() {
    let bed = with_an_upload_that_outlived_its_retry(&numbered(now(), 0..100)).await;
    let store = copy_of(&bed, "").await;
    let check = async |lost: &[&str]| {
        let bed = holding(&without(&store, lost)).await;
        run(&bed, "recover", &["--keep-all"]).await;
        let [logs, _] = kept_of_the_data_files(&bed).await;
        assert_eq!(logs, 100, "the first had lost {lost:?}");
    };
    tokio::join!(check(&["catalog/"]), check(&["unlisted/", "commits/"]));
}

/// A flush that came after the list of live files may be lost unnoticed. But `ids/` shows that the
/// upload's request was stored before that list, unless it had another key.
async fn check_without_commits() {
    let line = logs_of("shop", [log(now() / SECOND * SECOND, "equal")]);
    let check = async |key, expected| {
        let (uploaded, stored) = (line.clone().with_key(key), line.clone().with_key("first"));
        let mut bed = with_a_marked_upload(&uploaded, &stored).await;
        bed.cluster.nodes[0].start().unwrap();
        bed.store(&spans_of("shop", [span(1, 1, "pay", now())]))
            .await;
        let list = async || copy_of(&bed, "unlisted/").await.remove(LIVE_LIST);
        let before = list().await;
        eventually("it sweeps", list, |it| *it != before).await;
        bed.cluster.nodes[0].terminate().await.unwrap();
        let lost = ["catalog/", "checkpoints/", "spare/", "commits/"];
        let mut bed = holding(&without(&copy_of(&bed, "").await, &lost)).await;
        assert_eq!(run(&bed, "recover", &["--keep-all"]).await.0, 3);
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(bed.count("logs").await, expected, "{key}");
    };
    tokio::join!(check("first", 1), check("second", 2));
}

/// `ids/` is lost too. Nothing then shows that no flush is lost, of which the upload would have the last
/// copy, so only the rows can tell that it has none.
async fn kept_without_checkpoints_commits_and_ids(export: &Export) -> u64 {
    let bed = with_an_upload_that_outlived_its_retry(export).await;
    kept_of_the_data_files(&holding(&data_and_markers(&bed).await).await).await[0]
}

#[tokio::test]
async fn an_upload_that_outlived_its_retry_is_known_by_its_rows() {
    let line = logs_of("shop", [log(now() / SECOND * SECOND, "equal")]);
    let exports = [numbered(now(), 0..100), line.with_key("first")];
    let kept = exports
        .each_ref()
        .map(kept_without_checkpoints_commits_and_ids);
    assert_eq!(futures::future::join_all(kept).await, [100, 1]);
}

/// The merged row has another time, and only its `_name` shows that it is the same log.
#[tokio::test]
async fn an_upload_without_times_gives_way_to_a_merged_row_that_has_its_id() {
    let export = logs_of("shop", [log(0, "paid")]).with_key("first");
    let logs = kept_without_checkpoints_commits_and_ids(&export).await;
    assert_eq!(logs, 1);
}

/// Each try is stamped with the time of its arrival.
#[tokio::test]
async fn an_upload_with_a_uid_gives_way_to_a_merged_retry_that_has_other_rows() {
    let timeless = LogRecord {
        attributes: attributes(&[("log.record.uid", "1")]),
        ..LogRecord::default()
    };
    let bed = with_an_upload_that_outlived_its_retry(&logs_of("shop", [timeless])).await;
    let [logs, _] = kept_of_the_data_files(&bed).await;
    assert_eq!(logs, 1);
}
