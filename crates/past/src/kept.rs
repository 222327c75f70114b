//! Folders of things that take minutes to make, and are made again only when their recipe changes.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};

const RECIPE: &str = "recipe";

/// Folders that are made together.
pub struct Kept {
    folders: Vec<PathBuf>,
    recipe: String,
}

impl Kept {
    /// Deletes the folders unless all were completed for this `recipe`. So what another release left
    /// is gone before anything takes its room.
    pub fn open(folders: Vec<PathBuf>, recipe: String) -> Result<Self> {
        let kept = Self { folders, recipe };
        if kept.is_complete() {
            return Ok(kept);
        }
        for folder in kept.folders.iter().filter(|it| it.exists()) {
            ensure!(
                folder.join(RECIPE).exists(),
                "{} was not made by this benchmark: choose another --keep",
                folder.display()
            );
            fs::remove_dir_all(folder)?;
        }
        Ok(kept)
    }

    /// `make` finds the folders empty.
    pub fn make_if_missing(&self, make: impl FnOnce() -> Result<()>) -> Result<()> {
        if self.is_complete() {
            return Ok(());
        }
        self.mark("unfinished")?;
        make()?;
        self.mark(&self.recipe)
    }

    fn is_complete(&self) -> bool {
        let mut recipes = (self.folders.iter()).map(|it| fs::read_to_string(it.join(RECIPE)));
        recipes.all(|kept| kept.is_ok_and(|it| it == self.recipe))
    }

    fn mark(&self, recipe: &str) -> Result<()> {
        for folder in &self.folders {
            fs::create_dir_all(folder)?;
            fs::write(folder.join(RECIPE), recipe)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_recipe_is_kept_and_only_our_own_folders_are_deleted() {
        let root = tempfile::tempdir().unwrap();
        let folders = ["a", "b"].map(|name| root.path().join(name));
        let open = |recipe: &str| Kept::open(folders.to_vec(), recipe.into());
        open("old").unwrap().make_if_missing(|| Ok(())).unwrap();
        let kept = open("old").unwrap();
        kept.make_if_missing(|| panic!("made again")).unwrap();

        open("new").unwrap();
        assert!(folders.iter().all(|it| !it.exists()));
        fs::create_dir(&folders[1]).unwrap();
        assert!(open("new").is_err() && folders[1].exists());
    }
}
