//! Which lines of named files are the same lines. No uid depends on how a line is read.
//!
//! A line is known by all the text up to its end, and by its file's label (`uid`). The label keeps apart
//! files that begin alike, as with a banner or a nightly `backup failed`. [`identify`] takes these steps:
//!
//! 1. It takes each file's `fingerprint`, and an `observation` of its inode.
//! 2. A file gets the label of one in the load `state` if there is `evidence` that it has that one's
//!    lines: first the same files, then their successors, oldest first, and then copies.
//! 3. Any other file is new. Its mark is made of its inode and times, so no other file on any machine
//!    has it. Only unique text (`times`) gets a mark that every machine finds.
//!
//! Invariant: where evidence is lacking, lines are kept. journal/file-identity.md has the reasons.

mod evidence;
mod fingerprint;
mod import;
mod known_file;
mod matcher;
pub mod names;
mod observation;
mod owner;
mod state;
mod times;
pub mod uid;

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
};

use itertools::Itertools;
use stratum_cli::{output::counted, say};

use self::{
    evidence::Candidate,
    matcher::{Decision, Matcher},
};
pub use self::{
    fingerprint::FingerprintBuilder,
    known_file::{FileId, KnownFile},
    matcher::Context,
    observation::{FileObservation, machine_name, name_of, now, written_at},
    owner::Owner,
    state::{LoadState, Transaction, default_folder},
    uid::{Uid, Uids},
};
use super::source::Source;

pub enum Verdict {
    Identified(Box<Identified>),
    /// It has no text yet.
    Empty,
    /// Rotation may be making it, so it must be offered again.
    Unsettled,
}

/// A named file whose lines can be sent, once the transaction is committed.
pub struct Identified {
    pub source: Source,
    pub known: KnownFile,
    /// It is new, though a known file begins with so many of the same lines.
    repeated_lines: Option<u64>,
}

impl Identified {
    pub fn tell_if_repeated(&self, given: &Path) {
        if let Some(lines) = self.repeated_lines {
            say!(
                "{} is stored as a new file, though another begins with the same {}. Such text can \
                 recur, and nothing shows that this is that file. If it is a copy, they are now stored again",
                given.display(),
                counted(lines, "line")
            );
        }
    }
}

/// The name of a file, without what rotation adds.
pub fn original_name_of(path: &Path) -> String {
    names::original_name(&name_of(path))
}

type Rule = fn(&mut Matcher, &Candidate) -> Option<Decision>;

/// Gives a verdict on each of `files`, which are different inodes, each with the path by which it was
/// given. They must have been opened within the transaction, so that processes see a file grow in order.
pub fn identify(
    state: &mut Transaction,
    files: Vec<(Source, PathBuf)>,
    context: &Context,
) -> Vec<io::Result<Verdict>> {
    let mut matcher = Matcher::new(state, context);
    let candidates = (files.into_iter()).map(|(source, given)| matcher.candidate(source, &given));
    let candidates = candidates.collect_vec();
    let mut open = Vec::from_iter(
        (candidates.iter().enumerate()).filter_map(|(at, it)| Some((at, it.as_ref().ok()?))),
    );
    let mut decisions = HashMap::new();
    let mut decide = |open: &mut Vec<(usize, &Candidate)>, rule: Rule| {
        open.retain(|(at, file)| {
            let decision = rule(&mut matcher, file);
            decision.map(|it| decisions.insert(*at, it)).is_none()
        });
    };
    decide(&mut open, |matcher, file| matcher.by_inode(file));
    // An archive comes after the file that it was packed from, though it may be dated earlier.
    let writes: HashMap<_, _> =
        (open.iter().map(|(_, it)| (it.seen.path(), it.seen.written))).collect();
    open.sort_by_cached_key(|(_, it)| {
        let unpacked = it
            .source
            .is_packed()
            .then(|| it.seen.path().with_extension(""));
        let written = unpacked.and_then(|it| writes.get(&it).copied());
        (written.max(Some(it.seen.written)), it.seen.name.len())
    });
    decide(&mut open, |matcher, file| matcher.by_succession(file));
    open.sort_by_key(|(_, it)| names::originals_first(&it.seen.name));
    decide(&mut open, |matcher, file| Some(matcher.by_any_rule(file)));

    let verdict = |(at, file): (usize, io::Result<Candidate>)| {
        let file = file?;
        if let Some(error) = file.error.take() {
            return Err(error);
        }
        Ok(
            match decisions.remove(&at).expect("the last rule decides") {
                Decision::Empty => Verdict::Empty,
                Decision::Unsettled => Verdict::Unsettled,
                Decision::Known(known, repeated_lines) => {
                    Verdict::Identified(Box::new(Identified {
                        source: file.source,
                        known: *known,
                        repeated_lines,
                    }))
                }
            },
        )
    };
    candidates.into_iter().enumerate().map(verdict).collect()
}

#[cfg(test)]
mod tests;
