//! What every node does: it follows the leader through a `link`, and looks for another once that
//! goes quiet.

mod candidate;
mod dates;
mod follower;
mod health;
mod leaderless;
mod link;
mod place;
mod reading;

pub use candidate::stand_by;
pub use dates::watch_dates;
pub use follower::follow;
pub use health::{Health, watch_health};
pub use leaderless::watch_for_full_bucket;
pub use link::{Contact, Heard, Link};
pub use place::prove_places;
pub use reading::{Wanted, heard_afresh, heard_since_waking, is_in_history, snapshot};
