//! A compiled query, and the request for each question about the rows that match it.

use itertools::Itertools;
use stratum_model::{Signal, TimeRange, TraceId};
use stratum_patterns::LINE_BREAK;
use stratum_plan::{
    AttributeMap, Column, Condition, Extraction, Fixed, Literal, Measure, MemberTest, Members,
    Output, Pattern, Predicate, Scalar, ScanRequest, SortKey, like, looks_like_id,
};

use crate::{
    PossibleList, WholeLine, compile,
    cursor::Order,
    field::{self, Field, text_column},
    hints::{self, Guess, Vocabulary},
    mistake::Result,
    order::SortForm,
    parser::{parse, parse_filters},
    pipeline::Pipeline,
    relation::Relation,
    spell::identifier,
    spell::without_quotes,
    stats::Stats,
    syntax::{Form, Query, Statement, StepKind, Term},
    time::Steps,
};

/// A query of logs or of spans. If it has relations, it is exact only once each has been given to
/// [`Self::resolve`].
#[derive(Clone, Debug)]
pub struct Search {
    signal: Signal,
    text: String,
    /// What was typed before any step, if it is read as a [`WholeLine`].
    pub(crate) line: Option<String>,
    pub(crate) statement: Statement,
    /// See [`Self::filtered`].
    added: Vec<Statement>,
    /// See [`Self::qualify_parsed`].
    qualifies_parsed: bool,
    /// To the relations that have been resolved.
    answers: Vec<Predicate>,
    pipeline: Pipeline,
    /// What rows must pass besides, which the text does not say.
    among: Predicate,
}

impl Search {
    pub fn compile(signal: Signal, text: &str) -> Result<Self> {
        Self::of(signal, text, parse(text)?)
    }

    pub(crate) fn of(signal: Signal, text: &str, statement: Statement) -> Result<Self> {
        let pipeline = Pipeline::new(signal, &statement, &[], &[])?;
        Ok(Self {
            signal,
            text: text.to_owned(),
            line: None,
            statement,
            added: Vec::new(),
            qualifies_parsed: false,
            answers: Vec::new(),
            pipeline,
            among: Predicate::TRUE,
        })
    }

    /// Keeps only the rows that all the `filters` match too. Each is read by itself, so no text can
    /// change what another means. Its names are those of stored fields, but after `| where` they
    /// include those that the search parses.
    pub fn filtered(mut self, filters: &[String]) -> Result<Self> {
        if filters.is_empty() {
            return Ok(self);
        }
        self.added.extend(parse_filters(filters)?);
        self.pipeline = Pipeline::new(self.signal, &self.statement, &self.added, &self.answers)?;
        Ok(self)
    }

    /// Another text, under the filters that were added to this one.
    pub fn with_text(&self, signal: Signal, text: &str) -> Result<Self> {
        let mut search = Self::compile(signal, text)?;
        search.pipeline = Pipeline::new(signal, &search.statement, &self.added, &[])?;
        search.added.clone_from(&self.added);
        Ok(search)
    }

    /// Has its rows show a parsed field `x` as `parsed.x`, where it hides no column.
    pub fn qualify_parsed(&mut self) {
        self.qualifies_parsed = true;
    }

    /// The search with no text.
    pub fn everything(signal: Signal) -> Self {
        Self::compile(signal, "").expect("an empty query has no mistake")
    }

    pub fn signal(&self) -> Signal {
        self.signal
    }

    /// As it was typed.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// Of the filter, and of each `where` before a `stats`. It prints as SQL.
    pub fn predicate(&self) -> &Predicate {
        &self.pipeline.predicate
    }

    /// If the query is nothing else.
    pub fn trace_id(&self) -> Option<TraceId> {
        match (&self.statement.filter, &self.statement.steps[..]) {
            (Query::Term(term), []) if term.form == Form::Word => compile::sure_trace(term),
            _ => None,
        }
    }

