//! Decides how the logs of a selector and a pipeline are read: what a predicate can test, which stages are left,
//! and which columns those need.
//!
//! A name with `_` may stand for many keys: `k8s_pod_name` for `k8s.pod.name`, or for `k8s.pod-name`. Nothing lists
//! the keys that are stored. So one count first asks whether any selected row lacks the usual spellings. If none does,
//! the label is those columns, which summaries and indexes know. Otherwise the stages find it in the whole map.
//!
//! For a parser, or a series with every label, one more count asks whether any selected row came by another route than
//! Loki's. Only such a row can have derived labels, which take the whole map to tell, or have been a line of JSON that is
//! no longer stored.

use std::collections::BTreeSet;

use arrow::{array::AsArray, datatypes::Int64Type};
use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use stratum_logql::{
    ERROR, ERROR_DETAILS, Filter, Grouping, Program, Result, Stage, Task, Wanted,
    stored::{self, DETECTED_LEVEL, PUSHED_KEYS, PUSHED_LINE, SERVICE_NAME, has_one_spelling},
    unsupported,
};
use stratum_model::{Signal, TimeRange};
use stratum_plan::{
    AttributeMap, Column, Fixed, Measure, Output, Pattern, Predicate, RegexBudget, Scalar,
    ScanRequest,
};
use stratum_query::{QueryError, Scanner};

use crate::{
    predicates::{self, Source, accepts, attribute, columns_of, is_null, not_true},
    query::{Logs, is_parser},
};

/// Each is a scan. Further names are looked for in the whole map.
const COUNTS_MAX: usize = 8;

pub struct Reading<'a> {
    /// No row that fails it passes the pipeline.
    pub predicate: Predicate,
    /// What is left to be done for the rows that pass it.
    rest: Logs,
    /// The names that every selected row has in its stream, in a usual spelling.
    spelled: BTreeSet<String>,
    /// Those that it has there in any spelling.
    of_every_stream: BTreeSet<String>,
    /// Whether a selected row may have derived labels, and it matters which those are.
    tells_derived: bool,
    /// Whether `json` meets a body that may be only the message of a line of JSON.
    pub may_lack_json: bool,
    regexes: &'a RegexBudget,
}

/// A task, with what it takes to run it.
pub struct Work {
    task: Task,
    pub program: Program,
    pub columns: Vec<Column>,
}

impl<'a> Reading<'a> {
    /// For the rows of `times`, of which the query wants this.
    pub async fn find(
        scanner: &Scanner,
        (logs, wanted): (&Logs, Wanted),
        times: TimeRange,
        regexes: &'a RegexBudget,
    ) -> Result<Self, QueryError> {
        let counts = counts_of_other_spellings(logs, wanted.clone(), times, regexes)?;
        let is_spelled = async |(name, request)| {
            Ok::<_, QueryError>(counts_none(scanner, request).await?.then_some(name))
        };
        let spelled = try_join_all(counts.into_iter().map(is_spelled));
        let (spelled, (tells_derived, may_lack_json)) = try_join(
            spelled,
            find_unpushed(scanner, (logs, wanted), times, regexes),
        )
        .await?;
        Ok(Self {
            tells_derived,
            may_lack_json,
            ..Self::new(logs, spelled.into_iter().flatten().collect(), regexes)?
        })
    }

    pub fn new(logs: &Logs, spelled: BTreeSet<String>, regexes: &'a RegexBudget) -> Result<Self> {
        let mut reading = Self {
            predicate: Predicate::TRUE,
            rest: Logs {
                needs: logs.needs.clone(),
                ..Logs::default()
            },
            tells_derived: false,
            may_lack_json: false,
            of_every_stream: spelled.clone(),
            spelled,
            regexes,
        };
        (reading.of_every_stream).extend([SERVICE_NAME, DETECTED_LEVEL].map(String::from));
        let mut tests = Vec::new();
        for matcher in &logs.selector {
            if matcher.name.len() > stored::STREAM_KEY_BYTES_MAX {
                return Err(unsupported("a selector with a name of over 255 bytes"));
            }
            let sources = Source::of_stream(&matcher.name);
            let test = predicates::of_matcher(matcher, &sources, regexes)?;
            if reading.has_known_keys(&matcher.name) {
                tests.push(test);
            } else {
                tests.push(Predicate::any([test, predicates::lacks(&sources)]));
                reading.rest.selector.push(matcher.clone());
            }
            if !accepts(matcher, "", regexes)? {
                reading.of_every_stream.insert(matcher.name.clone());
            }
        }
        for stage in &logs.stages {
            let earlier = &reading.rest.stages;
            let test = match stage {
                Stage::Line(filter)
                    if !earlier.iter().any(|it| matches!(it, Stage::LineFormat(_))) =>
                {
                    Some(predicates::of_line_filter(filter, regexes)?)
                }
                Stage::Filter(filter) if earlier.is_empty() => reading.of_filter(filter)?,
                _ => None,
            };
            match test {
                Some(test) => tests.push(test),
                None => reading.rest.stages.push(stage.clone()),
            }
        }
        reading.predicate = Predicate::all(tests);
        Ok(reading)
    }

