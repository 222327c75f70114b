//! The two columns of logs that only deduplication reads. `stratum_dedup` gives them their meaning.
//!
//! - `_link` has short hashes of the log's neighbours as it was sent, so that the ids of pairs can
//!   expire before their rows. A log that has no pairs may have the hash of its key there.
//! - `_name` has the ids of a log that cannot be worked out from the rest of its row, so that a
//!   purge and a recovery can.
//!
//! Merges carry both along. Neither is part of a row's [`Likeness`](super::Likeness), since two
//! tries of one log may differ in them. A compactor of release 0.3 refuses a file that has values in
//! them, so they must be NULL below feature level 3.

use std::sync::Arc;

use stratum_model::Signal;

use super::{Cell, Row, Rows, Table, Values};
use crate::Fixed;

impl Rows {
    /// Gives each log the next of the `links`. It copies rows that are shared.
    #[must_use]
    pub fn with_links(self, links: impl IntoIterator<Item = Option<u64>>) -> Self {
        let mut table = self.into_logs();
        let links = links.into_iter().take(table.len());
        let links = links.map(|link| link.map(u64::cast_signed)).collect();
        table.fixed[Fixed::Link as usize] = Values::Integers(links);
        table.into()
    }

    /// Gives each log the next of the `names`. It copies rows that are shared.
    #[must_use]
    pub fn with_names(self, names: impl IntoIterator<Item = Option<impl AsRef<str>>>) -> Self {
        let mut table = self.into_logs();
        let names = names.into_iter().take(table.len());
        let store = |name: Option<_>| name.map_or(Cell::NULL, |it| table.store(AsRef::as_ref(&it)));
        let cells = names.map(store).collect();
        table.fixed[Fixed::RecordName as usize] = Values::Texts(cells);
        table.text.shrink_to_fit();
        table.into()
    }

    fn into_logs(self) -> Table {
        assert_eq!(self.signal(), Signal::Logs, "spans have no such columns");
        Arc::unwrap_or_clone(self.0)
    }
}

impl<'a> Row<'a> {
    /// `None` for a span.
    pub fn link(self) -> Option<u64> {
        let link = (self.table.signal == Signal::Logs).then(|| self.integer(Fixed::Link))?;
        link.map(i64::cast_unsigned)
    }

    /// `None` for a span.
    pub fn record_name(self) -> Option<&'a str> {
        (self.table.signal == Signal::Logs).then(|| self.text(Fixed::RecordName))?
    }
}
