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
    let forget = |mut counts: Vec<Count>, change: &dyn Fn(&mut Count)| {
        counts.iter_mut().for_each(change);
        add_up(&mut counts);
        counts
    };
    let content =
        |count: &mut Count| (count.0, count.1.bucket) = (no_tail, DurationBucket::default());
    let label =
        |which: usize, count: &mut Count| count.1.labels[which] = bare[&count.1.labels[which]];
    let (any_label, is_sparse) = (full[0].1.labels, worth::sparse_ticks(&full));
    // Sparse counts are never omitted by themselves, or a late row would spoil the period that it joins.
    let marks = |even_sparse: bool| {
        let ticks = (0..)
            .zip(&is_sparse)
            .filter(|(_, it)| it.is_some_and(|is_sparse| even_sparse || !is_sparse));
        Vec::from_iter(ticks.map(|(period, _)| {
            (
                omitted,
                Cell {
                    labels: any_label,
                    period,
                    count: 1,
                    ..Cell::default()
                },
            )
        }))
    };
    let (rate, streams) = (
        worth::rows_per_second(service.seconds()),
        streams.iter().collect::<HashSet<_>>().len(),
    );

    let mut lists = vec![(false, forget(full.clone(), &content))];
    lists.push((true, if has_content { full } else { Vec::new() }));
    for (content, mut counts) in lists {
        let (mut sparse, marks) = (Vec::new(), marks(content && !has_content));
        let is_rare = |template: &[Count]| {
            content
                && signal == Signal::Logs
                && template.iter().map(|it| it.1.count).sum::<i64>() <= worth::RARE_MAX as i64
        };
        for template in std::mem::take(&mut counts).chunk_by(|a, b| a.0 == b.0) {
            let is_rare = is_rare(template);
            for &count in template {
                if is_rare || is_sparse[usize::from(count.1.period)] == Some(true) {
                    &mut sparse
                } else {
                    &mut counts
                }
                .push(count);
            }
        }
        draft.add(
            List::Shapes(Detail {
                content,
                ..Detail::FULL
            }),
            name.as_bytes(),
            [Level::Sparse],
            sparse,
        );
        let without_stream = forget(counts.clone(), &|count| label(1, count));
        let by_stream = Detail {
            content,
            ..Detail::FULL
        }
        .kept(signal);
        let mut shapes = without_stream.clone();
        if !by_stream.attributes {
            (counts, shapes) = (
                forget(counts, &|count| label(0, count)),
                forget(shapes, &|count| label(0, count)),
            );
        }
        let whole = Detail {
            stream: false,
            attributes: true,
            content,
        };
        for (detail, counts, shapes, streams) in [
            (by_stream, &counts, &shapes, streams),
            (whole, &without_stream, &without_stream, 1),
        ] {
            let is_kept = |it: &Resolution| {
                (has_content || !content) && worth::is_list_small(shapes, streams, rate, *it)
            };
            let (kept, left_out): (Vec<_>, Vec<_>) = resolutions.iter().copied().partition(is_kept);
            for (resolutions, counts) in [(kept, counts), (left_out, &marks)]
                .into_iter()
                .filter(|it| !it.0.is_empty())
            {
                draft.add(
                    List::Shapes(detail),
                    name.as_bytes(),
                    resolutions.into_iter().map(Level::At),
                    counts.iter().copied(),
                );
            }
        }
    }
    templates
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
