//! Text for a terminal or a pipe. Colour follows the terminal, `NO_COLOR` and `CLICOLOR_FORCE`.
//!
//! Invariant: stored text passes through [`inert`], since a log line could otherwise command the
//! terminal, or pose as two lines.

use std::io::{self, BufWriter, IsTerminal, StdoutLock, Write};

use bytesize::ByteSize;
use console::{Alignment, measure_text_width, pad_str, style};
use itertools::Itertools;

use crate::client::Stats;

pub fn stdout() -> BufWriter<StdoutLock<'static>> {
    BufWriter::new(io::stdout().lock())
}

pub fn is_terminal() -> bool {
    io::stdout().is_terminal()
}

/// With control characters spelt out, as `\n` or `\u{1b}`.
pub fn inert(text: &str) -> String {
    if is_printable_ascii(text) {
        return text.to_owned();
    }
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            shown.extend(character.escape_default())
        } else {
            shown.push(character)
        }
    }
    shown
}

/// The same JSON, with the control characters escaped that JSON allows in a string as they are.
pub fn inert_json(json: &str) -> String {
    if is_printable_ascii(json) {
        return json.to_owned();
    }
    let mut shown = String::with_capacity(json.len());
    for character in json.chars() {
        match character {
            '\u{7f}'..='\u{9f}' => shown.push_str(&format!("\\u{:04x}", u32::from(character))),
            _ => shown.push(character),
        }
    }
    shown
}

/// Without a branch for each byte, so that many are tested at once.
fn is_printable_ascii(text: &str) -> bool {
    (text.bytes()).fold(true, |all, it| all & matches!(it, b' '..=b'~'))
}

/// Asks a person, whose answer is no unless it is yes.
pub fn agrees(question: &str) -> io::Result<bool> {
    write!(io::stderr(), "{question}")?;
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(matches!(&*answer.trim().to_lowercase(), "y" | "yes"))
}

pub fn warn(message: impl std::fmt::Display) {
    say!(
        "{}",
        style(format!("stratum: {message}")).for_stderr().yellow()
    );
}

/// For a person; a script gets nothing. So whatever says that an answer is cut goes to [`warn`].
pub fn footnote(what: &str, stats: &Stats) {
    if is_terminal() {
        let (read, total) = (size(stats.bytes_read), size(stats.bytes_total));
        // Someone who is limited to some services is told no sizes.
        let read = (stats.bytes_total > 0).then(|| format!(", read {read} of {total}"));
        say!(
            "{}",
            style(format!(
                "{what} in {} ms{}",
                stats.elapsed_ms,
                read.unwrap_or_default()
            ))
            .for_stderr()
            .dim()
        );
    }
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

/// Such as `1 row` and `12,000 rows`.
pub fn counted(count: u64, noun: &str) -> String {
    let digits = count.to_string();
    let groups = digits
        .as_bytes()
        .rchunks(3)
        .rev()
        .map(String::from_utf8_lossy)
        .join(",");
    format!("{groups} {noun}{}", if count == 1 { "" } else { "s" })
}

pub fn duration(nanos: i64) -> String {
    match nanos as f64 {
        nanos @ 1e9.. => format!("{:.2}s", nanos / 1e9),
        nanos @ 1e6.. => format!("{:.1}ms", nanos / 1e6),
        nanos => format!("{:.0}µs", nanos / 1e3),
    }
}

pub fn table(
    out: &mut impl Write,
    columns: &[(&str, Alignment)],
    rows: &[Vec<String>],
) -> io::Result<()> {
    let header = columns
        .iter()
        .map(|(name, _)| style(inert(name)).bold().to_string())
        .collect_vec();
    let width = |column: usize| {
        rows.iter()
            .chain([&header])
            .map(|row| measure_text_width(&row[column]))
            .max()
    };
    let widths = (0..columns.len()).filter_map(width).collect_vec();
    let rule = widths
        .iter()
        .map(|&width| style("─".repeat(width)).dim().to_string())
        .collect_vec();
    for row in [&header, &rule].into_iter().chain(rows) {
        let mut cells =
            (0..columns.len()).map(|it| pad_str(&row[it], widths[it], columns[it].1, None));
        writeln!(out, "{}", cells.join("  ").trim_end())?;
    }
    Ok(())
}
