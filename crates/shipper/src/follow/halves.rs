//! Divides a request that cannot pass as it is. Each line has its uid, so any division stores the same.

use std::ops::Range;

use itertools::Itertools;
use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest as Request,
    common::v1::any_value::Value,
    logs::v1::{ResourceLogs, ScopeLogs},
};

/// Each half has half of the services. `None` if there is only one.
pub fn by_service(request: Request) -> Option<[Request; 2]> {
    let services = request.resource_logs.iter().map(service_of);
    let services = services.sorted().dedup().collect_vec();
    let middle = (services.len() > 1).then(|| services[services.len() / 2].to_owned())?;
    let groups = request.resource_logs.into_iter();
    let halves = groups.partition(|it| service_of(it) < middle.as_str());
    Some(<[_; 2]>::from(halves).map(|resource_logs| Request { resource_logs }))
}

/// The earlier lines and the later. `None` if there is only one.
pub fn by_line(request: Request) -> Option<[Request; 2]> {
    let middle = Some(lines_in(&request) / 2).filter(|it| *it > 0)?;
    Some(split_at(request, middle))
}

/// The first `wanted` lines, and the rest.
pub fn split_at(request: Request, mut wanted: usize) -> [Request; 2] {
    let mut halves = [Request::default(), Request::default()];
    for group in request.resource_logs {
        for mut earlier in group.scope_logs.into_iter().map(|it| it.log_records) {
            let later = earlier.split_off(wanted.min(earlier.len()));
            wanted -= earlier.len();
            let parts = halves.iter_mut().zip([earlier, later]);
            for (half, log_records) in parts.filter(|it| !it.1.is_empty()) {
                half.resource_logs.push(ResourceLogs {
                    resource: group.resource.clone(),
                    scope_logs: vec![ScopeLogs {
                        log_records,
                        ..ScopeLogs::default()
                    }],
                    ..ResourceLogs::default()
                });
            }
        }
    }
    halves
}

pub fn lines_in(request: &Request) -> usize {
    let scopes = request.resource_logs.iter().flat_map(|it| &it.scope_logs);
    scopes.map(|it| it.log_records.len()).sum()
}

/// The numbers of the lines whose service `is_wanted`.
pub fn lines_of(request: &Request, is_wanted: impl Fn(&str) -> bool) -> Vec<Range<u64>> {
    let mut end = 0;
    let runs = request.resource_logs.iter().filter_map(|group| {
        let (start, scopes) = (end, group.scope_logs.iter());
        end += scopes.map(|it| it.log_records.len() as u64).sum::<u64>();
        is_wanted(service_of(group)).then_some(start..end)
    });
    runs.collect()
}

pub fn service_of(group: &ResourceLogs) -> &str {
    let mut attributes = group.resource.iter().flat_map(|it| &it.attributes);
    let service = attributes.find(|it| it.key == "service.name");
    match service.and_then(|it| it.value.as_ref()?.value.as_ref()) {
        Some(Value::StringValue(name)) => name,
        _ => "",
    }
}
