//! Text as SQL literals.
//!
//! Invariant: nothing that was typed reaches the SQL but through [`text`], or as a number that was
//! parsed and printed again. Tested by `no_input_escapes_its_literal`.

/// A backslash means nothing in this dialect's literals.
pub(crate) fn text(value: &str) -> String {
    format!("'{}'", value.replace('\'', "''"))
}

/// A pattern for `LIKE` that matches `pieces` in order, with any text between them.
pub(crate) fn pattern<'a>(pieces: impl IntoIterator<Item = &'a str>) -> String {
    let escaped = pieces.into_iter().map(|piece| {
        piece
            .replace('\\', r"\\")
            .replace('%', r"\%")
            .replace('_', r"\_")
    });
    text(&escaped.collect::<Vec<_>>().join("%"))
}
