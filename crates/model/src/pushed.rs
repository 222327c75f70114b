//! The attributes that a node adds to a log from Loki's route, so that LogQL can give it back as it was pushed.

/// Has the line, unless the body is that line.
pub const PUSHED_LINE: &str = "stratum.pushed_line";
/// Marks such a log, and lists the names of its metadata, with commas between them.
pub const PUSHED_KEYS: &str = "stratum.pushed_keys";