    /// The times that its matches may have, if it says itself which it wants: by comparing a time, or by
    /// a trace's id. No default range may then cut it.
    pub fn own_times(&self) -> Option<TimeRange> {
        let is_time = |it: &Scalar| it.is(Fixed::Time) || it.is(Fixed::ObservedTime);
        let conditions = self.stats().map_or(&[][..], Stats::conditions);
        let mut tests = [self.predicate()].into_iter().chain(conditions);
        let says_which =
            tests.any(|it| compares(it, &is_time)) || self.filters().any(compile::needs_a_trace);
        says_which.then(|| Condition::of(self.predicate()).times())
    }

    /// Its own, those of its `where` steps, and those that were added.
    pub(crate) fn filters(&self) -> impl Iterator<Item = &Query> {
        let statements = [&self.statement].into_iter().chain(&self.added);
        statements.flat_map(|statement| {
            let later = statement.steps.iter().filter_map(|step| match &step.kind {
                StepKind::Where(filter) => Some(filter),
                _ => None,
            });
            [&statement.filter].into_iter().chain(later)
        })
    }

    /// Whether it has an `in_trace:` or an `under:`, resolved or not.
    pub fn has_relations(&self) -> bool {
        !self.answers.is_empty() || self.unresolved().is_some()
    }

    /// The version of the language that last changed which rows a search such as this finds, or their
    /// order. A cursor counts rows, so under another version it would repeat or skip some.
    ///
    /// Version 1 reaches members, events, subnets and the minor columns, and has parsed keys hide
    /// columns. Only plain tests of the main columns are as they were. Version 2 changes steps, relations,
    /// comparisons, and what is found in a column of JSON. Version 3 changes steps, relations, durations,
    /// numbers, ids and wildcards.
    ///
    /// It also changes the order of spans without an end, and takes the `*` that `a != b` implies for a wildcard. Release
    /// 0.4 does not count the first, and counts the second. So each gets the number that the other nodes give it, which
    /// differs if the store's level says that those `may_be_of_0_3`.
    pub fn language_version(&self, may_be_of_0_3: bool) -> u32 {
        let mut statements = [&self.statement].into_iter().chain(&self.added);
        let is_read_anew = |term: &Term| {
            let is_numeral = |it: char| it.is_ascii_hexdigit() || "-.".contains(it);
            let is_implied =
                may_be_of_0_3 && term.value == "*" && term.form == crate::syntax::Form::Word;
            let has_quotes = term.at.len() > term.value.chars().count() && !is_implied;
            term.value.contains('*') && has_quotes
                || term.value.contains(|it: char| it.is_ascii_digit())
                    && term.value.chars().all(is_numeral)
        };
        if statements.any(|it| !it.steps.is_empty())
            || self.has_relations()
            || may_be_of_0_3 && self.signal == Signal::Spans
            || self.filters().flat_map(Query::terms).any(is_read_anew)
            || compares(self.predicate(), &|it| it.is(Fixed::Duration))
        {
            return 3;
        } else if compares_or_enters_json(self.predicate()) {
            return 2;
        }
        u32::from(!is_plain_test(
            self.predicate(),
            field::columns(self.signal),
        ))
    }

    /// Whether it looks for an id, in whichever field or relation.
    pub fn names_an_id(&self) -> bool {
        self.filters().any(looks_for_an_id) || Condition::of(self.predicate()).names_ids()
    }

    /// Whether a row can match because no span does. Spans that were not read would then add rows.
    pub fn negates_a_relation(&self) -> bool {
        self.pipeline.negates_a_relation
    }

    /// Those of its text, and those of the filters that were added. Until the rows have settled each,
    /// it may find too much.
    pub fn possible_lists(&self) -> &[Vec<PossibleList>; 2] {
        &self.pipeline.possible_lists
    }

    /// The next relation that needs an answer.
    pub fn unresolved(&self) -> Option<&Relation> {
        self.pipeline.unresolved.as_ref()
    }

    /// `answer` passes the rows of which [`Self::unresolved`] holds.
    pub fn resolve(&mut self, answer: Predicate) {
        self.answers.push(answer);
        let pipeline = Pipeline::new(self.signal, &self.statement, &self.added, &self.answers);
        self.pipeline = pipeline.expect("answers cannot make a mistake");
    }