    /// Whether the predicate may pass rows that the rest drops.
    pub fn has_further_tests(&self) -> bool {
        let is_test = |it: &Stage| matches!(it, Stage::Line(_) | Stage::Filter(_));
        !self.rest.selector.is_empty() || self.rest.stages.iter().any(is_test)
    }

    /// The rest of the pipeline.
    pub fn work(&self, wanted: Wanted) -> Result<Work> {
        let mut task = Task {
            selector: Vec::new(),
            ..self.rest.task(wanted)
        };
        let beyond_selector = Program::new(&task, self.regexes)?.names;
        task.selector.clone_from(&self.rest.selector);
        let program = Program::new(&task, self.regexes)?;

        let whole = |map| Scalar::Column(Column::Whole(map));
        let of_any_stream = || {
            let resource = whole(AttributeMap::Resource);
            [resource, attribute(PUSHED_KEYS)]
        };
        let of_any_metadata = || {
            let provenance = stored::PROVENANCE_COLUMNS
                .into_iter()
                .filter(|_| self.tells_derived);
            let fixed = stored::METADATA_COLUMNS.into_iter().chain(provenance);
            fixed
                .map(Scalar::from)
                .chain([whole(AttributeMap::Attributes)])
        };
        let mut columns = Vec::new();
        for name in program.names.iter().flatten().filter(|it| !is_error(it)) {
            match self.has_known_keys(name) {
                true => columns.extend(columns_of(&Source::of_stream(name))),
                false => columns.extend(of_any_stream()),
            }
            let may_be_metadata = beyond_selector.iter().any(|it| it.contains(name))
                && !self.of_every_stream.contains(name);
            match has_one_spelling(name) && !self.tells_derived {
                _ if !may_be_metadata => {}
                true => columns.extend(columns_of(&Source::of_metadata(name))),
                false => columns.extend(of_any_metadata()),
            }
        }
        if program.names.is_none() {
            columns.extend(of_any_stream().into_iter().chain([Fixed::Service.into()]));
            if task.wanted != Wanted::Stream || !task.stages.is_empty() {
                columns.extend(of_any_metadata().chain([Fixed::Level.into()]));
            }
        }
        if program.reads_line {
            columns.extend([Fixed::Body.into(), attribute(PUSHED_LINE)]);
        }
        let columns = Vec::from_iter(columns.iter().flat_map(Scalar::columns).unique());
        let is_in_a_map = |column: &&Column| match column {
            Column::Attribute(map, _) => columns.contains(&Column::Whole(*map)),
            Column::Fixed(Fixed::Host) => columns.contains(&Column::Whole(AttributeMap::Resource)),
            _ => false,
        };
        Ok(Work {
            task,
            program,
            columns: columns
                .iter()
                .filter(|it| !is_in_a_map(it))
                .cloned()
                .collect(),
        })
    }

    fn has_known_keys(&self, name: &str) -> bool {
        has_one_spelling(name) || self.spelled.contains(name)
    }

    /// For a filter that no other stage precedes. `None` if no predicate says the same.
    fn of_filter(&self, filter: &Filter) -> Result<Option<Predicate>> {
        let each = |parts: &[Filter]| -> Result<Option<Vec<_>>> {
            parts.iter().map(|it| self.of_filter(it)).collect()
        };
        Ok(match filter {
            Filter::All(parts) => each(parts)?.map(Predicate::all),
            Filter::Any(parts) => each(parts)?.map(Predicate::any),
            Filter::Text(matcher) if is_error(&matcher.name) => {
                let passes = accepts(matcher, "", self.regexes)?;
                Some(if passes {
                    Predicate::TRUE
                } else {
                    Predicate::FALSE
                })
            }
            Filter::Text(matcher) if self.has_known_keys(&matcher.name) => {
                let mut sources = Source::of_stream(&matcher.name);
                if !self.of_every_stream.contains(&matcher.name) {
                    sources.extend(Source::of_metadata(&matcher.name));
                }
                Some(predicates::of_matcher(matcher, &sources, self.regexes)?)
            }
            Filter::Text(_) | Filter::Amount(..) => None,
        })
    }
}

