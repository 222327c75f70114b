//! A segment in the making, whether from rows or from other segments.

use stratum_format::derived::Blocks;
use stratum_model::Extent;

use super::{
    Cell, EncodedSegment, SegmentEntry, SegmentName, TICKS_PER_HOUR,
    dictionary::Dictionary,
    labels::LabelsBuilder,
    projection::{self, Groups, Windows},
    segment::{Header, LARGE_SEGMENT_BYTES_MIN},
};
use crate::text::Hidden;

/// It bounds the memory of a merge, at about 32 bytes a cell.
pub(crate) const CELLS_MAX: usize = 8 << 20;

/// Stands for templates that were not kept. It sorts first.
pub(crate) const UNKNOWN_TEMPLATE: &[u8] = &[];
pub(crate) const NO_BODY_TEMPLATE: &[u8] = &[0];
/// Every other is this byte and then its text.
pub(crate) const TEMPLATE: u8 = 1;

/// Fewer rows are mostly different in any service.
const ROWS_TO_JUDGE_TEMPLATES: u64 = 10_000;
/// In `n` rows an application has 2 to 4 times `n^0.65` templates, and an access log 13 to 40 times.
const TEMPLATE_GROWTH: f64 = 0.65;
const TEMPLATE_FACTOR_MAX: f64 = 12.0;

/// Whether many rows have a template to themselves, as in an access log. Keeping those would be to
/// store the bodies again.
pub(crate) fn has_too_many(templates: u64, rows: u64) -> bool {
    rows >= ROWS_TO_JUDGE_TEMPLATES
        && templates as f64 > (rows as f64).powf(TEMPLATE_GROWTH) * TEMPLATE_FACTOR_MAX
}

/// Cells in any order, and what their numbers stand for.
#[derive(Default)]
pub(crate) struct Cube {
    /// With their stamps, and with repeats. Spans have none: their content is a duration's bucket.
    pub templates: Dictionary,
    pub attributes: LabelsBuilder,
    pub streams: LabelsBuilder,
    pub cells: Vec<Cell>,
}

impl Cube {
    /// It has a cell, and fewer than 2³² rows. `hour` is of the day.
    pub fn encode(self, name: SegmentName, hour: usize) -> EncodedSegment {
        let mut cells = self.cells;
        let rows = cells.iter().map(|cell| u64::from(cell.rows())).sum();
        let (templates, template_numbers) = sort_templates(self.templates, &cells, rows);
        let (attributes, attribute_numbers) = self.attributes.finish();
        let (streams, stream_numbers) = self.streams.finish();
        let first_tick = cells.iter().map(|it| it.tick()).min().unwrap_or(0);
        let ticks = first_tick..=cells.iter().map(|it| it.tick()).max().unwrap_or(0);

        let windows = Windows::of_base(cells.len(), &ticks);
        for cell in &mut cells {
            let content = template_numbers.get(cell.content() as usize);
            let numbers = [
                stream_numbers[cell.stream() as usize],
                content.map_or(cell.content(), |&it| it),
                attribute_numbers[cell.attributes() as usize],
            ];
            *cell = Cell::new(numbers, cell.tick(), cell.rows()).in_window(windows.of(cell.tick()));
        }
        stratum_memory::job::checkpoint_before(size_of_val(&cells[..]));
        // The stable sort is quick on the sorted runs that a merge brings.
        cells.sort();
        Cell::add_up_sorted(&mut cells);

        let mut body = Blocks::default();
        let template_blocks = Vec::from_iter(templates.encode().iter().map(|it| body.push(it)));
        let template_bytes = template_blocks.last().map(|it| it.range().end as usize);
        let groups = Groups {
            attributes: attributes.groups_by_severity(),
            streams: streams.groups_by_version(),
        };
        let header = Header {
            contents: cells
                .iter()
                .map(|it| it.content() + 1)
                .fold(templates.len(), u32::max),
            templates: template_blocks,
            attributes: attributes.encode(),
            streams: streams.encode(),
            projections: projection::write(&cells, &groups, &ticks, &mut body),
            stream_groups: groups.streams,
        };
        let body = body.into_bytes();
        let of_day = |tick: &u16| (hour * TICKS_PER_HOUR) as u32 + u32::from(*tick);
        EncodedSegment {
            entry: SegmentEntry {
                name,
                first_tick: of_day(ticks.start()),
                last_tick: of_day(ticks.end()),
                cells: cells.len() as u64,
                rows,
                text_bytes: (templates.memory_bytes()
                    + attributes.memory_bytes()
                    + streams.memory_bytes()) as u64,
                body: Default::default(),
                header: Default::default(),
                templates: (template_bytes.filter(|_| body.len() >= LARGE_SEGMENT_BYTES_MIN))
                    .map(|end| Extent::of(0, &body[..end])),
            },
            body,
            header: stratum_wire::encode(&header).into(),
        }
    }
}

/// Without repeats, whose stamps are joined. Also gives the new number of each.
fn sort_templates(templates: Dictionary, cells: &[Cell], rows: u64) -> (Dictionary, Vec<u32>) {
    let text = |number: &u32| templates.texts.get(*number);
    let mut order = Vec::from_iter(0..templates.len());
    order.sort_by_key(text);
    let (mut sorted, mut numbers) = (Dictionary::default(), vec![0; order.len()]);
    for same in order.chunk_by(|a, b| text(a) == text(b)) {
        let hidden = Hidden(same.iter().fold(0, |all, &it| all | templates.hidden(it).0));
        let number = sorted.push_template(text(&same[0]), templates.numbers.get(same[0]), hidden);
        for &template in same {
            numbers[template as usize] = number;
            let stamps = sorted.numbers.get_mut(number).iter_mut();
            (stamps.zip(templates.numbers.get(template))).for_each(|(all, more)| *all |= more);
        }
    }
    let mut variety = u64::from(sorted.len());
    if sorted.texts.iter().next() == Some(UNKNOWN_TEMPLATE) {
        let unknown = cells
            .iter()
            .filter(|it| numbers[it.content() as usize] == 0);
        variety += unknown.map(|it| u64::from(it.rows())).sum::<u64>();
    }
    if has_too_many(variety, rows) {
        sorted = Dictionary::default();
        numbers.fill(sorted.push(UNKNOWN_TEMPLATE, &[]));
    }
    (sorted, numbers)
}
