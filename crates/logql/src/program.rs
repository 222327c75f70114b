//! Runs a task over the columns of some rows.

use std::collections::{BTreeMap, BTreeSet};

use arrow::{
    array::{Array, ArrayRef, AsArray, StringViewArray, StringViewBuilder},
    buffer::OffsetBuffer,
    compute::cast,
    datatypes::DataType,
};
use itertools::Itertools;
use stratum_extract::RegexBudget;
use stratum_format::{AttributeMap, Column, Fixed};

use crate::{
    entry::{Category, ERROR, ERROR_DETAILS, EXTRACTED, Entry},
    error::{Allowance, Check, Error, Result},
    pipeline::{Compiler, LabelTest, Run, Step},
    stored::{Cells, DETECTED_LEVEL},
    syntax::{Filter, Grouping, Stage},
    task::{Task, Wanted},
};

/// A [`Task`] that is ready to run.
#[derive(Debug)]
pub struct Program {
    selector: Vec<LabelTest>,
    steps: Vec<Step>,
    wanted: Wanted,
    unwrapped: Option<String>,
    /// The labels that matter to what it gives. `None` if all do.
    pub names: Option<BTreeSet<String>>,
    /// Parsers stop once they have these. `None` if they read whole lines. See [`Needs::by`](crate::Needs::by).
    pub required: Option<BTreeSet<String>>,
    /// The derived labels that a series may have.
    named: BTreeSet<String>,
    pub reads_line: bool,
}

impl Program {
    /// Refuses whatever in the task is malformed, too large or not supported.
    pub fn new(task: &Task, regexes: &RegexBudget) -> Result<Self> {
        let mut compiler = Compiler {
            regexes,
            names: BTreeSet::new(),
            required: BTreeSet::new(),
            reads_line: task.wanted == Wanted::Bytes,
        };
        let selector = task.selector.iter().map(|it| compiler.matcher(it));
        let selector = selector.try_collect()?;
        let leading = task.stages.iter().take_while(|it| only_tests_texts(it));
        let mut steps: Vec<_> = leading.map(|it| compiler.stage(it)).try_collect()?;
        // No parser can give the labels that those have read.
        compiler.required.clear();
        for stage in &task.stages[steps.len()..] {
            steps.push(compiler.stage(stage)?);
        }
        let by = task.needs.by.iter().flatten();
        let required = task.needs.by.is_some().then(|| {
            let names = compiler.required.iter().chain(by.clone());
            let with_base = |name: &String| {
                let base = name.strip_suffix(EXTRACTED).unwrap_or(name);
                [name.clone(), base.to_owned()]
            };
            names.flat_map(with_base).collect()
        });
        let shown = match &task.wanted {
            Wanted::Series(Grouping::By(names)) => Some(&names[..]),
            Wanted::Series(Grouping::Without(_)) | Wanted::Stream => None,
            Wanted::Nothing | Wanted::Unwrapped | Wanted::Bytes => Some(&[][..]),
        };
        let names = shown.map(|shown| {
            let names = compiler
                .names
                .iter()
                .chain(shown)
                .chain(by.clone())
                .map(String::as_str);
            // Whether a label has the suffix depends on the one without.
            let bases =
                |name| std::iter::successors(Some(name), |it: &&str| it.strip_suffix(EXTRACTED));
            names.flat_map(bases).map(str::to_owned).collect()
        });
        Ok(Self {
            selector,
            steps,
            wanted: task.wanted.clone(),
            unwrapped: task.stages.iter().find_map(|stage| match stage {
                Stage::Unwrap(name, _) => Some(name.clone()),
                _ => None,
            }),
            names,
            required,
            named: task.needs.named.iter().cloned().collect(),
            reads_line: compiler.reads_line,
        })
    }

    /// What is wanted of each of so many `rows`, or NULL for one that does not pass. The `arrays` are the
    /// values of the `columns`, with ids as text.
    pub fn texts(
        &self,
        columns: &[Column],
        arrays: &[ArrayRef],
        rows: usize,
        check: Check,
    ) -> Result<StringViewArray> {
        let table = Table::new(columns, arrays)?;
        let mut texts = StringViewBuilder::with_capacity(rows);
        let (mut cells, mut last_cells, mut text) = (Cells::default(), Cells::default(), None);
        for row in 0..rows {
            table.read(row, &mut cells);
            // The rows of a stream lie together.
            if row == 0 || cells != last_cells {
                text = self.run(&cells, check)?.map(|it| self.text_of(&it));
                std::mem::swap(&mut cells, &mut last_cells);
            }
            texts.append_option(text.as_ref());
        }
        Ok(texts.finish())
    }

    /// Likewise, but it visits the number and the entry of each row that passes.
    pub fn for_each_entry(
        &self,
        columns: &[Column],
        arrays: &[ArrayRef],
        rows: usize,
        check: Check,
        mut visit: impl FnMut(usize, Entry),
    ) -> Result<()> {
        let (table, mut cells) = (Table::new(columns, arrays)?, Cells::default());
        for row in 0..rows {
            table.read(row, &mut cells);
            if let Some(entry) = self.run(&cells, check)? {
                visit(row, entry);
            }
        }
        Ok(())
    }

