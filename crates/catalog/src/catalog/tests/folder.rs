//! A folder that is reached by a second mount.

use std::fs;

use super::*;

/// A mount that keeps its locks to itself shows the same bytes in a file that nobody has locked.
#[tokio::test]
async fn whoever_takes_a_lock_that_seems_free_puts_a_new_file_in_its_place() {
    use std::os::unix::fs::MetadataExt;
    let dir = tempfile::tempdir().unwrap();
    let open = || Store::open(dir.path().to_str().unwrap()).unwrap();
    Catalog::for_tests(open()).await.shutdown().await;
    let lock = dir.path().join("cluster/leader.lock");
    let old = fs::File::open(&lock).unwrap();
    let _second = join(&open(), Config::default()).await;
    let inode = |it: std::io::Result<fs::Metadata>| it.unwrap().ino();
    assert_ne!(inode(old.metadata()), inode(fs::metadata(&lock)));
}

/// The rival's lock does not show, so only its answers to challenges keep the first node from taking
/// the lead back, and the two from taking turns for ever.
#[tokio::test(start_paused = true)]
async fn a_leader_gives_way_to_a_rival_whose_lock_it_cannot_see_until_that_falls_silent() {
    let dir = tempfile::tempdir().unwrap();
    let first = Catalog::for_tests(Store::open(dir.path().to_str().unwrap()).unwrap()).await;
    let rival = r#"{"address":"127.0.0.1:1","version":0,"may_be_deposed":true}"#;
    fs::write(dir.path().join("cluster/leader.lock"), rival).unwrap();
    for half_seconds in 0..40 {
        tokio::time::sleep(Duration::from_millis(500)).await;
        fs::remove_file(dir.path().join("cluster/challenge")).ok();
        assert!(half_seconds < 4 || !first.link.leads());
    }
    eventually(async || first.link.leads()).await;
}
