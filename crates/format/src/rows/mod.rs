//! Rows in memory, column by column: what a request becomes, and what a row group is read into for
//! a merge.

mod added;
mod arrival;
mod as_sent;
mod builder;
mod details;
mod likeness;
mod order;
mod restore;
mod retry_columns;
mod row;
mod seal;
mod select;
mod sent;
mod source;
mod table;

pub(crate) use arrival::{ArrivalKey, arrival_keys};
pub use as_sent::{Additions, bytes_as_text};
pub use builder::{RowsBuilder, SERVICE_BYTES_MAX};
pub use likeness::Likeness;
pub(crate) use order::{RowRef, SortKey, sorted};
pub use restore::Restored;
pub use row::Row;
pub use seal::Seal;
pub(crate) use source::Source;
pub use table::Rows;
pub(crate) use table::{Cell, Pair, Pairs, Table, Values, id_to_number};
