//! The query strings of Jaeger's API.

use std::{collections::BTreeMap, fmt::Display, str::FromStr};

use chrono::{DateTime, Utc};
use stratum_model::{DAY, Nanos, TimeRange, TraceId};
use stratum_query::TraceSearch;

use crate::failure::Failure;

// These are Jaeger's.
const LIMIT_DEFAULT: usize = 100;
const LOOKBACK_DEFAULT: Nanos = 2 * DAY;
const DEPENDENCY_LOOKBACK_DEFAULT: Nanos = DAY;
/// Jaeger's page asks for two, to compare them.
const TRACE_IDS_MAX: usize = 32;
/// Each makes the filter one level deeper.
const TAGS_MAX: usize = 64;

#[derive(Clone)]
pub struct Parameters(Vec<(String, String)>);

impl Parameters {
    pub fn parse(query: Option<&str>) -> Self {
        let pairs = url::form_urlencoded::parse(query.unwrap_or_default().as_bytes()).into_owned();
        Self(pairs.filter(|(_, value)| !value.is_empty()).collect())
    }

    pub fn get(&self, name: &'static str) -> Option<&str> {
        self.all(name).next()
    }

    pub fn required(&self, name: &'static str) -> Result<&str, Failure> {
        self.get(name)
            .ok_or_else(|| Failure::invalid(format!("parameter '{name}' is required")))
    }

    pub fn trace_ids(&self) -> Result<Vec<TraceId>, Failure> {
        if self.all("traceID").count() > TRACE_IDS_MAX {
            return Err(Failure::invalid(format!(
                "ask for at most {TRACE_IDS_MAX} traces by id at once"
            )));
        }
        self.all("traceID").map(parse_trace_id).collect()
    }

    /// `now` is asked only if neither end of the range is given.
    pub fn search(
        &self,
        now: impl FnOnce() -> Result<Nanos, Failure>,
    ) -> Result<TraceSearch, Failure> {
        let names = [
            "service",
            "operation",
            "minDuration",
            "maxDuration",
            "limit",
        ];
        Ok(TraceSearch {
            tags: self.tags("tags")?,
            ..self.search_by(names, self.range(now)?)?
        })
    }

    pub fn search_v3(&self) -> Result<TraceSearch, Failure> {
        let time = |name| {
            let time: DateTime<Utc> = self
                .required(name)?
                .parse()
                .map_err(|error| malformed(name, error))?;
            let extreme = if time.timestamp() < 0 {
                Nanos::MIN
            } else {
                Nanos::MAX
            };
            Ok::<_, Failure>(time.timestamp_nanos_opt().unwrap_or(extreme))
        };
        let names = [
            "query.service_name",
            "query.operation_name",
            "query.duration_min",
            "query.duration_max",
            self.get("query.search_depth")
                .map_or("query.num_traces", |_| "query.search_depth"),
        ];
        let start = TimeRange {
            min: time("query.start_time_min")?,
            max: time("query.start_time_max")?,
        };
        Ok(TraceSearch {
            tags: self.tags("query.attributes")?,
            ..self.search_by(names, start)?
        })
    }

    /// `endTs` and `lookback` are milliseconds.
    pub fn dependency_range(
        &self,
        now: impl FnOnce() -> Result<Nanos, Failure>,
    ) -> Result<TimeRange, Failure> {
        let (end, lookback) = (
            self.nanos("endTs", 1_000_000)?,
            self.nanos("lookback", 1_000_000)?,
        );
        let min = end
            .map_or_else(now, Ok)?
            .saturating_sub(lookback.unwrap_or(DEPENDENCY_LOOKBACK_DEFAULT));
        Ok(TimeRange {
            min: min.max(0),
            max: end.unwrap_or(Nanos::MAX).max(0),
        })
    }

