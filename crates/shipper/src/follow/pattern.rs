//! A pattern of paths, as a shell expands it.
//!
//! The `glob` crate's own walk panics at a name that is no UTF-8, and its `**` goes round links.

use std::{
    collections::HashSet,
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf},
};

use crate::file_identity::names::logs_rotated_to;

/// So that half-made files such as rsync's `.app.log.x7Gh2k` do not match `*`.
const OPTIONS: glob::MatchOptions = glob::MatchOptions {
    case_sensitive: true,
    require_literal_separator: true,
    require_literal_leading_dot: true,
};

pub struct Pattern(Vec<Part>);

enum Part {
    Name(PathBuf),
    Names(glob::Pattern),
    /// `**`, which follows no link.
    Folders,
}

impl Pattern {
    /// Or says what is wrong with it.
    pub fn new(path: &Path) -> Result<Self, String> {
        let text = path.to_string_lossy();
        if path == "-" {
            return Err(
                "--follow needs patterns of files. Without it, a pipe is read to its end".into(),
            );
        } else if path.is_dir() {
            return Err(format!(
                "{text} is a folder; try '{}'",
                path.join("*").display()
            ));
        } else if text.contains('{') && text.contains(',') && !path.exists() {
            return Err(format!(
                "the braces of {text} are not expanded; give several patterns"
            ));
        }
        let part = |name: &std::ffi::OsStr| match &*name.to_string_lossy() {
            "**" => Ok(Part::Folders),
            names if names.contains(['*', '?', '[']) => glob::Pattern::new(names).map(Part::Names),
            _ => Ok(Part::Name(name.into())),
        };
        let parts: Result<Vec<_>, _> = path.iter().map(part).collect();
        let mut parts = parts.map_err(|error| format!("{text}: {}", error.msg))?;
        if matches!(parts.last(), Some(Part::Folders)) {
            parts.push(Part::Names(glob::Pattern::new("*").expect("it is valid")));
        }
        Ok(Self(parts))
    }

    /// In a steady order. Some may not exist, such as a log of which only rotated files are left.
    /// `complain` is told of folders that cannot be listed.
    pub fn expand(&self, complain: &mut impl FnMut(&Path, &io::Error)) -> Vec<PathBuf> {
        self.expand_to(self.0.len(), complain)
    }

    /// A test of whether it would match a file of some name in some folder, which has no links.
    pub fn matcher(&self) -> impl Fn(&Path, &str) -> bool {
        let folders = self.expand_to(self.0.len().saturating_sub(1), &mut |_, _| {});
        let folders = folders.iter().map(|it| Path::new(".").join(it));
        let folders = HashSet::<_>::from_iter(folders.flat_map(|it| it.canonicalize()));
        move |folder, name| {
            let mut names = [name].into_iter().chain(logs_rotated_to(name));
            folders.contains(folder)
                && names.any(|name| match self.0.last() {
                    Some(Part::Name(own)) => own == name,
                    Some(Part::Names(own)) => own.matches_with(name, OPTIONS),
                    _ => false,
                })
        }
    }

    fn expand_to(
        &self,
        parts: usize,
        complain: &mut impl FnMut(&Path, &io::Error),
    ) -> Vec<PathBuf> {
        let mut paths = vec![PathBuf::new()];
        for (part, depth) in self.0.iter().zip(1..=parts) {
            paths = match part {
                Part::Name(name) => paths.iter().map(|it| it.join(name)).collect(),
                Part::Names(names) => {
                    let matches = |name: &&str| names.matches_with(name, OPTIONS);
                    let matching = |name: &str, entry: &fs::DirEntry| match matches(&name) {
                        true => Some(entry.file_name()),
                        false if depth < self.0.len() => None,
                        false => logs_rotated_to(name).find(matches).map(OsString::from),
                    };
                    paths
                        .iter()
                        .flat_map(|it| children(it, matching, complain))
                        .collect()
                }
                Part::Folders => {
                    let if_folder = |name: &str, entry: &fs::DirEntry| {
                        (!name.starts_with('.') && entry.file_type().is_ok_and(|it| it.is_dir()))
                            .then(|| entry.file_name())
                    };
                    let mut all = Vec::new();
                    while let Some(folder) = paths.pop() {
                        paths.extend(children(&folder, if_folder, complain));
                        all.push(folder);
                    }
                    all
                }
            };
        }
        paths
    }
}

fn children(
    folder: &Path,
    wanted_name: impl Fn(&str, &fs::DirEntry) -> Option<OsString>,
    complain: &mut impl FnMut(&Path, &io::Error),
) -> Vec<PathBuf> {
    let entries = fs::read_dir(Path::new(".").join(folder)).inspect_err(|error| {
        if error.kind() != io::ErrorKind::NotADirectory {
            complain(folder, error);
        }
    });
    let entries = entries.into_iter().flatten().flatten();
    let wanted = entries.filter_map(|it| wanted_name(&it.file_name().to_string_lossy(), &it));
    let mut paths = Vec::from_iter(wanted.map(|it| folder.join(it)));
    paths.sort_unstable();
    paths.dedup();
    paths
}

#[cfg(test)]
mod tests {
    use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

    use itertools::Itertools;

    use super::*;

    #[test]
    fn it_finds_what_a_shell_would() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("a/b")).unwrap();
        std::os::unix::fs::symlink("..", root.path().join("a/up")).unwrap();
        for name in [
            &b"1.log"[..],
            b".2.log",
            b"a/3.log",
            b"a/b/4.log",
            b"a/caf\xe9.log",
            b"a/5.txt",
        ] {
            fs::write(root.path().join(OsStr::from_bytes(name)), "").unwrap();
        }
        for (pattern, expected) in [
            ("*.log", "1.log"),
            (".*", ".2.log"),
            ("*/[0-4].l?g", "a/3.log"),
            ("a/*/1.log", "a/up/1.log"),
            ("**/*.log", "1.log a/3.log a/b/4.log a/caf\u{fffd}.log"),
            ("a/b/**", "a/b/4.log"),
            ("absent/*", ""),
        ] {
            let paths = Pattern::new(&root.path().join(pattern))
                .unwrap()
                .expand(&mut |_, _| {});
            let files = paths.iter().filter(|it| it.is_file()).sorted();
            let mut names = files.map(|it| it.strip_prefix(&root).unwrap().display());
            assert_eq!(names.join(" "), expected);
        }
    }
}
