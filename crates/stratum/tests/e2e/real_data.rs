//! Other people's data, which is not ours to ship. See CONTRIBUTING.md.

use std::{fs::File, io::Write, path::PathBuf};

/// A file in the folder that `STRATUM_TEST_DATA` names. Without that, says that the test is skipped.
pub fn path(name: &str) -> Option<PathBuf> {
    let folder = path_or_skip("STRATUM_TEST_DATA", &format!("/{name}"))?;
    Some(folder.join(name))
}

/// What an environment variable names. `within` is what the test needs of that.
#[expect(
    clippy::explicit_write,
    reason = "the test runner hides `eprintln!` when a test passes"
)]
pub fn path_or_skip(variable: &str, within: &str) -> Option<PathBuf> {
    let path = std::env::var_os(variable);
    if path.is_none() {
        let test = std::thread::current().name().unwrap_or("a test").to_owned();
        writeln!(
            std::io::stderr(),
            "SKIPPED {test}: it needs ${variable}{within}"
        )
        .unwrap();
    }
    path.map(PathBuf::from)
}

/// As [`path`].
pub fn open(name: &str) -> Option<File> {
    let path = path(name)?;
    Some(File::open(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display())))
}
