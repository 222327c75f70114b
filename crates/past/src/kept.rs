//! A folder of things that take minutes to make, and are made again only when their recipe changes.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

const RECIPE: &str = "recipe";

/// Unless `folder` was completed for the same `recipe`, empties it and calls `make`.
pub fn make_unless_kept(
    folder: &Path,
    recipe: &str,
    make: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let path = folder.join(RECIPE);
    if fs::read_to_string(&path).is_ok_and(|kept| kept == recipe) {
        return Ok(());
    }
    if folder.exists() {
        ensure!(
            path.exists(),
            "{} was not made by this benchmark: choose another --keep",
            folder.display()
        );
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder)?;
    fs::write(&path, "unfinished")?;
    make()?;
    Ok(fs::write(path, recipe)?)
}
