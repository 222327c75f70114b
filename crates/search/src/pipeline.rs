//! Folds a filter and its steps into what one scan can do.
//!
//! No step is an operator of its own. `parse` only gives names to values that the scan can work out
//! from a row, `where` joins the filter, and `stats` becomes the scan's groups and measures. So a
//! query with steps is pruned, shared among nodes and answered from rollups like any other. Only
//! the steps after `stats` are left, and `stats.rs` applies those to the groups.

use stratum_model::Signal;
use stratum_plan::{Extraction, Predicate, Scalar};

use crate::{
    compile::{Compiler, PossibleList},
    field::Names,
    mistake::{Mistake, Result},
    order::SortForm,
    parsed,
    relation::Relation,
    stats::Stats,
    syntax::{Name, Statement, StepKind},
};

/// A whole query, with its names looked up.
#[derive(Clone, Debug)]
pub(crate) struct Pipeline {
    /// With every field that a `parse` has made.
    pub names: Names,
    pub predicate: Predicate,
    /// The first `in_trace:` or `under:` that has no answer yet.
    pub unresolved: Option<Relation>,
    pub negates_a_relation: bool,
    /// Those of the text, and then those of the added filters.
    pub possible_lists: [Vec<PossibleList>; 2],
    /// Of the rows. If empty, they are by time.
    pub order: Vec<SortForm>,
    pub limit: Option<usize>,
    /// What a row shows, if not the usual.
    pub fields: Option<Vec<(String, Scalar)>>,
    pub stats: Option<Stats>,
}

impl Pipeline {
    /// `answers` stand for the first relations, inner ones first. The `added` filters are those of
    /// [`crate::Search::filtered`].
    pub fn new(
        signal: Signal,
        Statement { filter, steps, .. }: &Statement,
        added: &[Statement],
        answers: &[Predicate],
    ) -> Result<Self> {
        let (mut names, mut compiler) = (Names::new(signal), Compiler::new(answers));
        let mut filters = vec![compiler.filter(&names, filter)?];
        let (mut order, mut limit, mut fields, mut stats) = (Vec::new(), None, None, None::<Stats>);
        for step in steps {
            if let Some(stats) = &mut stats {
                stats.then(step)?;
                continue;
            }
            let needs_all_rows = matches!(
                step.kind,
                StepKind::Where(_) | StepKind::Stats { .. } | StepKind::Sort(_)
            );
            if needs_all_rows && limit.is_some() {
                return Err(Mistake::new(
                    step.at.clone(),
                    "this step must come before `limit`",
                ));
            }
            match &step.kind {
                StepKind::ParseJson => names.parse_any(Extraction::Json),
                StepKind::ParseLogfmt => names.parse_any(Extraction::Logfmt),
                StepKind::ParseRegex(regex) => names.parse(parsed::of_regex(regex)?),
                StepKind::ParsePattern(pattern, fields) => {
                    names.parse(parsed::of_pattern(pattern, fields)?)
                }
                StepKind::Where(filter) => filters.push(compiler.filter(&names, filter)?),
                StepKind::Stats { measures, groups } => {
                    stats = Some(Stats::new(&names, &mut compiler, measures, groups)?)
                }
                StepKind::Sort(keys) => {
                    order = keys
                        .iter()
                        .flat_map(|(Name { text, .. }, descends)| {
                            SortForm::all_of(names.shown_value(text), names.unit(text), *descends)
                        })
                        .collect();
                }
                StepKind::Limit(rows) => limit = Some(limit.unwrap_or(usize::MAX).min(*rows)),
                StepKind::Fields(shown) => {
                    fields = Some(
                        shown
                            .iter()
                            .map(|it| (it.text.clone(), names.shown_value(&it.text)))
                            .collect(),
                    );
                }
            }
        }
        let typed_lists = std::mem::take(&mut compiler.possible_lists);
        compiler.trusts_quotes = true;
        for Statement { filter, steps, .. } in added {
            filters.push(compiler.filter(&Names::new(signal), filter)?);
            for step in steps {
                let StepKind::Where(filter) = &step.kind else {
                    let message = "a filter can have no step but `where`";
                    return Err(Mistake::new(step.at.clone(), message));
                };
                filters.push(compiler.filter(&names, filter)?);
            }
        }
        Ok(Self {
            names,
            predicate: Predicate::all(filters),
            unresolved: compiler.unresolved,
            negates_a_relation: compiler.negates_a_relation,
            possible_lists: [typed_lists, compiler.possible_lists],
            order,
            limit,
            fields,
            stats,
        })
    }
}