    fn run<'a>(&self, cells: &Cells<'a>, check: Check) -> Result<Option<Entry<'a>>> {
        let mut entry = cells.entry(self.names.as_ref());
        for test in &self.selector {
            let LabelTest::Text(name, ..) = test else {
                unreachable!("a selector has only matchers")
            };
            // A selector sees no metadata, but for the level.
            let is_hidden = name != DETECTED_LEVEL
                && (entry.labels.get(&**name)).is_some_and(|it| it.0 != Category::Stream);
            let holds = match is_hidden {
                true => test.holds(&mut Entry::default(), check)?,
                false => test.holds(&mut entry, check)?,
            };
            if !holds {
                return Ok(None);
            }
        }
        let mut run = Run {
            names: self.names.as_ref(),
            required: self.required.as_ref(),
            allowance: Allowance::of_row(),
            check,
        };
        check()?;
        for (number, step) in self.steps.iter().enumerate() {
            if number % 4 == 3 {
                check()?;
            }
            if !run.passes(step, &mut entry)? {
                return Ok(None);
            }
        }
        Ok(Some(entry))
    }

    fn text_of(&self, entry: &Entry) -> String {
        let object = |keeps: &dyn Fn(&str, Category) -> bool| {
            let labels = entry.labels.iter().filter(|it| keeps(it.0, it.1.0));
            let labels = BTreeMap::from_iter(labels.map(|(name, it)| (name, &it.1)));
            serde_json::to_string(&labels).expect("its keys are texts")
        };
        match &self.wanted {
            Wanted::Nothing => String::new(),
            Wanted::Series(grouping) => object(&|name, category| match (name, grouping) {
                (ERROR, _) => true,
                // Without their error they are a label only where Loki groups nothing.
                (ERROR_DETAILS, _) => {
                    entry.get(ERROR).is_some()
                        || *grouping == Grouping::EVERY_LABEL && self.unwrapped.is_none()
                }
                (_, Grouping::By(_)) => grouping.keeps(name),
                (_, Grouping::Without(_)) => {
                    grouping.keeps(name)
                        && self.unwrapped.as_deref() != Some(name)
                        && (category != Category::Derived || self.named.contains(name))
                }
            }),
            Wanted::Stream => object(&|_, category| category == Category::Stream),
            Wanted::Unwrapped => format!("{:e}", entry.unwrapped),
            Wanted::Bytes => entry.line.len().to_string(),
        }
    }
}

/// Whether it can neither set a label nor mark an error.
fn only_tests_texts(stage: &Stage) -> bool {
    fn has_no_amount(filter: &Filter) -> bool {
        match filter {
            Filter::All(parts) | Filter::Any(parts) => parts.iter().all(has_no_amount),
            Filter::Text(_) => true,
            Filter::Amount(..) => false,
        }
    }
    matches!(stage, Stage::Line(_)) || matches!(stage, Stage::Filter(it) if has_no_amount(it))
}

/// Some columns, as texts.
struct Table<'c>(Vec<Texts<'c>>);

enum Texts<'c> {
    Single(&'c Column, StringViewArray),
    /// Where each row's pairs begin, their keys and their values.
    Pairs(AttributeMap, OffsetBuffer<i32>, Box<[StringViewArray; 2]>),
}

impl<'c> Table<'c> {
    fn new(columns: &'c [Column], arrays: &[ArrayRef]) -> Result<Self> {
        let texts = |array: &ArrayRef| {
            let texts = cast(array, &DataType::Utf8View).map_err(Error::invalid);
            texts.map(|it| it.as_string_view().clone())
        };
        let read = |(column, array): (&'c Column, &ArrayRef)| {
            Ok(match column {
                Column::Whole(map) => {
                    let maps = array.as_map();
                    let pairs = [texts(maps.keys())?, texts(maps.values())?];
                    Texts::Pairs(*map, maps.offsets().clone(), pairs.into())
                }
                // It matters only whether there is one.
                Column::Fixed(Fixed::ObservedTime) => {
                    let rows = (0..array.len()).map(|row| array.is_valid(row).then_some(""));
                    Texts::Single(column, rows.collect())
                }
                _ => Texts::Single(column, texts(array)?),
            })
        };
        let all = columns.iter().zip_eq(arrays).map(read);
        all.collect::<Result<_>>().map(Self)
    }

    fn read<'a>(&'a self, row: usize, cells: &mut Cells<'a>) {
        cells.clear();
        for texts in &self.0 {
            match texts {
                Texts::Single(column, texts) if texts.is_valid(row) => {
                    cells.add(column, texts.value(row))
                }
                Texts::Single(..) => {}
                Texts::Pairs(map, offsets, pairs) => {
                    let [keys, values] = &**pairs;
                    for at in offsets[row] as usize..offsets[row + 1] as usize {
                        if values.is_valid(at) {
                            cells.add_pair(*map, keys.value(at), values.value(at));
                        }
                    }
                }
            }
        }
    }
}
