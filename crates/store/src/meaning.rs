//! What a failed read says of its object. Whoever would go on without an object asks here.
//!
//! An error is an outage unless it is known to be more. A bucket must say so in its own reply (`absence`,
//! `authenticity`). A disk gives the same error for a bad sector and a broken cable, so it must show that
//! it works (`folder_sectors`).

use std::io;

use object_store::{Error, path::Path};

use crate::{backend::Backend, folder_sectors};

/// What a failed read says of its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    /// There is no such object.
    Absent,
    /// The store works, and cannot read this object. If that lasts, the object is damaged.
    Unreadable,
    /// Nothing, however long it lasts.
    Outage,
}

/// The codes by which a store speaks of one object. Any other is about the caller or
/// the service: throttling, an expired token, a wrong clock.
const CODES_OF_AN_OBJECT: [&str; 10] = [
    "NoSuchKey",
    "BlobNotFound",
    "BlobAlreadyExists",
    "InvalidRange",
    "InvalidObjectState",
    "BlobArchived",
    "AccessDenied",
    "InternalError",
    // Ceph's for an I/O error.
    "UnknownError",
    "XMinioObjectTampered",
];

/// Of the `error` that a read of `path` has just given.
pub(crate) async fn of(backend: &Backend, path: &Path, error: &Error) -> Meaning {
    if matches!(error, Error::NotFound { .. }) {
        return Meaning::Absent;
    }
    let is_of_object = match (&backend.folder, errno_of(error)) {
        (None, _) => !is_unanswered(error),
        (Some(_), None) => false,
        (Some(root), Some(errno)) => {
            let file = root.path.join(path.as_ref());
            let judge = move || folder_sectors::is_fault_of(&file, errno);
            tokio::task::spawn_blocking(judge).await.unwrap_or(false)
        }
    };
    match is_of_object {
        true => Meaning::Unreadable,
        false => Meaning::Outage,
    }
}

fn errno_of(error: &(dyn std::error::Error + 'static)) -> Option<i32> {
    std::iter::successors(Some(error), |it| it.source())
        .find_map(|it| it.downcast_ref::<io::Error>()?.raw_os_error())
}

/// Whether a bucket's `error` says nothing of any object. A failure of its key service does not.
pub(crate) fn is_unanswered(error: &Error) -> bool {
    let cause = error.to_string();
    let Some((_, reply)) = cause.split_once("status code: ") else {
        return true;
    };
    let is_outage = ["408", "429", "502", "503", "504"]
        .iter()
        .any(|it| reply.starts_with(it));
    let has_code = |code| reply.contains(&format!("<Code>{code}<"));
    is_outage || reply.contains("kms:") || !CODES_OF_AN_OBJECT.iter().any(has_code)
}
