//! The members of lists and maps, as a request names and tests them.
//!
//! A list or a map is stored as one JSON text under its own key. So `user.plan` may be in the text of
//! `user`, and a list under `user.plan` may have it: those keys are its *roots*. A test of members
//! reads only the roots' columns, and so summaries can judge it wherever they have kept those texts.
//!
//! It adds to the tests of the key's own value, and does not replace them. Where no file has a list or
//! a map under any root, it is dropped again ([`ScanRequest::without_absent_members`]).

use std::collections::HashMap;

use itertools::Itertools;
use stratum_extract::{EVERY_KEY, Number, Quantity, as_duration};
use stratum_format::{AttributeMap, Column};
use stratum_model::Nanos;

use crate::{Comparison, Measure, Output, Pattern, Predicate, Scalar, ScanRequest};

/// Each root is a column to read. The key of a list or a map may have one dot fewer than this.
const ROOTS_MAX: usize = 16;

/// The values at a path within the lists and maps of one row.
#[derive(Clone, Debug, PartialEq)]
pub struct Members {
    within: Box<Scalar>,
    path: String,
    roots: Vec<(Scalar, String)>,
}

stratum_wire::convert!(
    Members as (Box<Scalar>, String),
    |members| (members.within.clone(), members.path.clone()),
    |both| Ok(Members::new(*both.0, &both.1))
);

/// What [`Predicate::HasMember`] asks of a member's text.
#[derive(Clone, Debug, PartialEq)]
pub enum MemberTest {
    Exists,
    Equals(String),
    Matches(Pattern),
    /// It is a number that compares so with the one that this text spells. Integers do so exactly.
    Number(Comparison, String),
    /// It is a length of time with its unit, such as `1.5s`, and compares so.
    Duration(Comparison, Nanos),
    /// It passes several of those two. In all three, a member that a `*` leads to has the unit that its key
    /// ends in, by which a number is also a length of time.
    Range(Vec<MemberTest>),
}

impl Members {
    /// `within` is a whole attribute map, or a text that holds JSON. In a map, the path `*` stands for
    /// every value, be it a member or not.
    pub fn new(within: Scalar, path: &str) -> Self {
        let roots = match within {
            Scalar::Column(Column::Whole(map)) if path != EVERY_KEY => {
                let dots = path.match_indices('.').map(|(at, _)| at).take(ROOTS_MAX);
                let root = |end: usize| {
                    let rest = path.get(end + 1..).unwrap_or_default();
                    (Scalar::attribute(map, &path[..end]), rest.to_owned())
                };
                // The host has a column of its own, and is text.
                let roots = dots.chain([path.len()]).map(root);
                Vec::from_iter(roots.filter(|(root, _)| key_of(root).is_some()))
            }
            _ => vec![(within.clone(), path.to_owned())],
        };
        Self {
            within: within.into(),
            path: path.to_owned(),
            roots,
        }
    }

    /// Those of an attribute map.
    pub fn of_map(map: AttributeMap, path: &str) -> Self {
        Self::new(Scalar::Column(Column::Whole(map)), path)
    }

    pub fn within(&self) -> &Scalar {
        &self.within
    }

    pub fn path(&self) -> &str {
        &self.path
    }

    /// The attribute map that they are in, unless they are in a text.
    pub fn map(&self) -> Option<AttributeMap> {
        match *self.within {
            Scalar::Column(Column::Whole(map)) => Some(map),
            _ => None,
        }
    }

    /// Whether they are all the values of an attribute map.
    pub fn are_all_values(&self) -> bool {
        self.map().is_some() && self.path == EVERY_KEY
    }

    /// Each value that may hold some, with the rest of the path.
    pub fn roots(&self) -> &[(Scalar, String)] {
        &self.roots
    }

    pub(crate) fn leaves(&self) -> Vec<&Scalar> {
        self.roots.iter().flat_map(|it| it.0.leaves()).collect()
    }

