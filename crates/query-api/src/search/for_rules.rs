//! The groups of a search as an alert rule judges them. They are made under the query's meter and deadline.

use stratum_alerts::{Mute, Row, Table, label_value};
use stratum_http::failure::Failure;
use stratum_query::{Interrupt, passing};
use stratum_search::Cell;

use super::{
    context::{SearchContext, on_own_thread},
    table::{all_cells, kept_groups, measured},
};

/// If a rule `minds_silence`, even the groups that the steps drop are listed, so that none seems silent.
pub async fn table_for_rules(
    mut context: SearchContext,
    minds_silence: bool,
) -> Result<Table, Failure> {
    let stats = context.search.stats().cloned();
    let (place, mut stats) = stats
        .and_then(|it| Some((it.first_measure()?, it)))
        .ok_or_else(|| Failure::invalid("a rule needs a `stats` step with a measure"))?;
    if minds_silence {
        stats.scan_every_group();
    }
    // Without keys, the scan gives a row even if nothing matches.
    let row_count = stats.key_names().is_empty().then(|| stats.add_row_count());
    let (stats, batch, columns) = measured(&mut context, stats).await?;
    if context.may_lack_rows() {
        return Err(Failure::unavailable(
            "the answer may lack records, since the leader or the bucket cannot be reached",
        ));
    }
    let snapshot = context.snapshot.map_or(0, |it| it.0);
    let muted = context.muted().into_iter().map(|it| Mute {
        service: it.service,
        level: it.level,
        from: it.from,
        until: it.until,
    });
    let muted = muted.collect();
    let until = Interrupt::at(context.deadline);
    let convert = move || {
        let tests = stats.text_tests().iter();
        let verdicts = tests.map(|(column, test)| passing(test, &columns[*column], &until));
        let verdicts = verdicts.collect::<Result<Vec<_>, _>>()?;
        stats.check_lists(&verdicts)?;
        let (cells, keys) = (all_cells(&columns), stats.key_names());
        let kept = kept_groups(&stats, &columns, &verdicts, &until)?;
        let mut is_kept = vec![false; batch.num_rows()];
        kept.iter().for_each(|&row| is_kept[row] = true);
        let kept_without_rows = stats.kept_without_rows(&cells, &verdicts);

        let (measure_name, measure) = stats.columns().swap_remove(place);
        let is_time = batch.column(measure).data_type().is_temporal();
        let has_rows = row_count.is_none_or(|it| cells[it] != [Cell::Integer(0)]);
        let skipped = |row| stats.skipped(&cells, &[row])[place].map_or(0, i64::unsigned_abs);
        // A filter on the measure drops a group whose values were all left out, though that may be the worst.
        let is_unreadable = |row: usize| cells[measure][row] == Cell::Null && skipped(row) > 0;
        let is_listed = |&row: &usize| minds_silence || is_kept[row] || is_unreadable(row);
        let listed = (0..is_kept.len()).filter(|row| has_rows && is_listed(row));
        let rows = listed.map(|row| {
            stratum_memory::checkpoint();
            let key = |column: &Vec<Cell>| match &column[row] {
                Cell::Null => None,
                Cell::Text(text) => Some(label_value(text)),
                Cell::Integer(number) => Some(number.to_string().into()),
                Cell::Float(number) => Some(number.to_string().into()),
            };
            Row {
                keys: cells[..keys.len()].iter().map(key).collect(),
                value: number(&cells[measure][row]).filter(|_| !is_time),
                skipped: skipped(row),
                is_kept: is_kept[row],
                is_kept_without_rows: kept_without_rows[row],
            }
        });
        let is_ever_kept = !keys.is_empty() || kept_without_rows == [true];
        Ok(Table {
            snapshot,
            keys: keys.to_vec(),
            measure: measure_name,
            is_duration: stats.durations().nth(place) == Some(true),
            finds_no_number: match cells[measure].iter().all(|it| *it == Cell::Null) {
                true => stats.skipped(&cells, &Vec::from_iter(0..is_kept.len()))[place] > Some(0),
                false => is_time,
            },
            value_without_rows: number(&stats.without_rows()[measure]).filter(|_| is_ever_kept),
            trend: stats.trend(place),
            rows: rows.collect(),
            muted,
        })
    };
    on_own_thread(convert).await?
}

fn number(cell: &Cell) -> Option<f64> {
    match *cell {
        Cell::Integer(number) => Some(number as f64),
        Cell::Float(number) if !number.is_nan() => Some(number),
        _ => None,
    }
}
