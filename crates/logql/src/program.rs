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
use stratum_format::{AttributeMap, Column};

use crate::{
    entry::{Category, ERROR, ERROR_DETAILS, EXTRACTED, Entry},
    error::{Allowance, Check, Error, Result},
    pipeline::{Compiler, LabelTest, Run, Step},
    stored::{Cells, DETECTED_LEVEL},
    syntax::{Grouping, Stage},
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
    pub reads_line: bool,
}

impl Program {
    /// Refuses whatever in the task is malformed, too large or not supported.
    pub fn new(task: &Task, regexes: &RegexBudget) -> Result<Self> {
        let mut compiler = Compiler {
            regexes,
            names: BTreeSet::new(),
            reads_line: task.wanted == Wanted::Bytes,
        };
        let selector = task.selector.iter().map(|it| compiler.matcher(it));
        let selector = selector.try_collect()?;
        let steps = task.stages.iter().map(|it| compiler.stage(it));
        let steps = steps.try_collect()?;
        let shown = match &task.wanted {
            Wanted::Series(Grouping::By(names)) => Some(&names[..]),
            Wanted::Series(Grouping::Without(_)) | Wanted::Stream => None,
            Wanted::Nothing | Wanted::Unwrapped | Wanted::Bytes => Some(&[][..]),
        };
        let names = shown.map(|shown| {
            let names = compiler.names.iter().chain(shown).map(String::as_str);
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
            Wanted::Series(grouping) => object(&|name, _| {
                let is_spent = self.unwrapped.as_deref() == Some(name)
                    && matches!(grouping, Grouping::Without(_));
                grouping.keeps(name) && !is_spent || [ERROR, ERROR_DETAILS].contains(&name)
            }),
            Wanted::Stream => object(&|_, category| category == Category::Stream),
            Wanted::Unwrapped => format!("{:e}", entry.unwrapped),
            Wanted::Bytes => entry.line.len().to_string(),
        }
    }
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
