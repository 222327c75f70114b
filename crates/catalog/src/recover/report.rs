//! What a recovery is told, and what it tells.

use std::{sync::Arc, time::Duration};

use stratum_model::{Entry, ObjectName, Version};

use crate::rebuild::RecoveryWarning;

/// What a recovery does if it cannot be sure of having every acknowledged record once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InDoubt {
    /// It fails, and has changed nothing.
    Stop,
    /// The same, but it takes the checkpoint's older files for sound if they have their full length.
    StopOnRecentFiles,
    /// It keeps every record that any sound file holds, perhaps twice.
    KeepAll,
}

/// How far a recovery has come.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    Listing,
    Reading {
        files: usize,
        of: usize,
    },
    Writing,
    /// It works out ids again from the rows of so many files.
    Hashing {
        files: usize,
    },
    /// The new catalog is complete by now.
    CopyingIds {
        segments: usize,
    },
}

/// What the new catalog holds, and what an operator should know of it.
#[derive(Debug, Default)]
pub struct Recovery {
    pub version: Version,
    /// The version of the checkpoint that it started from.
    pub checkpoint: Option<Version>,
    pub retention: Duration,
    /// How many retention rules there are beside it.
    pub rules: usize,
    /// How many tenants have their records masked.
    pub masking_tenants: usize,
    /// The tenant and the service of each mute that it has lifted, for want of the last commit.
    pub lifted_mutes: Vec<(stratum_model::Tenant, String)>,
    /// The manifest is new, though a tenant's ids and tombstones depend on the secret of the lost one.
    pub has_lost_masking_secret: bool,
    /// Otherwise `retention` is one that hides nothing, and the masking is the last of which there is a trace.
    pub is_retention_known: bool,
    pub live: Vec<Arc<Entry>>,
    /// The file that each was cut from, which may be itself.
    pub(super) origins: std::collections::HashMap<ObjectName, ObjectName>,
    /// Rows that were uploaded twice, and are kept once.
    pub repeats: u64,
    /// Rows without an identity that are left out, because their clients were refused.
    pub refused: u64,
    /// Rows that are left out because they have been purged.
    pub purged: u64,
    /// The files that had those. It had taken them in, so they are accounted for like live ones.
    pub replaced_by_purges: Vec<ObjectName>,
    /// Tombstones that are gone or damaged, and are given up. Their records may be back, or come back with a retry.
    pub lost_purges: Vec<ObjectName>,
    /// If there are none, the store has every acknowledged record once.
    pub warnings: Vec<RecoveryWarning>,
    /// Live files that may repeat rows of others.
    pub doubtful: Vec<ObjectName>,
    /// Data files that were live, and are left out because they are damaged or not in the bucket.
    pub unreadable: Vec<ObjectName>,
    /// Data files that unfinished runs had copied into a backup. They are left out, and not deleted.
    pub leftovers: Vec<ObjectName>,
    /// The copies that were made of damaged data files that are left out.
    pub saved: Vec<String>,
    /// The paths of checkpoints and segments of ids that could not be read, and were passed over.
    pub damaged: Vec<String>,
    /// Whether it has forgotten some ids, for want of their rows or of proof of them.
    pub has_forgotten_ids: bool,
    /// Flushes that no commit is known to have added, and that it keeps, with rows that have no id. If
    /// such a file's ingester died, and its clients sent those again, they are there twice.
    pub unconfirmed: Vec<ObjectName>,
    /// Some ids that were stored before this version are in neither of their folders.
    pub ids_lost_before: Option<Version>,
    /// Why some segment of ids may still have only one copy.
    pub copying_error: Option<String>,
    /// The folder to which the old catalog was moved, if there was one.
    pub set_aside: Option<String>,
    /// Whether every copy of the settings was lost too, so that they are the defaults.
    pub has_new_settings: bool,
}
