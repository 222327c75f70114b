//! Filters that lead from one group of a `stats` step back to its rows.

use itertools::Itertools;

use crate::{
    Search,
    parser::is_plain_name,
    spell::{quote, spell_pattern},
    syntax::StepKind,
};

/// A field by which a search groups.
#[derive(Clone, Debug)]
pub struct GroupField {
    /// The name of its column, which may be an alias.
    pub column: String,
    name: String,
    /// A filter then has to be a step, to see what was parsed.
    follows_parse: bool,
}

/// What is known of one group's value of a field.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GroupValue<'a> {
    Absent,
    Whole(&'a str),
    StartsWith(&'a str),
}

impl Search {
    /// Without steps of time and buckets, which are no fields.
    pub fn group_fields(&self) -> Vec<GroupField> {
        let (mut fields, mut follows_parse) = (Vec::new(), false);
        for step in &self.statement.steps {
            match &step.kind {
                StepKind::ParseJson
                | StepKind::ParseLogfmt
                | StepKind::ParseRegex(..)
                | StepKind::ParsePattern(..) => follows_parse = true,
                StepKind::Stats { groups, .. } => {
                    let named = groups.iter().filter(|it| !it.has_brackets);
                    fields.extend(named.map(|it| GroupField {
                        column: it.column_name(),
                        name: it.name.text.clone(),
                        follows_parse,
                    }));
                }
                _ => {}
            }
        }
        fields
    }
}

impl GroupField {
    /// One of a request's `filters`, for the rows that have this `value`.
    pub fn filter(&self, value: GroupValue) -> String {
        let name = match is_plain_name(&self.name) {
            true => self.name.clone(),
            false => quote(&self.name),
        };
        let term = match value {
            GroupValue::Absent => format!("-{name}:*"),
            GroupValue::Whole(text) if name == "pattern" => spell_pattern(text, &[]),
            GroupValue::Whole(text) => format!("{name}:{}", quote(text)),
            GroupValue::StartsWith(text) => format!("{name}:/^{}/", literal(text)),
        };
        match self.follows_parse {
            true => format!("| where {term}"),
            false => term,
        }
    }
}

/// A filter for these services. In a name, `*` stands for any text.
pub fn services_filter(names: &[String]) -> String {
    let mut names = names.iter().map(|it| it.split('*').map(literal).join(".*"));
    format!("service:/^({})$/", names.join("|"))
}

/// A regular expression for just this text, with no sign that a search would read first.
fn literal(text: &str) -> String {
    let spell = |it: char| match it.is_alphanumeric() || "_-".contains(it) {
        true => it.to_string(),
        false => format!(r"\x{{{:x}}}", u32::from(it)),
    };
    text.chars().map(spell).collect()
}
