//! The states that the bucket does not take, on this node's disk. With them, its next run can end what it raised
//! in an outage. Losing them loses nothing else.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::DirBuilderExt,
    path::Path,
};

use stratum_alerts::StateCopy;
use stratum_saved::id_of;

/// `path` is the state's in the bucket. The `folder` exists only while it has any.
pub fn keep(folder: &Path, path: &str, copy: Option<StateCopy>) -> io::Result<()> {
    let file = folder.join(id_of(path));
    let Some(copy) = copy else {
        _ = fs::remove_file(file).and_then(|()| fs::remove_dir(folder));
        return Ok(());
    };
    // Labels come from every tenant's logs.
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)?;
    let unfinished = file.with_extension("new");
    fs::write(&unfinished, serde_json::to_vec(&copy)?)?;
    fs::rename(unfinished, file)
}

pub fn read_all(folder: &Path) -> Vec<StateCopy> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    let finished = files
        .map(|it| it.path())
        .filter(|it| it.extension().is_none());
    finished
        .filter_map(|it| serde_json::from_slice(&fs::read(it).ok()?).ok())
        .collect()
}
