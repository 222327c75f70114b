//! Who leads a folder, and stores that are moved or copied.

use super::*;

/// The leader has a runtime of its own, which is paused for as long as nothing drives it.
#[test]
fn a_standby_takes_over_a_folder_from_a_paused_leader_which_then_follows() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Store::open(folder.path().to_str().unwrap()).unwrap();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let paused = builder.enable_all().build().unwrap();
    let first = paused.block_on(async {
        let first = join(&open(), Config::default()).await;
        commit(&first, &entry(&first, 0), &[1]).await;
        first
    });
    let running = tokio::runtime::Runtime::new().unwrap();
    let second = running.block_on(async {
        let store = open();
        let second = join(&store, Config::default());
        let second = tokio::time::timeout(Duration::from_mins(1), second).await;
        let second = second.expect("a paused leader keeps the lead of a folder");
        commit(&second, &entry(&second, 0), &[2]).await;
        second
    });
    paused.block_on(async {
        let snapshot = first.fresh_snapshot().await.unwrap();
        assert_eq!(listed(&snapshot).len(), 2);
        commit(&first, &entry(&first, 0), &[3]).await;
    });
    assert_eq!(running.block_on(live(&second)).len(), 3);
}

/// Its rival cannot reach it, and challenges it as any does. But a command does not ask it to resign.
#[tokio::test(start_paused = true)]
async fn a_folders_leader_that_runs_keeps_the_lead() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path().to_str().unwrap()).unwrap();
    let leader = Catalog::for_tests(store.clone()).await;
    let config = Config {
        is_visitor: true,
        ..Config::default()
    };
    let rival = Catalog::start(store, config, CancellationToken::new());
    let rival = rival.await.unwrap();
    tokio::time::sleep(Duration::from_secs(20)).await;
    assert!(leader.link.leads() && !rival.is_ready());
}

#[tokio::test]
async fn a_leader_whose_folder_is_moved_stops_until_it_is_back() {
    let dir = tempfile::tempdir().unwrap();
    let [path, moved] = ["store", "moved"].map(|name| dir.path().join(name));
    let catalog = Catalog::for_tests(Store::open(path.to_str().unwrap()).unwrap()).await;
    let (first, second) = (entry(&catalog, 0), entry(&catalog, 0));
    commit(&catalog, &first, &[1]).await;

    std::fs::rename(&path, &moved).unwrap();
    assert!(catalog.ailment().unwrap().contains("has been moved"));
    let refusal = || catalog.new_object(&Tenant::default(), Kind::Data).err();
    eventually(async || refusal().is_some_and(|it| it.to_string().contains("has been moved")))
        .await;

    std::fs::remove_dir_all(&path).ok();
    std::fs::rename(&moved, &path).unwrap();
    eventually(async || refusal().is_none()).await;
    commit(&catalog, &second, &[2]).await;
    assert_eq!(live(&catalog).await.len(), 2);
}

/// As `cp -al` and `rsync --link-dest` do.
fn link_all(from: &Path, to: &Path) {
    std::fs::create_dir(to).unwrap();
    for file in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (file.path(), to.join(file.file_name()));
        if from.is_dir() {
            link_all(&from, &to);
        } else {
            // It may be a temporary file, and gone.
            std::fs::hard_link(from, to).ok();
        }
    }
}

#[tokio::test]
async fn a_copy_that_is_made_of_hard_links_has_a_lock_of_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let [original, copy] = ["original", "copy"].map(|name| dir.path().join(name));
    let open = |path: &Path| Store::open(path.to_str().unwrap()).unwrap();
    let first = Catalog::for_tests(open(&original)).await;
    commit(&first, &entry(&first, 0), &[1]).await;
    first.shutdown().await;
    link_all(&original, &copy);
    let lock = || std::fs::read_to_string(original.join("cluster/leader.lock")).unwrap();
    let before = lock();

    let on_copy = join(&open(&copy), Config::default()).await;
    commit(&on_copy, &entry(&on_copy, 0), &[2]).await;
    assert_eq!(lock(), before);
    let second = Catalog::for_tests(open(&original)).await;
    assert_eq!(live(&second).await.len(), 1);
}

/// A peer would run its part of a query on the same version of another history.
#[tokio::test]
async fn nodes_of_two_copies_take_no_calls_from_each_other() {
    let (original, copy) = (Store::in_memory(), Store::in_memory());
    let leader = join(&original, Config::default()).await;
    let member = join(&original, Config::default()).await;
    let manifest = "cluster/charter.json".into();
    let bytes = original.raw().get(&manifest).await.unwrap().bytes().await;
    copy.raw()
        .put(&manifest, bytes.unwrap().into())
        .await
        .unwrap();
    let stranger = Catalog::start(copy, Config::default(), CancellationToken::new());
    let stranger = stranger.await.unwrap();

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let routes = axum::Router::new().route("/", axum::routing::post(async || ()));
    tokio::spawn(leader.peers().serve(listener, routes));
    let call = |caller: &Catalog| caller.peers().with_own_connections().post(&address, "/");
    assert_eq!(call(&member).send().await.unwrap().status(), 200);
    // Its bucket does not list the leader's key, so it gets no further than the handshake.
    assert!(call(&stranger).send().await.unwrap_err().is_connect());
    // Were its key trusted, it would be refused for its place.
    let (trusted, _) = call(&member).build_split();
    let reply = trusted.execute(call(&stranger).build().unwrap()).await;
    assert_eq!(reply.unwrap().status(), 503);
}
