//! What the parser gives for a line.

use stratum_model::Nanos;

use crate::json::Content;

/// What a line says.
#[derive(Debug)]
pub struct Record<T> {
    /// `None` if neither it nor a line before it states one.
    pub time: Option<Nanos>,
    /// The whole line with any stack trace after it, or the message of a JSON object.
    pub body: String,
    /// The first line as it was written, if the body is only its message. Masking needs it.
    pub line: Option<String>,
    pub content: Content,
    /// That of its first line.
    pub tag: T,
    /// The other lines of the body, but for blank ones.
    pub further_lines: Vec<FurtherLine<T>>,
    /// Its first line looks like part of a stack trace, so another release may have joined it to the log before. A purge of
    /// that release holds only if this is true of every line that it would join.
    pub may_continue: bool,
}

/// A line of a stack trace, within the record of the line before it.
#[derive(Debug)]
pub struct FurtherLine<T> {
    /// Where its text begins in the body. Line feeds come before that, unless it is the rest of a line from the file before.
    pub start: usize,
    /// That which it would have as a record.
    pub time: Option<Nanos>,
    /// That which a container's runtime states for it.
    pub own_time: Option<Nanos>,
    pub tag: T,
}
