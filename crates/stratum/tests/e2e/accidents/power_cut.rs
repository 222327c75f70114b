//! A power cut under a folder. `power_cut.c` journals a node's syncs, and a store is then built from
//! only what had been synced at some moment.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use stratum_lab::client::Export;
use stratum_lab::cluster::{Cluster, Store};

use super::on_disk;
use crate::bed::{BINARY, eventually, forgetful_node, node};
use crate::records::{CENSUS, census_of, now, numbered};

/// What is on the disk once the power is back.
#[derive(Default)]
struct Durable<'a> {
    /// By inode.
    lengths: HashMap<&'a str, usize>,
    /// The names in each, with their inodes.
    directories: HashMap<&'a Path, HashMap<&'a str, &'a str>>,
}

impl<'a> Durable<'a> {
    /// A deletion that was never synced is harmful in one way if it is kept, and in another if not.
    fn after(journal: &'a str, keeps_deletions: bool) -> Self {
        let mut durable = Self::default();
        let whole_lines = journal.rsplit_once('\n').unwrap_or_default().0;
        for line in whole_lines.lines() {
            match Vec::from_iter(line.split('\t'))[..] {
                ["file", inode, length] => {
                    durable.lengths.insert(inode, length.parse().unwrap());
                }
                ["directory", path, ref entries @ ..] => {
                    let entries = entries.iter().filter_map(|it| it.rsplit_once(':'));
                    durable.directories.insert(path.as_ref(), entries.collect());
                }
                ["delete", path] if keeps_deletions => {
                    let (parent, name) = path.rsplit_once('/').unwrap();
                    if let Some(entries) = durable.directories.get_mut(Path::new(parent)) {
                        entries.remove(name);
                    }
                }
                _ => {}
            }
        }
        durable
    }

    fn copy(&self, disk: &Path, from: &Path, to: &Path) {
        fs::create_dir_all(to).unwrap();
        for (name, inode) in self.directories.get(from).into_iter().flatten() {
            if *inode == "/" {
                self.copy(disk, &from.join(name), &to.join(name));
                continue;
            }
            let synced = |&length| fs::read(disk.join(inode)).unwrap()[..length].to_vec();
            let bytes = self.lengths.get(inode).map(synced).unwrap_or_default();
            fs::write(to.join(name), bytes).unwrap();
        }
    }
}

/// All the exports but the last were acknowledged. That one may have been under way.
async fn check_restart(store: PathBuf, exports: &[Export]) {
    let cluster = Cluster::start(BINARY, Store::folder(store), [node("all")]);
    let cluster = cluster.await.unwrap();
    let last = exports.last().unwrap();
    cluster.fleet("ingest").send(last).await.unwrap();
    let census = cluster.fleet("query").sql(CENSUS).await.unwrap();
    assert_eq!(json!(census.rows), census_of(exports.len() as u64 * 10));
}

#[tokio::test]
async fn what_was_acknowledged_had_been_synced() {
    const ACKS: usize = 20;
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path().canonicalize().unwrap();
    let [disk, top] = ["disk", "top"].map(|name| dir.join(name));
    fs::create_dir(&disk).unwrap();
    let spec = on_disk(forgetful_node("all"), &disk, include_str!("power_cut.c"));
    let cluster = Cluster::start(BINARY, Store::folder(top.join("new/store")), [spec]);
    let mut cluster = cluster.await.unwrap();
    let journal = || fs::read_to_string(disk.join("journal")).unwrap();

    let batches = (0..=ACKS as u64).map(|it| numbered(now(), it * 10..(it + 1) * 10));
    let exports = Vec::from_iter(batches);
    let mut cuts = Vec::new();
    for (acks, export) in (1..=ACKS).zip(&exports) {
        cluster.fleet("ingest").send(export).await.unwrap();
        if [1, ACKS].contains(&acks) {
            cuts.push((journal(), acks, false));
        }
    }
    let is_of_data = |line: &str| line.starts_with("delete") && line.contains("/store/data/");
    let deletions = async || {
        journal()
            .lines()
            .filter(|it| is_of_data(it) && !it.contains('#'))
            .count()
    };
    eventually("merged files are deleted", deletions, |count| *count > 0).await;
    cuts.extend([false, true].map(|keeps_deletions| (journal(), ACKS, keeps_deletions)));
    cluster.kill_all();

    for (number, (journal, acks, keeps_deletions)) in cuts.into_iter().enumerate() {
        let after = dir.join(format!("after-{number}"));
        Durable::after(&journal, keeps_deletions).copy(&disk, &top, &after);
        check_restart(after.join("new/store"), &exports[..=acks]).await;
    }
}
