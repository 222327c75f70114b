//! A log on its way through a pipeline.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

pub const ERROR: &str = "__error__";
pub const ERROR_DETAILS: &str = "__error_details__";
/// Ends the name of a label whose own name was taken.
pub(crate) const EXTRACTED: &str = "_extracted";

/// Those of a series or a stream.
pub type Labels = BTreeMap<String, String>;

/// Where a label comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Category {
    Stream,
    Metadata,
    /// Metadata that Stratum made, and that Loki would not have. Stages can read it, a parser overwrites it, and a
    /// series has it only if the query names it.
    Derived,
    Parsed,
}

#[derive(Debug, Default)]
pub struct Entry<'a> {
    pub line: Cow<'a, str>,
    pub labels: BTreeMap<Cow<'a, str>, (Category, Cow<'a, str>)>,
    /// The names that a stage has set, even if a later one has dropped them.
    written: BTreeSet<String>,
    /// The stream's labels that `label_format` has overwritten. Their names are still taken.
    overwritten: BTreeSet<String>,
    pub(crate) unwrapped: f64,
}

impl Entry<'_> {
    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        self.labels.get(name).map(|it| &*it.1)
    }

    pub(crate) fn put(&mut self, name: String, value: String) {
        self.written.insert(name.clone());
        self.set(name, value);
    }

    /// For a parser that takes all it finds. It does not overwrite what a stage has set.
    pub(crate) fn extract(&mut self, name: &str, value: &str) {
        let name = self.free_name(name);
        if !name.is_empty() && !self.written.contains(&name) {
            self.put(name, value.to_owned());
        }
    }

    /// For a parser that was given names. It does overwrite, unless the name has to be changed.
    pub(crate) fn extract_listed(&mut self, name: &str, value: &str) {
        match self.is_stored(name) {
            true => self.extract(name, value),
            false => self.put(name.to_owned(), value.to_owned()),
        }
    }

    /// A name that was listed and not found is an empty label.
    pub(crate) fn fill_listed(&mut self, name: &str) {
        if self.get(name).is_none() {
            self.put(name.to_owned(), String::new());
        }
    }

    /// Whether stages have set all of these.
    pub(crate) fn has_written(&self, names: &BTreeSet<String>) -> bool {
        names.is_subset(&self.written)
    }

    /// The line stays, and a metric query that meets it fails.
    pub(crate) fn fail(&mut self, error: &str, details: &str) {
        self.set(ERROR.to_owned(), error.to_owned());
        self.set(ERROR_DETAILS.to_owned(), details.to_owned());
    }

    fn set(&mut self, name: String, value: String) {
        match self.labels.get(&*name) {
            Some((Category::Stream, _)) => _ = self.overwritten.insert(name.clone()),
            Some(_) => {}
            None => _ = self.overwritten.remove(&name),
        }
        (self.labels).insert(name.into(), (Category::Parsed, value.into()));
    }

    fn is_stored(&self, name: &str) -> bool {
        self.labels.get(name).is_some_and(|it| match it.0 {
            Category::Stream | Category::Metadata => true,
            Category::Derived => false,
            Category::Parsed => self.overwritten.contains(name),
        })
    }

    fn free_name(&self, name: &str) -> String {
        [name, if self.is_stored(name) { EXTRACTED } else { "" }].concat()
    }
}

/// With `_` for each character that a label's name cannot have, and before a leading digit.
pub(crate) fn label_name(key: &str) -> Cow<'_, str> {
    let key = key.trim();
    let is_allowed = |it: char| it.is_ascii_alphanumeric() || it == '_';
    let has_digit_first = key.starts_with(|it: char| it.is_ascii_digit());
    if !has_digit_first && key.chars().all(is_allowed) {
        return key.into();
    }
    let rest = key.chars().map(|it| if is_allowed(it) { it } else { '_' });
    has_digit_first
        .then_some('_')
        .into_iter()
        .chain(rest)
        .collect()
}
