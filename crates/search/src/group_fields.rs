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
    /// A field of the records as they are stored.
    pub fn stored(name: &str) -> Self {
        Self {
            column: name.into(),
            name: name.into(),
            follows_parse: false,
        }
    }

    /// Its name, unless a step may have parsed it. It then means the same in any other search.
    pub fn stored_name(&self) -> Option<&str> {
        (!self.follows_parse || self.is_service()).then_some(&self.name)
    }

    pub fn is_service(&self) -> bool {
        self.name == "service"
    }

    /// One of a request's `filters`, for the rows that have this `value`.
    pub fn filter(&self, value: GroupValue) -> String {
        as_filter(self.term(value), self.follows_parse)
    }

    /// The same for the rows of any of some `groups`, each of which has a value for each field.
    pub fn filter_for_any<'a>(
        groups: impl Iterator<Item = Vec<(&'a Self, GroupValue<'a>)>>,
    ) -> String {
        let groups = groups.collect_vec();
        let terms = |group: &Vec<(&Self, _)>| group.iter().map(|it| it.0.term(it.1)).join(" ");
        let any = groups
            .iter()
            .map(|it| format!("({})", terms(it)))
            .join(" OR ");
        as_filter(any, groups.iter().flatten().any(|it| it.0.follows_parse))
    }

    fn term(&self, value: GroupValue) -> String {
        let name = match is_plain_name(&self.name) {
            true => self.name.clone(),
            false => quote(&self.name),
        };
        match value {
            GroupValue::Absent => format!("-{name}:*"),
            GroupValue::Whole(text) if name == "pattern" => spell_pattern(text, &[]),
            GroupValue::Whole(text) => format!("{name}:{}", quote(text)),
            GroupValue::StartsWith(text) => format!("{name}:/^{}/", literal(text)),
        }
    }
}

fn as_filter(condition: String, follows_parse: bool) -> String {
    match follows_parse {
        true => format!("| where {condition}"),
        false => condition,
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
