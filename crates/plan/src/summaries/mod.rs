//! Whether summaries can answer a request for groups, and how.
//!
//! 1. The measures must take weights, and every column must be one that summaries count by. The
//!    body may only be searched, or be read as its pattern.
//! 2. The times are tiled with whole periods, each as coarse as the request's buckets allow.
//! 3. In each tile the counts of the request's terms come first. They settle one term, and tell
//!    which services have the others (`terms`).
//! 4. What is left is put to those services' shapes.
//! 5. What even they cannot tell is scanned, for those services and periods alone (`pending`).
//! 6. Each service's period must have been answered by exactly one of those (`accounts`).
//!
//! Steps 3 and 4 know only something of the rows, so the predicate is judged in a logic that has
//! room for "maybe" (`test`). The same tests are put to `timelines`, for the times beside the tiles.

mod accounts;
mod covers;
mod located;
mod pending;
mod terms;
mod test;
mod timelines;

use stratum_format::{AttributeMap, Column, Fixed};
use stratum_model::{DAY, HOUR, Signal, TimeRange};
use stratum_summary::{Field, Phrase, Resolution, Roundness, Term, Truth};
pub use stratum_summary::{Periods, Tile};

pub use self::{
    accounts::{Miscounted, PeriodAccounts},
    covers::Covers,
    located::{Bound, Located, LocatedInFile, Place},
    pending::Pending,
    terms::TermJudge,
    test::{Leaf, LeafKind, Test},
    timelines::TimelinePlan,
};
use crate::{
    Comparison, Condition, Literal, Measure, Output, Pattern, Postings, Predicate, Scalar,
    ScanRequest, assert_tiled,
};

/// Each is a look-up or two in every object. Further tests are left to shapes. A search's `code:500` takes four:
/// two spellings in two maps.
const TERMS_MAX: usize = 16;
/// Each reads every template.
const REGEXES_MAX: usize = 8;

/// How summaries answer a request.
#[derive(Clone, Debug)]
pub struct SummaryPlan {
    /// The times that they answer for, in summarized files.
    pub counted: TimeRange,
    /// The predicate, over `leaves`.
    pub test: Test,
    pub leaves: Vec<Leaf>,
    /// What the leaves search bodies for.
    pub phrases: Vec<Phrase>,
    /// Likewise: regexes and `LIKE`s.
    pub regexes: Vec<Pattern>,
    /// What the leaves are, or imply. The totals come last, if they are needed.
    pub terms: Vec<Term>,
    /// Each field that the request reads, as a column and as summaries know it.
    pub columns: Vec<Column>,
    pub fields: Vec<Field>,
    /// The numbers of those that the output reads.
    pub output_fields: Vec<usize>,
    /// Whether the output reads durations, which shapes have only by bucket.
    pub outputs_durations: bool,
    /// Whether it groups by them. If not, only percentiles read them.
    pub groups_by_duration: bool,
    /// Whether the output reads the body's pattern, which follows from its template.
    pub outputs_patterns: bool,
    signal: Signal,
    /// `None` if the request's buckets cut through periods.
    coarsest: Option<Resolution>,
    has_totals: bool,
}

impl SummaryPlan {
    /// `None` if summaries can answer no part of it.
    pub fn new(request: &ScanRequest) -> Option<Self> {
        let plan = Self::of_shapes(request)?;
        let postings = Condition::of(&request.predicate).postings(&Default::default());
        let is_wide = matches!(postings, Postings::Anywhere);
        // Errors lie apart in data files. They are fewer than all the templates that would be masked or
        // matched, and quicker to read than every service's segments.
        let is_for_errors = request.predicate.conjuncts().iter().any(passes_only_errors)
            && (plan.outputs_patterns
                || !plan.regexes.is_empty()
                || is_wide && !plan.output_fields.is_empty());
        // No term says which services have a regex, and a scan of them all shows the newest rows first.
        let is_for_rows =
            is_for_errors || plan.regexes.len() > if is_wide { 0 } else { REGEXES_MAX };
        (plan.coarsest.is_some() && !plan.counted.is_empty() && !is_for_rows).then_some(plan)
    }

