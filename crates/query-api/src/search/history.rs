//! Ties a cursor to the history of the store that gave it.
//!
//! A store that is restored from a backup uses its version numbers again. A tail at version 19 would
//! then skip all that the new history stores up to its own 19. So a cursor ends in `@`, a version, and
//! the epoch of the leader that wrote it, which no other history has.

use std::{fmt::Display, str::FromStr};

use stratum_catalog::{Catalog, CatalogError, Revision};
use stratum_http::failure::Failure;
use stratum_model::Version;
use stratum_query::QueryError;
use stratum_search::NotACursor;

/// The last revision that a reader has seen. A node that reads without a leader knows none.
pub(super) struct History(Option<Revision>);

/// The place that a cursor names, and its history.
pub(super) fn read_cursor<T: FromStr<Err = NotACursor>>(
    cursor: Option<&str>,
) -> Result<(Option<T>, History), Failure> {
    let revision = |text: &str| {
        let (version, epoch) = text.split_once('_')?;
        Some(Revision {
            version: Version(version.parse().ok()?),
            epoch: u64::from_str_radix(epoch, 16).ok()?,
        })
    };
    let (place, seen) = match cursor.and_then(|it| it.split_once('@')) {
        Some((place, seen)) => {
            let seen = revision(seen).ok_or_else(|| Failure::invalid(NotACursor))?;
            (Some(place), Some(seen))
        }
        None => (cursor, None),
    };
    let place = place.map(str::parse).transpose();
    Ok((place.map_err(Failure::invalid)?, History(seen)))
}

impl History {
    /// Fails if what has just been read is of another history.
    pub(super) async fn check(&mut self, catalog: &Catalog) -> Result<(), QueryError> {
        let message = "the store has been restored or recovered since this cursor was given: start again without it";
        self.0 = match catalog.revision_since(self.0).await {
            Err(CatalogError::Expired(_)) => return Err(QueryError::SnapshotGone(message.into())),
            seen => seen?,
        };
        Ok(())
    }

    pub(super) fn cursor(&self, place: impl Display) -> String {
        match self.0 {
            Some(Revision { version, epoch }) => format!("{place}@{version}_{epoch:x}"),
            None => place.to_string(),
        }
    }
}
