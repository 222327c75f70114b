//! Adds up one service's rows into its lists of shapes.
//!
//! The list in full detail is made from the rows. Each other is made from a more detailed one, by
//! forgetting a dimension and adding up again. Rows that nothing would be added to are kept once,
//! as sparse counts: those of a rare template, and those of ten seconds that have few.

use std::collections::{HashMap, HashSet};

use ahash::RandomState;
use stratum_model::Signal;

use super::{
    draft::{Count, Draft, add_up},
    fields::{Kept, Pair},
    service::{RowCode, ServiceRows},
    worth,
};
use crate::{
    Detail, DurationBucket, List, Resolution,
    interner::{Interner, ranks},
    key,
    resolution::Level,
    table::Cell,
};

/// How many rows have each template, by severity and tick, in the order of the templates.
pub(super) struct TemplateCount {
    pub template: u32,
    pub severity: u8,
    pub tick: u16,
    pub rows: i64,
}

pub(super) fn add(
    signal: Signal,
    name: &str,
    service: &ServiceRows,
    kept: &[Kept],
    resolutions: &[Resolution],
    draft: &mut Draft,
) -> Vec<TemplateCount> {
    let [omitted, no_tail] = [key::OMITTED, key::NO_TEMPLATE].map(|tail| draft.add_tail(tail, &[]));
    let has_content = worth::has_templates_worth_keeping(service);
    let order = if has_content {
        service.templates.sorted()
    } else {
        Vec::from_iter(0..service.templates.len())
    };
    for &template in order.iter().filter(|_| has_content) {
        draft.add_tail(
            service.templates.get(template),
            service.stamps.get(template),
        );
    }
    let ranks = ranks(&order);
    let mut labels = Labels {
        service,
        kept,
        all: &mut draft.labels,
        bare: HashMap::default(),
        text: Vec::new(),
    };
    let streams = Vec::from_iter(service.streams.iter().map(|pairs| labels.of(None, pairs)));
    // A set of attributes nearly always comes with one severity, so only the last is remembered.
    let mut attributes = vec![None; service.attributes.len() as usize];
    let mut others = HashMap::with_hasher(RandomState::new());
    let count = |row: &RowCode| {
        let mut label = || {
            let new = || labels.of(Some(row.severity), service.attributes.get(row.attributes));
            *others
                .entry((row.attributes, row.severity))
                .or_insert_with(new)
        };
        let label = match attributes[row.attributes as usize] {
            Some((severity, label)) if severity == row.severity => label,
            _ => {
                attributes[row.attributes as usize]
                    .insert((row.severity, label()))
                    .1
            }
        };
        let tail = ranks
            .get(row.template as usize)
            .map_or(no_tail, |rank| no_tail + 1 + rank);
        (
            tail,
            Cell {
                labels: [label, streams[row.stream as usize]],
                bucket: row.bucket,
                period: row.tick,
                count: 1,
            },
        )
    };
    let mut full: Vec<Count> = service.rows.iter().map(count).collect();
    add_up(&mut full);

    let bare = labels.bare;
    let templates = match signal {
        Signal::Logs => count_templates(&full, &draft.labels, |tail| {
            order[(tail - no_tail - 1) as usize]
        }),
        Signal::Spans => Vec::new(),
    };
    let mut lists = Lists {
        signal,
        name,
        resolutions,
        rate: worth::rows_per_second(service.seconds()),
        streams: streams.iter().collect::<HashSet<_>>().len(),
        is_sparse: worth::sparse_ticks(&full),
        mark: (
            omitted,
            Cell {
                labels: full[0].1.labels,
                count: 1,
                ..Cell::default()
            },
        ),
        bare,
        draft,
    };
    let forget_content =
        |count: &mut Count| (count.0, count.1.bucket) = (no_tail, DurationBucket::default());
    lists.add_all(false, forget(&full, forget_content));
    if has_content {
        lists.add_all(true, full);
    } else {
        lists.omit_content();
    }
    templates
}

fn forget(counts: &[Count], change: impl Fn(&mut Count)) -> Vec<Count> {
    let mut counts = counts.to_vec();
    counts.iter_mut().for_each(change);
    add_up(&mut counts);
    counts
}

/// Adds one service's lists to the draft.
struct Lists<'a> {
    signal: Signal,
    name: &'a str,
    resolutions: &'a [Resolution],
    rate: f64,
    streams: usize,
    /// By tick, if it has rows.
    is_sparse: Vec<Option<bool>>,
    /// What marks a period as omitted, but for the period.
    mark: Count,
    /// For each label, the one with the same fields and all their values hidden.
    bare: HashMap<u32, u32, RandomState>,
    draft: &'a mut Draft,
}

