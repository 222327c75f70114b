//! Who may lead: the holder of a lease in a bucket, or of a lock in a folder.

mod complaint;
mod elector;
mod lease;
mod lock;

use std::sync::Arc;

pub use complaint::{complain, hear_complaint};
pub use elector::{Elector, Found};

use crate::world::{Bucket, Host};

pub fn elector(host: Arc<dyn Host>, bucket: Arc<dyn Bucket>, address: String) -> Box<dyn Elector> {
    match bucket.folder() {
        Some(folder) => Box::new(lock::Lock::new(host, folder, address)),
        None => Box::new(lease::Lease::new(host, bucket, address)),
    }
}
