//! The flags that say how lines are read. No line's identity depends on them.

use std::{path::Path, sync::Once, time::SystemTime};

use chrono::DateTime;
use stratum_cli::{output::counted, say};
use stratum_logparse::{Calendar, DateOrder, Parser, TimeZone};
use stratum_model::Nanos;

use super::{file_identity::written_at, source::Source};

#[derive(clap::Args, Clone, Copy, Default)]
#[group(skip)]
pub struct Options {
    /// Of times that state none, as -05:00 or America/New_York [default: this machine's]
    #[arg(long, allow_hyphen_values = true)]
    zone: Option<TimeZone>,
    /// Of dates such as 03/04/27, which are not read without it: ymd, dmy or mdy
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
}

impl Options {
    /// For a file that was last `written` then, or else for text that is being written now.
    pub fn calendar(self, written: Option<SystemTime>) -> Calendar {
        Calendar {
            zone: self.zone.unwrap_or(TimeZone::Machine),
            date_order: self.date_order,
            written: written.map(Into::into),
        }
    }
}

/// To be called before the first line of a file. One that cannot be read fails when its lines are.
pub fn look_ahead<T>(parser: &mut Parser<T>, source: &Source) {
    let pieces = source.pieces().into_iter().flatten().map_while(Result::ok);
    parser.look_ahead(pieces, written_at(&source.metadata));
}

/// Once in a run, when a time has been read in a zone that nobody chose.
pub fn announce_zone(zone: TimeZone, local_time: Option<Nanos>) {
    static NOTICE: Once = Once::new();
    if let (TimeZone::Machine, Some(time)) = (zone, local_time) {
        NOTICE.call_once(|| {
            let offset = zone.offset_at(DateTime::from_timestamp_nanos(time));
            say!(
                "times without a zone are read in this machine's, UTC{offset}. --zone names another"
            );
        });
    }
}

pub fn announce_unread_times(name: &Path, lines: u64) {
    if lines > 0 {
        say!(
            "{}: {} may state a time that was not read. Such a line has the time of the line before it, \
             or else that of its arrival. Dates such as 03/04/27 need --date-order",
            name.display(),
            counted(lines, "line")
        );
    }
}
