//! Every input stores once what it acks, every panel is exact, and every backup is one snapshot.
//!
//! The times of acks and purges say which shipments a snapshot must hold, and which it may. A census is
//! held to those bounds. A panel is held to them too, narrowed by the census of its snapshot.

use std::collections::{BTreeMap, HashMap};
use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use rayon::prelude::*;

use super::findings::Findings;
use crate::check::batch::SECOND_NS;
use crate::check::history::{Event, Moment, Outcome, Settings};
use crate::check::promise::Promise;
use crate::check::shipment::{
    Bounds, Census, FILTERS, Group, Input, Origin, Record, Shipment, Shipping, Showing, View,
};

/// An older shipment may have expired, since the shortest retention of any run is an hour.
const KEPT_NS_MIN: i64 = 3000 * SECOND_NS;

/// What never happened did so at infinity.
struct Life {
    shipment: Shipment,
    host: String,
    made: Moment,
    acked: Moment,
    /// From when a purge or the retention may have removed any of it.
    endangered: Moment,
    purged: Moment,
}

impl Life {
    /// From whether a snapshot of that time must hold all of it, to whether it may hold any.
    fn presence(&self, during: &Range<Moment>) -> RangeInclusive<bool> {
        let must = self.acked < during.start && during.end < self.endangered;
        must..=(self.made < during.end && during.start < self.purged)
    }
}

struct Judge<'a> {
    settings: &'a Settings,
    lives: BTreeMap<u32, Life>,
    censuses: HashMap<u64, &'a Census>,
}

/// Returns whether the run had shippers, and yet some input or view was never judged.
pub fn check(events: &[Event], settings: &Settings, findings: &mut Findings) -> bool {
    let events = Vec::from_iter(events.iter().filter_map(|event| match event {
        Event::Shipping(shipping) => Some(shipping),
        _ => None,
    }));
    let judge = Judge::gather(&events, settings);
    let found = events.par_iter().map(|event| judge.check(event));
    *findings = std::mem::take(findings).merge(found.reduce(Findings::default, Findings::merge));
    let was_acked =
        |input| (judge.lives.values()).any(|it| it.shipment.input == input && it.acked.is_finite());
    let was_shown = |view| {
        events.iter().any(|event| {
            matches!(event, Shipping::Shown(_, it) if it.panel.view == view && !it.lines.is_empty())
        })
    };
    let is_thorough = Input::ALL.into_iter().all(was_acked) && View::ALL.into_iter().all(was_shown);
    !events.is_empty() && !is_thorough
}