    /// Narrows its [`Self::request`]s from now on.
    pub fn keep_services(&mut self, services: &[String]) {
        let names = services.iter().map(|it| it.as_str().into());
        self.among = Predicate::In(Fixed::Service.into(), names.collect());
    }

    /// Its `stats` step, with those after it.
    pub fn stats(&self) -> Option<&Stats> {
        self.pipeline.stats.as_ref()
    }

    /// Whether a step chooses the columns.
    pub fn is_tabular(&self) -> bool {
        self.pipeline.stats.is_some() || self.pipeline.fields.is_some()
    }

    /// Its `limit` step, of rows.
    pub fn limit(&self) -> Option<usize> {
        self.pipeline.limit
    }

    /// Whether its rows are all the matches, by time, so that a time marks a place among them.
    pub fn is_by_time(&self) -> bool {
        self.pipeline.order.is_empty() && self.pipeline.limit.is_none()
    }

    /// The text of a search for those of the same rows that `term` matches too. That is a term in
    /// brackets, or one that ends in a quote.
    ///
    /// What follows a typed text can change how it reads: a slash may close a regular expression, and
    /// an operator take a value. So the term comes first, and the filter follows as a `where`, unless
    /// it has only such characters as cannot reach ahead.
    pub fn narrowed(&self, term: &str) -> String {
        let part = |start, end| String::from_iter(self.text.chars().take(end).skip(start));
        let Statement {
            filter,
            filter_end,
            steps,
        } = &self.statement;
        let typed = part(0, *filter_end);
        let is_inert = |it: char| it.is_alphanumeric() || " _.-@:*".contains(it);
        let may_go_on = typed.chars().all(is_inert)
            && (typed.trim_end()).ends_with(|it: char| it.is_alphanumeric() || it == '*')
            && !matches!(filter, Query::Any(_));
        // In quotes a line would be found whatever punctuation its ends have.
        let after_line = |term: &str| {
            let text = format!("{} | where {term}", self.line.as_ref()?);
            (WholeLine::typed_in(self.signal, &text) == self.line).then_some(text)
        };
        // The term's quotes could close one that the line leaves open.
        let line = self.line.as_ref().and_then(|_| {
            after_line(term).or_else(|| after_line(&without_quotes(&parse(term).ok()?.filter)?))
        });
        let mut text = match (typed.trim(), may_go_on) {
            ("", _) => term.to_owned(),
            (closed, true) => format!("{closed} {term}"),
            (_, false) => format!("{term} | where {typed}"),
        };
        text = line.unwrap_or(text);
        for step in steps {
            match step.kind {
                StepKind::Stats { .. } => break,
                StepKind::Sort(_) | StepKind::Limit(_) | StepKind::Fields(_) => {}
                _ => {
                    text.extend((!text.ends_with(' ')).then_some(' '));
                    text += &format!("| {}", part(step.at.start, step.end));
                }
            }
        }
        text
    }

    /// What might have been meant, if this finds nothing.
    pub fn guesses(&self, known: Vocabulary) -> Vec<Guess> {
        hints::guesses(
            &self.text,
            &self.statement,
            &field::Names::new(self.signal),
            known,
        )
    }

    /// A request for `output` of the rows that match in these times.
    pub fn request(&self, times: TimeRange, output: Output) -> ScanRequest {
        let predicate = Predicate::all([self.among.clone(), self.predicate().clone()]);
        ScanRequest::new(self.signal, times, predicate, output)
    }

