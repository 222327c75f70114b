//! What a retention rule can say of a row, and whether any row can be so.

use stratum_wire::oneof;

use crate::{ClassId, ServiceRange};

/// After so many cases [`Selector::may_match`] gives up. Rules as people write them need about one for each term.
const CASES_MAX: u32 = 512;

/// Picks rows by their service and level. Every rollup and summary counts by those two.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Selector {
    /// Every row, if it is empty.
    And(Vec<Selector>),
    /// No row, if it is empty.
    Or(Vec<Selector>),
    Not(Box<Selector>),
    /// The name is these texts in their order, with anything between them.
    Service(Vec<String>),
    /// By its name, as it is stored.
    Level(String),
}
oneof!(Selector { 1 And(parts), 2 Or(parts), 3 Not(part), 4 Service(pieces), 5 Level(name) });

impl Selector {
    pub const ALL: Self = Self::And(Vec::new());
    pub const NONE: Self = Self::Or(Vec::new());

    pub fn matches(&self, service: &str, level: Option<&str>) -> bool {
        match self {
            Self::And(parts) => parts.iter().all(|it| it.matches(service, level)),
            Self::Or(parts) => parts.iter().any(|it| it.matches(service, level)),
            Self::Not(part) => !part.matches(service, level),
            Self::Service(pieces) => is_made_of(service, pieces),
            Self::Level(name) => level == Some(name),
        }
    }

    /// False only if no row at all can match.
    pub fn may_match(&self) -> bool {
        self.may_match_given(&mut Vec::new(), &mut { CASES_MAX })
    }

    /// False only if no row of these `services` can match.
    pub fn may_match_among(&self, services: &ServiceRange) -> bool {
        let [first, last] = services.bounds();
        let is_one = first == last && ServiceRange::exact(first, last).is_some();
        let of_term = |term: &Self| match term {
            Self::Service(pieces) if is_one => Some(is_made_of(first, pieces)),
            Self::Service(pieces) => {
                let start = pieces.first()?;
                let may_be_first = pieces.len() > 1 && first.starts_with(start);
                (!may_be_first && !services.may_contain(start)).then_some(false)
            }
            _ => None,
        };
        self.verdict(&of_term) != Ok(false)
    }

    /// Tries both truths of each term in turn.
    fn may_match_given<'a>(&'a self, given: &mut Vec<(&'a Self, bool)>, cases: &mut u32) -> bool {
        let of_term = |term: &Self| {
            given
                .iter()
                .find_map(|&(other, holds)| match (other, term) {
                    _ if other == term => Some(holds),
                    (Self::Level(_), Self::Level(_)) if holds => Some(false),
                    (Self::Service(name), Self::Service(pieces)) if holds && name.len() == 1 => {
                        Some(is_made_of(&name[0], pieces))
                    }
                    (Self::Service(a), Self::Service(b)) if holds && are_apart(a, b) => Some(false),
                    _ => None,
                })
        };
        match self.verdict(&of_term) {
            Ok(verdict) => verdict,
            Err(_) if *cases == 0 => true,
            Err(term) => {
                *cases -= 1;
                [true, false].into_iter().any(|holds| {
                    given.push((term, holds));
                    let may_match = self.may_match_given(given, cases);
                    given.pop();
                    may_match
                })
            }
        }
    }

    /// Whether it matches, by what is known of its terms. Otherwise a term on which that depends.
    fn verdict(&self, of_term: &impl Fn(&Self) -> Option<bool>) -> Result<bool, &Self> {
        let (parts, decisive) = match self {
            Self::And(parts) => (parts, false),
            Self::Or(parts) => (parts, true),
            Self::Not(part) => return part.verdict(of_term).map(|it| !it),
            Self::Service(_) | Self::Level(_) => return of_term(self).ok_or(self),
        };
        let mut verdict = Ok(!decisive);
        for part in parts {
            match part.verdict(of_term) {
                Ok(it) if it == decisive => return Ok(it),
                other => verdict = verdict.and(other),
            }
        }
        verdict
    }

    /// Whether the name of any of its services has this `text`.
    pub(crate) fn has_in_a_name(&self, text: &str) -> bool {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().any(|it| it.has_in_a_name(text)),
            Self::Not(part) => part.has_in_a_name(text),
            Self::Service(pieces) => pieces.iter().any(|it| it.contains(text)),
            Self::Level(_) => false,
        }
    }

    pub fn names_a_level(&self) -> bool {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().any(Self::names_a_level),
            Self::Not(part) => part.names_a_level(),
            Self::Service(_) => false,
            Self::Level(_) => true,
        }
    }

    pub fn id(&self) -> ClassId {
        ClassId(xxhash_rust::xxh3::xxh3_64(&stratum_wire::encode(self)))
    }

    pub(crate) fn and(self, other: Self) -> Self {
        match other {
            Self::And(parts) => Self::And([vec![self], parts].concat()),
            _ if other == Self::NONE => other,
            _ => Self::And(vec![self, other]),
        }
    }

    pub(crate) fn or(self, other: Self) -> Self {
        match other {
            Self::Or(parts) => Self::Or([vec![self], parts].concat()),
            _ if other == Self::ALL => other,
            _ => Self::Or(vec![self, other]),
        }
    }
}

/// Whether no name can both begin and end as each of two patterns does.
fn are_apart(a: &[String], b: &[String]) -> bool {
    let starts = a.first().zip(b.first());
    let ends = a.last().zip(b.last());
    starts.is_some_and(|(a, b)| !a.starts_with(b) && !b.starts_with(a))
        || ends.is_some_and(|(a, b)| !a.ends_with(b) && !b.ends_with(a))
}

fn is_made_of(name: &str, pieces: &[String]) -> bool {
    let [first, middle @ .., last] = pieces else {
        return pieces.first().is_some_and(|only| only == name);
    };
    let between = (name.strip_prefix(first)).and_then(|it| it.strip_suffix(last));
    let find_all = |text: &str| {
        let mut pieces = middle.iter();
        (pieces.try_fold(text, |rest, piece| Some(rest.split_once(piece)?.1))).is_some()
    };
    between.is_some_and(find_all)
}
