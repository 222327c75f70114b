//! Who may lead: the holder of a lease in a bucket, or of a lock in a folder.
//!
//! Both also record the newest version of the catalog that any holder has seen. They lie outside
//! `catalog/`, so the next leader can tell if that was replaced with an older copy.

mod complaint;
mod conditions;
mod elector;
mod exclusive;
mod last_word;
mod lease;
mod lease_elector;
mod lock;
mod renewal;

pub use complaint::{PERIOD as COMPLAINT_PERIOD, complain, hear_complaint};
pub use conditions::until_ignored as until_conditions_are_ignored;
pub use elector::{Claim, Elector, Found};
pub use exclusive::exclusively;
pub use lease::{PATH as LEASE_PATH, look_for_freeze, read_date, was_written_between};

use crate::{env::Bucket, leader::Context};

/// Of the lease or the lock.
pub fn path(bucket: &dyn Bucket) -> &'static str {
    bucket.folder().map_or(lease::PATH, |_| lock::PATH)
}

pub fn elector(context: &Context) -> Box<dyn Elector> {
    match context.bucket.folder() {
        Some(folder) => Box::new(lock::Lock::new(context.clone(), folder)),
        None => Box::new(lease::Lease::new(context.clone())),
    }
}
