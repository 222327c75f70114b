//! What `commits/` tells a recovery: the retention, and which files there must be.
//!
//! A flushed file that is lost before its merge leaves no other trace. So a recovery that lacks a
//! current copy of the last commit cannot be sure of having every record.

use std::collections::HashSet;

use itertools::Itertools;
use stratum_model::{ObjectName, Version};

use crate::{
    env::Bucket,
    error::Result,
    leader::{CommitCopy, CopyName, LoggedFiles, OnlyLogged},
    rebuild::{Checkpoint, FileInventory, LiveList, RecoveryWarning, missing_among},
    state::WriteRules,
};

/// The highest version that has a copy.
pub struct LastCommit {
    /// 0 if there is none.
    pub version: Version,
    /// Those that are sound. Only a deposed leader's attempt makes a second.
    pub copies: Vec<CommitCopy>,
    /// Whether they tell of the last version that anybody has seen.
    pub is_current: bool,
    /// The epochs of the recoveries since the last leader, as far back as they had no doubt.
    pub attempts: Vec<u64>,
    /// For each copy: the files that it and its earlier ones name, unless one of those is lost.
    files: Vec<Option<HashSet<ObjectName>>>,
}

impl LastCommit {
    /// `names` are all the copies, and `newest` is the highest version of which there is any trace.
    pub async fn read(
        bucket: &dyn Bucket,
        names: &[CopyName],
        newest: Version,
        checkpoint: Option<&Checkpoint>,
    ) -> Result<Self> {
        let (last, saved) = (names.last(), checkpoint.map(|it| it.version));
        let last = last.map(|it| it.version);
        let (mut copies, mut files, mut is_current) = (vec![], vec![], last == Some(newest));
        for name in names.iter().filter(|it| Some(it.version) == last) {
            let Some(copy) = name.read(bucket).await? else {
                is_current = false;
                continue;
            };
            let mut named = Some(HashSet::from_iter(copy.files.iter().cloned()));
            for name in copy.earlier.iter().filter(|it| Some(it.version) > saved) {
                let earlier = match names.contains(name) {
                    true => name.read(bucket).await?,
                    false => None,
                };
                named = named.zip(earlier).map(|(mut named, earlier)| {
                    named.extend(earlier.files);
                    named
                });
            }
            copies.push(copy);
            files.push(named);
        }
        let (mut attempts, is_sure) = (vec![], |it: &CommitCopy| {
            it.is_of_recovery && !it.has_doubts
        });
        if copies.iter().all(is_sure) && is_current {
            for name in names.iter().rev() {
                match name.read(bucket).await?.filter(is_sure) {
                    Some(_) => attempts.push(name.epoch),
                    None => break,
                }
            }
        }
        Ok(Self {
            attempts,
            version: last.unwrap_or_default(),
            copies,
            is_current,
            files,
        })
    }

    /// The files that only the copies hold, since their leader died before it uploaded them. Those of an old
    /// copy may have been merged and deleted since.
    pub async fn only_logged(&self, bucket: &dyn Bucket) -> Result<OnlyLogged> {
        let mut files = OnlyLogged::new();
        for copy in self.copies.iter().filter(|_| self.is_current) {
            let missing = LoggedFiles::of(&copy.operations).missing(bucket).await?;
            files.extend(missing.iter().map(|it| (it.0.clone(), it.1.clone())));
        }
        Ok(files)
    }

    /// Each copy, with the files that it and its earlier ones name, unless one of those is lost.
    pub fn with_files(&self) -> impl Iterator<Item = (&CommitCopy, Option<&HashSet<ObjectName>>)> {
        self.copies
            .iter()
            .zip(self.files.iter().map(Option::as_ref))
    }

    /// Whether a leader that came after this `checkpoint`, with no recovery between, wrote the last version.
    pub fn relies_on(&self, checkpoint: &Checkpoint) -> bool {
        let fits =
            |it: &CommitCopy| !it.is_of_recovery && it.checkpoint == Some(checkpoint.version);
        self.is_current && self.copies.iter().all(fits)
    }

    /// The older, if a deposed leader has left others.
    pub fn write_rules(&self) -> WriteRules {
        let all = self.copies.iter().map(|it| &it.write_rules);
        all.min_by_key(|it| it.since).cloned().unwrap_or_default()
    }

    /// Files that were committed, whichever of the copies is the true one.
    pub fn committed(&self) -> HashSet<ObjectName> {
        let named = self.files.iter().flatten().filter(|_| self.is_current);
        let common = named.cloned().reduce(|all, it| &all & &it);
        common.unwrap_or_default()
    }

