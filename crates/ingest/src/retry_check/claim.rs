//! Where the stored rows of a retry must be, and how closely those places are looked at.
//!
//! Merges sort rows by service, so those of a request with hundreds of services lie in most row groups of their hour. To
//! verify them would cost thousands of times what their first write did, and a flood of such retries would never drain.
//! So what is read for one retry has a bound, and the catalog's entries rule most reads out before any is made.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use stratum_catalog::{Candidates, RowRange, Suspect};
use stratum_dedup::Known;
use stratum_format::{Footer, Rows, Severities};
use stratum_model::{Entry, SECOND, Signal, Tenant, TimeRange, TimeRanges};

use crate::{intake::Request, masking::stored_names, times::Times};

/// If more may hold a retry's rows, only the suspects among them are looked at. So many HEADs cost as much as five PUTs.
const FILES_MAX: usize = 64;
/// So much may be read for any retry, in footers and again in row groups. A larger request is allowed its own size.
const READ_BYTES_MIN: u64 = 8 << 20;
/// So many row groups may be read whatever their size: those of one service at one time, with its errors apart.
const GROUPS_MIN: usize = 4;
/// More services lie all over a file, so its footer is not read to learn that.
const FEW_SERVICES: usize = 16;

/// What to look at for one claim.
pub(super) struct Plan {
    /// Each must be in the bucket, at its full length. They include the `suspects`.
    pub files: Vec<Arc<Entry>>,
    /// Whether to read their footers, which tell whether the row groups are few enough to read too.
    pub reads_footers: bool,
    pub suspects: Vec<Suspect>,
}

/// Whether the rows of a request have so few services that their stored ones lie in few row groups.
pub(crate) fn is_narrow(parts: &[Rows]) -> bool {
    let services = parts.iter().flat_map(Rows::iter).map(|it| it.service());
    services.dedup().unique().nth(FEW_SERVICES).is_none()
}

/// Where the rows must be for which those of one request may be left out.
pub(crate) struct Claim {
    signal: Signal,
    times_by_service: BTreeMap<String, Times>,
    /// Those at which they may be under another service.
    times_of_any_service: Times,
    /// Of all services together, which rules most files out.
    times: Times,
    read_bytes_max: u64,
}

impl Claim {
    /// `None` if none of the request's ids is stored.
    pub fn of(request: &Request, known: &Known) -> Option<Self> {
        let (mut services, mut of_any) = (Vec::new(), Vec::new());
        let mut by_service = BTreeMap::<&str, Vec<_>>::new();
        known.visit_matches(&request.identity, &request.findings, |it| {
            if services.is_empty() {
                let rows = request.parts.iter().flat_map(Rows::iter);
                let sent = |number| request.unmasked.as_ref()?.row(number);
                services.extend(
                    (0..)
                        .zip(rows)
                        .map(|it| sent(it.0).unwrap_or(it.1).service()),
                );
            }
            add(by_service.entry(services[it.row]).or_default(), it.times);
            if it.may_differ_in_service {
                add(&mut of_any, it.times);
            }
        });
        let sealer = request.identity.unsealed().map(|it| it.sealer);
        let mut by_name = BTreeMap::<String, Vec<_>>::new();
        for (sent, times) in &by_service {
            for name in stored_names(sent, sealer) {
                by_name
                    .entry(name)
                    .or_default()
                    .extend(times.iter().copied());
            }
        }
        let bytes: usize = request.parts.iter().map(Rows::memory_bytes).sum();
        let sorted = |(name, times)| (name, Times::of(times));
        (!by_service.is_empty()).then(|| Self {
            signal: request.signal,
            times: Times::of(by_service.values().flatten().copied().collect()),
            times_by_service: by_name.into_iter().map(sorted).collect(),
            times_of_any_service: Times::of(of_any),
            read_bytes_max: READ_BYTES_MIN.max(bytes as u64),
        })
    }

    /// The `candidates` may be those of other claims too.
    pub(super) fn plan(&self, candidates: &Candidates) -> Plan {
        let suspects = (candidates.suspects.iter()).filter(|it| self.may_rest_on(&it.file));
        let suspects = suspects.cloned().collect_vec();
        let own = |all: &Vec<Arc<Entry>>| {
            let own = all.iter().filter(|it| self.may_rest_on(it));
            Some(own.take(FILES_MAX + 1).cloned().collect_vec()).filter(|it| it.len() <= FILES_MAX)
        };
        let files = candidates.all.as_ref().and_then(own);
        let least_bytes = |file: &Arc<Entry>| {
            let services = file.services.among(&self.times_by_service);
            match services
                .filter(|it| it.1.meet(&file.times))
                .nth(FEW_SERVICES)
            {
                Some(_) => file.bytes,
                None => file.footer.length.into(),
            }
        };
        Plan {
            reads_footers: (files.as_ref())
                .is_some_and(|it| it.iter().map(least_bytes).sum::<u64>() <= self.read_bytes_max),
            files: files.unwrap_or_else(|| suspects.iter().map(|it| it.file.clone()).collect()),
            suspects,
        }
    }

    /// Whether so many row `groups`, of so many `bytes` in all, may be read for it.
    pub(super) fn affords(&self, groups: usize, bytes: u64) -> bool {
        groups <= GROUPS_MIN || bytes <= self.read_bytes_max
    }

    fn may_rest_on(&self, file: &Entry) -> bool {
        self.times_of_any_service.meet(&file.times)
            || self.times.meet(&file.times)
                && (file.services.among(&self.times_by_service)).any(|it| it.1.meet(&file.times))
    }

    /// The row groups of a `file` that may hold its rows.
    pub(super) fn groups_in<'a>(
        &'a self,
        file: &'a Entry,
        footer: &'a Footer,
    ) -> impl Iterator<Item = usize> + 'a {
        let any = &self.times_of_any_service;
        let all = any
            .meet(&file.times)
            .then(|| footer.segments(Severities(u16::MAX)));
        let of_any_service = all
            .into_iter()
            .flatten()
            .filter(|it| any.overlaps(it.1.times));
        let services = file.services.among(&self.times_by_service);
        services
            .filter(|it| it.1.meet(&file.times))
            .flat_map(|(name, times)| {
                let segments = footer.segments_of(name, Severities(u16::MAX));
                let segments = segments.filter(|(_, segment)| times.overlaps(segment.times));
                segments.map(|(group, _)| group)
            })
            .chain(of_any_service.map(|(group, _)| group))
            .sorted_unstable()
            .dedup()
    }
}

/// Joins neighbours, so that a request's rows make a few ranges.
fn add(ranges: &mut Vec<TimeRange>, times: TimeRange) {
    match ranges.last_mut() {
        Some(last) if last.min.abs_diff(times.min) < SECOND as u64 => *last = last.hull(times),
        _ => ranges.push(times),
    }
}

pub(super) fn row_range(tenant: &Tenant, claims: &[&Claim]) -> RowRange {
    let all = || claims.iter().flat_map(|it| &it.times_by_service);
    let of_any_service = |it: &&Claim| it.times_of_any_service.iter().next().is_some();
    let services = match claims.iter().any(of_any_service) {
        true => BTreeSet::new(),
        false => all().map(|(name, _)| name).collect(),
    };
    RowRange {
        tenant: tenant.clone(),
        signal: claims[0].signal,
        times: TimeRanges::covering(claims.iter().flat_map(|it| it.times.iter())),
        services: services.into_iter().cloned().collect(),
        stored_by: None,
    }
}
