//! The data files that are known to be lost or damaged, so that a retry need not read all its rows to learn of one.
//!
//! Each node tells the leader of those that its reads have met, and tells a new leader again. The leader's sweep adds
//! those that its listing lacks. None of this is stored, and no report is ever withdrawn: it says where to look, and
//! whoever relies on the file looks there. So a file that is put back is good at once.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use stratum_model::{Entry, Extent, ObjectName};
use stratum_store::Loss;
use stratum_wire::message;

/// Of one node, and of the leader. That is some 70 kB in a heartbeat.
const REPORTS_MAX: usize = 1024;

/// A live data file that has been found missing, cut short or damaged.
#[derive(Clone, Debug)]
pub struct Suspect {
    pub file: Arc<Entry>,
    /// As in [`Loss`].
    pub damage: Option<Extent>,
}
message!(Suspect { 1 file, 2 damage });

/// The live data files that may hold some rows.
#[derive(Clone, Debug, Default)]
pub struct Candidates {
    /// `None` if they are more than were asked for.
    pub all: Option<Vec<Arc<Entry>>>,
    /// Those among them that are suspected, up to as many.
    pub suspects: Vec<Suspect>,
}

/// What one node knows.
#[derive(Default)]
pub struct Losses {
    reported: BTreeMap<ObjectName, Option<Extent>>,
    /// How many reports there have been, repeats included.
    pub reports: u64,
    /// What the leader's last sweep found missing or cut short.
    pub unlisted: HashSet<ObjectName>,
}

impl Losses {
    pub fn add(&mut self, Loss { object, damage }: Loss) {
        self.reports += 1;
        let known = self.reported.entry(object).or_default();
        *known = damage.or(*known);
        if self.reported.len() > REPORTS_MAX {
            // A sweep finds the missing ones again, and old files have mostly been replaced.
            let all = self.reported.iter();
            let least = all.min_by_key(|(object, damage)| (damage.is_some(), object.began));
            let least = least.expect("there are many").0.clone();
            self.reported.remove(&least);
        }
    }

    pub fn reported(&self) -> Vec<Loss> {
        let all = self.reported.clone().into_iter();
        all.map(|(object, damage)| Loss { object, damage })
            .collect()
    }

    /// Unless anything is known to be lost, it takes no more than one file beyond `files_max`.
    pub fn candidates(
        &self,
        mut files: impl Iterator<Item = Arc<Entry>>,
        files_max: usize,
    ) -> Candidates {
        let first = Vec::from_iter(files.by_ref().take(files_max.saturating_add(1)));
        let suspect = |file: Arc<Entry>| {
            let reported = self.reported.get(&file.object).copied();
            let damage = reported.or(self.unlisted.contains(&file.object).then_some(None))?;
            Some(Suspect { file, damage })
        };
        let mut suspects = Vec::new();
        if !self.reported.is_empty() || !self.unlisted.is_empty() {
            let all = first.iter().cloned().chain(files);
            suspects.extend(all.filter_map(suspect).take(files_max));
        }
        Candidates {
            all: (first.len() <= files_max).then_some(first),
            suspects,
        }
    }
}
