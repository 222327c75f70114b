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
    pub content: Content,
    /// It is the rest of a stack trace whose start was too long, or [was ended](crate::Parser::end_log) early.
    pub is_rest: bool,
    pub tag: T,
}
