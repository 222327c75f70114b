//! Deposes a leader that reaches the bucket, and so keeps its lease, but that no other node
//! has ever reached, as with a wrong `--advertise`. One that had followers is replaced sooner.
//!
//! Nodes that would lead keep rewriting one object while they are out of touch. A leader that hears
//! from nobody, and sees that object change, resigns. A leader with any company stays, so one node
//! that is cut off disturbs nothing.

use std::time::Duration;

use tokio::time::sleep;

use crate::{
    env::{Bucket, Host, within},
    leader::Leader,
};

const PATH: &str = "cluster/complaint";
/// Some stores refuse to write one name more than once a second.
pub const PERIOD: Duration = Duration::from_millis(1500);
const CHECK_PERIOD: Duration = Duration::from_secs(4);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn complain(host: &dyn Host, bucket: &dyn Bucket) {
    let write = bucket.write(PATH, host.random().to_string().into());
    within(REQUEST_TIMEOUT, "complaining", write).await.ok();
}

/// Returns when `leader` should resign.
pub async fn hear_complaint(bucket: &dyn Bucket, leader: &Leader) {
    let mut before = None;
    loop {
        sleep(CHECK_PERIOD).await;
        if leader.time_alone() < CHECK_PERIOD {
            before = None;
        } else if let Ok(complaint) =
            within(REQUEST_TIMEOUT, "reading complaints", bucket.read(PATH)).await
        {
            if before.is_some_and(|before| before != complaint)
                && leader.time_alone() >= CHECK_PERIOD
            {
                return;
            }
            before = Some(complaint);
        }
    }
}