    /// The search, with all its steps, as a person would write it in SQL. Without a `limit`, it has
    /// the first 100 rows. `steps` are as for [`Self::groups`].
    pub fn sql(&self, times: TimeRange, steps: Steps) -> String {
        let matches = self.request(times, Output::Rows(Vec::new())).table_sql();
        let Pipeline {
            names,
            order,
            limit,
            fields,
            stats,
            ..
        } = &self.pipeline;
        if let Some(stats) = stats {
            return stats.sql(&matches, steps);
        }
        let named = |(name, value): (String, Scalar)| match value.to_string() {
            column if column == name => column,
            // Under the column's name, it would stand for the column in `ORDER BY`.
            value if name == "time" || field::is_column(&name) && names.is_parsed(&name) => {
                format!("{value} AS {}", identifier(&format!("parsed_{name}")))
            }
            value => format!("{value} AS {}", identifier(&name)),
        };
        let columns = match fields.is_none() && names.parsed.is_empty() {
            true => vec!["*".to_owned()],
            false => self.shown().into_iter().map(named).unique().collect(),
        };
        let mut keys = Vec::from_iter(order.iter().map(SortForm::sql));
        keys.push("time DESC".to_owned());
        // As in a page. Logs of one time need no such keys, since SQL too keeps them as they were sent.
        match (self.signal, limit, fields) {
            (Signal::Logs, ..) | (_, None, _) => {}
            (.., Some(_)) => keys.extend((1..=columns.len()).map(|it| it.to_string())),
            (.., None) => keys.extend(
                field::columns(self.signal)
                    .iter()
                    .map(|it| it.name().into()),
            ),
        }
        let (columns, keys, limit) = (columns.join(", "), keys.join(", "), limit.unwrap_or(100));
        format!("SELECT {columns} FROM {matches} ORDER BY {keys} LIMIT {limit}")
    }

    /// The SQL that `show` makes of it, with each relation as a subquery of the spans in `reach`, in place of
    /// a list of ids.
    pub fn with_subqueries(&self, reach: TimeRange, show: impl Fn(&Self) -> String) -> String {
        let pipeline =
            |answers: &[_]| Pipeline::new(self.signal, &self.statement, &self.added, answers);
        let pipeline = |answers: &[_]| pipeline(answers).expect("answers cannot make a mistake");
        let (mut stand_ins, mut subqueries) = (Vec::new(), Vec::new());
        while let Some(relation) = pipeline(&stand_ins).unresolved {
            // No search has this test, since an id is hexadecimal.
            let number = stand_ins.len() + 1;
            stand_ins.push(Predicate::equals(
                Fixed::TraceId,
                format!("relation {number}"),
            ));
            subqueries.push(relation.sql(reach, number));
        }
        let mut search = self.clone();
        search.pipeline.predicate = pipeline(&stand_ins).predicate;
        // An outer relation comes later, and has the stand-ins of its inner ones.
        let replacements = stand_ins.iter().zip(subqueries).rev();
        replacements.fold(show(&search), |sql, (old, new)| {
            sql.replace(&old.to_string(), &new)
        })
    }

    /// The time of the newest row that may match.
    pub fn newest_time(&self, times: TimeRange) -> ScanRequest {
        self.request(times, Output::Rows(vec![Fixed::Time.into()]))
            .ordered_by([SortKey::descending(0)])
            .limited_to(1)
    }

    /// For a `stats` step that has learnt from the rows how to measure them.
    pub fn replace_stats(&mut self, stats: Stats) {
        self.pipeline.stats = Some(stats);
    }

    /// The groups of its [`Self::stats`]. `steps` are for a `time()` that names no length.
    pub fn groups(&self, stats: &Stats, times: TimeRange, steps: Steps) -> ScanRequest {
        stats.bounded(self.request(times, stats.output(steps)))
    }

    /// What the step [may need](Stats::needs_totals) to know of all the matches.
    pub fn totals(&self, stats: &Stats, times: TimeRange) -> ScanRequest {
        self.request(times, stats.totals_output())
    }

    /// How many rows of each of its groups pass one of its [conditions](Stats::conditions).
    pub fn groups_passing(
        &self,
        stats: &Stats,
        times: TimeRange,
        steps: Steps,
        condition: &Predicate,
    ) -> ScanRequest {
        let mut request = self.request(times, stats.counting_output(steps));
        request.predicate = Predicate::all([request.predicate, condition.clone()]);
        request
    }