    /// For groups of the logs that lie exactly on some whole seconds. Summaries count none of those. They only rule out
    /// the services and periods that have no time so round, and leave the others to a scan.
    pub(crate) fn of_instants(request: &ScanRequest) -> Option<Self> {
        let (predicate, (term, resolution)) =
            request.predicate.conjuncts().iter().find_map(|test| {
                let Predicate::In(value, times) = test else {
                    return None;
                };
                let roundness = |time: &Literal| match *time {
                    Literal::Integer(time) if value.is(Fixed::Time) => Some(Roundness::of(time)),
                    _ => None,
                };
                Some((test.clone(), times.iter().map(roundness).min()??.of_less()?))
            })?;
        let plan = Self {
            test: Test::NotTrue(Test::Leaf(0).into()),
            leaves: vec![Leaf {
                predicate: Predicate::Not(predicate.into()),
                kind: LeafKind::Unround,
                term: Some(0),
            }],
            terms: vec![term, Term::totals()],
            coarsest: Some(resolution),
            has_totals: true,
            ..Self::blank(request)
        };
        let is_for_groups = matches!(request.output, Output::Groups { .. });
        (is_for_groups && request.signal == Signal::Logs && !plan.counted.is_empty())
            .then_some(plan)
    }

    /// Whether it is [of instants](Self::of_instants), and so counts nothing.
    pub fn only_rules_out(&self) -> bool {
        (self.leaves.iter()).any(|it| matches!(it.kind, LeafKind::Unround))
    }

    fn blank(request: &ScanRequest) -> Self {
        Self {
            counted: request.times.whole_windows(Resolution::TenSeconds.length()),
            test: Test::And(Vec::new()),
            leaves: Vec::new(),
            phrases: Vec::new(),
            regexes: Vec::new(),
            terms: Vec::new(),
            columns: Vec::new(),
            fields: Vec::new(),
            output_fields: Vec::new(),
            outputs_durations: false,
            groups_by_duration: false,
            outputs_patterns: false,
            signal: request.signal,
            coarsest: Some(Resolution::Hour),
            has_totals: false,
        }
    }

    /// `None` unless the rows' shapes and times are all that it reads.
    fn of_shapes(request: &ScanRequest) -> Option<Self> {
        let Output::Groups { keys, measures } = &request.output else {
            return None;
        };
        let mut plan = Self::blank(request);
        keys.iter().try_for_each(|key| plan.add_output(key))?;
        for measure in measures {
            match (measure, measure.argument()) {
                _ if !measure.takes_weights() => return None,
                (Measure::Percentile(Scalar::Float(of), _), _) if of.is(Fixed::Duration) => {
                    plan.outputs_durations = true
                }
                (_, argument) => argument
                    .into_iter()
                    .try_for_each(|it| plan.add_output(it))?,
            }
        }
        plan.test = plan.add_test(&request.predicate)?;
        plan.has_totals = plan.terms.is_empty() || plan.passes_without_terms();
        plan.terms.extend(plan.has_totals.then(Term::totals));
        // The id index leads straight to an id's few rows. Long words are in it too, but may be many.
        let seeks_id =
            |leaf: &Leaf| Condition::of(&leaf.predicate).names_ids() && !plan.is_exact_phrase(leaf);
        let is_for_index =
            Condition::of(&request.predicate).names_ids() && plan.leaves.iter().any(seeks_id);
        (!is_for_index).then_some(plan)
    }

    /// They make up `counted` within a day, newest first.
    ///
    /// As a range moves on, its first hour changes, and late rows change its last two. So those are cut
    /// off from the hours between them, whose counts then stay cached.
    pub fn tiles(&self, day: TimeRange) -> Vec<Tile> {
        assert_eq!(day, TimeRange::window(day.min, DAY));
        let before_last_hour = TimeRange::until(self.counted.max.saturating_sub(HOUR));
        let middle = (self.counted.intersection(before_last_hour)).whole_windows(HOUR);
        let [first, last] = self.counted.without(middle);
        let coarsest = self.coarsest.expect("it is a plan for summaries");
        let cut = |times: TimeRange| Tile::cut(times.intersection(day), coarsest);
        let tiles = Vec::from_iter([first, middle, last].into_iter().flat_map(cut).rev());
        assert_tiled(
            self.counted.intersection(day),
            tiles.iter().map(|it| it.times),
        );
        tiles
    }