    /// The keys of its roots, if it has no members unless one of those holds a list or a map.
    fn keys(&self) -> Option<impl Iterator<Item = &str>> {
        let keys = self.roots.iter().filter_map(|it| key_of(&it.0));
        (self.map().is_some() && !self.are_all_values()).then_some(keys)
    }
}

fn key_of(root: &Scalar) -> Option<&str> {
    match root {
        Scalar::Column(Column::Attribute(_, key)) => Some(key),
        _ => None,
    }
}

impl MemberTest {
    /// Passes a member that is within all the `bounds`.
    pub fn within(bounds: impl IntoIterator<Item = (Comparison, Quantity)>) -> Self {
        let test = |(comparison, bound)| match bound {
            Quantity::Length(nanos) => Self::Duration(comparison, nanos),
            Quantity::Number(number) => match number.large_integer() {
                Some(integer) => Self::Number(comparison, integer.to_string()),
                None => Self::Number(comparison, number.to_string()),
            },
        };
        match <[_; 1]>::try_from(Vec::from_iter(bounds.into_iter().map(test))) {
            Ok([only]) => only,
            Err(all) => Self::Range(all),
        }
    }

    /// The inverse of that.
    pub fn bounds(&self) -> Option<Vec<(Comparison, Quantity)>> {
        let bound = |test: &Self| match test {
            Self::Number(is, text) => Some((*is, Quantity::Number(Number::typed(text)?))),
            Self::Duration(is, nanos) => Some((*is, Quantity::Length(*nanos))),
            _ => None,
        };
        match self {
            Self::Range(tests) => tests.iter().map(bound).collect(),
            one => Some(vec![bound(one)?]),
        }
    }

    pub(crate) fn is_valid(&self) -> bool {
        !matches!(self, Self::Number(..) | Self::Range(_)) || self.bounds().is_some()
    }

    /// From the last two arguments of SQL's `has_member`.
    pub fn named(operator: &str, operand: &str) -> Option<Self> {
        use Comparison::*;
        let text = operand.to_owned();
        Some(match operator {
            "=" => Self::Equals(text),
            "has_token" => Self::Matches(Pattern::Tokens(text)),
            "like" => Self::Matches(Pattern::Like(text)),
            "ilike" => Self::Matches(Pattern::LikeInAnyCase(text)),
            "~" => Self::Matches(Pattern::Regex(text)),
            "in_subnet" => Self::Matches(Pattern::Subnet(text)),
            "range" => {
                let bound = |text: &str| {
                    let operand = text.trim_start_matches(['<', '>', '=']);
                    Self::named(&text[..text.len() - operand.len()], operand)
                };
                let bounds = operand.split_whitespace().map(bound);
                Some(Self::Range(bounds.collect::<Option<_>>()?)).filter(Self::is_valid)?
            }
            _ => {
                let mut all = [Equal, NotEqual, Below, AtMost, Above, AtLeast].into_iter();
                let comparison = all.find(|&it| numeric_symbol(it) == operator)?;
                // Floats would round a count of nanoseconds.
                let nanos = operand.strip_suffix("ns").and_then(|it| it.parse().ok());
                match Number::typed(operand) {
                    Some(_) => Self::Number(comparison, text),
                    None => Self::Duration(comparison, nanos.or_else(|| as_duration(operand))?),
                }
            }
        })
    }

    /// The inverse of [`Self::named`]. `None` if it has no such arguments.
    pub(crate) fn arguments(&self) -> Option<(&'static str, String)> {
        Some(match self.clone() {
            Self::Exists => return None,
            Self::Equals(text) => ("=", text),
            Self::Matches(Pattern::Tokens(text)) => ("has_token", text),
            Self::Matches(Pattern::Like(text)) => ("like", text),
            Self::Matches(Pattern::LikeInAnyCase(text)) => ("ilike", text),
            Self::Matches(Pattern::Regex(text)) => ("~", text),
            Self::Matches(Pattern::Subnet(text)) => ("in_subnet", text),
            Self::Number(comparison, text) => (numeric_symbol(comparison), text),
            Self::Duration(comparison, nanos) => (numeric_symbol(comparison), format!("{nanos}ns")),
            Self::Range(bounds) => {
                let bounds = bounds.iter().filter_map(Self::arguments);
                (
                    "range",
                    bounds.map(|(is, bound)| format!("{is}{bound}")).join(" "),
                )
            }
        })
    }
}