    /// The first rows in the one order that cursors rely on, and the name and place of each column
    /// that is to be shown. `time` is the first column.
    pub fn page(
        &self,
        times: TimeRange,
        order: Order,
        limit: usize,
    ) -> (ScanRequest, Vec<(String, usize)>) {
        let shown = self.shown();
        let mut columns = vec![Scalar::from(Fixed::Time)];
        let mut place_of = |value: Scalar| {
            columns
                .iter()
                .position(|it| *it == value)
                .unwrap_or_else(|| {
                    columns.push(value);
                    columns.len() - 1
                })
        };
        let shown = shown
            .into_iter()
            .map(|(name, value)| (name, place_of(value)))
            .collect();
        let forms = self.pipeline.order.iter();
        let mut keys = Vec::from_iter(forms.flat_map(|it| it.scan_keys(&mut place_of)));
        let as_written: &[Fixed] = match self.signal {
            Signal::Logs => &[Fixed::Time, Fixed::Arrival, Fixed::Place],
            Signal::Spans => &[Fixed::Time],
        };
        // Equal times run the way that times do, which a `sort` may have said.
        let by_time = keys.iter().find(|key| key.column == 0);
        let descending = by_time.map_or(order == Order::Newest, |key| key.descending);
        keys.extend(
            as_written
                .iter()
                .map(|&column| SortKey::new(place_of(column.into()), descending)),
        );
        keys.extend((1..columns.len()).map(SortKey::ascending));
        let keys = keys.into_iter().unique_by(|key| key.column);
        (
            self.request(times, Output::Rows(columns))
                .ordered_by(keys)
                .limited_to(limit),
            shown,
        )
    }

    /// A masked text, a step's start, a level or status, and a count. With a list of patterns, the text
    /// is the first of those that it matches, or NULL.
    pub fn patterns(
        &self,
        times: TimeRange,
        steps: Steps,
        among: Option<&[String]>,
    ) -> ScanRequest {
        let mut request = self.histogram(times, steps);
        if let Output::Groups { keys, .. } = &mut request.output {
            keys.insert(
                0,
                match among {
                    Some(all) => self.first_pattern(all),
                    None => self.masked(),
                },
            );
        }
        request
    }

    /// As [`Self::patterns`] without a list, for the rows that match none of the `listed`.
    pub fn other_patterns(&self, times: TimeRange, steps: Steps, listed: &[String]) -> ScanRequest {
        let mut request = self.patterns(times, steps, None);
        let is_listed = Predicate::Exists(self.first_pattern(listed));
        request.predicate =
            Predicate::all([request.predicate, Predicate::NotTrue(is_listed.into())]);
        request
    }

    fn first_pattern(&self, among: &[String]) -> Scalar {
        (self.masked()).extract(Extraction::FirstPattern(among.join(LINE_BREAK)))
    }

    /// The time and the masked text of each row, or only of each error, newest first.
    pub fn last_patterns(&self, times: TimeRange, of_errors: bool) -> ScanRequest {
        let mut request =
            self.request(times, Output::Rows(vec![Fixed::Time.into(), self.masked()]));
        if of_errors {
            let errors = ["ERROR", "FATAL"].map(Literal::from).into();
            let is_error = Predicate::In(Fixed::severity(self.signal).into(), errors);
            request.predicate = Predicate::all([request.predicate, is_error]);
        }
        request.ordered_by([SortKey::descending(0), SortKey::ascending(1)])
    }

    fn masked(&self) -> Scalar {
        Scalar::from(text_column(self.signal)).extract(Extraction::Pattern)
    }

    /// The newest rows of a `share` of all. A hash picks that share, so that the same search gets
    /// the same sample.
    pub fn sample(&self, times: TimeRange, share: f64, limit: usize) -> ScanRequest {
        let mut request = self.request(times, Output::Rows(self.sampled_columns()));
        if share < 1.0 {
            let own = if self.signal == Signal::Logs {
                Fixed::Body
            } else {
                Fixed::SpanId
            };
            let by = [Fixed::Time, Fixed::Host, own].map(Scalar::from).into();
            let below = (share * f64::from(u32::MAX)) as u32;
            request.predicate =
                Predicate::all([request.predicate, Predicate::Sampled { by, below }]);
        }
        // Rows may share a time, and which of them the limit keeps must not depend on the files.
        let ties = (1..self.sampled_columns().len()).map(SortKey::ascending);
        request
            .ordered_by([SortKey::descending(0)].into_iter().chain(ties))
            .limited_to(limit)
    }

