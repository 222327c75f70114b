//! Other people's data, which is not ours to ship. See CONTRIBUTING.md.

use std::{fs::File, io::Write, path::PathBuf};

/// A file in the folder that `STRATUM_TEST_DATA` names. Without that, says that the test is skipped.
#[expect(
    clippy::explicit_write,
    reason = "the test runner hides `eprintln!` when a test passes"
)]
pub fn path(name: &str) -> Option<PathBuf> {
    let Some(folder) = std::env::var_os("STRATUM_TEST_DATA") else {
        let test = std::thread::current().name().unwrap_or("a test").to_owned();
        writeln!(
            std::io::stderr(),
            "SKIPPED {test}: it needs $STRATUM_TEST_DATA/{name}"
        )
        .unwrap();
        return None;
    };
    Some(PathBuf::from(folder).join(name))
}

/// As [`path`].
pub fn open(name: &str) -> Option<File> {
    let path = path(name)?;
    Some(File::open(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display())))
}
