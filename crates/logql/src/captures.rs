//! The parser `pattern`: literals, and captures such as `<ip>` between them.

use itertools::Itertools;

use crate::error::{Error, Result};

const UNNAMED: &str = "_";

#[derive(Debug)]
pub(crate) struct Pattern {
    start: String,
    /// Each name with the literal after it. Only the last literal can be empty.
    captures: Vec<(String, String)>,
}

impl Pattern {
    pub fn new(source: &str) -> Result<Self> {
        let (mut literals, mut names) = (vec![String::new()], Vec::new());
        let is_name = |name: &str| {
            name.starts_with(|it: char| !it.is_ascii_digit())
                && (name.chars()).all(|it| it.is_ascii_alphanumeric() || it == '_')
        };
        for (number, piece) in source.split('<').enumerate() {
            let last = literals.len() - 1;
            match piece.split_once('>').filter(|it| is_name(it.0)) {
                _ if number == 0 => literals[last] += piece,
                Some((name, literal)) => {
                    names.push(name.to_owned());
                    literals.push(literal.to_owned());
                }
                None => literals[last].extend(["<", piece]),
            }
        }
        let start = literals.remove(0);
        let named = || names.iter().filter(|it| *it != UNNAMED);
        if named().next().is_none() || !named().all_unique() {
            return Err(Error::invalid("a pattern needs named captures, each once"));
        }
        if literals.iter().rev().skip(1).any(String::is_empty) {
            return Err(Error::invalid("a pattern has two captures in a row"));
        }
        let captures = names.into_iter().zip(literals).collect();
        Ok(Self { start, captures })
    }

    /// A capture ends at the first occurrence of the next literal. If there is none, it takes the rest of the
    /// line, and is the last.
    pub fn for_each_capture(&self, line: &str, mut visit: impl FnMut(&str, &str)) {
        let mut rest = line.strip_prefix(&self.start).filter(|_| !line.is_empty());
        for (name, literal) in &self.captures {
            let Some(text) = rest else { return };
            let split = text.split_once(literal).filter(|_| !literal.is_empty());
            rest = split.map(|it| it.1);
            if name != UNNAMED {
                visit(name, split.map_or(text, |it| it.0));
            }
        }
    }
}