    /// Each value of `key`, and its count.
    pub fn counts_by(&self, times: TimeRange, key: Scalar) -> ScanRequest {
        let output = Output::Groups {
            keys: vec![key],
            measures: vec![Measure::CountRows],
        };
        self.request(times, output)
    }

    /// A service, and how many of its matches pass `test` too.
    pub fn counts_by_service(&self, times: TimeRange, test: Predicate) -> ScanRequest {
        let mut request = self.counts_by(times, Fixed::Service.into());
        request.predicate = Predicate::all([request.predicate, test]);
        request
    }

    /// A service and its count, busiest first. They are the stored ones, whatever a step parses.
    pub fn busiest_services(&self, times: TimeRange, limit: usize) -> ScanRequest {
        self.counts_by(times, Fixed::Service.into())
            .ordered_by([SortKey::descending(1), SortKey::ascending(0)])
            .limited_to(limit)
    }

    /// A step's start, a level or status, and a count.
    pub fn histogram(&self, times: TimeRange, steps: Steps) -> ScanRequest {
        let step = Scalar::TimeBucket {
            width: steps.length,
            origin: 0,
        };
        let keys = vec![step, Fixed::severity(self.signal).into()];
        self.request(
            times,
            Output::Groups {
                keys,
                measures: vec![Measure::CountRows],
            },
        )
    }

    /// A value and its count, commonest first. `field` is a name as it is typed in a query.
    ///
    /// If the field may be a list, a column between those two says whether the value is one.
    /// Such values come before all others, whatever the `prefix`: see [`crate::count_members`].
    pub fn values(&self, times: TimeRange, field: &str, prefix: &str, limit: usize) -> ScanRequest {
        let name = match parse(field).map(|statement| statement.filter) {
            Ok(Query::Term(Term {
                field: None,
                form: Form::Quoted,
                value,
                ..
            })) => value,
            _ => field.to_owned(),
        };
        // Where parsed fields hide nothing, a map's key or a column is what a filter would test.
        let stored = field::Names::new(self.signal);
        let names = match (stored.field(&name), self.pipeline.names.field(&name)) {
            (Field::Attribute(_) | Field::Resource(_), _) | (_, Field::Shadowed(..))
                if self.qualifies_parsed =>
            {
                &stored
            }
            _ => &self.pipeline.names,
        };
        let value = match names.value(&name) {
            time if time.is(Fixed::Time) => names.value("attributes.time"),
            _ => names.field(&name).all_values(),
        };
        let starts_so = || Pattern::LikeInAnyCase(like([prefix, ""]));
        let may_be_list = names.field(&name).may_be_list();
        let is_list = may_be_list.then(|| {
            Predicate::all([
                Predicate::Matches(value.clone(), Pattern::Like("[%".into())),
                Predicate::HasMember(Members::new(value.clone(), ""), MemberTest::Exists),
                names.field(&name).opens_lists(),
            ])
        });
        let wanted = match value.clone() {
            value if prefix.is_empty() => Predicate::Exists(value),
            value if value.is(Fixed::Duration) => {
                Predicate::Matches(Scalar::Text(value.into()), starts_so())
            }
            value => Predicate::any(
                [Predicate::Matches(value, starts_so())]
                    .into_iter()
                    .chain(is_list.clone()),
            ),
        };
        let keys = Vec::from_iter(
            [value]
                .into_iter()
                .chain(is_list.map(|it| Scalar::Test(it.into()))),
        );
        let order = (1..=keys.len()).map(SortKey::descending);
        let output = Output::Groups {
            keys,
            measures: vec![Measure::CountRows],
        };
        ScanRequest::new(
            self.signal,
            times,
            Predicate::all([self.predicate().clone(), wanted]),
            output,
        )
        .ordered_by(order.chain([SortKey::ascending(0)]))
        .limited_to(limit)
    }

