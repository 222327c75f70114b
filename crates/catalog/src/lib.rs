//! Which files exist: commits, snapshots, leadership and who is in the cluster.
//!
//! One node leads. It holds a lease in the bucket, writes operations in groups to a metadata DB
//! (SlateDB, in the bucket too) and feeds the changes to the others. [`Catalog`] hides which node
//! that is.
//!
//! Invariants:
//! 1. An operation has one outcome, which is durable before anyone hears it and is the same however
//!    often it is asked.
//! 2. An id is stored once, for its lifetime: a request's for as long as any of its rows.
//! 3. A snapshot that is not marked stale holds every commit that was answered before it was asked
//!    for.
//! 4. An object is deleted only when no readable snapshot lists it and no operation can still add
//!    it.
//! 5. No wall clock can lose a row, and the bucket's only if it is wrong for the grace period.
//!    How old a stale snapshot can be, and how long one stays readable, assume that monotonic
//!    clocks run at about the same rate. The rest holds even if they stop.
//! 6. Rows that expire, and objects that no entry accounts for, are kept for the grace period. A data
//!    file of another history is kept until its rows must have expired.
//! 7. A catalog that is known not to be the newest is neither served nor collected from.
//!
//! The modules, each using only those above it:
//!
//! | | |
//! |---|---|
//! | `state` | the catalog at one version, as plain data |
//! | `protocol` | what nodes say to the leader |
//! | `freezes` | notices that this machine's clocks have all stood still |
//! | `running_time` | a stopwatch in the lease, which no step of a clock moves |
//! | `env` | all that the catalog needs from outside, as traits |
//! | `checksummed` | control objects that can tell that they are damaged |
//! | `store_id` | tells one store from two in the same place |
//! | `provenance` | tells the objects of this history from those of another |
//! | `rebuild` | checkpoints, and which files are live if the metadata DB is lost |
//! | `registrar` | keeps one shard of the ids, and lets only one commit store each |
//! | `leader` | decides, writes, feeds and collects |
//! | `election` | who may lead |
//! | `image` | the catalog at one version, as a new metadata DB begins with it |
//! | `backup` | copies one snapshot to another place, and makes a store of that |
//! | `node` | finds the leader, follows it, stands in when it is gone, and judges its own health |
//! | `system` | the real world: SlateDB, the store, HTTP |
//! | `recover` | writes a lost catalog anew |
//! | `catalog` | the public handle |
//! | `simulation` | a world of faults drawn from a seed, which checks the invariants |

mod backup;
mod catalog;
mod checksummed;
mod config;
mod election;
mod env;
mod error;
mod freezes;
mod gaps;
mod image;
mod in_use;
mod leader;
mod losses;
mod naming;
mod node;
mod protocol;
mod provenance;
mod rebuild;
mod recover;
mod registrar;
mod running_time;
mod senders;
mod settings;
#[cfg(test)]
mod simulation;
mod state;
mod store_id;
mod strain;
mod superseded;
mod system;
mod watched;

pub use backup::{
    Backup, BackupProgress, FileCopier, back_up, check_backup_is_outside, verify_unlisted,
};
pub use catalog::{
    Catalog, Claim, Clock, CommitOutcome, Committed, ExpiredOnArrival, Holder, JudgedBy, Now,
    Status, SwapOutcome, Tentative,
};
pub use config::{Backlog, Config};
pub use error::{CatalogError, Result};
pub use leader::{OnlyLogged, tenant_of_left_syslog};
pub use losses::{Candidates, Suspect};
pub use protocol::{CarriedFile, NodeInfo, Rewrite, RowRange};
pub use rebuild::{Lineages, RecoveryWarning, Upload};
pub use recover::{
    DataFiles, Equality, InDoubt, LostTry, Opened, Progress, Recovery, Tombstones, recover,
};
pub use senders::Sent;
pub use settings::Settings;
pub use state::{
    Fingerprint, Level, Mute, Partition, Revision, RuleChange, Snapshot, TenantRules, Totals,
};
pub use strain::{CompactionDebt, CompactorLoad, LIVE_AGE_MAX, ServiceNote, StrainReport, Trouble};
pub use stratum_dedup::{Ids, StoredRowIds};
