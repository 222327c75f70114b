//! What every node does: it follows the leader through a `link`, and looks for another once that
//! goes quiet.

mod answering;
mod candidate;
mod congestion;
mod contact;
mod date_readings;
mod dates;
mod direct_reading;
mod follower;
mod health;
mod instance_proof;
mod leaderless;
mod link;
mod reading;
mod registrars;
mod store_instance;

pub use candidate::stand_by;
pub use contact::{Contact, Heard};
pub use dates::watch_dates;
pub use follower::follow;
pub use health::{Health, watch_health};
pub use instance_proof::prove_store_instances;
pub use leaderless::{finished_backup, watch_for_full_bucket};
pub use link::Link;
pub use reading::{
    Wanted, confirm, heard_since_waking, is_in_history, is_in_outage, snapshot, tentative_snapshot,
};
pub use registrars::host_registrars;