    /// What the two versions of the search have in common, under other names.
    fn search_by(
        &self,
        names: [&'static str; 5],
        start: TimeRange,
    ) -> Result<TraceSearch, Failure> {
        let [service, operation, min, max, limit] = names;
        // As in Jaeger, a bound or a limit of zero is none.
        let [duration_min_ns, duration_max_ns] = [self.duration(min)?, self.duration(max)?]
            .map(|bound| bound.filter(|&nanos| nanos > 0));
        if duration_max_ns.is_some_and(|max| duration_min_ns > Some(max)) {
            return Err(Failure::invalid(format!(
                "'{max}' should be greater than '{min}'"
            )));
        }
        Ok(TraceSearch {
            service: self.get(service).map(str::to_owned),
            operation: self.get(operation).map(str::to_owned),
            tags: Vec::new(),
            start,
            duration_min_ns,
            duration_max_ns,
            limit: self
                .parsed(limit)?
                .filter(|&limit| limit > 0)
                .unwrap_or(LIMIT_DEFAULT),
        })
    }

    /// `start` and `end` are microseconds, both included.
    fn range(&self, now: impl FnOnce() -> Result<Nanos, Failure>) -> Result<TimeRange, Failure> {
        let (start, end) = (self.nanos("start", 1000)?, self.nanos("end", 1000)?);
        let min = match start {
            Some(start) => start,
            None => end
                .map_or_else(now, Ok)?
                .saturating_sub(self.duration("lookback")?.unwrap_or(LOOKBACK_DEFAULT)),
        };
        Ok(TimeRange {
            min,
            max: end.map_or(Nanos::MAX, |end| end.saturating_add(999)),
        })
    }

    /// From any number of `tag=key:value` and `objects={"key":"value"}`, and of
    /// `objects[key]=value`, which is how gRPC's HTTP gateways spell a map.
    fn tags(&self, objects: &'static str) -> Result<Vec<(String, String)>, Failure> {
        let mut tags = Vec::new();
        for tag in self.all("tag") {
            let (key, value) = tag
                .split_once(':')
                .ok_or_else(|| malformed("tag", "expecting key:value"))?;
            tags.push((key.to_owned(), value.to_owned()));
        }
        for json in self.all(objects) {
            let object: BTreeMap<String, serde_json::Value> =
                serde_json::from_str(json).map_err(|error| malformed(objects, error))?;
            let text = |value: serde_json::Value| {
                value
                    .as_str()
                    .map_or_else(|| value.to_string(), str::to_owned)
            };
            tags.extend(object.into_iter().map(|(key, value)| (key, text(value))));
        }
        tags.extend(self.0.iter().filter_map(|(name, value)| {
            let key = name
                .strip_prefix(objects)?
                .strip_prefix('[')?
                .strip_suffix(']')?;
            Some((key.to_owned(), value.clone()))
        }));
        if tags.len() > TAGS_MAX {
            return Err(Failure::invalid(format!(
                "search by at most {TAGS_MAX} tags"
            )));
        }
        Ok(tags)
    }

    fn nanos(&self, name: &'static str, unit: Nanos) -> Result<Option<Nanos>, Failure> {
        Ok(self
            .parsed::<i64>(name)?
            .map(|count| count.saturating_mul(unit)))
    }

    fn duration(&self, name: &'static str) -> Result<Option<Nanos>, Failure> {
        let as_in_go = self.get(name).and_then(stratum_plan::as_duration);
        if let Some(nanos @ 0..) = as_in_go {
            return Ok(Some(nanos));
        }
        Ok(self
            .parsed::<humantime::Duration>(name)?
            .map(|duration| stratum_model::nanos(*duration)))
    }

    fn parsed<T: FromStr<Err: Display>>(&self, name: &'static str) -> Result<Option<T>, Failure> {
        self.get(name)
            .map(|text| text.parse().map_err(|error| malformed(name, error)))
            .transpose()
    }

    fn all(&self, name: &'static str) -> impl Iterator<Item = &str> {
        self.0
            .iter()
            .filter(move |(key, _)| key == name || is_camel_case_of(key, name))
            .map(|(_, value)| value.as_str())
    }
}

/// Version 3 names its parameters as protobuf does, in either case: `span_kind` or `spanKind`.
fn is_camel_case_of(key: &str, name: &str) -> bool {
    name.contains('_') && key.eq_ignore_ascii_case(&name.replace('_', ""))
}

/// Jaeger leaves out leading zeros.
pub fn parse_trace_id(text: &str) -> Result<TraceId, Failure> {
    let mut bytes = [0; 16];
    hex::decode_to_slice(format!("{text:0>32}"), &mut bytes)
        .map_err(|_| Failure::invalid("a trace id is at most 32 hex digits"))?;
    Ok(TraceId(bytes))
}

fn malformed(name: &str, error: impl Display) -> Failure {
    Failure::invalid(format!("malformed '{name}' parameter: {error}"))
}

#[cfg(test)]
mod tests {
    use stratum_model::HOUR;

    use super::*;

    fn search(query: &str) -> Result<TraceSearch, Failure> {
        Parameters::parse(Some(query)).search(|| Ok(10 * DAY))
    }

    #[test]
    fn ranges() {
        let check =
            |query, min, max| assert_eq!(search(query).unwrap().start, TimeRange { min, max });
        check("", 8 * DAY, Nanos::MAX);
        check("lookback=1h", 10 * DAY - HOUR, Nanos::MAX);
        check("start=1&end=2&lookback=custom", 1000, 2999);
        check("end=3600000000&lookback=1h", 0, HOUR + 999);
    }

    #[test]
    fn durations_read_as_in_go() {
        let check = |text, nanos| {
            assert_eq!(
                search(&format!("minDuration={text}"))
                    .unwrap()
                    .duration_min_ns,
                nanos
            )
        };
        check("", None);
        check("0", None);
        check("1.5s", Some(1_500_000_000));
        check(".5s", Some(500_000_000));
        check("0.0169h", Some(60_840_000_000));
        check("1m2s", Some(62_000_000_000));
        check("100us", Some(100_000));
        check("100%C2%B5s", Some(100_000));
    }

    #[test]
    fn tags_come_in_two_forms() {
        let tags = search(r#"tag=url:http://a&tags={"error":"true","n":5}"#)
            .unwrap()
            .tags;
        assert_eq!(
            tags,
            [("url", "http://a"), ("error", "true"), ("n", "5")].map(|(k, v)| (k.into(), v.into()))
        );
    }

    #[test]
    fn a_map_may_be_spelt_key_by_key() {
        let query = "query.start_time_min=2020-01-01T00:00:00Z&query.start_time_max=2020-01-02T00:00:00Z\
                     &query.attributes[http.route]=/pay";
        let tags = Parameters::parse(Some(query)).search_v3().unwrap().tags;
        assert_eq!(tags, [("http.route".into(), "/pay".into())]);
    }

    #[test]
    fn nonsense_is_refused() {
        for query in [
            "tag=x",
            "tags=[",
            "limit=-1",
            "start=today",
            "minDuration=2s&maxDuration=1s",
            &"tag=a:b&".repeat(65),
        ] {
            assert_eq!(
                search(query).err().map(|failure| failure.status.as_u16()),
                Some(400),
                "{query}"
            );
        }
        assert!(parse_trace_id(&"1".repeat(33)).is_err() && parse_trace_id("+1").is_err());
        assert_eq!(
            parse_trace_id("aB").unwrap().to_string(),
            format!("{:032x}", 0xab)
        );
    }
}