impl Lists<'_> {
    /// `counts` have streams and attributes, and the content or not.
    fn add_all(&mut self, content: bool, counts: Vec<Count>) {
        let (mut sparse, mut dense) = (Vec::new(), Vec::new());
        for template in counts.chunk_by(|a, b| a.0 == b.0) {
            let rows: i64 = template.iter().map(|it| it.1.count).sum();
            let is_rare = content && self.signal == Signal::Logs && rows <= worth::RARE_MAX as i64;
            for &count in template {
                match is_rare || self.is_sparse[usize::from(count.1.period)] == Some(true) {
                    true => sparse.push(count),
                    false => dense.push(count),
                }
            }
        }
        let full = Detail {
            content,
            ..Detail::FULL
        };
        self.draft.add(
            List::Shapes(full),
            self.name.as_bytes(),
            [Level::Sparse],
            sparse,
        );

        let (signal, bare) = (self.signal, std::mem::take(&mut self.bare));
        let hide = |which: usize, counts: &[Count]| {
            forget(counts, |(_, cell)| {
                cell.labels[which] = bare[&cell.labels[which]]
            })
        };
        let shapes = hide(1, &dense);
        self.add(
            Detail {
                stream: false,
                ..full
            },
            &shapes,
            &shapes,
        );
        if full.kept(signal) == full {
            self.add(full, &dense, &shapes);
        }
        let by_stream_alone = Detail {
            attributes: false,
            ..full
        };
        if by_stream_alone.kept(signal) == by_stream_alone {
            self.add(by_stream_alone, &hide(0, &dense), &hide(0, &shapes));
        }
        self.bare = bare;
    }

    /// `shapes` are the same counts without their streams.
    fn add(&mut self, detail: Detail, counts: &[Count], shapes: &[Count]) {
        let streams = if detail.stream { self.streams } else { 1 };
        let is_small = |it: &Resolution| worth::is_list_small(shapes, streams, self.rate, *it);
        let (kept, left_out): (Vec<_>, Vec<_>) =
            self.resolutions.iter().copied().partition(is_small);
        // Sparse counts are never omitted, or a late row would spoil the period that it joins.
        self.write(detail, &left_out, &self.marks(|is_sparse| !is_sparse));
        self.write(detail, &kept, counts);
    }

    /// For logs whose templates are not kept at all.
    fn omit_content(&mut self) {
        for stream in [false, true] {
            self.write(
                Detail {
                    stream,
                    ..Detail::FULL
                },
                self.resolutions,
                &self.marks(|_| true),
            );
        }
    }

    fn marks(&self, is_omitted: impl Fn(bool) -> bool) -> Vec<Count> {
        let ticks = (0..)
            .zip(&self.is_sparse)
            .filter(|(_, it)| it.is_some_and(&is_omitted));
        ticks
            .map(|(period, _)| {
                (
                    self.mark.0,
                    Cell {
                        period,
                        ..self.mark.1
                    },
                )
            })
            .collect()
    }

    fn write(&mut self, detail: Detail, resolutions: &[Resolution], counts: &[Count]) {
        if !resolutions.is_empty() {
            let levels = resolutions.iter().copied().map(Level::At);
            self.draft.add(
                List::Shapes(detail),
                self.name.as_bytes(),
                levels,
                counts.iter().copied(),
            );
        }
    }
}

fn count_templates(
    shapes: &[Count],
    labels: &Interner<u8>,
    template: impl Fn(u32) -> u32,
) -> Vec<TemplateCount> {
    let by_severity = |&(tail, cell): &Count| {
        (
            tail,
            Cell {
                labels: [labels.get(cell.labels[0])[0].into(); 2],
                ..cell
            },
        )
    };
    let mut counts: Vec<_> = shapes.iter().map(by_severity).collect();
    add_up(&mut counts);
    let count = |(tail, cell): Count| TemplateCount {
        template: template(tail),
        severity: cell.labels[0] as u8,
        tick: cell.period,
        rows: cell.count,
    };
    counts.into_iter().map(count).collect()
}

/// Makes the labels of one service's shapes.
struct Labels<'a> {
    service: &'a ServiceRows,
    kept: &'a [Kept],
    all: &'a mut Interner<u8>,
    /// For each label, the one with the same fields and all their values hidden.
    bare: HashMap<u32, u32, RandomState>,
    text: Vec<u8>,
}

impl Labels<'_> {
    fn of(&mut self, severity: Option<u8>, pairs: &[Pair]) -> u32 {
        let mut pairs = pairs.to_vec();
        // In one order in every summary, so that merging finds them equal.
        pairs.sort_unstable_by_key(|pair| &self.service.fields[pair.field() as usize].field);
        let label = self.intern(severity, &pairs, true);
        if !self.bare.contains_key(&label) {
            let bare = self.intern(severity, &pairs, false);
            self.bare.insert(label, bare);
        }
        label
    }

    fn intern(&mut self, severity: Option<u8>, pairs: &[Pair], has_values: bool) -> u32 {
        self.text.clear();
        self.text.extend(severity);
        for pair in pairs {
            let field = &self.service.fields[pair.field() as usize];
            let is_shown = has_values && self.kept[pair.field() as usize] == Kept::InShapesToo;
            let value = pair
                .value()
                .filter(|_| is_shown)
                .map(|value| field.values.get(value));
            field.field.write(value, &mut self.text);
        }
        self.all.intern(&self.text)
    }
}
