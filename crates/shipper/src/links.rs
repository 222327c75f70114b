//! The steps by which symbolic links lead to a file.

use std::path::{Path, PathBuf};

/// Linux follows no more.
const LINKS_MAX: usize = 40;

/// `path`, and then the target of each link in turn. The last need not exist.
pub fn steps(path: &Path) -> impl Iterator<Item = PathBuf> {
    let next = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    std::iter::successors(Some(Path::new(".").join(path)), next).take(LINKS_MAX)
}
