//! What a `parse` step makes of a pattern or a regular expression: for each name, a regular
//! expression whose only group is that field.

use std::convert::Infallible;

use itertools::Itertools;
use regex_syntax::ast::{self, Ast, GroupKind};

use crate::{
    compile,
    mistake::{Mistake, Result},
    syntax::Name,
};

/// Without the CR of a CRLF.
const REST_OF_LINE: &str = r"(?:.*[^\r\n])?";

/// A `*` takes as little as it can, except at the end, where it takes the rest of the line.
pub(crate) fn of_pattern(pattern: &Name, names: &[Name]) -> Result<Vec<(String, String)>> {
    let pieces = pattern.text.split('*').map(regex::escape).collect_vec();
    let stars = pieces.len() - 1;
    if stars != names.len() {
        let message = format!(
            "each * needs one name: there are {stars} and {}",
            names.len()
        );
        return Err(Mistake::new(pattern.at.clone(), message));
    }
    let regex_for = |wanted: usize| {
        let star = |star: usize| {
            let any = if star + 1 == stars && pieces[stars].is_empty() {
                REST_OF_LINE
            } else {
                ".*?"
            };
            if star == wanted {
                format!("({any})")
            } else {
                any.to_owned()
            }
        };
        pieces
            .iter()
            .cloned()
            .interleave((0..stars).map(star))
            .collect()
    };
    let fields = names
        .iter()
        .enumerate()
        .map(|(star, name)| (name.text.clone(), regex_for(star)));
    checked(fields.collect(), pattern)
}

pub(crate) fn of_regex(regex: &Name) -> Result<Vec<(String, String)>> {
    let tree = ast::parse::Parser::new().parse(&regex.text).ok();
    let groups = tree
        .and_then(|tree| ast::visit(&tree, Groups::default()).ok())
        .unwrap_or_default();
    let regex_for = |wanted: usize| {
        let mut text = regex.text.clone();
        for (number, (opening, _)) in groups.iter().enumerate().rev() {
            text.replace_range(opening.clone(), if number == wanted { "(" } else { "(?:" });
        }
        text
    };
    let named = groups
        .iter()
        .enumerate()
        .filter_map(|(at, it)| Some((it.1.clone()?, regex_for(at))));
    let fields = named.collect_vec();
    if fields.is_empty() {
        let message = r"name each group that should become a field, as in /took (?<ms>\d+)/";
        return Err(Mistake::new(regex.at.clone(), message));
    }
    checked(fields, regex)
}

fn checked(fields: Vec<(String, String)>, source: &Name) -> Result<Vec<(String, String)>> {
    // They differ only in which group captures.
    fields.first().map_or(Ok(()), |(_, regex)| {
        compile::compile_regex(regex, source.at.clone(), &Default::default()).map(drop)
    })?;
    Ok(fields)
}

/// The bytes that open each capturing group, and its name.
#[derive(Default)]
struct Groups(Vec<(std::ops::Range<usize>, Option<String>)>);

impl ast::Visitor for Groups {
    type Output = Vec<(std::ops::Range<usize>, Option<String>)>;
    type Err = Infallible;

    fn visit_pre(&mut self, node: &Ast) -> std::result::Result<(), Infallible> {
        if let Ast::Group(group) = node {
            let start = group.span.start.offset;
            match &group.kind {
                GroupKind::CaptureIndex(_) => self.0.push((start..start + 1, None)),
                GroupKind::CaptureName { name, .. } => {
                    self.0
                        .push((start..name.span.end.offset + 1, Some(name.name.clone())));
                }
                GroupKind::NonCapturing(_) => {}
            }
        }
        Ok(())
    }

    fn finish(self) -> std::result::Result<Self::Output, Infallible> {
        Ok(self.0)
    }
}