impl Work {
    /// Whether it reads only labels that are columns. Rows are then grouped by those, as a search would group them,
    /// and it is run once for each group.
    pub fn reads_only_labels(&self) -> bool {
        !self.program.reads_line && !(self.columns.iter()).any(|it| matches!(it, Column::Whole(_)))
    }

    /// Whether summaries have all that it reads: labels that are columns, and the resource.
    pub fn suits_summaries(&self) -> bool {
        !self.program.reads_line
            && !(self.columns).contains(&Column::Whole(AttributeMap::Attributes))
    }

    /// For a scan to run on each row.
    pub fn scalar(&self) -> Scalar {
        // A scalar must read something.
        let service = self.columns.is_empty().then_some(Fixed::Service.into());
        Scalar::Stages(self.task.encode(), self.scalars().chain(service).collect())
    }

    pub fn scalars(&self) -> impl Iterator<Item = Scalar> {
        self.columns.iter().cloned().map(Scalar::Column)
    }
}

/// For each name that a predicate or a grouping could use: the selected rows that lack its usual spellings.
pub fn counts_of_other_spellings(
    logs: &Logs,
    wanted: Wanted,
    times: TimeRange,
    regexes: &RegexBudget,
) -> Result<Vec<(String, ScanRequest)>> {
    let task = Task {
        selector: Vec::new(),
        ..logs.task(wanted)
    };
    let later = match logs.stages.iter().any(is_parser) {
        true => None,
        false => Program::new(&task, regexes)?.names,
    };
    let names = logs.selector.iter().map(|it| it.name.clone());
    let names = names.chain(later.into_iter().flatten()).unique();
    let selected = selected_by(logs, regexes)?;
    let count = |name: String| {
        let lacks = predicates::lacks(&Source::of_stream(&name));
        (
            name,
            count_of(Predicate::all([selected.clone(), lacks]), times),
        )
    };
    let names = names.filter(|it| !has_one_spelling(it)).take(COUNTS_MAX);
    Ok(names.map(count).collect())
}

/// The values of [`Reading::tells_derived`] and [`Reading::may_lack_json`].
async fn find_unpushed(
    scanner: &Scanner,
    (logs, wanted): (&Logs, Wanted),
    times: TimeRange,
    regexes: &RegexBudget,
) -> Result<(bool, bool), QueryError> {
    if !logs.stages.iter().any(is_parser) && !matches!(wanted, Wanted::Series(Grouping::Without(_)))
    {
        return Ok((false, false));
    }
    let unpushed = Predicate::all([selected_by(logs, regexes)?, is_null(attribute(PUSHED_KEYS))]);
    if counts_none(scanner, count_of(unpushed.clone(), times)).await? {
        return Ok((false, false));
    }
    let mut of_stored_line =
        (logs.stages.iter()).take_while(|it| !matches!(it, Stage::LineFormat(_)));
    if !of_stored_line.any(|it| matches!(it, Stage::Json(_))) {
        return Ok((true, false));
    }
    let is_object = Predicate::Matches(Fixed::Body.into(), Pattern::Like("{%".into()));
    let predicate = Predicate::all([unpushed, not_true(is_object)]);
    let first = ScanRequest::new(
        Signal::Logs,
        times,
        predicate,
        Output::Rows(vec![Fixed::Time.into()]),
    );
    let found = scanner.answer(first.limited_to(1)).await?.batches;
    Ok((true, found.iter().any(|it| it.num_rows() > 0)))
}

/// Every row that the selector passes, and perhaps others.
fn selected_by(logs: &Logs, regexes: &RegexBudget) -> Result<Predicate> {
    let selector = Logs {
        selector: logs.selector.clone(),
        ..Logs::default()
    };
    Ok(Reading::new(&selector, BTreeSet::new(), regexes)?.predicate)
}

fn count_of(predicate: Predicate, times: TimeRange) -> ScanRequest {
    let output = Output::Groups {
        keys: Vec::new(),
        measures: vec![Measure::CountRows],
    };
    ScanRequest::new(Signal::Logs, times, predicate, output)
}

async fn counts_none(scanner: &Scanner, count: ScanRequest) -> Result<bool, QueryError> {
    let counts = scanner.answer(count).await?.batches;
    let mut counts = (counts.iter()).flat_map(|it| it.column(0).as_primitive::<Int64Type>());
    Ok(counts.all(|it| it == Some(0)))
}

/// Only stages set these.
fn is_error(name: &str) -> bool {
    [ERROR, ERROR_DETAILS].contains(&name)
}

/// For work on the node that was asked. It unwinds once the request has ended, or holds too much.
pub fn checkpoint() -> Result<()> {
    stratum_memory::checkpoint();
    Ok(())
}