    /// Whether a file that is not [`Self::committed`] was not live at this version.
    pub fn names_all_files(&self) -> bool {
        let mut copies = self.copies.iter().zip(&self.files);
        self.is_current && copies.all(|(copy, files)| copy.names_all_files && files.is_some())
    }

    /// Whether it names all the files of this `version`, and no deposed leader has left another copy of that.
    pub fn is_sole_account_of(&self, version: Version) -> bool {
        self.version == version && self.copies.len() == 1 && self.names_all_files()
    }

    /// Whether no node has run since a recovery, which may have started from this `checkpoint` and been
    /// killed before it saved its own.
    pub fn may_be_an_attempt_from(&self, checkpoint: &Checkpoint) -> bool {
        let fits = |it: &CommitCopy| it.is_of_recovery && it.checkpoint <= Some(checkpoint.version);
        self.is_current && self.copies.iter().all(fits)
    }

    /// Adds to the `list` the files that were committed since, as far as they are known. `newest` is the
    /// last version, and `saved` is that of the checkpoint.
    pub fn extend(&self, list: &mut LiveList, newest: Version, saved: Option<Version>) {
        if self.is_current && list.version == Some(newest) {
            list.is_current = true;
        } else if self.names_all_files() {
            list.files
                .extend(self.files.iter().flatten().flatten().cloned());
            // The copies leave out what a checkpoint has, and so would a list that is older than that.
            let relied_on = self.copies.iter().map(|it| it.checkpoint);
            let relied_on = relied_on.fold(saved, Ord::max);
            list.is_current = list.version.is_none() || list.version >= relied_on;
        } else {
            list.files.extend(self.committed());
        }
    }

    /// Of a plan that has `found` so many rows, and has no doubt of its own.
    pub fn losses(
        &self,
        checkpoint: Option<&Checkpoint>,
        inventory: &FileInventory,
        found: u64,
    ) -> Vec<RecoveryWarning> {
        let named = self.files.iter().flatten().flatten().unique();
        let mut warnings = missing_among(named, checkpoint, inventory);
        warnings.sort();
        let expected = self.copies.iter().map(|it| it.rows).min();
        let expected = expected.filter(|it| found < *it);
        warnings.extend(expected.map(|expected| RecoveryWarning::Shortfall { expected, found }));

        let relied_on = self.copies.iter().map(|it| it.checkpoint).max().flatten();
        let lost = relied_on.filter(|it| Some(*it) > checkpoint.map(|it| it.version));
        warnings.extend(lost.map(RecoveryWarning::CheckpointLost));
        if self.files.iter().all(Option::is_none) {
            warnings.push(RecoveryWarning::CommitsLost);
        }
        if self.copies.iter().any(|it| it.has_doubts) {
            warnings.push(RecoveryWarning::Inherited);
        }
        warnings
    }

    /// Has the `new` copy name what these did, for a second attempt to check again.
    pub fn hand_on(&self, new: &mut CommitCopy) {
        let whole = self.copies.iter().zip(&self.files);
        let mut whole = whole.filter(|it| it.1.is_some() && self.is_current);
        if let Some((copy, _)) = whole.next() {
            new.files = self.committed().into_iter().sorted().collect();
            (new.checkpoint, new.names_all_files) = (copy.checkpoint, self.names_all_files());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::Head;

    /// Two leaders have each copied version 9, with a file of their own, after the checkpoint of version 5.
    #[test]
    fn a_list_of_live_files_is_current_only_if_it_is_as_new_as_the_checkpoint() {
        let copy = CommitCopy {
            checkpoint: Some(Version(5)),
            names_all_files: true,
            ..CommitCopy::of(&Head::default(), Default::default(), 0)
        };
        let file = |unique| ObjectName {
            tenant: Default::default(),
            kind: stratum_model::Kind::Data,
            began: Version(8),
            unique,
        };
        let last = LastCommit {
            version: Version(9),
            copies: vec![copy; 2],
            is_current: true,
            attempts: Vec::new(),
            files: [1, 2].map(|it| Some([file(it)].into())).into(),
        };
        for (version, is_current, files) in [(4, false, 2), (5, true, 2), (9, true, 0)] {
            let mut list = LiveList {
                version: Some(Version(version)),
                ..LiveList::default()
            };
            last.extend(&mut list, Version(9), None);
            assert_eq!((list.is_current, list.files.len()), (is_current, files));
        }
    }
}
