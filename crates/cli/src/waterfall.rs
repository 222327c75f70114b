//! A trace's spans as a tree, each beside a bar that shows when it ran.

use std::io::{self, Write};

use chrono::DateTime;
use console::{Alignment, Style, measure_text_width, pad_str, style};
use itertools::Itertools;
use stratum_model::{Nanos, TreeNode, tree_order};

use crate::output::{self, counted, inert};

const DURATION_WIDTH: usize = 8;
/// Deeper spans are indented no further, or their names would be pushed out.
const DEPTH_SHOWN_MAX: usize = 16;
/// Narrower terminals wrap.
const WIDTH_MIN: usize = 60;

pub struct Span<'t> {
    pub id: &'t str,
    pub parent: Option<&'t str>,
    pub service: &'t str,
    pub name: &'t str,
    pub start: Nanos,
    pub duration: Nanos,
    /// If it failed, why. May be empty.
    pub error: Option<&'t str>,
    pub is_server: bool,
}

pub fn write(out: &mut impl Write, spans: &[Span], width: usize) -> io::Result<()> {
    let start = spans
        .iter()
        .map(|span| span.start)
        .min()
        .unwrap_or_default();
    let end_of = |span: &Span| {
        span.start
            .saturating_sub(start)
            .saturating_add(span.duration)
    };
    let length = spans.iter().map(end_of).max().unwrap_or_default();
    let summary = [
        DateTime::from_timestamp_nanos(start)
            .format("%F %T%.3f UTC")
            .to_string(),
        output::duration(length),
        counted(spans.len() as u64, "span"),
        counted(
            spans.iter().map(|span| span.service).unique().count() as u64,
            "service",
        ),
        counted(
            spans.iter().filter(|span| span.error.is_some()).count() as u64,
            "error",
        ),
    ];
    writeln!(out, "{}", style(summary.join(", ")).bold())?;

    let rows = in_tree_order(spans)
        .into_iter()
        .map(|(depth, span)| (label(depth, span), span))
        .collect_vec();
    let width = width.max(WIDTH_MIN);
    let label_width = rows
        .iter()
        .map(|(label, _)| measure_text_width(label))
        .max()
        .unwrap_or(0)
        .min(width * 11 / 20);
    let bar_width = width - label_width - DURATION_WIDTH - 3;
    let column =
        |time: Nanos| (time as f64 / length.max(1) as f64 * bar_width as f64).round() as usize;
    for (label, span) in rows {
        let first = column(span.start.saturating_sub(start)).min(bar_width - 1);
        let bar = "━".repeat(column(end_of(span)).saturating_sub(first).max(1));
        let bar = if span.error.is_some() {
            Style::new().red()
        } else {
            Style::new().blue()
        }
        .apply_to(bar);
        let label = pad_str(
            &label,
            label_width,
            Alignment::Left,
            Some("…").filter(|_| measure_text_width(&label) > label_width),
        );
        writeln!(
            out,
            "{label} {:>DURATION_WIDTH$}  {:first$}{bar}",
            output::duration(span.duration),
            ""
        )?;
    }
    Ok(())
}

fn label(depth: usize, span: &Span) -> String {
    let indent = "  ".repeat(depth.min(DEPTH_SHOWN_MAX));
    let (service, name) = (style(inert(span.service)).cyan(), inert(span.name));
    match span.error {
        None => format!("{indent}{service} {name}"),
        Some("") => format!("{indent}{} {service} {name}", style("✗").red()),
        Some(reason) => format!(
            "{indent}{} {service} {name}: {}",
            style("✗").red(),
            style(inert(reason)).red()
        ),
    }
}

/// Every span once, with its depth.
fn in_tree_order<'s, 't>(spans: &'s [Span<'t>]) -> Vec<(usize, &'s Span<'t>)> {
    let nodes = spans.iter().map(|span| TreeNode {
        id: span.id,
        parent: span.parent,
        is_server: span.is_server,
        start: span.start,
    });
    let order = tree_order(&nodes.collect_vec()).into_iter();
    order.map(|(depth, at)| (depth, &spans[at])).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(
        id: &'static str,
        parent: &'static str,
        start_ms: i64,
        duration_ms: i64,
    ) -> Span<'static> {
        let (start, duration) = (start_ms * 1_000_000, duration_ms * 1_000_000);
        Span {
            id,
            parent: Some(parent),
            service: "api",
            name: id,
            start,
            duration,
            error: None,
            is_server: false,
        }
    }

    #[test]
    fn draws_children_under_their_parents_to_scale() {
        let failed = Span {
            error: Some("no"),
            ..span("pay", "root", 50, 50)
        };
        let mut out = Vec::new();
        write(
            &mut out,
            &[failed, span("root", "", 0, 100), span("db", "root", 0, 0)],
            60,
        )
        .unwrap();
        let expected = "1970-01-01 00:00:00.000 UTC, 100.0ms, 3 spans, 1 service, 1 error
api root         100.0ms  ━━━━━━━━━━━━━━━━━━━━━━━━━━━━━━━━━━
  api db             0µs  ━
  ✗ api pay: no   50.0ms                   ━━━━━━━━━━━━━━━━━
";
        assert_eq!(
            console::strip_ansi_codes(&String::from_utf8(out).unwrap()),
            expected
        );
    }

    #[test]
    fn a_server_span_with_its_clients_id_lies_between_that_and_its_own_calls() {
        // The server's clock is behind.
        let server = Span {
            name: "serve",
            is_server: true,
            ..span("call", "root", 1, 5)
        };
        let others = [("root", "", 0), ("call", "root", 2), ("db", "call", 3)];
        let others = others.map(|(id, parent, start)| span(id, parent, start, 9));
        let spans = Vec::from_iter(others.into_iter().chain([server]));
        let order = in_tree_order(&spans).into_iter();
        let order = order.map(|(depth, span)| (depth, span.name)).collect_vec();
        assert_eq!(order, [(0, "root"), (1, "call"), (2, "serve"), (3, "db")]);
    }

    #[test]
    fn a_broken_trace_loses_no_span() {
        let spans = [
            span("a", "b", 0, 1),
            span("b", "a", 1, 1),
            span("c", "lost", 2, 1),
            span("c", "c", 3, 1),
        ];
        let order = in_tree_order(&spans)
            .into_iter()
            .map(|(depth, span)| (depth, span.id))
            .collect_vec();
        assert_eq!(order, [(0, "c"), (1, "c"), (0, "a"), (1, "b")]);
    }
}