/// `=` compares texts.
fn numeric_symbol(comparison: Comparison) -> &'static str {
    match comparison {
        Comparison::Equal => "==",
        other => other.symbol(),
    }
}

/// Says of some members that no row has any.
type AreAbsent<'a> = &'a mut dyn FnMut(&Members) -> bool;

impl ScanRequest {
    /// A request with the same answer, without the members that no row in its range can have. `may_nest`
    /// says whether any of those may have a list or a map under a key, and is asked once for each.
    pub fn without_absent_members(mut self, may_nest: impl Fn(&str) -> bool) -> Self {
        let mut known = HashMap::new();
        let mut is_flat =
            |key: &str| !*known.entry(key.to_owned()).or_insert_with(|| may_nest(key));
        self.drop_members(&mut |members| members.keys().is_some_and(|mut it| it.all(&mut is_flat)));
        self
    }

    fn drop_members(&mut self, are_absent: AreAbsent) {
        self.predicate.drop_members(are_absent);
        let (scalars, measures) = match &mut self.output {
            Output::Rows(columns) => (columns, &mut [][..]),
            Output::Groups { keys, measures } => (keys, &mut measures[..]),
        };
        let arguments = measures.iter_mut().filter_map(Measure::argument_mut);
        (scalars.iter_mut().chain(arguments)).for_each(|it| it.drop_members(are_absent));
    }
}

impl Predicate {
    fn drop_members(&mut self, are_absent: AreAbsent) {
        match self {
            Self::HasMember(members, _) if are_absent(members) => *self = Self::FALSE,
            Self::HasMember(members, _) => {
                let mut within = members.within().clone();
                within.drop_members(are_absent);
                *members = Members::new(within, members.path());
            }
            Self::And(parts) => {
                parts.iter_mut().for_each(|it| it.drop_members(are_absent));
                *self = Self::all(std::mem::take(parts));
            }
            Self::Or(parts) => {
                parts.iter_mut().for_each(|it| it.drop_members(are_absent));
                *self = Self::any(std::mem::take(parts));
            }
            Self::Not(part) | Self::NotTrue(part) => part.drop_members(are_absent),
            Self::Exists(value)
            | Self::Compare(value, ..)
            | Self::In(value, _)
            | Self::Matches(value, _) => value.drop_members(are_absent),
            Self::Sampled { by, .. } => by.iter_mut().for_each(|it| it.drop_members(are_absent)),
        }
    }
}

impl Scalar {
    fn drop_members(&mut self, are_absent: AreAbsent) {
        match self {
            Self::Column(_) | Self::TimeBucket { .. } | Self::Member(_) => {}
            Self::Coalesce(choices) | Self::Union(choices) => {
                // One must stay, to give the type.
                let last = choices.pop();
                choices.retain(|it| !matches!(it, Self::Member(members) if are_absent(members)));
                choices.extend(last);
                choices
                    .iter_mut()
                    .for_each(|it| it.drop_members(are_absent));
                if let [only] = &choices[..] {
                    *self = only.clone();
                }
            }
            Self::Integer(of)
            | Self::Float(of)
            | Self::Number(of)
            | Self::Text(of)
            | Self::Lower(of)
            | Self::RoundedDown(of)
            | Self::Extract(of, _) => of.drop_members(are_absent),
            Self::Stages(..) => {}
            Self::Test(predicate) => predicate.drop_members(are_absent),
            Self::Concat(first, second) => {
                first.drop_members(are_absent);
                second.drop_members(are_absent);
            }
        }
    }
}