    /// Whether the counts of terms are worth a round trip. Without them, a request that names no
    /// service would not know which there are.
    pub fn starts_with_terms(&self, names_services: bool) -> bool {
        let is_term_or_label = |leaf: &Leaf| leaf.term.is_some() || leaf.is_of_label();
        let has_phrase = self
            .leaves
            .iter()
            .any(|leaf| leaf.term.is_some() && matches!(leaf.kind, LeafKind::Phrase(_)));
        !names_services
            || self.outputs_only_labels() && self.leaves.iter().all(is_term_or_label)
            || has_phrase && !self.has_totals
    }

    /// Whether the counts of terms are likely to leave nothing to shapes.
    pub fn has_one_condition(&self) -> bool {
        let is_of_label = |part: &&Test| part.all_leaves(&|it| self.leaves[it].is_of_label());
        self.outputs_only_labels()
            && match &self.test {
                Test::And(parts) => parts.iter().filter(is_of_label).count() + 1 >= parts.len(),
                _ => true,
            }
    }

    /// Whether they are likely to settle it even when many services, or many periods, are added together.
    pub fn has_one_exact_term(&self) -> bool {
        let is_exact = |leaf: &Leaf| leaf.term.is_some_and(|it| self.terms[it].is_exact());
        self.has_one_condition()
            && self.phrases.len() <= 1
            && (self.leaves.iter()).all(|leaf| leaf.is_of_label() || is_exact(leaf))
    }

    /// Whether it reads durations, and else only the service, the status and the period.
    pub fn reads_only_durations(&self) -> bool {
        self.reads_durations() && self.fields.is_empty()
    }

    /// Whether only percentiles read the durations, which can then be kept beside the groups.
    pub fn has_percentiles(&self) -> bool {
        self.outputs_durations && !self.groups_by_duration
    }

    /// Whether it must tell spans apart by their durations.
    pub fn reads_durations(&self) -> bool {
        let is_duration = |leaf: &Leaf| matches!(leaf.kind, LeafKind::Duration(..));
        self.outputs_durations || self.leaves.iter().any(is_duration)
    }

    /// How many phrases and regexes are put to each template.
    pub fn search_count(&self) -> usize {
        self.phrases.len() + self.regexes.len()
    }

    /// Whether it must tell logs apart by their patterns.
    pub fn reads_patterns(&self) -> bool {
        let is_pattern = |leaf: &Leaf| matches!(leaf.kind, LeafKind::Pattern);
        self.outputs_patterns || self.leaves.iter().any(is_pattern)
    }

    /// The truth of a leaf that searches bodies, from that of each phrase and then of each regex.
    pub fn truth_of_search(&self, leaf: usize, truths: &[Truth]) -> Option<Truth> {
        match self.leaves[leaf].kind {
            LeafKind::Phrase(phrase) => Some(truths[phrase]),
            LeafKind::Regex(regex) => Some(truths[self.phrases.len() + regex]),
            _ => None,
        }
    }

    /// Whether the service, the severity and the period are all that the output reads.
    fn outputs_only_labels(&self) -> bool {
        self.output_fields.is_empty() && !self.outputs_durations && !self.outputs_patterns
    }

    fn is_exact_phrase(&self, leaf: &Leaf) -> bool {
        matches!(leaf.kind, LeafKind::Phrase(_))
            && leaf.term.is_some_and(|term| self.terms[term].is_exact())
    }

    fn add_output(&mut self, scalar: &Scalar) -> Option<()> {
        if matches!(scalar, Scalar::RoundedDown(of) if of.is(Fixed::Duration)) {
            (self.outputs_durations, self.groups_by_duration) = (true, true);
            return Some(());
        }
        if scalar.is_pattern_of_body()
            || matches!(scalar, Scalar::Extract(of, _) if of.is_pattern_of_body())
        {
            self.outputs_patterns = true;
            return Some(());
        }
        for leaf in scalar.leaves() {
            match *leaf {
                Scalar::TimeBucket { width, origin } => {
                    let divides =
                        |it: &Resolution| width % it.length() == 0 && origin % it.length() == 0;
                    self.coarsest = self
                        .coarsest
                        .min(Resolution::ALL.into_iter().rfind(divides));
                }
                // A key that is too long for summaries gives no label.
                Scalar::Column(ref column @ Column::Whole(AttributeMap::Resource))
                    if matches!(scalar, Scalar::Stages(..)) =>
                {
                    let field = self.add_field(column, Field::whole_resource());
                    self.output_fields.push(field);
                }
                _ => {
                    let field = self.add_column(leaf.as_column()?)?;
                    self.output_fields.extend(field);
                }
            }
        }
        Some(())
    }