impl<'a> Judge<'a> {
    fn gather(events: &[&'a Shipping], settings: &'a Settings) -> Self {
        let (mut lives, mut censuses) = (BTreeMap::<u32, Life>::new(), HashMap::new());
        for event in events {
            let mut note = |id, at: &Moment, moment: fn(&mut Life) -> &mut Moment| {
                let first = moment(lives.get_mut(id).expect("it was made first"));
                *first = first.min(*at);
            };
            match event {
                Shipping::Tried {
                    at,
                    id,
                    outcome: Outcome::Acked { .. },
                } => note(id, at, |it| &mut it.acked),
                Shipping::Purging { at, id } => note(id, at, |it| &mut it.endangered),
                Shipping::Purged { at, id } => note(id, at, |it| &mut it.purged),
                Shipping::Made { at, shipment } => {
                    let life = Life {
                        shipment: *shipment,
                        host: shipment.host(),
                        made: *at,
                        acked: f64::INFINITY,
                        endangered: (shipment.start_ns + KEPT_NS_MIN - settings.epoch_ns) as f64
                            / 1e9,
                        purged: f64::INFINITY,
                    };
                    lives.insert(shipment.id, life);
                }
                Shipping::Counted(origin, census) => drop(censuses.insert(origin.snapshot, census)),
                _ => {}
            }
        }
        Self {
            settings,
            lives,
            censuses,
        }
    }

    fn check(&self, event: &Shipping) -> Findings {
        let mut findings = Findings::default();
        let mut expect_no = |promise, flaw: Option<String>, context: &dyn std::fmt::Debug| {
            findings.expect(promise, flaw.is_none(), || {
                format!("{}\n{context:.3?}", flaw.unwrap_or_default())
            });
        };
        match event {
            Shipping::Tried { id, outcome, .. } => {
                let shipment = &self.lives[id].shipment;
                let is_right = match outcome {
                    Outcome::Acked { rejected, .. } => {
                        *rejected == shipment.records - shipment.allowed_count()
                    }
                    Outcome::Dropped(_) => false,
                    Outcome::Refused(_) | Outcome::Silence(_) => true,
                };
                let promise = match shipment.is_forbidden {
                    true => Promise::SomeServices,
                    false => Promise::RetryableRefusal,
                };
                expect_no(promise, (!is_right).then(|| format!("{shipment:?}")), event);
            }
            Shipping::Counted(origin, census) => {
                expect_no(
                    Promise::EveryInput,
                    self.census_flaw(census, &self.reach(origin), &[]),
                    origin,
                );
                let differs = self.censuses[&origin.snapshot] != census;
                expect_no(
                    Promise::Repeatable,
                    differs.then(|| "two censuses differ".into()),
                    origin,
                );
            }
            Shipping::Shown(origin, showing) => {
                let promise = match showing.panel.is_limited {
                    true => Promise::SomeServices,
                    false => Promise::ExactPanels,
                };
                let flaw = shape_flaw(showing).or_else(|| self.panel_flaw(origin, showing));
                let Showing { panel, window, .. } = showing;
                expect_no(
                    promise,
                    flaw,
                    &(origin, FILTERS[panel.filter].0, panel, window),
                );
            }
            Shipping::Restored {
                backup,
                resent,
                census,
            } => {
                expect_no(
                    Promise::Restores,
                    self.census_flaw(census, backup, resent),
                    &(backup, resent),
                );
            }
            Shipping::Unrestorable(why) => expect_no(Promise::Restores, Some(why.clone()), &()),
            _ => {}
        }
        findings
    }

    /// The times of which an answer's snapshot may be.
    fn reach(&self, origin: &Origin) -> Range<Moment> {
        let lag_s = f64::from(origin.stale) * self.settings.stale_limit_s;
        origin.during.start - lag_s..origin.during.end
    }

    fn census_flaw(
        &self,
        census: &Census,
        during: &Range<Moment>,
        resent: &[u32],
    ) -> Option<String> {
        let mut known = 0;
        for life in self.lives.values() {
            let (mut must, mut may) = life.presence(during).into_inner();
            let is_safe = during.end < life.endangered;
            if is_safe && resent.contains(&life.shipment.id) {
                (must, may) = (true, true);
            }
            let (found, all) = (census.get(&life.host), life.shipment.allowed_count());
            let is_right = match found {
                None => !must,
                Some(found) => may && (*found == all || *found < all && !is_safe),
            };
            if !is_right {
                let Life {
                    shipment,
                    acked,
                    purged,
                    ..
                } = life;
                return Some(format!(
                    "{found:?} of {shipment:?}, acked at {acked:.3}, purged at {purged:.3}"
                ));
            }
            known += usize::from(found.is_some());
        }
        (known < census.len()).then(|| "it has a host that sent nothing".into())
    }

    fn panel_flaw(&self, origin: &Origin, showing: &Showing) -> Option<String> {
        let (during, census) = (self.reach(origin), self.censuses.get(&origin.snapshot));
        // Of each group: the least that it may count, what it does, and the most.
        let mut groups = BTreeMap::<Group, [u64; 3]>::new();
        for (group, count) in &showing.lines {
            groups.entry(group.clone()).or_default()[1] = *count;
        }
        for life in self.lives.values() {
            let (mut must, mut may) = life.presence(&during).into_inner();
            if let Some(census) = census.filter(|_| must != may) {
                let found = census.get(&life.host);
                (must, may) = (
                    found == Some(&life.shipment.allowed_count()),
                    found.is_some(),
                );
            }
            let records = life.shipment.allowed().filter(|_| may);
            for (group, count) in records.filter_map(|record| share(record, showing)) {
                let [least, _, most] = groups.entry(group).or_default();
                *least += count * u64::from(must);
                *most += count;
            }
        }
        let (group, [least, found, most]) = groups.iter().find(|(_, it)| !it.is_sorted())?;
        Some(format!(
            "{group:?} has {found}, and not from {least} to {most}"
        ))
    }
}

/// What is wrong with an answer whatever the store holds.
fn shape_flaw(
    Showing {
        panel,
        window,
        lines,
    }: &Showing,
) -> Option<String> {
    let has_its_range = match &panel.bounds {
        Bounds::Between(asked) if panel.round => {
            window.start <= asked.start && asked.end <= window.end
        }
        Bounds::Between(asked) => asked == window,
        Bounds::LastSeconds(seconds) => window.start + seconds * SECOND_NS <= window.end,
    };
    let ranks = lines.iter().rev().filter_map(|(group, _)| match group {
        Group::Row(rank, _) => Some(rank),
        _ => None,
    });
    let checks = [
        (has_its_range, "it is of another range"),
        (ranks.is_sorted(), "its rows are out of order"),
        (
            lines.iter().map(|it| &it.0).all_unique(),
            "it has a line twice",
        ),
    ];
    checks
        .into_iter()
        .find(|(holds, _)| !holds)
        .map(|(_, flaw)| flaw.into())
}

/// The line of the answer that a record belongs in, if any, and what it adds there.
fn share(
    record: Record,
    Showing {
        panel,
        window,
        lines,
    }: &Showing,
) -> Option<(Group, u64)> {
    let (time, service) = (record.time_ns(), record.service());
    let matches = panel.of_spans == (record.of.input == Input::Spans)
        && window.contains(&time)
        && (!panel.is_limited || service.starts_with("pay-"))
        && FILTERS[panel.filter].1(record);
    if !matches {
        return None;
    }
    let row = |rank| match lines.get(View::ROWS_MAX - 1) {
        Some((Group::Row(last, _), _)) if rank < *last => None,
        _ => Some((
            Group::Row(rank, [record.of.host(), service.into(), record.text()]),
            1,
        )),
    };
    let of_service = |count| Some((Group::Named(service.into()), count));
    match panel.view {
        View::CountByService | View::ValuesOfService => of_service(1),
        View::ErrorsByService => of_service(record.is_error().into()),
        View::DurationByService => of_service(record.duration_ns() as u64),
        View::CountByShard => Some((Group::Named(record.shard().to_string()), 1)),
        View::Newest => row(time),
        View::Slowest => row(record.duration_ns()),
        View::Histogram => {
            let begun = &lines[..lines.partition_point(|(bar, _)| *bar <= Group::Bar(time))];
            Some((
                begun
                    .last()
                    .map_or(Group::Bar(time), |(bar, _)| bar.clone()),
                1,
            ))
        }
    }
}
