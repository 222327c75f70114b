//! Checks a list of log lines or spans, row by row.

use ahash::HashMap;

use super::check::{Bounds, Check, Filtered, require};
use super::witness::{Presence, Witness};
use crate::bench::answer::Row;
use crate::bench::question::{Condition, Filter, Order};

pub fn of_trace(id: u128, spans: &[Row]) -> Filtered {
    (
        Filter::spans(None, [Condition::Trace(id)]),
        Rows::boxed(spans, Cutoff::None),
    )
}

pub fn of_lines(
    filter: &Filter,
    order: Order,
    limit: usize,
    lines: &[Row],
) -> Result<Filtered, String> {
    require(lines.len() <= limit, || {
        format!("{} lines, over the limit", lines.len())
    })?;
    let in_order = |a: &Row, b: &Row| {
        if order == Order::NewestFirst {
            a.time >= b.time
        } else {
            a.time <= b.time
        }
    };
    require(lines.is_sorted_by(in_order), || {
        "the lines are out of order".to_owned()
    })?;

    let mut filter = filter.clone();
    let cutoff = lines.get(limit - 1).map(|last| last.time);
    if let Some(cutoff) = cutoff {
        let window = filter.window.get_or_insert(0..i64::MAX);
        require(window.contains(&cutoff), || {
            format!("the line at {cutoff} is outside the window")
        })?;
        *window = if order == Order::NewestFirst {
            cutoff..window.end
        } else {
            window.start..cutoff + 1
        };
    }
    Ok((
        filter,
        Rows::boxed(lines, cutoff.map_or(Cutoff::None, Cutoff::Time)),
    ))
}

pub fn of_slowest(filter: &Filter, limit: usize, spans: &[(i64, Row)]) -> Result<Filtered, String> {
    require(spans.len() <= limit, || {
        format!("{} spans, over the limit", spans.len())
    })?;
    require(spans.is_sorted_by(|a, b| a.0 >= b.0), || {
        "the spans are out of order".to_owned()
    })?;

    let mut filter = filter.clone();
    let cutoff = spans.get(limit - 1).map(|(nanos, _)| *nanos);
    filter
        .conditions
        .splice(..0, cutoff.map(|nanos| Condition::LastsAtLeast { nanos }));
    let rows: Vec<Row> = spans.iter().map(|(_, row)| *row).collect();
    Ok((
        filter,
        Rows::boxed(&rows, cutoff.map_or(Cutoff::None, Cutoff::Duration)),
    ))
}

/// What the last row of a full page is sorted by. Other rows that tie with it may have been left
/// out.
#[derive(Clone, Copy)]
enum Cutoff {
    None,
    Time(i64),
    Duration(i64),
}

struct Rows {
    /// How often each row was answered, and how often it was sent.
    rows: HashMap<Row, (u64, Bounds)>,
    cutoff: Cutoff,
    missing: Option<String>,
}

impl Rows {
    fn boxed(answered: &[Row], cutoff: Cutoff) -> Box<dyn Check> {
        let mut rows: HashMap<Row, (u64, Bounds)> = HashMap::default();
        answered
            .iter()
            .for_each(|row| rows.entry(*row).or_default().0 += 1);
        Box::new(Self {
            rows,
            cutoff,
            missing: None,
        })
    }
}

impl Check for Rows {
    fn see(&mut self, witness: &Witness) {
        if self.missing.is_some() {
            return;
        }
        let row = witness.row();
        let ties = match self.cutoff {
            Cutoff::None => false,
            Cutoff::Time(time) => row.time == time,
            Cutoff::Duration(nanos) => witness.record.duration_ns() == nanos,
        };
        let presence = if ties {
            Presence::Possible
        } else {
            witness.presence()
        };
        match self.rows.get_mut(&row) {
            Some((_, sent)) => sent.add(1, presence),
            None if presence == Presence::Certain => self.missing = Some(witness.describe()),
            None => {}
        }
    }

    fn verdict(&self) -> Result<(), String> {
        if let Some(missing) = &self.missing {
            return Err(format!("a row is missing or altered: {missing}"));
        }
        self.rows.iter().try_for_each(|(row, (answered, sent))| {
            require(sent.allow(*answered), || {
                format!(
                    "the row at {} came {answered} times, not {sent:?}",
                    row.time
                )
            })
        })
    }
}