    /// Its number among the fields, unless every count has it. `None` if summaries lack it.
    fn add_column(&mut self, column: &Column) -> Option<Option<usize>> {
        if [Fixed::Service, Fixed::severity(self.signal)]
            .map(Column::Fixed)
            .contains(column)
        {
            return Some(None);
        }
        Some(Some(self.add_field(column, Field::of(column)?)))
    }

    fn add_field(&mut self, column: &Column, field: Field) -> usize {
        let known = self.columns.iter().position(|it| it == column);
        known.unwrap_or_else(|| {
            self.fields.push(field);
            self.columns.push(column.clone());
            self.columns.len() - 1
        })
    }

    fn add_test(&mut self, predicate: &Predicate) -> Option<Test> {
        let mut each = |parts: &[Predicate]| {
            parts
                .iter()
                .map(|it| self.add_test(it))
                .collect::<Option<_>>()
        };
        let (kind, term) = match predicate {
            Predicate::And(parts) => return each(parts).map(Test::And),
            Predicate::Or(parts) => return each(parts).map(Test::Or),
            Predicate::Not(part) => return Some(Test::Not(self.add_test(part)?.into())),
            Predicate::NotTrue(part) => return Some(Test::NotTrue(self.add_test(part)?.into())),
            Predicate::Matches(text, Pattern::Tokens(needle)) if text.is(Fixed::Body) => {
                let phrase = Phrase::new(needle)?;
                let term = phrase.term().cloned();
                self.phrases.push(phrase);
                (LeafKind::Phrase(self.phrases.len() - 1), term)
            }
            Predicate::Matches(text, pattern)
                if text.is(Fixed::Body) && !matches!(pattern, Pattern::Subnet(_)) =>
            {
                self.regexes.push(pattern.clone());
                (LeafKind::Regex(self.regexes.len() - 1), None)
            }
            Predicate::Exists(value)
            | Predicate::Compare(value, ..)
            | Predicate::In(value, _)
            | Predicate::Matches(value, _)
                if value.is_pattern_of_body() =>
            {
                (LeafKind::Pattern, None)
            }
            &Predicate::Compare(ref value, comparison, Literal::Integer(bound))
                if value.is(Fixed::Duration) =>
            {
                (LeafKind::Duration(comparison, bound), None)
            }
            _ => {
                let columns: Option<Vec<_>> =
                    predicate.columns().map(|it| self.add_column(&it)).collect();
                let fields: Vec<_> = columns?.into_iter().flatten().collect();
                let term = match (predicate, &fields[..]) {
                    (
                        Predicate::Compare(
                            Scalar::Column(_),
                            Comparison::Equal,
                            Literal::Text(value),
                        ),
                        &[field],
                    ) => Term::value(&self.fields[field], value),
                    _ => None,
                };
                (LeafKind::Fields(fields), term)
            }
        };
        let term = term.and_then(|term| self.add_term(term));
        self.leaves.push(Leaf {
            predicate: predicate.clone(),
            kind,
            term,
        });
        Some(Test::Leaf(self.leaves.len() - 1))
    }

    fn add_term(&mut self, term: Term) -> Option<usize> {
        if !self.terms.contains(&term) && self.terms.len() < TERMS_MAX {
            self.terms.push(term.clone());
        }
        self.terms.iter().position(|it| *it == term)
    }
}

fn passes_only_errors(test: &Predicate) -> bool {
    let is_error = |level: &Literal| matches!(level.as_text(), Some("ERROR" | "FATAL"));
    match test {
        Predicate::Compare(value, Comparison::Equal, level) => {
            value.is(Fixed::Level) && is_error(level)
        }
        Predicate::In(value, levels) => value.is(Fixed::Level) && levels.iter().all(is_error),
        _ => false,
    }
}
