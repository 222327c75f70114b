//! The states that the bucket does not take, on this node's disk. With them, its next run can end what it raised
//! in an outage. Losing them loses nothing else.
//!
//! Their folder may lie in the temporary one, where any user could make it first. So it counts only if it is this
//! user's.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
};

use stratum_alerts::StateCopy;
use stratum_saved::id_of;

/// `path` is the state's in the bucket. The `folder` exists only while it has any.
pub fn keep(folder: &Path, path: &str, copy: Option<StateCopy>) -> io::Result<()> {
    let file = folder.join(id_of(path));
    let Some(copy) = copy else {
        _ = check_owner(folder)
            .and_then(|()| fs::remove_file(file))
            .and_then(|()| fs::remove_dir(folder));
        return Ok(());
    };
    // Labels come from every tenant's logs.
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)?;
    check_owner(folder)?;
    let unfinished = file.with_extension("new");
    fs::write(&unfinished, serde_json::to_vec(&copy)?)?;
    fs::rename(unfinished, file)
}

pub fn read_all(folder: &Path) -> Vec<StateCopy> {
    let files = check_owner(folder).and_then(|()| fs::read_dir(folder));
    let files = files.into_iter().flatten().flatten();
    let finished = files
        .map(|it| it.path())
        .filter(|it| it.extension().is_none());
    finished
        .filter_map(|it| serde_json::from_slice(&fs::read(it).ok()?).ok())
        .collect()
}

fn check_owner(folder: &Path) -> io::Result<()> {
    let found = fs::symlink_metadata(folder)?;
    // A file system may know this user by another id than the process does.
    let own = tempfile::tempfile_in(folder.parent().unwrap_or(folder))?.metadata()?;
    (found.is_dir() && found.uid() == own.uid())
        .then_some(())
        .ok_or_else(|| io::Error::other(format!("{} is not this user's folder", folder.display())))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_link_in_the_place_of_the_folder_is_not_followed() {
        let temporary = tempfile::tempdir().unwrap();
        let [folder, link] = ["folder", "link"].map(|it| temporary.path().join(it));
        let copy = json!({ "path": "a", "stamp": { "writer": 1, "changes": 1 }, "state": {} });
        let copy = || serde_json::from_str(&copy.to_string()).unwrap();
        keep(&folder, "a", copy()).unwrap();
        std::os::unix::fs::symlink(&folder, &link).unwrap();
        keep(&link, "b", copy()).unwrap_err();
        keep(&link, "a", None).unwrap();
        assert_eq!([link, folder].map(|it| read_all(&it).len()), [0, 1]);
    }
}