    /// Whether a row has this key only because its table has that minor column: no step has named it.
    pub fn is_minor(&self, key: &str) -> bool {
        let Pipeline { fields, names, .. } = &self.pipeline;
        fields.is_none()
            && (self.qualifies_parsed || !names.is_parsed(key))
            && field::minor_column(self.signal, key).is_some()
    }

    /// The name and the value of each column that a row shows after its steps.
    fn shown(&self) -> Vec<(String, Scalar)> {
        self.pipeline.fields.clone().unwrap_or_else(|| {
            let names = &self.pipeline.names;
            let stored = self.columns().into_iter().map(|it| (it.to_string(), it));
            if self.qualifies_parsed {
                let parsed = names.parsed.iter();
                let parsed = parsed.map(|(name, value)| (format!("parsed.{name}"), value.clone()));
                return stored.chain(parsed).collect();
            }
            let stored = stored.filter(|(name, _)| !names.is_parsed(name));
            stored.chain(names.parsed.clone()).collect()
        })
    }

    /// Of a row that is shown: all that SQL has.
    fn columns(&self) -> Vec<Scalar> {
        let minor = field::minor_columns(self.signal);
        self.main_columns().into_iter().chain(minor).collect()
    }

    /// Those whose values may tell rows apart in a way that interests somebody.
    fn sampled_columns(&self) -> Vec<Scalar> {
        use Fixed::*;
        let is_telling = |it: &Scalar| {
            [EventName, StatusMessage, ScopeName, Events, Links]
                .iter()
                .any(|&column| it.is(column))
        };
        let minor = field::minor_columns(self.signal).filter(is_telling);
        self.main_columns().into_iter().chain(minor).collect()
    }

    /// `time`, the main columns, and the two maps.
    fn main_columns(&self) -> Vec<Scalar> {
        let main = [&[Fixed::Time], field::columns(self.signal)]
            .concat()
            .into_iter()
            .map(Column::Fixed);
        let maps = [AttributeMap::Attributes, AttributeMap::Resource].map(Column::Whole);
        main.chain(maps).map(Scalar::Column).collect()
    }
}

/// Whether it reads only these columns, and looks for no member or subnet in them.
fn is_plain_test(test: &Predicate, columns: &[Fixed]) -> bool {
    match test {
        Predicate::And(parts) | Predicate::Or(parts) => {
            parts.iter().all(|it| is_plain_test(it, columns))
        }
        Predicate::Not(part) | Predicate::NotTrue(part) => is_plain_test(part, columns),
        Predicate::HasMember(..) | Predicate::Matches(_, Pattern::Subnet(_)) => false,
        _ => (test.columns()).all(|it| matches!(it, Column::Fixed(it) if columns.contains(&it))),
    }
}

/// Whether it compares any such value with a constant.
fn compares(test: &Predicate, is_such: &impl Fn(&Scalar) -> bool) -> bool {
    match test {
        Predicate::And(parts) | Predicate::Or(parts) => {
            parts.iter().any(|it| compares(it, is_such))
        }
        Predicate::Not(part) | Predicate::NotTrue(part) => compares(part, is_such),
        Predicate::Compare(value, ..) => is_such(value),
        _ => false,
    }
}

fn compares_or_enters_json(test: &Predicate) -> bool {
    match test {
        Predicate::And(parts) | Predicate::Or(parts) => parts.iter().any(compares_or_enters_json),
        Predicate::Not(part) | Predicate::NotTrue(part) => compares_or_enters_json(part),
        Predicate::HasMember(members, test) => members.map().is_none() || test.bounds().is_some(),
        _ => false,
    }
}

fn looks_for_an_id(query: &Query) -> bool {
    match query {
        Query::All(parts) | Query::Any(parts) => parts.iter().any(looks_for_an_id),
        Query::Related(_, spans) => looks_for_an_id(spans),
        Query::Not(_) => false,
        Query::Term(term) => match term.field.as_deref() {
            Some("service" | "host") => false,
            Some("trace_id" | "span_id" | "parent_span_id") => term.value != "*",
            _ => looks_like_id(&term.value),
        },
    }
}
